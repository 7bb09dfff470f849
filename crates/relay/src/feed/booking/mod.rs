//! Which frames of which tracks serve the plan's requests: admission control for the scheduler.
//!
//! Requests are booked on the [`Timeline`] in the order of their worth, and what does not fit is not
//! sent. So a tile is entered at the first frame from which it can stay, and nothing makes a
//! worthier tile late.

mod entry;

use panorelay_proto::cache::{Cache, Step};
use panorelay_proto::sphere::{Layout, Tile};
use panorelay_proto::unit::{Frame, Level, Track, UnitId};
use panorelay_proto::units::{Rate, TimeDelta};
use smallvec::SmallVec;

use super::history::SendHistory;
use super::plan::params::params;
use super::plan::{Purpose, TileRequest};
use super::timeline::Timeline;
use super::window::PlayoutWindow;

/// A tile stays on a higher level while this much of that costs less than the chain into its own.
const STAY_FOR: TimeDelta = TimeDelta::ms(60);

/// Frames of one track that are to be sent.
#[derive(Clone, Copy, Debug)]
pub(super) struct Booking {
    pub track: Track,
    /// As in [`PlayoutWindow::bits_from`].
    pub frames: u64,
    pub deadline_offset: TimeDelta,
}

/// A track that the viewer is not on, and the frames that it lacks.
#[derive(Clone, Copy, Debug)]
struct Entry {
    booking: Booking,
    /// The first frame that is needed, which may have yet to be captured.
    needed: Frame,
}

/// What one tile will have once all that is booked has been sent.
#[derive(Clone, Copy, Debug)]
struct Coverage {
    /// For each level, the frames that it has at that level or a higher one.
    frames: [u64; 3],
    /// For each level, the frames that are booked. None until the track has been booked at all.
    booked: [Option<u64>; 3],
}

/// Books one burst's requests.
pub(super) struct Booker<'a> {
    cache: &'a Cache,
    history: &'a SendHistory,
    window: PlayoutWindow,
    timeline: Timeline,
    /// For each tile, one more than its place in `coverage`; 0 until it has one.
    places: [u16; Layout::MAX_TILES],
    coverage: SmallVec<[Coverage; 24]>,
    pub bookings: SmallVec<[Booking; 32]>,
}

impl<'a> Booker<'a> {
    pub fn new(
        cache: &'a Cache,
        history: &'a SendHistory,
        window: PlayoutWindow,
        rate: Rate,
    ) -> Self {
        let (timeline, places) = (Timeline::new(window, rate), [0; Layout::MAX_TILES]);
        let (coverage, bookings) = Default::default();
        Self { cache, history, window, timeline, places, coverage, bookings }
    }

    /// Sets aside the time that frames of the base or the sound take. They go whether or not they fit.
    /// Where the link `is_roomy` they have little head start, so tiles must also leave them a margin.
    pub fn reserve(&mut self, essential: Booking, is_roomy: bool) {
        self.occupy_with_retransmissions(essential);
        let mut before = Booking { frames: 0, ..essential };
        for frame in self.window.frames_of(essential.frames) {
            let bytes = self.cost(before, frame).unwrap_or(0.0);
            self.timeline.occupy(frame, essential.deadline_offset, bytes);
            if is_roomy {
                self.timeline.protect(frame, essential.deadline_offset, params().base_margin);
            }
            before.frames |= self.window.bit(frame);
        }
    }

    /// Books what fits of requests that are in the order of their worth, as far as they could
    /// have a part in a burst of `room` bytes.
    pub fn book_all(&mut self, requests: &[TileRequest], room: usize) {
        // The focus is sharp only once all of it is, so its likely tiles are entered at one frame.
        let is_joint = |it: &TileRequest| it.deadline_offset <= params().offset_per_halving * 0.5;
        let focus = requests.partition_point(is_joint);
        let mut entries: SmallVec<[Entry; 16]> = SmallVec::new();
        for request in &requests[..focus] {
            if let Some(entry) = self.book_warm(request)
                && entries.iter().all(|it| it.booking.track != entry.booking.track)
            {
                entries.push(entry);
            }
        }
        self.bridge(&entries);
        self.enter(&entries);
        for request in &requests[focus..] {
            if self.timeline.bytes_before(request.deadline_offset) > room as f32 {
                break;
            }
            if let Some(mut entry) = self.book_warm(request) {
                // A tile of little worth is entered only with more to spare than it needs to stay, or
                // it would fall back to the base at the focus's next keyframe.
                if request.purpose == Purpose::Enter {
                    let halving = params().offset_per_halving;
                    entry.booking.deadline_offset +=
                        (request.deadline_offset - halving).clamp(TimeDelta::ZERO, halving * 1.5);
                }
                self.enter(&[entry]);
            }
        }
    }

    /// Books a request as far as tracks that the viewer is on can serve it. Returns the rest.
    fn book_warm(&mut self, request: &TileRequest) -> Option<Entry> {
        let (window, TileRequest { tile, deadline_offset, purpose, needed_after, .. }) =
            (self.window, *request);
        let coverage = self.coverage(tile);
        let is_done = coverage.booked[request.level.index()].is_some()
            && window.bits_from(window.first) & !coverage.frames[request.level.index()] == 0;
        if is_done && purpose != Purpose::Prefetch {
            return None;
        }
        let level = match purpose {
            Purpose::Continue => self.history.flowing(tile, window.first)?.min(request.level),
            _ => request.level,
        };
        let own = Booking { track: Track::of(tile, level), frames: 0, deadline_offset };
        if purpose == Purpose::Prefetch {
            self.prepare(own);
            return None;
        }
        let mut needed = window.frame_at(needed_after);
        let mut lacking = window.bits_from(needed) & !self.coverage(tile).frames[level.index()];
        if let Some(until) = request.needed_until {
            lacking &= !window.bits_from(window.frame_at(until) + 1);
        }
        if needed <= window.newest {
            if window.frames_of(lacking).next().is_none_or(|next| self.is_warm(own.track, next)) {
                self.book(own, lacking);
                // In the focus, frames that do not fit are entered anew, as after a large keyframe.
                lacking &= !self.coverage(tile).frames[level.index()];
                if lacking == 0
                    || purpose != Purpose::Enter
                    || deadline_offset > params().offset_per_halving
                {
                    return None;
                }
                lacking &= !window.bits_from(self.cache.end_of(own.track));
                window.frames_of(lacking).next()?;
            }
            lacking &= !self.stay_higher(tile, own, lacking);
            needed = window.frames_of(lacking).next()?;
            if purpose == Purpose::Improve {
                (needed, lacking) = (window.newest, lacking & window.bit(window.newest));
            } else {
                self.stay_lower(tile, own, lacking);
            }
        }
        self.at_keyframe(Entry { booking: Booking { frames: lacking, ..own }, needed })
    }

    /// Books a higher track that the viewer is on, for as long as that is cheaper than a chain into
    /// its `own`, and returns those frames. So tiles fall at their keyframes, and not all at once.
    fn stay_higher(&mut self, tile: Tile, own: Booking, lacking: u64) -> u64 {
        let (window, next) = (self.window, self.window.first + lacking.trailing_zeros());
        let flowing = self.history.flowing(tile, window.first).map(|level| Track::of(tile, level));
        let Some(track) = flowing.filter(|&track| track > own.track) else { return 0 };
        let higher = Booking { track, ..own };
        let is_begun = self.history.has(UnitId { track, frame: next });
        let Some(staying) = self.cost(higher, next).or(is_begun.then_some(0.0)) else { return 0 };
        let staying =
            staying + self.cache.mean_bytes(track) * (STAY_FOR / window.frame_interval) as f32;
        if self
            .cost(own, next)
            .is_some_and(|leaving| leaving <= staying + self.retransmit_bytes(track))
        {
            return 0;
        }
        let keyframes = [own.track, track].map(|it| self.cache.entry_points(it)[0]);
        let end = keyframes.into_iter().filter(|&keyframe| keyframe > next).min();
        let frames = lacking & !end.map_or(0, |end| window.bits_from(end));
        self.book(higher, frames);
        frames
    }

    /// Books a lower level that the viewer is on, for the frames until a tile's `own` is entered.
    fn stay_lower(&mut self, tile: Tile, own: Booking, lacking: u64) {
        for level in Level::ALL.into_iter().rev().filter(|&it| Track::of(tile, it) < own.track) {
            let lower = Booking { track: Track::of(tile, level), ..own };
            let lacking = lacking & !self.coverage(tile).frames[level.index()];
            let Some(next) = self.window.frames_of(lacking).next() else { return };
            if self.is_warm(lower.track, next) {
                return self.book(lower, lacking);
            }
        }
    }

    /// Books each of `frames` that can arrive in time, and the track's retransmissions.
    fn book(&mut self, mut booking: Booking, frames: u64) {
        let Some((tile, level)) = booking.track.tile() else { return };
        let before = self.coverage(tile).booked[level.index()];
        if before.is_some() && frames == 0 {
            return;
        }
        let has_retransmissions = before.is_none() && self.occupy_with_retransmissions(booking);
        for frame in self.window.frames_of(frames) {
            if let Some(bytes) = self.cost(booking, frame)
                && self.timeline.fits(frame, booking.deadline_offset, bytes)
            {
                self.timeline.book(frame, booking.deadline_offset, bytes);
                booking.frames |= self.window.bit(frame);
            }
        }
        let has = booking.frames | self.history.window(booking.track, self.window.first);
        let coverage = self.coverage(tile);
        coverage.booked[level.index()] = Some(before.unwrap_or(0) | booking.frames);
        for frames in &mut coverage.frames[..=level.index()] {
            *frames |= has;
        }
        if has_retransmissions || booking.frames != 0 {
            self.bookings.push(booking);
        }
    }

    /// Sets aside the time for a track's retransmissions, and says whether it has any.
    fn occupy_with_retransmissions(&mut self, booking: Booking) -> bool {
        let mut has_any = false;
        for run in self.history.pending(booking.track) {
            self.timeline.occupy(run.unit.frame, booking.deadline_offset, run.len as f32);
            has_any = true;
        }
        has_any
    }

    /// For each level, the frames that a tile will have at that level or a higher one.
    pub fn covered(&mut self, tile: Tile) -> [u64; 3] {
        self.coverage(tile).frames
    }

    fn coverage(&mut self, tile: Tile) -> &mut Coverage {
        let place = &mut self.places[tile.index()];
        if *place == 0 {
            let frames = self.history.covered(tile, self.window.first);
            self.coverage.push(Coverage { frames, booked: [None; 3] });
            *place = self.coverage.len() as u16;
        }
        &mut self.coverage[usize::from(*place) - 1]
    }

    /// Whether the frame before this one is sent or booked on a track, so that it needs no chain.
    fn is_warm(&mut self, track: Track, frame: Frame) -> bool {
        let Some((tile, level)) = track.tile() else { return false };
        let booked = self.coverage(tile).booked[level.index()].unwrap_or(0);
        let sent = self.history.window(track, frame.saturating_sub(2)) & 0b11;
        // One frame alone may be a keyframe of which little has gone.
        let is_whole = || self.history.pending(track).next().is_none();
        sent == 0b11
            || (sent == 0b10 && is_whole())
            || booked & self.window.bit(frame.saturating_sub(1)) != 0
    }

    /// The bytes that a frame needs beyond what has been sent, and beyond a booking's earlier frames.
    /// None if it has been sent, or the relay does not have it.
    fn cost(&self, booking: Booking, frame: Frame) -> Option<f32> {
        // Whatever a frame needs from before an earlier one is in that one's chain too.
        let from = self.window.frames_of(booking.frames).next();
        let is_new = |step: &Step| {
            from.is_none_or(|from| step.id.frame > from)
                && booking.frames & self.window.bit(step.id.frame) == 0
        };
        let unsent = self.history.unsent(UnitId { track: booking.track, frame }, self.cache);
        let bytes: u32 = unsent.take_while(is_new).map(|step| step.size).sum();
        (bytes > 0).then_some(bytes as f32)
    }

    fn retransmit_bytes(&self, track: Track) -> f32 {
        self.history.pending(track).map(|run| run.len as f32).sum()
    }
}
