//! Tokens that are derived from an asker's own, for the links in listings of notes and recordings.
//!
//! A listing makes any number of them, so no record names one. Each names its [`Origin`], and is withdrawn with that.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::digest::digest;

/// What a derived token says of the token that it was made from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The digest of that token's signed part.
    pub token: String,
    /// The digest of the viewer that it names.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub viewer: Option<String>,
    /// The call's [series](DerivedLinks::series) at the time. None if that token is a share, which is listed itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub series: Option<u64>,
}

impl Origin {
    /// That of the token which has this signed part, and names this viewer.
    pub fn new(signed_part: &str, viewer: Option<&str>, series: Option<u64>) -> Self {
        Self { token: digest(signed_part), viewer: viewer.map(digest), series }
    }
}

/// What a call's record says of all its derived tokens. Its size does not depend on their number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DerivedLinks {
    /// Those of any lower series are revoked.
    pub series: u64,
    /// No note's link of this series works after this time, in seconds since 1970.
    pub expires_s: u64,
    /// The ids of the first and the last recording that those links play.
    recordings: Option<RangeInclusive<u64>>,
}

impl DerivedLinks {
    /// How much longer links are listed than they work, so that few listings have to write the record.
    pub const SLACK_S: u64 = 3600;

    pub(crate) fn is_unused(&self) -> bool {
        *self == Self::default()
    }

    /// Whether notes' links to this recording may work.
    pub fn lists(&self, recording: u64, now_s: u64) -> bool {
        self.expires_s >= now_s && self.recordings.iter().any(|it| it.contains(&recording))
    }

    /// Whether links to these recordings are listed until that time.
    pub fn covers(&self, recordings: &RangeInclusive<u64>, until_s: u64) -> bool {
        self.lists(*recordings.start(), until_s) && self.lists(*recordings.end(), until_s)
    }

    /// Lists links to these recordings until that time.
    pub fn list(&mut self, recordings: &RangeInclusive<u64>, until_s: u64, now_s: u64) {
        if self.covers(recordings, until_s) {
            return;
        }
        let known = self.recordings.take().filter(|_| self.expires_s >= now_s);
        let (first, last) = known.unwrap_or(recordings.clone()).into_inner();
        self.recordings = Some(first.min(*recordings.start())..=last.max(*recordings.end()));
        // Two copies are told apart by this, so it grows with each change.
        self.expires_s = (self.expires_s + 1).max(until_s + Self::SLACK_S);
    }

    /// Revokes all that have been made. By the clock, it outranks a revocation that a restored catalog has lost.
    pub fn revoke(&mut self, now_ms: u64) {
        *self = Self { series: now_ms.max(self.series + 1), ..Self::default() };
    }

    /// Keeps the later of two copies.
    pub(crate) fn merge(&mut self, other: &Self) {
        if (other.series, other.expires_s) > (self.series, self.expires_s) {
            self.clone_from(other);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_of_listings_changes_the_record_once_an_hour_and_no_earlier_copy_undoes_one() {
        let (mut links, mut copies) = (DerivedLinks::default(), Vec::new());
        for now_s in 0..86_400 {
            links.list(&(5..=7), now_s + 100, now_s);
            assert!(links.lists(6, now_s + 100) && !links.lists(8, now_s));
            copies.extend((copies.last() != Some(&links)).then(|| links.clone()));
        }
        assert_eq!(copies.len(), 24);
        links.revoke(0);
        copies.iter().for_each(|earlier| links.merge(earlier));
        assert!(links.series > 0 && !links.lists(6, 0));
    }
}
