//! What a viewer does with the relays that it has found by dialling afresh.
//!
//! Each handshake that comes through makes a *scout*: one more path, behind the two that may yet
//! recover. Only the first is asked for media. The others just say how they are, so that the next
//! try need not be blind. A scout replaces an old path only once it has shown that it has the base.

use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::units::Time;

use super::path::Path;
use super::{Output, Viewer};
use crate::viewer::params::params;

/// Where scouts begin among the paths, after the edge and the standby.
const SCOUTS: usize = 2;
/// Enough to find a good relay beside two that have failed.
const MAX_SCOUTS: usize = 3;

impl Viewer {
    pub(super) fn has_scouts(&self) -> bool {
        self.paths.len() > SCOUTS
    }

    /// Greets a relay that has shaken hands. If the edge or the standby is missing, it takes that place.
    pub(super) fn add_scout(&mut self, now: Time, conn: ConnId, net: &mut dyn Net) {
        self.assignments.dialer.take(conn, net);
        if self.paths.len() == SCOUTS + MAX_SCOUTS {
            return net.close(conn);
        }
        self.assignments.dialer.rest(now, net);
        self.assignments.rejoining.back_off(now);
        net.send(conn, self.assignments.hello());
        self.paths.push(Path::found(now, conn));
        self.review_at = now;
    }

    /// Closes the scouts that are of no use, assignments one that is, or asks them.
    pub(super) fn tend_scouts(&mut self, now: Time, net: &mut dyn Net) {
        self.dismiss_scouts(now, net);
        self.promote_scout(now, net);
        if self.has_scouts() && self.is_lost(now) {
            if !self.paths[SCOUTS].is_active() {
                // The last to shake hands is the least likely to have failed since.
                self.paths[SCOUTS..].rotate_right(1);
            }
            self.prefer_welcomed_scout(now);
            self.turn_to(now, SCOUTS);
            self.paths[SCOUTS + 1..].iter_mut().for_each(|scout| scout.poll(now));
        }
    }

    /// Stops waiting for the scout that was asked, once one that was greeted later has been welcomed.
    fn prefer_welcomed_scout(&mut self, now: Time) {
        let asked = &self.paths[SCOUTS];
        if asked.welcomed.is_some() || asked.owing(now) <= self.assignments.rtt() {
            return;
        }
        let has_overtaken = |scout: &Path| {
            scout.dialled > asked.dialled && scout.welcomed.is_some() && scout.has_camera
        };
        if let Some(index) = self.paths[SCOUTS..].iter().position(has_overtaken) {
            self.paths[SCOUTS].deactivate(now);
            self.paths.swap(SCOUTS, SCOUTS + index);
        }
    }

    /// Whether a scout has been asked for media, and no old path is sending any.
    pub(super) fn awaits_scout(&self, now: Time) -> bool {
        self.paths.iter().skip(SCOUTS).any(Path::is_active) && !self.is_served(now)
    }

    fn dismiss_scouts(&mut self, now: Time, net: &mut dyn Net) {
        let is_needless = self.has_scouts() && self.is_whole(now) && !self.awaits_scout(now);
        for index in (SCOUTS..self.paths.len()).rev() {
            let scout = &self.paths[index];
            // Its handshake is behind it, which is half the way to a welcome.
            let is_vain = scout.is_useless(now, self.assignments.rtt() * 0.5);
            if is_needless
                || is_vain
                || now - scout.dialled > params().candidate_timeout
                || self.is_twin(now, index)
            {
                self.dismiss(now, index, net);
            } else if self.is_served(now) {
                self.paths[index].deactivate(now);
            }
        }
        if let [edge, standby] = &self.paths[..]
            && edge.has_started()
            && standby.welcomed.is_some()
            && self.is_twin(now, 1)
        {
            self.dismiss(now, 1, net);
        }
    }

    /// Closes a path. If it may be sending it is first told to stop, as a close waits its turn.
    fn dismiss(&mut self, now: Time, index: usize, net: &mut dyn Net) {
        let mut path = self.paths.remove(index);
        if path.is_asked() {
            path.deactivate(now);
            path.report_now(now, &self.playout, self.meter.rate(), net);
        }
        net.close(path.conn);
    }

    /// Has a scout that has the base take the place of an old path that has failed. The one that was
    /// asked is given its round trip first.
    fn promote_scout(&mut self, now: Time, net: &mut dyn Net) {
        let scouts = self.paths.iter().enumerate().skip(SCOUTS);
        let mut good = scouts.filter(|(_, scout)| scout.welcomed.is_some() && scout.is_ready(now));
        let Some((index, scout)) = good.next() else { return };
        let are_mute = self.paths[..SCOUTS].iter().all(|old| old.is_mute(now));
        let takes_over = scout.is_active() || are_mute || self.is_lost(now);
        let first = &self.paths[SCOUTS];
        if index != SCOUTS && first.is_active() && !first.is_unanswered(now, self.assignments.rtt())
        {
            return;
        }
        // The best reason for giving a path up comes first.
        let faults = |index: usize| {
            let (old, is_fit) = (&self.paths[index], self.is_fit(now, index));
            (old.relay == scout.relay, !is_fit, old.welcomed.is_none(), !old.is_active())
        };
        let worse = usize::from(faults(0) <= faults(1));
        if !takes_over && self.is_fit(now, worse) {
            return;
        }
        let scout = self.paths.remove(index);
        net.close(self.paths.remove(worse).conn);
        self.paths.insert(usize::from(!takes_over), scout);
        if takes_over {
            self.paths[1..].iter_mut().for_each(|other| other.deactivate(now));
        }
        if takes_over || worse == 0 {
            self.promote(now);
        }
        self.outputs.extend(self.paths[1].known_relay().map(Output::Standby));
    }

    /// Whether the edge or the standby has answered a request for media, and has the base.
    fn is_served(&self, now: Time) -> bool {
        self.paths.iter().take(SCOUTS).any(|path| path.has_started() && path.is_ready(now))
    }

    /// Whether there are an edge and a standby, and both are worth keeping.
    pub(super) fn is_whole(&self, now: Time) -> bool {
        self.paths.get(1).and_then(Path::known_relay).is_some()
            && self.is_fit(now, 0)
            && self.is_fit(now, 1)
            && !self.is_lost(now)
    }

    fn is_fit(&self, now: Time, index: usize) -> bool {
        let path = &self.paths[index];
        let is_second = self.paths[..index].iter().any(|other| other.relay == path.relay);
        !path.is_mute(now) && !path.is_useless(now, self.assignments.rtt()) && !is_second
    }

    /// Whether a path leads to a relay that answers on an earlier one.
    fn is_twin(&self, now: Time, index: usize) -> bool {
        let answers = |other: &&Path| other.welcomed.is_some() && !other.is_mute(now);
        self.paths[..index]
            .iter()
            .filter(answers)
            .any(|other| other.relay == self.paths[index].relay)
    }
}
