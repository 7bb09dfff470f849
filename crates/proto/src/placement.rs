//! Which relays and shards a call belongs on. Every relay computes the same answer, without
//! coordination.

use crate::call::CallName;
use crate::member::{Endpoint, Member, RelayId};

/// The best `count` members for a call, by weighted rendezvous hashing.
///
/// Adding or removing a member moves only the calls that it wins or held. Draining members are
/// left out. The first three are from three zones, as far as there are so many.
pub fn rank<'a>(call: &CallName, members: &'a [Member], count: usize) -> Vec<&'a Member> {
    rank_among(call, members.iter(), count)
}

/// The best `count` members for a call as [`rank`] orders them, but with those of `region` first.
pub fn rank_from<'a>(
    region: &str,
    call: &CallName,
    members: &'a [Member],
    count: usize,
) -> Vec<&'a Member> {
    let mut ranked = rank_among(call, members.iter().filter(|it| it.region == region), count);
    let far = members.iter().filter(|it| it.region != region);
    ranked.extend(rank_among(call, far, count - ranked.len()));
    ranked
}

fn rank_among<'a>(
    call: &CallName,
    members: impl Iterator<Item = &'a Member>,
    count: usize,
) -> Vec<&'a Member> {
    let key = key(call);
    let usable = members.filter(|member| !member.draining && !member.ports.is_empty());
    let mut ranked: Vec<_> = usable.map(|member| (distance(key, member), member)).collect();
    ranked.sort_unstable_by(|a, b| a.0.total_cmp(&b.0).then(a.1.id.cmp(&b.1.id)));
    for place in 1..ranked.len().min(3) {
        let (before, rest) = ranked.split_at_mut(place);
        let is_apart =
            |(_, member): &(_, &Member)| before.iter().all(|it| it.1.zone != member.zone);
        if let Some(apart) = rest.iter().position(is_apart) {
            rest[..=apart].rotate_right(1);
        }
    }
    ranked.into_iter().take(count).map(|(_, member)| member).collect()
}

/// The shard that holds a call's connections to its camera and to other relays.
pub fn router_shard(call: &CallName, member: &Member) -> usize {
    (mix(!key(call) ^ u64::from(member.id.0)) % member.ports.len() as u64) as usize
}

/// The endpoint of the shard that holds a call's router on `member`.
pub fn router(call: &CallName, member: &Member) -> Endpoint {
    member.endpoint(router_shard(call, member))
}

/// A relay's random number for a call. Unlike its rank, that is known of a relay which is down.
pub fn lot(call: &CallName, relay: RelayId) -> u64 {
    draw(key(call), relay)
}

/// A relay's random number for a zone.
pub fn zone_lot(zone: &str, relay: RelayId) -> u64 {
    draw(hash(zone), relay)
}

fn draw(key: u64, relay: RelayId) -> u64 {
    mix(key ^ mix(relay.0.into()))
}

/// An exponential draw whose mean is one over the capacity, so that the least of them falls to
/// each member in proportion to its capacity.
fn distance(key: u64, member: &Member) -> f64 {
    let bits = draw(key, member.id) >> 11;
    let uniform = (bits as f64 + 0.5) / (1u64 << 53) as f64;
    -uniform.ln() / member.capacity.0.max(1) as f64
}

fn key(call: &CallName) -> u64 {
    hash(call.as_str())
}

/// FNV-1a. Relays of different builds must agree, which rules out the standard library's hash.
fn hash(name: &str) -> u64 {
    let step = |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
    mix(name.bytes().fold(0xcbf2_9ce4_8422_2325, step))
}

/// One step of SplitMix64.
fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::member::RelayId;
    use crate::units::Rate;

    fn members(count: u32) -> Vec<Member> {
        let member = |id| Member::new(RelayId(id), [10, 0, 0, 1].into(), vec![1], Rate::mbps(1e3));
        (0..count).map(member).collect()
    }

    fn winners(members: &[Member]) -> Vec<RelayId> {
        let call = |number| format!("call-{number}").parse().unwrap();
        (0..4000).map(|number| rank(&call(number), members, 1)[0].id).collect()
    }

    #[test]
    fn calls_fall_to_members_in_proportion_to_capacity() {
        let mut members = members(3);
        members[2].capacity = Rate::mbps(2e3);
        let winners = winners(&members);
        for (id, expected) in [(0, 1000), (1, 1000), (2, 2000)] {
            let won = winners.iter().filter(|&&winner| winner == RelayId(id)).count();
            assert!(won.abs_diff(expected) < 120, "relay {id} won {won}");
        }
    }

    #[test]
    fn a_new_member_takes_calls_and_moves_no_others() {
        let (before, after) = (winners(&members(9)), winners(&members(10)));
        let moved: Vec<_> = before.iter().zip(&after).filter(|(old, new)| old != new).collect();
        assert!((300..500).contains(&moved.len()));
        assert!(moved.iter().all(|(_, new)| **new == RelayId(9)));
    }

    #[test]
    fn the_relay_that_would_replace_a_home_is_in_the_third_zone() {
        let mut members = members(12);
        members.iter_mut().for_each(|member| member.zone = (member.id.0 % 3).to_string());
        for number in 0..100 {
            let ranked = rank(&format!("call-{number}").parse().unwrap(), &members, 3);
            let mut zones: Vec<_> = ranked.iter().map(|member| member.zone.as_str()).collect();
            zones.sort_unstable();
            assert_eq!(zones, ["0", "1", "2"]);
        }
    }

    #[test]
    fn homes_are_in_different_zones_and_not_draining() {
        let mut members = members(8);
        members[3].zone = "west".into();
        members[5].draining = true;
        for number in 0..100 {
            let ranked = rank(&format!("call-{number}").parse().unwrap(), &members, 8);
            assert_ne!(ranked[0].zone, ranked[1].zone);
            assert_eq!(ranked.len(), 7);
        }
    }
}
