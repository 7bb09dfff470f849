//! Divides a relay's egress among its shards: what each may send on average, and at any moment.

use panorelay_proto::units::Rate;

use super::copying::Grant;
use super::egress::{MaxLevel, Usage};
use crate::params::egress::params;

/// What one shard may send.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Budget {
    /// To its viewers, on average.
    pub viewers: Rate,
    /// In all, at any moment.
    pub pace: Rate,
    /// The part of that which it lends the recorder while no base queues.
    pub lent: Rate,
    /// By how much the recorder slows down when one does.
    pub recalled: Rate,
}

impl Budget {
    /// One that has `rate` all to itself.
    pub fn of(rate: Rate) -> Self {
        Self { viewers: rate, pace: rate, ..Self::default() }
    }
}

/// Each shard's budget, given what the relay has `for_viewers` on average, and its `pace` in all.
pub(super) fn divide(
    shards: &[Usage],
    max_level: MaxLevel,
    for_viewers: Rate,
    pace: Rate,
    copies: &Grant,
) -> Vec<Budget> {
    let means = divide_among_viewers(shards, max_level, for_viewers);
    let needs = shards.iter().zip(&means).map(|(shard, &mean)| need(shard, max_level, mean));
    let paces = divide_pace(shards, needs.collect(), pace);
    let budget = |(viewers, own): (Rate, Rate)| Budget {
        viewers,
        pace: own,
        lent: copies.lent * (own / pace),
        recalled: copies.yielding * (own / pace),
    };
    means.into_iter().zip(paces).map(budget).collect()
}

/// Gives every viewer of the relay the same, whatever its shard, and spreads what is left.
fn divide_among_viewers(shards: &[Usage], max_level: MaxLevel, total: Rate) -> Vec<Rate> {
    let level = water_level(shards.iter().map(|it| (it.demand, it.viewers)), total);
    let share = |shard: &Usage| shard.demand.min(level * shard.viewers.into());
    let left = (total - shards.iter().map(share).sum()).max(Rate::ZERO);
    // The busy need room for their bursts, and the idle for whatever comes next.
    let idle = total * (params().idle_shard_weight / shards.len() as f64);
    let weight = |shard: &Usage| share(shard) + shard.trunks_under(max_level) + idle;
    let weights = divisor(shards.iter().map(weight));
    shards.iter().map(|shard| share(shard) + left * (weight(shard) / weights)).collect()
}

/// What a shard has to send if its viewers get `mean`. Whatever else the relay has promised, the
/// bases go, and those that may be handed to it.
fn need(shard: &Usage, max_level: MaxLevel, mean: Rate) -> Rate {
    let handover = shard.handovers.values().copied().max().unwrap_or_default();
    mean.max(shard.claims + handover) + shard.trunks_under(max_level)
}

/// Divides `pace` in proportion to the shards' `needs`, once those that are behind have gained.
fn divide_pace(shards: &[Usage], mut needs: Vec<Rate>, pace: Rate) -> Vec<Rate> {
    let is_calm = !shards.iter().any(|shard| shard.behind);
    let least =
        if is_calm { pace * (params().idle_shard_share / shards.len() as f64) } else { Rate::ZERO };
    favour_those_behind(shards, &mut needs, pace);
    let scale = pace / divisor(needs.iter().copied());
    needs.into_iter().map(|need| least.max(need * scale)).collect()
}

/// Raises the needs of the shards that are behind. They send only bases, and so divide what they
/// gain by those alone.
fn favour_those_behind(shards: &[Usage], needs: &mut [Rate], pace: Rate) {
    let urged = |need: Rate| (need * params().behind_shard_weight).max(pace);
    let bases = |shard: &Usage| urged(shard.claims + shard.trunks_under(MaxLevel::Base));
    let behind: Vec<_> = shards.iter().zip(needs).filter(|(shard, _)| shard.behind).collect();
    let together: Rate = behind.iter().map(|(_, need)| urged(**need)).sum();
    let gain = together / divisor(behind.iter().map(|(shard, _)| bases(shard)));
    for (shard, need) in behind {
        *need = bases(shard) * gain;
    }
}

/// A sum that is safe to divide by.
fn divisor(rates: impl Iterator<Item = Rate>) -> Rate {
    rates.sum::<Rate>().max(Rate(1))
}

/// The cap on each viewer under which all fit `budget`, given groups' demands and sizes. If all
/// fit uncapped, it is the greatest demand and an equal share of the surplus.
pub(super) fn water_level(groups: impl Iterator<Item = (Rate, u32)>, budget: Rate) -> Rate {
    let each = |(demand, heads): (Rate, u32)| (Rate(demand.0 / i64::from(heads)), i64::from(heads));
    let mut groups: Vec<_> = groups.filter(|&(_, heads)| heads > 0).map(each).collect();
    groups.sort_unstable();
    let all: i64 = groups.iter().map(|&(_, heads)| heads).sum();
    let (mut left, mut unserved) = (budget.0.max(0), all);
    for &(demand, heads) in &groups {
        if demand.0 * unserved > left {
            return Rate(left / unserved);
        }
        (left, unserved) = (left - demand.0 * heads, unserved - heads);
    }
    groups.last().map_or(Rate::ZERO, |&(demand, _)| demand) + Rate(left / all.max(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_modest_get_their_fill_and_the_rest_share_equally() {
        let demands = || [2.0, 20.0, 4.0, 25.0].into_iter().map(|mbps| (Rate::mbps(mbps), 1));
        assert_eq!(water_level(demands(), Rate::mbps(26.0)), Rate::mbps(10.0));
        assert_eq!(water_level(demands(), Rate::mbps(4.0)), Rate::mbps(1.0));
        assert_eq!(water_level(demands(), Rate::mbps(91.0)), Rate::mbps(35.0));
        assert_eq!(water_level(demands(), Rate::mbps(-5.0)), Rate::ZERO);
    }
}
