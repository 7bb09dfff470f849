//! What both ends of a camera's connection know of it.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use panorelay_proto::recording::StreamId;
use panorelay_proto::unit::TakeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

/// A front gives its tiler up after this long without a word.
pub const WORD_TIMEOUT: Duration = Duration::from_secs(1);

/// Cuts one connection off, and tells how it stands. Clones stand for the same one.
#[derive(Clone)]
pub struct Closer {
    reason: watch::Sender<Option<String>>,
    progress: Arc<Mutex<Progress>>,
    traffic: Arc<Mutex<Traffic>>,
    writer_alive: Weak<()>,
    began: Instant,
}

/// What a tiler has made of a connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    #[default]
    Pending,
    /// It has cores for it, and will tile all that comes.
    Accepted,
    /// It has refused it, for lack of cores or since it cannot be decoded.
    Busy,
    Unusable,
    /// The recording of its stream has been deleted.
    Deleted(StreamId),
    /// Its stream was accepted after its call had been ended.
    TooLate(StreamId),
}

/// Why a tiler lets go of a share that another may well be able to take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trouble {
    /// Its decoder has failed, or has not started.
    Decoder,
    /// Its spool has no room for a backlog, or has lost some of it.
    Spool,
}

/// What has come on a connection.
#[derive(Default)]
struct Traffic {
    /// The room that all of it would take.
    bytes: usize,
    written_at: Option<Instant>,
    /// Whether it has ended without its camera's goodbye.
    is_broken_off: bool,
    /// When it was last found to have lost anything, and what.
    loss: Option<(Instant, String)>,
    /// How many lost pictures no tiler in another process has been told of.
    untold_pictures: u64,
    /// What is wrong with its camera, which a decoder sees only as a stream that ends too soon.
    fault: Option<String>,
}

#[derive(Default)]
struct Progress {
    /// When it lost its last tiler, by that one's clock, and when it came to this one.
    moved: Option<(u64, Instant)>,
    waited_ms: u64,
    misdated_take: Option<TakeId>,
    verdict: Verdict,
    trouble: Option<Trouble>,
    /// If it goes to a peer: when that last had it open.
    open_ms: Option<u64>,
    /// Whether it comes from a peer, which takes it elsewhere if a drain closes it.
    can_move: bool,
    /// When that peer was last given a word, with how long it waits for the next.
    spoke: Option<(Instant, Duration)>,
    /// The latest pause in which it may have given this tiler up.
    lapse: Option<Range<Instant>>,
    /// Whether that peer has broken it off.
    is_abandoned: bool,
}

impl Progress {
    /// The pause since which its front may have had it tiled elsewhere.
    fn lapse_at(&self, now: Instant) -> Option<Range<Instant>> {
        let present =
            self.spoke.filter(|&(at, patience)| now - at > patience * 4 / 5).map(|it| it.0);
        present.map(|at| self.lapse.as_ref().map_or(at, |it| it.start)..now).or(self.lapse.clone())
    }
}

impl Closer {
    pub fn new(writer_alive: Weak<()>) -> Self {
        Self {
            reason: watch::Sender::new(None),
            progress: Arc::default(),
            traffic: Arc::default(),
            writer_alive,
            began: Instant::now(),
        }
    }

    /// One for a tiler's share of this connection. It is closed on its own.
    pub fn branch(&self) -> Self {
        Self { traffic: self.traffic.clone(), ..Self::new(self.writer_alive.clone()) }
    }

    /// Counts the room of bytes that have just come.
    pub fn note_written(&self, bytes: usize) {
        let mut traffic = self.traffic.lock();
        traffic.bytes += bytes;
        traffic.written_at = Some(Instant::now());
    }

    /// Notes that it has ended without its camera's goodbye.
    pub fn break_off(&self) {
        self.traffic.lock().is_broken_off = true;
    }

    pub fn is_broken_off(&self) -> bool {
        self.traffic.lock().is_broken_off
    }

    /// Notes that some of what its camera has sent is lost.
    pub fn note_loss(&self, why: &str) {
        self.traffic.lock().loss = Some((Instant::now(), why.into()));
    }

    /// Adds lost pictures to those that its tiler is to be told of.
    pub fn note_untold(&self, pictures: u64) {
        self.traffic.lock().untold_pictures += pictures;
    }

    /// How many have been added since this was last asked.
    pub fn take_untold(&self) -> u64 {
        std::mem::take(&mut self.traffic.lock().untold_pictures)
    }

    /// Notes why nothing more of its camera can be used.
    pub fn note_fault(&self, why: &str) {
        self.traffic.lock().fault = Some(why.into());
    }

    pub fn fault(&self) -> Option<String> {
        self.traffic.lock().fault.clone()
    }

    /// The last loss, if it is recent.
    pub fn loss_within(&self, time: Duration) -> Option<String> {
        self.traffic.lock().loss.clone().filter(|(at, _)| at.elapsed() < time).map(|(_, why)| why)
    }

    /// The room that all which it has brought would take.
    pub fn written_bytes(&self) -> usize {
        self.traffic.lock().bytes
    }

    fn written_at(&self) -> Option<Instant> {
        self.traffic.lock().written_at
    }

    /// How long ago it began.
    pub fn age(&self) -> Duration {
        self.began.elapsed()
    }

    /// For how long it has brought nothing.
    pub fn silence(&self) -> Duration {
        self.written_at().unwrap_or(self.began).elapsed()
    }

    /// Notes that the peer from which it comes is given a word, and has so much `patience` for the next. One that
    /// keeps sending has not given it up.
    pub fn note_word(&self, patience: Duration) {
        let (mut progress, now) = (self.progress.lock(), Instant::now());
        let is_outlived = |it: &Range<Instant>| self.written_at() > Some(it.end + 2 * WORD_TIMEOUT);
        progress.lapse = progress.lapse_at(now).filter(|it| !is_outlived(it));
        progress.spoke = Some((now, patience));
    }

    /// By how many milliseconds its last bytes may be older than they seem, since this process had paused.
    pub fn lapsed_ms(&self) -> u64 {
        let progress = self.progress.lock();
        // A standby that is promoted has not been given up, and its stream is dated from then on.
        let came_at = progress.moved.map_or(self.began, |it| it.1);
        let lapse = progress.lapse_at(Instant::now()).filter(|it| it.end > came_at);
        let since = lapse.map(|it| it.start.max(came_at)).zip(self.written_at());
        since.map_or(0, |(since, at)| at.saturating_duration_since(since).as_millis() as u64)
    }

    /// Notes [when it lost its last tiler](crate::connection::Offer::moved_ms).
    pub fn set_moved_ms(&self, moved_ms: Option<u64>) {
        self.progress.lock().moved = moved_ms.map(|ms| (ms, Instant::now()));
    }

    /// Notes [how much later it goes live again](crate::connection::Offer::waited_ms).
    pub fn set_waited_ms(&self, waited_ms: u64) {
        self.progress.lock().waited_ms = waited_ms;
    }

    /// By so much its takes are younger than their numbers say.
    pub fn waited_ms(&self) -> u64 {
        self.progress.lock().waited_ms
    }

    /// Notes a take of its stream whose number is in the future, and so says nothing of its time.
    pub fn note_misdated_take(&self, take: Option<TakeId>) {
        let mut progress = self.progress.lock();
        progress.misdated_take = progress.misdated_take.max(take);
    }

    /// The highest of those. The stream's next take must be above it.
    pub fn misdated_take(&self) -> Option<TakeId> {
        self.progress.lock().misdated_take
    }

    /// For a stream that has moved: until when its camera is known to have sent it, in milliseconds since 1970.
    pub fn sent_until_ms(&self) -> Option<u64> {
        let (moved_ms, came_at) = self.progress.lock().moved?;
        let written_after = self.written_at().map(|at| at.saturating_duration_since(came_at));
        Some(moved_ms + written_after.unwrap_or_default().as_millis() as u64)
    }

    /// Closes the connection. The first reason given is the one that the camera is told.
    pub fn close(&self, reason: &str) {
        self.reason.send_modify(|first| *first = first.take().or_else(|| Some(reason.into())));
    }

    /// Why it has been closed, if it has.
    pub fn reason(&self) -> Option<String> {
        self.reason.borrow().clone()
    }

    /// Whether `close` has been called.
    pub fn is_closed(&self) -> bool {
        self.reason.borrow().is_some()
    }

    /// Waits for that, and returns the reason.
    pub async fn closed(&self) -> String {
        let mut reasons = self.reason.subscribe();
        let reason = reasons.wait_for(Option::is_some).await.expect("this is a sender");
        reason.clone().unwrap_or_default()
    }

    /// Whether nothing more will be written.
    pub fn has_ended(&self) -> bool {
        self.writer_alive.strong_count() == 0
    }

    /// Notes what its tiler has made of it. Only an erasure overrules an earlier verdict.
    pub fn judge(&self, verdict: Verdict) {
        let own = &mut self.progress.lock().verdict;
        if *own == Verdict::Pending || matches!(verdict, Verdict::Deleted(_) | Verdict::TooLate(_))
        {
            *own = verdict;
        }
    }

    pub fn verdict(&self) -> Verdict {
        self.progress.lock().verdict
    }

    /// Notes why its tiler lets go of it. Call it before that closes it.
    pub fn note_trouble(&self, trouble: Trouble) {
        self.progress.lock().trouble.get_or_insert(trouble);
    }

    pub fn trouble(&self) -> Option<Trouble> {
        self.progress.lock().trouble
    }

    /// Notes what a peer has made of it, and when that last had it open.
    pub fn set_peers_word(&self, verdict: Verdict, open_ms: u64) {
        self.judge(verdict);
        self.progress.lock().open_ms = Some(open_ms);
    }

    /// That time, in milliseconds since 1970.
    pub fn open_ms(&self) -> Option<u64> {
        self.progress.lock().open_ms
    }

    /// Notes that the peer from which it comes has broken it off, and may have it tiled elsewhere.
    pub fn abandon(&self) {
        self.progress.lock().is_abandoned = true;
    }

    pub fn is_abandoned(&self) -> bool {
        self.progress.lock().is_abandoned
    }

    pub fn is_from_peer(&self) -> bool {
        self.progress.lock().can_move
    }

    /// Notes that a drain can close it without losing anything.
    pub fn allow_moving(&self) {
        self.progress.lock().can_move = true;
    }

    /// Whether that has been noted, and it is still open.
    pub fn can_move(&self) -> bool {
        self.progress.lock().can_move && !self.is_closed()
    }
}

impl PartialEq for Closer {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.progress, &other.progress)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_standbys_pause_before_its_promotion_does_not_backdate_its_take() {
        let link = Closer::new(Weak::new());
        link.note_word(Duration::ZERO);
        std::thread::sleep(Duration::from_millis(5));
        link.note_word(Duration::from_secs(3600));
        link.note_written(1);
        assert!(link.lapsed_ms() >= 5);
        link.set_moved_ms(Some(0));
        link.note_written(1);
        assert_eq!(link.lapsed_ms(), 0);
    }
}
