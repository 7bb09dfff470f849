//! The state that all connections and calls of an ingest share. Its rules are in `calls`, which does no I/O. This
//! gives them a lock, the time, the keys and threads.

mod calls;
mod drain;
mod losses;
mod standbys;
mod streams;
#[cfg(test)]
mod tests;
mod unchecked;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use panorelay_control::usage::{RefusalCounts, Refusals, Refused};
use panorelay_media::{Container, Fisheye, Size, StreamLog};
use panorelay_node::clock;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::StreamId;
use panorelay_proto::unit::TakeId;
use panorelay_publisher::Report;
use parking_lot::{Condvar, MappedMutexGuard, Mutex, MutexGuard};

use self::calls::{Calls, Joined, Now};
pub use self::calls::{Refusal, Stop};
use crate::capacity::Grant;
use crate::config::Config;
use crate::connection::{self, Closer, Connection, Content, Offer, Writer};
use crate::key::{Admission, NEW_KEY_LAG, StreamKey};
use crate::peers::Peer;
use crate::status::Incoming;
pub use crate::status::LOSS_NOTICE;
use crate::status::{CallState, CallStatus, Status, spool_problem};

/// How a camera connects.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub enum Protocol {
    Rtmp,
    Rtmps,
    Srt,
    Whip,
}

impl Protocol {
    pub fn container(self) -> Container {
        match self {
            Self::Rtmp | Self::Rtmps | Self::Whip => Container::Flv,
            Self::Srt => Container::MpegTs,
        }
    }

    fn label(self) -> &'static str {
        match self {
            Self::Rtmp => "rtmp",
            Self::Rtmps => "rtmps",
            Self::Srt => "srt",
            Self::Whip => "whip",
        }
    }
}

/// Starts the thread that publishes a call.
type Spawn = fn(Arc<Registry>, CallName) -> io::Result<()>;

/// An ingest's calls, and the streams that it has.
pub struct Registry {
    pub config: Config,
    spawn: Spawn,
    state: Mutex<State>,
    /// Signalled when a call has a new connection, or is to stop.
    changed: Condvar,
}

struct State {
    calls: Calls<Content>,
    /// The cameras' connections whose streams it keeps in logs, and the stream that each call has last had.
    routes: Vec<Routed>,
    named: BTreeMap<CallName, Named>,
    tiled: Vec<Tiled>,
    /// Shared with each link whose front has yet to hear what is saved.
    unreported: Arc<()>,
    /// The calls that it has let go, and takes back if no other tiler has room.
    holds: Vec<Weak<CallName>>,
    /// The cameras that it has refused, for their calls' events.
    refusals: RefusalCounts,
}

/// A camera's connection whose stream is lent to tilers.
struct Routed {
    call: CallName,
    closer: Closer,
    log: Weak<StreamLog>,
    /// Whether it does more than feed a call of this ingest.
    is_busy: bool,
    is_ended: bool,
    is_erased: bool,
    is_untiled: bool,
    /// Whether it is recorded, and no tiler has accepted it since it lost its last.
    is_waiting: bool,
}

/// The stream that a call's camera last sent to this ingest.
struct Named {
    stream: StreamId,
    /// The salt of its key, which changes when that is replaced, and the term in which it was accepted.
    admitted_as: (u64, u64),
    /// Its connections that have lately brought anything, but for refused ones.
    recent: Vec<Closer>,
    /// Its newest connection, and how many came before that.
    camera: Closer,
    earlier: u32,
}

/// The log of a connection that a call of this ingest has been given.
struct Tiled {
    log: Weak<StreamLog>,
    closer: Closer,
}

fn now() -> Now {
    Now { at: Instant::now(), wall_ms: clock::wall_time().ms() }
}

impl Registry {
    pub fn new(config: Config, spawn: Spawn) -> Self {
        let state = State {
            calls: Calls::new(config.tiling),
            routes: Vec::new(),
            named: BTreeMap::new(),
            tiled: Vec::new(),
            unreported: Arc::default(),
            holds: Vec::new(),
            refusals: RefusalCounts::default(),
        };
        Self { config, spawn, state: Mutex::new(state), changed: Condvar::new() }
    }

    fn calls(&self) -> MappedMutexGuard<'_, Calls<Content>> {
        MutexGuard::map(self.state.lock(), |state| &mut state.calls)
    }

    pub fn check_key(&self, key: &str) -> Result<Admission, Refusal> {
        let has_calls = self.config.keys.calls().is_whole();
        Admission::new(key, &*self.config.keys, &self.config.terms)
            .map_err(|why| Refusal::Key(if has_calls { why } else { connection::CANNOT_CHECK }))
    }

    /// Gives a key that is not good the time to become known.
    pub async fn await_key(&self, key: &str) {
        if self.check_key(key).is_err() {
            tokio::time::sleep(NEW_KEY_LAG).await;
        }
    }

    /// Admits a stream that is neither recorded nor offered to other tilers.
    pub fn admit(
        self: &Arc<Self>,
        key: &str,
        protocol: Protocol,
        peer: SocketAddr,
        offer: Offer,
    ) -> Result<Writer, Refusal> {
        let (writer, reader) = connection::pipe();
        let content = Content::Unread(protocol.container(), reader);
        let connection =
            Connection::new(self.check_key(key)?, offer, content, writer.closer.clone());
        self.take_in(connection, key, protocol, peer).map(|()| writer)
    }

    /// Has a connection tiled here, if `key` admits it. It takes the place of the call's last, which may be a dead one that nobody
    /// has closed.
    pub fn take_in(
        self: &Arc<Self>,
        connection: Connection,
        key: &str,
        protocol: Protocol,
        peer: SocketAddr,
    ) -> Result<(), Refusal> {
        // Held while the call is checked, so that no camera slips in between a withdrawal and `end`.
        let mut state = self.state.lock();
        self.check_key(key)?;
        let closer = connection.closer.clone();
        let tiled = connection.log().map(|log| Tiled { log: Arc::downgrade(log), closer });
        let call = connection.admission.key.call.clone();
        let is_held = state.holds.iter().filter_map(Weak::upgrade).any(|it| *it == call);
        match state.calls.join(now(), connection, is_held)? {
            Joined::New => (self.spawn)(self.clone(), call.clone())
                .map_err(|_| state.calls.turn_away(now(), &call))?,
            Joined::Running(excess) => {
                excess.into_iter().for_each(|it| self.discard(&mut state, it))
            }
        }
        self.changed.notify_all();
        state.tiled.retain(|it| it.log.strong_count() > 0);
        state.tiled.extend(tiled);
        let label = protocol.label();
        tracing::info!(%call, %peer, protocol = label, "camera connected");
        *state.calls.status.connections.entry(label).or_default() += 1;
        state.calls.status_of(&call).protocol = label;
        Ok(())
    }

    /// Logs and counts a connection that has shown `key`, and is refused at its start.
    pub fn refuse(&self, key: &str, protocol: Protocol, peer: SocketAddr, refusal: Refusal) {
        tracing::info!(%peer, protocol = protocol.label(), why = %refusal, "camera refused");
        let cause = match refusal {
            Refusal::Key(_) => "key",
            Refusal::Draining => "draining",
            Refusal::Busy => "busy",
            Refusal::Stale => "stream",
        };
        *self.calls().status.refusals.entry(cause).or_default() += 1;
        // A stranger can claim any name, and only those of the cluster's calls get events.
        let is_known = |call: &CallName| self.config.keys.calls().get(call).is_some();
        if let Some(call) = StreamKey::claimed_calls(key).find(is_known) {
            self.state.lock().refusals.add(&call, Refused::Camera, cause, &refusal.to_string());
        }
    }

    /// The cameras that it has refused or given up since this was last called.
    pub fn take_refusals(&self) -> Vec<(CallName, Refusals)> {
        self.state.lock().refusals.take()
    }

    /// The oldest connection that the call has not taken, if it has one or gets one within `wait`.
    pub fn next_connection(&self, call: &CallName, wait: Duration) -> Option<Connection> {
        let mut state = self.state.lock();
        self.changed.wait_while_for(&mut state, |state| state.calls.is_quiet(call), wait);
        state.calls.next_connection(call)
    }

    /// Whether the call has a connection that it has not taken.
    pub fn has_connection(&self, call: &CallName) -> bool {
        self.calls().running.get(call).is_some_and(|it| !it.pending.is_empty())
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
        let max_width = self.max_width(call);
        self.calls().reserve(call, Incoming { size, fps }, max_width, is_converted, is_running)
    }

    /// The most pixels around the horizon that this ingest and a call's owner allow.
    pub fn max_width(&self, call: &CallName) -> usize {
        let of_call = (self.config.terms)(call).width.map_or(usize::MAX, usize::from);
        of_call.min(self.config.tiling.max_width)
    }

    /// Sets aside for a call what it had before, since its take goes on as it was.
    pub fn restore(&self, call: &CallName, grant: Grant) {
        self.calls().set_grant(call, grant);
    }

    /// Notes the width that a call's encoder now tiles it at.
    pub fn set_width(&self, call: &CallName, width: usize) {
        self.update(call, |status| status.width = width);
    }

    /// Notes the take that a call is publishing, if any.
    pub fn set_take(&self, call: &CallName, take: Option<TakeId>) {
        if let Some(running) = self.calls().running.get_mut(call) {
            running.take = take.filter(|_| running.stop != Some(Stop::End));
        }
    }

    /// Notes whether a call has opened a newer connection for a take that has yet to begin.
    pub fn set_between_takes(&self, call: &CallName, is_between_takes: bool) {
        if let Some(running) = self.calls().running.get_mut(call) {
            running.is_between_takes = is_between_takes;
        }
    }

    /// The take that a call is publishing.
    pub fn take_of(&self, call: &CallName) -> Option<TakeId> {
        self.calls().running.get(call)?.take
    }

    /// Notes the size of a call's present picture, and what has been guessed of its lenses.
    pub fn set_picture(&self, call: &CallName, size: Size, fisheye: Option<Fisheye>) {
        self.update(call, |status| status.input.iter_mut().for_each(|input| input.size = size));
        if let Some(running) = self.calls().running.get_mut(call) {
            running.troubles.fisheye = fisheye;
        }
    }

    /// Changes what is said of a call.
    pub fn update(&self, call: &CallName, change: impl FnOnce(&mut CallStatus)) {
        change(self.calls().status_of(call));
    }

    /// Closes a connection that cannot be used, and says why to its camera and in the status.
    pub fn give_up(&self, call: &CallName, closer: &Closer, cause: &'static str, why: &str) {
        // A connection that we cut off ourselves ends in the middle of a frame.
        if !closer.is_closed() {
            let fault = closer.fault().filter(|_| cause == "stream");
            let why = fault.as_deref().unwrap_or(why);
            tracing::warn!(%call, why, "stream given up");
            closer.close(why);
            self.update(call, |status| status.problem = Some(why.into()));
            if cause != "passed_on" {
                self.state.lock().refusals.add(call, Refused::Camera, cause, why);
            }
            *self.calls().status.refusals.entry(cause).or_default() += 1;
        }
    }

    /// Takes in what a call's publisher reports.
    pub fn report(&self, call: &CallName, report: Report) {
        match report {
            Report::StreamDeleted(stream) => self.erase_stream(call, stream),
            Report::TooLate(stream) => self.refuse_stream(call, stream),
            report => {
                let mut state = self.state.lock();
                // An ingest without a catalog hears of an end only from relays.
                if matches!(report, Report::Ended) {
                    state.end_stream(call);
                }
                state.calls.report(call, report);
            }
        }
    }

    /// Notes what has come of a call that is not running, or of its spool: a problem, or none any longer.
    pub fn note_outcome(&self, call: &CallName, problem: Option<String>) {
        self.calls().note_outcome(now(), call, problem);
    }

    /// Whether the call has a thread that does more than wait for a silent camera.
    pub fn is_running(&self, call: &CallName) -> bool {
        self.calls().is_running(call)
    }

    /// Notes that a call has ended, with a `problem` or none, while its thread waits for a silent camera.
    pub fn pause(&self, call: &CallName, problem: Option<String>) {
        self.calls().pause(call, problem);
    }

    /// Notes that such a camera has spoken again.
    pub fn restart(&self, call: &CallName) {
        self.update(call, |it| (it.state, it.problem) = (CallState::Starting, None));
    }

    /// Whether the call has been told to stop, and how.
    pub fn stop_of(&self, call: &CallName) -> Option<Stop> {
        self.calls().running.get(call)?.stop
    }

    /// Notes that a call's thread is done, unless a new connection is waiting for it. Returns which.
    pub fn retire(&self, call: &CallName) -> bool {
        self.calls().retire(now(), call)
    }

    /// Ends a call now, and cuts its camera off. What has arrived is still recorded.
    pub fn end(self: &Arc<Self>, call: &CallName) {
        self.end_routes(call);
        let mut state = self.state.lock();
        state.end_stream(call);
        if let Some((take, waiting)) = state.calls.end(call) {
            self.config.saving.spool.iter().for_each(|spool| spool.end_visit(call, take));
            waiting.into_iter().filter(|it| it.admission.records()).for_each(|it| self.skip(it));
        }
        self.changed.notify_all();
    }

    pub fn peers(&self) -> Vec<Peer> {
        self.calls().peers.clone()
    }

    pub fn status(&self) -> Status {
        let state = self.state.lock();
        let mut status = state.calls.describe();
        // A call that is tiled here hears of its log from its own publisher.
        for route in state.routes.iter().filter(|it| !state.calls.is_running(&it.call)) {
            if let Some(problem) = route.log.upgrade().and_then(|log| spool_problem(&log)) {
                status.calls.entry(route.call.clone()).or_default().problem = Some(problem);
            }
            if route.is_untiled {
                let call = status.calls.entry(route.call.clone()).or_default();
                (call.state, call.is_untiled) = (CallState::Reconnecting, true);
            }
        }
        status
    }
}
