//! Passes voices to the camera, which records them by putting them into its frames.

use std::collections::VecDeque;

use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Datagram, Signal};

use crate::context::Context;
use crate::router::call::Call;

/// A take that begins this soon after the last frame is taken to go on with the same pictures, as when a stream
/// moves between tilers. After a longer gap the recording has no place for what was said.
const LONGEST_MOVE: TimeDelta = TimeDelta::ms(2000);
/// A frame that arrives has the voices that were sent to its camera at least this long before.
const CARRIED_AFTER: TimeDelta = TimeDelta::ms(250);

/// The latest voices that frames may not have carried, for the next take. An export leaves out any repeats.
#[derive(Default)]
pub(super) struct RecordedVoices {
    recent: VecDeque<(Time, Signal)>,
    /// The take whose camera has been sent all of those.
    told: Option<TakeId>,
    /// When the last frame of that take came.
    last_frame_at: Time,
}

impl RecordedVoices {
    /// Sends the camera of a new take what it has missed, and then the `voice`, if there is one.
    pub fn pass_on(&mut self, voice: Option<&Signal>, call: &Call, cx: &mut Context<'_>) {
        let homes = call.homes.as_ref().filter(|it| it.record.is_on() && !it.ended);
        let Some(take) = homes.map(|it| it.take.id) else {
            *self = Self::default();
            return;
        };
        if self.told == Some(take) {
            self.last_frame_at = call.advanced;
        }
        if cx.now - self.last_frame_at > LONGEST_MOVE {
            self.recent.clear();
        }
        while self.recent.pop_front_if(|(at, _)| *at < self.last_frame_at - CARRIED_AFTER).is_some()
        {
        }
        let mut first_unsent = self.recent.len();
        self.recent.extend(voice.map(|it| (cx.now, it.clone())));
        // A camera that reconnects leaves a silent connection behind.
        let cameras = call.sources.iter().filter(|(_, it)| it.take == Some(take));
        let Some((&camera, _)) = cameras.max_by_key(|(_, it)| it.heard) else { return };
        if self.told.replace(take).is_some_and(|earlier| earlier != take) {
            first_unsent = 0;
        }
        for (_, signal) in self.recent.range(first_unsent..) {
            cx.net.send_datagram(camera, Datagram::Signal(signal.clone()));
        }
    }
}
