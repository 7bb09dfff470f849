//! The record of one call, and how it is named.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use panorelay_node::keys::{CallRules, Keys, signed_part};
use panorelay_proto::access::{Authority, Right, Withdrawal};
use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Decisions;
use panorelay_proto::unit::TakeId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The most of a title that goes into a name, and so into the stream key that someone must type.
const MAX_STEM_LEN: usize = 12;

/// One call. It holds no secret, and is never removed, so that its name is never given out again.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Call {
    /// It follows the wall clock, and grows with each change.
    pub version: u64,
    /// The version at which each field last changed. Without any, all have changed at the last.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub versions: BTreeMap<String, u64>,
    pub title: String,
    pub record: bool,
    /// Seconds since 1970.
    pub created_s: u64,
    /// The same in milliseconds. The records of 979a6056 and earlier lack it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub created_ms: Option<u64>,
    /// When its stream key and its links stop working.
    pub expires_s: u64,
    /// What its links bear, without the signatures.
    pub viewer_token: String,
    pub guide_token: String,
    /// The salts of its good stream keys. That of the key which is shown is first.
    pub salts: Vec<u64>,
    pub rules: CallRules,
    /// No camera is admitted while it is closed.
    pub closure: Option<Closure>,
    /// What [lasts](Decisions::lasting) of its room, for a catalog that has lost that.
    #[serde(skip_serializing_if = "Decisions::is_empty")]
    pub room: Decisions,
    /// When its room is last known to have been opened.
    pub opened_ms: u64,
    /// A moment after each visit that was ended by hand and before the next, in milliseconds since
    /// 1970. No recording spans one.
    pub ends_ms: Vec<u64>,
    /// How long after its end a recording is deleted.
    pub keep_s: Option<u64>,
    /// The most pixels around the horizon.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub width: Option<u16>,
    /// The digest of the request that made it, and of the last few that changed it.
    pub made_by: String,
    pub changed_by: VecDeque<String>,
    /// The links to its recordings that have not been revoked.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub shares: Vec<Share>,
    /// The ids of those that have been.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked_shares: BTreeSet<String>,
    /// Whether the API has not made the call, so that the record is there only for those links and its room.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_only_shared: bool,
}

/// A link that plays one recording.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub id: String,
    pub recording: TakeId,
    /// The ranks of the takes that it plays. Without them it plays all.
    pub ranks: Option<RangeInclusive<u64>>,
    /// What it bears, without the signature.
    pub token: String,
    /// Seconds since 1970.
    pub expires_s: u64,
}

/// That a call has been closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closure {
    pub by: ClosedBy,
    /// When its room had last been opened. A later opening lifts the closure.
    pub opened_ms: u64,
    /// The room's ends up to this time were made in the owner's name, whoever had asked. None in a
    /// record of 979a6056, which did that, until its room has been read.
    #[serde(default)]
    pub unsigned_until_ms: Option<u64>,
}

impl Closure {
    pub fn new(by: ClosedBy, opened_ms: u64) -> Self {
        Self { by, opened_ms, unsigned_until_ms: Some(0) }
    }
}

/// Who has closed a call. The owner can open what the guide has closed, and not the reverse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum ClosedBy {
    Guide,
    Owner,
}

impl Call {
    /// When it was made, as exactly as is known.
    pub fn creation_ms(&self) -> u64 {
        self.created_ms.unwrap_or(self.created_s.saturating_mul(1000))
    }

    pub fn closed_by(&self) -> Option<ClosedBy> {
        self.closure.map(|it| it.by)
    }

    /// Gives the guide's or the viewers' link a new token. Those who came by the old one stay.
    pub fn replace_link(&mut self, name: &CallName, right: Right, keys: &Keys) {
        let new = signed_part(&keys.issue_link(name, right, self.expires_s)).to_owned();
        let token =
            if right == Right::Guide { &mut self.guide_token } else { &mut self.viewer_token };
        self.rules.withdraw(&std::mem::replace(token, new), Withdrawal::Replaced);
    }

    /// The rights of its links that have been withdrawn, as by the key file.
    pub fn dead_links(&self, name: &CallName, keys: &Keys) -> Vec<Right> {
        let links = [(&self.viewer_token, Right::Speak), (&self.guide_token, Right::Guide)];
        let is_dead =
            |token: &str| keys.withdrawal(&keys.complete(token), name, Right::Watch).is_some();
        let dead = links.into_iter().filter(|(token, _)| !self.rules.deleted && is_dead(token));
        dead.map(|(_, right)| right).collect()
    }
}

/// The names to try for a new call, in order. They depend only on the request, so a retry of it
/// comes upon the call that it has made.
pub fn names(prefix: &str, title: &str, request: &str) -> Vec<CallName> {
    let numbers = (2..10).map(|number| number.to_string());
    let unique = [6, 16].map(|digits| format!("-{request:.digits$}"));
    let (stem, ends) = (stem(title), [String::new()].into_iter().chain(numbers).chain(unique));
    ends.flat_map(|end| format!("{prefix}{stem}{end}").parse()).collect()
}

/// The first words of a title, in lower-case ASCII with hyphens.
fn stem(title: &str) -> String {
    let (title, mut stem) = (deunicode::deunicode(title), String::new());
    for word in title.split(|c: char| !c.is_ascii_alphanumeric()).filter(|word| !word.is_empty()) {
        if stem.is_empty() {
            stem = word[..word.len().min(MAX_STEM_LEN)].into();
        } else if stem.len() + word.len() < MAX_STEM_LEN {
            stem = format!("{stem}-{word}");
        } else {
            break;
        }
    }
    if stem.is_empty() { "call".into() } else { stem.to_ascii_lowercase() }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_name_is_short_and_plain_whatever_the_title() {
        let titles = ["Block B, third floor", "../../etc", "?!", "Reinforcements", "Büro Süd"];
        assert_eq!(titles.map(super::stem), ["block-b", "etc", "call", "reinforcemen", "buro-sud"]);
    }
}
