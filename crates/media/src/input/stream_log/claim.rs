//! What a take tells the log of its input, frame by frame.

use std::sync::Arc;
use std::time::Instant;

use panorelay_proto::room::Voice;
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::TimeDelta;

use super::files::{self, Stretch};
use super::log::{Shared, StreamLog};
use super::talk::{Inheritance, Name};
use super::writer::Entry;
use crate::Origin;

/// So much of the end of a stream may wait for a sync of its log.
const LAST_MOMENT_S: f64 = 1.0;

/// Keeps the input of one frame in its log, until the frame would itself outlast the process.
#[derive(Clone)]
pub struct Claim {
    log: Arc<StreamLog>,
    take: TakeId,
    from_s: f64,
    until_s: f64,
}

impl StreamLog {
    /// Takes the talk that earlier tilers of its stream have left.
    pub(crate) fn take_inheritance(&self) -> Inheritance {
        self.0.lock().state.talk.take_inheritance(Instant::now())
    }

    /// Notes that a take has begun to encode the frame of this origin.
    pub(crate) fn claim(self: &Arc<Self>, take: &Take, origin: &Origin) -> Claim {
        let from_s = origin.earliest_s();
        let until_s = from_s + 1.0 / take.fps;
        let stretch = Stretch {
            take: take.clone(),
            lineage_seed: origin.stream.seed(),
            shift_s: origin.stream.shift_s(),
            skipped_numbers: 0,
            from_s,
            kept_s: from_s,
            encoded_s: until_s,
        };
        self.0.change(|inner| inner.state.note_encoded(stretch));
        Claim { log: self.clone(), take: take.id, from_s, until_s }
    }
}

impl Claim {
    /// Its log.
    pub fn log(&self) -> &Arc<StreamLog> {
        &self.log
    }

    /// Whether its input is from before the last moment that has arrived, and so has to outlast a power cut.
    pub fn is_behind(&self) -> bool {
        self.behind().as_secs() > LAST_MOMENT_S
    }

    /// How much of its stream has arrived after its frame.
    pub(crate) fn behind(&self) -> TimeDelta {
        TimeDelta::secs((self.log.0.lock().state.newest_s() - self.until_s).max(0.0))
    }

    /// Says that its frame, and each earlier one of the take, is in the spool or on two relays.
    pub fn release(self) {
        self.release_unconfirmed();
    }

    /// The same, for a frame of which it may yet be heard that it is saved.
    pub fn release_unconfirmed(self) -> Unconfirmed {
        let Self { log, take, from_s, until_s } = self;
        log.0.change(|inner| {
            inner.state.note_kept(take, until_s);
            inner.unconfirmed += 1;
        });
        Unconfirmed { log: log.0.clone(), take, from_s, until_s }
    }

    /// Logs a voice that has arrived so long `after` its frame's capture, until that is
    /// [released](StreamLog::release_voice).
    pub fn log_voice(&self, after: TimeDelta, voice: &Voice) -> UnsavedVoice {
        let (time_s, mut inner) = (self.from_s + after.as_secs(), self.log.0.lock());
        inner.write(Entry::Voice(files::encode_voice(time_s, voice)));
        inner.state.talk.note_heard(time_s, voice);
        inner.unconfirmed += 1;
        UnsavedVoice { log: self.log.0.clone(), name: (voice.from, voice.index) }
    }

    /// Notes that a voice which is heard now belongs so long `after` its frame.
    pub(crate) fn note_present(&self, after: TimeDelta) {
        self.log.0.lock().state.talk.note_present(Instant::now(), self.from_s + after.as_secs());
    }
}

/// A frame that outlasts its process, but perhaps not its machine. A front keeps its input until it is saved.
pub struct Unconfirmed {
    log: Arc<Shared>,
    take: TakeId,
    from_s: f64,
    until_s: f64,
}

impl Unconfirmed {
    /// Says that it, and each earlier frame of its take, is saved or deleted, unless it has been given up.
    pub fn confirm(self) {
        self.log.lock().state.note_saved(self.take, self.until_s);
    }

    /// Says that it will never be saved.
    pub fn give_up(self) {
        self.log.lock().state.note_given_up(self.take, self.from_s);
    }
}

impl Drop for Unconfirmed {
    fn drop(&mut self) {
        self.log.lock().unconfirmed -= 1;
    }
}

/// A voice that a log's lender keeps, until it hears that a saved frame has it.
pub struct UnsavedVoice {
    log: Arc<Shared>,
    name: Name,
}

impl UnsavedVoice {
    /// Says that it is saved, deleted or in another log.
    pub fn confirm(self) {
        self.log.lock().state.talk.note_saved(self.name);
    }
}

impl Drop for UnsavedVoice {
    fn drop(&mut self) {
        self.log.lock().unconfirmed -= 1;
    }
}
