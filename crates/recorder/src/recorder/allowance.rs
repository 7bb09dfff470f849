//! What one call's tokens may make a relay remember, so that they cannot use up what all calls share.

use std::collections::BTreeMap;

use panorelay_proto::call::CallName;
use panorelay_proto::recording::{Key, Manifest};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Reason, Refusal};

use super::store::Store;

/// Beyond so many takes that are not deleted, a gigabyte or two of manifests, a relay accepts no
/// new camera. One call may have an eighth of them.
pub(super) const MAX_TAKES: usize = 1 << 19;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Item {
    Take,
    Tombstone,
    /// An unbroken run of saved frames in a manifest.
    Run,
}

impl Item {
    /// How often a call may have one more, and how many at once after it has been quiet.
    fn pace(self) -> (TimeDelta, f64) {
        match self {
            // A camera that keeps crashing begins a take every second or two.
            Self::Take => (TimeDelta::ms(1000), 256.0),
            // A deletion reaches relays that never knew the take too, and waits a tick for each.
            Self::Tombstone => (TimeDelta::ms(20), 256.0),
            // A camera that gives frames up makes a gap every half minute.
            Self::Run => (TimeDelta::ms(100), 4096.0),
        }
    }
}

/// Token buckets in the form of GCRA: for each, when it will be full again.
#[derive(Debug, Default)]
pub(super) struct Allowances(BTreeMap<(CallName, Item), Time>);

impl Allowances {
    /// Grants as many of the `wanted` items as the call can afford.
    fn grant(&mut self, now: Time, call: &CallName, item: Item, wanted: usize) -> usize {
        let (cost, burst) = item.pace();
        let full_at = self.0.entry((call.clone(), item)).or_insert(now);
        *full_at = now.max(*full_at);
        let granted = wanted.min(((now + cost * burst - *full_at).0 / cost.0) as usize);
        *full_at += cost * granted as f64;
        granted
    }

    /// Forgets the buckets that are full.
    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, full_at| *full_at > now);
    }
}

fn full(detail: &str) -> Result<(), Refusal> {
    Err(Refusal::new(Reason::Full, detail))
}

impl Store {
    /// Checks that a camera may begin this take, if it is new, and cuts its manifest short at the
    /// first gap that its call cannot afford. The rest is heard in the camera's next ones.
    pub fn allow_save(&mut self, now: Time, manifest: &mut Manifest) -> Result<(), Refusal> {
        let known = self.takes.get(&manifest.key()).map(|take| take.manifest.saved.clone());
        if known.is_none() {
            self.allow_take(now, &manifest.call)?;
        }
        let known = known.unwrap_or_default();
        let is_apart = |run: &std::ops::Range<_>| {
            known.next_from(u32::saturating_sub(run.start, 1)).is_none_or(|next| next > run.end)
        };
        let new: Vec<_> = manifest.saved.runs().filter(is_apart).map(|run| run.start).collect();
        // The first run is free, so that a take without gaps never waits.
        let free = usize::from(known.is_empty()).min(new.len());
        if new.len() > free {
            let granted = self.allowances.grant(now, &manifest.call, Item::Run, new.len() - free);
            if let Some(&cut) = new.get(free + granted) {
                manifest.saved = manifest.saved.before(cut);
                (manifest.settled, manifest.ended) = (manifest.settled.min(cut), None);
            }
        }
        Ok(())
    }

    fn allow_take(&mut self, now: Time, call: &CallName) -> Result<(), Refusal> {
        if self.allowances.grant(now, call, Item::Take, 1) == 0 {
            return full("this call begins new takes too often");
        }
        if self.takes.len() - self.erased_takes >= self.max_takes {
            return full("the relay knows of too many takes");
        }
        let of_call = self.takes.range(Key::of_call(call));
        if of_call.filter(|(_, take)| !take.manifest.deleted).count() >= self.max_takes / 8 {
            return full("this call has too many takes: delete some");
        }
        Ok(())
    }

    /// Checks that a tombstone may be kept. One for a take that is known here always may.
    pub fn allow_delete(&mut self, now: Time, key: &Key) -> Result<(), Refusal> {
        if !self.takes.contains_key(key)
            && self.allowances.grant(now, &key.call, Item::Tombstone, 1) == 0
        {
            return full("too many takes of this call that the relay never knew are being deleted");
        }
        Ok(())
    }
}
