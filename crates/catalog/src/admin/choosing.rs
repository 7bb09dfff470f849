//! The writes that make a store its cluster's catalog, or give it up for another.

use panorelay_store::Op;

use super::Overview;
use crate::choice::{Choice, KEY, Standing};
use crate::cluster_id::fence;
use crate::encoding::encode;
use crate::keys;
use crate::results::if_unchanged;

impl Overview {
    /// Makes this store the cluster's, in place of any other.
    pub fn choose(&self, wall_clock_ms: u64) -> Vec<Op> {
        let Choice { chosen_ms, other_ms } = self.choice;
        let chosen_ms = wall_clock_ms.max(chosen_ms.max(other_ms) + 1);
        let put = Op::Put(KEY.into(), encode(&Choice { chosen_ms, other_ms }));
        vec![if_unchanged(KEY.into(), self.choice_revision, vec![put])]
    }

    /// Shuts every node out of this store, if a `rival` was chosen later. Nothing is erased.
    pub fn abandon_for(&self, rival: &Standing) -> Option<Vec<Op>> {
        let choice = Choice { other_ms: rival.chosen_ms, ..self.choice };
        let mut then = vec![Op::Put(KEY.into(), encode(&choice))];
        then.extend(self.ids.iter().map(|&id| Op::Delete(fence(id))));
        // Nodes that only watch the store read it again when that is written.
        then.push(self.epoch.as_ref()?.put());
        let unchanged =
            vec![(KEY.into(), self.choice_revision), (keys::EPOCH.into(), self.epoch_revision)];
        choice.is_abandoned().then(|| vec![Op::If { unchanged, then, otherwise: Vec::new() }])
    }
}
