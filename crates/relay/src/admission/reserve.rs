//! The worst failure that admission prepares for: that of the largest relay, or of the largest zone of
//! a region that has several.

use std::collections::BTreeMap;

use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::units::Rate;

use super::params::params;

/// The share of each living relay's egress that may be committed, by the arguments of [`surviving_share`].
pub fn threshold(members: &[Member], region: &str, dead: &[RelayId]) -> f64 {
    params().committed_share * surviving_share(members, region, dead)
}

/// The share of the living relays' capacity that the worst failure would leave to the viewers of a
/// `region`, given the members that are known to be `dead`.
pub fn surviving_share(members: &[Member], region: &str, dead: &[RelayId]) -> f64 {
    let living = members.iter().filter(|it| !it.draining && !dead.contains(&it.id));
    let mut zones = BTreeMap::<&str, Rate>::new();
    if living.clone().any(|it| !it.zone.is_empty()) {
        for member in living.clone().filter(|it| it.is_in(region)) {
            *zones.entry(&member.zone).or_default() += member.capacity;
        }
    }
    without_largest(living.map(|it| it.capacity)).min(without_largest(zones.values().copied()))
}

fn without_largest(capacities: impl Iterator<Item = Rate> + Clone) -> f64 {
    let all = capacities.clone().sum::<Rate>();
    let rest = all - capacities.max().unwrap_or_default();
    // One that is alone has no failure to prepare for.
    if rest > Rate::ZERO { rest / all } else { 1.0 }
}

/// The most that one failure would hand to `this` relay, given what the death of each edge would, and
/// the edge with the largest part in it. The edges of another zone may all fail together.
pub(crate) fn worst_failure(
    handovers: impl Iterator<Item = (RelayId, f64)>,
    this: &Member,
    members: &[Member],
) -> Option<(RelayId, f64)> {
    let mut failures = BTreeMap::<_, (f64, (RelayId, f64))>::new();
    for (edge, amount) in handovers {
        let member = members.iter().find(|it| it.id == edge);
        let zone = member.filter(|it| it.shares_region_with(this) && !it.shares_zone_with(this));
        let domain = zone.map(|it| &it.zone).ok_or(edge);
        let (total, largest) = failures.entry(domain).or_insert((0.0, (edge, amount)));
        *total += amount;
        if amount > largest.1 {
            *largest = (edge, amount);
        }
    }
    let (total, (edge, _)) = failures.into_values().max_by(|a, b| a.0.total_cmp(&b.0))?;
    Some((edge, total))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Equal relays, dealt out in turn to so many zones.
    fn members(count: u32, zones: u32) -> Vec<Member> {
        let member = |id: u32| Member {
            zone: (id % zones).to_string(),
            ..Member::new(RelayId(id), [10, 0, 0, 1].into(), vec![1], Rate::mbps(450.0))
        };
        (0..count).map(member).collect()
    }

    #[test]
    fn room_is_kept_for_the_next_failure_too() {
        let threshold = |dead: &[RelayId]| threshold(&members(3, 1), "", dead);
        assert!((threshold(&[]) - params().committed_share * 2.0 / 3.0).abs() < 1e-9);
        assert_eq!(threshold(&[RelayId(0)]), params().committed_share / 2.0);
        assert_eq!(threshold(&[RelayId(0), RelayId(1)]), params().committed_share);
    }

    #[test]
    fn room_is_kept_for_the_largest_zone_if_there_are_several() {
        let shares = [1, 2, 4].map(|zones| surviving_share(&members(8, zones), "", &[]));
        assert_eq!(shares, [0.875, 0.5, 0.75]);
        assert_eq!(surviving_share(&members(8, 2), "", &[0, 2, 4, 6].map(RelayId)), 0.75);
    }

    #[test]
    fn the_edges_of_another_zone_fail_together() {
        let worst = |zones| {
            let (members, handovers) = (members(6, zones), [(1, 2.0), (2, 4.0), (4, 3.0)]);
            let handovers = handovers.into_iter().map(|(edge, amount)| (RelayId(edge), amount));
            worst_failure(handovers, &members[0], &members)
        };
        assert_eq!([worst(1), worst(3)], [Some((RelayId(2), 4.0)), Some((RelayId(4), 5.0))]);
    }
}
