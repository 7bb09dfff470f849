//! The name of a recorded take.

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::CameraId;
use crate::call::CallName;
use crate::unit::TakeId;

/// Names one recorded take.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    /// Its call.
    pub call: CallName,
    /// Its number.
    pub take: TakeId,
    /// Its camera. A take of an early release has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub camera: Option<CameraId>,
}

impl Key {
    /// The keys of every take of a call.
    pub fn of_call(call: &CallName) -> RangeInclusive<Self> {
        Self::between(call, TakeId(0), TakeId(u64::MAX))
    }

    /// The keys of every camera's take with this number.
    pub fn of_number(call: &CallName, take: TakeId) -> RangeInclusive<Self> {
        Self::between(call, take, take)
    }

    fn between(call: &CallName, first: TakeId, last: TakeId) -> RangeInclusive<Self> {
        let key = |take, camera| Self { call: call.clone(), take, camera };
        key(first, None)..=key(last, Some(CameraId::MAX))
    }
}

impl fmt::Display for Key {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} take {}", self.call, self.take.0)
    }
}
