//! What a camera does with its homes and its uplink for the sake of its recording.

use panorelay_cc::trunk::{Priority, TrunkSender};
use panorelay_proto::machine::{Machine, Net};
use panorelay_proto::quantity::{Rate, Time, TimeDelta};
use panorelay_proto::recording::RecordMode;
use panorelay_proto::unit::{Level, Track};

use super::params::params;
use super::{Camera, REVIEW_EVERY};

/// How much of the uplink's time units that are sent again may queue for: a few reviews.
const BACKLOG: TimeDelta = TimeDelta::ms(60);
/// Tiles make way for a recording that is this far behind, until it is back within the second.
const FAR_BEHIND: TimeDelta = TimeDelta::ms(3000);

impl Camera {
    pub(super) fn tend_recording(&mut self, now: Time, net: &mut dyn Net) {
        self.decide_levels(now);
        let Some(uploader) = &mut self.uploader else { return };
        uploader.wake(now, net);
        let objection = uploader.objection(now);
        let home = self.homes.iter_mut().find(|home| Some(home.place.relay) == objection);
        if let Some(home) = home.filter(|_| self.search.has_choice()) {
            home.told_to_leave(now);
            self.search.pass_over(now, home.place.relay);
        }
        self.make_room();
        self.catch_up(now);
    }

    /// Gives each frame the best level that the uplink has carried whole. That is decided only once
    /// a fall of the uplink would have shown, since a level that is dropped loses its queued units.
    fn decide_levels(&mut self, now: Time) {
        let Some(uploader) = &mut self.uploader else { return };
        let catalog = &self.catalog.current;
        let ingest = self.homes.first().filter(|home| home.is_answering(now));
        let trunk = ingest.map(|home| &home.filter.trunk);
        let idle = self.bandwidth.get().unwrap_or_default() - catalog.sent_bitrate();
        while let Some((frame, pushed)) = uploader.oldest_undecided() {
            let is_whole = |level: &Level| {
                catalog.level(*level).all(|info| info.is_sent() && info.frames.start <= frame)
            };
            let best = Level::ALL.into_iter().rfind(is_whole);
            let is_recorded = |track: Track| track.tile().is_none_or(|it| Some(it.1) == best);
            let is_delivered = trunk.is_some_and(|trunk| {
                now - pushed >= trunk.rtt().unwrap_or_default() + params().decide_after
                    && trunk.oldest_waiting(is_recorded).is_none_or(|oldest| oldest > frame)
            });
            if is_delivered {
                uploader.decide(best);
            } else if now - pushed >= params().decide_within {
                // The frame will have to be sent again, in what the live tracks leave.
                let is_cheap = |level: &Level| {
                    catalog.level(*level).map(|info| info.bitrate).sum::<Rate>() <= idle * 2.0
                };
                let mut whole = Level::ALL.into_iter().filter(is_whole);
                uploader.decide(whole.clone().rfind(is_cheap).or(whole.next()));
            } else {
                return;
            }
        }
    }

    /// Whether the recording has been waiting for the uplink for more than a moment.
    pub(super) fn has_backlog(&self, now: Time) -> bool {
        self.backlog_since.is_some_and(|since| now - since > params().backlog_grace)
    }

    /// Holds back tiles that nobody watches, while saved frames that are short of replicas would
    /// take long to send beside them.
    fn make_room(&mut self) {
        let (Some(uploader), Some(ingest)) = (&self.uploader, self.homes.first()) else { return };
        let idle = ingest.filter.trunk.rate() - self.catalog.current.sent_bitrate();
        let bearable = if self.rescuing { 0 } else { idle.bytes_in(FAR_BEHIND) };
        self.rescuing = uploader.rescue_bytes() > bearable;
        let levels: &[Level] = match self.record {
            _ if !self.rescuing && !uploader.is_rescue_late() => &[],
            RecordMode::Fit => &[Level::Middle, Level::Top],
            _ if uploader.is_rescue_late() => &Level::ALL,
            _ => &[Level::Low, Level::Middle],
        };
        let is_spared = |&track: &Track| {
            !self.watched.contains(track) && track.tile().is_some_and(|it| levels.contains(&it.1))
        };
        self.spared = self.cache.take().tracks().filter(is_spared).collect();
    }

    /// Sends again, behind all that is live, what the recording lacks.
    fn catch_up(&mut self, now: Time) {
        let (Some(uploader), [ingest, second @ ..]) = (&mut self.uploader, &mut self.homes[..])
        else {
            return;
        };
        let trunk = &mut ingest.filter.trunk;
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
        let is_waiting = trunk.waiting(Priority::Backlog) > 0;
        self.backlog_since = is_waiting.then(|| self.backlog_since.unwrap_or(now));
        // The two trunks share the uplink and know nothing of each other, so the second's backlog
        // goes only in the ingest's lulls, and a review's worth at a time.
        if let [second] = second
            && trunk.is_empty()
        {
            fill(1, &mut second.filter.trunk, trunk.rate().bytes_in(REVIEW_EVERY));
        }
    }
}
