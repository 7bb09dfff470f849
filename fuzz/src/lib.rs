//! What the fuzz targets share.

mod tamper;
mod world;

use panorelay_proto::sphere::{Layout, Projection};
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::Rate;
pub use tamper::{Plot, Splice};
pub use world::{Hostile, member, play, shard};

/// A small take, so that a run is quick.
pub fn take() -> Take {
    Take {
        id: TakeId(1),
        layout: Layout::grid(Projection::Erp, 2, 1),
        fps: 10.0,
        base_rate: Rate::mbps(0.1),
        level_rates: [0.2, 0.4, 0.8].map(Rate::mbps),
        pictures: None,
        sound: true,
    }
}

/// Runs one input, and fails if it holds more than so many MiB at once, or allocates four times that
/// in all, which stands for its work.
pub fn bounded(most_mib: u64, run: impl FnOnce()) {
    if !cfg!(debug_assertions) {
        panic!("without overflow checks, overflows would go unseen: add --debug-assertions");
    }
    let heap = allocation_counter::measure(run);
    assert!(heap.bytes_max <= most_mib << 20, "it held {} bytes", heap.bytes_max);
    assert!(heap.bytes_total <= (4 * most_mib) << 20, "it allocated {} bytes", heap.bytes_total);
}
