//! A cluster's keys, and the tokens that they sign.
//!
//! A token is a JWT signed with HS256. Every key verifies and the first signs, so a key can be
//! replaced without a moment at which two relays disagree. A line `revoked TOKEN` among the keys
//! puts that token's bearers out, and `replaced TOKEN` only stops it from admitting anyone new.
//! Each call's [rules](panorelay_control::CallRules) can do the same.

mod authority;
mod claims;
mod issuing;
mod ring;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard};
use std::time::Duration;
use std::{fmt, thread};

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use panorelay_control::Calls;
pub use panorelay_control::Scope;
use panorelay_proto::access::{Right, Withdrawal};
use panorelay_proto::call::CallName;
use panorelay_transport::wall_clock::{WALL_CLOCK, WallClock};

pub use self::authority::PEER_TOKEN_LIFE;
use self::claims::Claims;
pub use self::claims::{claimed_call, claimed_recording, only_plays};
pub use self::issuing::Bearer;
use self::ring::KeyFile;
use crate::key_file::MIN_KEY_BYTES;
pub use crate::key_file::{REPLACED, REVOKED, signed_part};
use crate::typed_file;

/// How often the file is polled. Unlike a signal, polling also works where files are swapped under
/// a container. It leaves time to put a revoked token's bearers out within a second.
pub const READ_EVERY: Duration = Duration::from_millis(250);
/// A key file that cannot be used. It never quotes the file.
#[derive(Debug, thiserror::Error)]
#[error("keys in {0}: {1}")]
pub struct KeysError(PathBuf, String);

/// The keys of a cluster, which can be replaced while it runs.
pub struct Keys {
    file: RwLock<KeyFile>,
    /// The records of the calls, whose rules limit their tokens.
    calls: Calls,
    /// Counts the changes of the file.
    generation: AtomicU64,
    clock: &'static WallClock,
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
        let file = RwLock::new(KeyFile::parse(text)?);
        Ok(Self { file, calls: Calls::default(), generation: 0.into(), clock: &WALL_CLOCK })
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
        let new = other.file.into_inner().unwrap_or_else(PoisonError::into_inner);
        let mut file = self.file.write().unwrap_or_else(PoisonError::into_inner);
        let differs = file.replace(new);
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

    /// How its call's rules withdraw a token. One that is derived also goes with its origin.
    fn withdrawal_by_rules(
        &self,
        call: &CallName,
        token: &str,
        claims: &Claims,
        right: Right,
    ) -> Option<Withdrawal> {
        let (record, origin) =
            (self.calls.get(&call.without_notebook()), claims.derived_from.as_ref());
        let rules = record.as_ref().map(|it| &it.rules);
        // The series is the date of the last revocation of the links that listings make.
        let is_of_old_listing = record.as_ref().is_some_and(|call| {
            claims.may_be_of_old_listing(call.rules.derived.series)
                && !call.shares.iter().any(|it| it.token == signed_part(token))
        });
        let all = [
            is_of_old_listing.then_some(Withdrawal::Revoked),
            rules.and_then(|it| it.withdrawal(signed_part(token), claims.viewer.as_ref(), right)),
            rules.zip(origin).and_then(|(rules, origin)| rules.withdrawal_of(origin)),
            origin.and_then(|it| self.file().withdrawal_of(it)),
        ];
        all.into_iter().flatten().max_by_key(|&it| it == Withdrawal::Revoked)
    }

    fn decode(
        &self,
        token: &str,
        right: Right,
        must_be_current: bool,
    ) -> Result<Claims, &'static str> {
        let (claims, ()) = self.decode_with(token, right, |_| ())?;
        if !must_be_current {
            return Ok(claims);
        }
        let now = self.clock.now();
        claims.current_during(now.secs(), (now + self.clock.estimate().doubt).secs())
    }

    /// A genuine token's claims, and what is made of the key that has signed it.
    fn decode_with<T>(
        &self,
        token: &str,
        right: Right,
        of_key: impl FnOnce(&[u8]) -> T,
    ) -> Result<(Claims, T), &'static str> {
        if token.is_empty() {
            return Err("this cluster asks for a token");
        }
        let mut validation = Validation::new(Algorithm::HS256);
        // The library would judge the dates by this machine's clock.
        (validation.validate_exp, validation.validate_aud) = (false, false);
        for key in &self.file().keys {
            let secret = key.signing(right);
            let error = match DecodingKey::from_secret(secret)
                .and_then(|key| jsonwebtoken::decode::<Claims>(token, &key, &validation))
            {
                Ok(token) => return Ok((token.claims, of_key(secret))),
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

#[cfg(test)]
mod derived_tests;
#[cfg(test)]
mod tests;
