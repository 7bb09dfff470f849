//! What a scenario's viewer does besides watching, in a call with voices or a guide.

use panorelay_client::viewer::Viewer;
use panorelay_proto::machine::Net;
use panorelay_proto::post::{Draft, Readers};
use panorelay_proto::room::Presence;
use panorelay_proto::sphere::Gaze;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Stop;

use crate::head::LOOK_HERE_TURN;
use crate::history::VOICE_INTERVAL;
use crate::population::Population;

/// A voice is a packet of this size each [`VOICE_INTERVAL`], as the browser's is.
static VOICE_PACKET: [u8; 40] = [0; 40];
/// A guide who points says so this often.
const POINTER_INTERVAL_MS: usize = 100;
/// What everyone asks, and how long afterwards the guide shows it.
const QUESTION: &str =
    "How old is the roof above the second pillar, and has it ever been repaired?";
const SHOWN_AFTER: TimeDelta = TimeDelta::ms(2000);

/// The call's first viewer is its guide, and its first `voices` viewers talk all the time.
pub(super) struct Participant {
    speak_at: Time,
    /// The "look here" requests that the guide has yet to send, the last first.
    requests: Vec<(Time, Gaze)>,
    /// Likewise, the spots that it has yet to point at.
    pointers: Vec<(Time, Gaze)>,
    /// Likewise, when a viewer has yet to ask a question, or the guide to show one to everyone.
    messages: Vec<Time>,
    is_guide: bool,
}

impl Participant {
    /// Gives a viewer its presence, unless nobody takes part in its call.
    pub fn new(population: &Population, index: usize, viewer: &mut Viewer) -> Option<Self> {
        let crate::population::Viewer { call, join, .. } = population.viewers[index];
        let voices = population.spec(call).voices;
        let storms = population.scenario.storms().filter(|(_, it)| it.call == call);
        let (mut requests, mut pointers) = (Vec::new(), Vec::new());
        let mut messages = Vec::new();
        for (at, storm) in storms {
            let spot = Gaze::new(storm.yaw_deg, storm.pitch_deg);
            requests.extend(storm.look_here.then_some((at, spot)));
            messages.extend(storm.asks.then_some(at));
            let leads_ms = (1..=storm.pointer_ms).rev().step_by(POINTER_INTERVAL_MS);
            pointers.extend(leads_ms.map(|ms| (at - TimeDelta::ms(ms.into()), spot)));
        }
        if voices == 0 && requests.is_empty() && pointers.is_empty() && messages.is_empty() {
            return None;
        }
        let earlier = population.viewers[..index].iter().filter(|other| other.call == call);
        let rank = earlier.take(voices + 1).count();
        let (guide, microphone) = (rank == 0, rank < voices);
        let name = format!("Viewer {index}");
        viewer.set_presence(Presence { name, guide, microphone, ..Presence::default() });
        for signals in [&mut requests, &mut pointers] {
            signals.retain(|_| guide);
            signals.sort_by_key(|&(at, _)| std::cmp::Reverse(at));
        }
        messages.iter_mut().filter(|_| guide).for_each(|at| *at += SHOWN_AFTER);
        messages.sort_by_key(|&at| std::cmp::Reverse(at));
        let first_word = Time((join.0 / VOICE_INTERVAL.0 + 1) * VOICE_INTERVAL.0);
        Some(Self {
            speak_at: if microphone { first_word } else { Time::NEVER },
            requests,
            pointers,
            messages,
            is_guide: guide,
        })
    }

    /// Sends what is due at the true time `now`, which is `local` on the viewer's clock. Returns
    /// where the guide's own view will stop, if it has sent "look here".
    pub fn wake(
        &mut self,
        [now, local]: [Time; 2],
        viewer: &mut Viewer,
        net: &mut dyn Net,
    ) -> Option<Stop> {
        while self.speak_at <= now {
            let index = (self.speak_at.0 / VOICE_INTERVAL.0) as u32;
            viewer.speak(index, VOICE_PACKET[..].into(), net);
            self.speak_at += VOICE_INTERVAL;
        }
        while let Some((_, spot)) = self.pointers.pop_if(|(at, _)| *at <= now) {
            viewer.point(spot, net);
        }
        if self.messages.pop_if(|at| *at <= now).is_some() {
            let to = if self.is_guide { Readers::Everyone } else { Readers::Guide };
            viewer.say(local, Draft { text: QUESTION.into(), to, asker: None }.to_json());
        }
        let (_, spot) = self.requests.pop_if(|(at, _)| *at <= now)?;
        viewer.look_here(local, spot, net);
        Some(stop_of_look_here(local, spot))
    }

    pub fn deadline(&self) -> Time {
        let next = self.requests.last().into_iter().chain(self.pointers.last());
        next.map(|&(at, _)| at).chain(self.messages.last().copied()).fold(self.speak_at, Time::min)
    }
}

/// What a player tells its relay when it has heard "look here".
pub(super) fn stop_of_look_here(local: Time, spot: Gaze) -> Stop {
    Stop { gaze: spot, at: local + LOOK_HERE_TURN }
}
