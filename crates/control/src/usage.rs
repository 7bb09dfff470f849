//! What relays measure of their viewers, for the usage records.

use std::ops::AddAssign;

use panorelay_proto::room::ParticipantId;
use panorelay_proto::unit::TakeId;
use serde::{Deserialize, Serialize};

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
