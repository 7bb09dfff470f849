//! What a viewer and a relay say to each other to play a recording. `docs/dev/replay.md` has the design.
//!
//! The viewer keeps the clock. After each seek it has the recorded units sent as a new take, and its
//! reports say which frame of that is [due](crate::wire::Due). So any relay can go on where another stopped.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::recording::FrameSet;
use crate::take::Take;
use crate::unit::{Frame, TakeId};
use crate::units::TimeDelta;

/// Whether this build plays recordings. The live player leaves that out, to stay small.
pub const IS_BUILT: bool = cfg!(any(not(target_family = "wasm"), feature = "replay"));

/// How far ahead of the frame that is due a relay sends. It covers a failover to a relay that has yet to
/// read the frames. More would waste the link on tiles that the head has left.
const LEAD: TimeDelta = TimeDelta::ms(400);

/// Which of a call's recordings a viewer plays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    /// The one that has this take. A recording's id is the number of its first.
    Recording(TakeId),
    /// The one that is being made. The viewer is in the call, and may play it for as long as it is.
    Live,
}

/// A recording's time line.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outline {
    /// Its takes that have saved frames, in order.
    pub takes: Vec<SavedTake>,
    /// Whether every take is over.
    pub ended: bool,
    /// The takes that the viewer may know of, and that are no part of it any more.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub deleted: Vec<TakeId>,
}

/// One take of an [`Outline`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedTake {
    /// What its camera declared.
    pub take: Take,
    /// Its saved frames.
    pub saved: FrameSet,
    /// When it began, in milliseconds since 1970.
    pub began_ms: u64,
    /// Where its camera [was away](crate::recording::Stalls::delays_ms).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stalls_ms: Vec<(Frame, u64)>,
}

/// A [`SavedTake`]'s number, the index of its kind, and its other fields in their order.
type PackedTake = (TakeId, usize, FrameSet, u64, Vec<(Frame, u64)>);

/// A stretch of a long [`Outline`]. It replaces all takes from `first` on, of those that its connection has brought.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OutlinePart {
    /// How many takes come before it.
    pub first: usize,
    /// What the cameras of its takes declared, apart from the takes' numbers.
    pub kinds: Vec<Take>,
    /// Each take's number, the index of its kind, its saved frames, when it began, and its stalls.
    pub takes: Vec<PackedTake>,
    /// Whether another part follows. That is sent once the viewer asks for [more](ReplayMessage::More).
    pub has_more: bool,
    /// As in the outline.
    pub ended: bool,
    /// Likewise.
    pub deleted: Vec<TakeId>,
}

impl OutlinePart {
    /// About how many bytes of JSON a part has at most. A thin link brings it in a second.
    const BYTES: usize = 64_000;

    /// The part of an outline that begins with its take `first`.
    pub fn of(outline: &Outline, first: usize, deleted: Vec<TakeId>) -> Self {
        let (mut kinds, mut takes, mut bytes) = (Vec::<Take>::new(), Vec::new(), 0);
        for SavedTake { take, saved, began_ms, stalls_ms } in &outline.takes[first..] {
            let kind = Take { id: TakeId(0), ..take.clone() };
            if kinds.last() != Some(&kind) {
                kinds.push(kind);
                bytes += 300;
            }
            takes.push((take.id, kinds.len() - 1, saved.clone(), *began_ms, stalls_ms.clone()));
            bytes += 40 + 16 * (saved.runs().count() + stalls_ms.len());
            if bytes >= Self::BYTES {
                break;
            }
        }
        let has_more = first + takes.len() < outline.takes.len();
        Self { first, kinds, takes, has_more, ended: outline.ended, deleted }
    }

    /// Puts it into what its connection has brought so far. None if it does not fit there.
    pub fn apply(self, outline: &mut Outline) -> Option<()> {
        outline.takes.get(..self.first)?;
        outline.takes.truncate(self.first);
        for (id, kind, saved, began_ms, stalls_ms) in self.takes {
            let take = Take { id, ..self.kinds.get(kind)?.clone() };
            outline.takes.push(SavedTake { take, saved, began_ms, stalls_ms });
        }
        (outline.ended, outline.deleted) = (self.ended, self.deleted);
        Some(())
    }
}

/// Which recorded take to send, and as what.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cue {
    /// The number under which its units are sent. It grows with each seek.
    pub number: TakeId,
    /// The recorded take.
    pub take: TakeId,
    /// How many times as fast as it was recorded, from 1 to [`Self::MAX_SPEED`].
    pub speed: u8,
}

impl Cue {
    /// The highest speed.
    pub const MAX_SPEED: u8 = 2;

    /// The `recorded` take as it is sent. At double speed it is that of a camera which is twice as fast.
    pub fn apply(self, recorded: &Take) -> Take {
        let speed = f64::from(self.speed.clamp(1, Self::MAX_SPEED));
        Take {
            id: self.number,
            fps: recorded.fps * speed,
            base_rate: recorded.base_rate * speed,
            level_rates: recorded.level_rates.map(|rate| rate * speed),
            ..recorded.clone()
        }
    }
}

/// How many frames after the one that is due a relay sends of this take.
pub fn lead_frames(take: &Take) -> Frame {
    (LEAD / take.frame_interval()).ceil() as Frame
}

/// Saved frames that a relay cannot send.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Missing {
    /// Their recorded take.
    pub take: TakeId,
    /// As many in a row as it has looked for.
    pub frames: Range<Frame>,
    /// Whether every holder has answered. If not, they are only out of reach.
    pub is_lost: bool,
}

/// The messages of a connection on which a recording is played.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplayMessage {
    /// To a viewer, after its welcome and at each change.
    Outline(Outline),
    /// In place of that, if it is long and the viewer has said that it takes parts.
    OutlinePart(OutlinePart),
    /// From a viewer: it has had a part, and wants the next.
    More,
    /// From a viewer, to each of its relays. It replaces the last.
    Cue(Cue),
    /// To a viewer: nothing is sent from these frames on. The relay goes on looking for them.
    Missing(Missing),
    /// To a viewer: it may not play these frames of a recorded take, and should go on after them. Relays
    /// differ by a few frames about when it came into a live call.
    Withheld(TakeId, Range<Frame>),
}
