//! The relays of other regions that a newcomer asks as well, because its own cannot reach them.
//!
//! A newcomer stays in the region that admits it, so they are tried only while it is being told of them.

use std::net::SocketAddr;

use panorelay_proto::member::Endpoint;
use panorelay_proto::units::Time;
use panorelay_proto::wire::Message;

use super::params::params;

#[derive(Debug, Default)]
pub(super) struct Referrals {
    endpoints: Vec<Endpoint>,
    until: Time,
    turns: usize,
}

impl Referrals {
    /// Takes the latest of them. Returns whether it had none.
    pub fn replace(&mut self, now: Time, mut endpoints: Vec<Endpoint>) -> bool {
        endpoints.truncate(Message::MAX_FALLBACKS);
        self.until = now + params().handshake_timeout * 2.0;
        std::mem::replace(&mut self.endpoints, endpoints).is_empty()
    }

    /// Those that have not lapsed.
    pub fn current(&mut self, now: Time) -> &[Endpoint] {
        if now >= self.until {
            self.endpoints.clear();
        }
        &self.endpoints
    }

    /// The address to dial, unless this turn goes to an entry, as every other does.
    pub fn next(&mut self, now: Time) -> Option<SocketAddr> {
        let index = (self.turns / 2).checked_rem(self.current(now).len())?;
        self.turns += 1;
        (self.turns % 2 == 1).then_some(self.endpoints[index].address)
    }
}
