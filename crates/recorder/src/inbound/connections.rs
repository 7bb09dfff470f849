//! The connections that others have opened, and the rights that each has proved.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::access::{Authority, Right, Withdrawal};
use panorelay_proto::call::CallName;
use panorelay_proto::machine::ConnId;
use panorelay_proto::recording::{Key, RecorderHello};
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Reason, Refusal, misbehaved};

use super::access::{self, Grant};
use crate::arrival::Arrival;
use crate::params::params;
use crate::takes::Takes;

/// How often a connection's token is looked at again.
const REVIEW_INTERVAL: TimeDelta = TimeDelta::ms(500);

pub(crate) type Connections = BTreeMap<ConnId, Connection>;

/// Stands for the call in checks of rights that are not about one call.
pub(crate) fn any_call() -> CallName {
    "cluster".parse().expect("it is a valid name")
}

/// Takes are numbered by the time, but a camera's clock may be ahead.
pub(crate) fn newest_take(authority: &dyn Authority, takes: &Takes, call: &CallName) -> TakeId {
    let held = takes.all.range(Key::of_call(call)).next_back().map(|(key, _)| key.take);
    TakeId(authority.now().secs() * 1000).max(held.unwrap_or_default())
}

/// Why a connection is to be closed.
pub(crate) enum Expiry {
    /// It is told why.
    Refused(Refusal),
    /// It may dial again, or has never said who it is.
    Silent,
}

/// One connection that somebody else opened.
#[derive(Debug, Default)]
pub(crate) struct Connection {
    since: Time,
    /// Whether it has said anything since the last heartbeat.
    pub has_spoken: bool,
    /// How many of the cluster's ids it has been told. Those are only ever added to.
    pub told_ids: usize,
    pub hello: Option<RecorderHello>,
    /// The latest right that it proved.
    granted: Option<Grant>,
    /// When its token is next looked at.
    review_at: Time,
    pub follows: BTreeSet<Key>,
    /// The frame that it is sending.
    pub arrival: Option<(Key, Arrival)>,
}

impl Connection {
    pub fn new(now: Time) -> Self {
        Self { since: now, ..Self::default() }
    }

    pub fn hello(&self) -> Result<&RecorderHello, Refusal> {
        self.hello.as_ref().ok_or_else(|| misbehaved("say hello first"))
    }

    pub fn right(&self) -> Option<Right> {
        self.granted.as_ref().map(|grant| grant.right)
    }

    /// Checks a right, unless it is the one that the connection proved last.
    pub fn authorise(
        &mut self,
        judge: (&dyn Authority, &Takes),
        right: Right,
        call: &CallName,
    ) -> Result<&Grant, Refusal> {
        match self.granted.take_if(|grant| (grant.right, &grant.call) == (right, call)) {
            Some(grant) => Ok(self.granted.insert(grant)),
            None => self.authorise_afresh(judge, right, call),
        }
    }

    pub fn authorise_afresh(
        &mut self,
        (authority, takes): (&dyn Authority, &Takes),
        right: Right,
        call: &CallName,
    ) -> Result<&Grant, Refusal> {
        let pass = access::check(authority, self.hello()?, right, call)?;
        let newest_take = newest_take(authority, takes, call);
        Ok(self.granted.insert(Grant { right, call: call.clone(), pass, newest_take }))
    }

    /// Whether it has shown no right in time, or its token has been withdrawn.
    pub fn review(&mut self, now: Time, authority: &dyn Authority) -> Option<Expiry> {
        let Some(Grant { right, call, .. }) = &self.granted else {
            return (now - self.since > params().hello_timeout).then_some(Expiry::Silent);
        };
        if now < self.review_at {
            return None;
        }
        self.review_at = now + REVIEW_INTERVAL;
        let why = access::withdrawal(authority, self.hello.as_ref()?, *right, call)?;
        // After a change of keys a camera or a relay has something newer to dial again with.
        let may_redial =
            matches!(right, Right::Publish | Right::Peer) && why != Withdrawal::Revoked;
        Some(if may_redial {
            Expiry::Silent
        } else {
            Expiry::Refused(Refusal::new(Reason::Denied, why))
        })
    }
}
