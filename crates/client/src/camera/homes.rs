//! How a camera takes on, ranks and lets go of its homes, and what it tells them.

use panorelay_cc::filter::Selection;
use panorelay_proto::call::Homes;
use panorelay_proto::machine::{ConnId, Event, Net};
use panorelay_proto::unit::{Frame, Track};
use panorelay_proto::units::{Rate, Time};
use panorelay_proto::wire::{Datagram, Message, SwitchCause};

use super::audience::Audience;
use super::home::Home;
use super::interface::Output;
use super::params::params;
use super::recording::Recording;
use super::search::Found;
use super::{Camera, Stage, sharing};

/// What a take's sound needs of the uplink, with its headers.
const SOUND_RATE: Rate = Rate(80_000);

impl Camera {
    /// Takes on a relay that has agreed to be a home, in place of one that has failed. One that is
    /// partitioned is better only than one that is silent.
    pub(super) fn adopt(&mut self, now: Time, conn: ConnId, found: Found, net: &mut dyn Net) {
        let Found { endpoint, partitioned, overloaded } = found;
        let same = self.homes.iter().position(|home| home.endpoint.relay == endpoint.relay);
        let is_kept = |home: &Home| {
            (overloaded.shard.is_needed() && home.is_only_late(now))
                || if partitioned { home.is_reachable(now) } else { home.is_healthy(now) }
        };
        let have_failed =
            !partitioned && !overloaded.shard.is_needed() && self.have_homes_failed(now);
        let is_vacant = |&index: &usize| have_failed || !self.homes.get(index).is_some_and(is_kept);
        let free = (self.homes.len() < 2).then_some(self.homes.len());
        let index = same.or(free).or([1, 0].into_iter().find(is_vacant));
        let vacancy = index.filter(is_vacant);
        let improves = || {
            (!partitioned
                && !overloaded.any()
                && self.search.improves_homes(now, &mut self.homes, endpoint.relay))
            .then_some(1)
        };
        let Some(index) = vacancy.or_else(improves) else {
            return net.close(conn);
        };
        // A home that is only leaving has the base, and one that has just fallen silent may be dead.
        let is_silent = |index: usize| self.homes.get(index).map(|home| home.is_silent(now));
        let is_last = [index, index ^ 1].map(is_silent) == [Some(false), Some(true)];
        let index = if is_last && same.is_none() { index ^ 1 } else { index };
        self.uploaders_mut().for_each(|uploader| uploader.redial(now, endpoint.relay, net));
        // A second path starts at the rate last measured on the first.
        let measured = self.homes.first().map(|home| home.filter.trunk.rate());
        let guess = self.cache.take().full_rate() * params().first_guess;
        let mut home = Home::new(now, conn, endpoint, measured.unwrap_or(guess));
        let base = self.cache.take().base_rate;
        if self.homes.first().is_none_or(|first| first.filter.trunk.is_testing()) {
            let (safe, ample) = (base * params().min_rate_bases, base * params().ample_bases);
            // Sound may be many times a small base. Held back, it would make the home seem silent.
            let sound = if self.cache.take().sound { SOUND_RATE } else { Rate::ZERO };
            home.filter.trunk.test_guess(now, safe + sound, ample);
        }
        home.filter.trunk.set_min_rate(base * params().min_rate_bases);
        home.filter.watch(self.watched);
        home.filter.leave_out(now, self.tracks.left_out, &self.cache);
        (home.partitioned, home.overloaded) = (partitioned, overloaded);
        match self.homes.get_mut(index) {
            Some(old) => {
                self.failed = vacancy.map(|_| old.failure(now));
                let old = std::mem::replace(old, home);
                self.replace(now, old, conn, net);
                // Of two new homes, the first has been sent part of the base's chain already.
                if let (0, [new, other]) = (index, &mut self.homes[..])
                    && other.is_starting(now)
                {
                    std::mem::swap(new, other);
                }
            }
            None => self.homes.push(home),
        }
    }

    /// Whether all homes are silent, so that viewers have no picture and others are sought at once. On a
    /// thin uplink the silence may be a queue, which handshakes would add to.
    fn have_homes_failed(&self, now: Time) -> bool {
        self.homes.iter().all(|home| home.is_silent(now))
            && self.homes.first().is_some_and(|ingest| !ingest.is_thin(self.cache.take()))
            && self.precedence.spare_for_dials(now, self.homes.first()) == Rate::UNLIMITED
    }

    /// Ranks the homes, tells them of any change, and seeks those that it lacks.
    pub(super) fn review(&mut self, now: Time, net: &mut dyn Net) {
        self.review_at = now + params().review_interval;
        let least = self.homes.iter().map(|home| home.overloaded.shard).min().unwrap_or_default();
        self.homes.iter_mut().for_each(|home| home.waited_for = least.time());
        if let [ingest, rest @ ..] = &mut self.homes[..] {
            sharing::divide(now, ingest, rest.first_mut(), self.cache.take());
        }
        self.precedence.reveal_queue(
            now,
            &mut self.homes,
            self.search.first_handshake,
            self.cache.take(),
        );
        self.search.bring_ingest_back(now, &mut self.homes);
        let undelivered = self.rank_homes(now, net);
        let ingest = self.homes.first().filter(|_| self.stage == Stage::Live);
        self.precedence.update(now, ingest, self.cache.take());
        let yields = self.precedence.holds();
        self.uploaders_mut().for_each(|uploader| uploader.give_way(yields));
        let have_homes_changed =
            !self.homes.iter().map(|home| home.conn).eq(self.announced.iter().copied());
        let released = self.release_predecessor(now);
        if have_homes_changed || released.is_some() {
            // The relays that pull from it may have no other way to hear of its successor.
            self.announce(released, net);
            released.into_iter().for_each(|conn| net.close(conn));
        }
        if have_homes_changed {
            let mut relays = self.homes.iter().map(|home| home.endpoint.relay);
            if let Some(ingest) = relays.next() {
                self.is_denied = false;
                self.outputs.push(Output::Homes { ingest, second: relays.next() });
            }
            self.direct_tracks(now, undelivered);
            self.send_missed_first(now);
            if let Some(Recording { uploader, .. }) = &mut self.recording {
                uploader.set_homes(now, self.homes.iter().map(|home| &home.endpoint), net);
            }
        }
        if !yields && !self.stage.is_over() {
            self.send_catalog(net);
        }
        let spare = self.precedence.spare_for_dials(now, self.homes.first());
        let have_failed = self.have_homes_failed(now);
        self.search.records = self.recording.is_some() || !self.earlier.uploaders.is_empty();
        let uncommitted_since = self.uploaders().next().and_then(|it| it.uncommitted_since());
        self.search.uncommitted_since = uncommitted_since;
        self.search.seek(now, &self.homes, (self.epoch > 0, have_failed), spare, net);
    }

    /// Has every track flow to the ingest and the base to the second, unless viewers are to get nothing.
    /// A track that starts has its chain sent, and its frames from `first_missed` on.
    pub(super) fn direct_tracks(&mut self, now: Time, first_missed: Option<Frame>) {
        let is_live = !self.stage.is_over() && !self.burst.is_skipping();
        for (index, home) in self.homes.iter_mut().enumerate() {
            let selection = match home.stranded {
                _ if index == 0 => Selection::ALL,
                None => Selection::BASE,
                // The recording crosses the uplink twice meanwhile, and more tiles would hold it up.
                Some(_) if self.recording.is_some() => Selection::LOW,
                Some(_) => Selection::ALL,
            };
            let selection = if is_live { selection } else { Selection::default() };
            home.filter.take_over(now, selection, first_missed, &self.cache);
        }
    }

    /// Has a new home beside a silent one begin with the frames that the silent one has missed. Viewers
    /// hold the older part of the base's chain, which a thin uplink takes long to carry.
    fn send_missed_first(&mut self, now: Time) {
        let silent = self.homes.iter().find(|home| home.is_silent(now));
        let missed =
            silent.and_then(|it| it.filter.trunk.oldest_undelivered(|it| it == Track::BASE));
        let new = self.homes.iter_mut().find(|home| home.is_starting(now));
        if let Some((new, missed)) = new.zip(missed) {
            new.filter.trunk.postpone_base(missed);
        }
    }

    /// Makes the best home the ingest, and lets go of a useless second. After a change of ingest, returns
    /// the first frame that the last one may not have passed on.
    fn rank_homes(&mut self, now: Time, net: &mut dyn Net) -> Option<Frame> {
        let [ingest, second] = &mut self.homes[..] else { return None };
        let mut undelivered = None;
        if !self.search.has_choice() {
            ingest.watch_lapses(now, second);
            second.watch_lapses(now, ingest);
        }
        if second.outranks(now, ingest, &self.cache) {
            let (is_thin, trunk) = (ingest.is_thin(self.cache.take()), &ingest.filter.trunk);
            let uplink = if is_thin { trunk.capacity() } else { trunk.rate() };
            if !ingest.is_silent(now) {
                // The policer may be that relay's own, which is then why it is left.
                second.filter.trunk.share_policer(now, None);
            }
            if ingest.is_starved || ingest.is_congested_alone(now, second) {
                second.restore_rate();
            } else {
                second.filter.trunk.assume(uplink..=uplink);
            }
            if ingest.is_starved && self.search.has_choice() {
                // It would be of no use as the second home either.
                ingest.told_to_leave(now);
                self.search.blame(now, ingest.endpoint.relay);
            }
            self.failed = Some(ingest.failure(now));
            undelivered = ingest.first_unforwarded(self.cache.newest().unwrap_or_default());
            if let Some(frame) = undelivered.filter(|_| is_thin) {
                second.filter.trunk.postpone_base(frame);
            }
            std::mem::swap(ingest, second);
            sharing::divide(now, ingest, Some(second), self.cache.take());
        }
        if !ingest.is_silent(now) && second.is_expired(now) {
            self.failed = Some(second.failure(now));
            net.close(second.conn);
            self.homes.pop();
        }
        undelivered
    }

    /// Versions that were sent during an outage would pile up, and all arrive at once.
    pub(super) fn publish_catalog(&mut self, now: Time, net: &mut dyn Net) {
        if self.stage.is_over() {
            return;
        }
        if self.homes.first().is_some_and(|home| !home.is_silent(now))
            && !self.precedence.holds()
            && self.tracks.catalog.publish(now)
        {
            self.send_catalog(net);
        }
        self.outputs.extend(self.tracks.catalog.report(now).map(Output::Uplink));
    }

    /// Brings each home up to the newest published version of the catalog.
    fn send_catalog(&mut self, net: &mut dyn Net) {
        let (catalog, take) = (self.tracks.catalog.published(), self.cache.take());
        for home in &mut self.homes {
            if let Some(update) = home.catalog_sent.update(catalog, take) {
                net.send(home.conn, Message::Catalog(Box::new(update)));
            }
        }
    }

    /// Tells the homes and a `former` one which they are, unless the take has no more part in the call.
    pub(super) fn announce(&mut self, former: Option<ConnId>, net: &mut dyn Net) {
        self.announced = self.homes.iter().map(|home| home.conn).collect();
        let mut relays = self.homes.iter().map(|home| home.endpoint.relay);
        let (Some(ingest), second) = (relays.next(), relays.next()) else { return };
        if self.stage == (Stage::Over { ends_call: false }) {
            return;
        }
        let predecessor = self.predecessor.as_ref().map(|it| &it.home);
        let second = predecessor.map(|home| home.endpoint.relay).or(second);
        self.epoch += 1;
        let (take, epoch, record) = (self.cache.take().clone(), self.epoch, self.record);
        let (replaces, ended) = (self.failed.take(), self.stage.is_over());
        let stream = self.stream.filter(|_| record.is_on());
        let homes = Box::new(Homes {
            take,
            epoch,
            ingest,
            second,
            record,
            stream,
            ended,
            replaces,
            camera: None,
        });
        let conns = self.homes.iter().chain(predecessor).map(|home| home.conn).chain(former);
        conns.for_each(|conn| net.send(conn, Message::Homes(homes.clone())));
    }

    /// Takes the report of the home at `index`. That of a second home counts only if it `is_stranded`.
    fn on_audience(&mut self, index: usize, audience: Audience, is_stranded: bool) {
        if index == 0 && !is_stranded {
            (self.audience, self.homes[index].stranded) = (audience, None);
        } else {
            self.homes[index].stranded = is_stranded.then_some(audience);
        }
        let mut all = self.audience.clone();
        self.homes.iter().filter_map(|home| home.stranded.as_ref()).for_each(|it| all.merge(it));
        self.tracks.demand.of_viewers = all.wanted;
        self.tracks.popularity.viewers = all.viewers;
        self.watched = all.watched;
        self.homes.iter_mut().for_each(|home| home.filter.watch(self.watched));
    }

    pub(super) fn on_home_event(
        &mut self,
        now: Time,
        index: usize,
        event: Event<'_>,
        net: &mut dyn Net,
    ) {
        match event {
            Event::Datagram(Datagram::Feedback(feedback)) => {
                // If all homes were silent, the uplink was out and none of them is to blame.
                if self.homes.iter().all(|home| home.is_silent(now)) {
                    self.homes.iter_mut().for_each(|home| home.reset_silence(now));
                }
                self.homes[index].on_feedback(now, &feedback, &self.cache);
                if let [ingest, second] = &self.homes[..]
                    && second.outranks(now, ingest, &self.cache)
                {
                    self.review(now, net);
                }
            }
            Event::Datagram(Datagram::Signal(signal)) => {
                let voices = self.voices.new_voices(signal);
                self.outputs.extend(voices.map(|voice| Output::Voice(now, voice)));
            }
            Event::Datagram(Datagram::Missed(missed)) => self.on_missed_voice(now, missed),
            Event::Message(Message::Watched {
                tracks,
                viewers,
                wanted,
                keyframes_from,
                stranded,
            }) => {
                self.tracks.keyframes_from = self.tracks.keyframes_from.max(keyframes_from);
                let (watched, wanted) =
                    (tracks.into_iter().collect(), wanted.into_iter().collect());
                self.on_audience(index, Audience { watched, viewers, wanted }, stranded);
            }
            Event::Message(Message::Holds(holds)) => self.homes[index].filter.on_holds(holds),
            Event::Message(Message::Partitioned { partitioned }) => {
                self.homes[index].partitioned = partitioned
            }
            Event::Message(Message::Overloaded(overloaded)) => {
                self.homes[index].overloaded = overloaded
            }
            Event::Message(Message::Leave) => {
                self.homes[index].told_to_leave(now);
                if index == 0 {
                    self.homes[index].kept_until = now + params().drain_notice;
                }
                self.review(now, net);
            }
            Event::Closed => {
                let relay = self.homes.remove(index).endpoint.relay;
                self.failed = Some((relay, SwitchCause::Closed));
                self.search.pass_over(now, relay);
                self.review(now, net);
            }
            Event::Opened | Event::Message(_) | Event::Datagram(_) => {}
        }
    }
}
