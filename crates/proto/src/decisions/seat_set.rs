//! Sets of seats, as compressed bitmaps. Relays number seats consecutively, so a million take few words,
//! whichever of their viewers have left.

use std::cmp::Reverse;
use std::fmt::Write;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::room::ParticipantId;
use crate::wire::Malformed;

/// How many ranges of a lock's seats a ticket holds, and among how many of the first they are chosen.
const OUTLINE_RANGES: usize = 16;
const OUTLINE_CHOICES: usize = 1 << 14;
/// How many seats a word of the bitmap stands for, and how many digits it has as text.
const WORD_SEATS: u64 = 64;
const WORD_DIGITS: usize = 16;
/// A set of so many spans is large.
const LARGE_SPANS: usize = 256;

/// A set of seats. As text it is the lengths of its gaps and its ranges in turn, in hexadecimal. In a large set
/// with many short ranges, an `x` and whole words of the bitmap may take the place of a range.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct SeatSet(Vec<Span>);

/// One word of the bitmap that is not empty, or any number that are full. A word's first seat is its lowest bit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Span {
    /// The number of its first word, and of the word after its last.
    start: u64,
    end: u64,
    bits: u64,
}

impl Span {
    fn word(start: u64, bits: u64) -> Self {
        Self { start, end: start + 1, bits }
    }

    fn of_seat(ParticipantId(seat): ParticipantId) -> Self {
        Self::word(seat / WORD_SEATS, 1 << (seat % WORD_SEATS))
    }

    /// The first word of a range that is not empty, the words between, and the last.
    fn of_range(range: Range<u64>) -> [Self; 3] {
        let (first, last) = (range.start / WORD_SEATS, (range.end - 1) / WORD_SEATS);
        let head = u64::MAX << (range.start % WORD_SEATS);
        let tail = u64::MAX >> (WORD_SEATS - 1 - (range.end - 1) % WORD_SEATS);
        let (head, tail) = if first == last { (head & tail, 0) } else { (head, tail) };
        let between = Self { start: first + 1, end: last, bits: u64::MAX };
        [Self::word(first, head), between, Self::word(last, tail)]
    }

    fn is_full(self) -> bool {
        self.bits == u64::MAX
    }

    fn ranges(self) -> impl Iterator<Item = Range<u64>> {
        let (first, mut bits) = (self.start * WORD_SEATS, self.bits);
        let last = (self.end - 1) * WORD_SEATS;
        std::iter::from_fn(move || {
            let start = (bits != 0).then_some(bits.trailing_zeros())?;
            let end = start + (bits >> start).trailing_ones();
            bits &= u64::MAX.unbounded_shl(end);
            Some(first + u64::from(start)..last + u64::from(end))
        })
    }
}

/// The ranges of some spans in order, each as long as it can be.
fn ranges(spans: &[Span]) -> impl Iterator<Item = Range<u64>> {
    let mut parts = spans.iter().flat_map(|span| span.ranges()).peekable();
    std::iter::from_fn(move || {
        let mut range = parts.next()?;
        while let Some(next) = parts.next_if(|next| next.start == range.end) {
            range.end = next.end;
        }
        Some(range)
    })
}

impl SeatSet {
    fn of(spans: impl Iterator<Item = Span>) -> Self {
        let mut spans = Vec::from_iter(spans.filter(|it| it.bits != 0 && it.start < it.end));
        spans.sort_by_key(|span| span.start);
        let mut set = Self(Vec::with_capacity(spans.len()));
        spans.into_iter().for_each(|span| set.push(span));
        set
    }

    /// Adds a span that starts no earlier than any other.
    fn push(&mut self, mut span: Span) {
        if let Some(same) = self.0.pop_if(|last| !last.is_full() && last.start == span.start) {
            span.bits |= same.bits;
        }
        match self.0.last_mut().filter(|last| last.is_full()) {
            Some(last) if span.start < last.end || (span.start == last.end && span.is_full()) => {
                last.end = last.end.max(span.end);
            }
            _ => self.0.push(span),
        }
    }

    /// The place of the first span that does not end before the word of a seat.
    fn place_of(&self, seat: ParticipantId) -> usize {
        self.0.partition_point(|span| span.end <= seat.0 / WORD_SEATS)
    }

    /// Whether writing it out takes so long that it should not be done many times in a row.
    pub fn is_large(&self) -> bool {
        self.0.len() >= LARGE_SPANS
    }

    /// Whether it has a seat.
    pub fn contains(&self, seat: ParticipantId) -> bool {
        let word = Span::of_seat(seat);
        let span = self.0.get(self.place_of(seat));
        span.is_some_and(|span| span.start <= word.start && span.bits & word.bits != 0)
    }

    /// Puts a seat in, or takes it out.
    pub fn set(&mut self, seat: ParticipantId, is_in: bool) {
        if self.contains(seat) == is_in || seat > ParticipantId::MAX {
            return;
        }
        let (word, at) = (Span::of_seat(seat), self.place_of(seat));
        if is_in {
            // A word that becomes full joins the spans on either side.
            let near = at.saturating_sub(1)..self.0.len().min(at + 2);
            let joined = Self::of(self.0[near.clone()].iter().copied().chain([word]));
            self.0.splice(near, joined.0);
        } else {
            let span = self.0[at];
            let rest = Span { bits: span.bits & !word.bits, ..word };
            let parts = [Span { end: word.start, ..span }, rest, Span { start: word.end, ..span }];
            self.0.splice(at..=at, Self::of(parts.into_iter()).0);
        }
    }

    /// The seats of both.
    pub fn union(&self, other: &Self) -> Self {
        Self::of(self.0.iter().chain(&other.0).copied())
    }

    /// Its seats, in order.
    pub fn iter(&self) -> impl Iterator<Item = ParticipantId> + '_ {
        self.iter_from(ParticipantId(0))
    }

    /// Its seats from `first` on, in order.
    pub fn iter_from(&self, first: ParticipantId) -> impl Iterator<Item = ParticipantId> + '_ {
        let ranges = ranges(&self.0[self.place_of(first)..]);
        ranges.flat_map(move |range| range.start.max(first.0)..range.end).map(ParticipantId)
    }

    pub(super) fn includes(&self, other: &Self) -> bool {
        let mut own = self.0.iter().peekable();
        other.0.iter().all(|span| {
            while own.next_if(|it| it.end <= span.start).is_some() {}
            let covers = |it: &&Span| it.start <= span.start && span.end <= it.end;
            own.peek().is_some_and(|it| covers(it) && span.bits & !it.bits == 0)
        })
    }

    /// As much of this set as fits in a ticket: its longest ranges. It never has a seat that this lacks.
    pub(super) fn outline(&self) -> Self {
        let mut ranges = Vec::from_iter(ranges(&self.0).take(OUTLINE_CHOICES));
        ranges.sort_by_key(|range| Reverse(range.end - range.start));
        Self::of(ranges.into_iter().take(OUTLINE_RANGES).flat_map(Span::of_range))
    }
}

impl FromIterator<ParticipantId> for SeatSet {
    fn from_iter<I: IntoIterator<Item = ParticipantId>>(seats: I) -> Self {
        Self::of(seats.into_iter().filter(|&seat| seat <= ParticipantId::MAX).map(Span::of_seat))
    }
}

impl From<SeatSet> for String {
    fn from(set: SeatSet) -> Self {
        let is_short = |span: &Span| span.end - span.start <= 2;
        let is_row = |a: &Span, b: &Span| a.end == b.start && is_short(a) && is_short(b);
        let (is_large, SeatSet(spans)) = (set.is_large(), set);
        let (mut text, mut last) = (String::new(), 0);
        for row in spans.chunk_by(|a, b| !is_large || is_row(a, b)) {
            // Writing to a string cannot fail.
            if is_large && row.len() > 2 {
                _ = write!(text, "{:x}-x", row[0].start * WORD_SEATS - last);
                for bits in row.iter().flat_map(|span| (span.start..span.end).map(|_| span.bits)) {
                    // Formatting with a width takes five times as long.
                    let digit = |place| {
                        char::from(b"0123456789abcdef"[(bits >> (4 * place)) as usize & 15])
                    };
                    text.extend((0..WORD_DIGITS).rev().map(digit));
                }
                text.push('-');
                last = row[row.len() - 1].end * WORD_SEATS;
            } else {
                for Range { start, end } in ranges(row) {
                    _ = write!(text, "{:x}-{:x}-", start - last, end - start);
                    last = end;
                }
            }
        }
        text
    }
}

impl TryFrom<String> for SeatSet {
    type Error = Malformed;

    fn try_from(text: String) -> Result<Self, Malformed> {
        let spans = parse(&text).ok_or(Malformed("set of seats"))?;
        Ok(Self::of(spans.into_iter()))
    }
}

fn parse(text: &str) -> Option<Vec<Span>> {
    let number = |digits: &str| u64::from_str_radix(digits, 16).ok();
    let (mut spans, mut last) = (Vec::new(), 0_u64);
    let mut parts = text.split_terminator('-');
    while let Some(gap) = parts.next() {
        let (start, seats) = (last.checked_add(number(gap)?)?, parts.next()?);
        let words = seats.strip_prefix('x');
        let length = match words {
            Some(words) => words.len().div_ceil(WORD_DIGITS) as u64 * WORD_SEATS,
            None => number(seats)?,
        };
        last = start.checked_add(length).filter(|&end| end <= ParticipantId::MAX.0 + 1)?;
        match words {
            Some(_) if !start.is_multiple_of(WORD_SEATS) => return None,
            Some(words) => {
                for (word, at) in (start / WORD_SEATS..).zip((0..words.len()).step_by(WORD_DIGITS))
                {
                    spans.push(Span::word(word, number(words.get(at..at + WORD_DIGITS)?)?));
                }
            }
            None if length > 0 => spans.extend(Span::of_range(start..last)),
            None => {}
        }
    }
    Some(spans)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// The seats of two homes, of which every third has been given up.
    fn tour() -> SeatSet {
        let seats = (0..150_000).filter(|it| it % 3 > 0);
        seats.map(|it| ParticipantId(it + ((1 + it / 100_000) << 40))).collect()
    }

    #[test]
    fn a_hundred_thousand_seats_survive_as_text_of_two_bytes_each() {
        let text = String::from(tour());
        assert!(text.len() < 201_000);
        assert_eq!(SeatSet::try_from(text), Ok(tour()));
        assert_eq!(tour().iter().filter(|&seat| tour_has(seat)).count(), 100_000);
        for bad in ["1-", "x-1-", "1-ffffffffffffffff-", "1000000000000-1-", "0-x1-"] {
            assert!(SeatSet::try_from(bad.to_owned()).is_err(), "{bad}");
        }
    }

    fn tour_has(ParticipantId(seat): ParticipantId) -> bool {
        !(seat % (1 << 40)).is_multiple_of(3)
    }

    #[test]
    fn an_outline_is_short_and_names_no_other_seat() {
        let outline = tour().outline();
        assert!(ranges(&outline.0).count() == OUTLINE_RANGES && outline.iter().all(tour_has));
        let few: SeatSet = (0..OUTLINE_RANGES as u64).map(|it| ParticipantId(2 * it)).collect();
        assert_eq!(few.outline(), few);
    }

    #[test]
    fn a_million_seats_fit_a_message_whichever_have_left() {
        let mut random = fastrand::Rng::with_seed(1);
        for share in [0.5, 0.67, 0.9, 0.99, 0.999] {
            let seats = (1 << 40..).filter(|_| random.f64() < share).take(1_000_000);
            let seats: SeatSet = seats.map(ParticipantId).collect();
            let text = String::from(seats.clone());
            assert!(text.len() < 510_000, "{} bytes if {share} have stayed", text.len());
            assert_eq!(SeatSet::try_from(text), Ok(seats));
        }
    }

    #[test]
    fn a_small_set_is_written_as_ranges_which_may_be_of_any_length() {
        for text in ["", "0-1-", "3f-2-1-80-", "5-ffffffffff00-1-1-"] {
            assert_eq!(String::from(SeatSet::try_from(text.to_owned()).unwrap()), text);
        }
    }

    #[test]
    fn it_agrees_with_a_plain_set_as_ranges_come_and_go() {
        let mut random = fastrand::Rng::with_seed(2);
        let (mut set, mut plain) = (SeatSet::default(), BTreeSet::new());
        for _ in 0..2000 {
            let (before, plain_before) = (set.clone(), plain.clone());
            let (start, is_in) = (random.u64(..1000), random.bool());
            let length = if random.bool() { 1 } else { random.u64(..300) };
            for seat in (start..start + length).map(ParticipantId) {
                set.set(seat, is_in);
                _ = if is_in { plain.insert(seat) } else { plain.remove(&seat) };
            }
            let first = ParticipantId(random.u64(..1300));
            assert!(set.iter_from(first).eq(plain.range(first..).copied()));
            assert_eq!(set.contains(first), plain.contains(&first));
            assert_eq!(set, plain.iter().copied().collect());
            assert_eq!(set.union(&before), plain.union(&plain_before).copied().collect());
            assert_eq!(set.includes(&before), plain.is_superset(&plain_before));
            assert_eq!(SeatSet::try_from(String::from(set.clone())).as_ref(), Ok(&set));
        }
    }
}
