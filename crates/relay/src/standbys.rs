//! What a shard keeps in order to find standbys for the viewers of a large call.

use std::collections::VecDeque;
use std::sync::Arc;

use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Constraints, Partner};

use super::context::Context;
use crate::admission::params::params;

/// One call's partners, and its viewers who wait for a standby among them.
#[derive(Default)]
pub(super) struct Standbys {
    pub partners: Arc<[Partner]>,
    named_at: Time,
    /// Each with the relays that it asks to avoid. A session waits only once, so it needs no other limit.
    pub waiting: VecDeque<(ConnId, Vec<RelayId>)>,
}

impl Standbys {
    pub fn on_partners(&mut self, now: Time, partners: Arc<[Partner]>) {
        (self.partners, self.named_at) = (partners, now);
    }

    /// Whether a request is one for this shard to answer.
    pub fn can_answer(&self, constraints: &Constraints, cx: &Context<'_>) -> bool {
        constraints.edge == Some(cx.shard.id())
            && !self.partners.is_empty()
            && cx.now - self.named_at < params().memory
    }
}
