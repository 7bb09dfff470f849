//! Which relay audits. Two auditors at once would only repeat each other's work.

use panorelay_proto::member::RelayId;
use panorelay_proto::units::Time;
use panorelay_store::{Op, Revision};

use crate::ages::Ages;
use crate::encoding::encode;
use crate::keys;
use crate::params::params;
use crate::results::{Results, if_unchanged};
use crate::status::AuditRecord;

/// The audit key, as one relay last read it.
#[derive(Clone, Debug, Default)]
pub struct Lease {
    pub record: AuditRecord,
    revision: Revision,
    is_free: bool,
    renewed_at: Time,
}

impl Lease {
    pub fn is_held_by(&self, relay: RelayId) -> bool {
        self.revision != Revision::ABSENT && self.record.auditor == relay
    }

    /// Renews the lease, or takes it if it is free. The counts stay unless there are `newer` ones.
    pub fn renew(
        &mut self,
        now: Time,
        auditor: RelayId,
        newer: Option<&AuditRecord>,
    ) -> Option<Op> {
        let inspected_ms = newer.and_then(|it| it.inspected_ms).or(self.record.inspected_ms);
        let record = AuditRecord { auditor, inspected_ms, ..newer.unwrap_or(&self.record).clone() };
        let is_due = record != self.record || now - self.renewed_at >= params().heartbeat * 0.5;
        (self.is_free || is_due && self.is_held_by(auditor)).then(|| {
            self.renewed_at = now;
            let put = Op::Put(keys::AUDIT.into(), encode(&record));
            if_unchanged(keys::AUDIT.into(), self.revision, vec![put])
        })
    }

    pub fn is_free(&self) -> bool {
        self.is_free
    }

    /// Takes in a read of the audit key that was sent at `sent_at`.
    pub fn absorb(&mut self, sent_at: Time, results: &Results, ages: &Ages) {
        // Counts that cannot be decoded are made anew by the next pass.
        self.record = results.value(keys::AUDIT).ok().flatten().unwrap_or_default();
        self.revision = results.revision_of(keys::AUDIT);
        self.is_free =
            self.revision == Revision::ABSENT || ages.has_stopped(sent_at, self.revision);
    }
}
