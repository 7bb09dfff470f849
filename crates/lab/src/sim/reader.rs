//! A client that reads one recording back through the cluster, and notes what it finds.

use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::units::Time;
use panorelay_reader::{AdminClient, AdminError, Finding};

use super::client::Witness;
use crate::history::ReadBack;

/// An operator that notes what it reads.
pub struct Reader {
    pub call: usize,
    pub operator: AdminClient,
    pub read: ReadBack,
    /// Whether a command would have failed.
    pub has_doubt: bool,
    pub last_finding_at: Time,
    pub may_fail: bool,
}

/// A read that began while the run went on.
#[derive(Debug)]
pub struct EarlyRead {
    /// The call.
    pub call: usize,
    /// What it gave.
    pub read: ReadBack,
    /// Whether it passed that for all that had been saved.
    pub is_sure: bool,
    /// When it was over.
    pub until: Time,
    /// Whether it was cut off from some relays, or found no catalog.
    pub may_fail: bool,
}

impl Witness for Reader {}

impl Reader {
    fn collect(&mut self, now: Time, net: &mut dyn Net) {
        while let Some(finding) = self.operator.poll(now, net) {
            let is_doubtful = match &finding {
                Ok(Finding::Listed(listing)) => listing.may_hide_takes(),
                Ok(Finding::Read(account)) => !account.is_whole(),
                Ok(_) => false,
                Err(_) => true,
            };
            if is_doubtful {
                tracing::debug!("{now} a read of call {} fails: {finding:?}", self.call);
            }
            self.last_finding_at = now;
            self.has_doubt |= is_doubtful;
            self.may_fail |= matches!(finding, Err(AdminError::NoCatalog(_)));
            let Ok(finding) = finding else { return };
            self.read.add(&finding);
        }
    }
}

impl Machine for Reader {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        self.operator.handle(now, conn, event, net);
        self.collect(now, net);
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        self.operator.wake(now, net);
        self.collect(now, net);
    }

    fn deadline(&self) -> Time {
        self.operator.deadline()
    }
}
