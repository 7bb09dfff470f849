//! A call's recent posts, in the order in which this relay has learned of them.
//!
//! Every reader of a board, be it another relay or a viewer, is sent its posts in that order from the start. A post
//! enters only at a relay that has its sender's previous one, so each sender's order is the same on every board.
//! The owner's messages name no previous one, and a new first home may lack some, so those are kept in order by date.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use panorelay_proto::decisions::{Run, RunMark};
use panorelay_proto::machine::ConnId;
use panorelay_proto::post::{Content, KeptMessages, Post, PostRefusal};
use panorelay_proto::room::{ParticipantId, Turn};
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Rate, Time};
use panorelay_proto::wire::Message;

use crate::limits::RateLimit;
use crate::params::posts::params;

/// About what the headers around a post take, from its message's to its packet's.
const OVERHEAD_BYTES: usize = 100;

/// A post, and its JSON.
#[derive(Debug)]
pub(crate) struct Encoded {
    pub post: Post,
    pub json: String,
    /// The run in which it was written. Viewers of a later one are not sent it.
    pub run: RunMark,
}

impl Encoded {
    pub fn new(post: Post, run: RunMark) -> Arc<Self> {
        Arc::new(Self { json: post.to_json(), post, run })
    }

    /// The take whose viewers alone may read it, if it has the words of a note.
    pub fn noted_take(&self) -> Option<TakeId> {
        match &self.post.content {
            Content::Note { take, note, .. } if !note.is_null() => Some(*take),
            _ => None,
        }
    }

    /// About what it takes to send.
    pub fn bytes(&self) -> usize {
        self.json.len() + OVERHEAD_BYTES
    }

    /// Its date, if it is a message of the owner.
    fn owners_ms(&self) -> Option<u64> {
        let is_owners = self.post.from == ParticipantId::OWNER && self.note_id().is_none();
        is_owners.then_some(self.post.at_ms)
    }

    fn note_id(&self) -> Option<&str> {
        match &self.post.content {
            Content::Note { id, .. } => Some(id),
            Content::Message { .. } => None,
        }
    }
}

#[derive(Default)]
pub(crate) struct Board {
    /// Each with its place, which only grows.
    posts: VecDeque<(u64, Arc<Encoded>)>,
    end: u64,
    bytes: usize,
    /// The messages that have had to make room. Readers are not sent them, since they would hold up the latest.
    earlier: VecDeque<Arc<Encoded>>,
    earlier_bytes: usize,
    /// The number and the date of the last post of each sender's page. It outlasts the post.
    last: BTreeMap<(ParticipantId, u32), (u32, u64)>,
}

impl Board {
    /// Whether it has had this post, or a later one of the same page.
    pub fn has_had(&self, from: ParticipantId, Turn(page, number): Turn) -> bool {
        number <= self.last.get(&(from, page)).map_or(0, |&(last, _)| last)
    }

    /// Whether it has later news of the note that this tells of.
    pub fn has_later_than(&self, news: &Content) -> bool {
        let Content::Note { id, version, .. } = news else { return false };
        let is_later = |it: &Content| matches!(it, Content::Note { id: own, version: later, .. } if own == id && later > version);
        self.posts().any(|it| is_later(&it.post.content))
    }

    /// Whether this is the deletion of a note whose words it has.
    pub fn is_cleared_by(&self, news: &Encoded) -> bool {
        let has_words = |it: &Encoded| it.note_id() == news.note_id() && it.noted_take().is_some();
        news.noted_take().is_none() && self.posts().any(|it| has_words(it))
    }

    /// Adds a post unless it has had it, and says whether it did.
    pub fn add(&mut self, new: Arc<Encoded>) -> bool {
        let Post { from, turn, at_ms, .. } = new.post;
        if self.has_had(from, turn) {
            return false;
        }
        self.last.insert((from, turn.0), (turn.1, at_ms));
        // A relay that was cut off may still have a note that has been changed or deleted since.
        if self.has_later_than(&new.post.content) {
            return false;
        }
        if new.note_id().is_some() {
            self.keep_only(|old| old.note_id() != new.note_id());
        }
        let later = new.owners_ms().map(|at_ms| self.take_owners_after(at_ms)).unwrap_or_default();
        for post in [new].into_iter().chain(later) {
            self.bytes += post.bytes();
            self.posts.push_back((self.end, post));
            self.end += 1;
        }
        while self.bytes > params().board_bytes
            && let Some((_, oldest)) = self.posts.pop_front()
        {
            self.bytes -= oldest.bytes();
            if oldest.note_id().is_none() {
                self.earlier_bytes += oldest.bytes();
                self.earlier.push_back(oldest);
            }
        }
        while self.earlier_bytes > params().earlier_bytes
            && let Some(oldest) = self.earlier.pop_front()
        {
            self.earlier_bytes -= oldest.bytes();
        }
        true
    }

    /// Removes the owner's messages from after a date. A reader that is sent one again drops it.
    fn take_owners_after(&mut self, at_ms: u64) -> Vec<Arc<Encoded>> {
        let is_later = |it: &Encoded| it.owners_ms() > Some(at_ms);
        let later = self.posts().filter(|it| is_later(it)).cloned().collect();
        self.keep_only(|it| !is_later(it));
        later
    }

    /// Drops the posts from before a time on the call's clock, and forgets senders who have been silent for much longer.
    pub fn forget_before(&mut self, since_ms: u64) {
        self.keep_only(|it| it.post.at_ms >= since_ms);
        self.earlier.retain(|it| it.post.at_ms >= since_ms);
        self.earlier_bytes = self.earlier.iter().map(|it| it.bytes()).sum();
        let long_ago_ms = since_ms.saturating_sub(params().memory.as_ms() as u64);
        self.last.retain(|_, (_, at_ms)| *at_ms >= long_ago_ms);
    }

    pub fn forget_notes(&mut self) {
        self.keep_only(|it| it.note_id().is_none());
    }

    fn keep_only(&mut self, is_kept: impl Fn(&Encoded) -> bool) {
        self.posts.retain(|(_, it)| is_kept(it));
        self.bytes = self.posts().map(|it| it.bytes()).sum();
    }

    /// All messages that it keeps, the earlier ones included.
    pub fn messages(&self) -> impl Iterator<Item = (&Post, RunMark)> {
        self.earlier
            .iter()
            .chain(self.posts())
            .filter(|it| it.note_id().is_none())
            .map(|it| (&it.post, it.run))
    }

    /// Those messages as the API asks for them, in a call that has come to this `run`.
    pub fn kept_messages(&self, run: Run) -> KeptMessages {
        let messages = self.messages().map(|(post, mark)| (post.clone(), mark)).collect();
        KeptMessages { run, messages, met: Default::default() }
    }

    pub fn posts(&self) -> impl Iterator<Item = &Arc<Encoded>> {
        self.posts.iter().map(|(_, it)| it)
    }
}

/// How far one reader has come on a board, and the pace that it is held to.
pub(crate) struct Cursor {
    place: u64,
    /// Up to this place it has been sent all but the notes.
    rewound_from: u64,
    pace: RateLimit,
}

impl Cursor {
    pub fn new(now: Time) -> Self {
        Self { place: 0, rewound_from: 0, pace: RateLimit::new(now, params().pace_burst) }
    }

    pub fn is_behind(&self, board: &Board) -> bool {
        self.place < board.end
    }

    /// Goes back for the notes that its reader could not be sent so far.
    pub fn rewind_for_notes(&mut self) {
        self.rewound_from = self.rewound_from.max(std::mem::take(&mut self.place));
    }

    /// Takes the next post that is for this reader, unless it must wait to keep to `rate`.
    pub fn next<'a>(
        &mut self,
        now: Time,
        (board, rate): (&'a Board, Rate),
        is_for_reader: impl Fn(&Encoded) -> bool,
    ) -> Option<&'a Encoded> {
        if now < self.pace.free_at() {
            return None;
        }
        let unread = board.posts.range(board.posts.partition_point(|it| it.0 < self.place)..);
        let is_new = |place, it: &Encoded| place >= self.rewound_from || it.noted_take().is_some();
        let found = unread.into_iter().find(|(place, it)| is_new(*place, it) && is_for_reader(it));
        self.place = found.map_or(board.end, |(place, _)| place + 1);
        let (_, next) = found?;
        self.pace.spend(now, rate.time_for(next.bytes()));
        Some(next)
    }
}

/// A connection that has been sent posts.
pub(crate) struct Reader {
    pub cursor: Cursor,
    /// The take whose notes it is sent.
    pub take: Option<TakeId>,
}

/// A shard's posts of a call that has any, and how far its viewers have come.
pub(crate) struct Delivery {
    pub board: Board,
    pub readers: BTreeMap<ConnId, Reader>,
    /// What the shard may send to all of them.
    pub budget: RateLimit,
    /// The connection whose turn it is when that has run out.
    pub next: ConnId,
}

/// A viewer's post on its way to the router.
#[derive(Debug)]
pub(crate) struct Submission {
    pub post: Post,
    /// The number of its sender's previous post, if that must be on the board first.
    pub after: u32,
    /// The shard and the connection that wait for the answer.
    pub asker: (usize, ConnId),
}

/// The answer to a viewer's post.
pub(crate) fn answer(turn: Turn, refusal: Option<PostRefusal>) -> Message {
    Message::Said { turn, refusal: refusal.map(PostRefusal::code) }
}

/// The time on the call's clock before which posts are dropped: those that are old, or of an earlier run.
pub(crate) fn kept_since_ms(now_ms: u64, run: Run) -> u64 {
    now_ms.saturating_sub(params().memory.as_ms() as u64).max(run.since_ms())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ten_minutes_of_messages_are_kept_at_the_full_rates_of_viewers_and_guides() {
        use panorelay_proto::post::{Draft, Readers};

        let (mut board, mut count, mut bytes) = (Board::default(), 0, 0);
        let span_s = (params().memory + params().call_burst).as_ms() / 1000.0;
        while (bytes as f64) < 2.0 * params().call_rate.as_mbps() * 125_000.0 * span_s {
            count += 1;
            let draft = Draft { text: "x".repeat(480), to: Readers::Guide, asker: None };
            let content = Content::Message { name: String::new(), leads: false, draft };
            let post =
                Post { from: ParticipantId(1), turn: Turn(1, count), at_ms: count.into(), content };
            let new = Encoded::new(post, RunMark::default());
            bytes += new.bytes();
            board.add(new);
        }
        assert!(board.messages().map(|it| it.0.turn.1).eq(1..=count));
        assert!(board.posts().map(|it| it.bytes()).sum::<usize>() <= params().board_bytes);
        board.forget_before(100);
        assert!(board.messages().map(|it| it.0.turn.1).eq(100..=count));
    }

    #[test]
    fn earlier_news_of_a_note_that_comes_late_does_not_replace_its_deletion() {
        let mut board = Board::default();
        for (page, version, note) in [(1, u64::MAX, None), (2, 1, Some("words"))] {
            let (id, take, note) = ("note".into(), TakeId(1), note.into());
            let content = Content::Note { id, version, take, made_ms: 0, note };
            let post = Post { from: ParticipantId::OWNER, turn: Turn(page, 1), at_ms: 0, content };
            board.add(Encoded::new(post, RunMark::default()));
        }
        assert_eq!(Vec::from_iter(board.posts().map(|it| it.noted_take())), [None]);
    }
}
