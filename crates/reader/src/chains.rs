//! Which of the frames that a read hands on can be decoded.

use std::collections::BTreeMap;

use panorelay_proto::recording::{FrameSet, Manifest, RecordedFrame};
use panorelay_proto::unit::{Frame, Header, MAX_CHAIN_FRAMES, Tracks};

use crate::request::Finding;

/// Follows the chains of one take's frames, which it is given in order.
#[derive(Debug, Default)]
pub struct Chains {
    /// For recent frames, which units have their whole chain.
    decodable: BTreeMap<Frame, Tracks>,
    /// The frames of which every unit has.
    pub present: FrameSet,
}

impl Chains {
    /// The finding for the next frame of this take.
    pub(crate) fn follow(&mut self, whole: RecordedFrame, manifest: &Manifest) -> Finding {
        Finding::Frame { decodable: self.add(&whole, manifest), frame: whole }
    }

    /// Takes in the next frame of this take, and says whether it can be decoded.
    pub fn add(&mut self, whole: &RecordedFrame, manifest: &Manifest) -> bool {
        let mut decodable = whole.frame >= manifest.first_own_frame();
        for Header { track, frame, parent, .. } in whole.units.iter().map(|unit| unit.header) {
            let has = |parent| self.decodable.get(&parent).is_some_and(|it| it.contains(track));
            if parent.is_none_or(has) {
                self.decodable.entry(frame).or_default().insert(track);
            } else {
                decodable = false;
            }
        }
        if decodable {
            self.present.insert(whole.frame);
        }
        self.decodable = self.decodable.split_off(&whole.frame.saturating_sub(MAX_CHAIN_FRAMES));
        decodable
    }
}
