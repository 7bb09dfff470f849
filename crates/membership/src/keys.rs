//! A cluster's keys, and the tokens that they sign.
//!
//! A token is a JWT signed with HS256. Every key verifies and the first signs, so a key can be
//! replaced without a moment at which two relays disagree. A line `revoked TOKEN` among the keys
//! puts that token's bearers out, and `replaced TOKEN` only stops it from admitting anyone new.
//! Each call's [rules](panorelay_control::CallRules) can do the same.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard};
use std::time::Duration;
use std::{fmt, thread};

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use panorelay_control::Calls;
pub use panorelay_control::Scope;
use panorelay_proto::access::{Authority, BUDGETS_MBPS, EXPIRED, Right, Secret, Withdrawal};
use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Decisions;
use panorelay_proto::room::Role;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::Rate;
use panorelay_proto::wall_clock::WallTime;
use panorelay_transport::wall_clock::{WALL_CLOCK, WallClock};
use serde::{Deserialize, Serialize};

use crate::key_file::{self, Line, MIN_KEY_BYTES};
pub use crate::key_file::{REPLACED, REVOKED, signed_part};
use crate::typed_file;

/// How often the file is polled. Unlike a signal, polling also works where files are swapped under
/// a container. It leaves time to put a revoked token's bearers out within a second.
pub const READ_EVERY: Duration = Duration::from_millis(250);
/// A file that is being written in place lacks its last lines. So a withdrawal stands until this many
/// reads in a row, which take a minute, have found the file the same and without it.
const READS_TO_LIFT: u32 = 240;
/// A bad token costs a shard one hash for each.
const MAX_KEYS: usize = 8;
/// How early a token may be used. A fraction in `nbf` is rounded, and its maker's clock may be ahead.
const NBF_LEEWAY_S: u64 = 2;
/// A relay's token is used at once, but relays' clocks may differ by minutes.
pub const PEER_TOKEN_LIFE: Duration = Duration::from_secs(600);

/// A key file that cannot be used. It never quotes the file.
#[derive(Debug, thiserror::Error)]
#[error("keys in {0}: {1}")]
pub struct KeysError(PathBuf, String);

/// What a token says of its bearer, beyond its rights.
#[derive(Clone, Debug, Default)]
pub struct Bearer {
    /// The one viewer that it is for.
    pub viewer: Option<String>,
    /// The bearer's budget.
    pub max_mbps: Option<f64>,
}

impl Bearer {
    /// One viewer, without a budget of its own.
    pub fn named(viewer: &str) -> Self {
        Self { viewer: Some(viewer.into()), max_mbps: None }
    }
}

/// The keys of a cluster, which can be replaced while it runs.
pub struct Keys {
    file: RwLock<KeyFile>,
    /// The records of the calls, whose rules limit their tokens.
    calls: Calls,
    /// Counts the changes of the file.
    generation: AtomicU64,
    clock: &'static WallClock,
}

struct KeyFile {
    keys: Vec<Key>,
    /// The tokens and stream keys that it lists as revoked or replaced.
    listed: BTreeMap<String, Withdrawal>,
    /// Those, and any that it has listed lately.
    withdrawn: BTreeMap<String, Withdrawal>,
    unchanged_reads: u32,
}

/// Adds a withdrawal. A revocation is never weakened.
fn withdraw(all: &mut BTreeMap<String, Withdrawal>, what: String, how: Withdrawal) {
    let stands = all.entry(what).or_insert(how);
    *stands = if how == Withdrawal::Revoked { how } else { *stands };
}

/// The one call that a token claims to be for, if it is not for several. Nothing is verified.
pub fn claimed_call(token: &str) -> Option<CallName> {
    unverified(token)?.call.parse().ok()
}

/// The one recording that a token claims to play. Nothing is verified.
pub fn claimed_recording(token: &str) -> Option<TakeId> {
    unverified(token)?.recording
}

fn unverified(token: &str) -> Option<Claims> {
    Some(jsonwebtoken::dangerous::insecure_decode(token).ok()?.claims)
}

#[derive(PartialEq)]
struct Key {
    /// Signs the tokens of cameras, viewers and operators: the key's text as it stands.
    text: Vec<u8>,
    /// These are derived, so that no claim that a site can be talked into signing makes a relay.
    peers: Secret,
    tickets: Secret,
}

impl Key {
    fn signing(&self, right: Right) -> &[u8] {
        if right == Right::Peer { &self.peers } else { &self.text }
    }
}

#[derive(Serialize, Deserialize)]
struct Claims {
    call: String,
    right: Rights,
    /// Some libraries write a fraction.
    exp: serde_json::Number,
    #[serde(default, skip_serializing)]
    nbf: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    viewer: Option<String>,
    /// The id of the one recording that it may play.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    recording: Option<TakeId>,
    /// The ranks of the first and the last take that it may play. A recording can gain takes after it is shared.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    ranks: Option<(u64, u64)>,
    /// Its bearer's budget.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    max_mbps: Option<f64>,
    /// Only tells a token from another with the same claims (RFC 7519, 4.1.7).
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    jti: Option<String>,
}

fn new_jti() -> String {
    format!("{:x}", fastrand::u64(..))
}

impl Claims {
    fn scope(&self) -> Result<Scope, String> {
        self.call.parse().map_err(|why| format!("the token names no call: {why}"))
    }

    fn current_at(self, now_s: u64) -> Result<Self, &'static str> {
        if self.exp.as_f64().is_none_or(|exp| exp < now_s as f64) {
            return Err(EXPIRED);
        }
        if self.nbf.is_some_and(|nbf| nbf.round() > (now_s + NBF_LEEWAY_S) as f64) {
            return Err("the token is not valid yet");
        }
        Ok(self)
    }

    fn of_link(call: &CallName, right: Right, expires_s: u64) -> Self {
        let (call, jti) = (call.as_str().into(), Some(new_jti()));
        let (right, exp) = (Rights::One(right), expires_s.into());
        Self {
            call,
            right,
            exp,
            nbf: None,
            viewer: None,
            recording: None,
            ranks: None,
            max_mbps: None,
            jti,
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Rights {
    One(Right),
    Several(Vec<Right>),
}

impl Rights {
    fn give(&self, wanted: Right) -> bool {
        match self {
            Self::One(right) => right.includes(wanted),
            Self::Several(rights) => rights.iter().any(|right| right.includes(wanted)),
        }
    }

    fn require(&self, wanted: Right) -> Result<(), String> {
        let why = || format!("the token does not give the right to {wanted}");
        self.give(wanted).then_some(()).ok_or_else(why)
    }
}

impl Keys {
    /// The text of a new key.
    pub fn generate() -> String {
        let mut bytes = [0; MIN_KEY_BYTES];
        aws_lc_rs::rand::fill(&mut bytes).expect("the system has randomness");
        hex::encode(bytes)
    }

    /// Reads a file of keys.
    pub fn load(path: &Path) -> Result<Self, KeysError> {
        let text = typed_file::read(path).map_err(|why| why.to_string());
        text.and_then(|text| Self::parse(&text)).map_err(|why| KeysError(path.into(), why))
    }

    /// Reads one key from each line that is no remark, and starts with neither [`REVOKED`] nor [`REPLACED`].
    pub fn parse(text: &str) -> Result<Self, String> {
        let (mut keys, mut withdrawn) = (Vec::new(), BTreeMap::new());
        for (number, line) in typed_file::lines(text) {
            let line = typed_file::without_comment(line);
            let read = key_file::read_line(line).map_err(|why| format!("line {number} {why}"))?;
            if let Line::Withdrawn(what, how) = read {
                withdraw(&mut withdrawn, what, how);
                continue;
            }
            let peers = blake3::derive_key("panorelay 1 peer tokens", line.as_bytes());
            let tickets = blake3::derive_key("panorelay 1 tickets", line.as_bytes());
            keys.push(Key { text: line.into(), peers, tickets });
        }
        match keys.len() {
            1..=MAX_KEYS => Ok(Self {
                file: RwLock::new(KeyFile {
                    keys,
                    listed: withdrawn.clone(),
                    withdrawn,
                    unchanged_reads: 0,
                }),
                calls: Calls::default(),
                generation: 0.into(),
                clock: &WALL_CLOCK,
            }),
            _ => Err(format!("expected 1 to {MAX_KEYS} keys, as `panorelay key` makes them")),
        }
    }

    /// Reads the file again on a thread of its own, for as long as the keys are in use. While it
    /// is unreadable or invalid, its last good contents stay in use, and the log says so.
    pub fn follow(self: &Arc<Self>, path: PathBuf) {
        let (keys, mut said) = (Arc::downgrade(self), None);
        thread::spawn(move || {
            loop {
                thread::sleep(READ_EVERY);
                let Some(keys) = keys.upgrade() else { return };
                let why = keys.reload(&path).err().map(|error| error.to_string());
                if why.is_some() && why != said {
                    tracing::error!(why, "a changed file is not used");
                }
                said = why;
            }
        });
    }

    /// Uses what the file now holds, if that is valid.
    pub fn reload(&self, path: &Path) -> Result<(), KeysError> {
        if self.replace(Self::load(path)?) {
            tracing::info!("keys reloaded");
        }
        Ok(())
    }

    /// Uses other keys from now on. Returns whether they differ. A withdrawal that they lack
    /// is lifted only by a minute of such calls.
    pub fn replace(&self, other: Self) -> bool {
        let mut new = other.file.into_inner().unwrap_or_else(PoisonError::into_inner);
        let mut file = self.file.write().unwrap_or_else(PoisonError::into_inner);
        if new.listed == file.listed {
            new.unchanged_reads = file.unchanged_reads.saturating_add(1);
        }
        if new.unchanged_reads < READS_TO_LIFT {
            for (what, &how) in &file.withdrawn {
                withdraw(&mut new.withdrawn, what.clone(), how);
            }
        }
        if new.keys.contains(&file.keys[0]) && file.keys.iter().any(|it| !new.keys.contains(it)) {
            tracing::warn!(
                "a key is retired, and whoever it let in stays: if it has leaked, replace the first key too, in one step"
            );
        }
        let differs = new.keys != file.keys || new.withdrawn != file.withdrawn;
        *file = new;
        self.generation.fetch_add(differs.into(), Ordering::SeqCst);
        differs
    }

    /// This node's records of the calls. They are empty unless a directory keeps them.
    pub fn calls(&self) -> &Calls {
        &self.calls
    }

    /// These keys, going by another clock than that of the process.
    pub fn with_clock(self, clock: &'static WallClock) -> Self {
        Self { clock, ..self }
    }

    /// A token for this node's own use, with rights in one call or in every call. It has this `life` by
    /// the clock of any relay.
    pub fn issue(&self, call: Option<&CallName>, rights: &[Right], life: Duration) -> String {
        let life = life.saturating_add(Duration::from_secs(
            self.latest().secs().saturating_sub(self.now().secs()),
        ));
        self.issue_to(
            Bearer::default(),
            &call.cloned().map_or(Scope::Every, Scope::Call),
            rights,
            life,
        )
    }

    /// Like [`Self::issue`], but for any scope, and for a particular bearer.
    pub fn issue_to(
        &self,
        Bearer { viewer, max_mbps }: Bearer,
        scope: &Scope,
        rights: &[Right],
        life: Duration,
    ) -> String {
        let (right, signed_as) = match rights {
            &[right] => (Rights::One(right), right),
            _ => (Rights::Several(rights.into()), Right::Watch),
        };
        let call = scope.to_string();
        let exp = self.now().secs().saturating_add(life.as_secs()).into();
        // A viewer's new token must differ from one that has just been revoked.
        let jti = viewer.as_ref().map(|_| new_jti());
        let claims = Claims {
            call,
            right,
            exp,
            nbf: None,
            viewer,
            recording: None,
            ranks: None,
            max_mbps,
            jti,
        };
        self.sign(&claims, signed_as)
    }

    /// A token for a link, good until `expires_s`. It differs from every other, so it can take
    /// the place of one that is revoked.
    pub fn issue_link(&self, call: &CallName, right: Right, expires_s: u64) -> String {
        self.sign(&Claims::of_link(call, right, expires_s), right)
    }

    /// Like [`Self::issue_link`], for a link that plays the takes of these `ranks` in one recording, and does
    /// nothing else, unless it `writes_notes`.
    pub fn issue_share(
        &self,
        (call, recording): (&CallName, TakeId),
        ranks: RangeInclusive<u64>,
        expires_s: u64,
        writes_notes: bool,
    ) -> String {
        let (recording, ranks) = (Some(recording), Some(ranks.into_inner()));
        let mut claims =
            Claims { recording, ranks, ..Claims::of_link(call, Right::Replay, expires_s) };
        if writes_notes {
            claims.right = Rights::Several(vec![Right::Replay, Right::Note]);
        }
        self.sign(&claims, Right::Replay)
    }

    /// The token that has this signed part, under the present key. Stored links have no signature.
    pub fn complete(&self, signed_part: &str) -> String {
        let key = self.signing_key(Right::Watch);
        let signature = jsonwebtoken::crypto::sign(signed_part.as_bytes(), &key, Algorithm::HS256);
        format!("{signed_part}.{}", signature.expect("HS256 signs anything"))
    }

    fn sign(&self, claims: &Claims, signed_as: Right) -> String {
        jsonwebtoken::encode(&Header::new(Algorithm::HS256), claims, &self.signing_key(signed_as))
            .expect("claims are plain data")
    }

    fn signing_key(&self, signed_as: Right) -> EncodingKey {
        EncodingKey::from_secret(self.file().keys[0].signing(signed_as)).expect("it is long enough")
    }

    /// Whether a token gives a right in one call, or in every call. If not, says why.
    pub fn verify(&self, token: &str, call: Option<&CallName>, right: Right) -> Result<(), String> {
        let claims = self.claims(token, call, right)?;
        let is_shown = Right::Guide.includes(right) || right == Right::Replay;
        if is_shown && call.is_some_and(CallName::is_notebook) {
            return Err("a notebook cannot be watched".into());
        }
        if !claims.scope()?.covers(call) {
            let wanted = call.map_or("every call", |_| "this call");
            return Err(format!("the token is not for {wanted}"));
        }
        claims.right.require(right)
    }

    /// The calls in which a token gives all of an owner's `rights`. If there are none, says why.
    /// The owner of a deleted call still has its recordings to look after.
    pub fn owned(&self, token: &str, rights: &[Right]) -> Result<Scope, String> {
        let claims = self.claims(token, None, Right::Administer)?;
        rights.iter().try_for_each(|&right| claims.right.require(right))?;
        claims.scope()
    }

    /// Whether a key has signed a token for watching, though it may have expired or been withdrawn.
    pub fn has_signed(&self, token: &str) -> bool {
        let claims = self.decode(token, Right::Watch, false);
        claims.is_ok_and(|it| it.right.give(Right::Watch) && it.recording.is_none())
    }

    /// A good token's claims. The rules are those of `call`, or else of the call that it names.
    fn claims(&self, token: &str, call: Option<&CallName>, right: Right) -> Result<Claims, String> {
        if let Some(withdrawal) = self.file().withdrawn.get(signed_part(token)) {
            return Err(withdrawal.to_string());
        }
        let claims = self.decode(token, right, true)?;
        if claims.recording.is_some() && !matches!(right, Right::Replay | Right::Note) {
            return Err("the token only plays one recording".into());
        }
        let call = call.cloned().or_else(|| claims.call.parse().ok());
        match call.and_then(|call| self.withdrawal_by_rules(&call, token, &claims, right)) {
            Some(withdrawal) => Err(withdrawal.to_string()),
            None => Ok(claims),
        }
    }

    fn withdrawal_by_rules(
        &self,
        call: &CallName,
        token: &str,
        claims: &Claims,
        right: Right,
    ) -> Option<Withdrawal> {
        self.calls.get(&call.without_notebook())?.rules.withdrawal(
            signed_part(token),
            claims.viewer.as_ref(),
            right,
        )
    }

    fn decode(
        &self,
        token: &str,
        right: Right,
        must_be_current: bool,
    ) -> Result<Claims, &'static str> {
        if token.is_empty() {
            return Err("this cluster asks for a token");
        }
        let mut validation = Validation::new(Algorithm::HS256);
        // The library would judge the dates by this machine's clock.
        (validation.validate_exp, validation.validate_aud) = (false, false);
        for key in &self.file().keys {
            let key = DecodingKey::from_secret(key.signing(right));
            let error = match key
                .and_then(|key| jsonwebtoken::decode::<Claims>(token, &key, &validation))
            {
                Ok(token) if must_be_current => return token.claims.current_at(self.now().secs()),
                Ok(token) => return Ok(token.claims),
                Err(error) => error,
            };
            return Err(match error.kind() {
                ErrorKind::InvalidSignature => continue,
                _ => {
                    "the token is not a JWT signed with HS256 that has call, right and exp, or a claim has the wrong type"
                }
            });
        }
        Err("the token is not signed with a key of this cluster")
    }

    fn file(&self) -> RwLockReadGuard<'_, KeyFile> {
        self.file.read().unwrap_or_else(PoisonError::into_inner)
    }
}

impl fmt::Debug for Keys {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("Keys(..)")
    }
}

impl Authority for Keys {
    fn check(&self, token: &str, call: &CallName, right: Right) -> Result<(), String> {
        self.verify(token, Some(call), right)
    }

    fn check_replay(&self, token: &str, call: &CallName, recording: TakeId) -> Result<(), String> {
        self.check(token, call, Right::Replay)?;
        match unverified(token).and_then(|claims| claims.recording) {
            Some(named) if named != recording => Err("the token is for another recording".into()),
            _ => Ok(()),
        }
    }

    fn playable_ranks(&self, token: &str) -> Option<RangeInclusive<u64>> {
        unverified(token)?.ranks.map(|(first, last)| first..=last)
    }

    fn withdrawal(&self, token: &str, call: &CallName, right: Right) -> Option<Withdrawal> {
        let by_file = self.file().withdrawn.get(signed_part(token)).copied();
        let genuine = self.decode(token, right, false).ok();
        let by_key = genuine.is_none().then_some(Withdrawal::KeyRemoved);
        // One who has outlasted the key of its token can still be revoked.
        let claims = genuine.or_else(|| unverified(token));
        let by_rules = claims.and_then(|it| self.withdrawal_by_rules(call, token, &it, right));
        by_rules.filter(|&it| it == Withdrawal::Revoked).or(by_file).or(by_rules).or(by_key)
    }

    fn is_stream_key_revoked(&self, key: &str) -> bool {
        self.file().withdrawn.contains_key(&key_file::plain_spelling(key))
    }

    fn is_deleted(&self, call: &CallName) -> bool {
        self.calls.get(call).is_some_and(|it| it.rules.deleted)
    }

    fn max_viewers(&self, call: &CallName) -> Option<u32> {
        self.calls.get(call)?.rules.max_viewers
    }

    fn budget_of_call(&self, call: &CallName) -> Option<Rate> {
        Some(Rate(i64::from(self.calls.get(call)?.rules.max_kbps?) * 1000))
    }

    fn budget_of_token(&self, token: &str) -> Option<Rate> {
        Some(Rate::mbps(unverified(token)?.max_mbps?.clamp(0.0, *BUDGETS_MBPS.end())))
    }

    fn kept_decisions(&self, call: &CallName) -> Option<Decisions> {
        let room = self.calls.get(call).filter(|it| it.room.has_any()).map(|it| it.room.clone());
        self.calls.is_whole().then(|| room.unwrap_or_default())
    }

    fn generation(&self) -> u64 {
        self.generation.load(Ordering::SeqCst) + self.calls.generation()
    }

    fn expiry_s(&self, token: &str) -> Option<u64> {
        Some(self.decode(token, Right::Watch, false).ok()?.exp.as_f64()? as u64)
    }

    fn viewer(&self, token: &str) -> Option<String> {
        self.decode(token, Right::Watch, false).ok()?.viewer
    }

    fn role(&self, token: &str) -> Role {
        match self.decode(token, Right::Watch, false) {
            Ok(claims) if claims.right.give(Right::Guide) => Role::Guide,
            Ok(claims) if claims.right.give(Right::Speak) => Role::Speaker,
            _ => Role::Listener,
        }
    }

    fn peer_token(&self) -> String {
        self.issue(None, &[Right::Peer], PEER_TOKEN_LIFE)
    }

    fn secrets(&self) -> Vec<Secret> {
        self.file().keys.iter().map(|key| key.tickets).collect()
    }

    fn now(&self) -> WallTime {
        self.clock.now()
    }

    fn latest(&self) -> WallTime {
        self.clock.latest()
    }
}

#[cfg(test)]
mod tests;
