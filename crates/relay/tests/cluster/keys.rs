//! The keys and the wall clocks of a cluster in memory.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use panorelay_proto::access::{Authority, Right, Secret, Withdrawal};
use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Decisions;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::Role;
use panorelay_proto::units::Rate;
use panorelay_proto::wall_clock::WallTime;

use crate::world::TOKEN;

/// Takes [`TOKEN`] for anything, until that expires. "good for NAME" names a viewer, and a
/// second word "guide" or "speaker" gives that role.
#[derive(Default)]
pub struct Keys {
    /// Whether no token is needed either, as without keys.
    pub is_open: AtomicBool,
    pub expired: AtomicBool,
    /// Those that have expired before the rest.
    pub expired_tokens: Mutex<Vec<String>>,
    pub date_s: AtomicU64,
    /// The milliseconds beyond that.
    pub date_part_ms: AtomicU64,
    pub revoked: Mutex<Vec<String>>,
    pub replaced: Mutex<Vec<String>>,
    /// The relays that have yet to hear of what is `replaced`.
    pub behind: Mutex<Vec<RelayId>>,
    /// The key file, if it is not just [`FIRST_KEY`].
    pub file: Mutex<Vec<u8>>,
    /// By how many seconds the wall clocks of some relays are behind.
    pub behind_s: Mutex<BTreeMap<RelayId, u64>>,
    pub deleted: AtomicBool,
    pub max_viewers: Mutex<Option<u32>>,
    pub budget: Mutex<Option<Rate>>,
    /// What the relays' copies of the calls say, unless they have lost those.
    pub kept: Mutex<Decisions>,
    pub has_lost_copies: AtomicBool,
}

/// The keys as one relay has them, with its own wall clock.
pub struct KeysOf(pub RelayId, pub Arc<Keys>);

impl KeysOf {
    fn is_behind(&self) -> bool {
        self.1.behind.lock().unwrap().contains(&self.0)
    }
}

impl Authority for KeysOf {
    fn check(&self, token: &str, call: &CallName, right: Right) -> Result<(), String> {
        let is_unheard =
            self.1.withdrawal(token, call, right) != self.withdrawal(token, call, right);
        if is_unheard { Ok(()) } else { self.1.check(token, call, right) }
    }
    fn withdrawal(&self, token: &str, call: &CallName, right: Right) -> Option<Withdrawal> {
        let is_heard = |&it: &Withdrawal| it != Withdrawal::Replaced || !self.is_behind();
        self.1.withdrawal(token, call, right).filter(is_heard)
    }
    fn withdrawn_tokens(&self, _: &CallName) -> usize {
        if self.is_behind() { 0 } else { self.1.replaced.lock().unwrap().len() }
    }
    fn is_deleted(&self, _: &CallName) -> bool {
        self.1.deleted.load(Ordering::Relaxed)
    }
    fn kept_decisions(&self, _: &CallName) -> Option<Decisions> {
        (!self.1.has_lost_copies.load(Ordering::Relaxed))
            .then(|| self.1.kept.lock().unwrap().clone())
    }
    fn max_viewers(&self, _: &CallName) -> Option<u32> {
        *self.1.max_viewers.lock().unwrap()
    }
    fn budget_of_call(&self, _: &CallName) -> Option<Rate> {
        *self.1.budget.lock().unwrap()
    }
    fn generation(&self) -> u64 {
        self.1.generation() ^ u64::from(self.is_behind())
    }
    fn viewer(&self, token: &str) -> Option<String> {
        self.1.viewer(token)
    }
    fn role(&self, token: &str) -> Role {
        self.1.role(token)
    }
    fn peer_token(&self) -> String {
        self.1.peer_token()
    }
    fn secrets(&self) -> Vec<Secret> {
        self.1.secrets()
    }
    fn now(&self) -> WallTime {
        WallTime::from_ms(
            self.1.now().ms() - self.1.behind_s.lock().unwrap().get(&self.0).unwrap_or(&0) * 1000,
        )
    }
}

/// The key that has signed every token but the relays' later ones.
pub const FIRST_KEY: u8 = 7;

impl Keys {
    fn keys(&self) -> Vec<u8> {
        let file = self.file.lock().unwrap();
        if file.is_empty() { vec![FIRST_KEY] } else { file.clone() }
    }

    fn has_key_of(&self, token: &str) -> bool {
        let key = token.strip_prefix("peer ").map_or(FIRST_KEY, |key| key.parse().unwrap());
        self.keys().contains(&key)
    }
}

impl Authority for Keys {
    fn check(&self, token: &str, call: &CallName, right: Right) -> Result<(), String> {
        let good = match right {
            _ if self.is_open.load(Ordering::Relaxed) => true,
            Right::Replay if token.contains("watcher") => false,
            Right::Peer => token.starts_with("peer"),
            _ if self.expired_tokens.lock().unwrap().iter().any(|it| it == token) => false,
            _ => token.starts_with(TOKEN) && !self.expired.load(Ordering::Relaxed),
        };
        let good = good && self.withdrawal(token, call, right).is_none();
        good.then_some(()).ok_or_else(|| "no".to_owned())
    }
    fn withdrawal(&self, token: &str, _: &CallName, _: Right) -> Option<Withdrawal> {
        let is_in = |list: &Mutex<Vec<String>>| list.lock().unwrap().iter().any(|it| it == token);
        let revoked = is_in(&self.revoked).then_some(Withdrawal::Revoked);
        let replaced = is_in(&self.replaced).then_some(Withdrawal::Replaced);
        revoked.or(replaced).or((!self.has_key_of(token)).then_some(Withdrawal::KeyRemoved))
    }
    fn generation(&self) -> u64 {
        let lists = [&self.revoked, &self.replaced].map(|list| list.lock().unwrap().clone());
        rustc_hash::FxBuildHasher.hash_one((self.keys(), lists))
    }
    fn viewer(&self, token: &str) -> Option<String> {
        token.split_once(" for ").map(|(_, viewer)| viewer.to_owned())
    }
    fn role(&self, token: &str) -> Role {
        match token.split(' ').nth(1).filter(|_| self.has_key_of(token)) {
            Some("guide") => Role::Guide,
            Some("speaker") => Role::Speaker,
            _ => Role::Listener,
        }
    }
    fn peer_token(&self) -> String {
        format!("peer {}", self.keys()[0])
    }
    fn secrets(&self) -> Vec<Secret> {
        self.keys().into_iter().map(|key| [key; 32]).collect()
    }
    fn now(&self) -> WallTime {
        WallTime::from_ms(
            self.date_s.load(Ordering::Relaxed) * 1000 + self.date_part_ms.load(Ordering::Relaxed),
        )
    }
}
