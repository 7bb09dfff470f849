//! What the owner of a call has decided about the tokens for it.

use std::collections::BTreeMap;

use panorelay_proto::access::{Right, Withdrawal};
use serde::{Deserialize, Serialize};

use crate::derived::{DerivedLinks, Origin};
use crate::digest::{Viewers, digest};

/// The limits on one call's tokens, beyond what they say themselves. It holds no secret.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct CallRules {
    /// The tokens that are revoked or replaced, by the hash of their signed part.
    withdrawn: BTreeMap<String, Withdrawal>,
    /// The viewers all of whose tokens are revoked, whatever rights those give.
    pub revoked_viewers: Viewers,
    /// The links in listings of its notes and recordings.
    #[serde(skip_serializing_if = "DerivedLinks::is_unused")]
    pub derived: DerivedLinks,
    /// Whether the call is deleted, which revokes every token for watching it.
    pub deleted: bool,
    /// The most viewers at a time.
    pub max_viewers: Option<u32>,
    /// Each viewer's budget.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_kbps: Option<u32>,
}

impl CallRules {
    /// Withdraws the token that has this signed part. A revocation is never weakened.
    pub fn withdraw(&mut self, signed_part: &str, how: Withdrawal) {
        self.withdraw_digest(digest(signed_part), how);
    }

    /// Withdraws each token that `other` has withdrawn by itself or by deleting the call.
    pub fn add_withdrawals(&mut self, other: &Self) {
        self.deleted |= other.deleted;
        self.derived.merge(&other.derived);
        for (digest, &how) in &other.withdrawn {
            self.withdraw_digest(digest.clone(), how);
        }
    }

    fn withdraw_digest(&mut self, digest: String, how: Withdrawal) {
        let stands = self.withdrawn.entry(digest).or_insert(how);
        *stands = if how == Withdrawal::Revoked { how } else { *stands };
    }

    /// Whether both withdraw the same tokens, whatever their limits.
    pub(crate) fn withdraws_the_same(&self, other: &Self) -> bool {
        self.deleted == other.deleted
            && self.withdrawn == other.withdrawn
            && self.revoked_viewers == other.revoked_viewers
            && self.derived.series == other.derived.series
    }

    /// How many tokens it has withdrawn. A later copy never has fewer.
    pub fn withdrawn_tokens(&self) -> usize {
        self.withdrawn.len()
    }

    /// How many tokens and viewers it names.
    pub fn count(&self) -> usize {
        self.withdrawn.len() + self.revoked_viewers.digests.len()
    }

    /// How a token that names this `viewer`, and is shown for this `right`, has been withdrawn.
    pub fn withdrawal(
        &self,
        signed_part: &str,
        viewer: Option<&String>,
        right: Right,
    ) -> Option<Withdrawal> {
        let is_named = viewer.is_some_and(|it| self.revoked_viewers.contains(it));
        // A deleted call's recordings stay.
        let is_barred = is_named || (self.deleted && Right::Guide.includes(right));
        let revoked = is_barred.then_some(Withdrawal::Revoked);
        revoked.or_else(|| self.withdrawn.get(&digest(signed_part)).copied())
    }

    /// How a derived token has been withdrawn with its origin.
    pub fn withdrawal_of(&self, Origin { token, viewer, series }: &Origin) -> Option<Withdrawal> {
        let is_revoked =
            viewer.as_ref().is_some_and(|it| self.revoked_viewers.digests.contains(it))
                || series.is_some_and(|it| it < self.derived.series);
        is_revoked.then_some(Withdrawal::Revoked).or_else(|| self.withdrawn.get(token).copied())
    }
}
