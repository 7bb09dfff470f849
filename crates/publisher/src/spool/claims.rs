//! Keeps input and voices in their stream's log, until the frames that carry them would outlast the process.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use panorelay_client::camera::Output;
use panorelay_media::{Backlog, Claim, Ingredients, StreamLog, Unconfirmed, UnsavedVoice};
use panorelay_proto::room::Voice;
use panorelay_proto::unit::{Frame, Header, TakeId, Unit};
use panorelay_proto::units::Time;

/// A packet of a voice that no kept frame carries.
struct Heard {
    at: Time,
    voice: Voice,
    /// The log that has it, if any does.
    log: Option<Arc<StreamLog>>,
    /// What has that log's lender keep it.
    unsaved: Option<UnsavedVoice>,
}

impl Heard {
    /// Has it logged beside the frame that has this claim and capture time, and nowhere else.
    fn log_beside(&mut self, claim: &Claim, captured: Time) {
        let unsaved = claim.log_voice(self.at - captured, &self.voice);
        self.forget();
        (self.log, self.unsaved) = (Some(claim.log().clone()), Some(unsaved));
    }

    /// Takes it out of its log.
    fn release(&mut self) -> Option<UnsavedVoice> {
        self.log.take().inspect(|log| log.release_voice());
        self.unsaved.take()
    }

    /// The same, and has no lender keep it either.
    fn forget(&mut self) {
        self.release().into_iter().for_each(UnsavedVoice::confirm);
    }
}

/// A frame that is only in memory.
struct Held {
    frame: Frame,
    claim: Option<Claim>,
    voices: Vec<Heard>,
}

/// A frame whose input or voices a front may still be keeping.
struct Unsaved {
    frame: Frame,
    /// None while it is only in memory.
    kept: Option<(Option<Unconfirmed>, Vec<UnsavedVoice>)>,
    /// None while it is waiting.
    fate: Option<Fate>,
}

/// What has become of a frame.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Saved,
    /// Its take has a tombstone.
    Deleted,
    /// A front has its input recorded again.
    GivenUp,
}

/// One camera's claims.
#[derive(Default)]
pub(crate) struct Claims {
    /// Each take's frames that are only in memory, oldest first.
    frames: BTreeMap<TakeId, VecDeque<Held>>,
    /// Each take's logged frames from the oldest on that is not saved, in order.
    unsaved: BTreeMap<TakeId, VecDeque<Unsaved>>,
    /// The voices that no frame carries yet, oldest first.
    voices: VecDeque<Heard>,
    /// The newest take, and the claim of its last frame, after the arrival of a voice that belongs beside that.
    newest: Option<(TakeId, Time, Claim)>,
    /// Why a log has lacked some of its stream, since this was last taken.
    pub problem: Option<String>,
}

impl Claims {
    /// Those of the take that records a backlog of `log`.
    pub fn of_backlog(backlog: &Backlog, log: &Arc<StreamLog>, now: Time) -> Self {
        let heard = |(after, voice)| Heard {
            at: now + after,
            voice,
            log: Some(log.clone()),
            unsaved: None,
        };
        Self { voices: backlog.voices.iter().cloned().map(heard).collect(), ..Self::default() }
    }

    /// Notes a frame that the camera has been given.
    pub fn add_frame(&mut self, units: &[Unit], ingredients: Ingredients) {
        let Ingredients { claim, voices, voice_lag, .. } = ingredients;
        let Some(header) = units.first().map(|unit| unit.header) else { return };
        if claim.is_some() || voices > 0 {
            let unsaved = Unsaved { frame: header.frame, kept: None, fate: None };
            self.unsaved.entry(header.take).or_default().push_back(unsaved);
        }
        if let Some(claim) = &claim {
            self.problem = claim.log().problem().or(self.problem.take());
            if self.newest.as_ref().is_none_or(|(take, ..)| *take <= header.take) {
                let captured = header.captured - voice_lag;
                self.newest = Some((header.take, captured, claim.clone()));
                self.gather_voices(Header { captured, ..header }, claim);
            }
        }
        let voices = self.voices.drain(..voices.min(self.voices.len())).collect();
        self.frames.entry(header.take).or_default().push_back(Held {
            frame: header.frame,
            claim,
            voices,
        });
    }

    /// Moves the voices that still need a log to that of the newest frame, if its camera has connected anew.
    /// After a crash, an earlier connection's log could record them only behind the whole take.
    fn gather_voices(&mut self, header: Header, claim: &Claim) {
        let frames = self.frames.get_mut(&header.take).into_iter().flatten();
        let voices = frames.flat_map(|frame| &mut frame.voices).chain(&mut self.voices);
        let is_elsewhere =
            |it: &Heard| it.log.as_ref().is_none_or(|log| !Arc::ptr_eq(log, claim.log()));
        voices
            .take_while(|it| is_elsewhere(it))
            .for_each(|it| it.log_beside(claim, header.captured));
    }

    /// Logs a voice that has arrived at that time, and waits for a frame.
    pub fn add_voice(&mut self, at: Time, voice: &Voice) {
        let mut heard = Heard { at, voice: voice.clone(), log: None, unsaved: None };
        if let Some((_, captured, claim)) = &self.newest {
            heard.log_beside(claim, *captured);
        }
        self.voices.push_back(heard);
    }

    /// Releases the voices that no frame carries yet, since their recording has been deleted.
    pub fn erase_voices(&mut self) {
        self.voices.drain(..).for_each(|mut heard| heard.forget());
    }

    /// Lets go of everything, since its camera has stopped. Voices that came after its last take are not for a front
    /// to record.
    pub fn close(&mut self) {
        let voices = std::mem::take(self).voices;
        voices.into_iter().filter_map(|it| it.unsaved).for_each(UnsavedVoice::confirm);
    }

    /// Notes the frames that the camera says to be saved, deleted or lost.
    pub fn on_output(&mut self, output: &Output) {
        let (take, frames, fate) = match *output {
            Output::Saved { take, frame, .. } => (take, frame..frame + 1, Fate::Saved),
            Output::Deleted { take, .. } => (take, 0..Frame::MAX, Fate::Deleted),
            Output::GaveUp { take, ref frames } => (take, frames.clone(), Fate::GivenUp),
            _ => return,
        };
        let Some(unsaved) = self.unsaved.get_mut(&take) else { return };
        let first = unsaved.partition_point(|it| it.frame < frames.start);
        for frame in unsaved.range_mut(first..).take_while(|it| it.frame < frames.end) {
            frame.fate.get_or_insert(fate);
        }
    }

    /// Whether a frame that is only in memory is [behind](Claim::is_behind) its stream.
    pub fn is_behind(&self, take: TakeId, frame: Frame) -> bool {
        let claim = self.frames.get(&take).and_then(|frames| {
            frames[frames.binary_search_by_key(&frame, |it| it.frame).ok()?].claim.as_ref()
        });
        claim.is_some_and(Claim::is_behind)
    }

    /// Releases the frames of each take that come before its `first_in_memory`. That is none for a take that is done.
    pub fn release(&mut self, first_in_memory: impl Fn(TakeId) -> Option<Frame>) {
        self.frames.retain(|&take, frames| {
            let end = first_in_memory(take).unwrap_or(Frame::MAX);
            while let Some(Held { frame, claim, voices }) = frames.pop_front_if(|it| it.frame < end)
            {
                let voices = voices.into_iter().filter_map(|mut it| it.release()).collect();
                let kept = Some((claim.map(Claim::release_unconfirmed), voices));
                if let Some(unsaved) = self.unsaved.get_mut(&take)
                    && let Ok(nth) = unsaved.binary_search_by_key(&frame, |it| it.frame)
                {
                    unsaved[nth].kept = kept;
                }
            }
            !frames.is_empty()
        });
        self.unsaved.retain(|&take, frames| {
            let is_done = |it: &mut Unsaved| it.fate.is_some() && it.kept.is_some();
            while let Some(Unsaved { kept: Some((input, voices)), fate, .. }) =
                frames.pop_front_if(is_done)
            {
                if fate == Some(Fate::GivenUp) {
                    input.into_iter().for_each(Unconfirmed::give_up);
                } else {
                    voices.into_iter().for_each(UnsavedVoice::confirm);
                    input.into_iter().for_each(Unconfirmed::confirm);
                }
            }
            !frames.is_empty() && first_in_memory(take).is_some()
        });
    }
}
