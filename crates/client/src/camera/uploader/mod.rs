//! The camera's side of recording. It keeps each frame until two relays hold it, and then their
//! receipts until the catalog has it. It keeps saved frames too while it has room, in case relays lose them.

mod backlog;
mod blame;
mod buffer;
mod cluster;
mod confirm;
mod dating;
mod deletion;
mod holdup;
mod protocol;
mod receipts;
mod replica;
mod spooling;
mod storage;
mod stream_clock;
mod trend;

use std::sync::Arc;

use panorelay_proto::access::{Right, Ticket};
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::recording::{
    CameraId, FrameSet, Key, Manifest, Pair, RecorderHello, RecorderMessage, Stalls, StreamId,
    TakeSecret,
};
use panorelay_proto::unit::{Frame, Level, TakeId, Unit};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::Message;

use self::buffer::Buffer;
use self::cluster::Cluster;
use self::confirm::Confirmations;
use self::holdup::Holdup;
use self::receipts::Receipts;
use self::replica::Replica;
use self::stream_clock::StreamClock;
use crate::camera::interface::{Config, Output};
use crate::camera::params::params;
use crate::camera::spool::{Filming, SpoolRequest};

/// The most reasons for not saving that are reported between two saved frames.
const MAX_REFUSALS: usize = 8;
/// About what a decision, a confirmation, a commit and a quarter of a manifest take to both
/// recorders, with acknowledgements.
const ROUND_BYTES: usize = 1500;
/// A frame that is farther than this from where its number puts it in its stream has its time told.
const LEAST_LEAP_S: f64 = 0.2;
/// A take with so many stalls should be followed by a new one, while its manifest still has room.
const ENOUGH_STALLS: usize = Stalls::MAX * 3 / 4;

/// Saves one take. The camera gives it every unit, and its homes whenever they change.
#[derive(Debug)]
pub struct Uploader {
    hello: RecorderHello,
    manifest: Manifest,
    /// None for a take that an earlier process began.
    began: Option<Time>,
    /// When it was given its first unit.
    first_pushed: Option<Time>,
    filming: Filming,
    pub(super) stream_clock: StreamClock,
    cluster: Cluster,
    buffer: Buffer,
    /// The frames whose levels the recorders know, or will as they are decided.
    told: FrameSet,
    /// When the spool's next checkpoint is due. None while the spool does not have the take.
    checkpoint_at: Option<Time>,
    requests: Vec<SpoolRequest>,
    /// The ingest first.
    replicas: Vec<Replica>,
    confirmations: Confirmations,
    receipts: Receipts,
    /// When the recorders were last sent those, and whether more frames have been held since.
    commit_sent_at: Time,
    has_new_receipts: bool,
    /// Since when the take has ended, and two relays have held all its frames.
    held_all_since: Option<Time>,
    /// Whether the catalog has the take's end.
    is_end_saved: bool,
    /// How often each holder has been given a part of the backlog.
    backlog_turns: [usize; 2],
    /// When the recorders were last sent the manifest.
    manifest_sent_at: Time,
    /// When the recorders were last sent the levels, and up to which frame those were decided.
    levels_sent: (Time, Frame),
    /// Whether its messages wait for the base, and whether a manifest that is due at once is among them.
    gives_way: bool,
    is_news_untold: bool,
    /// Once the take has ended, until when it will stay for a rescue.
    stays_until: Option<Time>,
    /// Whether nothing more of this take can ever be saved.
    abandoned: bool,
    /// The stream that it has heard to be deleted.
    pub(super) deleted_stream: Option<StreamId>,
    /// Whether it has had no frame to save since its renewal. Recorders are then told nothing.
    is_dormant: bool,
    holdup: Holdup,
    /// The reasons for not saving that have been reported since a frame was last saved.
    reported_refusals: Vec<String>,
    outputs: Vec<Output>,
}

impl Uploader {
    /// An uploader without homes.
    pub fn new(now: Time, config: &Config) -> Self {
        let Config { call, token, take, secret, record, stream, .. } = config.clone();
        let take = take.for_recording();
        let (buffer, camera) = (Buffer::new(&take, record), CameraId::of(Some(secret), &token));
        let manifest = Manifest {
            camera: Some(camera),
            span_ms: Some(0),
            stream,
            ..Manifest::new(call, take)
        };
        Self { began: Some(now), ..Self::with(now, token, secret, manifest, buffer) }
    }

    /// Notes that its take began so much earlier.
    pub fn backdate(&mut self, age: TimeDelta) {
        self.began = self.began.map(|it| it - age);
    }

    /// Notes the time in its stream of the frame that it is about to be given.
    pub fn note_stream_time(&mut self, time: TimeDelta) {
        self.stream_clock.note(time);
        let (frame, time_ms) = (self.buffer.pushed_end(), time.as_ms().round() as u64);
        if frame == 0 {
            self.manifest.stream_ms = Some(time_ms);
            self.is_news_untold = true;
        } else if (time.as_secs() - self.manifest.stream_time_s(frame)).abs() > LEAST_LEAP_S {
            self.manifest.stream_leap = Some((frame, time_ms));
        }
    }

    /// Notes when the newest frame of a live take was captured.
    pub fn note_capture(&mut self, frame: Frame, captured: Time) {
        if let Some(began) = self.began {
            let filmed = self.stream_clock.filmed(captured);
            self.filming.note(frame, self.manifest.take.fps, (filmed - began).as_ms() as i64);
            let stalls = &mut self.manifest.stalls;
            let count = stalls.delays_ms().len();
            stalls.revise(self.filming.stalls_ms());
            self.is_news_untold |= stalls.delays_ms().len() != count;
        }
    }

    /// Whether its take should be followed by a new one, since later frames might not be dated.
    pub fn has_enough_stalls(&self) -> bool {
        self.manifest.stalls.delays_ms().len() >= ENOUGH_STALLS
    }

    /// Notes the take just before its own in their stream. A stream without a name is known only by that.
    pub fn continue_take(&mut self, earlier: TakeId) {
        self.manifest.continues = Some(earlier);
    }

    /// The stream that its take is made of.
    pub fn stream(&self) -> Option<StreamId> {
        self.manifest.stream
    }

    /// Notes the take that its camera made last, which comes first whatever their numbers.
    pub fn follow_take(&mut self, earlier: TakeId) {
        self.manifest.follows = Some(earlier);
    }

    fn with(
        now: Time,
        token: String,
        secret: TakeSecret,
        manifest: Manifest,
        buffer: Buffer,
    ) -> Self {
        let hello = RecorderHello::new(token, Right::Publish, Some(manifest.call.clone()));
        Self {
            hello: RecorderHello { secret: Some(secret), ..hello },
            manifest,
            began: None,
            first_pushed: None,
            filming: Filming::default(),
            stream_clock: StreamClock::default(),
            cluster: Cluster::default(),
            buffer,
            told: FrameSet::default(),
            checkpoint_at: None,
            requests: Vec::new(),
            replicas: Vec::new(),
            confirmations: Confirmations::default(),
            receipts: Receipts::default(),
            commit_sent_at: now,
            has_new_receipts: false,
            held_all_since: None,
            is_end_saved: false,
            backlog_turns: [0; 2],
            manifest_sent_at: now,
            levels_sent: (now, 0),
            gives_way: false,
            is_news_untold: false,
            stays_until: None,
            abandoned: false,
            deleted_stream: None,
            is_dormant: false,
            holdup: Holdup::default(),
            reported_refusals: Vec::new(),
            outputs: Vec::new(),
        }
    }

    /// The name that its take began with.
    pub fn key(&self) -> Key {
        self.manifest.key()
    }

    /// The number of its take.
    pub fn take(&self) -> TakeId {
        self.manifest.take.id
    }

    /// What proves the take to be its own.
    pub fn secret(&self) -> TakeSecret {
        self.hello.secret.expect("every uploader has one")
    }

    /// The latest ticket for its take.
    pub fn ticket(&self) -> Option<&Ticket> {
        self.hello.ticket.as_ref()
    }

    /// Shows recorders this token from now on.
    pub fn set_token(&mut self, token: String) {
        (self.hello.token, self.hello.ticket) = (token, None);
    }

    /// Spaces its messages to fit an uplink of this rate. They go outside congestion control.
    pub fn set_uplink(&mut self, uplink: Rate) {
        let interval = (uplink * params().recorder_share).time_for(ROUND_BYTES);
        let is_short = interval < params().review_interval * 2.0;
        self.confirmations.interval =
            if is_short { TimeDelta::ZERO } else { interval.min(params().max_round_interval) };
    }

    /// Has it send nothing for now, or again as usual.
    pub fn give_way(&mut self, gives_way: bool) {
        (self.gives_way, self.confirmations.gives_way) = (gives_way, gives_way);
    }

    /// The camera's latest ticket.
    pub fn set_ticket(&mut self, ticket: Ticket) {
        self.hello.ticket = Some(ticket);
    }

    /// Saves to these homes from now on, the ingest first. What any other relay has said no
    /// longer counts: it may have died since.
    pub fn set_homes<'a>(
        &mut self,
        now: Time,
        homes: impl IntoIterator<Item = &'a Endpoint>,
        net: &mut dyn Net,
    ) {
        let mut former = std::mem::take(&mut self.replicas);
        for endpoint in homes.into_iter().take(2) {
            let stays = former.extract_if(.., |replica| replica.relay == endpoint.relay).next();
            self.replicas.push(stays.unwrap_or_else(|| Replica::new(now, endpoint)));
        }
        former.iter_mut().for_each(|replica| replica.disconnect(net));
        self.read_ahead(now);
        let relays: Vec<_> = self.replicas.iter().map(|replica| replica.relay).collect();
        if relays != self.manifest.pair.relays && !self.is_done() {
            self.manifest.pair = Pair { turn: self.manifest.pair.turn + 1, relays };
            self.is_news_untold = true;
            if !self.gives_way {
                self.send_manifest(now, net);
            }
        }
    }

    /// The camera has had to dial a home anew, so the connection to its recorder is likely dead too.
    pub fn redial(&mut self, now: Time, home: RelayId, net: &mut dyn Net) {
        if let Some(replica) = self.replicas.iter_mut().find(|replica| replica.relay == home) {
            replica.redial(now, &self.hello, net);
        }
    }

    /// Takes in a unit. Each track's come in order.
    pub fn push(&mut self, now: Time, unit: &Arc<Unit>) {
        if !self.abandoned {
            self.buffer.push(now, unit);
            let span = now - *self.first_pushed.get_or_insert(now);
            self.manifest.span_ms = Some(span.as_ms() as u64);
        }
    }

    /// The oldest frame whose level has yet to be decided, and when it was pushed.
    pub fn oldest_undecided(&self) -> Option<(Frame, Time)> {
        self.buffer.oldest_undecided()
    }

    /// Decides the oldest undecided frame's level, for good. It must have been pushed with every tile at that level.
    pub fn decide(&mut self, level: Option<Level>) {
        self.buffer.decide(level);
    }

    /// Gives each undecided frame the best level that it has, when no live picture limits that.
    pub fn decide_all(&mut self) {
        self.buffer.decide_all();
    }

    /// The age of the oldest unsaved frame.
    pub fn lag(&self, now: Time) -> TimeDelta {
        self.buffer.lag(now)
    }

    /// No more units will come. It sees the rest saved, and until `stays_until` any rescue too.
    pub fn finish(&mut self, stays_until: Time) {
        self.stays_until.get_or_insert(stays_until);
    }

    /// Whether two relays have held any of its frames.
    pub fn has_held_any(&self) -> bool {
        !self.manifest.saved.is_empty()
    }

    /// Hangs up, and gives up the unsaved frames that are not in the spool.
    pub fn stop(&mut self, net: &mut dyn Net) {
        self.buffer.decide_all();
        self.buffer.give_up_unspooled();
        self.checkpoint_at = self.checkpoint_at.map(|at| at - params().checkpoint_interval);
        self.replicas.drain(..).for_each(|mut replica| replica.disconnect(net));
    }

    /// Drops all of the take that is not saved, from the spool too, and saves no more of it.
    pub fn abandon(&mut self) {
        self.abandoned = true;
        self.buffer.decide_all();
        self.buffer.give_up_all();
        self.buffer.take_lost();
        self.receipts = Receipts::default();
    }

    /// Whether the take has ended, each frame is saved or given up, and the catalog has its end.
    pub fn is_done(&self) -> bool {
        let is_unknown = self.buffer.end() == 0 && self.manifest.pair.turn == 0;
        self.abandoned
            || self.is_dormant && self.stays_until.is_some() && self.buffer.unsaved_count() == 0
            || self.cluster.is_other()
            || self.manifest.is_closed() && (self.is_end_saved || is_unknown)
    }

    /// Whether it waits for relays to do anything.
    pub fn is_waiting(&self) -> bool {
        self.stays_until.is_some()
            || self.buffer.unsaved_count() > 0
            || !self.receipts.held.is_empty()
    }

    /// Whether a connection is the uploader's.
    pub fn owns(&self, conn: ConnId) -> bool {
        self.replicas.iter().any(|replica| replica.conn == Some(conn))
    }

    /// What has happened since this was last called.
    pub fn outputs(&mut self) -> impl Iterator<Item = Output> + '_ {
        let (take, mut lost) = (self.take(), self.buffer.take_lost());
        if self.is_end_saved {
            lost.add(&std::mem::take(&mut self.buffer.missing));
        }
        self.outputs.extend(lost.runs().map(|frames| Output::GaveUp { take, frames }));
        self.outputs.drain(..)
    }

    fn report_refusal(&mut self, relay: RelayId, why: String) {
        if !self.reported_refusals.contains(&why) && self.reported_refusals.len() < MAX_REFUSALS {
            self.reported_refusals.push(why.clone());
            self.outputs.push(Output::NotSaving { relay, why });
        }
    }
}

impl Machine for Uploader {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        let Some(replica) = self.replicas.iter_mut().find(|replica| replica.conn == Some(conn))
        else {
            return;
        };
        replica.on_heard(now);
        let relay = replica.relay;
        let message = match event {
            Event::Closed => {
                (replica.conn, replica.status) = (None, None);
                return;
            }
            Event::Message(Message::Refused(refusal)) => {
                return self.report_refusal(relay, refusal.detail);
            }
            Event::Message(Message::Recording(message)) => *message,
            _ => return,
        };
        match message {
            // A take from the spool may lack its last frames, which a relay then has.
            RecorderMessage::Status(status)
                if self.began.is_some()
                    && status.held.end() > self.buffer.pushed_end()
                    && !self.abandoned =>
            {
                self.abandon();
                self.report_refusal(relay, "another take of this number has been recorded".into());
            }
            RecorderMessage::Status(status) if status.relay == relay => {
                status.receipt.iter().for_each(|receipt| self.receipts.renew(receipt));
                replica.on_status(now, status);
                self.count_held(now, net);
            }
            RecorderMessage::Saved { frames, ended } => self.on_saved(&frames, ended),
            RecorderMessage::Alive {
                refusal,
                catalog,
                cluster,
                disk,
                lacks_catalog,
                cannot_commit,
                ..
            } => {
                replica.uncommitted_since =
                    cannot_commit.then(|| replica.uncommitted_since.unwrap_or(now));
                replica.lacks_catalog_since =
                    lacks_catalog.then(|| replica.lacks_catalog_since.unwrap_or(now));
                self.cluster.meet(relay, catalog, disk, &cluster);
                replica.refusing = refusal.is_some();
                if let Some(why) = refusal {
                    self.report_refusal(relay, why);
                }
            }
            RecorderMessage::Manifest { manifest } if manifest.deleted && !self.abandoned => {
                self.on_deleted(relay, &manifest, net)
            }
            RecorderMessage::Manifest { manifest } if self.began.is_none() => {
                self.buffer.learn_saved(&manifest.saved)
            }
            _ => {}
        }
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        if self.gives_way {
            return;
        }
        self.end_dormancy(now, net);
        if now >= self.deadline() || self.is_news_untold {
            self.send_manifest(now, net);
        }
        self.send_levels(now, net);
        if self.confirmations.is_put_off {
            self.count_held(now, net);
        }
        self.send_new_receipts(now, net);
        self.read_ahead(now);
    }

    fn deadline(&self) -> Time {
        if self.is_done() {
            Time::NEVER
        } else {
            self.manifest_sent_at
                + params().manifest_interval.max(self.confirmations.interval * 4.0)
        }
    }
}
