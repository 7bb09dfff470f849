//! Which relay a viewer asks for media.
//!
//! It asks the standby at the first doubt, since a false alarm costs only some duplicates. It goes
//! on asking the edge too, and changes over only once the standby is clearly ahead. A thin or
//! broken link delays both alike, and so moves nobody.

use panorelay_proto::machine::Net;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::Message;

use super::path::Path;
use super::{Output, Viewer};
use crate::viewer::params::params;

impl Viewer {
    /// Asks the standby, stops asking it, or makes it the edge.
    pub(super) fn choose_edge(&mut self, now: Time, net: &mut dyn Net) {
        if !self.wants_video {
            return self.follow_heartbeats(now);
        }
        if !self.paths.is_empty() {
            self.turn_to(now, 0);
        }
        let [edge, standby, ..] = &self.paths[..] else { return };
        if should_leave(now, edge, standby) || leads(now, standby, edge) {
            self.change_over(now);
        } else if self.doubts(now, edge, standby) {
            self.ask_standby(now);
        } else if was_false_alarm(now, edge, standby) {
            self.paths[1].deactivate(now);
            self.paths[0].reprieve(now);
        } else if edge.troubled.is_some_and(|since| standby.heartbeat.answers < since)
            || edge.is_late(now, params().inquire_after + self.frame_interval())
            || (!edge.has_camera && edge.is_unanswered(now, self.assignments.rtt()))
        {
            self.paths[1].poll(now);
        }
        let (beside, standby) = (self.paths[0].relay, &mut self.paths[1]);
        if !standby.is_active() && standby.beside.replace(beside) != Some(beside) {
            net.send(standby.conn, Message::Standby { beside });
        }
    }

    /// Asks the standby for media beside a doubted edge, or only offers to take it.
    fn ask_standby(&mut self, now: Time) {
        if self.awaits_scout(now) {
            return;
        }
        let [edge, standby, ..] = &mut self.paths[..] else { return };
        if standby.is_mute(now) {
            // The fault is most likely in the viewer's own link. When that comes back, two relays
            // sending at once would overflow it.
            if !standby.is_offering() {
                self.starts += 1;
                standby.offer(now, self.starts);
            }
            standby.poll(edge.deadline());
        } else if standby.has_camera && now - standby.recovered >= params().edge_head_start {
            self.turn_to(now, 1);
        }
    }

    /// Makes the standby the edge, and the edge the standby.
    pub(super) fn change_over(&mut self, now: Time) {
        self.paths.swap(0, 1);
        self.paths[1].deactivate(now);
        self.paths[1].demoted = Some(now);
        self.promote(now);
    }

    /// Makes the first path the edge.
    pub(super) fn promote(&mut self, now: Time) {
        self.turn_to(now, 0);
        self.outputs.extend(self.paths[0].known_relay().map(Output::Moved));
    }

    /// Makes sure that a path is being asked for media.
    pub(super) fn turn_to(&mut self, now: Time, index: usize) {
        let path = &self.paths[index];
        if self.wants_video && (!path.is_active() || path.needs_restart(now)) {
            self.starts += 1;
            self.paths[index].activate(now, self.starts);
        }
    }

    /// Whether the edge seems to have failed, so that the standby is worth asking.
    fn doubts(&self, now: Time, edge: &Path, standby: &Path) -> bool {
        let Some(welcomed) = edge.welcomed else {
            let is_overdue = edge.is_unanswered(now, self.assignments.rtt());
            return standby
                .welcomed
                .is_some_and(|at| is_overdue || now - at > params().welcome_timeout);
        };
        if !edge.has_camera || edge.is_stranded(now) {
            return standby.has_camera || standby.is_mute(now);
        }
        let grace = if edge.has_delivered() { TimeDelta::ZERO } else { params().start_grace };
        let started = edge.active_since.unwrap_or(now).max(welcomed) + grace;
        // The edge is not to blame for a base that the standby lacked too.
        let blamed_from = started.max(standby.starved);
        now - edge.heard.max(started) > self.longest_silence(now)
            || self.has_stalled(now, edge, standby, blamed_from)
            || self.has_frozen(now, edge, blamed_from)
    }

    fn longest_silence(&self, now: Time) -> TimeDelta {
        if self.playout.due().is_some_and(|due| due.at < now) {
            params().overdue_silence_timeout
        } else {
            params().silence_timeout
        }
    }

    /// Whether the edge has finished no base that can be decoded for too long, with no queue to
    /// excuse it.
    fn has_stalled(&self, now: Time, edge: &Path, standby: &Path, blamed_from: Time) -> bool {
        let last_base_at =
            self.playout.last_base_at().map_or(Time::NEVER, |at| at.max(edge.restarted));
        let since = edge.vouched.min(last_base_at).max(blamed_from);
        // What an offer brings is no excuse for the edge.
        let is_queued = self.meter.flow(now) >= self.catching_up_rate() && !standby.is_offering();
        now - since > params().base_timeout + self.timeout(now, edge) && !is_queued
    }

    /// Whether the picture has stood still for too long, and the edge's base is not catching up.
    fn has_frozen(&self, now: Time, edge: &Path, blamed_from: Time) -> bool {
        let Some(shown) = self.shown_at else { return false };
        // After a pause of the camera the next frame may be in hand, and not yet due.
        if self.playout.due().is_some_and(|due| due.at > now) {
            return false;
        }
        now - shown.max(edge.restarted).max(blamed_from)
            > params().picture_timeout + self.timeout(now, edge)
            && edge.base_rate(now) < self.catching_up_rate()
    }

    /// What is added to the limits on a stall and a freeze.
    fn timeout(&self, now: Time, edge: &Path) -> TimeDelta {
        self.frame_interval()
            + if edge.is_working(now) { params().keyframe_grace } else { TimeDelta::ZERO }
    }

    fn catching_up_rate(&self) -> Rate {
        self.playout.take().map_or(Rate::ZERO, |take| take.base_rate * params().catch_up_rate)
    }
}

/// Whether to change over without waiting for a lead. The edge stops as the standby starts, so
/// nothing is missed.
fn should_leave(now: Time, edge: &Path, standby: &Path) -> bool {
    if edge.welcomed.is_none() && standby.has_started() && standby.is_ready(now) {
        return true;
    }
    let is_fresh = has_answered_since_trouble(edge, standby);
    let is_cut_off = is_fresh
        && is_steady(now, edge, standby)
        && edge.heartbeat.alone
        && !standby.heartbeat.alone;
    if standby.has_camera && edge.has_camera {
        // A keyframe that is under way would be delayed by a round trip.
        (edge.leaving || is_cut_off) && is_fresh && standby.is_ready(now) && !edge.is_working(now)
    } else {
        // With no media to go by, the better of two is the one that can still be asked for assignments.
        let answers = standby.welcomed.is_some() && !standby.leaving && !standby.is_mute(now);
        let is_spent = edge.leaving || is_cut_off || edge.is_gone(now);
        answers && is_spent && (standby.has_camera || !edge.has_camera || edge.is_gone(now))
    }
}

/// A standby is seldom heard from, and may be the very relay whose death has left the edge alone.
fn has_answered_since_trouble(edge: &Path, standby: &Path) -> bool {
    edge.troubled.is_some_and(|since| standby.heartbeat.answers >= since)
}

/// Whether the standby has been there for long enough that the edge should have noticed it.
fn is_steady(now: Time, edge: &Path, standby: &Path) -> bool {
    let is_new = edge.troubled.is_some_and(|since| standby.dialled > since);
    let welcomed = standby.welcomed.filter(|_| is_new);
    let back = welcomed.map_or(standby.recovered, |at| at.max(standby.recovered));
    now - back > params().standby_trust_after
}

/// Whether the standby is being asked though the edge has kept up with it.
fn was_false_alarm(now: Time, edge: &Path, standby: &Path) -> bool {
    let is_idle = !edge.is_working(now) && Some(edge.vouched) < standby.active_since;
    let is_overtaken = is_idle && standby.is_working(now);
    standby.is_asked() && edge.has_started() && edge.newest >= standby.newest && !is_overtaken
}

/// Whether the base that is coming on one path is well ahead of that on another.
fn leads(now: Time, one: &Path, other: &Path) -> bool {
    let mark = other.newest.map(|(take, frame)| (take, frame + params().lead_frames));
    one.has_started()
        && now - one.vouched < params().base_timeout
        && one.newest.is_some()
        && one.newest >= mark
}

#[cfg(test)]
mod tests {
    use panorelay_proto::machine::ConnId;
    use panorelay_proto::member::RelayId;
    use panorelay_proto::sample;
    use panorelay_proto::unit::{Frame, Track};
    use panorelay_proto::wire::{Fragment, Media, RelayHeartbeat};

    use super::*;
    use crate::viewer::Config;

    /// The millisecond at which a new edge is first doubted, if it sends these frames on time.
    fn doubted_at(is_sent: impl Fn(Frame) -> bool) -> Option<i64> {
        let config = Config::new(Vec::new(), "hall".parse().unwrap(), String::new(), 0);
        let mut viewer = Viewer::new(Time(0), config);
        viewer.playout.begin(sample::take());
        let [mut edge, standby] =
            [0, 1].map(|it| Path::new(Time(0), ConnId(it), RelayId(it as u32)));
        edge.on_welcome(Time(0));
        edge.activate(Time(0), 1);
        edge.on_heartbeat(Time(0), RelayHeartbeat { live: true, ..RelayHeartbeat::default() });
        (1..1000).find(|&ms| {
            let (now, frame) = (Time(ms * 1000), ms as Frame / 40);
            if ms % 40 == 1 && is_sent(frame) {
                // One byte stands for the whole on the path, which so never seems to be catching up.
                let unit = sample::unit(Track::BASE, frame);
                let fragments =
                    [Fragment::of(&unit, unit.header.size - 1, 1)].into_iter().collect();
                edge.on_media(now, &Media::new(frame.into(), fragments));
                viewer.playout.on_fragment(now, &Fragment::of(&unit, 0, unit.header.size)).unwrap();
            }
            viewer.doubts(now, &edge, &standby)
        })
    }

    #[test]
    fn an_edge_that_goes_on_sending_but_repairs_nothing_is_doubted() {
        assert_eq!(doubted_at(|_| true), None);
        assert_eq!(doubted_at(|frame| frame != 8), Some(592));
    }

    #[test]
    fn a_new_edge_has_no_more_grace_once_it_has_delivered() {
        assert_eq!((doubted_at(|_| false), doubted_at(|frame| frame == 0)), (Some(321), Some(122)));
    }
}
