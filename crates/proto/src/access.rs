//! Who may do what: tokens, which the operator issues, and tickets, which relays issue.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::call::CallName;
use crate::decisions::{Admission, Decisions};
use crate::room::{ParticipantId, Role, is_default};
use crate::stays::Stays;
use crate::unit::TakeId;
use crate::units::Rate;
use crate::wall_clock::WallTime;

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
    /// To play a call's recordings in a browser, or the one that the token names.
    Replay,
    /// To write notes on whatever its other rights show.
    Note,
    /// To read a call's recordings, and to play them.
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
                (Self::Administer, Self::Read | Self::Monitor | Self::Note)
                    | (Self::Administer | Self::Read, Self::Replay)
                    | (Self::Speak | Self::Guide, Self::Watch | Self::Speak)
            )
    }
}

impl std::fmt::Display for Right {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(out)
    }
}

/// The budgets that a call or a token can have, in Mbit/s.
pub const BUDGETS_MBPS: RangeInclusive<f64> = 0.1..=1000.0;

/// A MAC key that all relays of a cluster share.
pub type Secret = [u8; 32];

/// What the bearer of an expired token is told.
pub const EXPIRED: &str = "the token has expired";

/// How a token that was once good has been taken away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Withdrawal {
    /// It has been revoked, which puts its bearers out.
    #[error("the token has been revoked")]
    Revoked,
    /// Another link has taken its place. Those who are in stay.
    #[error("the link has been replaced, and is revoked for newcomers")]
    Replaced,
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
    /// Checks that `token` lets its bearer play the recording of this id.
    fn check_replay(&self, token: &str, call: &CallName, _recording: TakeId) -> Result<(), String> {
        self.check(token, call, Right::Replay)
    }
    /// The ranks of the only takes that a token may play, if it names any. A rank is a take's place among its call's.
    fn playable_ranks(&self, _token: &str) -> Option<RangeInclusive<u64>> {
        None
    }
    /// Whether a token that once gave `right` in `call` has been withdrawn. Its expiry is no withdrawal.
    fn withdrawal(&self, _token: &str, _call: &CallName, _right: Right) -> Option<Withdrawal> {
        None
    }
    /// How many of a call's tokens this node knows to be withdrawn. A node that knows of fewer is behind.
    fn withdrawn_tokens(&self, _call: &CallName) -> usize {
        0
    }
    /// Whether a camera's stream key has been revoked.
    fn is_stream_key_revoked(&self, _key: &str) -> bool {
        false
    }
    /// Whether a call's owner has deleted it. Its cameras may then only save what they have captured.
    fn is_deleted(&self, _call: &CallName) -> bool {
        false
    }
    /// What [lasts](Decisions::lasting) of a call's decisions by this node's copy of the cluster's calls.
    /// None if it should have such a copy, and has never had one.
    fn kept_decisions(&self, _call: &CallName) -> Option<Decisions> {
        Some(Decisions::default())
    }
    /// A number that changes whenever [`Self::withdrawal`] may answer otherwise. It is far cheaper.
    fn generation(&self) -> u64 {
        0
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
    /// The most seats that a call may have, if its owner has set a limit.
    fn max_viewers(&self, _call: &CallName) -> Option<u32> {
        None
    }
    /// The budget of each of a call's viewers, if its owner has set one.
    fn budget_of_call(&self, _call: &CallName) -> Option<Rate> {
        None
    }
    /// The budget that a token gives its bearer, if any. The token must have been checked.
    fn budget_of_token(&self, _token: &str) -> Option<Rate> {
        None
    }
    /// A token that gives this relay [`Right::Peer`] at the others.
    fn peer_token(&self) -> String;
    /// The secrets under which tickets are good. The first seals new ones. Never empty.
    fn secrets(&self) -> Vec<Secret>;
    /// The date by the [cluster's wall clock](crate::wall_clock).
    fn now(&self) -> WallTime;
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

    fn now(&self) -> WallTime {
        WallTime::default()
    }
}

/// Identifies one admission of one viewer to a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ViewerId(pub u64);

impl ViewerId {
    /// The number in cameras' tickets. No viewer has it, so a viewer's ticket cannot be used to
    /// publish.
    pub const CAMERA: Self = Self(0);

    /// This viewer, once it has been given a seat. The rest of its id stays random.
    pub fn in_seat(self, seat: ParticipantId) -> Self {
        Self(self.0 & !ParticipantId::MAX.0 | seat.0)
    }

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
    /// The rest.
    pub terms: Terms,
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
    /// Whether the bearer has used its seat, and not only been given it.
    #[serde(skip_serializing_if = "is_default")]
    pub has_arrived: bool,
    /// Whether the bearer was in the call when its link or its token's key was replaced.
    #[serde(skip_serializing_if = "is_default")]
    pub outlasts_link: bool,
    /// From when the bearer may be sent what happens in the call. None until it has been in.
    #[serde(skip_serializing_if = "is_default")]
    pub admission: Option<Admission>,
    /// The take during which it was issued. A camera's ticket is good for no other.
    #[serde(skip_serializing_if = "is_default")]
    pub take: Option<TakeId>,
    /// The latest takes during which a viewer has been in the call, in any run, oldest first.
    #[serde(skip_serializing_if = "is_default")]
    pub shown: Vec<TakeId>,
    /// A camera's take, which began before every [opening](crate::decisions::Run::opened_ms) after this one.
    #[serde(skip_serializing_if = "is_default")]
    pub tied: Option<(TakeId, u64)>,
    /// When the bearer was in the call while that was recorded. A guide needs none.
    #[serde(skip_serializing_if = "is_default")]
    pub stays: Stays,
    /// Until when the last of those is known to have lasted, in milliseconds on the call's clock.
    #[serde(skip_serializing_if = "is_default")]
    pub stayed_ms: u64,
    /// The relay that the bearer first asked, if that sent it to another region.
    #[serde(skip_serializing_if = "is_default")]
    pub referrer: Option<crate::member::RelayId>,
    /// The run in which it was issued, and [some of its decisions](Decisions::for_ticket).
    #[serde(skip_serializing_if = "is_default")]
    pub decisions: Decisions,
}

impl Terms {
    /// How many takes a ticket names as [shown](Self::shown).
    const MAX_SHOWN: usize = 8;

    /// Whether no lock keeps its bearer out.
    pub fn passes_lock(&self) -> bool {
        self.role == Role::Guide || self.named
    }

    /// Notes that the bearer is in the call during the present take, if there is one.
    pub fn note_shown(&mut self) {
        let new = self.take.filter(|take| !self.shown.contains(take));
        self.shown.extend(new);
        self.shown.drain(..self.shown.len().saturating_sub(Self::MAX_SHOWN));
    }
}

impl Pass {
    /// A pass that is good for [`Ticket::LIFE_S`] from now.
    pub fn new(keys: &dyn Authority, viewer: ViewerId, terms: Terms) -> Self {
        Self { viewer, expiry_s: keys.now().secs() + Ticket::LIFE_S, terms }
    }

    /// Its bearer's admission, by what the call's decisions now are.
    pub fn admission(&self, decisions: &Decisions) -> Admission {
        decisions.admission((self.viewer.into(), self.terms.passes_lock()), self.terms.admission)
    }

    /// Whether it is a camera's, and good for this take.
    pub fn publishes(&self, take: TakeId) -> bool {
        self.viewer == ViewerId::CAMERA && self.terms.take == Some(take)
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
    /// How long a ticket is good for, unless its take is still live. A relay renews it long before that.
    pub const LIFE_S: u64 = 600;
    /// How much longer a camera's is, so that it can return to its own take after a long outage.
    pub const CAMERA_GRACE_S: u64 = 24 * 3600;

    /// A ticket for the bearer of `token`.
    pub fn issue(keys: &dyn Authority, call: &CallName, token: &str, pass: &Pass) -> Self {
        let secret = keys.secrets().first().copied().expect("an authority has a secret");
        Self::under(&secret, call, token, pass)
    }

    /// Like [`Self::issue`], but good only for as long as this `secret` is.
    pub fn under(secret: &Secret, call: &CallName, token: &str, pass: &Pass) -> Self {
        let terms = serde_json::to_string(&pass.terms).expect("it is plain data");
        let claim = format!("{:x}.{:x}.{terms}", pass.viewer.0, pass.expiry_s);
        Self(format!("{claim}.{}", seal(secret, &claim, call, token)))
    }

    /// What the ticket says, if it is genuine, unexpired, and for this call and token. A camera's is
    /// good whatever its date, since a wrong wall clock must never keep frames from being saved.
    pub fn check(&self, keys: &dyn Authority, call: &CallName, token: &str) -> Option<Pass> {
        self.open(keys, call, token)
            .filter(|pass| pass.expiry_s > keys.now().secs() || pass.viewer == ViewerId::CAMERA)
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
        let terms = serde_json::from_str(parts.next()?).ok()?;
        Some(Pass { viewer, expiry_s, terms })
    }
}

fn seal(secret: &Secret, claim: &str, call: &CallName, token: &str) -> blake3::Hash {
    blake3::keyed_hash(secret, format!("{call} {claim} {token}").as_bytes())
}

impl From<ViewerId> for ParticipantId {
    fn from(viewer: ViewerId) -> Self {
        Self(viewer.0 & Self::MAX.0)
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
        fn now(&self) -> WallTime {
            WallTime::from_secs(self.1)
        }
    }

    #[test]
    fn a_ticket_is_good_only_for_its_call_token_secret_and_time() {
        let (hall, yard) = ("hall".parse().unwrap(), "yard".parse().unwrap());
        let keys = Keys(vec![[1; 32]], 1000);
        let terms = Terms { role: Role::Guide, take: Some(TakeId(5)), ..Terms::default() };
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
    fn a_cameras_ticket_saves_its_own_take_whatever_its_date() {
        let (keys, hall) = (|late_s| Keys(vec![[1; 32]], 1000 + late_s), "hall".parse().unwrap());
        let terms = Terms { take: Some(TakeId(5)), ..Terms::default() };
        let pass = Pass::new(&keys(0), ViewerId::CAMERA, terms);
        let ticket = Ticket::issue(&keys(0), &hall, "token", &pass);
        let pass = ticket.check(&keys(30 * Ticket::CAMERA_GRACE_S), &hall, "token").unwrap();
        assert!(pass.publishes(TakeId(5)) && !pass.publishes(TakeId(6)));
    }
}
