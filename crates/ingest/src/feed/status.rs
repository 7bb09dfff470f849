//! What a call's status says of its input: its pictures, its losses, its jumps and how far behind it is.

use std::time::{Duration, Instant};

use panorelay_media::{Fisheye, Input, JumpLog, Losses, Size, Source};
use panorelay_proto::call::CallName;

use super::holdup::{HoldupWatch, Sample};
use crate::registry::{LOSS_NOTICE, Registry};
use crate::status::CallState;

/// How many jumps of timestamps the status lists.
const LISTED_JUMPS: usize = 8;
/// A stream's speed is measured over this long, which evens out its keyframes.
const PACE_WINDOW: Duration = Duration::from_secs(5);
/// A stream that arrives more slowly than this share of real time is falling behind.
const SLOW_SPEED: f64 = 0.85;

/// What has been said of one take.
#[derive(Default)]
pub struct FeedStatus {
    is_live: bool,
    picture: Option<(Size, Option<Fisheye>)>,
    /// While the status tells of losses: when the last was, and all of them.
    losses: Option<(Instant, Losses)>,
    played_s: f64,
    jumps: JumpLog,
    pace: Pace,
    holdups: HoldupWatch,
}

/// How fast a stream arrives. What a thin link holds back waits at the camera, where nothing else shows it.
#[derive(Default)]
struct Pace {
    /// When the present window began, and how many seconds of the stream had arrived.
    start: Option<(Instant, f64)>,
    was_slow: bool,
    /// Its share of real time, if two windows in a row were slow. One outage slows only one.
    slowed_to: Option<f64>,
}

impl Pace {
    fn note(&mut self, now: Instant, arrived_s: f64) -> Option<f64> {
        let (began, before_s) = *self.start.get_or_insert((now, arrived_s));
        if now - began >= PACE_WINDOW {
            let speed = (arrived_s - before_s).max(0.0) / (now - began).as_secs_f64();
            let is_slow = speed < SLOW_SPEED;
            self.slowed_to = (is_slow && self.was_slow).then_some(speed);
            (self.start, self.was_slow) = (Some((now, arrived_s)), is_slow);
        }
        self.slowed_to
    }
}

impl FeedStatus {
    pub fn set_live(&mut self, registry: &Registry, call: &CallName, is_live: bool) {
        if std::mem::replace(&mut self.is_live, is_live) != is_live {
            let state = if is_live { CallState::Live } else { CallState::Reconnecting };
            registry.update(call, |status| (status.state, status.behind_s) = (state, 0.0));
        }
    }

    /// Takes in an input's present frame, which is live.
    pub fn see_frame(&mut self, registry: &Registry, call: &CallName, input: &Input) {
        self.set_live(registry, call, true);
        let picture = (input.present_size(), input.fisheye());
        if self.picture.replace(picture) != Some(picture) {
            registry.set_picture(call, picture.0, picture.1);
        }
        let behind_s = input.behind_s();
        let slowed_to = self.pace.note(Instant::now(), self.played_s + behind_s);
        let holdup = self.holdups.note(Sample {
            at: Instant::now(),
            arrived_s: self.played_s + behind_s,
            behind_s,
            slack_s: input.slack_s(),
            is_near_keyframe: input.is_near_keyframe(),
        });
        registry.update(call, |status| {
            status.holdup = holdup;
            (status.behind_s, status.slowed_to) = ((behind_s * 10.0).round() / 10.0, slowed_to);
        });
        for &jump in input.origin().iter().flat_map(|origin| &origin.jumps) {
            let listed = self.jumps.jumps().len();
            if self.jumps.add(self.played_s, jump) {
                tracing::warn!(%call, "{jump}");
            }
            self.jumps.keep_latest(LISTED_JUMPS);
            registry.update(call, |status| {
                let own = self.jumps.jumps().iter();
                status.jumps.truncate(status.jumps.len().saturating_sub(listed));
                status
                    .jumps
                    .extend(own.map(|(at_s, jump)| format!("{at_s:.1} s into its take, {jump}")));
                status.jumps.drain(..status.jumps.len().saturating_sub(LISTED_JUMPS));
            });
        }
        self.played_s += 1.0 / input.fps();
    }

    /// Tells of `new` losses, until there have been none for a while. Returns the problem that it has stated.
    pub fn see_losses(
        &mut self,
        registry: &Registry,
        call: &CallName,
        input: &Input,
        new: Losses,
    ) -> Option<String> {
        if new.is_empty() {
            let (_, old) = self.losses.take_if(|(at, _)| at.elapsed() > LOSS_NOTICE)?;
            registry.update(call, |status| {
                status.is_damaged = false;
                status.problem.take_if(|problem| problem.starts_with(&old.to_string()));
            });
            return None;
        }
        let mut all = self.losses.map(|(_, all)| all).unwrap_or_default();
        let (told, counted) = (all.to_string(), all.pictures());
        all += new;
        self.losses = Some((Instant::now(), all));
        let problem = match input.complaints() {
            words if all.undecoded > 0 && !words.is_empty() => format!("{all} ({words})"),
            _ => all.to_string(),
        };
        if all.to_string() != told {
            tracing::warn!(%call, "{problem}");
        }
        registry.update(call, |status| {
            status.dropped += all.pictures() - counted;
            status.problem = Some(problem.clone());
            status.is_damaged = all.damaged > 0;
        });
        Some(problem)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thin_link_is_told_while_it_lasts_and_one_outage_is_not() {
        let (start, mut pace) = (Instant::now(), Pace::default());
        let mut note = |(at_s, arrived_s)| pace.note(start + Duration::from_secs(at_s), arrived_s);
        assert_eq!([(0, 0.0), (5, 5.0), (40, 6.0), (45, 11.0)].map(&mut note), [None; 4]);
        let thin = [(50, 13.5), (55, 16.0), (56, 17.0), (60, 21.0)].map(note);
        assert_eq!(thin, [None, Some(0.5), Some(0.5), None]);
    }
}
