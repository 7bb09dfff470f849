//! A cluster's keys, and the tokens that they sign.
//!
//! A token is a JWT signed with HS256. Every key verifies and the first signs, so a key can be
//! replaced without a moment at which two relays disagree. A line `revoked TOKEN` among the keys
//! puts that token's bearers out, and `replaced TOKEN` only stops it from admitting anyone new.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard};
use std::time::{Duration, SystemTime};
use std::{fmt, thread};

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use panorelay_proto::access::{Authority, EXPIRED, Right, Secret, Withdrawal};
use panorelay_proto::call::CallName;
use panorelay_proto::room::Role;
use serde::{Deserialize, Serialize};

use crate::key_file::{self, Line, MIN_KEY_BYTES};
pub use crate::key_file::{REPLACED, REVOKED};
use crate::typed_file;

/// What a token names in place of a call, to be good for all of them.
pub const EVERY_CALL: &str = "*";
/// How often the file is polled. Unlike a signal, polling also works where files are swapped under
/// a container. It leaves time to put a revoked token's bearers out within a second.
pub const READ_EVERY: Duration = Duration::from_millis(250);
/// A bad token costs a shard one hash for each.
const MAX_KEYS: usize = 8;
/// A relay's token is used at once, but relays' clocks may differ by minutes.
const PEER_TOKEN_LIFE: Duration = Duration::from_secs(600);

/// A key file that cannot be used. It never quotes the file.
#[derive(Debug, thiserror::Error)]
#[error("keys in {0}: {1}")]
pub struct KeysError(PathBuf, String);

/// The keys of a cluster, which can be replaced while it runs.
pub struct Keys {
    file: RwLock<KeyFile>,
    /// Counts the changes of the file.
    generation: AtomicU64,
}

#[derive(PartialEq)]
struct KeyFile {
    keys: Vec<Key>,
    /// The [`signed_part`] of each token that is revoked or replaced.
    withdrawn: BTreeMap<String, Withdrawal>,
}

/// A token without its signature. Unlike that, it cannot be spelt in another way that is valid.
fn signed_part(token: &str) -> &str {
    token.rsplit_once('.').map_or(token, |(signed, _)| signed)
}

/// The one call that a token claims to be for, if it is not for all. Nothing is verified.
pub(crate) fn claimed_call(token: &str) -> Option<CallName> {
    jsonwebtoken::dangerous::insecure_decode::<Claims>(token).ok()?.claims.call.parse().ok()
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
    #[serde(default, skip_serializing_if = "Option::is_none")]
    viewer: Option<String>,
    /// Only tells a token from another with the same claims (RFC 7519, 4.1.7).
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    jti: Option<String>,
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
            if let Line::Withdrawn(token, how) = read {
                let stands = withdrawn.entry(signed_part(token).to_owned()).or_insert(how);
                *stands = if how == Withdrawal::Revoked { how } else { *stands };
                continue;
            }
            let peers = blake3::derive_key("panorelay 1 peer tokens", line.as_bytes());
            let tickets = blake3::derive_key("panorelay 1 tickets", line.as_bytes());
            keys.push(Key { text: line.into(), peers, tickets });
        }
        match keys.len() {
            1..=MAX_KEYS => {
                Ok(Self { file: RwLock::new(KeyFile { keys, withdrawn }), generation: 0.into() })
            }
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

    /// Uses other keys from now on. Returns whether they differ.
    pub fn replace(&self, other: Self) -> bool {
        let other = other.file.into_inner().unwrap_or_else(PoisonError::into_inner);
        let mut keys = self.file.write().unwrap_or_else(PoisonError::into_inner);
        let differs = std::mem::replace(&mut *keys, other) != *keys;
        self.generation.fetch_add(differs.into(), Ordering::SeqCst);
        differs
    }

    /// A token that gives rights in one call, or in [`EVERY_CALL`].
    pub fn issue(&self, call: Option<&CallName>, rights: &[Right], life: Duration) -> String {
        self.issue_to(None, call, rights, life)
    }

    /// Like [`Self::issue`], but the token may name the one viewer that it is for.
    pub fn issue_to(
        &self,
        viewer: Option<String>,
        call: Option<&CallName>,
        rights: &[Right],
        life: Duration,
    ) -> String {
        let (right, signed_as) = match rights {
            &[right] => (Rights::One(right), right),
            _ => (Rights::Several(rights.into()), Right::Watch),
        };
        let call = call.map_or(EVERY_CALL, CallName::as_str).into();
        let exp = self.calendar_s().saturating_add(life.as_secs()).into();
        self.sign(&Claims { call, right, exp, viewer, jti: None }, signed_as)
    }

    /// A token for a link, good until `expires_s`. It differs from every other, so it can take
    /// the place of one that is revoked.
    pub fn issue_link(&self, call: &CallName, right: Right, expires_s: u64) -> String {
        let (call, jti) = (call.as_str().into(), Some(format!("{:x}", fastrand::u64(..))));
        let exp = expires_s.into();
        self.sign(&Claims { call, right: Rights::One(right), exp, viewer: None, jti }, right)
    }

    /// Whether a link's token is signed by a key and not withdrawn, though it may have expired.
    pub fn stands_by(&self, token: &str) -> bool {
        self.withdrawal(token, Right::Watch).is_none()
    }

    fn sign(&self, claims: &Claims, signed_as: Right) -> String {
        let key = EncodingKey::from_secret(self.file().keys[0].signing(signed_as));
        key.and_then(|key| jsonwebtoken::encode(&Header::new(Algorithm::HS256), claims, &key))
            .expect("a key is long enough")
    }

    /// Whether a token gives a right in one call, or in every call. If not, says why.
    pub fn verify(&self, token: &str, call: Option<&CallName>, right: Right) -> Result<(), String> {
        let claims = self.claims(token, right)?;
        if claims.call != EVERY_CALL && Some(&*claims.call) != call.map(CallName::as_str) {
            return Err(format!(
                "the token is not for {}",
                call.map_or("every call", |_| "this call")
            ));
        }
        match claims.right.give(right) {
            true => Ok(()),
            false => Err(format!("the token does not give the right to {right}")),
        }
    }

    fn claims(&self, token: &str, right: Right) -> Result<Claims, String> {
        if let Some(withdrawal) = self.file().withdrawn.get(signed_part(token)) {
            return Err(withdrawal.to_string());
        }
        Ok(self.decode(token, right, true)?)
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
        (validation.leeway, validation.validate_nbf, validation.validate_aud) =
            (0, must_be_current, false);
        validation.validate_exp = must_be_current;
        for key in &self.file().keys {
            let key = DecodingKey::from_secret(key.signing(right));
            let error = match key.and_then(|key| jsonwebtoken::decode(token, &key, &validation)) {
                Ok(token) => return Ok(token.claims),
                Err(error) => error,
            };
            return Err(match error.kind() {
                ErrorKind::InvalidSignature => continue,
                ErrorKind::ExpiredSignature => EXPIRED,
                ErrorKind::ImmatureSignature => "the token is not valid yet",
                _ => "the token is not a JWT signed with HS256 that has call, right and exp",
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

    fn withdrawal(&self, token: &str, right: Right) -> Option<Withdrawal> {
        if let Some(&withdrawal) = self.file().withdrawn.get(signed_part(token)) {
            return Some(withdrawal);
        }
        self.decode(token, right, false).err().map(|_| Withdrawal::KeyRemoved)
    }

    fn generation(&self) -> u64 {
        self.generation.load(Ordering::SeqCst)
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

    fn calendar_s(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
    }

    fn calendar_ms(&self) -> u64 {
        crate::clock::calendar_ms()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: &str = "0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef";
    const HOUR: Duration = Duration::from_secs(3600);

    fn hall() -> CallName {
        "hall".parse().unwrap()
    }

    fn signed(algorithm: Algorithm, claims: serde_json::Value) -> String {
        let key = EncodingKey::from_secret(KEY.as_bytes()).unwrap();
        jsonwebtoken::encode(&Header::new(algorithm), &claims, &key).unwrap()
    }

    #[test]
    fn a_token_gives_only_its_rights_in_only_its_call() {
        let keys = Keys::parse(KEY).unwrap();
        let token = keys.issue(Some(&hall()), &[Right::Watch, Right::Administer], HOUR);
        let gives = |call, right| keys.verify(&token, call, right).is_ok();
        let named = keys.issue_to(Some("eve".into()), None, &[Right::Watch], HOUR);
        assert_eq!([keys.viewer(&token), keys.viewer(&named)], [None, Some("eve".into())]);
        let (hall, yard) = (hall(), "yard".parse().unwrap());
        assert!(gives(Some(&hall), Right::Watch) && gives(Some(&hall), Right::Read));
        assert!(!gives(Some(&hall), Right::Publish) && !gives(Some(&hall), Right::Peer));
        assert!(!gives(Some(&yard), Right::Watch) && !gives(None, Right::Monitor));
        assert_eq!(keys.check(&keys.peer_token(), &yard, Right::Peer), Ok(()));
        assert!(keys.check(&keys.peer_token(), &yard, Right::Watch).is_err());
    }

    #[test]
    fn a_token_that_has_expired_still_names_its_viewer() {
        let claims = serde_json::json!({"call": "*", "right": "watch", "exp": 9, "viewer": "eve"});
        let token = signed(Algorithm::HS256, claims);
        let keys = Keys::parse(KEY).unwrap();
        assert_eq!((keys.viewer(&token), keys.expiry_s(&token)), (Some("eve".into()), Some(9)));
    }

    #[test]
    fn forged_stale_and_incomplete_tokens_are_refused() {
        use serde_json::json;
        let keys = Keys::parse(KEY).unwrap();
        let soon = keys.calendar_s() + 60;
        let why = |token: &str, right| keys.check(token, &hall(), right).unwrap_err();
        let watch = |claims| why(&signed(Algorithm::HS256, claims), Right::Watch);
        assert!(watch(json!({"call": "hall", "right": "watch", "exp": 9})).contains("expired"));
        assert!(watch(json!({"call": "hall", "right": "watch"})).contains("exp"));
        assert!(
            watch(json!({"call": "*", "right": "watch", "exp": soon, "nbf": soon})).contains("yet")
        );

        let good = json!({"call": "*", "right": ["watch", "peer"], "exp": soon as f64 + 0.5});
        let token = signed(Algorithm::HS256, good.clone());
        assert_eq!(keys.check(&token, &hall(), Right::Watch), Ok(()));
        assert!(why(&token, Right::Peer).contains("not signed with a key"));
        assert!(why(&signed(Algorithm::HS384, good), Right::Watch).contains("HS256"));
        let algorithm_none = format!("eyJhbGciOiJub25lIn0.{}.", token.split('.').nth(1).unwrap());
        assert!(why(&algorithm_none, Right::Watch).contains("HS256"));
    }

    #[test]
    fn a_revoked_or_replaced_token_admits_nobody_and_its_replacement_does() {
        let old = Keys::parse(KEY).unwrap().issue(Some(&hall()), &[Right::Speak], HOUR);
        for word in [REVOKED, REPLACED] {
            let keys = Keys::parse(&format!("{KEY}\n{word}{old}")).unwrap();
            assert!(
                keys.check(&old, &hall(), Right::Watch).is_err_and(|why| why.contains(word.trim()))
            );
            let new = keys.issue_link(&hall(), Right::Speak, keys.calendar_s() + HOUR.as_secs());
            assert_eq!(keys.check(&new, &hall(), Right::Speak), Ok(()));
        }
    }

    #[test]
    fn a_revocation_outranks_a_replacement_in_either_order_and_each_change_is_counted() {
        let keys = Keys::parse(KEY).unwrap();
        let token = keys.issue(Some(&hall()), &[Right::Speak], HOUR);
        let after = |words: [&str; 2]| {
            let [first, second] = words.map(|word| format!("{word}{token}"));
            keys.replace(Keys::parse(&format!("{KEY}\n{first}\n{second}")).unwrap());
            (keys.withdrawal(&token, Right::Watch).unwrap(), keys.generation())
        };
        assert_eq!(after([REPLACED; 2]), (Withdrawal::Replaced, 1));
        assert_eq!(after([REPLACED, REVOKED]), (Withdrawal::Revoked, 2));
        assert_eq!(after([REVOKED, REPLACED]), (Withdrawal::Revoked, 2));
    }

    #[test]
    fn a_revocation_and_a_removed_key_withdraw_a_token_and_its_expiry_does_not() {
        let claims = serde_json::json!({"call": "hall", "right": "watch", "exp": 9});
        let token = signed(Algorithm::HS256, claims);
        let files = [KEY.into(), format!("{KEY}\n{REVOKED}{token}"), Keys::generate()];
        assert_eq!(
            files.map(|text| Keys::parse(&text).unwrap().withdrawal(&token, Right::Watch)),
            [None, Some(Withdrawal::Revoked), Some(Withdrawal::KeyRemoved)]
        );
    }

    #[test]
    fn every_key_verifies_and_the_first_signs() {
        let new = Keys::generate();
        let [old, both, new] = [KEY.into(), format!("# new\n{new}\n\n{KEY}\n"), new]
            .map(|text: String| Keys::parse(&text).unwrap());
        let accepts = |verifier: &Keys, signer: &Keys| {
            verifier.check(&signer.peer_token(), &hall(), Right::Peer).is_ok()
        };
        assert!(accepts(&both, &old) && accepts(&new, &both) && !accepts(&new, &old));
        assert!(Keys::parse("hunter2").is_err_and(|why| !why.contains("hunter2")));
        assert!(Keys::parse("").is_err());
    }
}
