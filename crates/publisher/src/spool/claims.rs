//! Keeps input and voices in their stream's log, until the frames that carry them would outlast the process.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use panorelay_media::{Claim, Ingredients, StreamLog};
use panorelay_proto::room::Voice;
use panorelay_proto::unit::{Frame, TakeId, Unit};
use panorelay_proto::units::Time;

/// For each of some voices, the log that has it, if any does.
type VoiceLogs = VecDeque<Option<Arc<StreamLog>>>;

/// One camera's claims.
#[derive(Default)]
pub(crate) struct Claims {
    /// Each take's frames that are only in memory, oldest first.
    frames: BTreeMap<TakeId, VecDeque<(Frame, Option<Claim>, VoiceLogs)>>,
    /// The voices that no frame carries yet, oldest first.
    pub voices: VoiceLogs,
    /// The newest take, and the capture time and claim of its last frame. New voices are logged beside that.
    newest: Option<(TakeId, Time, Claim)>,
    /// Why a log has lacked some of its stream, since this was last taken.
    pub problem: Option<String>,
}

impl Claims {
    /// Notes a frame that the camera has been given.
    pub fn add_frame(&mut self, units: &[Unit], Ingredients { claim, voices }: Ingredients) {
        let Some(header) = units.first().map(|unit| unit.header) else { return };
        if let Some(claim) = &claim {
            self.problem = claim.log().problem().or(self.problem.take());
            if self.newest.as_ref().is_none_or(|(take, ..)| *take <= header.take) {
                self.newest = Some((header.take, header.captured, claim.clone()));
            }
        }
        let voices = self.voices.drain(..voices.min(self.voices.len())).collect();
        self.frames.entry(header.take).or_default().push_back((header.frame, claim, voices));
    }

    /// Logs a voice that has arrived at that time, and waits for a frame.
    pub fn add_voice(&mut self, at: Time, voice: &Voice) {
        self.voices.push_back(self.newest.as_ref().map(|(_, captured, claim)| {
            claim.log_voice(at - *captured, voice);
            claim.log().clone()
        }));
    }

    /// Releases the frames of each take that come before its `first_in_memory`. That is none for a take that is done.
    pub fn release(&mut self, first_in_memory: impl Fn(TakeId) -> Option<Frame>) {
        self.frames.retain(|&take, frames| {
            let end = first_in_memory(take).unwrap_or(Frame::MAX);
            while let Some((_, claim, voices)) = frames.pop_front_if(|(frame, ..)| *frame < end) {
                voices.iter().flatten().for_each(|log| log.release_voice());
                claim.into_iter().for_each(Claim::release);
            }
            !frames.is_empty()
        });
    }
}
