//! Booking the chains into tracks that the viewer is not on.

use panorelay_proto::unit::{Frame, Level, Track, UnitId};
use smallvec::SmallVec;

use super::{Booker, Booking, Entry};
use crate::feed::history::newest_reference;
use crate::feed::plan::params::params;
use crate::feed::window::PlayoutWindow;

impl Booker<'_> {
    /// Enters a lower level first for each tile whose own would keep it waiting long.
    pub(super) fn bridge(&mut self, entries: &[Entry]) {
        let newest = self.window.newest;
        let earliest = entries.iter().map(|entry| entry.needed).min().filter(|&it| it <= newest);
        if earliest.is_none_or(|earliest| self.can_enter(entries, earliest)) {
            return;
        }
        let patience = self.timeline.bytes_in(params().quick_entry.as_secs() as f32) as usize;
        let mut bridges: SmallVec<[Entry; 16]> = SmallVec::new();
        for &Entry { booking, needed } in entries.iter().filter(|it| it.needed <= newest) {
            let Some((tile, level)) = booking.track.tile() else { continue };
            let lacking = |level| {
                self.history.lacking_bytes(
                    UnitId { track: Track::of(tile, level), frame: needed },
                    self.cache,
                )
            };
            let Some(most) = lacking(level).checked_sub(patience) else { continue };
            let is_quick = |&lower: &Level| {
                self.cache.end_of(Track::of(tile, lower)) > needed && 2 * lacking(lower) <= most
            };
            let Some(lower) = Level::ALL[..level.index()].iter().copied().rfind(is_quick) else {
                continue;
            };
            let frames = booking.frames & !self.coverage(tile).frames[lower.index()];
            if frames != 0 {
                bridges.push(Entry {
                    booking: Booking { track: Track::of(tile, lower), frames, ..booking },
                    needed,
                });
            }
        }
        self.enter(&bridges);
    }

    /// Puts off an entry until a keyframe that is near, by longer the less it is worth. None if that
    /// keyframe has yet to be captured.
    pub(super) fn at_keyframe(&self, Entry { booking, needed }: Entry) -> Option<Entry> {
        let latest = needed + self.window.frames_in(booking.deadline_offset);
        // A refresh frame shortens a chain only for a viewer that has its keyframe.
        let keyframes = self.cache.keyframes(booking.track);
        let has_keyframe = self.history.has(UnitId { track: booking.track, frame: keyframes[0] });
        let [last, next] =
            if has_keyframe { self.cache.entry_points(booking.track) } else { keyframes };
        if next > self.window.newest && next <= latest {
            return None;
        }
        let needed = if (needed..=latest).contains(&last) { last } else { needed };
        let frames = booking.frames & self.window.bits_from(needed);
        Some(Entry { booking: Booking { frames, ..booking }, needed })
    }

    /// Enters tracks together, at the first frame from which all their frames can arrive in time.
    pub(super) fn enter(&mut self, entries: &[Entry]) {
        let window = self.window;
        let Some(earliest) = entries.iter().map(|entry| entry.needed).min() else { return };
        let last = window.first + window.len() as Frame - 1;
        let from = (earliest..=last).find(|&from| self.can_enter(entries, from));
        for &Entry { booking, needed } in entries {
            if let Some(from) = from.filter(|_| needed <= last) {
                let frames = booking.frames & window.bits_from(from);
                // A lower level goes on for a moment, in case the chain loses a packet.
                let overlap = window.frames_in(params().quick_entry);
                self.cancel_below(booking.track, frames & window.bits_from(from + overlap));
                self.book(Booking { frames: 0, ..booking }, frames);
            } else {
                // A chain that takes longer than the playout delay must still be begun.
                let wait = window.slack_of(needed.max(last)) - window.slack_of(last);
                self.prepare(Booking {
                    deadline_offset: booking.deadline_offset + wait,
                    ..booking
                });
            }
        }
    }

    fn can_enter(&self, entries: &[Entry], from: Frame) -> bool {
        let mut bookings: SmallVec<[Booking; 16]> =
            entries.iter().map(|entry| Booking { frames: 0, ..entry.booking }).collect();
        let mut bytes = 0.0;
        for frame in self.window.frames_of(self.window.bits_from(from)) {
            let (bit, mut offset) = (self.window.bit(frame), None);
            for (booking, entry) in bookings.iter_mut().zip(entries) {
                if entry.booking.frames & bit == 0 {
                    continue;
                }
                if booking.frames == 0 {
                    bytes += self.retransmit_bytes(booking.track);
                }
                bytes += self.cost(*booking, frame).unwrap_or(0.0);
                booking.frames |= bit;
                offset = offset.or(Some(booking.deadline_offset));
            }
            if offset.is_some_and(|offset| !self.timeline.fits(frame, offset, bytes)) {
                return false;
            }
        }
        true
    }

    /// Takes frames out of the bookings of a tile's lower tracks.
    fn cancel_below(&mut self, track: Track, frames: u64) {
        let Some((tile, _)) = track.tile() else { return };
        let lower = Track::of(tile, Level::Low)..track;
        for booking in self.bookings.iter_mut().filter(|it| lower.contains(&it.track)) {
            booking.frames &= !frames;
        }
    }

    /// Books the newest unit of a track that later frames will be predicted from, with its chain.
    /// It has no deadline to meet, so it takes no time on the timeline.
    pub(super) fn prepare(&mut self, booking: Booking) {
        let (PlayoutWindow { first, newest, .. }, track) = (self.window, booking.track);
        let frame = newest_reference(track, newest, self.cache);
        let frames = if self.history.has(UnitId { track, frame }) {
            0
        } else {
            self.window.bit(frame.max(first))
        };
        let deadline_offset =
            booking.deadline_offset + self.window.slack_of(newest) - self.window.slack_of(frame);
        if frames != 0 || self.history.pending(track).next().is_some() {
            self.bookings.push(Booking { track, frames, deadline_offset });
        }
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sample;
    use panorelay_proto::sphere::Tile;
    use panorelay_proto::units::{Rate, Time};
    use panorelay_proto::wire::Due;

    use super::*;
    use crate::feed::history::SendHistory;
    use crate::feed::plan::{Purpose, TileRequest};

    #[test]
    fn a_lower_level_goes_on_for_the_first_frames_of_a_higher_one() {
        let (cache, tile) = (sample::cache(50), Tile(11));
        let [middle, top] = [Level::Middle, Level::Top].map(|level| Track::of(tile, level));
        let mut history = SendHistory::new(cache.take().track_count());
        history.credit(UnitId { track: middle, frame: 42 }, &cache);
        let due = Due { take: cache.take().id, frame: 43, at: Time(200_000), has_shown: true };
        let window = PlayoutWindow::new(&cache, 50, Some(due), Time(0));
        let mut booker = Booker::new(&cache, &history, window, Rate::mbps(20.0));
        booker.book_all(&[TileRequest::new(tile, Level::Top, Purpose::Enter, 1.0)], usize::MAX);
        let booked: Vec<_> = booker.bookings.iter().map(|it| (it.track, it.frames)).collect();
        assert_eq!(booked, [(middle, 0b11), (top, 0b1111_1111)]);
    }
}
