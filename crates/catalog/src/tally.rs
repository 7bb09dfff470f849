//! A count of the retired takes, which every disk keeps.
//!
//! Disks forget takes that only the archive holds, once those are counted here. If the catalog is lost and the archive loses such a
//! take, only this count shows that one is missing.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::recording::{Key, Manifest};
use panorelay_proto::unit::{TakeId, checksum};
use panorelay_proto::units::Time;
use panorelay_store::{Op, Revision};
use serde::{Deserialize, Serialize};

use crate::encoding::encode;
use crate::interface::{CatalogError, Scope};
use crate::lookup::{Item, Lookup};
use crate::params::params;
use crate::rebuild::Epoch;
use crate::results::{Results, if_unchanged};
use crate::{groups, keys};

/// The most uncounted takes that a tally names, since every disk keeps it.
const MAX_PASSED_OVER: usize = 8192;

/// The retired takes of some calls. The catalog forgets none, so it never has fewer up to that number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Group {
    takes: u64,
    /// Their highest number. Later takes must not make up for a lost one.
    last: TakeId,
    is_short: bool,
}

/// The value of [`keys::TALLY`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// It rises with each change. Of the store's and a disk's, the higher holds.
    pub version: u64,
    /// The epoch whose records it was last compared with.
    epoch: u64,
    groups: BTreeMap<u64, Group>,
    /// The revision of that epoch's store up to which all retired records are counted.
    #[serde(deserialize_with = "crate::encoding::or_default")]
    counted_to: Revision,
    /// For each group, when the last of its takes was heard. Notes and imports have old numbers, and new ones must
    /// not make up for a lost take either.
    #[serde(deserialize_with = "crate::encoding::or_default")]
    heard_ms: BTreeMap<u64, u64>,
    /// The hashes of the takes that it has not counted, although neither their numbers nor their dates show that.
    #[serde(deserialize_with = "crate::encoding::or_default")]
    passed_over: BTreeSet<u32>,
}

/// What a tally goes by, to tell whether it has counted a take.
#[derive(Clone, Copy, Debug)]
struct Mark {
    group: u64,
    number: TakeId,
    date_ms: Option<u64>,
    hash: u32,
    is_deleted: bool,
}

impl Mark {
    fn of(take: &Manifest) -> Self {
        Self {
            group: groups::of(&take.call),
            number: take.take.id,
            // A deletion dates a take anew.
            date_ms: if take.deleted { take.began_ms } else { take.heard_ms },
            hash: checksum(keys::take("", &take.key()).as_bytes()),
            is_deleted: take.deleted,
        }
    }
}

/// A tally without dates, as disks of earlier releases have it in the middle of their memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndatedTally {
    version: u64,
    epoch: u64,
    groups: BTreeMap<u64, Group>,
    #[serde(deserialize_with = "crate::encoding::or_default")]
    counted_to: Revision,
}

impl From<UndatedTally> for Tally {
    fn from(UndatedTally { version, epoch, groups, counted_to }: UndatedTally) -> Self {
        Self { version, epoch, groups, counted_to, ..Self::default() }
    }
}

/// What a tally says of the retired takes of some calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retired {
    /// The catalog has all that were counted.
    Whole,
    /// The catalog has been rebuilt, and has yet to be counted.
    Uncounted,
    /// The catalog lacks some.
    Missed,
}

impl Tally {
    fn groups_of(&self, scope: &Scope) -> impl Iterator<Item = &Group> {
        self.groups.range(groups::within(scope)).map(|(_, group)| group)
    }

    /// Whether nothing tells a take from those that it has counted.
    fn seems_to_include(&self, take: &Mark) -> bool {
        let is_later = self.heard_ms.get(&take.group).is_some_and(|&ms| take.date_ms > Some(ms));
        self.groups.get(&take.group).is_some_and(|it| take.number <= it.last)
            && !is_later
            && !self.passed_over.contains(&take.hash)
    }

    /// Whether a take may be one of those that it has counted.
    fn may_include(&self, take: &Mark, epoch: &Epoch) -> bool {
        // A take is heard again when its camera returns, which matters only once records have been lost.
        let has_all_records = |it: &&Group| self.epoch == epoch.number && !it.is_short;
        match self.groups.get(&take.group).filter(has_all_records) {
            Some(group) => take.number <= group.last,
            None => self.seems_to_include(take),
        }
    }

    /// Whether a listing in this epoch has all retired takes.
    pub fn judge(&self, scope: &Scope, epoch: &Epoch) -> Retired {
        if self.groups_of(scope).any(|it| it.is_short) {
            Retired::Missed
        } else if self.epoch != epoch.number && self.groups_of(scope).next().is_some() {
            Retired::Uncounted
        } else {
            Retired::Whole
        }
    }

    /// Whether it includes a take whose record was retired at this revision.
    pub fn has_counted(&self, key: &Key, retired_at: Revision, epoch: &Epoch) -> bool {
        self.epoch == epoch.number
            && retired_at <= self.counted_to
            && self.judge(&Scope::Take(key.clone()), epoch) == Retired::Whole
    }

    /// The tally once the missed takes have been given up. Reads do not wait for the count that follows.
    pub fn accepted(mut self, epoch: &Epoch) -> Self {
        for group in self.groups.values_mut().filter(|it| it.is_short) {
            (group.takes, group.is_short) = (0, false);
        }
        Self {
            version: self.version + 1,
            epoch: epoch.number,
            counted_to: Revision::ABSENT,
            ..self
        }
    }
}

/// The auditor's count of all records. It runs once the archive's takes have their records in a new
/// epoch, and then as often as takes retire.
#[derive(Clone, Debug)]
pub struct Counter {
    count: Option<Count>,
    due: Time,
    /// The revision of [`keys::ADOPTED`] when the last count began.
    adopted: Revision,
    /// What the store's tally says of all calls.
    pub retired: Retired,
}

#[derive(Clone, Debug)]
struct Count {
    lookup: Lookup,
    epoch: Epoch,
    old: Tally,
    old_revision: Revision,
    /// The store's revision before the first page.
    began_at: Revision,
    /// Whether any record has been retired since `old` was counted.
    has_new: bool,
    /// For each group, how many records may be among those that `old` counted.
    found: BTreeMap<u64, u64>,
    retired: BTreeMap<u64, Group>,
    heard_ms: BTreeMap<u64, u64>,
    /// The takes that the new tally will not count, or that `old` did not.
    uncounted: Vec<Mark>,
    passed_over_before: Vec<Mark>,
}

impl Counter {
    pub fn new(now: Time) -> Self {
        Self {
            count: None,
            due: Self::next_after(now),
            adopted: Revision::ABSENT,
            retired: Retired::Whole,
        }
    }

    fn next_after(now: Time) -> Time {
        now + params().retire_after * 0.5
    }

    pub fn deadline(&self) -> Time {
        if self.count.is_some() { self.due } else { Time::NEVER }
    }

    /// Begins a count if one is due. `results` must have [`keys::TALLY`] and [`keys::ADOPTED`].
    pub fn review(&mut self, now: Time, results: &Results) -> Option<()> {
        let epoch: Epoch = results.value(keys::EPOCH).ok()??;
        let old: Tally = results.value(keys::TALLY).ok()?.unwrap_or_default();
        self.retired = old.judge(&Scope::All, &epoch);
        // That value begins with its epoch.
        let adopted_in: u64 = results.value(keys::ADOPTED).ok()??;
        let adopted = results.revision_of(keys::ADOPTED);
        let is_due = now >= self.due
            || self.retired == Retired::Missed && adopted != self.adopted
            || !old.groups.is_empty()
                && (old.epoch != epoch.number || old.counted_to == Revision::ABSENT);
        if self.count.is_none() && is_due && adopted_in == epoch.number {
            let (lookup, old_revision) =
                (Lookup::new(&Scope::All, None, usize::MAX), results.revision_of(keys::TALLY));
            let (has_new, found, retired, heard_ms) = Default::default();
            let (uncounted, passed_over_before) = Default::default();
            let began_at = results.revision;
            self.count = Some(Count {
                lookup,
                epoch,
                old,
                old_revision,
                began_at,
                has_new,
                found,
                retired,
                heard_ms,
                uncounted,
                passed_over_before,
            });
            (self.due, self.adopted) = (now, adopted);
        }
        Some(())
    }

    /// The read of the next page. It is repeated later unless it is absorbed.
    pub fn read(&mut self, now: Time) -> Option<Vec<Op>> {
        self.due = now + params().patience;
        Some(self.count.as_ref()?.lookup.ops())
    }

    /// Takes in a page. After the last, it returns the write of the new tally if that differs.
    pub fn absorb(&mut self, now: Time, results: &Results) -> Result<Option<Op>, CatalogError> {
        let Some(count) = &mut self.count else { return Ok(None) };
        let is_routine = count.old.epoch == count.epoch.number;
        self.due = now + params().heartbeat * if is_routine { 1.0 } else { 0.1 };
        let Some(page) = count.lookup.absorb(results)? else { return Ok(None) };
        page.items.iter().for_each(|item| count.add(item));
        count.lookup = Lookup::new(&Scope::All, page.next.as_ref(), usize::MAX);
        if page.next.is_some() && page.damaged.is_empty() {
            return Ok(None);
        }
        self.due = Self::next_after(now);
        Ok(self.count.take().filter(|_| page.damaged.is_empty()).and_then(Count::write))
    }
}

impl Count {
    fn add(&mut self, Item { key, record, is_retired, revision, .. }: &Item) {
        let take = record.manifest(key);
        let mark @ Mark { group: id, .. } = Mark::of(&take);
        if self.old.may_include(&mark, &self.epoch) {
            *self.found.entry(id).or_default() += 1;
        }
        if self.old.passed_over.contains(&mark.hash) {
            self.passed_over_before.push(mark);
        }
        // Any change brings a record back under the audit, although disks have forgotten its take.
        let is_only_archived =
            !take.deleted && !record.archived().is_empty() && record.relays().is_empty();
        if *is_retired || is_only_archived && self.old.seems_to_include(&mark) {
            self.has_new |= *is_retired && *revision > self.old.counted_to;
            let first = Group { takes: 0, last: key.take, is_short: false };
            let group = self.retired.entry(id).or_insert(first);
            (group.takes, group.last) = (group.takes + 1, group.last.max(key.take));
            // A take that has no date yet may be given any.
            let heard_ms = take.heard_ms.or((!take.deleted).then_some(u64::MAX));
            let last_ms = self.heard_ms.entry(id).or_default();
            *last_ms = heard_ms.max(take.began_ms).unwrap_or(0).max(*last_ms);
        } else {
            self.uncounted.push(mark);
        }
    }

    fn write(self) -> Option<Op> {
        let Self {
            epoch,
            old,
            old_revision,
            began_at,
            has_new,
            found,
            retired: mut groups,
            mut heard_ms,
            mut uncounted,
            passed_over_before,
            ..
        } = self;
        for (&id, group) in &old.groups {
            if found.get(&id).copied().unwrap_or(0) < group.takes {
                groups.insert(id, Group { is_short: true, ..*group });
                heard_ms.insert(id, old.heard_ms.get(&id).copied().unwrap_or(u64::MAX));
                uncounted.retain(|it| it.group != id);
                uncounted.extend(passed_over_before.iter().filter(|it| it.group == id));
            }
        }
        let is_outdated = old.epoch != epoch.number || old.counted_to == Revision::ABSENT;
        let mut new = Tally {
            version: old.version + 1,
            epoch: epoch.number,
            groups,
            counted_to: began_at,
            heard_ms,
            passed_over: BTreeSet::new(),
        };
        uncounted.retain(|it| new.seems_to_include(it));
        // Tombstones come by the thousand, and retire within hours.
        uncounted.sort_by_key(|it| it.is_deleted);
        new.passed_over = uncounted.iter().take(MAX_PASSED_OVER).map(|it| it.hash).collect();
        let has_changed = (&new.groups, &new.heard_ms, &new.passed_over)
            != (&old.groups, &old.heard_ms, &old.passed_over);
        let has_news = has_new || has_changed || is_outdated && !new.groups.is_empty();
        let put = Op::Put(keys::TALLY.into(), encode(&new));
        has_news.then(|| if_unchanged(keys::TALLY.into(), old_revision, vec![put]))
    }
}
