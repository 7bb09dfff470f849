//! What relays tell each other, and guides, about the seats of a call.
//!
//! A seat is one admission of one viewer. Its number is the viewer's [`ParticipantId`].

use serde::{Deserialize, Serialize};

use crate::decisions::{LockId, SeatSet};
use crate::member::{Endpoint, RelayId};
use crate::room::{ParticipantId, Seat, is_default};

/// A viewer who asks to be admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Newcomer {
    /// The number by which it is known so far.
    pub seat: ParticipantId,
    /// Whether it keeps that number, since its token names it or it has been in the call.
    #[serde(default, skip_serializing_if = "is_default")]
    pub keeps_seat: bool,
    /// Whether its token names it or is a guide's.
    #[serde(default, skip_serializing_if = "is_default")]
    pub passes_lock: bool,
    /// Whether its token is a guide's, whom no cap on a call's viewers keeps out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_guide: bool,
}

/// One assignment that a relay may give to several newcomers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// The edge, then the standby.
    pub endpoints: Vec<Endpoint>,
    /// To how many newcomers.
    pub count: u32,
}

/// A relay that an edge of a large call may give its viewers as a standby.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partner {
    /// The relay.
    pub relay: RelayId,
    /// How many of its shards the call uses, counted from that of its router.
    pub shards: u16,
    /// How often it is to be drawn, in proportion to the others.
    pub weight: u32,
}

/// How a shard has a seat. A seat with several connections there has the greatest of theirs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SeatUse {
    /// Not at all.
    #[default]
    Gone,
    /// The relay has just given it from a [`Block`], and its viewer is on its way.
    Issued,
    /// No longer, since its viewer has just said that it is leaving. Only a call with a limit is told that.
    Left,
    /// The home has given it in vain, since its viewer had been answered already.
    Unused,
    /// Its viewer asks to be let into a locked call.
    Knocking,
    /// Its viewer may come in only if the seat is still held, which the shard asks.
    Asking,
    /// Its viewer is in the call or waits for the camera, and takes no video here.
    Connected,
    /// Its viewer has gone without a word, and room is kept for its return.
    Absent,
    /// Its viewer is connected but has stopped taking video, and room is kept likewise.
    Paused,
    /// Its viewer takes video.
    Fed,
}

/// A change in how one shard has one seat. A new home reads two for each viewer, so it is written without names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "PackedChange", into = "PackedChange")]
pub struct SeatChange {
    /// The seat.
    pub seat: ParticipantId,
    /// The shard of the relay that says so.
    pub shard: usize,
    /// How that has it now.
    pub usage: SeatUse,
    /// Whether the shard takes it to have a lease on the cluster's capacity.
    pub has_lease: bool,
    /// As in [`Newcomer`].
    pub passes_lock: bool,
    /// Whether its viewer is a guide, whom no limit keeps out.
    pub is_guide: bool,
    /// How many of its feeds there have a budget, up to 31.
    pub budgeted_feeds: u8,
    /// The last [`Verdict::Shared`] that the shard has had.
    pub budget_parts: u8,
    /// The name that its viewer has given.
    pub name: String,
}

/// The same fields in the same order. The three flags and the two counts are one number, from its lowest bit on.
type PackedChange = (ParticipantId, usize, SeatUse, u16, String);

impl From<SeatChange> for PackedChange {
    fn from(change: SeatChange) -> Self {
        let SeatChange { seat, shard, usage, has_lease, passes_lock, is_guide, name, .. } = change;
        let flags = u8::from(has_lease) | u8::from(passes_lock) << 1 | u8::from(is_guide) << 2;
        let bytes = [flags | change.budgeted_feeds.min(31) << 3, change.budget_parts];
        (seat, shard, usage, u16::from_le_bytes(bytes), name)
    }
}

impl From<PackedChange> for SeatChange {
    fn from((seat, shard, usage, bits, name): PackedChange) -> Self {
        let [flags, budget_parts] = bits.to_le_bytes();
        let [has_lease, passes_lock, is_guide] = [1, 2, 4].map(|bit| flags & bit != 0);
        let budgeted_feeds = flags >> 3;
        Self {
            seat,
            shard,
            usage,
            has_lease,
            passes_lock,
            is_guide,
            budgeted_feeds,
            budget_parts,
            name,
        }
    }
}

/// What a home tells a shard about one of its seats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// It has a lease.
    Lease,
    /// It has none, and may only use room that is free.
    NoLease,
    /// It is fed elsewhere, so no room need be kept for it here.
    Moved,
    /// To [`SeatUse::Asking`]: it is held.
    Held,
    /// To [`SeatUse::Asking`]: it is no longer held.
    Lapsed,
    /// Its place has been given away, in a call that has as many viewers as its owner allows.
    Excess,
    /// So many feeds share its viewer's budget. It is 0 if one has all.
    Shared(u8),
}

/// What a home knows of a call, for a guide's relay.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    /// The [digest](crate::decisions::Decisions::digest) of its decisions.
    pub digest: u32,
    /// Whether it hears the camera.
    pub has_camera: bool,
    /// Whether that has acknowledged a ticket with those decisions, and so takes them to any relay that it moves to.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_camera_briefed: bool,
    /// Whether the call is ended, and its camera has hung up on being told so.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_put_out_camera: bool,
    /// The lock that it knows of, since when it has given no new seat.
    pub lock: Option<LockId>,
    /// The seats that a lock would have to name, if they were asked for.
    pub held: Option<SeatSet>,
    /// The first of those who knock.
    pub knocking: Vec<Seat>,
    /// How many knock.
    pub knocks: u32,
    /// Whether it has yet to be told of some seats that are held.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_partial: bool,
}

/// Which seats a guide looks for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SeatQuery {
    /// Part of a name in any case, or the last digits of a number. Empty for all.
    pub query: String,
    /// The last seat of the page before, if there was one.
    pub after: Option<ParticipantId>,
}

/// The answer to a [`SeatQuery`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatPage {
    /// As it was asked.
    pub query: String,
    /// Likewise.
    pub after: Option<ParticipantId>,
    /// How many seats match, on all pages.
    pub total: u32,
    /// Up to [`Self::SIZE`] of them, in order.
    pub seats: Vec<Seat>,
    /// Whether there is a further page.
    pub more: bool,
}

impl SeatPage {
    /// The most seats on a page, and the most knocks that a guide is shown without asking.
    pub const SIZE: usize = 50;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_keeps_each_of_its_flags_on_the_wire() {
        for flags in 0..=u16::MAX {
            let [has_lease, passes_lock, is_guide] = [0, 1, 2].map(|bit| flags >> bit & 1 == 1);
            let (seat, usage, name) = (ParticipantId(7), SeatUse::Fed, "Ann".to_owned());
            let (budgeted_feeds, budget_parts) = (flags as u8 >> 3, (flags >> 8) as u8);
            let change = SeatChange {
                seat,
                shard: 2,
                usage,
                has_lease,
                passes_lock,
                is_guide,
                budgeted_feeds,
                budget_parts,
                name,
            };
            let text = serde_json::to_string(&change).unwrap();
            assert_eq!(text, format!(r#"[7,2,"fed",{flags},"Ann"]"#));
            assert_eq!(serde_json::from_str::<SeatChange>(&text).unwrap(), change);
        }
    }
}
