//! What a relay's shards ask of the keys and of the calls' records.

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering;
use std::time::Duration;

use panorelay_proto::access::{Authority, BUDGETS_MBPS, Right, Secret, Withdrawal};
use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Decisions;
use panorelay_proto::room::Role;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::Rate;
use panorelay_proto::wall_clock::WallTime;

use super::Keys;
use super::claims::unverified;
use crate::key_file::{self, signed_part};

/// A relay's token is used at once, but relays' clocks may differ by minutes.
pub const PEER_TOKEN_LIFE: Duration = Duration::from_secs(600);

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

    fn withdrawn_tokens(&self, call: &CallName) -> usize {
        self.calls.get(call).map_or(0, |it| it.rules.withdrawn_tokens())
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
        let room = self.calls.get(call).map(|it| it.room.clone());
        self.calls.is_whole().then(|| room.unwrap_or_default())
    }

    fn generation(&self) -> u64 {
        self.generation.load(Ordering::SeqCst) + self.calls.generation()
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
}
