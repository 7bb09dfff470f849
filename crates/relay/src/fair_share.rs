//! Max-min fair shares of a bitrate, by water-filling.

use panorelay_proto::units::Rate;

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
