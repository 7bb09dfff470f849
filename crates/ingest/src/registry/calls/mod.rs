//! The rules for an ingest's calls: which call a connection joins, in which order it is played, and how many
//! cores it gets. They are handed the time, start no thread, and hand back each connection that will not be played.

mod leaving;
mod standbys;
#[cfg(test)]
mod trials;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use panorelay_publisher::Report;

pub use self::standbys::Need;
use crate::capacity::{self, Grant};
use crate::config::Tiling;
use crate::connection::{self, Closer, Connection};
use crate::peers::Peer;
use crate::status::{CallState, CallStatus, Incoming, StandbyStatus, Status, Troubles};

/// How long an ended call stays in the status, so that its owner can read what went wrong.
const KEEP_ENDED: Duration = Duration::from_secs(3600);
/// How many connections may wait for a call's thread, and how much they may hold beside the newest.
const MAX_PENDING: usize = 16;
const MAX_PENDING_BYTES: usize = 128 << 20;

/// Why a connection is refused at its start.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Refusal {
    #[error("{0}")]
    Key(&'static str),
    #[error("{}", connection::DRAINING)]
    Draining,
    #[error("the server is too busy: all its cores are taken by other calls")]
    Busy,
    #[error("{}", connection::REPLACED)]
    Stale,
}

/// What a call has been told to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// Stop at once, and tell its viewers that the call is over.
    End,
    /// Publish all that has arrived, and leave its viewers waiting for another ingest.
    HandOver,
    /// The same, since it is live at another already. A camera that connects meanwhile begins it anew.
    Replaced,
}

impl Stop {
    /// What the camera is told, if the call goes on elsewhere.
    pub fn farewell(self) -> Option<&'static str> {
        match self {
            Self::End => None,
            Self::HandOver => Some(connection::DRAINING),
            Self::Replaced => Some(connection::REPLACED),
        }
    }
}

/// The present, and the same in milliseconds since 1970.
#[derive(Clone, Copy)]
pub struct Now {
    pub at: Instant,
    pub wall_ms: u64,
}

/// What has come of a connection that was admitted.
pub enum Joined<T> {
    /// Its call has just begun, and needs a thread.
    New,
    /// Its call was running, and has no room for these of the connections that waited.
    Running(Vec<Connection<T>>),
}

/// A call that has a thread.
pub struct Running<T> {
    /// The connections that the thread has yet to take, oldest first. Only the last may still be open.
    pub pending: VecDeque<Connection<T>>,
    /// Closes the newest connection.
    pub closer: Closer,
    /// When that was made, or lost its last tiler, in milliseconds since 1970.
    since_ms: u64,
    pub stop: Option<Stop>,
    /// The take that its waiting connections would go on from.
    pub take: Option<TakeId>,
    /// Whether a newer connection has been opened for its next take, which has yet to begin.
    pub is_between_takes: bool,
    pub troubles: Troubles,
}

impl<T> Running<T> {
    /// Takes the oldest connection that waits, if there is no room for all.
    fn take_excess(&mut self) -> Option<Connection<T>> {
        let bytes: usize = self.pending.iter().rev().skip(1).map(Connection::sent_bytes).sum();
        let is_full = self.pending.len() > MAX_PENDING || bytes > MAX_PENDING_BYTES;
        let excess = is_full.then(|| self.pending.pop_front())?;
        self.pending.front_mut().into_iter().for_each(|next| next.follows_gap = true);
        excess
    }
}

/// The calls of one ingest, whose connections each bring a `T`.
pub struct Calls<T> {
    pub status: Status,
    pub running: BTreeMap<CallName, Running<T>>,
    ended: BTreeMap<CallName, Instant>,
    pub is_handing_over: bool,
    /// The other ingests of its pool.
    pub peers: Vec<Peer>,
    /// The links of the streams that it stands by for, oldest first.
    standbys: Vec<(Closer, StandbyStatus)>,
    /// What has been lost during the drain.
    pub losses: Vec<String>,
    /// The calls whose frames relays have not taken in the time that the drain waits for that.
    pub timed_out: Vec<CallName>,
}

impl<T> Calls<T> {
    pub fn new(tiling: Tiling) -> Self {
        Self {
            status: Status { cores: tiling.cores, ..Status::default() },
            running: BTreeMap::new(),
            ended: BTreeMap::new(),
            is_handing_over: false,
            peers: Vec::new(),
            standbys: Vec::new(),
            losses: Vec::new(),
            timed_out: Vec::new(),
        }
    }

    /// What is said of a call.
    pub fn status_of(&mut self, call: &CallName) -> &mut CallStatus {
        self.status.calls.entry(call.clone()).or_default()
    }

    /// Has a connection take the place of its call's last, which may be a dead one that nobody has closed. A
    /// stream that has moved is taken even by a drain, if its call `is_held` for it.
    pub fn join(
        &mut self,
        now: Now,
        connection: Connection<T>,
        is_held: bool,
    ) -> Result<Joined<T>, Refusal> {
        let (call, closer) = (connection.admission.key.call.clone(), connection.closer.clone());
        let moved_ms = closer.sent_until_ms();
        let (since_ms, is_held) = (moved_ms.unwrap_or(now.wall_ms), is_held && moved_ms.is_some());
        match self.running.get_mut(&call) {
            _ if self.is_handing_over => Err(Refusal::Draining),
            Some(old) if old.stop == Some(Stop::HandOver) && moved_ms.is_none() => {
                Err(Refusal::Draining)
            }
            Some(old) if moved_ms.is_some_and(|it| it < old.since_ms) => Err(Refusal::Stale),
            Some(old) => {
                // A stream that was handed on comes back if no other tiler takes it.
                old.stop.take_if(|stop| *stop == Stop::HandOver);
                old.closer.close(connection::REPLACED);
                (old.closer, old.since_ms) = (closer, since_ms);
                old.pending.push_back(connection);
                let excess = Vec::from_iter(std::iter::from_fn(|| old.take_excess()));
                self.status_of(&call).reconnects += 1;
                Ok(Joined::Running(excess))
            }
            None if self.status.draining && !is_held => Err(Refusal::Draining),
            None => {
                for (old, _) in self.ended.extract_if(.., |_, at| now.at - *at > KEEP_ENDED) {
                    self.status.calls.remove(&old);
                }
                if self.status.free_cores() == 0.0 && !is_held {
                    return Err(self.turn_away(now, &call));
                }
                let status = CallStatus { state: CallState::Starting, ..CallStatus::default() };
                self.status.calls.insert(call.clone(), status);
                self.ended.remove(&call);
                let (pending, troubles) = ([connection].into(), Troubles::default());
                let running = Running {
                    pending,
                    closer,
                    since_ms,
                    stop: None,
                    take: None,
                    is_between_takes: false,
                    troubles,
                };
                self.running.insert(call, running);
                Ok(Joined::New)
            }
        }
    }

    /// Notes that a new call has no cores or no thread.
    pub fn turn_away(&mut self, now: Now, call: &CallName) -> Refusal {
        let problem = Some(Refusal::Busy.to_string());
        self.running.remove(call);
        self.status.calls.insert(call.clone(), CallStatus { problem, ..CallStatus::default() });
        self.ended.insert(call.clone(), now.at);
        Refusal::Busy
    }

    /// Whether a call has neither a connection that it has not taken, nor been told to stop.
    pub fn is_quiet(&self, call: &CallName) -> bool {
        self.running.get(call).is_some_and(|it| it.pending.is_empty() && it.stop.is_none())
    }

    /// The oldest connection that the call has not taken, if it may play that now.
    pub fn next_connection(&mut self, call: &CallName) -> Option<Connection<T>> {
        let running = self.running.get_mut(call).filter(|it| it.stop != Some(Stop::End))?;
        // One that was replaced before it had sent anything need not be opened.
        while running.pending.len() > 1 && running.pending[0].is_empty() {
            running.pending.pop_front();
        }
        let is_for_next_run = |it: &Connection<T>| {
            running.stop == Some(Stop::Replaced)
                && !it.closer.is_closed()
                && !it.closer.is_abandoned()
        };
        running.pending.front().filter(|it| !it.is_unchecked && !is_for_next_run(it))?;
        running.pending.pop_front()
    }

    /// Sets cores aside for a call's stream, in place of any that it had.
    pub fn reserve(
        &mut self,
        call: &CallName,
        Incoming { size, fps }: Incoming,
        max_width: usize,
        is_converted: bool,
        is_running: bool,
    ) -> Result<Grant, String> {
        let free = self.status.cores - self.status.busy_cores();
        if let Some(running) = self.running.get_mut(call) {
            running.troubles.max_width = max_width;
        }
        let own = self.status_of(call);
        own.input = Some(Incoming { size, fps });
        let grant =
            capacity::grant(size, fps, is_converted, max_width, free + own.cores, is_running)?;
        self.set_grant(call, grant);
        Ok(grant)
    }

    pub fn set_grant(&mut self, call: &CallName, grant: Grant) {
        self.status_of(call).cores = grant.cores;
        if let Some(running) = self.running.get_mut(call) {
            running.troubles.granted_width = grant.width;
        }
    }

    /// Takes in what a call's publisher reports.
    pub fn report(&mut self, call: &CallName, report: Report) {
        if let Report::Progress(progress) = &report {
            self.status_of(call).spooled = progress.spooled;
        }
        let Some(running) = self.running.get_mut(call) else { return };
        let status = self.status.calls.entry(call.clone()).or_default();
        match report {
            // A front records all that it has read, so it must cut the camera off at once.
            Report::Ended if running.pending.is_empty() && running.closer.is_from_peer() => {
                running.closer.close(connection::ENDED);
            }
            Report::Notice(_) | Report::StreamDeleted(_) | Report::TooLate(_) | Report::Ended => {}
            Report::Warning(text) => running.troubles.warning = Some(text),
            Report::Carried(is_carried) => running.troubles.is_carried = Some(is_carried),
            Report::Renumbered(take) => running.take = running.take.and(Some(take)),
            Report::Progress(progress) => {
                let saved_before = status.saved.unwrap_or(0);
                let is_saving = progress.saved.is_none_or(|saved| saved > saved_before);
                if is_saving && !progress.has_unlogged_input && progress.frames > status.frames {
                    running.troubles.warning = None;
                }
                status.most_viewers = status.most_viewers.max(progress.viewers);
                (status.frames, status.saved) = (progress.frames, progress.saved);
            }
        }
    }

    /// Notes what has come of a call that is not running, or of its spool: a problem, or none any longer.
    pub fn note_outcome(&mut self, now: Now, call: &CallName, problem: Option<String>) {
        if !self.running.contains_key(call) {
            self.status_of(call).problem = problem;
            self.ended.insert(call.clone(), now.at);
        }
    }

    /// Whether the call has a thread that does more than wait for a silent camera.
    pub fn is_running(&self, call: &CallName) -> bool {
        let has_ended = self.status.calls.get(call).is_some_and(|it| it.state == CallState::Ended);
        self.running.contains_key(call) && !has_ended
    }

    /// Notes that a call has ended, with a `problem` or none, while its thread waits for a silent camera.
    pub fn pause(&mut self, call: &CallName, problem: Option<String>) {
        let status = self.status_of(call);
        (status.state, status.cores, status.problem) = (CallState::Ended, 0.0, problem);
        if let Some(running) = self.running.get_mut(call) {
            running.troubles = Troubles::default();
        }
    }

    /// Notes that a call's thread is done, unless a new connection is waiting for it. Returns which.
    pub fn retire(&mut self, now: Now, call: &CallName) -> bool {
        let status = self.status.calls.entry(call.clone()).or_default();
        (status.cores, status.behind_s) = (0.0, 0.0);
        if let Some(running) = self.running.get_mut(call) {
            if !running.pending.is_empty() {
                running.stop = self.is_handing_over.then_some(Stop::HandOver);
                (running.troubles.is_carried, running.troubles.warning) = (None, None);
                status.state = CallState::Starting;
                return false;
            }
            running.closer.close(status.problem.as_deref().unwrap_or("the call has ended"));
        }
        status.state = CallState::Ended;
        self.running.remove(call);
        self.ended.insert(call.clone(), now.at);
        true
    }

    /// Ends a call that is running. Returns the take that it had, and the connections that waited.
    pub fn end(&mut self, call: &CallName) -> Option<(Option<TakeId>, Vec<Connection<T>>)> {
        let running = self.running.get_mut(call)?;
        running.stop = Some(Stop::End);
        running.closer.close(connection::ENDED);
        Some((running.take.take(), running.pending.drain(..).collect()))
    }

    /// What the ingest says about itself.
    pub fn describe(&self) -> Status {
        let mut status = self.status.clone();
        status.standbys = self.standbys.iter().map(|it| it.1.clone()).collect();
        status.peers_free_cores = self.peers.iter().fold(0.0, |sum, it| sum + it.free_cores);
        for (name, running) in &self.running {
            let call = status.calls.entry(name.clone()).or_default();
            let problems = running.troubles.problems(call);
            let words = problems.iter().map(|it| it.1.clone());
            call.problem = words.reduce(|worse, next| format!("{worse}; {next}"));
            call.problems = problems.into_iter().filter_map(|it| Some((it.0?, it.1))).collect();
            call.state = match (call.state, running.troubles.is_carried) {
                (CallState::Live, None) => CallState::Starting,
                (CallState::Live, Some(false)) => CallState::Reconnecting,
                (state, _) => state,
            };
        }
        status
    }
}
