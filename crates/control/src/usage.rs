//! What relays measure of their viewers, for the usage records.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use panorelay_proto::call::CallName;
use panorelay_proto::room::ParticipantId;
use panorelay_proto::unit::TakeId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A call, and each stay in it, ends when its camera has been lost for this long. No ingest waits longer by default.
pub const MAX_CAMERA_WAIT_MS: u64 = 120_000;

/// What a viewer has used in some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[u64; 8]", into = "[u64; 8]")]
pub struct Counts {
    /// Media that it was sent.
    pub bytes: u64,
    /// The packets of that whose fate is known.
    pub packets: u64,
    /// How many of them were lost.
    pub lost_packets: u64,
    /// How often it turned to another relay.
    pub relay_changes: u64,
    /// By its own word, like the rest: its waits of over 500 ms for a picture.
    pub freezes: u64,
    /// How long they took in all.
    pub frozen_ms: u64,
    /// How often it turned.
    pub turns: u64,
    /// How many of those turns were sharp within 150 ms.
    pub turns_in_time: u64,
}

impl From<Counts> for [u64; 8] {
    fn from(counts: Counts) -> Self {
        let Counts {
            bytes,
            packets,
            lost_packets,
            relay_changes,
            freezes,
            frozen_ms,
            turns,
            turns_in_time,
        } = counts;
        [bytes, packets, lost_packets, relay_changes, freezes, frozen_ms, turns, turns_in_time]
    }
}

impl From<[u64; 8]> for Counts {
    fn from(counts: [u64; 8]) -> Self {
        let [bytes, packets, lost_packets, relay_changes, freezes, frozen_ms, turns, turns_in_time] =
            counts;
        Self {
            bytes,
            packets,
            lost_packets,
            relay_changes,
            freezes,
            frozen_ms,
            turns,
            turns_in_time,
        }
    }
}

impl AddAssign for Counts {
    fn add_assign(&mut self, more: Self) {
        let [own, more] = [*self, more].map(<[u64; 8]>::from);
        *self = std::array::from_fn::<_, 8, _>(|nth| own[nth].saturating_add(more[nth])).into();
    }
}

/// What one session has used since its last reading.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// The viewer's seat.
    pub id: ParticipantId,
    /// What tells this session from the others of that seat at its relay, as in two tabs.
    pub session: u64,
    /// The viewer that its token names, if any.
    pub viewer: Option<String>,
    /// The name that it gives.
    pub name: String,
    /// Whether the session is known to go over TCP.
    pub tcp: bool,
    /// In how many seconds the next reading comes. 0 if the viewer no longer watches here.
    pub next_s: u64,
    /// Whether it is known to have left the call.
    pub left: bool,
    /// What it has used.
    pub counts: Counts,
    /// How long before the reading it was last heard.
    #[serde(default)]
    pub silent_ms: u64,
    /// For how long it had watched by then, beyond what earlier readings have said.
    #[serde(default)]
    pub watched_ms: u64,
    /// The sum of the levels at which its view was sent, and what that would be at the top level.
    #[serde(default)]
    pub sharpness: [u64; 2],
}

/// What can be wrong with a camera.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    /// The camera's link does not carry its stream, which comes too slowly, with losses, or without its sharper levels.
    ThinUplink,
    /// The ingest that tiles it is short of cores, so the picture is narrowed or falls behind.
    ShortTiler,
    /// No relay answers its ingest.
    NoRelay,
    /// Its frames are not being saved as they should be.
    Recording,
    /// Its connection has broken off, or pictures were lost with it.
    Connection,
    /// Its stream is faulty, or seems not to be a whole sphere.
    Stream,
    /// Its pictures have stopped. Only a visit's minutes have this, since `camera.lost` tells it.
    Lost,
}

/// How a call's camera stands at one moment, as its ingest or its home sees that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CameraSample {
    /// Its pixels around the horizon, or 0 if they are not known.
    pub width: u32,
    /// By how much its pictures are late, if any are coming.
    pub lag_ms: Option<u64>,
    /// What is wrong, each with words for people.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub problems: Vec<(ProblemKind, String)>,
}

/// Whom a node has refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Refused {
    /// A camera.
    Camera,
    /// Someone who wanted to watch.
    Viewer,
}

/// A node's refusals in one call, for one reason, since it last reported any.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusals {
    /// Whom it has refused.
    pub who: Refused,
    /// Why, for programs.
    pub reason: String,
    /// Why it refused the first, for people.
    pub detail: String,
    /// How many tries it has refused.
    pub count: u64,
    /// A random number, if these may be reported through a second relay too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nonce: Option<u64>,
}

/// The refusals that a node has yet to report, by call and reason. Strangers cannot make it grow without limit.
#[derive(Debug, Default)]
pub struct RefusalCounts(BTreeMap<(CallName, String), Refusals>);

impl RefusalCounts {
    const MAX_KINDS: usize = 1024;

    /// Counts one.
    pub fn add(&mut self, call: &CallName, who: Refused, reason: &str, detail: &str) {
        let key = (call.clone(), reason.to_owned());
        if self.0.len() < Self::MAX_KINDS || self.0.contains_key(&key) {
            let (reason, detail) = (reason.to_owned(), detail.to_owned());
            let none = Refusals { who, reason, detail, count: 0, nonce: None };
            self.0.entry(key).or_insert(none).count += 1;
        }
    }

    /// All since it was last called.
    pub fn take(&mut self) -> Vec<(CallName, Refusals)> {
        std::mem::take(&mut self.0).into_iter().map(|((call, _), it)| (call, it)).collect()
    }
}

/// What one shard has sent of a recording since its last reading.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplayReading {
    /// The recording's id.
    pub recording: TakeId,
    /// The viewer that the token names. All who have no name are counted together.
    pub viewer: Option<String>,
    /// Media that was sent.
    pub bytes: u64,
}
