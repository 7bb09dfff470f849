//! What a shard knows of each other relay from all the calls that they share, and whether it is overloaded itself.
//!
//! A relay that is silent may be dead or only late, and the two need opposite answers: what replaces a dead
//! relay is more work for a late one. So a relay says when it is overloaded, and is then waited for. And it
//! is dialled only as fast as it answers while it is overloaded or silent, however many calls need it.

use std::collections::BTreeMap;

use panorelay_proto::load::Load;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::overload::{self, Overload, Patience};
use panorelay_proto::units::{Time, TimeDelta};

use crate::cpu::CpuLoad;
use crate::lag::Standing;
use crate::params::cpu::params as cpu_params;
use crate::params::egress::params as egress_params;
use crate::params::peers::params;
use crate::path_loss::{PacketCounts, PathLoss};

#[derive(Debug, Default)]
pub(crate) struct Peers {
    /// The shard's own.
    pub overload: Overload,
    /// That of the relay's own recorder.
    pub recorder_overload: Overload,
    /// When it was last the home of a large call in a rush.
    pub rushed_at: Option<Time>,
    /// While the shard has no time to spare, how many dials it may have under way to all the relays that it hears.
    dial_budget: Option<usize>,
    relays: BTreeMap<RelayId, Peer>,
}

#[derive(Debug, Default)]
struct Peer {
    /// When its last load came, on any call's link, and how it stood by that.
    heard: Option<(Time, Option<Standing>)>,
    /// When it was first heard after a silence.
    back_at: Time,
    overload: Overload,
    loss: PathLoss,
    /// The dials that it has yet to answer, and when each left.
    dials: Vec<(ConnId, Time)>,
}

impl Peer {
    fn is_heard(&self, now: Time, patience: TimeDelta) -> bool {
        self.heard.is_some_and(|(at, _)| now - at < params().suspect_after + patience)
    }
}

impl Peers {
    /// Takes a load that came on a link.
    pub fn on_load(&mut self, now: Time, conn: ConnId, load: &Load) {
        let peer = self.relays.entry(load.member.id).or_default();
        if !peer.is_heard(now, TimeDelta::ZERO) {
            peer.back_at = now;
        }
        peer.heard = Some((now, Standing::of(load)));
        peer.overload.note(now, load.patience.unwrap_or_default());
        peer.dials.retain(|&(dialled, _)| dialled != conn);
    }

    /// How much longer than usual an answer of this relay's may take to come, and to be read.
    pub fn patience(&self, now: Time, relay: RelayId) -> TimeDelta {
        let peer = self.relays.get(&relay).map(|peer| peer.overload.patience(now));
        self.overload.patience(now).max(peer.unwrap_or_default())
    }

    /// Whether any call has lately heard from a relay.
    pub fn is_heard(&self, now: Time, relay: RelayId) -> bool {
        self.relays.get(&relay).is_some_and(|peer| peer.is_heard(now, self.patience(now, relay)))
    }

    /// Takes what a trunk from a relay has counted. An overloaded relay drops packets, whatever their path.
    pub fn count_packets(&mut self, now: Time, relay: RelayId, counts: PacketCounts) {
        if self.patience(now, relay) == TimeDelta::ZERO
            && let Some(peer) = self.relays.get_mut(&relay)
        {
            peer.loss.add(now, counts);
        }
    }

    /// Whether the path from a relay loses too much for tiles.
    pub fn is_lossy(&self, now: Time, relay: RelayId) -> bool {
        self.relays.get(&relay).is_some_and(|peer| peer.loss.is_lossy(now) == Some(true))
    }

    /// Whether one more call may dial a relay now. One that `is_starved` has no other way to get its base.
    pub fn may_dial(&self, now: Time, relay: RelayId, is_starved: bool) -> bool {
        let Some(peer) = self.relays.get(&relay) else { return true };
        if !is_starved && self.is_heard(now, relay) && self.has_spent_dial_budget(now) {
            return false;
        }
        let is_well = self.patience(now, relay) == TimeDelta::ZERO
            && peer.is_heard(now, TimeDelta::ZERO)
            && now - peer.back_at > params().suspect_after * 2.0;
        is_well || peer.dials.len() < params().dial_window
    }

    /// Whether further handshakes would take the time of the media that they are meant to save.
    fn has_spent_dial_budget(&self, now: Time) -> bool {
        let heard = self.relays.iter().filter(|&(&relay, _)| self.is_heard(now, relay));
        let under_way = heard.map(|(_, peer)| peer.dials.len());
        self.dial_budget.is_some_and(|budget| under_way.sum::<usize>() >= budget)
    }

    pub fn on_dial(&mut self, now: Time, relay: RelayId, conn: ConnId) {
        self.relays.entry(relay).or_default().dials.push((conn, now));
    }

    /// Forgets a dial that has been given up, and so will never be answered.
    pub fn on_closed(&mut self, conn: ConnId) {
        self.relays.values_mut().for_each(|peer| peer.dials.retain(|&(it, _)| it != conn));
    }

    /// Takes the shard's own load and its number of calls, gives up the dials that have had their time, and forgets relays that are long gone.
    pub fn tick(&mut self, now: Time, load: CpuLoad, calls: usize) {
        let limits = overload::params();
        let bearable = if self.overload.holds(now) { limits.lasting_lag } else { limits.lag };
        if let Some(lag) = load.lag.filter(|&lag| lag > bearable) {
            self.overload.note(now, Patience::for_lag(lag));
        }
        let is_full = load.runnable > egress_params().shed_above_cpu || self.overload.holds(now);
        self.dial_budget = is_full.then_some(1 + calls / params().calls_for_a_dial);
        if load.recorder > limits.recorder_share {
            self.recorder_overload.note(now, Patience::MOST);
        }
        let own = self.overload.patience(now);
        self.relays.retain(|_, peer| {
            let timeout = params().suspect_after * 2.0 + own.max(peer.overload.patience(now));
            peer.dials.retain(|&(_, at)| now - at < timeout);
            !peer.dials.is_empty() || peer.is_heard(now, timeout)
        });
    }

    /// How the relays that have lately been heard stand. A rush would make any home late, so after one the
    /// shard counts its `own` relay as full, and that does not leave its work to others.
    pub fn standings(&self, now: Time, own: RelayId) -> Vec<(RelayId, Standing)> {
        let of = |(&relay, peer): (&RelayId, &Peer)| {
            let (_, standing) = peer.heard.filter(|it| now - it.0 < cpu_params().lag_memory)?;
            // One that is recovering has moments of idleness, and will need that time again.
            let is_recovering = peer.overload.was_within(now, cpu_params().recovery_time);
            Some((relay, if is_recovering { Standing::Late } else { standing? }))
        };
        let rushed = self.rushed_at.filter(|&at| now - at < cpu_params().recovery_time);
        self.relays.iter().filter_map(of).chain(rushed.map(|_| (own, Standing::Full))).collect()
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::member::Member;
    use panorelay_proto::units::Rate;

    use super::*;

    const PEER: RelayId = RelayId(1);

    fn at(ms: i64) -> Time {
        Time(0) + TimeDelta::ms(ms)
    }

    fn load(is_overloaded: bool) -> Load {
        Load {
            member: Member::new(PEER, [10, 0, 0, 1].into(), vec![1], Rate::mbps(1.0)),
            committed: Rate::ZERO,
            firm: Rate::ZERO,
            reserved: Rate::ZERO,
            reserved_for: None,
            demand: Rate::ZERO,
            cpu: None,
            patience: is_overloaded.then_some(Patience::MOST),
            work: vec![0],
            viewers: vec![0],
            arrivals: 0,
        }
    }

    /// How many of a hundred calls dial the peer now.
    fn dials(peers: &mut Peers, now: Time) -> usize {
        peers.tick(now, CpuLoad::default(), 0);
        let mut count = 0;
        while count < 100 && peers.may_dial(now, PEER, false) {
            peers.on_dial(now, PEER, ConnId(count as u64));
            count += 1;
        }
        count
    }

    fn heard_for_long(is_overloaded: bool) -> Peers {
        let mut peers = Peers::default();
        (0..=3000)
            .step_by(300)
            .for_each(|ms| peers.on_load(at(ms), ConnId(999), &load(is_overloaded)));
        peers
    }

    #[test]
    fn all_calls_dial_a_relay_that_is_well_and_only_a_few_one_that_is_silent() {
        assert_eq!(dials(&mut heard_for_long(false), at(3000)), 100);
        let peers = &mut heard_for_long(false);
        let window = params().dial_window;
        assert_eq!([4000, 5000, 5500].map(|ms| dials(peers, at(ms))), [window, 0, window]);
    }

    #[test]
    fn a_shard_with_no_time_to_spare_dials_for_a_small_share_of_its_calls_at_once() {
        let (peers, now) = (&mut heard_for_long(false), at(3000));
        peers.tick(now, CpuLoad { runnable: 1.0, ..CpuLoad::default() }, 100);
        let dial = |&conn: &u64| {
            let may_dial = peers.may_dial(now, PEER, false);
            peers.on_dial(now, PEER, ConnId(conn));
            may_dial
        };
        assert_eq!((0..100).take_while(dial).count(), 1 + 100 / params().calls_for_a_dial);
    }

    #[test]
    fn a_home_counts_itself_as_full_for_a_while_after_a_rush() {
        let peers = Peers { rushed_at: Some(at(0)), ..Peers::default() };
        assert_eq!(peers.standings(at(9000), RelayId(0)), [(RelayId(0), Standing::Full)]);
        assert_eq!(peers.standings(at(11_000), RelayId(0)), []);
    }

    #[test]
    fn a_dial_that_was_given_up_holds_up_no_other() {
        let (peers, now) = (&mut heard_for_long(false), at(3000));
        peers.tick(now, CpuLoad { runnable: 1.0, ..CpuLoad::default() }, 0);
        peers.on_dial(now, PEER, ConnId(0));
        assert!(!peers.may_dial(now, PEER, false));
        peers.on_closed(ConnId(0));
        assert!(peers.may_dial(now, PEER, false));
    }

    #[test]
    fn an_overloaded_relay_is_waited_for_and_dialled_as_fast_as_it_answers() {
        let peers = &mut heard_for_long(true);
        assert_eq!(dials(peers, at(3000)), params().dial_window);
        peers.on_load(at(3100), ConnId(0), &load(true));
        assert_eq!(dials(peers, at(3100)), 1);
        assert!(peers.is_heard(at(4200), PEER) && !heard_for_long(false).is_heard(at(4200), PEER));
    }
}
