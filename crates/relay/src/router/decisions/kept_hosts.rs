//! Keeps a take's hosts on this relay's disk for as long as the catalog lacks them.
//!
//! A witness stands in for the catalog, so its word must outlast its restart. It counts only once its disk has the
//! hosts, and its router then stays until it has seen them stored. While the catalog answers, no disk is written.

use panorelay_proto::hosts::Hosts;

use super::DecisionKeeper;
use super::state::Kept;
use super::witnesses::WITNESS_DELAY;
use crate::context::Context;
use crate::router::call::Call;

impl DecisionKeeper {
    /// Has the disk write or erase the hosts, if that is due.
    pub(super) fn tend_kept_hosts(&mut self, call: &Call, cx: &mut Context<'_>) {
        let hosts = &self.hosting.hosts;
        let since = self.hosting.uncleared_since.unwrap_or(cx.now);
        self.hosting.uncleared_since = (hosts.cleared != hosts.relays).then_some(since);
        let has_lost_both = self.stored.has_answered == Some(false) && self.misses_host(call);
        let must_keep = cx.shard.hosts_disk.exists
            && (self.hosting.kept.is_some() || cx.now - since >= WITNESS_DELAY || has_lost_both)
            && self.has_unstored_hosts(call);
        let wanted = must_keep.then(|| Hosts::proposed(hosts.take, hosts.relays.clone()));
        if wanted.as_ref() != self.hosting.kept.as_ref().map(|it| &it.hosts) {
            cx.shard.hosts_disk.unsent.push((call.name.clone(), wanted.clone()));
            self.hosting.kept = wanted.map(|hosts| Kept { hosts, is_synced: false });
        }
    }

    /// Notes that the disk has synced these hosts, and tells the other relays if they are the latest.
    pub fn on_hosts_synced(&mut self, call: &Call, hosts: &Hosts, cx: &mut Context<'_>) {
        if let Some(kept) = self.hosting.kept.as_mut().filter(|it| it.hosts == *hosts) {
            kept.is_synced = true;
            self.spread_hosts(call, cx);
        }
    }

    /// Whether the relay has a disk for the hosts, and that lacks some of them.
    pub(super) fn are_hosts_unsaved(&self, cx: &Context<'_>) -> bool {
        let has_all = |it: &Kept| it.is_synced && it.hosts.covers(&self.hosting.hosts);
        cx.shard.hosts_disk.exists && !self.hosting.kept.as_ref().is_some_and(has_all)
    }
}
