//! Keeps the feeds of a relay within the egress that their bases need.
//!
//! Feeds with a lease take at most `overfull_share` of it, which is more than admission and one failure
//! give a relay. So whatever else is being fed, a standby with a lease finds room when it takes over.

use std::cmp::Reverse;

use panorelay_proto::machine::ConnId;
use panorelay_proto::units::{Rate, Time};

use crate::admission::params::params;
use crate::context::ShardState;
use crate::egress::Feeds;
use crate::params::egress::params as egress_params;
use crate::params::session::params as session_params;

/// A feed that is being sent.
pub(crate) struct RunningFeed {
    pub conn: ConnId,
    pub base: Rate,
    pub started: Time,
    pub has_lease: bool,
    /// When it lost a lease, if it has had one.
    pub lost_at: Option<Time>,
}

/// The feeds of the whole relay, with this shard's as they are now.
fn of_relay(shard: &ShardState) -> Feeds {
    let others = shard.summary.feeds.iter().enumerate().filter(|&(it, _)| it != shard.config.shard);
    others.fold(shard.feeds, |sum, (_, it)| Feeds {
        bases: sum.bases + it.bases,
        leased_bases: sum.leased_bases + it.leased_bases,
        leases: sum.leases + it.leases,
    })
}

fn share(shard: &ShardState, share: f64) -> Rate {
    shard.config.member.capacity * share
}

/// A call that takes this little of a shard is never held back, so that its viewers can still fail
/// over to a relay that another call has filled.
pub(crate) fn is_small(of_call: Rate, shard: &ShardState) -> bool {
    of_call * (shard.config.member.ports.len() as f64) < share(shard, 1.0 - params().takeover_share)
}

/// Counts one more `base` for the shard and for its call, unless there is no room. To a feed that
/// has a lease, what those without one take is room too.
pub(crate) fn start(
    has_lease: bool,
    base: Rate,
    of_call: &mut Rate,
    shard: &mut ShardState,
) -> bool {
    let feeds = of_relay(shard);
    let taken = if has_lease { feeds.leased_bases } else { feeds.bases };
    let fits = taken + base <= share(shard, params().takeover_share) || is_small(*of_call, shard);
    if fits {
        *of_call += base;
        shard.feeds.bases += base;
        shard.feeds.leased_bases += if has_lease { base } else { Rate::ZERO };
    }
    fits
}

/// This shard's part of the room that admission would still give away.
pub(crate) fn unleased(shard: &ShardState) -> Rate {
    let room = share(shard, shard.threshold()) - of_relay(shard).leases;
    room * (shard.config.member.ports.len() as f64).recip()
}

/// Whether any feed may have to lose its lease or stop.
pub(crate) fn is_overfull(shard: &ShardState) -> bool {
    of_relay(shard).bases > share(shard, params().overfull_share)
}

/// The feeds that have just started beyond the share for leases, and go on without theirs.
pub(crate) fn beyond_leases(now: Time, feeds: &[RunningFeed], shard: &ShardState) -> Vec<ConnId> {
    let is_new = |it: &&RunningFeed| now - it.started < session_params().report_timeout;
    let mut new: Vec<_> = feeds.iter().filter(|it| it.has_lease).filter(is_new).collect();
    new.sort_by_key(|it| (Reverse(it.started), it.conn));
    first_for(of_relay(shard).leased_bases - share(shard, params().overfull_share), new)
}

/// The feeds that must stop since the relay cannot send all bases: this shard's part of those without
/// a lease, and first those that have been without one for longest.
pub(crate) fn beyond_egress(feeds: &[RunningFeed], shard: &ShardState) -> Vec<ConnId> {
    let (all, own) = (of_relay(shard), shard.feeds);
    let mut unleased: Vec<_> = feeds.iter().filter(|it| !it.has_lease).collect();
    if unleased.is_empty() || all.bases <= share(shard, egress_params().paced_share) {
        return Vec::new();
    }
    unleased.sort_by_key(|it| (it.lost_at, Reverse(it.started), it.conn));
    let here: Rate = unleased.iter().map(|it| it.base).sum();
    let elsewhere = (all.bases - all.leased_bases) - (own.bases - own.leased_bases);
    let excess = all.bases - share(shard, params().takeover_share);
    first_for(excess * (here / (here + elsewhere.max(Rate::ZERO)).max(Rate(1))), unleased)
}

/// The first of these feeds, as many as it takes to make up an `excess`.
fn first_for(mut excess: Rate, feeds: Vec<&RunningFeed>) -> Vec<ConnId> {
    let is_needed = |feed: &&RunningFeed| {
        excess -= feed.base;
        excess + feed.base > Rate::ZERO
    };
    feeds.into_iter().take_while(is_needed).map(|feed| feed.conn).collect()
}
