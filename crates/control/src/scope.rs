//! The calls that a token is for.

use std::fmt;
use std::str::FromStr;

use panorelay_proto::call::{BadCallName, CallName};

/// A token's claim `call`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Scope {
    /// One call.
    Call(CallName),
    /// The calls whose names start with this, written as in `acme_*`. It ends in its only underscore,
    /// so no two prefixes share a call.
    Prefix(CallName),
    /// Every call, and the cluster itself, written as `*`.
    Every,
}

impl Scope {
    /// Whether it includes a call. None stands for the whole cluster.
    pub fn covers(&self, call: Option<&CallName>) -> bool {
        match self {
            Self::Call(own) => call.is_some_and(|it| it == own || it.without_notebook() == *own),
            Self::Prefix(start) => call.is_some_and(|it| it.as_str().starts_with(start.as_str())),
            Self::Every => true,
        }
    }

    /// What all its calls' names start with.
    pub fn prefix(&self) -> &str {
        match self {
            Self::Call(start) | Self::Prefix(start) => start.as_str(),
            Self::Every => "",
        }
    }
}

/// Why a text names no calls.
#[derive(Debug, thiserror::Error)]
pub enum BadScope {
    /// It is not a call's name, or the start of one.
    #[error(transparent)]
    Name(#[from] BadCallName),
    /// Another prefix could have calls in common with it.
    #[error("a prefix must end in its only underscore, as in acme-eu_*")]
    Overlapping,
}

impl FromStr for Scope {
    type Err = BadScope;

    fn from_str(text: &str) -> Result<Self, BadScope> {
        match text.strip_suffix('*') {
            Some("") => Ok(Self::Every),
            Some(start) if start.split_once('_').is_none_or(|(_, rest)| !rest.is_empty()) => {
                Err(BadScope::Overlapping)
            }
            Some(start) => Ok(Self::Prefix(start.parse()?)),
            None => Ok(Self::Call(text.parse()?)),
        }
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}{}", self.prefix(), if matches!(self, Self::Call(_)) { "" } else { "*" })
    }
}
