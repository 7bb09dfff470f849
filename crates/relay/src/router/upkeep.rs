//! Keeps a router's links, and what flows on them, in line with what it knows.
//!
//! Nothing here remembers how things came to be. Each time, it works out what should be so from
//! the homes, the members and each shard's viewers, and changes what is not.

use panorelay_proto::member::RelayId;
use panorelay_proto::placement;
use panorelay_proto::units::TimeDelta;

use super::CallRouter;
use super::admissions::DIRECTORY_WIDTH;
use super::links::Search;
use super::tree::quiet;
use crate::context::Context;
use crate::egress::Usage;
use crate::params::peers::params;

impl CallRouter {
    /// Does the slow, regular work, and adds its trunks to the shard's usage.
    pub(crate) fn tick(&mut self, usage: &mut Usage, cx: &mut Context<'_>) {
        let call = &mut self.call;
        usage.has_live_peer |= call.links.hears(cx.now);
        usage.has_unreachable_peer |= call.links.has_tried(cx.now);
        for child in call.links.report_silence(&call.name, cx) {
            quiet::report_silent_child(&mut call.links, child, cx);
        }
        self.keeper.tie_takes(call, cx);
        let mut homes = call.homes.iter().flat_map(|homes| homes.relays());
        let is_apart = homes.any(|home| call.links.is_missing(cx.now, home));
        for (&conn, source) in &mut call.sources {
            source.credentials.set_pass_on(is_apart && self.keeper.decisions.has_any());
            source.tick(&call.name, conn, &self.keeper.decisions, &call.links.lost(cx.now), cx);
        }
        for (&conn, link) in &mut call.links.open {
            link.review_token(&call.name, conn, cx);
            cx.shard.peers.count_packets(cx.now, link.relay, link.counts.take());
        }
        self.reach.report_partition(call, cx);
        self.reach.report_missing_homes(call, cx);
        self.forwarder.tap.tick(cx.now);
        self.forwarder.fanout.tick(cx.now, cx.shard.is_contended());
        self.admit_overdue_cameras(cx);
        self.keeper.tend_run(&mut self.call, cx);
        self.begin_naming(false, cx);
        self.reconcile(cx);
        self.forwarder.give_tiles(&self.call, cx);
        self.tree.tick(&mut self.call, cx);
        self.room.tick(&mut self.call, &self.tree.parents, &self.keeper.decisions, cx);
        self.tend_posts(cx);
        self.tend_admissions(cx);
        self.keeper.note_use(&self.call, self.is_unused(cx.now), cx);
        self.tend_decisions(cx);
        self.keeper.repeat_clock(&self.call, &self.room.everyone, cx);
        self.call.cache.iter_mut().for_each(|cache| cache.tick(cx.now));
        self.count_usage(usage, cx);
    }

    pub(crate) fn reconcile(&mut self, cx: &mut Context<'_>) {
        // A track that starts now starts from the cache, which already has the fresh units.
        self.forwarder.flush(&mut self.call, cx);
        self.call.links.reconcile_at = None;
        self.tree.review(&self.call, cx);
        let wanted = self.wanted(cx);
        let asks_far = self.asks_other_regions(cx);
        let witnesses = self.keeper.whom_to_ask(&self.call, cx);
        let lot = placement::lot(&self.call.name, cx.shard.id());
        let waits = self.admissions.manners.waits_to_dial(lot, cx.shard.members.len());
        let search = Search { asks_far, witnesses, homes: (self.call.homes.as_deref(), waits) };
        self.call.links.seek(&self.call.name, &wanted, search, cx);
        self.tend_briefings(cx);
        self.send_loads(cx);
        self.tree.update_flows(&mut self.call, &mut self.forwarder, cx);
    }

    /// Whether viewers wait for a camera of which the call's best members know nothing.
    fn asks_other_regions(&self, cx: &Context<'_>) -> bool {
        let is_awaited = !self.call.shards.is_empty()
            || self.admissions.is_kept_waiting(cx.now)
            || (self.call.links.asks_far() && self.admissions.is_busy(cx.now));
        is_awaited && self.call.homes.as_ref().is_none_or(|homes| homes.ended)
    }

    /// The relays to have dialled: its parents, the homes, and as many of the call's best members as it takes
    /// to be found, to find the homes, or to assign viewers.
    fn wanted(&mut self, cx: &Context<'_>) -> Vec<RelayId> {
        let has_subscribers = !self.call.shards.is_empty();
        let seeks_call = has_subscribers || self.keeper.has_owner(cx.now);
        if self.call.sources.is_empty() && !seeks_call && !self.admissions.is_busy(cx.now) {
            return self.tree.parents.relays().collect();
        }
        let mut wanted: Vec<_> = self.call.homes.iter().flat_map(|homes| homes.relays()).collect();
        let frame =
            self.call.homes.as_ref().map_or(TimeDelta::ZERO, |homes| homes.take.frame_interval());
        // A relay deep in a tree leaves the search to those above it, which pass on what they find.
        let stalled = has_subscribers
            && cx.now - self.call.advanced
                > params().load_interval + frame + self.call.links.patience()
            && !self.call.links.open.values().any(|link| link.dialled && link.is_quiet());
        let missing = wanted.iter().any(|&home| self.call.links.is_missing(cx.now, home));
        let width = if self.call.is_home(cx) {
            DIRECTORY_WIDTH
        } else if seeks_call && self.call.homes.is_none() {
            // Its viewers wait, and the best two may be the ones that they have just lost.
            DIRECTORY_WIDTH + 1
        } else if stalled || missing || self.admissions.is_kept_waiting(cx.now) {
            DIRECTORY_WIDTH
        } else if wanted.is_empty() {
            DIRECTORY_WIDTH - 1
        } else {
            0
        };
        wanted.extend(self.call.links.best(&self.call.name, width, cx));
        wanted.extend(self.tree.parents.relays());
        wanted.extend(self.admission_peers(cx));
        // Hanging up on a silent relay and dialling it again would begin the wait for its briefing anew.
        if self.keeper.clock.is_none() {
            wanted
                .extend(self.call.links.listed().filter(|&relay| self.call.links.is_sought(relay)));
        }
        wanted
    }
}
