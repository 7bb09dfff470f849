//! Keeps a camera in the region that it first dialled, since its recording is stored where its homes are.

use std::collections::BTreeSet;

use panorelay_proto::member::{Endpoint, RelayId};

/// Each relay calls its own region near, so a list of candidates does not say whether the camera is away.
#[derive(Debug, Default)]
pub(super) struct Region {
    /// The latest candidates of the camera's own region.
    own: Vec<Endpoint>,
    /// The candidates and homes that are known to be elsewhere.
    foreign: BTreeSet<RelayId>,
}

impl Region {
    /// Takes the candidates that are `near` the relay that named them, and those that are `far` from it.
    pub fn learn(&mut self, near: &[Endpoint], far: &[Endpoint]) {
        if self.own.is_empty() || near.iter().any(|it| self.is_own(it.relay)) {
            self.own = near.into();
            self.foreign.retain(|&relay| near.iter().all(|it| it.relay != relay));
            self.foreign.extend(far.iter().map(|it| it.relay));
        } else {
            self.foreign.extend(near.iter().map(|it| it.relay));
            // A relay may have come back with another address or certificate.
            for own in &mut self.own {
                if let Some(newer) = far.iter().find(|it| it.relay == own.relay) {
                    own.clone_from(newer);
                }
            }
        }
    }

    /// Forgets the foreign relays that are no longer `in_use`.
    pub fn retain(&mut self, in_use: impl Fn(RelayId) -> bool) {
        self.foreign.retain(|&relay| in_use(relay));
    }

    pub fn own(&self) -> &[Endpoint] {
        &self.own
    }

    pub fn is_own(&self, relay: RelayId) -> bool {
        self.own.iter().any(|it| it.relay == relay)
    }

    pub fn is_foreign(&self, relay: RelayId) -> bool {
        self.foreign.contains(&relay)
    }
}
