//! A shard's thread: it carries the shard's messages, and tells it how busy it is.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use panorelay_proto::access::Authority;
use panorelay_proto::call::CallName;
use panorelay_proto::machine::Listener;
use panorelay_proto::member::Member;
use panorelay_proto::placement::router_shard;
use panorelay_proto::post::{Content, OwnerAnswer};
use panorelay_proto::room::{CallState, Occupant, Order, ParticipantId, Turn};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_relay as relay;
use panorelay_relay::admission::Floor;
use panorelay_relay::feed::Strategy;
use panorelay_relay::{CpuLoad, EgressBucket, Shard, ShardEnvelope};
use prometheus_client::metrics::histogram::Histogram;
use tokio::sync::oneshot;

use super::Control;
use super::decisions::DecisionFile;
use super::event_log::EventSink;
use crate::clock;
use crate::recording::{RecorderThreads, ReplayService, Tap};
use crate::runner::{Handle, Runner, Running, Stopped};
use crate::socket::Socket;
use crate::store::StoreClient;
use crate::thread_stats::{LOAD_WINDOW, ThreadLoad};
use crate::transport::{Config, Host, Referrer, tag_for};

/// Waking a thread costs as much as sealing a burst, so a shard wakes at most this often.
const TICK: TimeDelta = TimeDelta::ms(2);
/// A shorter suspension of the machine cannot be told from the time that it takes to read two clocks.
const LEAST_SUSPENSION: TimeDelta = TimeDelta::ms(1000);
/// Events that follow others this closely are held back, and logged as one line with a count.
const EVENT_INTERVAL: TimeDelta = TimeDelta::ms(1000);

/// Where every shard leaves what is not for the network.
#[derive(Clone)]
pub(super) struct Outputs {
    /// Recorded units.
    pub tap: Tap,
    /// The thread that takes them, whose load limits new cameras.
    pub recorder: Handle<RecorderThreads>,
    /// What its replays need of the recordings.
    pub replay: ReplayService,
    /// Whether the relay runs so slowly that it leaves its work to others.
    pub is_too_slow: Arc<AtomicBool>,
    /// The count of all that the relay sends.
    pub egress: EgressBucket,
    /// The turn-to-sharp times that viewers report.
    pub turns: Histogram,
    /// What an operator would ask about.
    pub events: EventSink,
    /// What guides have decided, if the relay has a file for that.
    pub decisions: Option<DecisionFile>,
    /// The same for the whole cluster, if that has a catalog.
    pub catalog: Option<StoreClient>,
}

/// Starts a shard on each socket, in a thread of its own.
pub(super) fn spawn_all(
    member: &Member,
    sockets: Vec<Socket>,
    transport: &Config,
    authority: &Arc<dyn Authority>,
    (strategy, floor): (Strategy, Floor),
    outputs: &Outputs,
) -> io::Result<Vec<Running<Shard>>> {
    let prepare = |(shard, (socket, referrer)): (usize, (Socket, Referrer))| {
        let tag = tag_for(Listener::Shard(shard as u16));
        let (member, authority) = (member.clone(), authority.clone());
        let config =
            relay::Config { member, shard, authority, strategy, floor, seed: fastrand::u64(..) };
        let mut shard = Shard::new(clock::now(), config);
        shard.await_members();
        outputs.decisions.iter().for_each(|file| file.recall(clock::now(), &mut shard));
        if outputs.catalog.is_some() {
            outputs.decisions.iter().for_each(|file| file.recall_hosts(clock::now(), &mut shard));
            shard.set_new_disk(outputs.decisions.as_ref().is_none_or(DecisionFile::is_new));
        }
        let mut host = Host::tagged(transport, tag, shard);
        host.set_referrer(referrer);
        Runner::new(socket, host, TICK)
    };
    let sockets = sockets.into_iter().zip(Referrer::for_ports(&member.ports));
    let runners = sockets.enumerate().map(prepare).collect::<io::Result<Vec<_>>>()?;
    let shards: Vec<_> = runners.iter().map(Runner::handle).collect();
    let spawn = |(index, runner): (usize, Runner<Shard>)| {
        let mut after_poll =
            AfterPoll::new(index, shards.clone(), outputs.clone(), clock::suspended());
        runner.spawn(&format!("shard-{index}"), move |now, shard, _| {
            after_poll.forward_messages(shard);
            after_poll.ask_catalog(shard);
            after_poll.save_hosts(shard);
            after_poll.report_load(now, clock::suspended(), shard);
            after_poll.report_events(now, shard);
            after_poll.outputs.tap.serve(shard);
            after_poll.outputs.replay.serve(shard, &after_poll.shards[index]);
        })
    };
    runners.into_iter().enumerate().map(spawn).collect()
}

impl Control {
    /// As [`Shard::order`], on the shard that has the call's router. That first reads the time by which it dates
    /// the `order`, and then asks for it, so that no pause between the two makes an old order look new.
    pub(crate) async fn order(
        &self,
        call: &CallName,
        order: impl FnOnce() -> Option<Order> + Send + 'static,
    ) -> Result<Option<CallState>, Stopped> {
        let ((answer, answered), call) = (oneshot::channel(), call.clone());
        self.shards[router_shard(&call, &self.member())]
            .act(move |now, shard, net| _ = answer.send(shard.order(now, (&call, order()), net)))?;
        answered.await.map_err(|_| Stopped)
    }

    /// As [`Shard::post`].
    pub(crate) async fn post(
        &self,
        call: &CallName,
        written: Option<(Turn, Content)>,
    ) -> Result<OwnerAnswer, Stopped> {
        let ((answer, answered), call) = (oneshot::channel(), call.clone());
        self.shards[router_shard(&call, &self.member())]
            .act(move |now, shard, net| _ = answer.send(shard.post(now, (&call, written), net)))?;
        answered.await.map_err(|_| Stopped)
    }

    /// As [`Shard::knows_take`].
    pub(crate) async fn knows_take(&self, call: &CallName) -> Result<bool, Stopped> {
        let ((answer, answered), call) = (oneshot::channel(), call.clone());
        self.shards[router_shard(&call, &self.member())]
            .act(move |now, shard, _| _ = answer.send(shard.knows_take(now, &call)))?;
        answered.await.map_err(|_| Stopped)
    }

    /// Each shard's [page of a call's seats](Shard::occupants).
    pub(crate) async fn occupants(
        &self,
        call: &CallName,
        page: (ParticipantId, usize),
    ) -> Result<Vec<Occupant>, Stopped> {
        let mut answers = Vec::new();
        for shard in &self.shards {
            let ((answer, answered), call) = (oneshot::channel(), call.clone());
            shard.act(move |now, shard, _| _ = answer.send(shard.occupants(now, &call, page)))?;
            answers.push(answered);
        }
        Ok(futures_util::future::try_join_all(answers).await.map_err(|_| Stopped)?.concat())
    }
}

/// What is done for a shard after each turn.
struct AfterPoll {
    index: usize,
    shards: Vec<Handle<Shard>>,
    /// One turn's messages for each shard, which travels as one command.
    batches: Vec<Vec<ShardEnvelope>>,
    window_start: Time,
    next_events_at: Time,
    /// How much of the machine's suspensions the shard has been told of.
    suspended: TimeDelta,
    outputs: Outputs,
}

impl AfterPoll {
    fn new(
        index: usize,
        shards: Vec<Handle<Shard>>,
        outputs: Outputs,
        suspended: TimeDelta,
    ) -> Self {
        let batches = shards.iter().map(|_| Vec::new()).collect();
        Self {
            index,
            shards,
            batches,
            window_start: clock::now(),
            next_events_at: clock::now(),
            suspended,
            outputs,
        }
    }

    fn forward_messages(&mut self, shard: &mut Shard) {
        shard.outbox().for_each(|(to, message)| self.batches[to].push(message));
        for (batch, to) in
            self.batches.iter_mut().zip(&self.shards).filter(|(batch, _)| !batch.is_empty())
        {
            let batch = std::mem::take(batch);
            // It fails only if that shard has stopped, or has been stuck for a minute.
            to.act(|now, shard, net| {
                batch.into_iter().for_each(|message| shard.deliver(now, message, net))
            })
            .ok();
        }
    }

    fn ask_catalog(&self, shard: &mut Shard) {
        let Some(catalog) = &self.outputs.catalog else { return };
        for request in shard.store_requests() {
            let asker = self.shards[self.index].clone();
            catalog.ask(request, move |reply| {
                asker.act(|now, shard, net| shard.on_store(now, reply, net)).ok();
            });
        }
    }

    fn save_hosts(&self, shard: &mut Shard) {
        let Some(file) = &self.outputs.decisions else { return };
        for (call, hosts) in shard.take_hosts() {
            let Some(hosts) = hosts else {
                file.erase_hosts(&call);
                continue;
            };
            let asker = self.shards[self.index].clone();
            file.save_hosts((call.clone(), hosts.clone()), move || {
                asker.act(move |now, it, net| it.on_hosts_synced(now, (&call, &hosts), net)).ok();
            });
        }
    }

    fn report_events(&mut self, now: Time, shard: &mut Shard) {
        if now >= self.next_events_at {
            for event in shard.take_events() {
                self.next_events_at = now + EVENT_INTERVAL;
                self.outputs.events.record(event);
            }
        }
    }

    /// `suspended` is as from [`clock::suspended`].
    fn report_load(&mut self, now: Time, suspended: TimeDelta, shard: &mut Shard) {
        let sent_bytes = self.shards[self.index].stats().sent_bytes();
        shard.sync_egress(now, sent_bytes, &mut self.outputs.egress);
        // A shard that has woken must know that before another relay's link has asked for its decisions.
        let span = suspended - self.suspended;
        if span >= LEAST_SUSPENSION {
            self.suspended += span;
            shard.note_suspension(span);
        }
        let ThreadLoad { busy, runnable, lag, .. } = self.shards[self.index].stats().load();
        let recorder = self.outputs.recorder.stats().load().runnable;
        shard.set_cpu_load(CpuLoad { busy, runnable, recorder, lag });
        if now - self.window_start >= LOAD_WINDOW {
            self.window_start = now;
            self.outputs.is_too_slow.store(shard.is_too_slow(), Ordering::Relaxed);
            if span < LEAST_SUSPENSION {
                self.outputs.decisions.iter().for_each(|file| file.save(now, shard));
            }
            for ms in shard.take_turns_ms() {
                self.outputs.turns.observe(f64::from(ms) / 1e3);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::access::Open;
    use panorelay_proto::decisions::{Decision, Decisions};
    use panorelay_proto::machine::{ConnId, Event, Machine};
    use panorelay_proto::member::RelayId;
    use panorelay_proto::room::ParticipantId;
    use panorelay_proto::sample::Wire;
    use panorelay_proto::units::Rate;
    use panorelay_proto::wire::{Hello, Message};

    use super::super::event_log::EventLog;
    use super::super::metrics;
    use super::*;
    use crate::recording;
    use crate::tls::Trust;

    /// What the machine had slept before the relay started.
    const BEFORE: TimeDelta = TimeDelta::ms(3_600_000);

    fn hall() -> CallName {
        "hall".parse().unwrap()
    }

    fn member() -> Member {
        Member::new(RelayId(0), [127, 0, 0, 1].into(), vec![1], Rate::mbps(100.0))
    }

    fn new_shard(now: Time) -> Shard {
        let (strategy, floor, authority) = (Strategy::default(), Floor::Base, Arc::new(Open));
        Shard::new(
            now,
            relay::Config { member: member(), shard: 0, authority, strategy, floor, seed: 1 },
        )
    }

    /// A shard that remembers a locked call, and what is done after its turns. The test tells both the time.
    fn locked(file: Option<DecisionFile>) -> (Time, Shard, AfterPoll) {
        let socket = || Socket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (transport, now) = (Config::client(Trust::loopback()), clock::now());
        let egress = EgressBucket::new(now, member().capacity);
        let recorder = panorelay_recorder::Recorder::new(now, &member(), Arc::new(Open), 1);
        let (recorder, tap) = recording::start(
            recorder,
            vec![socket()],
            &transport,
            None,
            None,
            None,
            egress.clone(),
        )
        .unwrap();
        let (log, events) = EventLog::start().unwrap();
        // Dropping it would wait for the sink.
        std::mem::forget(log);
        let turns = metrics::turns();
        let recorder = Handle::clone(&recorder);
        let access = recording::ClusterAccess {
            recorder: member().recorder(),
            trust: Trust::loopback(),
            keys: None,
            grouping: None,
        };
        let outputs = Outputs {
            tap,
            replay: ReplayService::start(None, None, access).unwrap(),
            recorder,
            is_too_slow: Arc::default(),
            egress,
            turns,
            events,
            decisions: file,
            catalog: None,
        };
        let runner = Runner::new(socket(), Host::new(&transport, new_shard(now)), TICK).unwrap();
        let after_poll = AfterPoll::new(0, vec![runner.handle()], outputs, BEFORE);
        let now = after_poll.window_start;
        let mut shard = new_shard(now);
        let lock = Decisions::default().deciding(Decision::Lock, (ParticipantId(1), None), 1000);
        let saved = relay::SavedDecisions { decisions: Arc::new(lock), date: Default::default() };
        shard.recall(now, &hall(), saved, TimeDelta::ZERO);
        (now, shard, after_poll)
    }

    /// Has another relay ask for the call.
    fn link(now: Time, conn: u64, shard: &mut Shard) {
        let link = Message::link(Hello::new(&hall(), ""), RelayId(1));
        shard.handle(now, ConnId(conn), Event::Opened, &mut Wire(0));
        shard.handle(now, ConnId(conn), Event::Message(link), &mut Wire(0));
    }

    fn is_locked(now: Time, shard: &mut Shard) -> bool {
        link(now, 2, shard);
        shard.take_decisions(now).iter().any(|(_, it)| it.decisions.is_locked())
    }

    #[test]
    fn a_shard_has_forgotten_its_calls_one_turn_after_a_long_suspension() {
        for (asleep_s, is_running) in
            [0.0, 590.0, 610.0].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let (now, mut shard, mut after_poll) = locked(None);
            if is_running {
                link(now, 1, &mut shard);
            }
            after_poll.report_load(now + TICK, BEFORE + TimeDelta::secs(asleep_s), &mut shard);
            assert_eq!(is_locked(now + TICK * 2.0, &mut shard), asleep_s < 600.0, "{asleep_s} s");
        }
    }

    #[test]
    fn each_suspension_counts_once() {
        for (totals_s, is_kept) in [([400.0; 3], true), ([400.0, 400.0, 800.0], false)] {
            let (mut now, mut shard, mut after_poll) = locked(None);
            for total_s in totals_s {
                now += TICK;
                after_poll.report_load(now, BEFORE + TimeDelta::secs(total_s), &mut shard);
                shard.wake(now, &mut Wire(0));
            }
            assert_eq!(is_locked(now, &mut shard), is_kept, "{totals_s:?}");
        }
    }

    #[test]
    fn a_shard_that_wakes_does_not_save_an_old_lock_with_a_new_date() {
        for (asleep_s, is_saved) in [(0.0, true), (700.0, false)] {
            let folder = tempfile::tempdir().unwrap();
            let file = DecisionFile::open(folder.path().join("decisions.json")).unwrap();
            let (mut now, mut shard, mut after_poll) = locked(Some(file.clone()));
            link(now, 1, &mut shard);
            for _ in 0..2 {
                now += LOAD_WINDOW;
                shard.wake(now, &mut Wire(0));
                after_poll.report_load(now, BEFORE + TimeDelta::secs(asleep_s), &mut shard);
            }
            let mut restarted = new_shard(now);
            file.recall(now, &mut restarted);
            assert_eq!(is_locked(now, &mut restarted), is_saved, "{asleep_s} s");
        }
    }
}
