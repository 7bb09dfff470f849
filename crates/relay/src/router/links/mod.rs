//! The relays that a router is linked with, and whom it dials.

mod far;
mod link;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use panorelay_proto::call::{CallName, Homes};
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::placement;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Want;

pub(super) use self::link::{Distance, Link, brief};
use crate::context::Context;
use crate::events::{EventKind, RelayEvent};
use crate::params::peers::params;

/// The most members of a region that a router dials beside those that take part in its call already.
pub(super) const MAX_WIDTH: usize = 64;

/// While a tour fills, every relay of the cluster may be linked with its ingest to ask for assignments.
/// So nothing that is done for each packet or each request looks at all links.
#[derive(Default)]
pub(crate) struct Links {
    /// Links come and go only by the methods here, which keep `by_relay` in step.
    pub open: BTreeMap<ConnId, Link>,
    by_relay: BTreeSet<(RelayId, ConnId)>,
    /// The links on which media flows, as of the last [`Self::note_flows`].
    flowing: Vec<ConnId>,
    /// Relays as they have described themselves, which the member list may lack or lag behind.
    met: BTreeMap<RelayId, Member>,
    /// The relays that it wants to have dialled.
    sought: BTreeMap<RelayId, Sought>,
    /// When other regions were last dialled for the homes, while they are asked. Nothing waits for those.
    asked_far_at: Option<Time>,
    /// When the witnesses were last dialled, while they are asked.
    asked_witnesses_at: Option<Time>,
    /// The relays that have been reported as silent, and have not been heard since.
    silent: BTreeSet<RelayId>,
    ranking: Ranking,
    /// When they are next brought into line with what the router knows, if that cannot wait for the tick.
    pub reconcile_at: Option<Time>,
}

struct Sought {
    since: Time,
    /// It is not dialled before then.
    turn: Time,
    dialled: Option<Time>,
    /// How much longer it may take to answer, because either relay is overloaded.
    patience: TimeDelta,
}

impl Sought {
    fn is_overdue(&self, now: Time) -> bool {
        now - self.since >= params().dial_timeout + self.patience
    }
}

/// The call's best members, and the list that they were picked from.
#[derive(Default)]
struct Ranking {
    members: Arc<[Member]>,
    best: Vec<RelayId>,
    /// The call's ranking of relays within each region that has been asked about.
    regional: BTreeMap<String, Vec<RelayId>>,
    /// Whom to ask in other regions, once that has been needed.
    far: Option<Vec<RelayId>>,
}

/// Which relays are dialled beside those that a router wants, for which no briefing waits, and which are dialled late.
pub(crate) struct Search<'a> {
    /// Those of other regions that would know the homes.
    pub asks_far: bool,
    /// Those whose word an order or a new take needs.
    pub witnesses: Vec<RelayId>,
    /// The homes, and how long a new ingest and a new second home are left to other relays first.
    pub homes: (Option<&'a Homes>, [TimeDelta; 2]),
}

impl Links {
    pub fn add(&mut self, conn: ConnId, link: Link) {
        self.by_relay.insert((link.relay, conn));
        self.open.insert(conn, link);
    }

    pub fn remove(&mut self, conn: ConnId) {
        self.open.remove(&conn).map(|link| self.by_relay.remove(&(link.relay, conn)));
    }

    /// Finds the links on which media flows, after a change in what is pulled. The first are served
    /// first, so a home whose base is the spare copy starts from the other end.
    pub fn note_flows(&mut self, is_spare: bool) {
        self.flowing.clear();
        self.flowing.extend(self.open.iter().filter(|(_, it)| it.flows()).map(|(&conn, _)| conn));
        if is_spare {
            self.flowing.reverse();
        }
    }

    pub fn each_flowing(&mut self, mut act: impl FnMut(ConnId, &mut Link)) {
        for &conn in &self.flowing {
            self.open.entry(conn).and_modify(|link| act(conn, link));
        }
    }

    /// Notes that one link has brought a frame of the base before the others.
    pub fn note_lead(&mut self, leader: ConnId, now: Time) {
        let mut lacks_tiles = false;
        self.each_flowing(|conn, link| {
            if conn != leader && link.dialled && link.relay != link.pull.home {
                link.behind_since.get_or_insert(now);
                lacks_tiles |= link.is_behind(now) && link.pull.want > Want::Base;
            }
        });
        self.reconcile_at = self.reconcile_at.or(lacks_tiles.then_some(now));
    }

    pub fn deadline(&self) -> Time {
        let flowing = self.flowing.iter().filter_map(|conn| self.open.get(conn));
        flowing.map(Link::deadline).chain(self.reconcile_at).fold(Time::NEVER, Time::min)
    }

    pub fn with(&self, relay: RelayId) -> impl Iterator<Item = (ConnId, &Link)> {
        self.by_relay.range(all_of(relay)).map(|&(_, conn)| (conn, &self.open[&conn]))
    }

    pub fn is_sought(&self, relay: RelayId) -> bool {
        self.sought.contains_key(&relay)
    }

    pub fn is_alive(&self, now: Time, relay: RelayId) -> bool {
        self.living(now, relay).is_some()
    }

    /// Whether a relay's load has come since then, and so all that it had sent before.
    pub fn has_heard_since(&self, since: Time, relay: RelayId) -> bool {
        self.with(relay).any(|(_, link)| link.region.is_some() && link.heard >= Some(since))
    }

    /// A link on which a relay has lately spoken, whoever dialled it.
    pub fn living(&self, now: Time, relay: RelayId) -> Option<ConnId> {
        self.with(relay).find(|(_, link)| link.is_alive(now)).map(|(conn, _)| conn)
    }

    /// Records an event for each relay that has fallen silent or come back since the last call. Returns
    /// the children among the silent, each with the home of its tree.
    pub fn report_silence(
        &mut self,
        call: &CallName,
        cx: &mut Context<'_>,
    ) -> Vec<(RelayId, RelayId)> {
        let mut children = Vec::new();
        for link in self.open.values() {
            let kind = if link.is_alive(cx.now) {
                self.silent.remove(&link.relay).then_some(EventKind::PeerBack)
            } else if link.heard.is_some() && !self.is_alive(cx.now, link.relay) {
                self.silent.insert(link.relay).then_some(EventKind::PeerSilent)
            } else {
                None
            };
            if let Some(kind) = kind {
                cx.shard.events.push(RelayEvent::of_call(kind, call, Some(link.relay)));
            }
            if kind == Some(EventKind::PeerSilent) {
                let as_child = self.with(link.relay).filter(|(_, it)| it.is_child());
                children.extend(as_child.map(|(_, it)| (it.relay, it.pull.home)));
            }
        }
        children
    }

    /// Whether a relay has had time to answer, and has not.
    pub fn is_missing(&self, now: Time, relay: RelayId) -> bool {
        self.sought.get(&relay).is_some_and(|it| it.is_overdue(now)) && !self.is_alive(now, relay)
    }

    /// How much later than usual anything may come, because a relay that it seeks is overloaded, or this one.
    pub fn patience(&self) -> TimeDelta {
        self.sought.values().map(|sought| sought.patience).max().unwrap_or_default()
    }

    /// Whether any relay that it was linked with has fallen silent, and has not been heard since.
    pub fn misses_any(&self) -> bool {
        !self.silent.is_empty()
    }

    /// Whether that is so of this relay.
    pub fn misses(&self, relay: RelayId) -> bool {
        self.silent.contains(&relay)
    }

    /// How many of the relays that are sought it does not hear.
    pub fn unheard(&self, now: Time) -> usize {
        self.sought.keys().filter(|&&relay| !self.is_alive(now, relay)).count()
    }

    /// Whether it has been trying some relay for long enough to expect an answer.
    pub fn has_tried(&self, now: Time) -> bool {
        self.sought
            .values()
            .any(|sought| now - sought.since > params().suspect_after + sought.patience)
    }

    /// Whether it hears from any relay.
    pub fn hears(&self, now: Time) -> bool {
        self.open.values().any(|link| link.is_alive(now))
    }

    /// The call's best members, whether or not they answer here, but for those that are draining.
    pub fn listed(&self) -> impl Iterator<Item = RelayId> {
        self.ranking.best.iter().copied().filter(|&relay| !self.is_draining(relay))
    }

    pub fn is_draining(&self, relay: RelayId) -> bool {
        self.met.get(&relay).is_some_and(|member| member.draining)
    }

    /// Whether some relay that has just been dialled may yet answer.
    pub fn is_settling(&self, now: Time) -> bool {
        let mut fresh = self.sought.iter().filter(|(_, it)| now - it.since < params().dial_timeout);
        fresh.any(|(&relay, _)| !self.is_alive(now, relay))
    }

    /// Whether each relay that is sought has said all that it says first, or has had `timeout` to.
    pub fn have_answered(&self, now: Time, timeout: Option<TimeDelta>) -> bool {
        self.sought.iter().all(|(&relay, sought)| {
            self.with(relay).any(|(_, link)| link.region.is_some())
                || timeout.is_some_and(|timeout| now - sought.since >= timeout)
        })
    }

    /// The listed members that are missing or draining.
    pub fn lost(&self, now: Time) -> Vec<RelayId> {
        let is_lost = |&relay: &RelayId| self.is_missing(now, relay) || self.is_draining(relay);
        self.ranking.best.iter().copied().filter(is_lost).collect()
    }

    /// The link that was dialled to a relay.
    pub fn to(&self, relay: RelayId) -> Option<ConnId> {
        self.with(relay).find(|(_, link)| link.dialled).map(|(conn, _)| conn)
    }

    pub fn dialled(&self, relay: RelayId) -> Option<&Link> {
        self.with(relay).map(|(_, link)| link).find(|link| link.dialled)
    }

    /// The links of the living relays that pull from this one.
    pub fn children(&self, now: Time) -> impl Iterator<Item = (ConnId, &Link)> {
        let all = self.open.iter().map(|(&conn, link)| (conn, link));
        all.filter(move |(_, link)| link.is_child() && link.is_alive(now))
    }

    pub fn meet(&mut self, member: &Member) {
        if self.met.get(&member.id) != Some(member) {
            self.met.insert(member.id, member.clone());
        }
    }

    /// The call's best members, as far as it takes to have `width` that may be of use.
    pub fn best(&mut self, call: &CallName, width: usize, cx: &Context<'_>) -> Vec<RelayId> {
        if !Arc::ptr_eq(&self.ranking.members, &cx.shard.members) {
            let members = cx.shard.members.clone();
            let best = placement::rank(call, &members, MAX_WIDTH);
            let best = best.into_iter().map(|member| member.id).collect();
            self.ranking = Ranking { members, best, ..Ranking::default() };
        }
        self.enough(cx.now, self.ranking.best.iter().copied(), width)
    }

    /// The best relays within one region, from the list that [`Self::best`] last used. Those deep in
    /// its tree are left out, since they send their loads unasked.
    pub fn best_in(
        &mut self,
        now: Time,
        call: &CallName,
        region: &str,
        width: usize,
    ) -> Vec<RelayId> {
        let Ranking { members, regional, .. } = &mut self.ranking;
        regional.entry(region.to_owned()).or_insert_with(|| {
            let best = placement::rank_from(region, call, members, members.len()).into_iter();
            best.filter(|member| member.region == region).map(|member| member.id).collect()
        });
        let mut best = self.enough(now, self.ranking.regional[region].iter().copied(), width);
        best.retain(|&relay| !self.with(relay).any(|(_, link)| link.has_been_quiet));
        best.truncate(MAX_WIDTH);
        best
    }

    fn enough(
        &self,
        now: Time,
        ranked: impl Iterator<Item = RelayId>,
        width: usize,
    ) -> Vec<RelayId> {
        let mut found = 0;
        let wanted = ranked.take_while(|&relay| {
            let more = found < width;
            found += usize::from(!self.is_draining(relay) && !self.is_missing(now, relay));
            more
        });
        wanted.collect()
    }

    /// Dials the relays that are `wanted`, and hangs up on the others that it had dialled.
    pub fn seek(
        &mut self,
        call: &CallName,
        wanted: &[RelayId],
        Search { asks_far, witnesses, homes: (homes, waits) }: Search<'_>,
        cx: &mut Context<'_>,
    ) {
        let Ranking { members, far, .. } = &mut self.ranking;
        let informants = || far::informants(call, &cx.shard.config.member, members);
        let far = if asks_far { far.get_or_insert_with(informants).clone() } else { Vec::new() };
        self.sought.retain(|relay, _| wanted.contains(relay));
        for link in self.open.values_mut() {
            link.patience = cx.shard.peers.patience(cx.now, link.relay);
        }
        let outlived = self.outlived(cx.now);
        self.open.retain(|&conn, link| {
            let is_dead = link.is_dead(cx.now) || outlived.contains(&conn);
            let is_needed = [wanted, &far, &witnesses].iter().any(|it| it.contains(&link.relay));
            let keep = !is_dead && (!link.dialled || is_needed);
            if !keep {
                self.by_relay.remove(&(link.relay, conn));
                cx.close(conn);
            }
            keep
        });
        let (me, by_relay) = (cx.shard.id(), &self.by_relay);
        self.met
            .retain(|id, _| by_relay.range(all_of(*id)).next().is_some() || wanted.contains(id));
        let is_fed_by =
            |home| self.dialled(home).is_some_and(|it| it.flows() && it.is_alive(cx.now));
        let is_starved = homes.is_some_and(|it| !it.relays().any(is_fed_by));
        for &relay in wanted.iter().filter(|&&relay| relay != me) {
            let linked = self.to(relay).is_some();
            let patience = cx.shard.peers.patience(cx.now, relay);
            let others = homes.filter(|it| !it.include(me));
            let rank = others.and_then(|it| it.relays().position(|home| home == relay));
            let turn = rank.map_or(cx.now, |rank| cx.now + waits[rank]);
            let new = Sought { since: cx.now, turn, dialled: None, patience };
            let sought = self.sought.entry(relay).or_insert(new);
            sought.patience = patience;
            if linked || sought.dialled.is_some_and(|at| cx.now - at < params().dial_timeout * 2.0)
            {
                continue;
            }
            if cx.now < sought.turn {
                sought.since = cx.now;
            } else if cx.shard.peers.may_dial(cx.now, relay, rank.is_some() && is_starved) {
                self.dial(call, relay, cx);
            } else if cx.shard.peers.is_heard(cx.now, relay) {
                // A relay that answers other calls is not missing while this one waits for its turn.
                sought.since = cx.now;
            }
        }
        self.asked_far_at = asks_far.then(|| self.ask(call, &far, self.asked_far_at, cx));
        self.asked_witnesses_at = (!witnesses.is_empty())
            .then(|| self.ask(call, &witnesses, self.asked_witnesses_at, cx));
    }

    /// Dials those of the `relays` that it has no link to, unless it has lately. Returns when it last did.
    fn ask(
        &mut self,
        call: &CallName,
        relays: &[RelayId],
        asked_at: Option<Time>,
        cx: &mut Context<'_>,
    ) -> Time {
        if let Some(at) = asked_at.filter(|&at| cx.now - at < params().suspect_after) {
            return at;
        }
        for &relay in relays {
            if self.to(relay).is_none() {
                self.dial(call, relay, cx);
            }
        }
        cx.now
    }

    pub fn asks_far(&self) -> bool {
        self.asked_far_at.is_some()
    }

    /// The round trip to a relay, if that is alive and in another region.
    pub fn far_rtt(&self, now: Time, relay: RelayId) -> Option<TimeDelta> {
        let link =
            self.dialled(relay).filter(|it| it.distance == Distance::Far && it.is_alive(now))?;
        // The handshake took one, and the greeting another.
        Some((link.first_heard? - link.since) * 0.5)
    }

    /// The silent links to relays that have since linked anew. Those have restarted, and know nothing
    /// of what is pulled on the old.
    fn outlived(&self, now: Time) -> Vec<ConnId> {
        let has_successor = |old: &Link, heard: Time| {
            self.with(old.relay).any(|(_, new)| new.since > heard && new.is_alive(now))
        };
        let silent = self.open.iter().filter(|(_, link)| !link.is_alive(now));
        let outlived = silent.filter(|(_, it)| it.heard.is_some_and(|at| has_successor(it, at)));
        outlived.map(|(&conn, _)| conn).collect()
    }

    fn dial(&mut self, call: &CallName, relay: RelayId, cx: &mut Context<'_>) {
        let listed = cx.shard.members.iter().find(|it| it.id == relay && !it.ports.is_empty());
        let met = self.met.get(&relay);
        // A relay that is talking knows its address best. One that is not may have a new one.
        let member = if self.is_alive(cx.now, relay) { met.or(listed) } else { listed.or(met) };
        let Some(member) = member else { return };
        let conn =
            cx.net.dial_endpoint(&member.peer_endpoint(placement::router_shard(call, member)));
        let mut link = Link::new(cx.now, relay, true);
        link.greet(call, conn, cx);
        cx.shard.peers.on_dial(cx.now, relay, conn);
        cx.shard.dialled.push((conn, call.clone()));
        self.add(conn, link);
        self.sought.entry(relay).and_modify(|sought| sought.dialled = Some(cx.now));
    }
}

fn all_of(relay: RelayId) -> RangeInclusive<(RelayId, ConnId)> {
    (relay, ConnId(0))..=(relay, ConnId(u64::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_link_goes_as_soon_as_its_relay_has_linked_anew() {
        let (mut links, now) = (Links::default(), Time(800_000));
        for relay in [0, 1] {
            let link = Link { heard: Some(Time(0)), ..Link::new(Time(0), RelayId(relay), true) };
            links.add(ConnId(relay.into()), link);
        }
        links.add(ConnId(2), Link::new(now, RelayId(1), false));
        assert_eq!(links.outlived(now), [ConnId(1)]);
    }
}
