//! What a viewer remembers of the takes that it has followed, and of what it has said about them.

use panorelay_proto::unit::{Frame, TakeId};
use panorelay_proto::units::Time;

use crate::playout::Picture;

/// Why there is no camera.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Notice {
    Waiting,
    Ended,
}

#[derive(Default)]
pub(super) struct Takes {
    /// What it last said about the camera's absence, so that it does not repeat itself.
    pub notice: Option<Notice>,
    /// Whether all relays that answer were without a camera, when that was last looked at.
    pub was_absent: bool,
    /// Whether a relay has said that the take being followed is over.
    pub is_over: bool,
    /// The last frame shown of the take being followed.
    pub shown: Option<Frame>,
    /// The takes that it has left, the latest first, and the last frame shown of each. A relay may
    /// still remember one, or its camera may be back.
    pub left: Vec<(TakeId, Option<Frame>)>,
    /// A take that it would not begin on one relay's word, and since when all have sent it.
    pub offered: Option<(TakeId, Time)>,
}

impl Takes {
    /// Whether the program has last been told that there is no camera.
    pub fn has_notice(&self) -> bool {
        self.notice.is_some()
    }

    /// Takes a picture, and returns whether it is newer than all that were shown of its take.
    pub fn on_picture(&mut self, picture: &Picture) -> bool {
        if Some(picture.frame) <= self.shown {
            return false;
        }
        self.shown = Some(picture.frame);
        self.notice.take_if(|notice| *notice == Notice::Waiting);
        self.offered = None;
        true
    }

    /// Whether it has followed this take, and now follows another.
    pub fn has_left(&self, take: TakeId) -> bool {
        self.left.iter().any(|&(id, _)| id == take)
    }

    /// Notes that the program has been told of a refusal, which replaces any notice.
    pub fn on_refused(&mut self) {
        (self.notice, self.was_absent) = (None, false);
    }
}
