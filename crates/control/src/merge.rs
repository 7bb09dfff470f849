//! Joins two copies of a call's record, so that a change to an old copy undoes nothing else.
//!
//! Copies part when a catalog is put back from a backup and then changed. Each field keeps the value of
//! its own latest change, and whatever either copy has withdrawn stays withdrawn.

use std::collections::BTreeSet;

use serde_json::{Map, Value};

use crate::call::Call;

/// The entry of [`Call::versions`] for all fields that have none of their own.
const REST: &str = "";
/// With more entries than this, a change counts as one of the whole record.
const MAX_VERSIONS: usize = 1024;
const MAX_VIEWERS: &str = "rules.max_viewers";
const MAX_KBPS: &str = "rules.max_kbps";

/// The entry for the last time that the revoked viewer of this digest was let in again.
fn readmission(viewer: &str) -> String {
    format!("readmitted.{viewer:.12}")
}

impl Call {
    /// Gives a new version to the record, and to each field in which it differs from the `old` one.
    pub fn mark_changes(&mut self, old: &Self, version: u64) {
        let (before, after) = (old.fields(), self.fields());
        let names =
            before.keys().chain(after.keys()).filter(|it| before.get(*it) != after.get(*it));
        let readmitted = old.revoked().difference(self.revoked());
        let limit = (old.rules.max_viewers != self.rules.max_viewers).then(|| MAX_VIEWERS.into());
        let budget = (old.rules.max_kbps != self.rules.max_kbps).then(|| MAX_KBPS.into());
        let limits = limit.into_iter().chain(budget);
        let changed = names.cloned().chain(readmitted.map(|it| readmission(it))).chain(limits);
        let mut versions = old.versions.clone();
        versions.insert(REST.into(), old.version_of(REST));
        versions.extend(changed.map(|name| (name, version)));
        let is_new_call = old.is_only_shared && !self.is_only_shared;
        if is_new_call || versions.len() > MAX_VERSIONS {
            versions.clear();
        }
        (self.version, self.versions) = (version, versions);
    }

    /// What this record and an `earlier` one say together, if that has anything to add. It outranks both.
    pub(crate) fn merged_with(&self, earlier: &Self) -> Option<Self> {
        let is_behind = |name: &str| earlier.version_of(name) > self.version_of(name);
        let mut fields = self.fields();
        fields.retain(|name, _| !is_behind(name));
        fields.extend(earlier.fields().into_iter().filter(|(name, _)| is_behind(name)));
        let mut merged: Self =
            serde_json::from_value(fields.into()).expect("each field is from a record");

        merged.rules = self.rules.clone();
        merged.rules.add_withdrawals(&earlier.rules);
        merged.rules.revoked_viewers.digests =
            &self.still_revoked(earlier) | &earlier.still_revoked(self);
        if is_behind(MAX_VIEWERS) {
            merged.rules.max_viewers = earlier.rules.max_viewers;
        }
        if is_behind(MAX_KBPS) {
            merged.rules.max_kbps = earlier.rules.max_kbps;
        }
        let mut ends_ms = BTreeSet::from_iter(self.ends_ms.iter().chain(&earlier.ends_ms));
        merged.ends_ms.iter().for_each(|end_ms| _ = ends_ms.remove(end_ms));
        if !ends_ms.is_empty() {
            merged.ends_ms.extend(ends_ms);
            merged.ends_ms.sort();
        }
        merged.opened_ms = self.opened_ms.max(earlier.opened_ms);
        merged.revoked_shares = &self.revoked_shares | &earlier.revoked_shares;
        merged.shares.retain(|share| !merged.revoked_shares.contains(&share.id));
        (merged.version, merged.versions) = (self.version, self.versions.clone());
        let names = earlier.versions.keys().chain(self.versions.keys()).map(String::as_str);
        for name in names.chain([REST]).filter(|name| is_behind(name)) {
            merged.versions.insert(name.into(), earlier.version_of(name));
        }
        if merged == *self {
            return None;
        }
        merged.versions.entry(REST.into()).or_insert(self.version);
        merged.version += 1;
        Some(merged)
    }

    /// Its revoked viewers, but for those that the `other` copy has let in since.
    fn still_revoked(&self, other: &Self) -> BTreeSet<String> {
        let is_replaced = other.version_of(REST) > self.version;
        let stands = |viewer: &&String| {
            let name = readmission(viewer);
            !is_replaced && other.versions.get(&name) <= Some(&self.version_of(&name))
        };
        let in_both = self.revoked().intersection(other.revoked());
        let only_here = self.revoked().difference(other.revoked());
        in_both.chain(only_here.filter(stands)).cloned().collect()
    }

    fn revoked(&self) -> &BTreeSet<String> {
        &self.rules.revoked_viewers.digests
    }

    fn version_of(&self, field: &str) -> u64 {
        self.versions.get(field).or(self.versions.get(REST)).copied().unwrap_or(self.version)
    }

    /// The fields that are each replaced as a whole.
    fn fields(&self) -> Map<String, Value> {
        let Ok(Value::Object(mut fields)) = serde_json::to_value(self) else {
            unreachable!("a record is plain data")
        };
        fields.retain(|name, _| !["version", "versions", "rules"].contains(&name.as_str()));
        fields
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::access::Withdrawal;

    use super::*;

    fn changed(old: &Call, version: u64, change: impl FnOnce(&mut Call)) -> Call {
        let mut new = old.clone();
        change(&mut new);
        new.mark_changes(old, version);
        new
    }

    #[test]
    fn an_earlier_record_of_the_same_history_adds_nothing() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut history = vec![Call { is_only_shared: true, ..Call::default() }];
        for version in 1..150 {
            let (kind, value) = (random.u8(..7), random.u32(..3));
            let mut next = changed(history.last().unwrap(), version, |call| match kind {
                0 => call.keep_s = value.checked_sub(1).map(u64::from),
                1 => call.rules.max_viewers = value.checked_sub(1),
                2 => call.rules.revoked_viewers.insert(value.to_string()),
                3 => call.rules.revoked_viewers.remove(&value.to_string()),
                4 => call.rules.withdraw(&value.to_string(), Withdrawal::Replaced),
                5 => call.rules.withdraw(&value.to_string(), Withdrawal::Revoked),
                _ => call.is_only_shared = false,
            });
            // As after a change of more fields than can be told apart.
            if random.u8(..20) == 0 {
                next.versions.clear();
            }
            history.iter().for_each(|earlier| assert_eq!(next.merged_with(earlier), None));
            history.push(next);
        }
    }

    #[test]
    fn letting_one_viewer_in_on_an_old_copy_lets_in_no_other() {
        let revoke = |name: &'static str| {
            move |call: &mut Call| call.rules.revoked_viewers.insert(name.into())
        };
        let backup = changed(&Call::default(), 1, revoke("ann"));
        let lost = changed(&backup, 2, revoke("eve"));
        let restored = changed(&backup, 3, |call| call.rules.revoked_viewers.remove("ann"));
        let merged = restored.merged_with(&lost).unwrap();
        assert_eq!(merged.rules.revoked_viewers, vec!["eve".into()].into());
        assert_eq!([lost, restored, backup].map(|it| merged.merged_with(&it)), [None, None, None]);
    }
}
