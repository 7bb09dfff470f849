//! What one call's tokens may make a relay remember, so that they cannot use up what all calls share.

use std::collections::BTreeMap;

use panorelay_proto::call::CallName;
use panorelay_proto::recording::Key;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Reason, Refusal};

use crate::takes::Takes;

/// Beyond so many takes that are not deleted, about a gigabyte of memory, a relay accepts no new
/// camera. One call may have an eighth of them.
const MAX_TAKES: usize = 1 << 19;
/// How many takes or tombstones a call may add at once, after it has been quiet.
const BURST: f64 = 256.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Item {
    Take,
    Tombstone,
}

impl Item {
    /// How often a call may have one more.
    fn interval(self, call: &CallName) -> TimeDelta {
        match self {
            // The API allows a change of a note each second, and that is two takes.
            Self::Take if call.is_notebook() => TimeDelta::ms(250),
            // A camera that keeps crashing begins a take every second or two.
            Self::Take => TimeDelta::ms(1000),
            // A deletion's entry may never have known the take, and waits a tick for each.
            Self::Tombstone => TimeDelta::ms(20),
        }
    }
}

#[derive(Debug)]
pub(crate) struct Quotas {
    pub max_takes: usize,
    /// Token buckets in the form of GCRA: for each, when it will be full again.
    full_at: BTreeMap<(CallName, Item), Time>,
}

impl Default for Quotas {
    fn default() -> Self {
        Self { max_takes: MAX_TAKES, full_at: BTreeMap::new() }
    }
}

fn full(detail: &str) -> Result<(), Refusal> {
    Err(Refusal::new(Reason::Full, detail))
}

impl Quotas {
    /// Charges a call for one item, if it can afford that.
    fn grant(&mut self, now: Time, call: &CallName, item: Item) -> bool {
        let full_at = self.full_at.entry((call.clone(), item)).or_insert(now);
        let charged = now.max(*full_at) + item.interval(call);
        let is_granted = charged <= now + item.interval(call) * BURST;
        if is_granted {
            *full_at = charged;
        }
        is_granted
    }

    /// Forgets the buckets that are full.
    pub fn expire(&mut self, now: Time) {
        self.full_at.retain(|_, full_at| *full_at > now);
    }

    /// Checks that a camera may begin a take of this call.
    pub fn allow_take(&mut self, now: Time, takes: &Takes, call: &CallName) -> Result<(), Refusal> {
        if !self.grant(now, call, Item::Take) {
            return full("this call begins new takes too often");
        }
        if takes.all.len() - takes.tombstones.count() >= self.max_takes {
            return full("the relay knows of too many takes");
        }
        let of_call = takes.all.range(Key::of_call(call));
        if of_call.filter(|(_, take)| !take.manifest().deleted).count() >= self.max_takes / 8 {
            return full("this call has too many takes: delete some");
        }
        Ok(())
    }

    /// Checks that a tombstone may be kept. One for a take that is known here always may.
    pub fn allow_delete(&mut self, now: Time, takes: &Takes, key: &Key) -> Result<(), Refusal> {
        if takes.get(key).is_none() && !self.grant(now, &key.call, Item::Tombstone) {
            return full("too many takes of this call that the relay never knew are being deleted");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_notebook_may_keep_up_two_takes_a_second() {
        let (mut quotas, call) = (Quotas::default(), "hall".parse::<CallName>().unwrap());
        let mut keeps_up = |call: &CallName| {
            (0..1200).all(|nth| quotas.grant(Time(0) + TimeDelta::ms(500 * nth), call, Item::Take))
        };
        assert!(keeps_up(&call.notebook()) && !keeps_up(&call));
    }
}
