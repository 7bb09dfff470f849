//! What both ends of a camera's connection know of it.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use panorelay_proto::unit::TakeId;
use parking_lot::Mutex;
use tokio::sync::watch;

/// A front gives its tiler up after this long without a word.
pub const WORD_TIMEOUT: Duration = Duration::from_secs(1);

/// Cuts one connection off, and tells how it stands. Clones stand for the same one.
#[derive(Clone)]
pub struct Closer {
    reason: watch::Sender<Option<String>>,
    progress: Arc<Mutex<Progress>>,
    writer_alive: Weak<()>,
}

#[derive(Default)]
struct Progress {
    written_bytes: u64,
    /// How long after its start the last of them came.
    written_after: Duration,
    written_at: Option<Instant>,
    moved_ms: Option<u64>,
    misdated_take: Option<TakeId>,
    deleted_s: Option<(f64, f64)>,
    /// Whether a call of this process has cores for it.
    is_accepted: bool,
    /// What a peer says that it has taken, if it goes there, and when it last had it open.
    taken_bytes: Option<u64>,
    open_ms: Option<u64>,
    /// Whether it comes from a peer, which takes it elsewhere if a drain closes it.
    can_move: bool,
    /// When that peer was last given a word, and the latest pause in which it may have given this tiler up.
    spoke_at: Option<Instant>,
    lapse: Option<Range<Instant>>,
    /// Whether that peer has broken it off.
    is_abandoned: bool,
}

impl Progress {
    /// The pause since which its front may have had it tiled elsewhere.
    fn lapse_at(&self, now: Instant) -> Option<Range<Instant>> {
        let present = self.spoke_at.filter(|&at| now - at > WORD_TIMEOUT * 4 / 5);
        present.map(|at| self.lapse.as_ref().map_or(at, |it| it.start)..now).or(self.lapse.clone())
    }
}

impl Closer {
    pub fn new(writer_alive: Weak<()>) -> Self {
        Self { reason: watch::Sender::new(None), progress: Arc::default(), writer_alive }
    }

    /// Counts bytes that came so long after its start.
    pub fn note_written(&self, bytes: usize, after: Duration) {
        let mut progress = self.progress.lock();
        progress.written_bytes += bytes as u64;
        (progress.written_after, progress.written_at) = (after, Some(Instant::now()));
    }

    /// For how many milliseconds it has brought nothing.
    pub fn silent_ms(&self) -> u64 {
        self.progress.lock().written_at.map_or(0, |at| at.elapsed().as_millis() as u64)
    }

    /// Notes that the peer from which it comes is given a word. One that keeps sending has not given it up.
    pub fn note_word(&self) {
        let (mut progress, now) = (self.progress.lock(), Instant::now());
        let is_outlived =
            |it: &Range<Instant>| progress.written_at > Some(it.end + 2 * WORD_TIMEOUT);
        progress.lapse = progress.lapse_at(now).filter(|it| !is_outlived(it));
        progress.spoke_at = Some(now);
    }

    /// By how many milliseconds its last bytes may be older than they seem, since this process had paused.
    pub fn lapsed_ms(&self) -> u64 {
        let progress = self.progress.lock();
        let lapse = progress.lapse_at(Instant::now()).zip(progress.written_at);
        lapse.map_or(0, |(lapse, at)| at.saturating_duration_since(lapse.start).as_millis() as u64)
    }

    /// Notes [when it lost its last tiler](crate::connection::Offer::moved_ms).
    pub fn set_moved_ms(&self, moved_ms: Option<u64>) {
        self.progress.lock().moved_ms = moved_ms;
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

    /// Notes the times of its stream that a deletion covers, if any does.
    pub fn note_deleted(&self, times_s: Option<(f64, f64)>) {
        let mut progress = self.progress.lock();
        progress.deleted_s = times_s.or(progress.deleted_s);
    }

    /// The latest of those.
    pub fn deleted_s(&self) -> Option<(f64, f64)> {
        self.progress.lock().deleted_s
    }

    /// For a stream that has moved: until when its camera is known to have sent it, in milliseconds since 1970.
    pub fn sent_until_ms(&self) -> Option<u64> {
        let progress = self.progress.lock();
        Some(progress.moved_ms? + progress.written_after.as_millis() as u64)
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

    /// Notes that the call will tile all that is written.
    pub fn accept(&self) {
        self.progress.lock().is_accepted = true;
    }

    /// How much of the stream has reached its tiler. None until that has accepted it.
    pub fn taken_bytes(&self) -> Option<u64> {
        let progress = self.progress.lock();
        progress.is_accepted.then_some(progress.written_bytes).or(progress.taken_bytes)
    }

    /// Notes what a peer says of that, and when it last had the stream open.
    pub fn set_peers_word(&self, taken_bytes: Option<u64>, open_ms: u64) {
        let mut progress = self.progress.lock();
        (progress.taken_bytes, progress.open_ms) = (taken_bytes, Some(open_ms));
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
