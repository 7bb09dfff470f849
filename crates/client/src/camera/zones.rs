//! Keeps a camera's two homes in two zones, so that one zone's loss takes neither the call nor its
//! recording.

use std::collections::BTreeMap;

use panorelay_proto::member::RelayId;

/// The zone of each candidate in the camera's region.
#[derive(Debug, Default)]
pub(super) struct Zones(BTreeMap<RelayId, usize>);

impl Zones {
    pub fn new(zones: impl IntoIterator<Item = (RelayId, usize)>) -> Self {
        Self(zones.into_iter().collect())
    }

    /// Whether a relay is in the camera's region.
    pub fn is_near(&self, relay: RelayId) -> bool {
        self.0.contains_key(&relay)
    }

    /// Whether two relays are known to be in one zone.
    pub fn are_together(&self, one: RelayId, other: RelayId) -> bool {
        self.0.get(&one).is_some_and(|zone| self.0.get(&other) == Some(zone))
    }

    /// Whether two relays are known to be in two zones of the camera's region.
    pub fn are_apart(&self, one: RelayId, other: RelayId) -> bool {
        self.0.get(&one).zip(self.0.get(&other)).is_some_and(|(one, other)| one != other)
    }

    /// How much speaks against a candidate's zone. A home that is `kept` there counts for more than a
    /// relay that is `silent` there, and for less than two, since their whole zone is then likely down.
    pub fn penalty(&self, candidate: RelayId, kept: &[RelayId], silent: &[RelayId]) -> usize {
        let count = |relays: &[RelayId]| {
            relays.iter().filter(|&&relay| self.are_together(candidate, relay)).count()
        };
        if self.is_near(candidate) { 3 * count(kept) + 2 * count(silent) } else { usize::MAX }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The best of relays 2 to 6, of which the first four are dealt into so many zones.
    fn best(zone_count: usize, kept: &[u32], silent: &[u32]) -> u32 {
        let zones = Zones::new((0..6).map(|id| (RelayId(id), id as usize % zone_count)));
        let [kept, silent] =
            [kept, silent].map(|ids| Vec::from_iter(ids.iter().copied().map(RelayId)));
        let free = (2..7).map(RelayId).filter(|relay| !silent.contains(relay));
        free.min_by_key(|&relay| zones.penalty(relay, &kept, &silent)).unwrap().0
    }

    #[test]
    fn a_failed_home_is_replaced_from_a_third_zone_or_else_its_own_until_that_seems_down() {
        assert_eq!(best(3, &[0], &[1]), 2);
        assert_eq!(best(2, &[0], &[1]), 3);
        assert_eq!(best(2, &[0], &[1, 3]), 2);
        assert_eq!(best(1, &[0], &[1, 2, 3, 4]), 5, "another region comes last");
    }
}
