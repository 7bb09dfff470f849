//! What a viewer tells its edge of how the call looks: its turns and its freezes.

use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Message;

/// How often it does.
const INTERVAL: TimeDelta = TimeDelta::ms(5000);
/// A longer wait for a picture is a freeze.
pub const FREEZE: TimeDelta = TimeDelta::ms(500);

pub struct Experience {
    turns_ms: Vec<u16>,
    freezes: u32,
    frozen_ms: u32,
    /// When the last picture was shown, unless none is to be expected.
    shown_at: Option<Time>,
    sent_at: Time,
}

impl Experience {
    pub fn new(now: Time) -> Self {
        Self { turns_ms: Vec::new(), freezes: 0, frozen_ms: 0, shown_at: None, sent_at: now }
    }

    pub fn on_turn(&mut self, sharp_after: TimeDelta) {
        if self.turns_ms.len() < Message::MAX_TURNS {
            self.turns_ms.push(sharp_after.as_ms().min(9999.0) as u16);
        }
    }

    pub fn on_picture(&mut self, now: Time) {
        self.end_wait(now);
        self.shown_at = Some(now);
    }

    /// A picture has come, or the viewer has been told that the camera is away.
    pub fn end_wait(&mut self, now: Time) {
        if let Some(wait) = self.shown_at.take().map(|at| now - at).filter(|it| *it > FREEZE) {
            self.freezes += 1;
            self.frozen_ms = self.frozen_ms.saturating_add(wait.as_ms() as u32);
        }
    }

    /// The wait for the next live picture is no freeze, as when the program has slept.
    pub fn excuse(&mut self) {
        self.shown_at = None;
    }

    pub fn is_due(&self, now: Time) -> bool {
        (self.freezes > 0 || !self.turns_ms.is_empty()) && now - self.sent_at >= INTERVAL
    }

    /// The next thing that it has not told yet.
    pub fn take_message(&mut self, now: Time) -> Option<Message> {
        self.sent_at = now;
        if self.freezes > 0 {
            let [count, ms] = [&mut self.freezes, &mut self.frozen_ms].map(std::mem::take);
            return Some(Message::Freezes { count, ms });
        }
        let sharp_ms = std::mem::take(&mut self.turns_ms);
        (!sharp_ms.is_empty()).then_some(Message::Turns { sharp_ms })
    }
}
