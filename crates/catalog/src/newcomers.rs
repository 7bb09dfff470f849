//! A new disk confirms no frame until an older one has noted it.
//!
//! The store's files may be put back to before the new disk had registered. Only a disk that has seen the store since
//! can tell that, so without one reads would succeed without all that the new disks have saved.

use std::collections::BTreeMap;

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{HeldTwice, Key, Manifest};
use panorelay_proto::units::Time;
use panorelay_store::{Op, Revision};

use crate::roster::{RelayRecord, Roster};
use crate::update::MAX_BATCH;

/// The last commit of each take that waits until this relay may confirm, with when its take began.
pub type Withheld = BTreeMap<Key, (Manifest, Vec<HeldTwice>, Option<Time>)>;

impl Roster {
    /// Whether a relay's new disk has older ones to wait for. It does not wait for a single one, since the failure
    /// of one relay must not stop saving.
    pub fn has_elders_of(&self, newcomer: RelayId) -> bool {
        let others = self.iter().filter(|&(relay, _)| relay != newcomer);
        others.filter(|(_, it)| is_elder(it)).count() > 1
    }

    /// Stores that `elder` has noted the new disks, as far as its own disk `remembers` the store. The transaction must
    /// write no other relay's record.
    pub fn note_newcomers(&self, elder: RelayId, remembers: Revision) -> Option<Vec<Op>> {
        self.get(elder).filter(|it| is_elder(it))?;
        let known = self
            .iter()
            .filter(|&(relay, it)| it.is_unnoted && self.revision_of(relay) <= remembers);
        let noted =
            known.map(|(relay, it)| (relay, RelayRecord { is_unnoted: false, ..it.clone() }));
        let noted = Vec::from_iter(noted.take(MAX_BATCH / 4));
        (!noted.is_empty()).then(|| self.write(noted))
    }
}

fn is_elder(record: &RelayRecord) -> bool {
    record.may_be_needed() && !record.is_unnoted
}
