//! A take's camera, while it is connected to this relay.

use std::collections::VecDeque;
use std::sync::Arc;

use panorelay_proto::machine::ConnId;
use panorelay_proto::recording::{
    FrameSet, Intake, Levels, RecordMode, RecordedFrame, ReplicaStatus, Unfinished, Wanted,
};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Unit};
use panorelay_proto::units::Time;

use super::chains::Chains;
use super::confirmation::Confirmation;
use crate::params::params;

#[derive(Debug)]
pub(crate) struct Session {
    pub conn: ConnId,
    /// The oldest frame that the camera's unsaved frames need.
    pub from: Frame,
    /// When the camera first connected.
    pub since: Time,
    /// The frames that two disks have held, by the camera's word alone.
    pub claimed: FrameSet,
    /// What this relay asks the camera to send again.
    pub wanted: Wanted,
    pub confirmation: Confirmation,
    pub chains: Chains,
    intake: Intake,
    heard: Time,
    /// Whether the camera had timed out at the last tick.
    is_silent: bool,
    /// The latest frames, oldest first. They stay in memory until most have been sent to a third relay.
    recent: VecDeque<(Time, RecordedFrame)>,
}

impl Session {
    pub fn new(now: Time, conn: ConnId, take: &Take, written: FrameSet) -> Self {
        Self {
            conn,
            from: 0,
            since: now,
            claimed: FrameSet::default(),
            wanted: Wanted::default(),
            confirmation: Confirmation::default(),
            chains: Chains::new(written),
            intake: Intake::new(take, Levels::new(RecordMode::Fit)),
            heard: now,
            is_silent: false,
            recent: VecDeque::new(),
        }
    }

    /// Notes that the camera has spoken on `conn`, and forgets the units that it no longer needs of a
    /// relay with the frames `held`.
    pub fn renew(&mut self, now: Time, conn: ConnId, from: Frame, held: &FrameSet) {
        (self.conn, self.from, self.heard, self.is_silent) = (conn, from, now, false);
        let wanted = self.wanted.all();
        self.intake.remove_below(from, |frame| wanted.contains(frame));
        self.intake.prune_ancestors(|frames| {
            let frames = FrameSet::from(frames).without(held);
            !frames.since(from).is_empty() || !frames.common(&wanted).is_empty()
        });
    }

    pub fn is_heard(&self) -> bool {
        !self.is_silent
    }

    /// Takes in a unit from the live path. Returns the frame that it finishes.
    pub fn insert_unit(&mut self, unit: Arc<Unit>, has_frame: bool) -> Option<RecordedFrame> {
        if has_frame {
            self.intake.insert_ancestor(&unit);
            return None;
        }
        self.intake.insert(unit)
    }

    /// Takes in the camera's decisions. Returns the frames that they finish.
    pub fn revise_levels(&mut self, revise: impl FnOnce(&mut Levels)) -> Vec<RecordedFrame> {
        let mut levels = self.intake.levels().clone();
        revise(&mut levels);
        self.intake.set_levels(levels)
    }

    pub fn on_written(&mut self, now: Time, whole: &RecordedFrame) {
        self.intake.remove(whole.frame);
        self.recent.push_back((now, whole.clone()));
    }

    /// The oldest frames of which only some units have come.
    pub fn unfinished(&self) -> Vec<Unfinished> {
        self.intake.unfinished(self.from).take(ReplicaStatus::MAX_UNFINISHED).collect()
    }

    /// A frame, if it came so lately that it need not be read from the disk.
    pub fn recent(&self, frame: Frame) -> Option<&RecordedFrame> {
        self.recent.iter().map(|(_, whole)| whole).find(|whole| whole.frame == frame)
    }

    /// The frames that the live path is most likely still bringing to the other home.
    pub fn fresh(&self, now: Time) -> FrameSet {
        let fresh = self.recent.iter().filter(|(came, _)| now - *came < params().live_path_delay);
        fresh.map(|(_, whole)| whole.frame).collect()
    }

    /// Forgets the frames that are no longer recent, and notices a camera that has fallen silent.
    pub fn expire(&mut self, now: Time) {
        self.is_silent = now - self.heard >= params().peer_timeout;
        let is_old = |(came, _): &mut (Time, _)| now - *came >= params().live_path_delay * 3.0;
        while self.recent.pop_front_if(is_old).is_some() {}
    }
}
