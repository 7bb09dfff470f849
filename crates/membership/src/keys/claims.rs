//! What a token says.

use panorelay_control::{Origin, Scope};
use panorelay_proto::access::{EXPIRED, Right};
use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use serde::{Deserialize, Serialize};

/// How early a token may be used. A fraction in `nbf` is rounded, and its maker's clock may be ahead.
const NBF_LEEWAY_S: u64 = 2;

/// The one call that a token claims to be for, if it is not for several. Nothing is verified.
pub fn claimed_call(token: &str) -> Option<CallName> {
    unverified(token)?.call.parse().ok()
}

/// The one recording that a token claims to play. Nothing is verified.
pub fn claimed_recording(token: &str) -> Option<TakeId> {
    unverified(token)?.recording
}

/// Whether a token claims no right but to play recordings. Nothing is verified.
pub fn only_plays(token: &str) -> bool {
    unverified(token).is_some_and(|claims| match claims.right {
        Rights::One(right) => right == Right::Replay,
        Rights::Several(rights) => rights.iter().all(|&it| it == Right::Replay),
    })
}

pub(super) fn unverified(token: &str) -> Option<Claims> {
    Some(jsonwebtoken::dangerous::insecure_decode(token).ok()?.claims)
}

#[derive(Serialize, Deserialize)]
pub(super) struct Claims {
    pub call: String,
    pub right: Rights,
    /// Some libraries write a fraction.
    pub exp: serde_json::Number,
    #[serde(default, skip_serializing)]
    pub nbf: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub viewer: Option<String>,
    /// The id of the one recording that it may play.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recording: Option<TakeId>,
    /// The ranks of the first and the last take that it may play. A recording can gain takes after it is shared.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ranks: Option<(u64, u64)>,
    /// Its bearer's budget.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_mbps: Option<f64>,
    /// The token that it is derived from, and is withdrawn with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub derived_from: Option<Origin>,
    /// Whether it is a share, which its call's record lists. Release 0.5 did not say that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub share: bool,
    /// Only tells a token from another with the same claims (RFC 7519, 4.1.7).
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    pub jti: Option<String>,
}

pub(super) fn new_jti() -> String {
    format!("{:x}", fastrand::u64(..))
}

impl Claims {
    pub fn scope(&self) -> Result<Scope, String> {
        self.call.parse().map_err(|why| format!("the token names no call: {why}"))
    }

    /// These claims, if they hold whichever date between these two is right.
    pub fn current_during(self, now_s: u64, latest_s: u64) -> Result<Self, &'static str> {
        if self.exp.as_f64().is_none_or(|exp| exp < latest_s as f64) {
            return Err(EXPIRED);
        }
        if self.nbf.is_some_and(|nbf| nbf.round() > (now_s + NBF_LEEWAY_S) as f64) {
            return Err("the token is not valid yet");
        }
        Ok(self)
    }

    /// Whether release 0.5 may have made it for a listing before the time `by_ms`. Those lasted a day, named no origin,
    /// and look like its shares.
    pub fn may_be_of_old_listing(&self, by_ms: u64) -> bool {
        let is_short = self.exp.as_u64().is_some_and(|exp| exp <= by_ms / 1000 + 86_400);
        self.ranks.is_some() && self.derived_from.is_none() && !self.share && is_short
    }

    pub fn of_link(call: &CallName, right: Right, expires_s: u64) -> Self {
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
            derived_from: None,
            share: false,
            jti,
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub(super) enum Rights {
    One(Right),
    Several(Vec<Right>),
}

impl Rights {
    pub fn give(&self, wanted: Right) -> bool {
        match self {
            Self::One(right) => right.includes(wanted),
            Self::Several(rights) => rights.iter().any(|right| right.includes(wanted)),
        }
    }

    pub fn require(&self, wanted: Right) -> Result<(), String> {
        let why = || format!("the token does not give the right to {wanted}");
        self.give(wanted).then_some(()).ok_or_else(why)
    }
}
