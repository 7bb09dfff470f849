//! Gives the catalog back its retired records, once in each epoch.
//!
//! A rebuild learns of takes from relays' disks, which forget those that are wholly archived. So the
//! auditor goes through the archive, and enters each finished take that has no record.

use std::collections::VecDeque;

use panorelay_proto::recording::{FrameSet, Key, Manifest};
use panorelay_proto::units::Time;
use panorelay_store::Op;

use crate::encoding::encode;
use crate::interface::Event;
use crate::keys;
use crate::params::{params, spacing};
use crate::record::Record;
use crate::results::Results;
use crate::update;

/// How far one auditor has come through the archive. Its successor starts again.
#[derive(Clone, Debug, Default)]
pub struct Adoption {
    /// The last take of the pages that have come.
    after: Option<Key>,
    /// The epoch for which a page has been asked for, while that is awaited.
    asked_in: Option<u64>,
    /// Transactions that wait, each with the number of takes that it is about.
    writes: VecDeque<(Vec<Op>, usize)>,
    due: Time,
}

impl Adoption {
    /// Asks for the next page, unless `results` show that this epoch has had them all.
    pub fn ask(&mut self, now: Time, epoch: u64, results: &Results) -> Option<Event> {
        let is_done = results.value(keys::ADOPTED) == Ok(Some(epoch));
        if is_done || self.asked_in.is_some() || !self.writes.is_empty() || now < self.due {
            return None;
        }
        self.asked_in = Some(epoch);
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
        let mut ops: Vec<_> = manifests.iter().filter_map(|it| adopt(it, region)).collect();
        ops.extend(next.is_none().then(|| Op::Put(keys::ADOPTED.into(), encode(&epoch))));
        (self.writes, self.after) = (update::batches(ops).into(), next);
    }

    /// When [`Self::next_write`] has a transaction.
    pub fn deadline(&self) -> Time {
        if self.writes.is_empty() { Time::NEVER } else { self.due }
    }

    /// The transaction that is due. It stays so until the store has confirmed it.
    pub fn next_write(&self, now: Time) -> Option<Vec<Op>> {
        self.writes.front().filter(|_| now >= self.due).map(|(ops, _)| ops.clone())
    }

    pub fn absorb_write(&mut self, now: Time, is_confirmed: bool) {
        self.due = match self.writes.pop_front_if(|_| is_confirmed) {
            Some((_, takes)) => now + spacing(takes, params().scans_per_second),
            None => now + params().heartbeat,
        };
    }
}

/// Enters a take that the archive says has ended, or forgets one that it has erased. A take that may
/// have gone on is left out, since a record would vouch for its end.
fn adopt(manifest: &Manifest, region: &str) -> Option<Op> {
    let key = manifest.key();
    let name = keys::take(keys::RETIRED, &key);
    if manifest.deleted {
        return Some(Op::Delete(name));
    }
    let mut record = Record::new(&manifest.take, region);
    record.recover(manifest, &FrameSet::default());
    record.merge_manifest(manifest);
    let value = encode(&record);
    let has_ended =
        manifest.is_closed() && (!manifest.is_end_presumed() || manifest.rank.is_some());
    (has_ended && value.len() <= update::MAX_RECORD_BYTES).then(|| Op::If {
        unchanged: update::no_record(&key),
        then: vec![Op::Put(name, value)],
        otherwise: Vec::new(),
    })
}
