//! What to tell the user about the call, from what the viewer has reported.

use panorelay_client::viewer::Output;
use panorelay_client::viewer::replay::ReplayEvent;
use panorelay_proto::access::{EXPIRED, Withdrawal};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{IN_USE, Reason};
use serde::Serialize;

/// The link counts as lost after this long without a take's first picture.
const FIRST_PICTURE_TIMEOUT: TimeDelta = TimeDelta::ms(6000);
/// The link counts as lost when the next picture is this late.
const NEXT_PICTURE_TIMEOUT: TimeDelta = TimeDelta::ms(2000);
/// Once a relay has said that the camera is silent, the user is told when the next picture is this late.
const CAMERA_TIMEOUT: TimeDelta = TimeDelta::ms(1000);
/// A viewer that waits for the camera is lost after this long without a word from any relay. That
/// is well over the longest pause between two tries to reach one.
const RELAY_TIMEOUT: TimeDelta = TimeDelta::ms(10_000);

/// How a viewer stands with its call. `web/src/status.ts` adds what only the page can know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    /// It has only just started, or a take has.
    #[default]
    Connecting,
    /// The call has no camera yet.
    Waiting,
    /// Pictures are coming.
    Live,
    /// The camera has stopped sending without ending the call.
    Reconnecting,
    /// It was refused for now, and will try again.
    Full,
    /// The call is locked, and the guide is being asked to let the viewer in.
    Locked,
    /// The camera has finished.
    Ended,
    /// No relay is heard.
    Lost,
    /// The token or the call's name is not good.
    Denied,
    /// The relay speaks another version of the protocol.
    Outdated,
    /// The guide has put the viewer out of the call. It will try again, in case that is undone.
    Removed,
    /// The guide has not let the viewer in. It will try again.
    Declined,
    /// A guide or the owner has ended the call. It will try again.
    Closed,
}

/// Why a token that was once good is [denied](Status::Denied), or the call is [full](Status::Full) for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Cause {
    /// Its time is over.
    Expired,
    /// It has been revoked.
    Revoked,
    /// Another link has taken its place.
    Replaced,
    /// Its viewer has too many other windows open.
    Busy,
}

impl Cause {
    fn of(detail: &str) -> Option<Self> {
        let withdrawals =
            [(Withdrawal::Revoked, Self::Revoked), (Withdrawal::Replaced, Self::Replaced)];
        let withdrawn = withdrawals.into_iter().find(|(how, _)| how.to_string() == detail);
        match detail {
            EXPIRED => Some(Self::Expired),
            IN_USE => Some(Self::Busy),
            _ => withdrawn.map(|(_, cause)| cause),
        }
    }
}

/// Follows a viewer's outputs.
#[derive(Debug, Default)]
pub(crate) struct StatusTracker {
    status: Status,
    /// That of the last refusal.
    cause: Option<Cause>,
    /// Whether it has been refused, and has had nothing new since.
    is_out: bool,
    /// Whether its take has followed a live one, so that the call has gone on.
    follows_live_take: bool,
    /// When `Connecting` or `Live` turns into `Lost`.
    lost_at: Time,
    /// Zero while it knows of no take.
    frame_interval: TimeDelta,
    /// When the last picture was shown, and when a relay last said that the camera is silent.
    picture_at: Time,
    camera_silent_at: Option<Time>,
    heard_at: Option<Time>,
    /// When relays were last heard again after a silence.
    returned_at: Option<Time>,
}

impl StatusTracker {
    pub fn new(now: Time) -> Self {
        Self { lost_at: now + FIRST_PICTURE_TIMEOUT, ..Self::default() }
    }

    pub fn status(&self, now: Time) -> Status {
        // The frames that were in the jitter buffer follow the word that the camera is silent.
        let is_explained =
            self.camera_silent_at.is_some_and(|at| at + CAMERA_TIMEOUT > self.picture_at);
        let is_late = now >= self.picture_at + self.frame_interval + CAMERA_TIMEOUT;
        let is_alone = self.heard_at.is_some_and(|at| now >= at + RELAY_TIMEOUT);
        match self.status {
            Status::Waiting | Status::Reconnecting if is_alone => Status::Lost,
            Status::Live if is_explained && is_late && !is_alone => Status::Reconnecting,
            Status::Connecting | Status::Live if now >= self.lost_at => Status::Lost,
            status => status,
        }
    }

    pub fn cause(&self) -> Option<Cause> {
        self.cause.filter(|_| matches!(self.status, Status::Denied | Status::Full))
    }

    /// Notes that something has come from a relay.
    pub fn on_heard(&mut self, now: Time) {
        let has_take = self.frame_interval > TimeDelta::ZERO;
        let silence = if has_take { NEXT_PICTURE_TIMEOUT } else { RELAY_TIMEOUT };
        if self.heard_at.replace(now).is_some_and(|at| now >= at + silence) {
            self.returned_at = Some(now);
        }
    }

    /// Whether a take that it learns of now may have begun while it heard nothing, and so in another visit.
    pub fn was_away(&self, now: Time) -> bool {
        self.returned_at.is_some_and(|at| now < at + RELAY_TIMEOUT)
    }

    /// Notes that a viewer without video hears its edge, which in a take is all that makes it live.
    pub fn on_connected(&mut self, now: Time) {
        let has_take = self.frame_interval > TimeDelta::ZERO;
        if has_take && !matches!(self.status, Status::Waiting | Status::Ended) {
            (self.status, self.lost_at) = (Status::Live, now + NEXT_PICTURE_TIMEOUT);
        }
    }

    pub fn note(&mut self, now: Time, output: &Output) {
        match output {
            Output::Take(take) => {
                let follows_live_take = match self.status(now) {
                    Status::Live | Status::Reconnecting => true,
                    status => status == Status::Connecting && self.follows_live_take,
                };
                *self = Self {
                    frame_interval: take.frame_interval(),
                    follows_live_take,
                    ..Self::new(now)
                };
            }
            // The frames that were in the jitter buffer follow the word that the call has ended.
            Output::Picture(_) | Output::Waiting if self.status == Status::Ended => {}
            Output::Picture(_) if self.is_out => {}
            Output::Admitted(_) | Output::Unit(_) | Output::Replay(ReplayEvent::Served(true)) => {
                self.is_out = false
            }
            Output::Picture(_) => {
                (self.status, self.picture_at) = (Status::Live, now);
                self.lost_at = now + self.frame_interval + NEXT_PICTURE_TIMEOUT;
            }
            Output::Waiting if self.status == Status::Live => self.camera_silent_at = Some(now),
            Output::Waiting
                if self.follows_live_take
                    && matches!(self.status, Status::Connecting | Status::Reconnecting) =>
            {
                self.status = Status::Reconnecting;
            }
            Output::Waiting => self.status = Status::Waiting,
            Output::Ended => self.status = Status::Ended,
            Output::Refused(refusal) | Output::Dropped(refusal) => {
                (self.cause, self.is_out) = (Cause::of(&refusal.detail), true);
                if refusal.reason == Reason::Ended {
                    self.frame_interval = TimeDelta::ZERO;
                }
                let has_knocked = matches!(self.status, Status::Locked | Status::Declined);
                self.status = match refusal.reason {
                    Reason::Full => Status::Full,
                    Reason::Locked => Status::Locked,
                    Reason::Removed if has_knocked => Status::Declined,
                    Reason::Removed => Status::Removed,
                    Reason::Ended => Status::Closed,
                    Reason::Version => Status::Outdated,
                    _ => Status::Denied,
                };
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use panorelay_client::playout::Picture;
    use panorelay_proto::sample;
    use panorelay_proto::wire::Refusal;

    use super::*;

    fn picture() -> Output {
        let take = sample::take().id;
        Output::Picture(Picture {
            take,
            frame: 0,
            captured: Time(0),
            levels: Vec::new(),
            is_original: false,
        })
    }

    /// The status at `second`, after these outputs at second 0.
    fn after(outputs: &[Output], second: i64) -> Status {
        let mut tracker = StatusTracker::new(Time(0));
        for output in outputs {
            tracker.note(Time(0), output);
        }
        tracker.status(Time(second * 1_000_000))
    }

    #[test]
    fn a_window_too_many_knows_why_the_call_is_full() {
        let mut tracker = StatusTracker::new(Time(0));
        tracker.note(Time(0), &Output::Refused(Refusal::new(Reason::Full, IN_USE)));
        assert_eq!((tracker.status(Time(0)), tracker.cause()), (Status::Full, Some(Cause::Busy)));
    }

    #[test]
    fn a_page_that_wakes_was_away_though_old_pictures_make_it_live() {
        let (mut tracker, at) = (StatusTracker::new(Time(0)), |s: i64| Time(s * 1_000_000));
        tracker.note(at(0), &Output::Take(sample::take()));
        let mut away = Vec::new();
        for second in (0..20).chain(60..90) {
            tracker.on_heard(at(second));
            tracker.note(at(second), &picture());
            assert_eq!(tracker.status(at(second)), Status::Live);
            away.extend(tracker.was_away(at(second)).then_some(second));
        }
        assert_eq!(away, Vec::from_iter(60..70));
    }

    #[test]
    fn a_paused_replay_is_no_longer_refused_once_a_relay_serves_it() {
        let full = || Output::Refused(Refusal::new(Reason::Full, ""));
        assert_eq!(after(&[full(), picture()], 0), Status::Full);
        let served = Output::Replay(ReplayEvent::Served(true));
        assert_eq!(after(&[full(), served, picture()], 0), Status::Live);
    }

    #[test]
    fn silence_is_a_lost_link_unless_a_relay_has_explained_it() {
        assert_eq!([5, 6].map(|second| after(&[], second)), [Status::Connecting, Status::Lost]);
        assert_eq!([1, 3].map(|second| after(&[picture()], second)), [Status::Live, Status::Lost]);
        assert_eq!(after(&[Output::Waiting], 60), Status::Waiting);
        let silent = [picture(), Output::Waiting, picture()];
        assert_eq!(
            [0, 60].map(|second| after(&silent, second)),
            [Status::Live, Status::Reconnecting]
        );
        let full = Output::Refused(Refusal::new(Reason::Full, ""));
        assert_eq!(after(&[full], 60), Status::Full);
    }

    #[test]
    fn a_silent_camera_explains_nothing_once_no_relay_is_heard() {
        let mut tracker = StatusTracker::new(Time(0));
        [picture(), Output::Waiting].iter().for_each(|output| tracker.note(Time(0), output));
        tracker.on_heard(Time(30_000_000));
        let statuses = [39, 40].map(|second| tracker.status(Time(second * 1_000_000)));
        assert_eq!(statuses, [Status::Reconnecting, Status::Lost]);
    }

    #[test]
    fn a_viewer_that_is_out_is_told_why_though_its_last_frames_follow() {
        let out = |reason| Output::Dropped(Refusal::new(reason, ""));
        assert_eq!(after(&[out(Reason::Ended), picture()], 60), Status::Closed);
        assert_eq!(after(&[out(Reason::Removed), picture()], 60), Status::Removed);
        let declined = [Reason::Locked, Reason::Removed, Reason::Removed].map(out);
        assert_eq!(after(&declined, 60), Status::Declined);
        let details =
            [EXPIRED.into(), Withdrawal::Revoked.to_string(), Withdrawal::Replaced.to_string()];
        let causes = [Cause::Expired, Cause::Revoked, Cause::Replaced];
        assert_eq!(details.map(|detail| Cause::of(&detail)), causes.map(Some));
    }

    #[test]
    fn a_guide_who_comes_before_the_camera_is_waiting() {
        let mut tracker = StatusTracker::new(Time(0));
        tracker.on_connected(Time(0));
        tracker.note(Time(600_000), &Output::Waiting);
        assert_eq!(tracker.status(Time(5_000_000)), Status::Waiting);
    }

    #[test]
    fn a_camera_that_is_slow_to_begin_its_next_take_is_reconnecting() {
        let next_take = || Output::Take(sample::take());
        assert_eq!(after(&[picture(), next_take(), Output::Waiting], 60), Status::Reconnecting);
        assert_eq!(after(&[Output::Ended, next_take(), Output::Waiting], 60), Status::Waiting);
    }

    #[test]
    fn a_call_has_ended_until_its_next_take() {
        assert_eq!(after(&[Output::Ended, picture(), Output::Waiting], 60), Status::Ended);
        assert_eq!(
            after(&[Output::Ended, Output::Take(sample::take()), picture()], 1),
            Status::Live
        );
    }
}
