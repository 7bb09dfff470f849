//! Keeps a router's decisions and the catalog's in step.
//!
//! The catalog is one more party that is briefed, and the one that never forgets. Nobody who is in waits for
//! it: what it says is merged whenever it comes, and what it lacks is written by compare-and-swap.

use std::sync::Arc;

use panorelay_proto::hosts::Hosts;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_store::{Applied, Op, Outcome, RequestId, Revision};

use super::DecisionKeeper;
use super::state::{Exchange, Newcomers};
use crate::context::Context;
use crate::params::room::params;
use crate::room_store::{self, Asker, hosts_key, state_key};
use crate::router::call::Call;

impl DecisionKeeper {
    /// Reads or writes the room, if that is due. Most routers never do, since the ingest briefs them.
    pub fn tend_stored(&mut self, call: &Call, newcomers: Newcomers, cx: &mut Context<'_>) {
        let ends_run = self.stored.is_behind && self.awaits_next_take(cx.now);
        // The ingest does not know of those who wait here for the camera, and they keep the run going.
        let keeps_run = !call.is_live(cx.now)
            && self.decisions.has_any()
            && self.is_active(call, newcomers, cx.now);
        let untied =
            call.sources.values().filter(|it| it.untied_take().is_some() || it.is_held_back);
        let untied_since = untied.map(|source| source.since).max();
        let hosts = self.hosts_to_store(call, cx);
        let changes_hosts = hosts.as_ref() != self.stored_hosts();
        let is_concerned = ends_run
            || changes_hosts
            || untied_since.is_some()
            || keeps_run
            || call.is_ingest(cx)
            || self.is_directed(call, cx.now)
            || self.lacks_home(call, newcomers, cx);
        if self.stored.under_way.is_some() || !is_concerned {
            return;
        }
        let is_due = |last: Option<Time>, interval| last.is_none_or(|at| cx.now - at >= interval);
        // While a relay is not heard, the catalog may bring what a guide has decided beyond the cut.
        let is_urgent = self.stored.has_answered == Some(false) || call.links.misses_any();
        let interval = if is_urgent { params().census_interval } else { params().save_interval };
        let marks = self.stored.is_behind
            || (!self.decisions.is_empty()
                && self.is_active(call, newcomers, cx.now)
                && is_due(self.stored.marked_at, params().save_interval));
        let unanswered_since = self.runs.unanswered.values().map(|&(since, _)| since).max();
        let is_awaited = self.stored.asked_at < unanswered_since.max(untied_since);
        let has_news = (marks || changes_hosts) && self.hears_catalog();
        if is_awaited || is_due(self.stored.asked_at, interval) || has_news {
            let writes = self.stored.is_behind.then(|| self.decisions.clone());
            // A full catalog refuses every write, and must still be read.
            let has_failed = self.stored.has_answered == Some(false);
            let hosts = if has_failed { self.stored_hosts().cloned() } else { hosts };
            self.ask_catalog(call, Exchange { writes, marks, hosts }, cx);
        }
    }

    fn ask_catalog(&mut self, call: &Call, exchange: Exchange, cx: &mut Context<'_>) {
        let (name, mut then) = (call.name.as_str(), Vec::new());
        if let Some(decisions) = &exchange.writes {
            then = room_store::puts(name, decisions, &self.stored.decisions);
        }
        if exchange.marks {
            then.extend(room_store::marks(name));
        }
        if exchange.hosts.as_ref() != self.stored_hosts() {
            then.push(room_store::put_hosts(name, exchange.hosts.as_ref()));
        }
        // Both keys are compared, so either an order finds a take's hosts or those find the order.
        let unchanged =
            vec![(state_key(name), self.stored.revision), (hosts_key(name), self.hosts_revision())];
        let otherwise = [vec![Op::Get(hosts_key(name))], room_store::gets(name)].concat();
        let op = Op::If { unchanged, then, otherwise };
        let id = cx.shard.catalog.ask(Asker::Router(call.name.clone()), op);
        (self.stored.under_way, self.stored.asked_at) = (Some((id, exchange)), Some(cx.now));
    }

    /// Takes the catalog's reply, or none if it was out of reach.
    pub fn on_stored(
        &mut self,
        call: &mut Call,
        id: RequestId,
        applied: Option<Applied>,
        cx: &mut Context<'_>,
    ) {
        let under_way = self.stored.under_way.take_if(|(asked, _)| *asked == id);
        let Some((_, Exchange { writes, marks, hosts })) = under_way else { return };
        (self.stored.has_answered, self.stored.answers) =
            (Some(applied.is_some()), self.stored.asked_at);
        let Some(Applied { revision, outcomes, .. }) = applied else { return };
        self.stored.is_informed = true;
        if let [Outcome::Otherwise(found)] = &outcomes[..]
            && let [hosts, room @ ..] = &found[..]
        {
            self.stored.hosts = Some(room_store::read_hosts(hosts));
            let (decisions, revision) = room_store::read(room);
            self.on_decisions(call, None, &decisions, cx);
            (self.stored.decisions, self.stored.revision) = (Arc::new(decisions), revision);
        } else {
            let revision_of_hosts = match &hosts {
                _ if hosts.as_ref() == self.stored_hosts() => self.hosts_revision(),
                None => Revision::ABSENT,
                Some(_) => revision,
            };
            self.stored.hosts = Some((hosts, revision_of_hosts));
            self.stored.marked_at =
                if marks { self.stored.asked_at } else { self.stored.marked_at };
            if let Some(written) = writes {
                (self.stored.decisions, self.stored.revision) = (written, revision);
            }
        }
        let stored = &self.stored.decisions;
        self.stored.is_behind = !self.decisions.essence().iter().all(|part| stored.includes(part));
    }

    /// The hosts that the catalog was last seen to hold.
    pub(super) fn stored_hosts(&self) -> Option<&Hosts> {
        self.stored.hosts.as_ref()?.0.as_ref()
    }

    fn hosts_revision(&self) -> Revision {
        self.stored.hosts.as_ref().map_or(Revision::ABSENT, |&(_, revision)| revision)
    }

    /// Goes by this node's copy of the calls, unless the catalog answers soon. The copy may lag behind an opening.
    pub fn recall_kept(&mut self, call: &mut Call, cx: &mut Context<'_>) {
        if self.decisions.is_ended() {
            self.recall_opening(call, cx);
        }
        if self.stored.is_informed || self.stored.doubted_until > Some(cx.now) {
            return;
        }
        let Some(kept) = cx.shard.config.authority.kept_decisions(&call.name) else { return };
        if kept.is_locked() || kept.is_ended() {
            if cx.now - *self.stored.kept_since.get_or_insert(cx.now) < params().briefing_timeout {
                return;
            }
            self.on_decisions(call, None, &kept, cx);
        }
        self.stored.is_informed = true;
    }

    /// For how much longer a guide's lock may stand of which only the catalog could tell.
    pub(super) fn doubt_time(&self, now: Time) -> Option<TimeDelta> {
        let until = self.stored.doubted_until.filter(|&it| now < it && !self.stored.is_informed);
        until.map(|it| it - now)
    }

    /// Takes on another relay's doubt about that, unless the catalog has answered here.
    pub(super) fn share_doubt(&mut self, until: Time) {
        if self.stored.hosts.is_none() && self.stored.doubted_until.is_none() {
            (self.stored.doubted_until, self.stored.is_informed) = (Some(until), false);
        }
    }

    /// Takes in a later opening from that copy. No link may bring one to a relay that remembers the end before it.
    pub(super) fn recall_opening(&mut self, call: &mut Call, cx: &mut Context<'_>) {
        let kept = cx.shard.config.authority.kept_decisions(&call.name);
        let opened_ms = self.decisions.run().opened_ms();
        if let Some(kept) = kept.filter(|it| it.run().opened_ms() > opened_ms) {
            self.adopt(call, None, &kept, cx);
        }
    }

    /// Whether a newcomer must wait, because all running relays may have forgotten what keeps it out.
    /// So it must while the take may not be served.
    pub fn doubts(&self, call: &Call, passes_lock: bool) -> bool {
        let may_have_forgotten =
            !self.stored.is_informed && (!passes_lock || self.stored.kept_since.is_some());
        may_have_forgotten || (call.homes.is_some() && !call.is_cleared)
    }

    /// Since when the catalog must have been read for a camera that comes now to an ended call. A camera that is not
    /// answered dials again and again, so its connections share one wait.
    pub fn recheck_end(&mut self, now: Time) -> Option<Time> {
        self.stored.rechecked_at.take_if(|at| now - *at >= params().briefing_timeout);
        self.decisions.is_ended().then(|| *self.stored.rechecked_at.get_or_insert(now))
    }

    /// Whether the end that it knows of may have been undone before then, without its knowledge. An opening goes
    /// only along the links that there are, and to the catalog.
    pub fn may_lack_opening(&self, since: Time, now: Time) -> bool {
        self.decisions.is_ended()
            && self.stored.answers < Some(since)
            && now - since < params().briefing_timeout * 0.5
    }

    /// Whether the call is known to be still ended. Either the catalog has answered a request that was made since
    /// then, or this node's copy has the end and it hears other relays, which would have told it of an opening.
    pub fn is_end_upheld(&self, call: &Call, since: Time, cx: &Context<'_>) -> bool {
        let kept = || cx.shard.config.authority.kept_decisions(&call.name);
        let is_in_touch = call.links.hears(cx.now) || cx.shard.members.len() == 1;
        (self.hears_catalog() && self.stored.answers >= Some(since))
            || (is_in_touch && kept().is_some_and(|it| it.is_ended()))
    }

    /// Whether the catalog answered the last request.
    pub fn hears_catalog(&self) -> bool {
        self.stored.has_answered == Some(true)
    }

    /// Whether a reply of the catalog is on its way to this router, or its disk has hosts for the catalog.
    pub fn awaits_catalog(&self) -> bool {
        self.stored.under_way.is_some() || self.hosting.kept.is_some()
    }

    /// Whether it has clients, and no home to brief it.
    fn lacks_home(&self, call: &Call, newcomers: Newcomers, cx: &Context<'_>) -> bool {
        let is_asked = !call.shards.is_empty() || newcomers.are_asking;
        !call.hears_home(cx) && (call.has_camera() || (is_asked && !call.links.is_settling(cx.now)))
    }
}
