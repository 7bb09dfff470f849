//! The refusals that tell an operator to add a relay, and those that do not.

use panorelay_proto::wire::Reason;

use crate::calls::running;
use crate::tickets::{LINK, Puppet, door};
use crate::world::Node;

/// Has 30 newcomers ask. Returns how many the relays count as refused for lack of room, and as busy.
fn refusals(mbps: f64, max_viewers: Option<u32>) -> [u64; 2] {
    let mut world = running(3, mbps, 0);
    *world.keys.max_viewers.lock().unwrap() = max_viewers;
    world.run(3000);
    for nth in 0..30 {
        let address = door(&world, nth % 3);
        Puppet::join(&mut world, address, LINK, None);
    }
    world.run(1000);
    let mut counts = [0; 2];
    for node in &world.nodes {
        let Node::Shard(_, shard) = node else { continue };
        let counters = shard.status().counters;
        counts[0] += counters.refused.get(&Reason::Full).unwrap_or(&0);
        counts[1] += counters.refused_busy;
    }
    counts
}

#[test]
fn a_calls_own_limit_is_not_counted_as_a_full_cluster() {
    assert_eq!(refusals(1000.0, Some(4)), [0, 26]);
    assert!(matches!(refusals(2.0, Some(100)), [(1..), 0]));
}
