//! The voices of a stream that may move between tilers.
//!
//! Only a tiler hears voices, and they may wait long for a frame. So it tells its lender of each, and again once
//! that is saved. What a tiler has not saved when its loan ends goes to the next one, with the time of the stream
//! at which talk goes on. Without a next tiler, it is recorded from the lender's folder.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use panorelay_proto::room::{ParticipantId, Voice};
use panorelay_proto::units::TimeDelta;
use serde::{Deserialize, Serialize};

use super::state::ReaderId;

/// The most that is kept of any kind: an hour of one voice.
const MAX_PACKETS: usize = 180_000;
/// The most news in one receipt, whose length is limited.
const MAX_NEWS: usize = 1000;

/// A packet's speaker and index.
pub(super) type Name = (ParticipantId, u32);

/// A packet, and the time of the stream at which it belongs.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Spoken {
    pub time_s: f64,
    name: Name,
    opus: Vec<u8>,
}

impl Spoken {
    pub fn new(time_s: f64, Voice { from, index, packet }: &Voice) -> Self {
        Self { time_s, name: (*from, *index), opus: packet.to_vec() }
    }

    pub fn into_voice(self) -> Voice {
        Voice { from: self.name.0, index: self.name.1, packet: self.opus.into() }
    }
}

#[derive(Clone, Serialize, Deserialize)]
enum News {
    Heard(Spoken),
    Saved(Name),
}

/// What a tiler tells its lender.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Report {
    /// The time of the stream at which a voice belongs that is heard now.
    present_s: Option<f64>,
    news: Vec<News>,
    /// Whether it has been given voices that none of its takes has taken.
    has_waiting: bool,
}

/// What a lender tells the live tiler.
#[derive(Serialize, Deserialize)]
pub(super) struct Bequest {
    present_s: Option<f64>,
    voices: Vec<Spoken>,
}

/// One log's part in that.
#[derive(Default)]
pub(super) struct Talk {
    /// A moment, and the time of the stream at which a voice belongs that was heard then.
    present: Option<(Instant, f64)>,
    /// Whether that is another tiler's word, from which no take of this log has gone on yet.
    is_inherited: bool,
    /// The time of the frame at which this log's live share begins, if it goes on from another.
    pub from_s: Option<f64>,
    /// The voices that an earlier tiler has left, and that no take has.
    waiting: Vec<Spoken>,
    /// Those that each loan's tiler has yet to save.
    lent: BTreeMap<ReaderId, BTreeMap<Name, Spoken>>,
    /// The last loan whose tiler has been told the present.
    told: Option<ReaderId>,
    /// What its lender has yet to hear. None unless it has one.
    news: Option<VecDeque<News>>,
}

impl Talk {
    /// Has all that is heard and saved from now on be [reported](Self::report).
    pub fn borrow(&mut self) {
        self.news = Some(VecDeque::new());
    }

    /// Forgets all voices, since their recording has been deleted.
    pub fn erase(&mut self) {
        *self = Self { news: self.news.take().map(|_| VecDeque::new()), ..Self::default() };
    }

    fn present_s(&self, now: Instant) -> Option<f64> {
        self.present.map(|(at, time_s)| time_s + (now - at).as_secs_f64())
    }

    /// Notes where this log's own take puts a voice that is heard `now`.
    pub fn note_present(&mut self, now: Instant, time_s: f64) {
        (self.present, self.is_inherited) = (Some((now, time_s)), false);
    }

    fn tell(&mut self, news: impl FnOnce() -> News) {
        if let Some(all) = self.news.as_mut().filter(|it| it.len() < 2 * MAX_PACKETS) {
            all.push_back(news());
        }
    }

    /// Notes that a voice waits for a frame of this log's own.
    pub fn note_heard(&mut self, time_s: f64, voice: &Voice) {
        self.tell(|| News::Heard(Spoken::new(time_s, voice)));
    }

    /// Notes that such a voice needs no more keeping.
    pub fn note_saved(&mut self, name: Name) {
        self.tell(|| News::Saved(name));
    }

    /// Takes what earlier tilers have left.
    pub fn take_inheritance(&mut self, now: Instant) -> Inheritance {
        let Some(present_s) = self.present_s(now) else { return Inheritance::default() };
        let aged = |it: Spoken| (TimeDelta::secs(present_s - it.time_s), it.into_voice());
        Inheritance {
            present_s: std::mem::take(&mut self.is_inherited).then_some(present_s),
            from_s: self.from_s,
            voices: self.waiting.drain(..).map(aged).collect(),
        }
    }

    /// Whether its lender has yet to hear of anything.
    pub fn has_news(&self) -> bool {
        self.news.as_ref().is_some_and(|it| !it.is_empty())
    }

    pub fn report(&mut self, now: Instant) -> Report {
        let news = self.news.iter_mut().flat_map(|it| it.drain(..it.len().min(MAX_NEWS))).collect();
        Report { present_s: self.present_s(now), news, has_waiting: !self.waiting.is_empty() }
    }

    /// Takes in what a loan's tiler reports. Only one that `is_live` knows the present. Once its share `is_saved`,
    /// any voices that are left are for frames of another connection, and its own concern.
    pub fn note_report(&mut self, now: Instant, loan: ReaderId, report: Report, how: Standing) {
        if let Some(time_s) = report.present_s.filter(|_| how.is_live) {
            (self.present, self.is_inherited) = (Some((now, time_s)), true);
        }
        let lent = self.lent.entry(loan).or_default();
        for news in report.news {
            match news {
                News::Heard(it) if lent.len() < MAX_PACKETS => _ = lent.insert(it.name, it),
                News::Heard(_) => {}
                News::Saved(name) => _ = lent.remove(&name),
            }
        }
        if how.is_saved && !report.has_waiting {
            lent.clear();
        }
    }

    /// Takes back what a loan's tiler has not saved.
    pub fn end_loan(&mut self, loan: ReaderId) {
        let unsaved = self.lent.remove(&loan).unwrap_or_default().into_values();
        self.waiting.extend(unsaved.take(MAX_PACKETS.saturating_sub(self.waiting.len())));
        self.waiting.sort_by(|a, b| a.time_s.total_cmp(&b.time_s));
    }

    /// What the tiler of the live `loan` has yet to be told, if anything.
    pub fn bequeath(&mut self, now: Instant, loan: ReaderId) -> Option<Bequest> {
        let present_s = self.present_s(now).filter(|_| self.told != Some(loan));
        self.told = Some(loan);
        let voices = std::mem::take(&mut self.waiting);
        self.lent.entry(loan).or_default().extend(voices.iter().map(|it| (it.name, it.clone())));
        (present_s.is_some() || !voices.is_empty()).then_some(Bequest { present_s, voices })
    }

    /// The voices that wait, unless its lender still has them.
    pub fn take_orphans(&mut self) -> Vec<Spoken> {
        if self.news.is_none() { std::mem::take(&mut self.waiting) } else { Vec::new() }
    }

    /// Takes in what this log's lender has told it.
    pub fn inherit(&mut self, now: Instant, Bequest { present_s, voices }: Bequest) {
        if let Some(time_s) = present_s.filter(|_| self.present.is_none()) {
            (self.present, self.is_inherited) = (Some((now, time_s)), true);
        }
        self.waiting.extend(voices);
    }
}

/// How a loan stands, by the receipt that has a [`Report`].
#[derive(Clone, Copy)]
pub(super) struct Standing {
    pub is_live: bool,
    pub is_saved: bool,
}

/// What earlier tilers of a stream have left to a take.
#[derive(Default)]
pub(crate) struct Inheritance {
    /// The time of the stream at which a voice belongs that is heard now, unless a take has been told that before.
    pub present_s: Option<f64>,
    /// Where its frames would begin if the camera had left no gap.
    pub from_s: Option<f64>,
    /// The voices that they have not saved, each after how long ago it was heard.
    pub voices: Vec<(TimeDelta, Voice)>,
}
