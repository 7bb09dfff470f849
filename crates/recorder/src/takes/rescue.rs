//! The progress of a rescue: the replication of one take's saved frames that have only one replica.

use panorelay_proto::recording::FrameSet;
use panorelay_proto::units::{Rate, Time};

use crate::params::params;

#[derive(Debug, Default)]
pub(crate) struct Rescue {
    /// When the latest loss of a replica was noticed.
    pub lost_at: Time,
    /// Since when after that loss there has been a relay to send the frames to.
    pub began_at: Option<Time>,
    /// The rate at which the camera is sending the same frames, from the newest back.
    pub help: Rate,
    frames: FrameSet,
    counted_at: Time,
}

impl Rescue {
    /// Takes in the saved frames that are left, of a take with this `bitrate`.
    pub fn update(&mut self, now: Time, frames: &FrameSet, frame_bytes: usize, bitrate: Rate) {
        if frames.len() > self.frames.len() {
            (self.lost_at, self.began_at) = (now, None);
            self.help = bitrate * params().assumed_camera_help;
        } else {
            let helped_bytes = self.frames.since(frames.end()).len() * frame_bytes;
            let fade = 1.0 - ((now - self.counted_at) / params().camera_help_window).min(1.0);
            self.help = self.help * fade + Rate::of(helped_bytes, params().camera_help_window);
        }
        (self.frames, self.counted_at) = (frames.clone(), now);
    }
}
