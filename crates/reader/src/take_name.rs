//! How a take is named within its call, in paths and on the command line.

use std::fmt;
use std::str::FromStr;

use panorelay_proto::call::CallName;
use panorelay_proto::recording::{CameraId, Key};
use panorelay_proto::unit::TakeId;

/// `NUMBER-CAMERA`, or just `NUMBER`, which fits every camera's take of that number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TakeName {
    /// The number.
    pub take: TakeId,
    /// The camera, if the name says. All zeros stands for a take that has none.
    pub camera: Option<CameraId>,
}

impl TakeName {
    /// The name that fits this take alone.
    pub fn of(key: &Key) -> Self {
        Self { take: key.take, camera: Some(key.camera.unwrap_or_default()) }
    }

    /// The name that fits every take of this number.
    pub fn number(take: TakeId) -> Self {
        Self { take, camera: None }
    }

    /// Whether it may stand for this take of its call.
    pub fn fits(self, key: &Key) -> bool {
        self == Self::of(key) || self == Self::number(key.take)
    }

    /// The take that it stands for. If it names no camera, that is one without any.
    pub fn key(self, call: CallName) -> Key {
        Key { call, take: self.take, camera: self.camera.filter(|&it| it != CameraId::default()) }
    }
}

impl fmt::Display for TakeName {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}", self.take.0)?;
        self.camera.iter().try_for_each(|camera| write!(out, "-{camera}"))
    }
}

impl FromStr for TakeName {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (number, camera) = text.split_once('-').unzip();
        let number = number.unwrap_or(text).parse().map_err(|_| "a take is named by its number")?;
        Ok(Self { take: TakeId(number), camera: camera.map(str::parse).transpose()? })
    }
}
