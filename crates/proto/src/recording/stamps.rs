//! How far a relay's disk has come, in a form that others can keep.

use serde::{Deserialize, Serialize};

use crate::member::RelayId;

/// The stamps that a disk has had. Each is greater than the last, and is the calendar in milliseconds
/// if that allows. Nobody hears of one before it is synced, so a witness can have one that the disk
/// disowns only if that has been rolled back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamps {
    /// The latest.
    pub last: u64,
    /// It has had none between the two of each pair, as while its relay did not run.
    pub gaps: Vec<(u64, u64)>,
}

impl Stamps {
    /// Older gaps are forgotten.
    const MAX_GAPS: usize = 64;

    /// Whether the disk has never had this stamp.
    pub fn disowns(&self, stamp: u64) -> bool {
        stamp > self.last || self.gaps.iter().any(|&(from, to)| from < stamp && stamp < to)
    }

    /// Moves on to a new stamp, and notes the gap before it if told to.
    pub fn advance(&mut self, calendar_ms: u64, is_gap: bool) {
        let next = calendar_ms.max(self.last.saturating_add(1));
        if is_gap {
            self.gaps.push((self.last, next));
            self.gaps.drain(..self.gaps.len().saturating_sub(Self::MAX_GAPS));
        }
        self.last = next;
    }
}

/// What two recorders tell each other of their disks' stamps. 0 stands for none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    /// The sender.
    pub relay: RelayId,
    /// Its latest.
    pub own: u64,
    /// The one that it keeps of the other's.
    pub yours: u64,
    /// The one that it has read in etcd.
    pub in_etcd: u64,
    /// The other's last `yours`, once the sender's disk owns it. Until then the other must keep that.
    pub checked: u64,
    /// What tells the sender's disk from those that it had before.
    #[serde(default)]
    pub disk: u64,
    /// Whether it knows that it had any.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_replaced: bool,
    /// Whether a witness may yet show that the disk is a snapshot, or not its first.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_on_trial: bool,
    /// Whether the sender has an archive.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_archive: bool,
}
