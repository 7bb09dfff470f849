//! The camera's side of recording: it keeps each frame until two relays have synced it, and then for
//! as long as it has room, in case they lose it.

mod backlog;
mod confirm;
mod holdup;
mod replica;
mod spool;
mod trend;

use std::collections::BTreeSet;
use std::sync::Arc;

use panorelay_proto::access::{Right, Ticket};
use panorelay_proto::call::CallName;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::recording::{
    LevelRun, Manifest, Pair, RecordMode, RecorderHello, RecorderMessage, TakeSecret,
};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Level, Unit};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::Message;

use self::confirm::Confirmations;
use self::holdup::Holdup;
use self::replica::Replica;
use self::spool::Spool;
use self::trend::LagTrend;
use crate::camera::backoff::Backoff;
use crate::camera::interface::Output;
use crate::camera::params::params;

/// The most reasons for not saving that are reported between two saved frames.
const MAX_REFUSALS: usize = 8;
/// About what a decision, a confirmation and a quarter of a manifest take to both recorders, with acknowledgements.
const ROUND_BYTES: usize = 1000;

/// Saves one take. The camera gives it every unit, and its homes whenever they change.
#[derive(Debug)]
pub struct Uploader {
    hello: RecorderHello,
    manifest: Manifest,
    spool: Spool,
    /// The ingest first.
    replicas: Vec<Replica>,
    confirmations: Confirmations,
    /// The relays that have reported on the take, until three are known to have it.
    reporters: Option<BTreeSet<RelayId>>,
    /// How often each holder has been given a part of the backlog.
    backlog_turns: [usize; 2],
    /// When the recorders were last sent the manifest.
    manifest_sent_at: Time,
    /// When the recorders were last sent the levels, and up to which frame those were decided.
    levels_sent: (Time, Frame),
    /// Whether its messages wait for the base, and whether a new pair of holders is among them.
    gives_way: bool,
    is_pair_untold: bool,
    /// Once the take has ended, until when it will stay for a rescue.
    stays_until: Option<Time>,
    /// Whether nothing more of this take can ever be saved.
    abandoned: bool,
    /// When a stuck home was last replaced, and how long to wait before the next.
    replaced_at: Time,
    backoff: TimeDelta,
    trend: LagTrend,
    holdup: Holdup,
    /// Spaces the replacements that help only if it is not the uplink that is slow.
    guesses: Backoff,
    /// Whether the last of those has yet to show that it helped.
    is_guess_open: bool,
    /// The reasons for not saving that have been reported since a frame was last saved.
    reported_refusals: Vec<String>,
    outputs: Vec<Output>,
}

impl Uploader {
    /// An uploader without homes.
    pub fn new(now: Time, call: CallName, token: String, take: Take, mode: RecordMode) -> Self {
        Self {
            hello: RecorderHello::new(token, Right::Publish, Some(call.clone())),
            spool: Spool::new(&take, mode),
            manifest: Manifest::new(call, take),
            replicas: Vec::new(),
            confirmations: Confirmations::default(),
            reporters: Some(BTreeSet::new()),
            backlog_turns: [0; 2],
            manifest_sent_at: now,
            levels_sent: (now, 0),
            gives_way: false,
            is_pair_untold: false,
            stays_until: None,
            abandoned: false,
            replaced_at: now - params().max_move_backoff,
            backoff: TimeDelta::ZERO,
            trend: LagTrend::default(),
            holdup: Holdup::default(),
            guesses: Backoff::default(),
            is_guess_open: false,
            reported_refusals: Vec::new(),
            outputs: Vec::new(),
        }
    }

    /// Has it prove with this secret that the take is its own.
    pub fn with_secret(mut self, secret: TakeSecret) -> Self {
        self.hello.secret = Some(secret);
        self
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
            if is_short { TimeDelta::ZERO } else { interval.min(params().manifest_interval) };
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
        let relays: Vec<_> = self.replicas.iter().map(|replica| replica.relay).collect();
        if relays != self.manifest.pair.relays && !self.is_done() {
            self.manifest.pair = Pair { turn: self.manifest.pair.turn + 1, relays };
            self.is_pair_untold = true;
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

    /// Takes in a unit that the camera is sending live. Each track's come in order.
    pub fn push(&mut self, now: Time, unit: &Arc<Unit>) {
        if !self.abandoned {
            self.spool.push(now, unit);
            self.enforce_limit(now);
        }
    }

    /// The oldest frame whose level has yet to be decided, and when it was pushed.
    pub fn oldest_undecided(&self) -> Option<(Frame, Time)> {
        self.spool.oldest_undecided()
    }

    /// Decides the oldest undecided frame's level, for good. It must have been pushed with every tile at that level.
    pub fn decide(&mut self, level: Option<Level>) {
        self.spool.decide(level);
    }

    /// A home that should make way for another relay, because saving is stuck on it: its disk is
    /// full, failing or out of the camera's reach, or it takes frames in too slowly. Only another
    /// home can show whether it is the uplink that is slow.
    pub fn stuck_home(&mut self, now: Time) -> Option<RelayId> {
        if let Some(relay) = self.holding_up(now) {
            return Some(relay);
        }
        let is_slow = self.is_falling_behind(now);
        let [ingest, second] = &mut self.replicas[..] else { return None };
        let from = self.spool.oldest_needed();
        let (at_ingest, at_second) = (ingest.synced().since(from), second.synced().since(from));
        let stuck = [ingest.is_stuck(now, &at_second), second.is_stuck(now, &at_ingest)];
        let (since, backoff) = (now - self.replaced_at, self.backoff);
        let waiting = (self.spool.end() - self.spool.oldest_unsaved()?) as usize;
        let mut may_guess =
            || self.guesses.allows(now, params().slow_after, params().max_move_backoff);
        let culprit = match stuck {
            _ if since < backoff => return None,
            [false, false] if !is_slow || !may_guess() => return None,
            // The second is to blame if the ingest has had most of what is waiting.
            [false, false] if 2 * at_ingest.without(&at_second).len() > waiting => second,
            [false, false] => ingest,
            [_, true] => second,
            [true, false] => ingest,
        };
        let backoff = if since >= params().max_move_backoff + backoff {
            params().min_move_backoff
        } else {
            backoff * 2.0
        };
        (self.replaced_at, self.backoff) =
            (now, backoff.clamp(params().min_move_backoff, params().max_move_backoff));
        self.trend = LagTrend::default();
        Some(culprit.relay)
    }

    /// Whether a home may now be replaced although the uplink may be to blame. It is then counted.
    pub fn may_guess(&mut self, now: Time) -> bool {
        let may = self.guesses.allows(now, params().slow_after, params().max_move_backoff);
        self.is_guess_open |= may;
        may
    }

    /// Whether the lag keeps growing, although both homes answer, no rescue goes first and no lease runs.
    fn is_falling_behind(&mut self, now: Time) -> bool {
        let answering = self.replicas.iter().filter_map(Replica::accepting);
        let unhindered =
            answering.filter(|it| it.wanted.is_empty() && !it.late && it.withheld.is_empty());
        if unhindered.count() < 2 {
            self.trend = LagTrend::default();
        }
        self.trend.is_growing(now, self.spool.lag(now))
    }

    /// The age of the oldest unsaved frame.
    pub fn lag(&self, now: Time) -> TimeDelta {
        self.spool.lag(now)
    }

    /// No more units will come. It sees the rest saved, and until `stays_until` any rescue too.
    pub fn finish(&mut self, stays_until: Time) {
        self.stays_until.get_or_insert(stays_until);
    }

    /// Gives up whatever is unsaved, and hangs up.
    pub fn stop(&mut self, net: &mut dyn Net) {
        while self.oldest_undecided().is_some() {
            self.decide(None);
        }
        self.outputs.extend(self.spool.take_hopeless().runs().map(Output::GaveUp));
        self.give_up(Frame::MAX);
        self.replicas.drain(..).for_each(|mut replica| replica.disconnect(net));
    }

    /// Whether the take has ended, each frame is saved or given up, and the holders were told.
    pub fn is_done(&self) -> bool {
        self.abandoned || self.manifest.is_closed()
    }

    /// Whether a connection is the uploader's.
    pub fn owns(&self, conn: ConnId) -> bool {
        self.replicas.iter().any(|replica| replica.conn == Some(conn))
    }

    /// What has happened since this was last called.
    pub fn outputs(&mut self) -> impl Iterator<Item = Output> + '_ {
        self.outputs.drain(..)
    }

    fn count_saved(&mut self, now: Time, net: &mut dyn Net) {
        let [one, other] = &self.replicas[..] else { return };
        if one.relay == other.relay {
            return;
        }
        let holders = [one.relay, other.relay];
        let Some(held_by_both) = self.confirmations.update(now, [one, other], net) else { return };
        let saved = self.spool.settle(&held_by_both);
        if !saved.is_empty() {
            let receipt = [one, other].iter().find_map(|it| it.status.as_ref()?.receipt.clone());
            self.hello.receipt = receipt.or(self.hello.receipt.take());
            self.holdup.on_saved(now, holders);
            let is_soon = self.guesses.last().is_some_and(|at| now - at < params().helped_within);
            if is_soon
                && self.lag(now) < params().holdup_timeout
                && std::mem::take(&mut self.is_guess_open)
            {
                self.guesses.relent();
            }
            for frame in saved.iter() {
                let level = self.spool.level_of(frame);
                self.manifest.add_saved(frame, level);
                self.outputs.push(Output::Saved { frame, level, holders });
            }
            if self.replicas.iter().all(|replica| !replica.refusing) {
                self.reported_refusals.clear();
            }
        }
    }

    fn enforce_limit(&mut self, now: Time) {
        if let Some(cut) = self.spool.overflow(now) {
            self.give_up(cut);
        }
        self.outputs.extend(self.spool.take_hopeless().runs().map(Output::GaveUp));
    }

    fn give_up(&mut self, cut: Frame) {
        self.outputs.extend(self.spool.give_up(cut).runs().map(Output::GaveUp));
    }

    fn send_manifest(&mut self, now: Time, net: &mut dyn Net) {
        (self.manifest_sent_at, self.is_pair_untold) = (now, false);
        self.manifest.settled = self.spool.oldest_unsaved().unwrap_or(self.spool.end());
        let may_go = self.stays_until.is_some_and(|until| now >= until || self.rescue_bytes() == 0);
        if may_go && self.spool.oldest_unsaved().is_none() && self.oldest_undecided().is_none() {
            self.manifest.close(self.spool.end());
        }
        let from = self.spool.oldest_needed();
        self.levels_sent = (now, self.spool.levels().end());
        for replica in &mut self.replicas {
            if let Some(conn) = replica.connect(now, &self.hello, net) {
                let (manifest, levels) = (self.manifest.clone(), self.spool.levels().clone());
                RecorderMessage::Save { manifest, from, levels }.send(conn, net);
            }
        }
    }

    /// The holders can write no frame before they know its level.
    fn send_levels(&mut self, now: Time, net: &mut dyn Net) {
        let (levels, (sent_at, sent_end)) = (self.spool.levels(), self.levels_sent);
        let Some(&LevelRun { start, .. }) = levels.runs().last() else { return };
        let end = levels.end();
        if levels.is_fixed()
            || end == sent_end
            || now - sent_at < params().levels_interval.max(self.confirmations.interval)
        {
            return;
        }
        if start >= sent_end {
            return self.send_manifest(now, net);
        }
        self.levels_sent = (now, end);
        for conn in self.replicas.iter().filter_map(|replica| replica.conn) {
            RecorderMessage::Decided { start, end }.send(conn, net);
        }
    }

    fn report_refusal(&mut self, relay: RelayId, why: String) {
        if !self.reported_refusals.contains(&why) && self.reported_refusals.len() < MAX_REFUSALS {
            self.reported_refusals.push(why.clone());
            self.outputs.push(Output::NotSaving { relay, why });
        }
    }

    fn abandon(&mut self, relay: RelayId, why: &str) {
        self.abandoned = true;
        self.spool.give_up(Frame::MAX);
        self.report_refusal(relay, why.into());
    }
}

impl Machine for Uploader {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        let Some(replica) = self.replicas.iter_mut().find(|replica| replica.conn == Some(conn))
        else {
            return;
        };
        replica.heard = now;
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
            RecorderMessage::Status(status)
                if status.held.end().max(status.withheld.end()) > self.spool.end()
                    && !self.abandoned =>
            {
                self.abandon(relay, "another take of this number has been recorded");
            }
            RecorderMessage::Status(status) if status.relay == relay => {
                self.reporters.take_if(|reporters| {
                    reporters.extend((!status.unsynced).then_some(relay));
                    status.witnessed || reporters.len() > 2
                });
                replica.on_status(now, status);
                if self.reporters.is_none() {
                    self.replicas.iter_mut().for_each(Replica::count_withheld);
                }
                self.count_saved(now, net);
            }
            RecorderMessage::Alive { refusal, .. } => {
                replica.refusing = refusal.is_some();
                if let Some(why) = refusal {
                    self.report_refusal(relay, why);
                }
            }
            RecorderMessage::Manifest { manifest } if manifest.deleted => {
                self.abandon(relay, "the recording has been deleted");
            }
            _ => {}
        }
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        if self.gives_way {
            return;
        }
        if now >= self.deadline() || self.is_pair_untold {
            self.enforce_limit(now);
            self.send_manifest(now, net);
        }
        self.send_levels(now, net);
        if self.confirmations.is_put_off {
            self.count_saved(now, net);
        }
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
