//! What relays have refused a client since one last took it in.
//!
//! A relay with a wrong clock, another key or another version refuses clients that the rest of the
//! cluster would serve. So a refusal stands only once a second relay agrees, or there is none to ask.

use std::net::SocketAddr;

use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Reason, Refusal};

use super::params::params;

/// The most refusals remembered.
const MAX_REFUSALS: usize = 16;

/// Where a connection was dialled to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Peer {
    pub address: SocketAddr,
    /// None for a relay that is known only by its address.
    pub relay: Option<RelayId>,
}

impl Peer {
    fn is(self, other: Self) -> bool {
        self.address == other.address || (self.relay.is_some() && self.relay == other.relay)
    }

    /// Two ports of one host may be shards of one relay.
    fn is_surely_not(self, other: Self) -> bool {
        match (self.relay, other.relay) {
            (Some(own), Some(other)) => own != other,
            _ => self.address.ip() != other.address.ip(),
        }
    }
}

impl From<SocketAddr> for Peer {
    fn from(address: SocketAddr) -> Self {
        Self { address, relay: None }
    }
}

impl From<&Endpoint> for Peer {
    fn from(endpoint: &Endpoint) -> Self {
        Self { address: endpoint.address, relay: Some(endpoint.relay) }
    }
}

/// Whether a refusal only says that its relay needs a moment.
pub(crate) fn is_brief(refusal: &Refusal) -> bool {
    refusal.retry_ms.is_some_and(|ms| TimeDelta::ms(ms.into()) < params().brief_refusal)
}

#[derive(Debug, Default)]
pub(super) struct Refusals {
    /// Each relay's latest reason, and until when that relay is left alone.
    said: Vec<(Peer, Reason, Time)>,
    /// The latest refusal that no second relay has agreed with, and when the user should hear of it.
    unconfirmed: Option<(Refusal, Time)>,
}

impl Refusals {
    /// Notes a refusal, and returns whether it stands. `known` are the relays that could be asked.
    pub fn add(&mut self, now: Time, peer: Peer, refusal: &Refusal, known: &[Peer]) -> bool {
        let Refusal { reason, retry_ms, .. } = *refusal;
        let is_about_client = matches!(reason, Reason::Denied | Reason::BadCall | Reason::Version);
        let rest = match retry_ms {
            Some(ms) => TimeDelta::ms(ms.into()).min(params().second_opinion_timeout),
            None if is_about_client => params().second_opinion_timeout,
            None => params().answer_timeout,
        };
        self.said.retain(|&(other, ..)| !other.is(peer));
        self.said.insert(0, (peer, reason, now + rest));
        self.said.truncate(MAX_REFUSALS);
        if !is_about_client && retry_ms.is_none() {
            return false;
        }
        let agreeing = || self.said.iter().filter(|it| it.1 == reason).map(|it| it.0);
        let stands = !is_brief(refusal)
            && (agreeing().any(|other| other.is_surely_not(peer))
                || known.iter().all(|&it| agreeing().any(|other| other.is(it))));
        let due = self.unconfirmed.take().map_or(now + params().second_opinion_timeout, |it| it.1);
        self.unconfirmed = (!stands).then(|| (refusal.clone(), due));
        stands
    }

    /// Whether a relay has refused too lately to be asked again.
    pub fn shuns(&self, now: Time, peer: Peer) -> bool {
        self.said.iter().any(|&(other, _, until)| now < until && other.is(peer))
    }

    /// Takes the refusal on which no other relay has had its say in time.
    pub fn take_overdue(&mut self, now: Time) -> Option<Refusal> {
        Some(self.unconfirmed.take_if(|(_, due)| now >= *due)?.0)
    }
}
