//! Who may do what: tokens, which the operator issues, and tickets, which relays issue.

use serde::{Deserialize, Serialize};

use crate::call::CallName;
use crate::room::{Author, ParticipantId, Role};
use crate::unit::TakeId;

/// What a token allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

/// How a token that was once good has been taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Withdrawal {
    /// The key file revokes it.
    #[error("the token has been revoked")]
    Revoked,
    /// The key that signed it has been removed.
    #[error("the token is not signed with a key of this cluster")]
    KeyRemoved,
}

/// Verifies tokens, and supplies the keys and the wall-clock time that I/O-free code cannot get
/// itself.
pub trait Authority: Send + Sync {
    /// Checks that `token` grants `right` in `call`, or a right that [includes](Right::includes)
    /// it. The error is shown to the token's bearer.
    fn check(&self, token: &str, call: &CallName, right: Right) -> Result<(), String>;
    /// Whether a token that once gave `right` has been withdrawn. Its expiry is no withdrawal.
    fn withdrawal(&self, _token: &str, _right: Right) -> Option<Withdrawal> {
        None
    }
    /// The viewer that a token is bound to, if it names one, even if it has expired since.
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
    /// The same in milliseconds, for what relays can do better if their clocks agree better.
    fn calendar_ms(&self) -> u64 {
        self.calendar_s().saturating_mul(1000)
    }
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

/// What a [`Ticket`] says of its bearer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pass {
    /// Who it is.
    pub viewer: ViewerId,
    /// Until when, in seconds since 1970, it excuses the expiry of the token.
    pub expiry_s: u64,
    /// The rest. A ticket that a relay of an earlier release can read has none.
    pub terms: Option<Terms>,
}

/// What a ticket allows beyond its token's expiry, and what it keeps that the token cannot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Terms {
    /// The token's role, which cannot be read once its key is gone.
    #[serde(skip_serializing_if = "is_default")]
    pub role: Role,
    /// Whether the token names its viewer.
    #[serde(skip_serializing_if = "is_default")]
    pub named: bool,
    /// Whether the bearer has yet to be admitted, as when it waits for the camera.
    #[serde(skip_serializing_if = "is_default")]
    pub waiting: bool,
    /// Until when, by the call's [clock](crate::room::ClockReading), the bearer counts as being in
    /// the call. So long the ticket passes a lock or the withdrawal of its token.
    #[serde(skip_serializing_if = "is_default")]
    pub inside_ms: u64,
    /// When the bearer last came in as anybody with its token could have. A lock from before that
    /// puts it out, since its relay cannot have heard of it.
    #[serde(skip_serializing_if = "is_default")]
    pub entered_ms: u64,
    /// Above the version of the [last removal](crate::decisions::Decisions::last_removal) after which
    /// the guide has had time to see the bearer. Until the next, the ticket passes a lock from
    /// before `inside_ms` after that time too.
    #[serde(skip_serializing_if = "is_default")]
    pub seen: u32,
    /// As `inside_ms`, but only of a stay of half a minute without a break. If it is after the lock,
    /// the bearer keeps its place through others' removals, unless its token is withdrawn.
    #[serde(skip_serializing_if = "is_default")]
    pub settled_ms: u64,
    /// Whether the bearer was also seen after its token was withdrawn.
    #[serde(skip_serializing_if = "is_default")]
    pub seen_withdrawn: bool,
    /// The absences through which the bearer has kept its place, oldest first.
    #[serde(skip_serializing_if = "is_default")]
    pub absences: Vec<Absence>,
    /// The one take that a camera's ticket is good for.
    #[serde(skip_serializing_if = "is_default")]
    pub take: Option<TakeId>,
    /// The call's [`lock_changes`](crate::room::RoomState::lock_changes), so that the lock outlives
    /// all relays.
    #[serde(skip_serializing_if = "is_default")]
    pub lock: u32,
    /// Who made that change, and when.
    #[serde(skip_serializing_if = "is_default")]
    pub lock_by: Option<Author>,
    /// In a guide's or a camera's ticket likewise the newest rulings, [packed](crate::decisions::Decisions::pack).
    #[serde(skip_serializing_if = "is_default")]
    pub ruled: String,
    /// [Their turns](crate::decisions::Decisions::pack_turns).
    #[serde(skip_serializing_if = "is_default")]
    pub turns: String,
}

/// A return, and the [`Terms`] as they were before it. A lock or a removal that its relay had not heard of is applied to these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Absence {
    /// [`Terms::inside_ms`].
    pub inside_ms: u64,
    /// [`Terms::seen`].
    pub seen: u32,
    /// [`Terms::settled_ms`].
    pub settled_ms: u64,
    /// When the bearer came back.
    pub returned_ms: u64,
    /// Whether its token had been withdrawn by then.
    #[serde(skip_serializing_if = "is_default")]
    pub withdrawn: bool,
    /// The version of the lock that its relay knew of.
    #[serde(skip_serializing_if = "is_default")]
    pub lock: u32,
    /// The version of the last removal that its relay knew of.
    #[serde(skip_serializing_if = "is_default")]
    pub removal: u32,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Pass {
    /// A pass that is good for [`Ticket::LIFE_S`] from now.
    pub fn new(keys: &dyn Authority, viewer: ViewerId, terms: Terms) -> Self {
        Self { viewer, expiry_s: keys.calendar_s() + Ticket::LIFE_S, terms: Some(terms) }
    }

    /// Whether it is a camera's, and good for this take.
    pub fn publishes(&self, take: TakeId) -> bool {
        self.viewer == ViewerId::CAMERA
            && self.terms.as_ref().is_none_or(|it| it.take == Some(take))
    }
}

/// A sealed [`Pass`]. With it, a viewer or a camera changes relay without being admitted again, even
/// once its token has expired. To its bearer it is opaque text.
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
    /// How much longer a camera's is, since a relay whose calendar is ahead may be the only one left
    /// to save to. It covers a wrong time zone, and lets the camera go on with its own take alone.
    pub const CAMERA_GRACE_S: u64 = 24 * 3600;

    /// A ticket for the bearer of `token`.
    pub fn issue(keys: &dyn Authority, call: &CallName, token: &str, pass: &Pass) -> Self {
        let secret = keys.secrets().first().copied().expect("an authority has a secret");
        Self::under(&secret, call, token, pass)
    }

    /// Like [`Self::issue`], but good only for as long as this `secret` is.
    pub fn under(secret: &Secret, call: &CallName, token: &str, pass: &Pass) -> Self {
        let mut claim = format!("{:x}.{:x}", pass.viewer.0, pass.expiry_s);
        if let Some(terms) = &pass.terms {
            claim = format!("{claim}.{}", serde_json::to_string(terms).expect("it is plain data"));
        }
        Self(format!("{claim}.{}", seal(secret, &claim, call, token)))
    }

    /// What the ticket says, if it is genuine, unexpired, and for this call and token.
    pub fn check(&self, keys: &dyn Authority, call: &CallName, token: &str) -> Option<Pass> {
        let (pass, calendar_s) = (self.open(keys, call, token)?, keys.calendar_s());
        if pass.expiry_s > calendar_s {
            return Some(pass);
        }
        let Terms { role, named, take, .. } = pass.terms?;
        let has_grace = pass.viewer == ViewerId::CAMERA
            && take.is_some()
            && calendar_s - pass.expiry_s < Self::CAMERA_GRACE_S;
        // The guide's decisions lapse with the ticket's date.
        let terms = Some(Terms { role, named, take, ..Terms::default() });
        has_grace.then_some(Pass { terms, viewer: pass.viewer, expiry_s: pass.expiry_s })
    }

    /// Like [`Self::check`], but the ticket may have expired.
    pub fn open(&self, keys: &dyn Authority, call: &CallName, token: &str) -> Option<Pass> {
        let (claim, mark) = self.0.rsplit_once('.')?;
        let mark = blake3::Hash::from_hex(mark).ok()?;
        // Hashes compare in constant time. A space would blur where the token begins in the seal.
        let genuine = keys.secrets().iter().any(|secret| seal(secret, claim, call, token) == mark);
        let mut parts = (genuine && !claim.contains(' ')).then(|| claim.splitn(3, '.'))?;
        let mut number = || u64::from_str_radix(parts.next()?, 16).ok();
        let (viewer, expiry_s) = (ViewerId(number()?), number()?);
        let terms = parts.next().map(serde_json::from_str).transpose().ok()?;
        Some(Pass { viewer, expiry_s, terms })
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
        let terms = Terms { role: Role::Guide, inside_ms: 5, ..Terms::default() };
        let pass = Pass::new(&keys, ViewerId(7), terms);
        let ticket = Ticket::issue(&keys, &hall, "token", &pass);
        assert_eq!(ticket.check(&keys, &hall, "token"), Some(pass.clone()));
        let rotated = Keys(vec![[2; 32], [1; 32]], 1000);
        assert_eq!(ticket.check(&rotated, &hall, "token"), Some(pass));

        assert_eq!(ticket.check(&keys, &yard, "token"), None);
        assert_eq!(ticket.check(&keys, &hall, "other"), None);
        assert_eq!(ticket.check(&Keys(vec![[2; 32]], 1000), &hall, "token"), None);
        assert_eq!(ticket.check(&Keys(vec![[1; 32]], 1000 + Ticket::LIFE_S), &hall, "token"), None);
        let altered = Ticket(ticket.0.replacen('7', "8", 1));
        assert_eq!(altered.check(&keys, &hall, "token"), None);
        let longer = Ticket(ticket.0.replacen(":5", ":9", 1));
        assert_eq!(longer.check(&keys, &hall, "token"), None);
    }

    #[test]
    fn a_ticket_from_an_earlier_release_is_still_read() {
        let (keys, hall) = (Keys(vec![[1; 32]], 1000), "hall".parse().unwrap());
        let old = Ticket(format!("7.640.{}", blake3::keyed_hash(&[1; 32], b"hall 7.640 token")));
        let pass = Pass { viewer: ViewerId(7), expiry_s: 1600, terms: None };
        assert_eq!(old.check(&keys, &hall, "token"), Some(pass));
    }

    #[test]
    fn a_cameras_ticket_outlasts_its_date_but_the_decisions_in_it_do_not() {
        let (keys, hall) = (|late_s| Keys(vec![[1; 32]], 1000 + late_s), "hall".parse().unwrap());
        let bare = Terms { take: Some(TakeId(5)), ..Terms::default() };
        let terms = Terms { lock: 1, ruled: "1".into(), turns: "1-1".into(), ..bare.clone() };
        let pass = Pass::new(&keys(0), ViewerId::CAMERA, terms.clone());
        let ticket = Ticket::issue(&keys(0), &hall, "token", &pass);
        let terms_after = |late_s| ticket.check(&keys(late_s), &hall, "token")?.terms;
        assert_eq!(terms_after(Ticket::LIFE_S - 1), Some(terms));
        assert_eq!(terms_after(Ticket::LIFE_S), Some(bare));
        assert_eq!(terms_after(Ticket::LIFE_S + Ticket::CAMERA_GRACE_S), None);
    }
}
