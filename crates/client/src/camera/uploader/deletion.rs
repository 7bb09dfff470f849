//! What an uploader does when its take has been deleted or has expired.

use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Extent, Manifest};
use panorelay_proto::units::Time;

use super::Uploader;
use crate::camera::interface::Output;

impl Uploader {
    /// Takes in its take's tombstone. A deletion covers the unsaved frames too, and an expiry does not.
    pub(super) fn on_deleted(&mut self, relay: RelayId, tombstone: &Manifest, net: &mut dyn Net) {
        match tombstone.extent {
            Some(Extent::Known { frames }) => self.on_expired(relay, tombstone, frames, net),
            extent => self.erase(extent == Some(Extent::Visit)),
        }
    }

    /// Drops all that is unsaved of a take that has been deleted, alone or with its whole stream.
    pub(in crate::camera) fn erase(&mut self, is_whole_stream: bool) {
        self.is_stream_deleted |= is_whole_stream;
        if !self.abandoned {
            self.outputs.push(Output::Deleted {
                take: self.take(),
                stream: self.stream().filter(|_| is_whole_stream),
                unsaved: self.buffer.unsaved_count(),
            });
            self.abandon();
        }
    }

    /// Saves all but the first so many saved `frames` as a new recording.
    fn on_expired(
        &mut self,
        relay: RelayId,
        tombstone: &Manifest,
        frames: usize,
        net: &mut dyn Net,
    ) {
        // A holder may have counted later frames as saved, which the catalog never had.
        let expired = tombstone.saved.iter().take(frames).collect();
        self.on_saved(&expired, None);
        self.buffer.expire(&expired, &self.receipts.frames());
        let why = "the recording has expired, so the rest is saved as a new one";
        self.report_refusal(relay, why.into());
        self.renew(net);
    }

    /// Goes on under a key that no tombstone has. Its number stays, so viewers and the spool notice nothing.
    fn renew(&mut self, net: &mut dyn Net) {
        let Manifest {
            call,
            take,
            camera,
            stream,
            stream_ms,
            stream_leap,
            span_ms,
            renewals,
            pair,
            ..
        } = self.manifest.clone();
        let renewals = renewals.saturating_add(1);
        let fresh = Manifest::new(call, take);
        self.manifest =
            Manifest { camera, stream, stream_ms, stream_leap, span_ms, renewals, pair, ..fresh };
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
}
