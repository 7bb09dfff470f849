//! Who may do what: tokens, which the operator issues, and tickets, which relays issue.

use serde::{Deserialize, Serialize};

use crate::call::CallName;
use crate::room::{ParticipantId, Role};

/// What a token allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Right {
    /// To publish as a call's camera.
    Publish,
    /// To watch a call.
    Watch,
    /// To watch a call, and to speak and point in it.
    Speak,
    /// To speak in a call, and to act as its guide.
    Guide,
    /// To read a call's recordings.
    Read,
    /// To see the cluster's status and metrics.
    Monitor,
    /// To delete recordings, and also to read and to monitor.
    Administer,
    /// To act as a relay of this cluster.
    Peer,
}

impl Right {
    /// Whether whoever has this right has `other`.
    pub fn includes(self, other: Self) -> bool {
        self == other
            || matches!(
                (self, other),
                (Self::Administer, Self::Read | Self::Monitor)
                    | (Self::Speak | Self::Guide, Self::Watch | Self::Speak)
            )
    }
}

impl std::fmt::Display for Right {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(out)
    }
}

/// A MAC key that all relays of a cluster share.
pub type Secret = [u8; 32];

/// Verifies tokens, and supplies the keys and the wall-clock time that I/O-free code cannot get
/// itself.
pub trait Authority: Send + Sync {
    /// Checks that `token` grants `right` in `call`, or a right that [includes](Right::includes)
    /// it. The error is shown to the token's bearer.
    fn check(&self, token: &str, call: &CallName, right: Right) -> Result<(), String>;
    /// The viewer that a valid token is bound to, if it names one.
    fn viewer(&self, _token: &str) -> Option<String> {
        None
    }
    /// The most that the bearer of a token may do in the call that it was admitted to, even if the
    /// token has expired since.
    fn role(&self, _token: &str) -> Role {
        Role::Listener
    }
    /// A token that gives this relay [`Right::Peer`] at the others.
    fn peer_token(&self) -> String;
    /// The secrets under which tickets are good. The first seals new ones. Never empty.
    fn secrets(&self) -> Vec<Secret>;
    /// Seconds since 1970. The relays' clocks need agree only to within minutes.
    fn calendar_s(&self) -> u64;
}

/// Lets anyone do anything: for a cluster on loopback, and for the simulator.
#[derive(Clone, Copy, Debug, Default)]
pub struct Open;

impl Authority for Open {
    fn check(&self, _: &str, _: &CallName, _: Right) -> Result<(), String> {
        Ok(())
    }

    fn role(&self, _: &str) -> Role {
        Role::Guide
    }

    fn peer_token(&self) -> String {
        String::new()
    }

    fn secrets(&self) -> Vec<Secret> {
        vec![Secret::default()]
    }

    fn calendar_s(&self) -> u64 {
        0
    }
}

/// Identifies one admission of one viewer to a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ViewerId(pub u64);

impl ViewerId {
    /// The number in cameras' tickets. No viewer has it, so a viewer's ticket cannot be used to
    /// publish.
    pub const CAMERA: Self = Self(0);

    /// The id of a viewer whose token names it. It is the same at each admission, so collecting
    /// more tickets gains the viewer no more sessions.
    pub fn named(name: &str) -> Self {
        let hash = blake3::hash(name.as_bytes());
        Self(hash.as_bytes()[..8].iter().fold(0, |id, &byte| id << 8 | u64::from(byte)).max(1))
    }
}

/// Proof that a viewer was admitted to a call. With it, the viewer changes relay without being
/// admitted again, even once its token has expired. To the viewer it is opaque text.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket(pub String);

impl std::fmt::Debug for Ticket {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("Ticket(..)")
    }
}

impl Ticket {
    /// How long a ticket is good for. A viewer's relay renews it long before that.
    pub const LIFE_S: u64 = 600;

    /// A ticket for the bearer of `token`.
    pub fn issue(keys: &dyn Authority, call: &CallName, token: &str, viewer: ViewerId) -> Self {
        let claim = format!("{:x}.{:x}", viewer.0, keys.calendar_s() + Self::LIFE_S);
        let secret = keys.secrets().first().copied().expect("an authority has a secret");
        Self(format!("{claim}.{}", seal(&secret, &claim, call, token)))
    }

    /// The viewer that the ticket admits, if it is genuine, unexpired, and for this call and token.
    pub fn check(&self, keys: &dyn Authority, call: &CallName, token: &str) -> Option<ViewerId> {
        let (claim, mark) = self.0.rsplit_once('.')?;
        let (viewer, expiry_s) = claim.split_once('.')?;
        let mark = blake3::Hash::from_hex(mark).ok()?;
        // Hashes compare in constant time.
        let genuine = keys.secrets().iter().any(|secret| seal(secret, claim, call, token) == mark);
        let current = u64::from_str_radix(expiry_s, 16).ok()? > keys.calendar_s();
        u64::from_str_radix(viewer, 16).ok().filter(|_| genuine && current).map(ViewerId)
    }
}

fn seal(secret: &Secret, claim: &str, call: &CallName, token: &str) -> blake3::Hash {
    blake3::keyed_hash(secret, format!("{call} {claim} {token}").as_bytes())
}

impl From<ViewerId> for ParticipantId {
    /// Keeps 48 bits, which JavaScript's numbers hold exactly.
    fn from(viewer: ViewerId) -> Self {
        Self(viewer.0 & ((1 << 48) - 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Keys(Vec<Secret>, u64);

    impl Authority for Keys {
        fn check(&self, _: &str, _: &CallName, _: Right) -> Result<(), String> {
            Err("expired".into())
        }
        fn peer_token(&self) -> String {
            String::new()
        }
        fn secrets(&self) -> Vec<Secret> {
            self.0.clone()
        }
        fn calendar_s(&self) -> u64 {
            self.1
        }
    }

    #[test]
    fn a_ticket_is_good_only_for_its_call_token_secret_and_time() {
        let (hall, yard) = ("hall".parse().unwrap(), "yard".parse().unwrap());
        let keys = Keys(vec![[1; 32]], 1000);
        let ticket = Ticket::issue(&keys, &hall, "token", ViewerId(7));
        assert_eq!(ticket.check(&keys, &hall, "token"), Some(ViewerId(7)));
        let rotated = Keys(vec![[2; 32], [1; 32]], 1000);
        assert_eq!(ticket.check(&rotated, &hall, "token"), Some(ViewerId(7)));

        assert_eq!(ticket.check(&keys, &yard, "token"), None);
        assert_eq!(ticket.check(&keys, &hall, "other"), None);
        assert_eq!(ticket.check(&Keys(vec![[2; 32]], 1000), &hall, "token"), None);
        assert_eq!(ticket.check(&Keys(vec![[1; 32]], 1000 + Ticket::LIFE_S), &hall, "token"), None);
        let altered = Ticket(ticket.0.replacen('7', "8", 1));
        assert_eq!(altered.check(&keys, &hall, "token"), None);
    }
}
