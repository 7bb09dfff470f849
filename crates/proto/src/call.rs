//! A call's name, and where the call lives.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::cause::SwitchCause;
use crate::member::RelayId;
use crate::recording::{CameraId, RecordMode, StreamId};
use crate::take::Take;
use crate::unit::TakeId;

/// What a notebook's name ends in.
const NOTEBOOK: &str = "@notes";

/// A call's name. It is safe as it stands in a file name, a URL and a log line.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct CallName(Arc<str>);

/// Text that cannot name a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a call's name is 1 to 64 letters, digits, '-' and '_', and starts with a letter or digit")]
pub struct BadCallName;

impl CallName {
    /// The name as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The name under which this call's [notes](crate::note) are recorded. No call can be made with it.
    pub fn notebook(&self) -> Self {
        Self(format!("{}{NOTEBOOK}", self.without_notebook()).into())
    }

    /// Whether it names a notebook.
    pub fn is_notebook(&self) -> bool {
        self.0.ends_with(NOTEBOOK)
    }

    /// The call that it names, or whose notebook it names.
    pub fn without_notebook(&self) -> Self {
        self.0.strip_suffix(NOTEBOOK).map_or_else(|| self.clone(), |call| Self(call.into()))
    }
}

impl FromStr for CallName {
    type Err = BadCallName;

    fn from_str(text: &str) -> Result<Self, BadCallName> {
        let call = text.strip_suffix(NOTEBOOK).unwrap_or(text);
        let starts_well = call.starts_with(|first: char| first.is_ascii_alphanumeric());
        let plain = call.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
        (starts_well && plain && call.len() <= 64).then(|| Self(text.into())).ok_or(BadCallName)
    }
}

impl TryFrom<String> for CallName {
    type Error = BadCallName;

    fn try_from(text: String) -> Result<Self, BadCallName> {
        text.parse()
    }
}

impl From<CallName> for String {
    fn from(name: CallName) -> Self {
        name.as_str().to_owned()
    }
}

impl fmt::Display for CallName {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.pad(&self.0)
    }
}

/// Which relays are a call's homes. Only its camera writes this record, and relays gossip the
/// newest version that they have seen, so they need no consensus. It holds relay ids and no
/// addresses: a camera must not be able to make relays dial an arbitrary host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Homes {
    /// The camera's take.
    pub take: Take,
    /// The record's version within the take. The camera raises it with each change of homes.
    pub epoch: u32,
    /// The home to which the camera sends every track.
    pub ingest: RelayId,
    /// The home to which the camera sends only the base. It also holds the second replica of a
    /// recording. None while only one relay answers.
    pub second: Option<RelayId>,
    /// Whether the take is recorded, and at which level.
    pub record: RecordMode,
    /// The stream that a recorded take is made of. Voices pass only between the takes of one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stream: Option<StreamId>,
    /// Whether the camera has finished.
    pub ended: bool,
    /// The relay that this version replaces or demotes, and why. None if no home has failed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaces: Option<(RelayId, SwitchCause)>,
    /// Whose take it is. The relay that the camera tells writes this; one that is too old leaves it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub camera: Option<CameraId>,
}

impl Homes {
    /// A key that orders the versions of this record: the greatest is the current one.
    pub fn stamp(&self) -> (TakeId, u32) {
        (self.take.id, self.epoch)
    }

    /// Whether `other` is of another camera that uses the same take's number.
    pub fn is_rival_of(&self, other: &Self) -> bool {
        self.take.id == other.take.id && other.camera.is_some_and(|it| !self.may_be_of(it))
    }

    /// Whether the take is not known to be another camera's.
    pub fn may_be_of(&self, camera: CameraId) -> bool {
        self.camera.is_none_or(|owner| owner == camera)
    }

    /// The homes, the ingest first.
    pub fn relays(&self) -> impl Iterator<Item = RelayId> + use<> {
        std::iter::once(self.ingest).chain(self.second)
    }

    /// Whether `relay` is one of the homes.
    pub fn include(&self, relay: RelayId) -> bool {
        self.relays().any(|home| home == relay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_call_has_one_notebook() {
        let call: CallName = "a".repeat(64).parse().unwrap();
        assert_eq!(call.notebook().as_str().parse(), Ok(call.notebook().notebook()));
        assert_eq!(call.notebook().without_notebook(), call);
        assert!(
            ["@notes", "a@notes@notes", "a@b"].iter().all(|it| it.parse::<CallName>().is_err())
        );
    }

    #[test]
    fn a_name_is_never_a_path() {
        let long = "a".repeat(65);
        for bad in ["", ".", "..", "../x", "a/b", "a\\b", "a.b", "-rf", "a b", "a\0", "é", &long] {
            assert_eq!(bad.parse::<CallName>(), Err(BadCallName), "{bad:?}");
        }
        assert_eq!("Hall-3_east".parse::<CallName>().unwrap().as_str(), "Hall-3_east");
        assert!(serde_json::from_str::<CallName>("\"../x\"").is_err());
    }
}
