//! What an uploader does when its take has been deleted or has expired.

use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Extent, FrameSet, Manifest};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::Time;

use super::Uploader;
use crate::camera::interface::Output;

impl Uploader {
    /// Drops what a deletion covers, and saves all else as a new visit. What a camera that is still filming
    /// drops is named, since it may have been filmed after the deletion.
    pub(super) fn on_deleted(&mut self, relay: RelayId, tombstone: &Manifest, net: &mut dyn Net) {
        let is_filming = self.stays_until.is_none();
        if let Some(Extent::Known { frames }) = tombstone.extent {
            // A holder may have counted later frames as saved, which the catalog never had.
            let expired = tombstone.saved.iter().take(frames).collect();
            self.on_saved(&expired, None);
            let held = self.receipts.held.iter();
            self.buffer
                .expire(&expired, &held.fold(FrameSet::default(), |all, it| all.union(&it.frames)));
        } else if !self.abandoned {
            let is_of_visit = tombstone.extent == Some(Extent::Visit);
            self.outputs.push(Output::Deleted { take: self.take(), is_of_visit });
        }
        let why = match tombstone.extent {
            Some(Extent::Known { .. }) => {
                "the recording has expired, so the rest is saved as a new one"
            }
            Some(Extent::Take | Extent::Visit) if is_filming => {
                self.buffer.decide_all();
                self.buffer.give_up_all();
                self.erased_before = self.buffer.pushed_end();
                "the recording has been deleted, so a new one begins"
            }
            _ => {
                self.abandon();
                return self.report_refusal(relay, "the recording has been deleted".into());
            }
        };
        self.report_refusal(relay, why.into());
        self.renew(net);
    }

    /// Goes on under a key that no tombstone has. Its number stays, so viewers and the spool notice nothing.
    fn renew(&mut self, net: &mut dyn Net) {
        let Manifest { call, take, camera, span_ms, renewals, pair, .. } = self.manifest.clone();
        let renewals = renewals.saturating_add(1);
        self.manifest = Manifest { camera, span_ms, renewals, pair, ..Manifest::new(call, take) };
        (self.receipts, self.confirmations, self.is_end_saved) = Default::default();
        self.is_dormant = true;
        self.replicas.iter_mut().for_each(|replica| replica.disconnect(net));
    }

    /// Tells the recorders of the new key, once there is a frame to save under it.
    pub(super) fn end_dormancy(&mut self, now: Time, net: &mut dyn Net) {
        if self.is_dormant
            && let Some(first) = self.buffer.oldest_unsaved()
        {
            // Readers date a frame by its number, and the camera may have stalled before this one.
            let began =
                now - self.lag(now) - self.manifest.take.frame_interval() * f64::from(first);
            self.began = self.began.map(|it| it.max(began));
            self.is_dormant = false;
            self.replicas.iter_mut().for_each(|replica| replica.redial(now, &self.hello, net));
            self.send_manifest(now, net);
        }
    }

    /// A deletion has erased the frames before this one, so none that is predicted from those can be saved.
    pub fn erased_before(&self) -> Frame {
        self.erased_before
    }
}
