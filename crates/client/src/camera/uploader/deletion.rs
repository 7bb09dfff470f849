//! What an uploader does when its take has been deleted or has expired.

use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Extent, Manifest, StreamId};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::Time;

use super::Uploader;
use crate::camera::interface::Output;

/// A frame is clearly later than a deletion if it is so much later. Relays' clocks have dated both.
const CLEARLY_LATER_MS: i64 = 2000;
/// A take that has run for less than this may still be catching up with its input, which hides how old that is.
const LEAST_DATED_MS: u64 = 5000;

impl Uploader {
    /// Takes in its take's tombstone. A deletion covers the unsaved frames from before it, and an expiry none.
    pub(super) fn on_deleted(&mut self, relay: RelayId, tombstone: &Manifest, net: &mut dyn Net) {
        match tombstone.extent {
            // The rest of a file would pass for a whole recording, and the file still has it all.
            Some(Extent::Known { .. }) if self.manifest.is_upload => self.erase(None, None),
            Some(Extent::Known { frames }) => self.on_expired(relay, tombstone, frames, net),
            extent => {
                let stream = self.stream().filter(|_| extent == Some(Extent::Visit));
                self.deleted_stream = stream;
                self.erase(stream, self.first_frame_after(tombstone));
                if !self.abandoned {
                    // All takes of the stream come to the same name for what they keep.
                    let rest = stream.map(|it| StreamId::new(format!("after {it}").as_bytes()));
                    self.manifest.stream = rest.or(self.manifest.stream);
                    let why = "it has been deleted, so only what was filmed later is saved";
                    self.report_refusal(relay, why.into());
                    self.renew(net);
                }
            }
        }
    }

    /// Takes in that another take has heard of a stream's deletion. One that may have later frames waits for its own
    /// tombstone, which has its date.
    pub(in crate::camera) fn on_stream_deleted(&mut self, stream: StreamId) {
        if self.stream() == Some(stream) && !self.is_dated() && !self.abandoned {
            self.erase(Some(stream), None);
        }
    }

    fn is_dated(&self) -> bool {
        !self.filming.is_empty() && self.manifest.span_ms >= Some(LEAST_DATED_MS)
    }

    /// The first frame that was clearly filmed after a deletion, if that can be told.
    fn first_frame_after(&self, tombstone: &Manifest) -> Option<Frame> {
        let deleted_ms = tombstone.deleted_ms.filter(|_| self.is_dated())?;
        let time_ms = deleted_ms.checked_signed_diff(tombstone.began_ms?)?;
        let time_ms = time_ms.saturating_add(CLEARLY_LATER_MS);
        let first = self.filming.first_after(self.manifest.take.fps, time_ms)?;
        // Whatever the clocks say, what was confirmed came before its deletion, and the last confirmations may not
        // have arrived. A tombstone also names what its relay was given before it heard of the deletion.
        let confirmed_end = self.manifest.saved.without(&self.receipts.frames()).end();
        let last_run = tombstone.saved.runs().take_while(|it| it.start < confirmed_end).last();
        Some(first.max(last_run.map_or(0, |it| it.end)))
    }

    /// Drops the unsaved frames of a deleted take, but for those whose chains begin no earlier than `kept_from`.
    fn erase(&mut self, stream: Option<StreamId>, kept_from: Option<Frame>) {
        let unsaved = self.buffer.unsaved_count();
        self.buffer.erase_before(kept_from.unwrap_or(Frame::MAX), &self.receipts.frames());
        let kept = self.buffer.unsaved_count();
        let (take, unsaved) = (self.take(), unsaved.saturating_sub(kept));
        self.outputs.push(Output::Deleted { take, stream, unsaved });
        if kept == 0 {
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
            stalls,
            span_ms,
            renewals,
            pair,
            ..
        } = self.manifest.clone();
        let renewals = renewals.saturating_add(1);
        let fresh = Manifest::new(call, take);
        self.manifest = Manifest {
            camera,
            stream,
            stream_ms,
            stream_leap,
            stalls,
            span_ms,
            renewals,
            pair,
            ..fresh
        };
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
            if let Some(former) = self.began.filter(|&it| it < began) {
                self.filming.postpone_start((began - former).as_ms() as i64);
                self.manifest.stalls.revise(self.filming.stalls_ms());
                self.began = Some(began);
            }
            self.is_dormant = false;
            self.replicas.iter_mut().for_each(|replica| replica.redial(now, &self.hello, net));
            self.send_manifest(now, net);
        }
    }
}
