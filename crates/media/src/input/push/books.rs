//! What has become of each picture of one stream, whichever decoders and takes have had it.
//!
//! A picture is entered when it arrives, and waits until something says where it has gone. So one that any stage
//! drops without a word is found all the same. Each is known by the time at which it is to be shown.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use crate::input::demux::SECOND;

/// How much a timestamp may have been rounded on its way.
pub const ROUNDING: i64 = SECOND / 500;
/// Pictures leave a decoder in the order of their timestamps, but for a jitter of less than this.
pub const DISORDER: i64 = SECOND / 4;
/// A picture that frames have passed by so much will not come, even from the stream's next decoder.
const OVERDUE: i64 = 5 * SECOND;

/// How many pictures of a stream have arrived, and where they are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Balance {
    /// All that have arrived, which is the sum of the others.
    pub received: u64,
    /// Those that a frame has.
    pub published: u64,
    /// Those that are yet to be played, or to be recorded from the stream's log.
    pub waiting: u64,
    /// Those that were left out to make a lower frame rate.
    pub thinned: u64,
    /// Those that the camera has not sent all of: any before the first keyframe, and one that the end cuts short.
    pub incomplete: u64,
    /// All others.
    pub lost: u64,
}

/// Where a picture has gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Published,
    Thinned,
    Incomplete,
    Lost,
}

struct Entries {
    /// The times of the pictures that count.
    times: Range<i64>,
    waiting: BTreeSet<i64>,
    /// Where each part begins that is played beside the others, and its newest picture that a frame has.
    parts: BTreeMap<i64, i64>,
    balance: Balance,
    /// How many of the lost ones have been told of.
    told: u64,
}

impl Entries {
    fn settle(&mut self, times: Range<i64>, fate: Fate) {
        let times = times.start..times.end.max(times.start);
        let count = self.waiting.extract_if(times, |_| true).count() as u64;
        *match fate {
            Fate::Published => &mut self.balance.published,
            Fate::Thinned => &mut self.balance.thinned,
            Fate::Incomplete => &mut self.balance.incomplete,
            Fate::Lost => &mut self.balance.lost,
        } += count;
    }
}

/// The entries of one stream, which all its threads share.
pub struct Books(Mutex<Entries>);

impl Default for Books {
    fn default() -> Self {
        Self::of(i64::MIN..i64::MAX)
    }
}

impl Books {
    /// Those of a stream of which other takes have all but these times.
    pub fn of(times: Range<i64>) -> Self {
        Self(Mutex::new(Entries {
            times,
            waiting: BTreeSet::new(),
            parts: [(i64::MIN, i64::MIN)].into(),
            balance: Balance::default(),
            told: 0,
        }))
    }

    /// Enters a picture that has arrived.
    pub fn receive(&self, time: i64) {
        let entries = &mut *self.lock();
        let is_new = entries.times.contains(&time) && entries.waiting.insert(time);
        entries.balance.received += u64::from(is_new);
    }

    /// Has no picture count from this one on, since those are another tiler's, or deleted.
    pub fn end_before(&self, time: i64) {
        let entries = &mut *self.lock();
        entries.times.end = entries.times.end.min(time);
        entries.balance.received -= entries.waiting.split_off(&time).len() as u64;
    }

    /// Notes the fate of a picture that has not come out of its decoder.
    pub fn settle(&self, time: i64, fate: Fate) {
        self.lock().settle(time..time + 1, fate);
    }

    /// The same for one that has, with this time. ffmpeg moves one whose timestamp goes back to that of the last.
    pub fn settle_decoded(&self, time: i64, fate: Fate) {
        let entries = &mut *self.lock();
        let near = entries.waiting.range(time - DISORDER..=time + ROUNDING);
        if let Some(&own) = near.min_by_key(|it| it.abs_diff(time)) {
            entries.settle(own..own + 1, fate);
        }
        let part = entries.parts.range_mut(..=time).next_back();
        let Some((&start, newest)) = part.filter(|_| fate == Fate::Published) else { return };
        let is_first = std::mem::replace(newest, time.max(*newest)) == i64::MIN;
        if is_first && entries.times.start == i64::MIN {
            entries.settle(start..time, Fate::Incomplete);
        }
        entries.settle(start..time - OVERDUE, Fate::Lost);
    }

    /// Notes that the pictures from this time on are played ahead of those before.
    pub fn divide(&self, time: i64) {
        self.lock().parts.insert(time - ROUNDING, time - ROUNDING);
    }

    /// Whether any picture waits that is not in a backlog which viewers have jumped over.
    pub fn has_live_rest(&self) -> bool {
        let entries = self.lock();
        entries.waiting.last() >= entries.parts.keys().next_back()
    }

    /// Has no picture count that is yet to come, or is later than `time`. Returns the time of the last that waits.
    pub fn end_after(&self, time: Option<i64>) -> Option<i64> {
        let entries = &mut *self.lock();
        entries.times.end = i64::MIN;
        if let Some(time) = time {
            entries.balance.received -= entries.waiting.split_off(&(time + 1)).len() as u64;
        }
        entries.waiting.last().copied()
    }

    /// Notes that nothing more will be played. What follows each part waits if it `is_logged`, and is lost otherwise.
    pub fn close(&self, is_logged: bool) {
        let entries = &mut *self.lock();
        for (start, newest) in entries.parts.clone() {
            entries.settle(start..if is_logged { newest } else { i64::MAX }, Fate::Lost);
        }
    }

    /// How many pictures have been lost since this was last asked.
    pub fn take_lost(&self) -> u64 {
        let entries = &mut *self.lock();
        entries.balance.lost - std::mem::replace(&mut entries.told, entries.balance.lost)
    }

    pub fn balance(&self) -> Balance {
        let entries = self.lock();
        Balance { waiting: entries.waiting.len() as u64, ..entries.balance }
    }

    fn lock(&self) -> MutexGuard<'_, Entries> {
        self.0.lock().expect("nothing panics with it")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A stream of a hundred pictures, one a second.
    fn books(times: Range<i64>) -> Books {
        let books = Books::of(times);
        (0..100).for_each(|it| books.receive(it * SECOND));
        books
    }

    fn publish(books: &Books, pictures: impl IntoIterator<Item = i64>) {
        pictures.into_iter().for_each(|it| books.settle_decoded(it * SECOND, Fate::Published));
    }

    #[test]
    fn a_picture_that_vanishes_without_a_word_is_lost() {
        let books = books(i64::MIN..i64::MAX);
        publish(&books, (3..50).filter(|it| ![20, 48].contains(it)));
        assert_eq!([books.take_lost(), books.take_lost()], [1, 0]);
        books.close(true);
        let (received, published, waiting, thinned, incomplete, lost) = (100, 45, 50, 0, 3, 2);
        assert_eq!(
            books.balance(),
            Balance { received, published, waiting, thinned, incomplete, lost }
        );
    }

    #[test]
    fn a_backlog_that_viewers_have_jumped_over_waits_until_it_is_dropped_without_a_log() {
        let books = books(i64::MIN..i64::MAX);
        publish(&books, 0..10);
        books.divide(60 * SECOND);
        assert!(books.has_live_rest());
        publish(&books, (60..100).chain(10..20));
        assert!(!books.has_live_rest());
        books.close(true);
        assert_eq!((books.balance().waiting, books.take_lost()), (40, 0));
        books.close(false);
        assert_eq!((books.balance().waiting, books.take_lost()), (0, 40));
    }

    #[test]
    fn a_backlog_that_begins_late_has_lost_its_start() {
        let books = books(50 * SECOND..i64::MAX);
        publish(&books, 53..100);
        assert_eq!((books.balance().received, books.take_lost()), (50, 3));
    }
}
