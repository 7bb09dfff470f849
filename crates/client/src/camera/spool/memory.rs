//! A spool without a disk, for simulations.

use std::collections::BTreeMap;

use panorelay_proto::recording::{Key, RecordedFrame};
use panorelay_proto::unit::Frame;

use super::messages::{FrameInfo, SpoolEvent, SpoolRequest, SpooledTake, TakeState};

/// Stands for a spool's folder. It outlives the simulated cameras that use it.
#[derive(Debug)]
pub struct MemorySpool {
    takes: BTreeMap<Key, TakeState>,
    frames: BTreeMap<(Key, Frame), (FrameInfo, RecordedFrame)>,
    /// How much more it has room for.
    pub free_bytes: u64,
}

impl MemorySpool {
    /// An empty spool with room for so much.
    pub fn new(limit_bytes: u64) -> Self {
        Self { takes: BTreeMap::new(), frames: BTreeMap::new(), free_bytes: limit_bytes }
    }

    /// The takes that a camera which starts now would find.
    pub fn takes(&self) -> Vec<SpooledTake> {
        let spooled = |(key, state): (&Key, &TakeState)| {
            let frames = self.frames.range((key.clone(), 0)..=(key.clone(), Frame::MAX));
            SpooledTake { state: state.clone(), frames: frames.map(|(_, it)| it.0).collect() }
        };
        self.takes.iter().map(spooled).collect()
    }

    /// Loses this frame of every take, as a bad disk would.
    pub fn lose(&mut self, frame: Frame) {
        self.frames.retain(|&(_, kept), _| kept != frame);
    }

    /// Carries out a request, and returns its answer if it has one.
    pub fn serve(&mut self, key: &Key, request: SpoolRequest) -> Option<SpoolEvent> {
        match request {
            SpoolRequest::Checkpoint { state, needed, .. } => {
                let answer = SpoolEvent::Checkpointed(state.unconfirmed_frames());
                self.takes.insert(key.clone(), *state);
                self.retain(key, |frame| needed.contains(frame));
                Some(answer)
            }
            SpoolRequest::Write(info, _) if u64::from(info.bytes) > self.free_bytes => {
                Some(SpoolEvent::NotWritten(info.frame))
            }
            SpoolRequest::Write(info, whole) => {
                self.free_bytes -= u64::from(info.bytes);
                self.frames.insert((key.clone(), info.frame), (info, whole));
                Some(SpoolEvent::Written(info.frame))
            }
            SpoolRequest::Read(frame) => Some(match self.frames.get(&(key.clone(), frame)) {
                Some((_, whole)) => SpoolEvent::Read(whole.clone()),
                None => SpoolEvent::Damaged(frame),
            }),
            SpoolRequest::SetAside => None,
            SpoolRequest::Remove => {
                self.takes.remove(key);
                self.retain(key, |_| false);
                None
            }
        }
    }

    fn retain(&mut self, key: &Key, is_kept: impl Fn(Frame) -> bool) {
        let all = (key.clone(), 0)..=(key.clone(), Frame::MAX);
        for (_, (info, _)) in self.frames.extract_if(all, |(_, frame), _| !is_kept(*frame)) {
            self.free_bytes += u64::from(info.bytes);
        }
    }
}
