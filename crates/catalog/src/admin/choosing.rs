//! The writes that make a store its cluster's catalog, or give it up for another.

use std::collections::BTreeSet;

use panorelay_proto::member::RelayId;
use panorelay_store::Op;

use super::Overview;
use crate::choice::{Choice, KEY, Standing};
use crate::cluster_id::fence;
use crate::encoding::encode;
use crate::keys;
use crate::results::if_unchanged;
use crate::roster::RelayRecord;
use crate::update::MAX_BATCH;

impl Overview {
    /// Makes this store the cluster's, in place of any other.
    pub fn choose(&self, wall_clock_ms: u64) -> Vec<Op> {
        let Choice { chosen_ms, other_ms } = self.choice;
        let chosen_ms = wall_clock_ms.max(chosen_ms.max(other_ms) + 1);
        let put = Op::Put(KEY.into(), encode(&Choice { chosen_ms, other_ms }));
        vec![if_unchanged(KEY.into(), self.choice_revision, vec![put])]
    }

    /// Notes that these relays use another catalog, unless that is known. Reads fail if they could save frames there.
    pub fn note_elsewhere(&self, relays: &BTreeSet<RelayId>) -> Option<Vec<Op>> {
        let new =
            self.roster.iter().filter(|(relay, it)| relays.contains(relay) && !it.is_elsewhere);
        let noted =
            new.map(|(relay, it)| (relay, RelayRecord { is_elsewhere: true, ..it.clone() }));
        let noted = Vec::from_iter(noted.take(MAX_BATCH));
        (!noted.is_empty()).then(|| self.roster.write(noted))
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
