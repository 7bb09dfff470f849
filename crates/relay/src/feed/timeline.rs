//! Which frames of which tracks can arrive in time: admission control for the scheduler.
//!
//! Requests are booked in the order of their worth against the bytes that the link can carry by each
//! frame's deadline, which is the feasibility test for earliest deadline first. What does not fit is
//! not sent. So a tile is entered at the first frame from which it can stay, and nothing makes a
//! worthier tile late.

use panorelay_proto::cache::{Cache, Step};
use panorelay_proto::quantity::{Rate, TimeDelta};
use panorelay_proto::unit::{Frame, Level, Track, UnitId};
use smallvec::SmallVec;

use super::history::SendHistory;
use super::plan::params::params;
use super::plan::{Purpose, TileRequest, pixel_rate};
use super::window::PlayoutWindow;

/// A track is warm if the viewer lacks no more than this many units of a frame's chain.
const WARM_UNITS: usize = 3;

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

/// The bytes that are booked up to one place in the order of sending.
#[derive(Clone, Copy, Debug)]
struct Slot {
    booked: f32,
    /// The most that may be, if they are all to arrive in time.
    limit: f32,
}

/// The link's time from now until the newest frame is due.
pub(super) struct Timeline<'a> {
    cache: &'a Cache,
    history: &'a SendHistory,
    window: PlayoutWindow,
    bytes_a_second: f32,
    /// The pixels a second that the viewer can decode; 0 for no limit.
    pixel_rate: u32,
    /// One for each frame interval. A frame's slot is its place in the window plus its offset.
    slots: SmallVec<[Slot; 24]>,
    /// The bytes that each coming frame will add for the tracks that are booked.
    bytes_a_frame: f32,
    pub bookings: SmallVec<[Booking; 48]>,
}

impl<'a> Timeline<'a> {
    pub fn new(
        cache: &'a Cache,
        history: &'a SendHistory,
        window: PlayoutWindow,
        rate: Rate,
        pixel_rate: u32,
    ) -> Self {
        let slots =
            smallvec::smallvec![Slot { booked: 0.0, limit: f32::INFINITY }; 2 * window.len()];
        let bytes_a_second = rate.0 as f32 / 8.0;
        let mut timeline = Self {
            cache,
            history,
            window,
            bytes_a_second,
            pixel_rate,
            slots,
            bytes_a_frame: 0.0,
            bookings: SmallVec::new(),
        };
        let lacking = !history.window(Track::BASE, window.first) & window.bits_from(window.first);
        let mut base = Booking { track: Track::BASE, frames: 0, deadline_offset: TimeDelta::ZERO };
        let mut bytes = timeline.retransmit_bytes(Track::BASE);
        for frame in window.frames_of(lacking) {
            bytes += timeline.cost(base, frame).unwrap_or(0.0);
            base.frames |= window.bit(frame);
        }
        timeline.slots.iter_mut().for_each(|slot| slot.booked = bytes);
        timeline.bytes_a_frame = cache.mean_bytes(Track::BASE);
        timeline
    }

    /// Books what fits of requests that are in the order of their worth.
    pub fn book_all(&mut self, requests: &[TileRequest]) {
        // The focus is sharp only once all of it is, so its tiles are entered at one frame.
        let (focus, rest) = requests
            .split_at(requests.partition_point(|it| it.deadline_offset <= params().patience));
        let mut entries: SmallVec<[Entry; 16]> = SmallVec::new();
        for request in focus {
            if let Some(entry) = self.book_warm(request)
                && !entries.iter().any(|it| it.booking.track == entry.booking.track)
            {
                entries.push(entry);
            }
        }
        if !entries.is_empty() {
            self.enter(&entries);
        }
        for request in rest {
            if let Some(entry) = self.book_warm(request) {
                self.enter(&[entry]);
            }
        }
    }

    /// Books a request as far as tracks that the viewer is on can serve it. Returns the rest.
    fn book_warm(&mut self, request: &TileRequest) -> Option<Entry> {
        let (window, TileRequest { tile, deadline_offset, purpose, period, .. }) =
            (self.window, *request);
        let level = match purpose {
            Purpose::Continue => self.history.flowing(tile, window.first)?.min(request.level),
            _ => request.level,
        };
        let own = Booking { track: Track::of(tile, level), frames: 0, deadline_offset };
        if purpose == Purpose::Insure {
            self.prepare(own);
            return None;
        }
        let mut needed = window.frame_at(period[0]);
        let mut lacking = window.bits_from(needed) & !self.covered(request, level);
        if period[1] < window.slack_of(window.newest) {
            lacking &= !window.bits_from(window.frame_at(period[1]) + 1);
        }
        if lacking == 0 && needed <= window.newest {
            self.book(own, 0);
            return None;
        }
        if let Some(next) = window.frames_of(lacking).next() {
            if self.is_warm(own, next) {
                self.book(own, lacking);
                return None;
            }
            if let Some((higher, frames)) = self.stay(request, own, lacking) {
                self.book(higher, frames);
                lacking &= !frames;
                if lacking == 0 {
                    self.prepare_fall(own, higher.track);
                    return None;
                }
            }
            needed = window.frames_of(lacking).next().unwrap_or(needed);
            if purpose != Purpose::Improve {
                self.bridge(request, own, lacking);
            }
        }
        if purpose == Purpose::Improve {
            (needed, lacking) = (window.newest, lacking & window.bit(window.newest));
        }
        Some(Entry { booking: Booking { frames: lacking, ..own }, needed })
    }

    /// The frames of a tile that have been sent or booked, at this level or a higher one.
    fn covered(&self, request: &TileRequest, level: Level) -> u64 {
        let first = self.window.first;
        let tracks = Track::of(request.tile, level)..=Track::of(request.tile, Level::Top);
        let booked = self.bookings.iter().filter(|it| tracks.contains(&it.track));
        let frames = booked.map(|it| it.frames | self.history.window(it.track, first));
        frames.fold(self.history.covered(request.tile, level, first), |all, frames| all | frames)
    }

    /// A higher track that the viewer is on, and those of the `lacking` frames for which it is cheaper
    /// than a chain into its `own`. Tiles then fall at their keyframes, and not all at once.
    fn stay(&self, request: &TileRequest, own: Booking, lacking: u64) -> Option<(Booking, u64)> {
        let next = self.window.frames_of(lacking).next()?;
        let level = self.history.flowing(request.tile, self.window.first)?;
        let higher = Booking { track: Track::of(request.tile, level), ..own };
        if higher.track <= own.track {
            return None;
        }
        let frames = (params().x_stay / self.window.frame_interval) as f32;
        let staying = self.cost(higher, next)?
            + self.retransmit_bytes(higher.track)
            + frames * self.cache.mean_bytes(higher.track);
        if self.cost(own, next).is_some_and(|leaving| leaving <= staying) {
            return None;
        }
        let keyframes = [own, higher].map(|it| self.cache.keyframes(it.track)[0]);
        let end = keyframes.into_iter().filter(|&keyframe| keyframe > next).min();
        Some((higher, lacking & !end.map_or(0, |end| self.window.bits_from(end))))
    }

    /// Books a lower level for the frames until a tile's `own` is entered, if that is far cheaper.
    fn bridge(&mut self, request: &TileRequest, own: Booking, lacking: u64) {
        let Some((_, level)) = own.track.tile() else { return };
        for &lower in Level::ALL[..level.index()].iter().rev() {
            let booking = Booking { track: Track::of(request.tile, lower), ..own };
            let lacking = lacking & !self.covered(request, lower);
            let Some(next) = self.window.frames_of(lacking).next() else { return };
            let [cost, own_cost] =
                [booking, own].map(|it| self.cost(it, next).unwrap_or(f32::INFINITY));
            if self.is_warm(booking, next) || cost < own_cost * params().x_bridge {
                return self.book(booking, lacking);
            }
        }
    }

    /// Fetches the chain into a tile's `own` track by the time that the `higher` one needs a keyframe,
    /// unless its own keyframe is expected first.
    fn prepare_fall(&mut self, own: Booking, higher: Track) {
        let newest = self.window.newest;
        let [own_next, higher_next] = [own.track, higher].map(|it| self.cache.keyframes(it)[1]);
        let wait = self.window.slack_of(higher_next.max(newest)) - self.window.slack_of(newest);
        let soon = higher_next.min(newest + self.window.frames_in(params().x_ownwait));
        if !(newest + 1..=soon).contains(&own_next) {
            let deadline_offset = own.deadline_offset + wait.min(params().x_fall);
            self.prepare(Booking { deadline_offset, ..own });
        }
    }

    /// Enters tracks together, at the first frame from which all their frames can arrive in time.
    fn enter(&mut self, entries: &[Entry]) {
        let window = self.window;
        let entries: SmallVec<[Entry; 16]> =
            entries.iter().filter_map(|&entry| self.after_keyframe(entry)).collect();
        let earliest = entries.iter().map(|it| it.needed).min().unwrap_or(Frame::MAX);
        let from = (earliest..=window.newest).find(|&from| self.can_enter(&entries, from));
        if from.is_none() && entries.len() > 1 && params().x_seq > 0.0 {
            // One at a time, the worthiest tiles at least are sharp soon.
            entries.iter().for_each(|&entry| self.enter(&[entry]));
            return;
        }
        for Entry { booking, needed } in entries {
            match from.filter(|_| needed <= window.newest) {
                Some(from) => {
                    let frames = booking.frames & window.bits_from(from);
                    self.cancel_below(booking.track, frames);
                    self.book(Booking { frames: 0, ..booking }, frames);
                }
                // A chain that takes longer than the playout delay must still be begun.
                None => {
                    let wait =
                        window.slack_of(needed.max(window.newest)) - window.slack_of(window.newest);
                    self.prepare(Booking {
                        deadline_offset: booking.deadline_offset + wait,
                        ..booking
                    });
                }
            }
        }
    }

    /// Takes frames out of the bookings of a tile's lower tracks.
    fn cancel_below(&mut self, track: Track, frames: u64) {
        let Some((tile, _)) = track.tile() else { return };
        let lower = Track::of(tile, Level::Low)..track;
        for booking in self.bookings.iter_mut().filter(|it| lower.contains(&it.track)) {
            booking.frames &= !frames;
        }
    }

    /// Puts off an entry until a keyframe that is near, by longer the less it is worth. None if that
    /// keyframe has yet to be captured.
    fn after_keyframe(&self, Entry { booking, needed }: Entry) -> Option<Entry> {
        let wait = self.window.frames_in(booking.deadline_offset * f64::from(params().x_wait));
        let [last, next] = self.cache.keyframes(booking.track);
        if next > self.window.newest && next <= needed + wait {
            return None;
        }
        let needed = if (needed..=needed + wait).contains(&last) { last } else { needed };
        let frames = booking.frames & self.window.bits_from(needed);
        Some(Entry { booking: Booking { frames, ..booking }, needed })
    }

    fn can_enter(&self, entries: &[Entry], from: Frame) -> bool {
        let mut bookings: SmallVec<[Booking; 16]> =
            entries.iter().map(|it| Booking { frames: 0, ..it.booking }).collect();
        let mut bytes = 0.0;
        for frame in from..=self.window.newest {
            let bit = self.window.bit(frame);
            let mut offset = None;
            for (booking, entry) in bookings.iter_mut().zip(entries) {
                if entry.booking.frames & bit != 0 {
                    if booking.frames == 0 {
                        bytes += self.retransmit_bytes(booking.track)
                            + self.decoding_bytes(booking.track, frame);
                    }
                    bytes += self.cost(*booking, frame).unwrap_or(0.0);
                    booking.frames |= bit;
                    offset = offset.or(Some(booking.deadline_offset));
                }
            }
            if offset.is_some_and(|offset| !self.fits(frame, offset, bytes)) {
                return false;
            }
        }
        true
    }

    /// Books the newest unit of a track that later frames will be predicted from, with its chain.
    /// It has no deadline to meet, so it holds up nothing that is booked later.
    fn prepare(&mut self, booking: Booking) {
        let PlayoutWindow { first, newest, .. } = self.window;
        let is_reference = |it: &Step| it.parent.is_none_or(|parent| it.id.frame - parent > 2);
        let end = self.cache.end_of(booking.track).min(newest + 1).saturating_sub(1);
        let mut steps =
            self.cache.steps(UnitId { track: booking.track, frame: end }).take(WARM_UNITS);
        let frame = steps.find(is_reference).map_or(end, |step| step.id.frame);
        let is_sent = self.history.has(UnitId { track: booking.track, frame });
        let frames = if is_sent { 0 } else { self.window.bit(frame.max(first)) };
        let wait = self.window.slack_of(newest) - self.window.slack_of(frame);
        self.bookings.push(Booking {
            frames,
            deadline_offset: booking.deadline_offset + wait,
            ..booking
        });
    }

    /// Books each of `frames` that can arrive in time, and the track's retransmissions.
    fn book(&mut self, mut booking: Booking, frames: u64) {
        let is_new = !self.bookings.iter().any(|it| it.track == booking.track);
        if is_new {
            if self.history.window(booking.track, self.window.first) != 0 || frames != 0 {
                self.bytes_a_frame += self.cache.mean_bytes(booking.track);
            }
            for run in self.history.debts(booking.track) {
                let slot = self.slot(
                    run.unit.frame.clamp(self.window.first, self.window.newest),
                    booking.deadline_offset,
                );
                self.slots[slot..].iter_mut().for_each(|slot| slot.booked += run.len as f32);
            }
        }
        for frame in self.window.frames_of(frames) {
            let Some(bytes) = self.cost(booking, frame) else { continue };
            if self.fits(frame, booking.deadline_offset, bytes) {
                let (slot, limit) =
                    (self.slot(frame, booking.deadline_offset), self.capacity(frame));
                self.slots[slot..].iter_mut().for_each(|slot| slot.booked += bytes);
                self.slots[slot].limit = self.slots[slot].limit.min(limit);
                booking.frames |= self.window.bit(frame);
            }
        }
        if is_new || booking.frames != 0 {
            self.bookings.push(booking);
        }
    }

    /// Whether so many more bytes can arrive by a frame's deadline, and leave all others in time.
    fn fits(&self, frame: Frame, offset: TimeDelta, bytes: f32) -> bool {
        let slot = self.slot(frame, offset);
        let coming =
            (slot + 1).saturating_sub(self.window.len()) as f32 * self.bytes_a_frame * params().x_b;
        self.slots[slot].booked + coming + bytes <= self.capacity(frame)
            && self.slots[slot..].iter().all(|slot| slot.booked + bytes <= slot.limit)
    }

    fn slot(&self, frame: Frame, offset: TimeDelta) -> usize {
        let later = (self.window.frames_in(offset) as usize).min(self.window.len());
        ((frame - self.window.first) as usize + later).min(self.slots.len() - 1)
    }

    /// The bytes that the link can carry before a frame is due.
    fn capacity(&self, frame: Frame) -> f32 {
        (self.window.slack_of(frame) + params().x_optimism).as_secs() as f32 * self.bytes_a_second
    }

    /// The bytes that a frame needs beyond what has been sent, and beyond a booking's earlier frames.
    /// None if the relay does not have it.
    fn cost(&self, booking: Booking, frame: Frame) -> Option<f32> {
        let id = UnitId { track: booking.track, frame };
        // Whatever a frame needs from before an earlier one is in that one's chain too.
        let from = self.window.frames_of(booking.frames).next();
        let is_new = |step: &Step| {
            from.is_none_or(|from| step.id.frame > from)
                && booking.frames & self.window.bit(step.id.frame) == 0
        };
        let bytes: u32 =
            self.history.unsent(id, self.cache).take_while(is_new).map(|it| it.size).sum();
        (bytes > 0).then_some(bytes as f32)
    }

    fn retransmit_bytes(&self, track: Track) -> f32 {
        self.history.debts(track).map(|run| run.len as f32).sum()
    }

    /// The time that the viewer takes to decode a chain, as the bytes that the link carries in it.
    fn decoding_bytes(&self, track: Track, frame: Frame) -> f32 {
        if self.pixel_rate == 0 {
            return 0.0;
        }
        let ancestors = self.cache.steps(UnitId { track, frame }).skip(1).count() as f32;
        let pixels = ancestors * pixel_rate(track, self.cache) / self.cache.take().fps as f32;
        pixels / self.pixel_rate as f32 * self.bytes_a_second
    }

    /// Whether the viewer has the track up to just before this frame, so that it needs no chain.
    fn is_warm(&self, booking: Booking, frame: Frame) -> bool {
        let id = UnitId { track: booking.track, frame };
        let before = self.history.window(booking.track, frame.saturating_sub(2)) & 3;
        let booked = self.bookings.iter().any(|it| {
            it.track == id.track && it.frames & self.window.bit(frame.saturating_sub(1)) != 0
        });
        before == 3
            || booked
            || (before == 2 && self.history.debts(id.track).next().is_none() && params().x_c == 0.0)
    }
}
