//! What an uploader does when its take has been deleted or has expired.

use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Extent, FrameSet, Key, Manifest};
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
            Some(Extent::Take | Extent::Visit) | None if is_filming => {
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

    /// Whether a home speaks of the key that the take had before its renewal. An earlier release knows no other.
    pub(super) fn is_former(&self, key: &Key) -> bool {
        self.manifest.renewals > 0 && *key == self.key()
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use panorelay_proto::machine::{ConnId, Event, Machine};
    use panorelay_proto::member::Member;
    use panorelay_proto::recording::{RecordMode, RecorderMessage};
    use panorelay_proto::sample;
    use panorelay_proto::unit::{Header, Unit};
    use panorelay_proto::wire::Message;

    use super::*;
    use crate::camera::Config;

    #[test]
    fn what_is_filmed_after_a_deletion_waits_while_a_home_is_of_an_earlier_release() {
        let (take, call) = (sample::take(), "hall".parse().unwrap());
        let (entries, token, secret) = Default::default();
        let config =
            Config { entries, call, token, take, secret, record: RecordMode::Fit, stream: None };
        let (now, net) = (Time(0), &mut sample::Wire(0));
        let mut uploader = Uploader::new(now, &config);
        let home =
            Member::new(RelayId(1), [127, 0, 0, 1].into(), vec![1], Default::default()).endpoint(0);
        uploader.set_homes(now, [&home], net);
        for frame in 0..4 {
            for track in config.take.tracks() {
                let header = Header { parent: None, ..sample::unit(track, frame).header };
                uploader.push(now, &Arc::new(Unit::hollow(header)));
            }
            uploader.decide_all();
            uploader.wake(now, net);
            // Such a home answers each manifest with the first key's tombstone, which has no extent.
            let answer =
                RecorderMessage::Manifest { manifest: Manifest::tombstone(uploader.key()) };
            assert!(uploader.owns(ConnId(0)));
            uploader.handle(now, ConnId(0), Event::Message(Message::Recording(answer.into())), net);
        }
        assert_eq!((uploader.unsaved().in_memory, uploader.manifest.renewals), (3, 1));
        let named = Output::GaveUp { take: config.take.id, frames: 0..1 };
        assert!(uploader.outputs().any(|it| it == named));
    }
}
