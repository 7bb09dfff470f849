//! What a viewer tells its edge of how the call looks: its turns and its freezes.

use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Message;

/// How often it does.
const INTERVAL: TimeDelta = TimeDelta::ms(5000);
/// A longer wait for a picture is a freeze.
pub const FREEZE: TimeDelta = TimeDelta::ms(500);
/// A camera that has been away for longer than this has ended its visit, and a later picture ends no freeze.
const MAX_ABSENCE: TimeDelta = TimeDelta::secs(120.0);

pub struct Experience {
    turns_ms: Vec<u16>,
    freezes: u32,
    frozen_ms: u32,
    /// When the last picture was shown, unless none is to be expected.
    shown_at: Option<Time>,
    /// Until when the wait since then has been counted, if it is a freeze.
    counted_until: Option<Time>,
    /// Whether the viewer has since been told that the camera is away, or has finished.
    is_camera_away: bool,
    sent_at: Time,
}

impl Experience {
    pub fn new(now: Time) -> Self {
        Self {
            turns_ms: Vec::new(),
            freezes: 0,
            frozen_ms: 0,
            shown_at: None,
            counted_until: None,
            is_camera_away: false,
            sent_at: now,
        }
    }

    pub fn on_turn(&mut self, sharp_after: TimeDelta) {
        if self.turns_ms.len() < Message::MAX_TURNS {
            self.turns_ms.push(sharp_after.as_ms().min(9999.0) as u16);
        }
    }

    pub fn on_picture(&mut self, now: Time) {
        if !self.is_camera_away || self.shown_at.is_some_and(|at| now - at <= MAX_ABSENCE) {
            self.count_wait(now);
        }
        (self.shown_at, self.counted_until, self.is_camera_away) = (Some(now), None, false);
    }

    /// Counts the present wait so far, unless the camera is away.
    pub fn on_wait(&mut self, now: Time) {
        if !self.is_camera_away {
            self.count_wait(now);
        }
    }

    /// The rest of the wait counts only if the picture returns, since the visit may be over.
    pub fn on_camera_away(&mut self) {
        self.is_camera_away = true;
    }

    fn count_wait(&mut self, now: Time) {
        let Some(shown_at) = self.shown_at.filter(|&at| now - at > FREEZE) else { return };
        let counted_until = self.counted_until.replace(now);
        self.freezes += u32::from(counted_until.is_none());
        // Both ends are rounded alike, so that the parts of a wait add up to it.
        let waited_ms = |until: Time| (until - shown_at).as_ms() as u32;
        let more_ms = waited_ms(now) - counted_until.map_or(0, waited_ms);
        self.frozen_ms = self.frozen_ms.saturating_add(more_ms);
    }

    /// The wait for the next live picture is no freeze, as when the program has slept.
    pub fn excuse(&mut self) {
        self.shown_at = None;
    }

    pub fn is_due(&self, now: Time) -> bool {
        (self.frozen_ms > 0 || !self.turns_ms.is_empty()) && now - self.sent_at >= INTERVAL
    }

    /// The next thing that it has not told yet.
    pub fn take_message(&mut self, now: Time) -> Option<Message> {
        self.sent_at = now;
        if self.frozen_ms > 0 {
            let [count, ms] = [&mut self.freezes, &mut self.frozen_ms].map(std::mem::take);
            return Some(Message::Freezes { count, ms });
        }
        let sharp_ms = std::mem::take(&mut self.turns_ms);
        (!sharp_ms.is_empty()).then_some(Message::Turns { sharp_ms })
    }
}
