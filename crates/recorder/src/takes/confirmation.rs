//! What a camera has asked one of its homes to enter in the catalog.

use panorelay_proto::recording::{FrameSet, HeldTwice};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::Time;

use crate::params::params;

#[derive(Debug, Default)]
pub(crate) struct Confirmation {
    /// The frames that the camera waits for, as far as their receipts prove them.
    pub held: Vec<HeldTwice>,
    /// The first that they do not prove, as after a change of the cluster's key. The catalog may have it already.
    pub unproven: Option<Frame>,
    /// Whether the camera waits for the take's end to be entered.
    pub awaits_end: bool,
    /// The end that the camera will give the take once its frames are confirmed.
    pub end: Option<Frame>,
    /// When the take began, by the camera's word of its age.
    pub began: Option<Time>,
    /// Whether the catalog has answered, so that the manifest has all that earlier homes saved.
    pub has_record: bool,
    /// The oldest frame that the camera waits for, and since when it has been.
    oldest: Option<(Frame, Time)>,
}

/// What a camera has last asked for, if some of that lacked a second zone.
#[derive(Debug)]
pub(crate) struct Postponed {
    /// The frames, as far as their receipts prove them.
    pub held: Vec<HeldTwice>,
    /// See [`Confirmation::began`].
    pub began: Option<Time>,
    /// See [`Confirmation::end`].
    pub end: Option<Frame>,
}

impl Confirmation {
    /// Whether to commit now. The ingest leaves that to the second home, unless nothing comes of it.
    /// Call it whenever the camera has asked.
    pub fn is_due(&mut self, now: Time, is_ingest: bool) -> bool {
        let first = self.held.iter().filter_map(|part| part.frames.first()).min();
        let first = first.or(self.unproven).or(self.awaits_end.then_some(Frame::MAX));
        self.oldest =
            first.map(|first| self.oldest.filter(|it| it.0 == first).unwrap_or((first, now)));
        self.oldest.is_some_and(|(_, since)| !is_ingest || now - since >= params().commit_takeover)
    }

    pub fn on_saved(&mut self, frames: &FrameSet) {
        self.has_record = true;
        self.unproven.take_if(|first| frames.contains(*first));
        self.held.retain(|part| !frames.covers(&part.frames));
    }
}
