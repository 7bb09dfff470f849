//! Finds the takes that a disk has and cannot read, and that have no records.
//!
//! They are typically imported logs with the wrong owner. A log's name tells its call, so only the reads
//! that would leave it out need fail.

use std::collections::BTreeSet;

use panorelay_proto::call::CallName;
use panorelay_proto::recording::{CameraId, Key};
use panorelay_proto::units::Time;
use panorelay_store::{List, Op};
use serde::{Deserialize, Serialize};

use crate::interface::{Inventory, Scope};
use crate::keys;
use crate::params::params;
use crate::results::Results;
use crate::update::MAX_BATCH;

/// With so many calls, any other may be affected too.
const MAX_CALLS: usize = 16;

/// The calls of such takes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unentered(BTreeSet<CallName>);

impl Unentered {
    /// One of them that a listing would lack a take of, if there may be any.
    pub fn within<'a>(&'a self, scope: &'a Scope) -> Option<&'a CallName> {
        match scope {
            Scope::Call(call) | Scope::Expiring(call) | Scope::Take(Key { call, .. })
                if self.0.len() < MAX_CALLS =>
            {
                self.0.get(call)
            }
            _ => self.0.first(),
        }
    }
}

/// Goes through a disk's unreadable takes again and again, for as long as it has any.
#[derive(Clone, Debug, Default)]
pub struct Search {
    /// What the last pass found, and the present one so far.
    pub found: Unentered,
    in_this_pass: Unentered,
    /// The takes that were last asked for.
    batch: Vec<Key>,
    /// None while the disk has no such takes, and never while the store is being asked.
    due: Option<Time>,
}

impl Search {
    pub fn deadline(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    /// The reads for the next batch, if one is due.
    pub fn poll(&mut self, now: Time, inventory: &dyn Inventory) -> Option<Vec<Op>> {
        if self.due.is_some_and(|due| now < due) {
            return None;
        }
        let first = inventory.unread_after(self.batch.last());
        let keys = std::iter::successors(first, |key| inventory.unread_after(Some(key)));
        self.batch = keys.take(MAX_BATCH / 2).collect();
        if self.batch.is_empty() {
            self.found = std::mem::take(&mut self.in_this_pass);
            let has_any = !self.found.0.is_empty() || inventory.hides_takes();
            self.due = has_any.then(|| now + params().heartbeat);
            return None;
        }
        self.due = Some(Time::NEVER);
        Some(self.batch.iter().flat_map(prefixes).map(|it| Op::List(List::under(it, 1))).collect())
    }

    /// Takes in the store's answer. Without one, the pass begins anew.
    pub fn absorb(&mut self, now: Time, results: Option<&Results>) {
        let Some(results) = results else {
            (self.batch, self.due) = (Vec::new(), Some(now + params().heartbeat));
            return;
        };
        self.due = Some(now + params().min_interval * 2.0);
        let has_record = |key| prefixes(key).iter().any(|it| results.under(it).next().is_some());
        for key in self.batch.iter().filter(|key| !has_record(key)) {
            for Unentered(calls) in [&mut self.found, &mut self.in_this_pass] {
                calls.extend((calls.len() < MAX_CALLS).then(|| key.call.clone()));
            }
        }
    }
}

/// What the key of a take's record begins with. An earlier release's log does not name its camera.
fn prefixes(key: &Key) -> [String; 2] {
    [keys::TAKES, keys::RETIRED].map(|prefix| match key.camera == Some(CameraId::default()) {
        true => keys::number(prefix, key),
        false => keys::take(prefix, key),
    })
}
