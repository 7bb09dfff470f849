//! Signing tokens.

use std::ops::RangeInclusive;
use std::time::Duration;

use jsonwebtoken::{Algorithm, EncodingKey, Header};
use panorelay_control::{Origin, Scope};
use panorelay_proto::access::Right;
use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;

use super::claims::{Claims, Rights, new_jti};
use super::{Keys, signed_part};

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

impl Keys {
    /// A token for this node's own use, with rights in one call or in every call. It has this `life`
    /// also at a node whose clock is ahead, while no majority has told either the date.
    pub fn issue(&self, call: Option<&CallName>, rights: &[Right], life: Duration) -> String {
        let lead = Duration::from_micros(self.clock.estimate().lead.0.max(0) as u64);
        let life = life.saturating_add(lead);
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
        let exp = self.clock.now().secs().saturating_add(life.as_secs()).into();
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
            derived_from: None,
            share: false,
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
        let mut claims = Claims {
            recording,
            ranks,
            share: true,
            ..Claims::of_link(call, Right::Replay, expires_s)
        };
        if writes_notes {
            claims.right = Rights::Several(vec![Right::Replay, Right::Note]);
        }
        self.sign(&claims, Right::Replay)
    }

    /// A token that only plays the takes of these `ranks` in one recording, and no more than the `asker`'s own does.
    /// It expires and is withdrawn with that, and also with its call's links of this `series`.
    /// None if the asker's is not genuine. Its rights are the caller's to check.
    pub fn derive(
        &self,
        asker: &str,
        (call, recording): (&CallName, TakeId),
        ranks: RangeInclusive<u64>,
        expires_s: u64,
        series: Option<u64>,
    ) -> Option<String> {
        // The same key signs it, so that removing that key withdraws both.
        let (own, key) = self.decode_with(asker, Right::Replay, EncodingKey::from_secret).ok()?;
        let (first, last) = own.ranks.unwrap_or((0, u64::MAX));
        let claims = Claims {
            recording: own.recording.or(Some(recording)),
            ranks: Some((first.max(*ranks.start()), last.min(*ranks.end()))),
            max_mbps: own.max_mbps,
            derived_from: Some(Origin::new(signed_part(asker), own.viewer.as_deref(), series)),
            jti: None,
            ..Claims::of_link(call, Right::Replay, expires_s.min(own.exp.as_f64()? as u64))
        };
        jsonwebtoken::encode(&Header::new(Algorithm::HS256), &claims, &key.ok()?).ok()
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
}
