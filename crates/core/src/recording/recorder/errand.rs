//! Which copies go first, and how much egress they call for.

use super::Recorder;
use super::tape::Tape;
use crate::member::RelayId;
use crate::quantity::{Rate, Span, Time};
use crate::recording::{FrameSet, Key};

/// The window bounds how long a live frame's sync waits behind copies at the partner, and still
/// moves 2 Gbit/s if a confirmation takes 130 ms. The next failure may come ten seconds after the
/// last, but most of those can be gone before there is a relay to copy to.
const RESCUE: Pace =
    Pace { window_bytes: 32 << 20, backlog: Span::ms(100), within: Span::ms(1500) };
/// Frames that a camera is waiting for have room beyond a rescue's.
const LIVE: Pace = Pace { window_bytes: 48 << 20, backlog: Span::ms(200), within: Span::ms(300) };
/// Third copies have less, and are ordered only while nothing else is waiting.
const SPARE: Pace = Pace { window_bytes: 16 << 20, backlog: Span::ms(60), within: Span::ms(500) };
/// No window holds more than it sends in this time: after an outage, all of it leaves at once.
const UNCONFIRMED: Span = Span::ms(400);
/// A rescue that takes longer than this, as of a whole archive, goes on in what viewers leave.
const HURRY_FOR: Span = Span::ms(15_000);
/// Unless egress is idle, saving catches up at this many times the take's rate, and third copies at
/// the second. They matter only for the failure after next, and viewers' tiles make way for them.
const CATCH_UP: f64 = 4.0;
const SPARE_CATCH_UP: f64 = 1.2;
/// Saving new frames goes before a rescue only while that can still end this soon after the loss was
/// noticed, which leaves half of the time until the next failure to spare.
const RESCUED_WITHIN: Span = Span::ms(4000);
/// And again if it could not end within [`HURRY_FOR`] anyway, even at this many times the present
/// rate: a rescue of hours must not stop all saving.
const HOPE: f64 = 1.5;
/// Saving also goes first if it cannot take more than this share of the egress.
const LIVE_SHARE: f64 = 0.1;

/// The egress that a recorder needs even if live tiles must make way. Mostly none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Need {
    /// For saved frames that have only one copy, and frames that cameras are waiting for.
    pub urgent: Rate,
    /// The part of that which cannot wait even for new frames to be saved.
    pub pressing: Rate,
    /// For third copies of running takes.
    pub steady: Rate,
}

/// How hard one kind of errand is pressed.
struct Pace {
    /// The most that is unconfirmed at one partner, and that waits in the outbox.
    window_bytes: usize,
    backlog: Span,
    /// How soon it should be done.
    within: Span,
}

/// Frames of one take that one partner should be sent.
pub(super) struct Errand {
    key: Key,
    to: RelayId,
    frames: FrameSet,
    frame_bytes: usize,
    /// The rate at which the take grows.
    growth: Rate,
    /// When its latest loss of a copy was noticed.
    lost_at: Time,
}

impl Errand {
    pub fn new(tape: &Tape, to: RelayId, frames: FrameSet) -> Self {
        let &Tape { ref manifest, frame_bytes, lost_at, .. } = tape;
        Self { key: manifest.key(), to, frames, frame_bytes, growth: tape.growth(), lost_at }
    }

    /// The rate that would see it done `within` so long.
    fn rate(&self, within: Span) -> Rate {
        Rate::of(self.frames.len().saturating_mul(self.frame_bytes), within)
    }
}

/// All that there is to copy at one tick.
#[derive(Default)]
pub(super) struct Errands {
    /// What cameras are waiting for.
    pub live: Vec<Errand>,
    /// Second copies of saved frames.
    pub rescue: Vec<Errand>,
    /// Second copies of the frames after those, once the camera has gone. Some may have been saved.
    pub tails: Vec<Errand>,
    /// Third copies.
    pub spare: Vec<Errand>,
    /// What the relay sends second homes, for the takes of which it is the ingest.
    pub growth: Rate,
}

impl Errands {
    /// What lets saving catch up with the cameras.
    fn saving_rate(&self) -> Rate {
        total(&self.live, |it| it.rate(LIVE.within).min(it.growth * CATCH_UP))
    }

    /// What keeps up the third copies of running takes.
    fn steady_rate(&self) -> Rate {
        let of_take = |take: &[Errand]| {
            total(take, |it| it.rate(SPARE.within)).min(take[0].growth * SPARE_CATCH_UP)
        };
        self.spare.chunk_by(|a, b| a.key == b.key).map(of_take).sum()
    }

    /// What gives every frame its second copy, if each errand has so much `time`.
    fn rescue_rate(&self, time: impl Fn(&Errand) -> Span) -> Rate {
        let rate = |errand: &Errand| errand.rate(time(errand));
        total(&self.rescue, rate) + total(&self.tails, rate)
    }

    /// What ends the rescue in time. Nothing if that is hopeless for a recorder that may send `rate`.
    fn timely_rate(&self, now: Time, rate: Rate) -> Rate {
        let barely = self.rescue_rate(|it| (it.lost_at + HURRY_FOR - now).max(RESCUE.within));
        if barely >= (rate + self.growth) * HOPE {
            return Rate::ZERO;
        }
        self.rescue_rate(|it| (it.lost_at + RESCUED_WITHIN - now).max(Span::ms(1)))
    }
}

fn total(errands: &[Errand], part: impl Fn(&Errand) -> Rate) -> Rate {
    errands.iter().map(|errand| part(errand).min(Rate::UNLIMITED)).sum()
}

/// A rescue's claim on the egress. It does not slacken as the rescue nears its end.
#[derive(Debug, Default)]
pub(super) struct Hurry {
    rate: Rate,
    /// What the frames called for at the last tick.
    called_for: Rate,
    until: Time,
}

impl Hurry {
    fn update(&mut self, now: Time, called_for: Rate) -> Rate {
        // Only a new loss makes more of them, and it starts the time afresh.
        if called_for > std::mem::replace(&mut self.called_for, called_for) {
            (self.rate, self.until) = (self.rate.max(called_for), now + HURRY_FOR);
        } else if called_for == Rate::ZERO || now >= self.until {
            self.rate = Rate::ZERO;
        }
        self.rate
    }
}

impl Recorder {
    /// Orders as many copies as there is room for, and works out what egress they need.
    pub(super) fn copy(&mut self, now: Time, errands: Errands) {
        let rate = self.outbox.rate;
        let hurried = self.hurry.update(now, errands.rescue_rate(|_| RESCUE.within));
        let timely = errands.timely_rate(now, rate);
        self.need = Need {
            urgent: hurried + errands.saving_rate(),
            pressing: timely.min(hurried),
            steady: errands.steady_rate(),
        };

        // A camera can send its frames again, so when egress is short it is the one to wait.
        let Errands { live, rescue, tails, spare, .. } = errands;
        let left_for_saving = (rate - timely).max(rate * LIVE_SHARE);
        let is_short = total(&live, |errand| errand.growth) > left_for_saving;
        let order = if is_short && self.need.pressing > Rate::ZERO {
            vec![(rescue, RESCUE), (tails, RESCUE), (live, SPARE)]
        } else {
            vec![(live, LIVE), (rescue, RESCUE), (tails, RESCUE), (spare, SPARE)]
        };
        for (errands, pace) in order {
            self.run_in_turn(now, errands, &pace);
        }
    }

    /// Orders a frame of each errand in turn, until none has a frame and room for it.
    fn run_in_turn(&mut self, now: Time, mut errands: Vec<Errand>, pace: &Pace) {
        // A different one begins each time, as there may be room for only one.
        let first = now.0.unsigned_abs() as usize / 1000 % errands.len().max(1);
        errands.rotate_left(first);
        while !errands.is_empty() {
            errands.retain(|errand| self.run(now, errand, pace));
        }
    }

    /// Orders the oldest frame that is not under way, as the later ones are of no use without it.
    /// False if there is none, or no room.
    fn run(&mut self, now: Time, errand: &Errand, pace: &Pace) -> bool {
        let &Errand { ref key, to, ref frames, frame_bytes: bytes, .. } = errand;
        if self.outbox.backlog() > pace.backlog {
            return false;
        }
        let Some(conn) = self.partners.address(now, to) else { return false };
        let partner = self.partners.entry(now, to);
        if !partner.has_room(pace.window_bytes.min(self.outbox.rate.bytes_in(UNCONFIRMED))) {
            return false;
        }
        let next = frames.iter().find(|&frame| partner.launch(now, key, frame, bytes));
        self.requests.extend(next.and_then(|frame| self.outbox.order(conn, (key, frame), bytes)));
        next.is_some()
    }
}
