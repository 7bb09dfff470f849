//! Keeps a relay from starting more feeds than it can carry the bases of.
//!
//! Admission keeps room for a viewer only for a moment, and its ticket lasts much longer. So tickets
//! that were collected one by one can all be used at once, and must then not cost others their base.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::context::ShardState;
use crate::admission::params::params;
use crate::params::egress::params as egress_params;

/// Within this time every shard has heard of the feeds that the others have started.
const PROBATION: TimeDelta = TimeDelta::ms(500);

/// The bases that the relay sends, with this shard's as they are now.
fn bases(shard: &ShardState) -> Rate {
    let others = shard.summary.bases.iter().enumerate().filter(|&(it, _)| it != shard.config.shard);
    others.map(|(_, &bases)| bases).sum::<Rate>() + shard.bases
}

/// A call that takes this little of a shard is never held back, so that its viewers can still fail
/// over to a relay that another call has filled.
fn is_small(of_call: Rate, shard: &ShardState) -> bool {
    let member = &shard.config.member;
    of_call * (member.ports.len() as f64) < member.capacity * (1.0 - params().takeover_share)
}

/// Counts one more `base` for the shard and for its call, unless there is no room. Admission never
/// fills a relay so far, even with another lost.
pub(super) fn start(base: Rate, of_call: &mut Rate, shard: &mut ShardState) -> bool {
    let limit = shard.config.member.capacity * params().takeover_share;
    let fits = is_small(*of_call, shard) || bases(shard) + base <= limit;
    if fits {
        *of_call += base;
        shard.bases += base;
    }
    fits
}

/// Stops counting a feed that `started` lately, if shards have together started more than fit.
pub(super) fn stop(
    (now, started): (Time, Time),
    base: Rate,
    of_call: &mut Rate,
    shard: &mut ShardState,
) -> bool {
    let is_excess = now - started < PROBATION
        && bases(shard) > shard.config.member.capacity * egress_params().paced_share
        && !is_small(*of_call, shard);
    if is_excess {
        *of_call -= base;
        shard.bases -= base;
    }
    is_excess
}
