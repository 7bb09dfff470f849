//! A camera's recordings: that of its live take, and those of earlier takes.

use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::Key;
use panorelay_proto::unit::{Frame, TakeId};
use panorelay_proto::units::{Time, TimeDelta};

use super::interface::Unsaved;
use super::params::params;
use super::spool::{SpoolEvent, SpoolRequest, SpooledTake};
use super::uploader::Uploader;
use super::{Camera, Stage};

impl Camera {
    /// Saves a take that an earlier process has left in the spool, behind all that is live.
    pub fn resume(&mut self, now: Time, take: SpooledTake) {
        self.earlier.uploaders.push_back(Uploader::resume(now, self.search.token().into(), take));
        self.is_idle = false;
        // A spooled take has no age, so without this only relays' wall clocks would say which came first.
        if let Some(live) = self.recording.as_mut().map(|it| &mut it.uploader) {
            let spooled = self.earlier.uploaders.iter().map(Uploader::take);
            let last = spooled.filter(|&take| take < live.take()).max();
            last.into_iter().for_each(|take| live.follow_take(take));
        }
    }

    /// Notes the time in its stream of the frame of a take that it is about to be given.
    pub fn note_stream_time(&mut self, take: TakeId, time: TimeDelta) {
        self.uploaders_mut()
            .filter(|it| it.take() == take)
            .for_each(|it| it.note_stream_time(time));
    }

    /// What the spool is to do next. Without a spool, this is never called.
    pub fn spool_requests(&mut self, now: Time) -> Vec<(Key, SpoolRequest)> {
        let mut requests = std::mem::take(&mut self.earlier.requests);
        self.uploaders_mut().for_each(|uploader| requests.extend(uploader.spool_requests(now)));
        requests
    }

    /// Takes in an answer of the spool.
    pub fn on_spool(&mut self, now: Time, key: &Key, event: SpoolEvent) {
        if let Some(uploader) = self.uploaders_mut().find(|uploader| uploader.key() == *key) {
            uploader.on_spool(now, event);
        }
    }

    /// The frames of all its takes that are neither saved nor given up.
    pub fn unsaved(&self) -> Unsaved {
        self.uploaders().map(Uploader::unsaved).sum()
    }

    /// A take's oldest frame that would be lost with the process, or else its next. None unless it is saving the take.
    pub fn first_in_memory(&self, take: TakeId) -> Option<Frame> {
        self.uploaders().find(|it| it.take() == take).map(Uploader::first_in_memory)
    }

    /// Says that a take which is no longer live will have no more frames.
    pub fn finish_earlier(&mut self, now: Time, take: TakeId) {
        self.uploaders_mut().filter(|it| it.take() == take).for_each(|it| it.finish(now));
    }

    pub(super) fn uploaders(&self) -> impl Iterator<Item = &Uploader> {
        self.recording.iter().map(|it| &it.uploader).chain(&self.earlier.uploaders)
    }

    pub(super) fn uploaders_mut(&mut self) -> impl Iterator<Item = &mut Uploader> {
        self.recording.iter_mut().map(|it| &mut it.uploader).chain(&mut self.earlier.uploaders)
    }

    /// Moves saving on, and replaces a home that holds it up.
    pub(super) fn review_recordings(&mut self, now: Time, net: &mut dyn Net) {
        let takes = self.uploaders().filter(|uploader| uploader.uses_memory()).count().max(1);
        self.uploaders_mut().for_each(|it| it.limit_memory(params().memory_bytes / takes));
        let mut culprit = self.review_live_recording(now, net);
        self.earlier.review(now, &mut self.homes, net);
        // An earlier take has no say in where a live one goes.
        if let (Stage::Over { .. }, Some(first)) = (self.stage, self.earlier.uploaders.front_mut())
        {
            self.search.ticket = first.ticket().cloned().or(self.search.ticket.take());
            culprit = first.stuck_home(now);
        }
        // If both homes are short of CPU then others are too, and a new home would have to catch up.
        if let Some(relay) = culprit.filter(|_| !self.homes.iter().all(|it| it.overloaded.any()))
            && let Some(home) = self.homes.iter_mut().find(|home| home.endpoint.relay == relay)
            && self.search.has_choice()
        {
            home.told_to_leave(now);
            self.search.blame(now, relay);
        }
    }

    /// Hands an event to the uploader whose connection it is on. Only the take that is being saved hears of a
    /// stream's deletion, so the stream's other takes are told here.
    pub(super) fn on_recorder_event(
        &mut self,
        now: Time,
        conn: ConnId,
        event: Event<'_>,
        net: &mut dyn Net,
    ) {
        let Some(uploader) = self.uploaders_mut().find(|it| it.owns(conn)) else { return };
        uploader.handle(now, conn, event, net);
        if let Some(stream) = uploader.deleted_stream.take() {
            self.uploaders_mut().for_each(|it| it.on_stream_deleted(stream));
        }
    }

    /// Returns a home that should make way for another relay.
    fn review_live_recording(&mut self, now: Time, net: &mut dyn Net) -> Option<RelayId> {
        let recording = self.recording.as_mut()?;
        // Homes send voices, and call the call recorded, only while they hear from its camera.
        if self.stage == Stage::Live && now - params().idle_after > self.pushed_at {
            self.homes.iter_mut().for_each(|home| home.ping(now, net));
        }
        let ingest = self.homes.first().filter(|home| home.is_answering(now));
        if let Some(ingest) = ingest {
            recording.uploader.set_uplink(ingest.filter.trunk.capacity());
        }
        recording.decide_levels(now, ingest.map(|home| &home.filter.trunk), &self.tracks);
        recording.uploader.wake(now, net);
        let choked = recording.audition(now, &mut self.homes, self.cache.take());
        let congested = recording.congested_home(now, &self.homes);
        let stuck = recording.uploader.stuck_home(now).or(choked);
        recording.send_backlog(now, &mut self.homes);
        let (idle, take) = (self.tracks.idle_bandwidth().unwrap_or_default(), self.cache.take());
        self.tracks.backpressure = recording.backpressure(now, idle, take, &self.watched);
        congested.or(stuck)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use panorelay_proto::recording::RecordMode;
    use panorelay_proto::sample;
    use panorelay_proto::take::Take;
    use panorelay_proto::unit::{Header, Unit};

    use super::super::{Config, TakeState};
    use super::*;

    /// The checkpoint of a take whose camera has found others in its spool.
    fn checkpoint(id: u64, spooled: Vec<TakeState>) -> TakeState {
        let (take, call) = (Take { id: TakeId(id), ..sample::take() }, "hall".parse().unwrap());
        let (entries, token, secret) = Default::default();
        let config =
            Config { entries, call, token, take, secret, record: RecordMode::Top, stream: None };
        let mut camera = Camera::new(Time(0), config);
        for state in spooled {
            camera.resume(Time(0), SpooledTake { state, frames: Vec::new() });
        }
        let header = |track| Header { take: TakeId(id), ..sample::unit(track, 0).header };
        camera.push(Time(0), sample::take().tracks().map(|it| Arc::new(Unit::hollow(header(it)))));
        let state = |(key, request): (Key, _)| match request {
            SpoolRequest::Checkpoint { state, .. } if key.take.0 == id => Some(*state),
            _ => None,
        };
        camera.spool_requests(Time(60_000_000)).into_iter().find_map(state).unwrap()
    }

    #[test]
    fn a_take_follows_the_last_earlier_one_that_its_camera_finds_in_the_spool() {
        let spooled = [2000, 1000, 9000].map(|id| checkpoint(id, Vec::new()));
        assert_eq!(checkpoint(5000, spooled.into()).manifest.follows, Some(TakeId(2000)));
    }
}
