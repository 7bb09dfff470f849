//! Why a relay says no.

use serde::{Deserialize, Serialize};

use crate::unit::TakeId;

/// Why a relay says no.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{detail}")]
pub struct Refusal {
    /// The reason, for programs.
    pub reason: Reason,
    /// The reason in words, for people.
    pub detail: String,
    /// When to try again; none if that would not help.
    #[serde(default)]
    pub retry_ms: Option<u32>,
    /// The take that supersedes a camera's, if that is not live. A camera that has only just started can go on
    /// above it, since one of their clocks was wrong.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(target_family = "wasm", serde(skip))]
    pub idle_take: Option<TakeId>,
    /// For a camera: how long the call has been ended, if it still is. A stream that is younger is not to be saved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(target_family = "wasm", serde(skip))]
    pub ended_ago_ms: Option<u32>,
    /// For the relay's own metrics: whether it is [`Reason::Full`] although more relays would not help.
    #[serde(skip)]
    pub is_busy: bool,
}

impl Refusal {
    /// For a peer that has `stated` a version other than the one that is `spoken` with its kind.
    pub fn of_version(spoken: u32, stated: u32) -> Self {
        let detail = format!("this relay speaks version {spoken} of the protocol, not {stated}");
        Self::new(Reason::Version, detail)
    }

    /// A refusal that trying again would not change.
    pub fn new(reason: Reason, detail: impl ToString) -> Self {
        Self {
            reason,
            detail: detail.to_string(),
            retry_ms: None,
            idle_take: None,
            ended_ago_ms: None,
            is_busy: false,
        }
    }

    /// One for a limit of a call or a viewer, or for a passing fault. Its peer takes it for a lack of room.
    pub fn busy(detail: impl ToString) -> Self {
        Self { is_busy: true, ..Self::new(Reason::Full, detail) }
    }

    /// What a driver tells a newcomer whose handshake has been refused. No time comes with that, so
    /// the newcomer chooses when to try again.
    pub fn of_handshake() -> Self {
        Self::new(Reason::Full, "the relays are full")
    }
}

/// The detail of a refusal as [`Reason::Full`] whose viewer holds all the sessions that it may.
pub const IN_USE: &str = "this viewer has the call open in too many other windows";

/// The kinds of [`Refusal`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// The peer speaks another version of the protocol.
    Version,
    /// The call's name is not valid.
    BadCall,
    /// The token or the ticket does not give the right.
    Denied,
    /// One more viewer or camera would put the others' base at risk.
    Full,
    /// The call has a camera with a later take.
    Superseded,
    /// The peer broke the protocol, or sent too much.
    Misbehaved,
    /// A guide has put the viewer out of the call.
    Removed,
    /// A guide has locked the call against newcomers.
    Locked,
    /// A guide or the owner has ended the call, and the owner has not opened it again.
    Ended,
}

/// The refusal of a peer that has broken the protocol.
pub fn misbehaved(what: impl ToString) -> Refusal {
    Refusal::new(Reason::Misbehaved, what)
}
