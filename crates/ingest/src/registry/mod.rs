//! The calls of one ingest: whom to admit, which call a connection joins, and how many cores it gets.

mod drain;
mod losses;
#[cfg(test)]
mod tests;
mod unchecked;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use panorelay_media::{Container, Fisheye, Size};
use panorelay_node::clock;
use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use panorelay_publisher::{Destination, Report};
use parking_lot::{Condvar, Mutex};

use crate::capacity::{self, Grant};
use crate::config::Config;
use crate::connection::{self, Closer, Connection, Offer, Writer};
use crate::key::{Admission, NEW_KEY_LAG};
use crate::peers::Peer;
pub use crate::status::LOSS_NOTICE;
use crate::status::{CallState, CallStatus, Incoming, Status, Troubles};

/// How long an ended call stays in the status, so that its owner can read what went wrong.
const KEEP_ENDED: Duration = Duration::from_secs(3600);
/// How many connections may wait for a call's thread, and how much they may hold beside the newest.
const MAX_PENDING: usize = 16;
const MAX_PENDING_BYTES: usize = 128 << 20;

/// How a camera connects.
#[derive(Clone, Copy, Debug, serde::Deserialize)]
pub enum Protocol {
    Rtmp,
    Rtmps,
    Srt,
}

impl Protocol {
    pub fn container(self) -> Container {
        match self {
            Self::Rtmp | Self::Rtmps => Container::Flv,
            Self::Srt => Container::MpegTs,
        }
    }

    fn label(self) -> &'static str {
        match self {
            Self::Rtmp => "rtmp",
            Self::Rtmps => "rtmps",
            Self::Srt => "srt",
        }
    }
}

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

/// Starts the thread that publishes a call.
type Spawn = fn(Arc<Registry>, CallName) -> io::Result<()>;

/// The state that all connections and calls of an ingest share.
pub struct Registry {
    pub config: Config,
    spawn: Spawn,
    state: Mutex<State>,
    /// Signalled when a call has a new connection, or is to stop.
    changed: Condvar,
}

#[derive(Default)]
struct State {
    status: Status,
    running: BTreeMap<CallName, Running>,
    ended: BTreeMap<CallName, Instant>,
    is_handing_over: bool,
    /// The other ingests of its pool.
    peers: Vec<Peer>,
    /// The cameras' connections that are offered around the pool.
    routes: Vec<Routed>,
    /// The calls that it has let go, and takes back if no other tiler has room.
    holds: Vec<Weak<CallName>>,
    /// What has been lost during the drain.
    losses: Vec<String>,
    /// The calls whose frames relays have not taken in the time that the drain waits for that.
    timed_out: Vec<CallName>,
}

impl State {
    fn set_grant(&mut self, call: &CallName, grant: Grant) {
        self.status.calls.entry(call.clone()).or_default().cores = grant.cores;
        if let Some(running) = self.running.get_mut(call) {
            running.troubles.granted_width = grant.width;
        }
    }
}

/// A camera's connection that is offered around the pool.
struct Routed {
    call: CallName,
    closer: Closer,
    is_ended: bool,
}

/// A call that has a thread.
struct Running {
    /// The connections that the thread has yet to take, oldest first. Only the last may still be open.
    pending: VecDeque<Connection>,
    /// Closes the newest connection.
    closer: Closer,
    /// When that was made, or lost its last tiler, in milliseconds since 1970.
    since_ms: u64,
    stop: Option<Stop>,
    /// The take that its waiting connections would go on from.
    take: Option<TakeId>,
    troubles: Troubles,
}

impl Running {
    /// Takes the oldest connection that waits, if there is no room for all.
    fn take_excess(&mut self) -> Option<Connection> {
        let bytes: usize = self.pending.iter().rev().skip(1).map(Connection::sent_bytes).sum();
        let is_full = self.pending.len() > MAX_PENDING || bytes > MAX_PENDING_BYTES;
        let excess = is_full.then(|| self.pending.pop_front())?;
        self.pending.front_mut().into_iter().for_each(|next| next.follows_gap = true);
        excess
    }
}

impl Registry {
    pub fn new(config: Config, spawn: Spawn) -> Self {
        let status = Status { cores: config.tiling.cores, ..Status::default() };
        Self {
            config,
            spawn,
            state: Mutex::new(State { status, ..State::default() }),
            changed: Condvar::new(),
        }
    }

    pub fn check_key(&self, key: &str) -> Result<Admission, Refusal> {
        let has_calls = self.config.keys.has_calls();
        Admission::new(key, &*self.config.keys, &self.config.terms)
            .map_err(|why| Refusal::Key(if has_calls { why } else { connection::CANNOT_CHECK }))
    }

    /// Gives a key that is not good the time to become known.
    pub async fn await_key(&self, key: &str) {
        if self.check_key(key).is_err() {
            tokio::time::sleep(NEW_KEY_LAG).await;
        }
    }

    /// Admits a stream to be tiled here. It takes the place of the call's last connection, which may be a
    /// dead one that nobody has closed.
    pub fn admit(
        self: &Arc<Self>,
        key: &str,
        protocol: Protocol,
        peer: SocketAddr,
        offer: Offer,
    ) -> Result<Writer, Refusal> {
        // Held while the call is checked, so that no camera slips in between a withdrawal and `end`.
        let mut state = self.state.lock();
        let is_unchecked = !self.config.keys.has_calls();
        let (writer, mut connection) =
            connection::pair(protocol.container(), self.check_key(key)?, offer);
        connection.is_unchecked = is_unchecked;
        let (call, label) = (self.join(&mut state, connection)?, protocol.label());
        tracing::info!(%call, %peer, protocol = label, "camera connected");
        *state.status.connections.entry(label).or_default() += 1;
        state.status.calls.entry(call).or_default().protocol = label;
        Ok(writer)
    }

    /// Logs and counts a connection that is refused at its start.
    pub fn refuse(&self, protocol: Protocol, peer: SocketAddr, refusal: Refusal) {
        tracing::info!(%peer, protocol = protocol.label(), why = %refusal, "camera refused");
        let cause = match refusal {
            Refusal::Key(_) => "key",
            Refusal::Draining => "draining",
            Refusal::Busy => "busy",
            Refusal::Stale => "stream",
        };
        *self.state.lock().status.refusals.entry(cause).or_default() += 1;
    }

    fn join(
        self: &Arc<Self>,
        state: &mut State,
        connection: Connection,
    ) -> Result<CallName, Refusal> {
        let (call, closer) = (connection.admission.key.call.clone(), connection.closer.clone());
        let moved_ms = closer.sent_until_ms();
        let since_ms = moved_ms.unwrap_or_else(clock::calendar_ms);
        let connection = self.log(&call, connection).map_err(|_| Refusal::Busy)?;
        let is_held = moved_ms.is_some()
            && state.holds.iter().filter_map(Weak::upgrade).any(|it| *it == call);
        match state.running.get_mut(&call) {
            _ if state.is_handing_over => return Err(Refusal::Draining),
            Some(old) if old.stop == Some(Stop::HandOver) && moved_ms.is_none() => {
                return Err(Refusal::Draining);
            }
            Some(old) if moved_ms.is_some_and(|it| it < old.since_ms) => {
                return Err(Refusal::Stale);
            }
            Some(old) => {
                // A stream that was handed on comes back if no other tiler takes it.
                old.stop.take_if(|stop| *stop == Stop::HandOver);
                old.closer.close(connection::REPLACED);
                (old.closer, old.since_ms) = (closer, since_ms);
                old.pending.push_back(connection);
                for excess in Vec::from_iter(std::iter::from_fn(|| old.take_excess())) {
                    self.discard(state, excess);
                }
                state.status.calls.entry(call.clone()).or_default().reconnects += 1;
                self.changed.notify_all();
            }
            None if state.status.draining && !is_held => return Err(Refusal::Draining),
            None => {
                for (old, _) in state.ended.extract_if(.., |_, at| at.elapsed() > KEEP_ENDED) {
                    state.status.calls.remove(&old);
                }
                if (state.status.free_cores() == 0.0 && !is_held)
                    || (self.spawn)(self.clone(), call.clone()).is_err()
                {
                    let problem = Some(Refusal::Busy.to_string());
                    state
                        .status
                        .calls
                        .insert(call.clone(), CallStatus { problem, ..CallStatus::default() });
                    state.ended.insert(call, Instant::now());
                    return Err(Refusal::Busy);
                }
                let status = CallStatus { state: CallState::Starting, ..CallStatus::default() };
                state.status.calls.insert(call.clone(), status);
                state.ended.remove(&call);
                let (pending, troubles) = ([connection].into(), Troubles::default());
                let running =
                    Running { pending, closer, since_ms, stop: None, take: None, troubles };
                state.running.insert(call.clone(), running);
            }
        }
        Ok(call)
    }

    /// Has a connection kept in the spool until takes have it, if it is recorded.
    fn log(&self, call: &CallName, connection: Connection) -> io::Result<Connection> {
        let Config { saving, entries, tiling, .. } = &self.config;
        let Some(spool) = saving.spool.as_ref().filter(|_| connection.admission.records()) else {
            return Ok(connection);
        };
        let destination = Destination::new(entries, "");
        let key = connection.is_unchecked.then(|| connection.admission.text().into());
        let log =
            spool.log_stream(call, destination, tiling.fisheye_fov_deg, tiling.max_width, key)?;
        Ok(connection.with_log(log))
    }

    /// The oldest connection that the call has not taken, if it has one or gets one within `wait`.
    pub fn next_connection(&self, call: &CallName, wait: Duration) -> Option<Connection> {
        let mut state = self.state.lock();
        let is_quiet = |state: &mut State| {
            state.running.get(call).is_some_and(|it| it.pending.is_empty() && it.stop.is_none())
        };
        self.changed.wait_while_for(&mut state, is_quiet, wait);
        let running = state.running.get_mut(call).filter(|it| it.stop != Some(Stop::End))?;
        // One that was replaced before it had sent anything need not be opened.
        while running.pending.len() > 1 && running.pending[0].sent_bytes() == 0 {
            running.pending.pop_front();
        }
        let is_for_next_run = |it: &Connection| {
            running.stop == Some(Stop::Replaced)
                && !it.closer.is_closed()
                && !it.closer.is_abandoned()
        };
        running.pending.front().filter(|it| !it.is_unchecked && !is_for_next_run(it))?;
        running.pending.pop_front()
    }

    /// Whether the call has a connection that it has not taken.
    pub fn has_connection(&self, call: &CallName) -> bool {
        self.state.lock().running.get(call).is_some_and(|it| !it.pending.is_empty())
    }

    /// Sets cores aside for a call's stream, in place of any that it had.
    pub fn reserve(
        &self,
        call: &CallName,
        size: Size,
        fps: f64,
        is_converted: bool,
        is_running: bool,
    ) -> Result<Grant, String> {
        let state = &mut *self.state.lock();
        let free = state.status.cores - state.status.busy_cores();
        let own = state.status.calls.entry(call.clone()).or_default();
        own.input = Some(Incoming { size, fps });
        let grant = capacity::grant(
            size,
            fps,
            is_converted,
            self.config.tiling.max_width,
            free + own.cores,
            is_running,
        )?;
        state.set_grant(call, grant);
        Ok(grant)
    }

    /// Sets aside for a call what it had before, since its take goes on as it was.
    pub fn restore(&self, call: &CallName, grant: Grant) {
        self.state.lock().set_grant(call, grant);
    }

    /// Notes the width that a call's encoder now tiles it at.
    pub fn set_width(&self, call: &CallName, width: usize) {
        self.update(call, |status| status.width = width);
    }

    /// Notes the take that a call is publishing, if any.
    pub fn set_take(&self, call: &CallName, take: Option<TakeId>) {
        if let Some(running) = self.state.lock().running.get_mut(call) {
            running.take = take.filter(|_| running.stop != Some(Stop::End));
        }
    }

    /// That take.
    pub fn take_of(&self, call: &CallName) -> Option<TakeId> {
        self.state.lock().running.get(call)?.take
    }

    /// Notes the size of a call's present picture, and what has been guessed of its lenses.
    pub fn set_picture(&self, call: &CallName, size: Size, fisheye: Option<Fisheye>) {
        self.update(call, |status| status.input.iter_mut().for_each(|input| input.size = size));
        if let Some(running) = self.state.lock().running.get_mut(call) {
            running.troubles.fisheye = fisheye;
        }
    }

    /// Changes what is said of a call.
    pub fn update(&self, call: &CallName, change: impl FnOnce(&mut CallStatus)) {
        change(self.state.lock().status.calls.entry(call.clone()).or_default());
    }

    /// Closes a connection that cannot be used, and says why to its camera and in the status.
    pub fn give_up(&self, call: &CallName, closer: &Closer, cause: &'static str, why: &str) {
        // A connection that we cut off ourselves ends in the middle of a frame.
        if !closer.is_closed() {
            tracing::warn!(%call, why, "stream given up");
            closer.close(why);
            self.update(call, |status| status.problem = Some(why.into()));
            *self.state.lock().status.refusals.entry(cause).or_default() += 1;
        }
    }

    /// Takes in what a call's publisher reports.
    pub fn report(&self, call: &CallName, report: Report) {
        let state = &mut *self.state.lock();
        if let Report::Progress(progress) = &report {
            state.status.calls.entry(call.clone()).or_default().spooled = progress.spooled;
        }
        let Some(running) = state.running.get_mut(call) else { return };
        let status = state.status.calls.entry(call.clone()).or_default();
        match report {
            Report::Notice(_) | Report::StreamDeleted(_) => {}
            Report::Warning(text) => running.troubles.warning = Some(text),
            Report::Carried(is_carried) => running.troubles.is_carried = Some(is_carried),
            Report::Renumbered(take) => running.take = running.take.and(Some(take)),
            Report::Progress(progress) => {
                let saved_before = status.saved.unwrap_or(0);
                let is_saving = progress.saved.is_none_or(|saved| saved > saved_before);
                if is_saving && !progress.has_unlogged_input && progress.frames > status.frames {
                    running.troubles.warning = None;
                }
                (status.frames, status.saved) = (progress.frames, progress.saved);
            }
        }
    }

    /// Notes what has come of a call that is not running, or of its spool: a problem, or none any longer.
    pub fn note_outcome(&self, call: &CallName, problem: Option<String>) {
        let state = &mut *self.state.lock();
        if !state.running.contains_key(call) {
            state.status.calls.entry(call.clone()).or_default().problem = problem;
            state.ended.insert(call.clone(), Instant::now());
        }
    }

    /// Whether the call has a thread that does more than wait for a silent camera.
    pub fn is_running(&self, call: &CallName) -> bool {
        let state = self.state.lock();
        let has_ended = state.status.calls.get(call).is_some_and(|it| it.state == CallState::Ended);
        state.running.contains_key(call) && !has_ended
    }

    /// Notes that a call has ended, with a `problem` or none, while its thread waits for a silent camera.
    pub fn pause(&self, call: &CallName, problem: Option<String>) {
        self.update(call, |it| (it.state, it.cores, it.problem) = (CallState::Ended, 0.0, problem));
        if let Some(running) = self.state.lock().running.get_mut(call) {
            running.troubles = Troubles::default();
        }
    }

    /// Notes that such a camera has spoken again.
    pub fn restart(&self, call: &CallName) {
        self.update(call, |it| (it.state, it.problem) = (CallState::Starting, None));
    }

    /// Whether the call has been told to stop, and how.
    pub fn stop_of(&self, call: &CallName) -> Option<Stop> {
        self.state.lock().running.get(call)?.stop
    }

    /// Notes that a call's thread is done, unless a new connection is waiting for it. Returns which.
    pub fn retire(&self, call: &CallName) -> bool {
        let state = &mut *self.state.lock();
        let status = state.status.calls.entry(call.clone()).or_default();
        (status.cores, status.behind_s) = (0.0, 0.0);
        if let Some(running) = state.running.get_mut(call) {
            if !running.pending.is_empty() {
                running.stop = state.is_handing_over.then_some(Stop::HandOver);
                (running.troubles.is_carried, running.troubles.warning) = (None, None);
                status.state = CallState::Starting;
                return false;
            }
            running.closer.close(status.problem.as_deref().unwrap_or("the call has ended"));
        }
        status.state = CallState::Ended;
        state.running.remove(call);
        state.ended.insert(call.clone(), Instant::now());
        true
    }

    pub fn end(self: &Arc<Self>, call: &CallName) {
        self.end_routes(call);
        if let Some(running) = self.state.lock().running.get_mut(call) {
            running.stop = Some(Stop::End);
            if let Some(spool) = &self.config.saving.spool {
                spool.end_visit(call, running.take.take());
            }
            for connection in running.pending.drain(..).filter(|it| it.admission.records()) {
                self.skip(connection);
            }
            running.closer.close(connection::ENDED);
        }
        self.changed.notify_all();
    }

    pub fn peers(&self) -> Vec<Peer> {
        self.state.lock().peers.clone()
    }

    pub fn status(&self) -> Status {
        let state = self.state.lock();
        let mut status = state.status.clone();
        status.peers_free_cores = state.peers.iter().fold(0.0, |sum, it| sum + it.free_cores);
        for (name, running) in &state.running {
            let call = status.calls.entry(name.clone()).or_default();
            call.problem = running.troubles.problem(call, self.config.tiling.max_width);
            call.state = match (call.state, running.troubles.is_carried) {
                (CallState::Live, None) => CallState::Starting,
                (CallState::Live, Some(false)) => CallState::Reconnecting,
                (state, _) => state,
            };
        }
        status
    }
}
