//! Gives the catalog back its retired records, once in each epoch.
//!
//! A rebuild learns of takes from relays' disks, which forget those that are wholly archived. So the
//! auditor goes through the archive, and enters each finished take that has no record. A record that a
//! restored store has brought back learns what the archive has got since.

use std::collections::VecDeque;

use panorelay_proto::recording::{FrameSet, Key, Manifest};
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::Time;
use panorelay_store::{Op, Revision};
use serde::{Deserialize, Serialize};

use crate::encoding::encode;
use crate::interface::Event;
use crate::keys;
use crate::lookup::Item;
use crate::params::{params, spacing};
use crate::record::Record;
use crate::results::Results;
use crate::terms::Terms;
use crate::update;

/// The value of [`keys::ADOPTED`].
#[derive(Serialize, Deserialize)]
struct Adopted {
    epoch: u64,
    /// The last revision at which 979a6056 may have adopted a record, which it did not mark as such.
    #[serde(deserialize_with = "crate::encoding::or_default")]
    unmarked_until: Option<Revision>,
    /// False from 979a6056, which removed a tombstone's record once the archive had it.
    #[serde(deserialize_with = "crate::encoding::or_default")]
    has_tombstones: bool,
}

/// The last revision at which a record may have been adopted without being marked.
fn unmarked_until(results: &Results) -> Revision {
    match results.value::<Adopted>(keys::ADOPTED) {
        Ok(Some(adopted)) => adopted.unmarked_until.unwrap_or(results.revision_of(keys::ADOPTED)),
        _ => results.revision,
    }
}

/// How far one auditor has come through the archive. Its successor starts again.
#[derive(Clone, Debug, Default)]
pub struct Adoption {
    /// The last take of the pages that have come.
    after: Option<Key>,
    /// The epoch for which a page has been asked for, while that is awaited.
    asked_in: Option<u64>,
    /// Whether 979a6056 has gone through the archive in this epoch, which left out only tombstones.
    pub is_upgrade: bool,
    /// Whether it seeks only tombstones whose records an auditor of 979a6056 has removed since the adoption.
    is_repeat: bool,
    has_seen_all: bool,
    unmarked_until: Option<Revision>,
    /// Transactions that wait, each with the number of takes that it is about.
    writes: VecDeque<(Vec<Op>, usize)>,
    /// The finished takes of the page that they are for.
    finished: Vec<Manifest>,
    due: Time,
}

impl Adoption {
    /// Asks for the next page, unless `results` show that this epoch has had them all. While the tally
    /// `misses_takes`, each auditor goes through the archive once all the same.
    pub fn ask(
        &mut self,
        now: Time,
        epoch: u64,
        results: &Results,
        misses_takes: bool,
    ) -> Option<Event> {
        let adopted = results.value::<Adopted>(keys::ADOPTED).ok().flatten();
        let adopted = adopted.filter(|it| it.epoch == epoch);
        let is_repeat = adopted.as_ref().is_some_and(|it| it.has_tombstones);
        let is_done = is_repeat && (self.has_seen_all || !misses_takes);
        if is_done || self.asked_in.is_some() || !self.writes.is_empty() || now < self.due {
            return None;
        }
        (self.asked_in, self.is_upgrade) = (Some(epoch), adopted.is_some() && !is_repeat);
        self.is_repeat = is_repeat;
        if self.after.is_none() {
            self.unmarked_until = Some(unmarked_until(results));
        }
        Some(Event::ListArchive { after: self.after.clone() })
    }

    /// Takes in the page that follows `after`, or none if the archive gave no answer.
    pub fn absorb_page(
        &mut self,
        now: Time,
        after: Option<&Key>,
        page: Option<(&[Manifest], Option<Key>)>,
        region: &str,
    ) {
        let Some(epoch) = self.asked_in.take_if(|_| after == self.after.as_ref()) else { return };
        let Some((manifests, next)) = page else {
            self.due = now + params().patience;
            return;
        };
        let is_first = !self.is_upgrade && !self.is_repeat;
        let is_wanted = |it: &&Manifest| it.deleted || is_finished(it) && is_first;
        self.finished = manifests.iter().filter(is_wanted).cloned().collect();
        let ops = self.finished.iter().filter_map(|it| adopt(it, region, self.is_repeat)).collect();
        self.writes = update::batches(ops).into();
        let adopted = Adopted { epoch, has_tombstones: true, unmarked_until: self.unmarked_until };
        let last = || (vec![Op::Put(keys::ADOPTED.into(), encode(&adopted))], 1);
        self.writes.extend(next.is_none().then(last));
        self.has_seen_all = next.is_none();
        self.after = next;
    }

    /// When [`Self::next_write`] has a transaction.
    pub fn deadline(&self) -> Time {
        if self.writes.is_empty() { Time::NEVER } else { self.due }
    }

    /// The transaction that is due. It stays so until the store has confirmed it.
    pub fn next_write(&self, now: Time) -> Option<Vec<Op>> {
        self.writes.front().filter(|_| now >= self.due).map(|(ops, _)| ops.clone())
    }

    /// Takes in what the store has made of it, if it has answered.
    pub fn absorb_write(&mut self, now: Time, results: Option<&Results>) {
        self.due = match self.writes.pop_front_if(|_| results.is_some()) {
            Some((_, takes)) => now + spacing(takes, params().scans_per_second),
            None => now + params().heartbeat,
        };
        let ops = self.finished.iter().filter_map(|it| bring_up_to_date(it, results?)).collect();
        update::batches(ops).into_iter().for_each(|batch| self.writes.push_front(batch));
    }
}

/// Those takes without a visit that another cluster may have recorded: this catalog found them in the archive,
/// and no call was made here for them. `results` must have [`keys::ADOPTED`].
pub fn foreign(items: &[Item], results: &Results) -> impl Iterator<Item = TakeId> {
    let unmarked_until = unmarked_until(results);
    let is_of_own_call = |Item { key, record, .. }: &Item| {
        let began_s = record.manifest(key).captured_ms().start / 1000;
        (1..=began_s).contains(&Terms::read(&key.call, results).created_s)
    };
    let is_old_and_adopted =
        move |it: &Item| it.record.belonging.visit.is_none() && is_adopted(it, unmarked_until);
    items
        .iter()
        .filter(move |it| is_old_and_adopted(it) && !is_of_own_call(it))
        .map(|it| it.key.take)
}

fn is_adopted(item: &Item, unmarked_until: Revision) -> bool {
    item.record.is_adopted || item.is_retired && item.revision <= unmarked_until
}

/// Whether the archive says that a take has ended, or has erased it. One that may have gone on is left
/// out, since a record would vouch for its end.
fn is_finished(manifest: &Manifest) -> bool {
    manifest.deleted
        || manifest.is_closed() && (!manifest.is_end_presumed() || manifest.rank.is_some())
}

fn merged(mut record: Record, manifest: &Manifest) -> Record {
    record.recover(manifest, &FrameSet::default());
    record.merge_manifest(manifest);
    record
}

/// Enters a finished take, or its tombstone. If it has a record that is not retired, that is read instead.
fn adopt(manifest: &Manifest, region: &str, is_repeat: bool) -> Option<Op> {
    let key = manifest.key();
    let [audited, retired] = [keys::TAKES, keys::RETIRED].map(|it| keys::take(it, &key));
    let otherwise = vec![Op::Get(audited.clone())];
    let may_replace = manifest.deleted && !is_repeat;
    let unchanged =
        if may_replace { vec![(audited, Revision::ABSENT)] } else { update::no_record(&key) };
    let mut record = merged(Record::new(&manifest.take, region), manifest);
    record.is_adopted = true;
    let value = encode(&record);
    (value.len() <= update::MAX_RECORD_BYTES).then(|| Op::If {
        unchanged,
        then: vec![Op::Put(retired, value)],
        otherwise,
    })
}

/// Adds what the archive says to a record that has been read, or reads it again if it changes meanwhile.
fn bring_up_to_date(manifest: &Manifest, results: &Results) -> Option<Op> {
    let key = manifest.key();
    let name = keys::take(keys::TAKES, &key);
    let old: Record = results.value(&name).ok()??;
    let is_behind = !old.archived().covers(&manifest.archived.frames) || manifest.deleted;
    let new = (is_behind && !old.deleted).then(|| merged(old.clone(), manifest))?;
    (encode(&new).len() <= update::MAX_RECORD_BYTES).then(|| Op::If {
        unchanged: vec![(name.clone(), results.revision_of(&name))],
        then: update::write(&key, Some(&old), Some(&new), None),
        otherwise: vec![Op::Get(name)],
    })
}
