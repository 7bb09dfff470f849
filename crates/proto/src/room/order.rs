//! The owner's orders, and how a request's path names them.

use serde::de::IntoDeserializer;
use serde::de::value::{Error, StrDeserializer};
use serde::{Deserialize, Serialize};

use super::{ParticipantId, Ruling};
use crate::decisions::Decision;

/// What the owner of a call may have done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
pub enum Order {
    /// Lock it, as a guide does, but for however long it lies idle.
    Lock,
    /// Unlock it.
    Unlock,
    /// Put out its viewers and its camera, and let none in.
    End,
    /// End it, unless it has been opened again since this was asked for.
    Close {
        /// Whether the owner acts for a guide, who may then open it.
        by_guide: bool,
        /// When it had last been opened.
        opened_ms: u64,
    },
    /// Begin a new run of a call that has been ended.
    Open,
    /// Open it, unless it has been ended again since this was asked for.
    Reopen {
        /// When it had been ended, or 0 if it had not.
        ended_ms: u64,
    },
    /// Decide something about one participant, as a guide does.
    Rule(ParticipantId, Ruling),
    /// Decide that, unless a rival has been decided since this was asked for.
    After {
        /// A lock, an unlocking or a ruling.
        decision: Decision,
        /// What [`crate::decisions::Decisions::rival_ms`] was then.
        rival_ms: u64,
    },
}

impl Order {
    /// What it decides, if it is no more than one decision.
    pub fn decision(self) -> Option<Decision> {
        match self {
            Self::Lock => Some(Decision::Lock),
            Self::Unlock => Some(Decision::Unlock),
            Self::End => Some(Decision::End),
            Self::Rule(whom, ruling) => Some(Decision::Rule(whom, ruling)),
            Self::After { decision, .. } => Some(decision),
            Self::Close { .. } | Self::Open | Self::Reopen { .. } => None,
        }
    }

    /// Whether it lets anyone do more than before.
    pub fn loosens(self) -> bool {
        matches!(self, Self::Open | Self::Reopen { .. })
            || matches!(
                self.decision(),
                Some(Decision::Unlock | Decision::Rule(_, Ruling::Admitted | Ruling::Allowed))
            )
    }

    fn parse(segment: &str) -> Option<Self> {
        let ruling = |word: &str| {
            let word: StrDeserializer<'_, Error> = word.into_deserializer();
            Ruling::deserialize(word).ok()
        };
        Some(match Vec::from_iter(segment.split('-'))[..] {
            ["lock"] => Self::Lock,
            ["unlock"] => Self::Unlock,
            ["end"] => Self::End,
            ["open"] => Self::Open,
            [ref what @ .., "after", rival_ms] => {
                let decision = match *what {
                    [seat, word] => {
                        Decision::Rule(ParticipantId(seat.parse().ok()?), ruling(word)?)
                    }
                    [word] => Self::parse(word)?.decision()?,
                    _ => return None,
                };
                Self::After { decision, rival_ms: rival_ms.parse().ok()? }
            }
            _ => return None,
        })
    }
}

/// Reads those that are written as one segment of a path.
impl TryFrom<String> for Order {
    type Error = &'static str;

    fn try_from(segment: String) -> Result<Self, Self::Error> {
        Self::parse(&segment).ok_or("an order is `lock`, `unlock`, `end` or `open`")
    }
}

/// Writes it as the end of a request's path.
impl std::fmt::Display for Order {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Lock => out.write_str("lock"),
            Self::Unlock => out.write_str("unlock"),
            Self::End => out.write_str("end"),
            Self::Open => out.write_str("open"),
            Self::Close { by_guide, opened_ms } => write!(out, "close/{by_guide}/{opened_ms}"),
            Self::Reopen { ended_ms } => write!(out, "reopen/{ended_ms}"),
            Self::Rule(seat, ruling) => {
                write!(out, "seats/{}/", seat.0)?;
                ruling.serialize(out)
            }
            Self::After { decision, rival_ms } => {
                match decision {
                    Decision::Lock => Self::Lock.fmt(out),
                    Decision::Unlock => Self::Unlock.fmt(out),
                    Decision::End => Self::End.fmt(out),
                    Decision::Rule(seat, ruling) => {
                        write!(out, "{}-", seat.0)?;
                        ruling.serialize(&mut *out)
                    }
                }?;
                write!(out, "-after-{rival_ms}")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_of_one_segment_is_read_as_it_is_written_and_nothing_else_is() {
        let decisions = [Decision::Unlock, Decision::Rule(ParticipantId(7), Ruling::Admitted)];
        let late = decisions.map(|decision| Order::After { decision, rival_ms: 12 });
        for order in [Order::Lock, Order::Unlock, Order::End, Order::Open].into_iter().chain(late) {
            assert_eq!(Order::try_from(order.to_string()), Ok(order));
        }
        for text in ["", "close", "after-1", "open-after-1", "lock-after-", "7-gone-after-1"] {
            assert!(Order::try_from(text.to_owned()).is_err(), "{text}");
        }
    }
}
