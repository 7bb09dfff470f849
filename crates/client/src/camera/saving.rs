//! What a camera does with its homes and its uplink for the sake of its recording.

use panorelay_cc::outlet::Selection;
use panorelay_cc::trunk::{Priority, TrunkSender};
use panorelay_proto::machine::{Machine, Net};
use panorelay_proto::quantity::{Rate, Time, TimeDelta};
use panorelay_proto::unit::Level;

use super::{Camera, REVIEW_EVERY};

/// How much of the uplink's time units that are sent again may queue for: a few reviews.
const BACKLOG: TimeDelta = TimeDelta::ms(60);
/// Tiles make way for a recording that is this far behind, until it is back within the second.
const FAR_BEHIND: TimeDelta = TimeDelta::ms(3000);
const CAUGHT_UP: TimeDelta = TimeDelta::ms(1000);
/// An uplink carries a set of tracks if it is this much faster than their nominal rate.
const HEADROOM: f64 = 1.1;

impl Camera {
    pub(super) fn tend_recording(&mut self, now: Time, net: &mut dyn Net) {
        let Some(uploader) = &mut self.uploader else { return };
        uploader.wake(now, net);
        let objection = uploader.objection(now);
        let home = self.homes.iter_mut().find(|home| Some(home.place.relay) == objection);
        if let Some(home) = home.filter(|_| self.search.has_choice()) {
            home.told_to_leave(now);
            self.search.pass_over(now, home.place.relay);
        }
        self.make_room(now);
        self.catch_up(now);
    }

    /// On an uplink that could carry the recording but not every track, holds back tiles that are
    /// neither recorded nor watched. They were coming too late to be shown, and would otherwise
    /// cost the whole recording. They make way too for a rescue that would take long beside them.
    fn make_room(&mut self, now: Time) {
        let (Some(uploader), Some(ingest)) = (&self.uploader, self.homes.first_mut()) else {
            return;
        };
        let (lag, rescue_bytes) = (uploader.lag(now), uploader.rescue_bytes());
        let (trunk, take) = (&ingest.outlet.trunk, self.cache.take());
        let carries =
            |levels| trunk.rate() >= Selection { essentials: true, levels }.rate(take) * HEADROOM;
        self.sparing = match self.sparing {
            true => lag > CAUGHT_UP || !carries([true; 3]),
            false => {
                lag > FAR_BEHIND && trunk.waiting(Priority::Live) > trunk.rate().bytes_in(BACKLOG)
            }
        };
        let idle = (trunk.rate() - take.full_rate()).max(Rate::ZERO);
        self.rescuing = rescue_bytes > if self.rescuing { 0 } else { idle.bytes_in(FAR_BEHIND) };
        let levels: &[Level] = match self.sparing {
            _ if uploader.is_rescue_late() => &Level::ALL,
            _ if self.rescuing => &[Level::Low, Level::Middle],
            false => &[],
            true if lag < FAR_BEHIND * 4.0 && carries([true, false, true]) => &[Level::Middle],
            true => &[Level::Low, Level::Middle],
        };
        ingest.outlet.spare(now, levels, &self.cache);
    }

    /// Sends again, behind all that is live, what the recording lacks.
    fn catch_up(&mut self, now: Time) {
        let (Some(uploader), [ingest, second @ ..]) = (&mut self.uploader, &mut self.homes[..])
        else {
            return;
        };
        let trunk = &mut ingest.outlet.trunk;
        let room = trunk.rate().bytes_in(BACKLOG);
        // While live units queue, the ingest may lack a unit only because it is still among them.
        let is_clear = trunk.waiting(Priority::Live) < room;
        let Some(rtt) = trunk.rtt().filter(|_| is_clear) else { return };
        let mut fill = |home, trunk: &mut TrunkSender, room: usize| {
            let room = room.saturating_sub(trunk.waiting(Priority::Backlog));
            for unit in uploader.backlog(now, home, rtt, room) {
                trunk.push(now, unit, Priority::Backlog);
            }
        };
        fill(0, trunk, room);
        // The two trunks share the uplink and know nothing of each other, so the second's backlog
        // goes only in the ingest's lulls, and a review's worth at a time.
        if let [second] = second
            && trunk.is_empty()
        {
            fill(1, &mut second.outlet.trunk, trunk.rate().bytes_in(REVIEW_EVERY));
        }
    }
}
