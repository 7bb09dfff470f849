//! A camera: it chooses its call's two homes, and sends them its units.
//!
//! The camera alone decides where a call lives, so relays never need to agree.
//! It sends the ingest every track that fits its uplink (`selector`), and the base to the second
//! home as well. When the ingest falls silent the two change endpoints, and a new second is sought
//! (`search`). A recorded frame is kept until both homes have it on disk (`uploader`).

mod allocator;
mod audition;
mod backoff;
mod catalog;
mod home;
mod interface;
mod lapses;
pub mod params;
mod probe;
mod recording;
mod search;
mod selector;
mod sharing;
mod uplink;
mod uploader;

use std::sync::Arc;

use panorelay_cc::filter::Selection;
use panorelay_proto::cache::Cache;
use panorelay_proto::call::Homes;
use panorelay_proto::catalog::{Budget, Catalog};
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::RecordMode;
use panorelay_proto::unit::{Tracks, Unit};
use panorelay_proto::units::{Rate, Time};
use panorelay_proto::wire::{Datagram, DuplicateFilter, Message, Reason, Refusal, SwitchCause};

use self::home::Home;
pub use self::interface::{Config, Output};
use self::params::params;
use self::recording::Recording;
use self::search::{Found, Search};
use self::selector::TrackSelector;
use self::sharing::Precedence;
pub use self::uploader::Uploader;

/// What a take's sound needs of the uplink, with its headers.
const SOUND_RATE: Rate = Rate(80_000);

/// One take's publisher.
pub struct Camera {
    record: RecordMode,
    /// None unless the take is recorded.
    recording: Option<Recording>,
    tracks: TrackSelector,
    /// The recent units, from which a new home or a track that resumes gets its chains.
    cache: Cache,
    search: Search,
    /// The ingest, then the second.
    homes: Vec<Home>,
    precedence: Precedence,
    /// The connections that were last told that they are the homes.
    announced: Vec<ConnId>,
    /// The home that has failed since they were last announced, and how.
    failed: Option<(RelayId, SwitchCause)>,
    /// How often the homes have changed.
    epoch: u32,
    /// The tracks that any viewer is being sent.
    watched: Tracks,
    /// Each packet of voice comes from both homes.
    voices: DuplicateFilter,
    review_at: Time,
    /// When it was last given a frame.
    pushed_at: Time,
    finish_by: Option<Time>,
    /// Whether the call ends with this take.
    last: bool,
    /// Whether the take is to be recorded to its end though a later one begins, and whether the homes know.
    draining: bool,
    has_told_draining: bool,
    /// Whether it has told of a denial since it last had homes.
    is_denied: bool,
    done: bool,
    outputs: Vec<Output>,
}

impl Camera {
    /// A camera that dials when first woken.
    pub fn new(now: Time, config: Config) -> Self {
        let Config { call, token, take, .. } = config.clone();
        let uploader =
            || Uploader::new(now, call, token, take, config.record).with_secret(config.secret);
        Self {
            record: config.record,
            recording: config.record.is_on().then(|| Recording::new(uploader(), config.record)),
            tracks: TrackSelector::new(now, &config.take, config.record),
            search: Search::new(now, &config),
            cache: Cache::new(config.take),
            homes: Vec::new(),
            precedence: Precedence::default(),
            announced: Vec::new(),
            failed: None,
            epoch: 0,
            watched: Tracks::default(),
            voices: DuplicateFilter::default(),
            review_at: now,
            pushed_at: Time::NEVER,
            finish_by: None,
            last: true,
            draining: false,
            has_told_draining: false,
            is_denied: false,
            done: false,
            outputs: Vec::new(),
        }
    }

    /// Takes all the units of one frame. They leave at the next wake. A tile track that has no unit
    /// among them is left out until it has one again, which must then be a keyframe.
    pub fn push(&mut self, now: Time, units: impl IntoIterator<Item = Arc<Unit>>) {
        self.pushed_at = now;
        let mut encoded = Tracks::default();
        for unit in units {
            if (2..self.cache.take().track_count()).contains(&unit.header.track.index()) {
                encoded.insert(unit.header.track);
            }
            for home in &mut self.homes {
                home.offer(now, &unit);
            }
            if let Some(uploader) = self.uploader() {
                uploader.push(now, &unit);
            }
            self.tracks.catalog.measure(&unit.header);
            self.cache.insert(unit);
        }
        if self.tracks.on_encoded(encoded, &self.cache) {
            self.select_tracks(now);
        }
    }

    /// Takes the encoder's account of its tracks: their bitrates, errors and sizes. The camera
    /// fills in the version and the uplink, and tells the relays when enough has changed.
    pub fn describe(&mut self, encoded: &Catalog) {
        if encoded.is_valid_for(self.cache.take()) {
            self.tracks.catalog.describe(encoded);
        }
    }

    /// What the encoder should make, so that it encodes nothing that cannot be sent.
    pub fn budget(&self) -> Budget {
        self.tracks.budget()
    }

    /// Ends the take, once all that was pushed has been delivered, and saved or given up.
    pub fn finish(&mut self, now: Time) {
        self.finish_by.get_or_insert(now + params().finish_timeout);
        let stays_until = if self.last { now + params().rescue_timeout } else { now };
        if let Some(uploader) = self.uploader() {
            uploader.finish(stays_until);
        }
    }

    /// Finishes this take before a later one: viewers are not told that the call is over.
    pub fn hand_over(&mut self, now: Time) {
        self.last = false;
        self.finish(now);
    }

    /// Has relays record all that it still sends, even once a later take has the call.
    pub fn drain(&mut self) {
        self.draining = true;
    }

    /// Uses another token whenever it next connects, as when the key of its own is being replaced.
    pub fn set_token(&mut self, token: String) {
        if let Some(uploader) = self.uploader() {
            uploader.set_token(token.clone());
        }
        self.search.set_token(token);
    }

    /// Whether it has a home that answers.
    pub fn is_heard(&self, now: Time) -> bool {
        self.homes.iter().any(|home| home.overdue(now) <= params().replace_timeout)
    }

    /// Whether it has finished or been refused, and has no more to do.
    pub fn is_done(&self) -> bool {
        self.done
    }

    /// What has happened since this was last called.
    pub fn outputs(&mut self) -> impl Iterator<Item = Output> + '_ {
        self.outputs.drain(..).chain(self.recording.iter_mut().flat_map(|it| it.uploader.outputs()))
    }

    /// Takes on a relay that has agreed to be a home, in place of one that has failed. One that is
    /// `alone` is better only than one that is silent.
    fn adopt(&mut self, now: Time, conn: ConnId, found: Found, net: &mut dyn Net) {
        let Found { endpoint, partitioned } = found;
        let same = self.homes.iter().position(|home| home.endpoint.relay == endpoint.relay);
        let is_kept =
            |home: &Home| if partitioned { home.is_reachable(now) } else { home.is_healthy(now) };
        let is_vacant = |&index: &usize| !self.homes.get(index).is_some_and(is_kept);
        let free = (self.homes.len() < 2).then_some(self.homes.len());
        let index = same.or(free).or([1, 0].into_iter().find(is_vacant));
        let Some(index) = index.filter(is_vacant) else {
            return net.close(conn);
        };
        if let Some(uploader) = self.uploader() {
            uploader.redial(now, endpoint.relay, net);
        }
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
        home.partitioned = partitioned;
        match self.homes.get_mut(index) {
            Some(old) => {
                self.failed = Some(old.failure(now));
                net.close(std::mem::replace(old, home).conn);
            }
            None => self.homes.push(home),
        }
    }

    /// Makes the best home the ingest, lets go of a useless second, and tells them of any change.
    fn review(&mut self, now: Time, net: &mut dyn Net) {
        self.review_at = now + params().review_interval;
        let mut undelivered = None;
        if let [ingest, rest @ ..] = &mut self.homes[..] {
            sharing::divide(now, ingest, rest.first_mut(), self.cache.take());
        }
        self.precedence.reveal_queue(
            now,
            &mut self.homes,
            self.search.first_handshake,
            self.cache.take(),
        );
        if let [ingest, second] = &mut self.homes[..] {
            if !self.search.has_choice() {
                ingest.watch_lapses(now, second);
                second.watch_lapses(now, ingest);
            }
            if second.outranks(now, ingest, &self.cache) {
                let (is_thin, trunk) = (ingest.is_thin(self.cache.take()), &ingest.filter.trunk);
                let uplink = if is_thin { trunk.capacity() } else { trunk.rate() };
                if ingest.is_starved || ingest.is_congested_alone(now, second) {
                    second.restore_rate();
                } else {
                    second.filter.trunk.assume(uplink..=uplink);
                }
                if ingest.is_starved && self.search.has_choice() {
                    // It would be of no use as the second home either.
                    ingest.told_to_leave(now);
                    self.search.pass_over(now, ingest.endpoint.relay);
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
        }
        let ingest = self.homes.first().filter(|_| self.finish_by.is_none());
        self.precedence.update(now, ingest, self.cache.take());
        let yields = self.precedence.holds();
        self.uploader().into_iter().for_each(|uploader| uploader.give_way(yields));
        let have_homes_changed =
            !self.homes.iter().map(|home| home.conn).eq(self.announced.iter().copied());
        if have_homes_changed {
            self.announce(false, net);
            for (home, selection) in self.homes.iter_mut().zip([Selection::ALL, Selection::BASE]) {
                home.filter.take_over(now, selection, undelivered, &self.cache);
            }
            if let Some(Recording { uploader, .. }) = &mut self.recording {
                uploader.set_homes(now, self.homes.iter().map(|home| &home.endpoint), net);
            }
        }
        if self.draining && !self.has_told_draining {
            self.announce(false, net);
        }
        if !yields {
            self.send_catalog(net);
        }
        let spare = self.precedence.spare_for_dials(now, self.homes.first());
        self.search.seek(now, &self.homes, self.epoch > 0, spare, net);
    }

    fn uploader(&mut self) -> Option<&mut Uploader> {
        Some(&mut self.recording.as_mut()?.uploader)
    }

    /// Brings the tracks that are sent into line with the uplink.
    fn select_tracks(&mut self, now: Time) {
        // A silent ingest says nothing of the uplink. The second home is about to take its place.
        if let Some(ingest) = self.homes.first().filter(|home| home.is_answering(now)) {
            self.tracks.update(now, &ingest.filter, &self.cache);
        }
        for home in &mut self.homes {
            home.filter.leave_out(now, self.tracks.left_out, &self.cache);
        }
    }

    /// Versions that were sent during an outage would pile up, and all arrive at once.
    fn publish_catalog(&mut self, now: Time, net: &mut dyn Net) {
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

    fn review_recording(&mut self, now: Time, net: &mut dyn Net) {
        let Some(recording) = &mut self.recording else { return };
        let ingest = self.homes.first().filter(|home| home.is_answering(now));
        if let Some(ingest) = ingest {
            recording.uploader.set_uplink(ingest.filter.trunk.capacity());
        }
        recording.decide_levels(now, ingest.map(|home| &home.filter.trunk), &self.tracks);
        recording.uploader.wake(now, net);
        let choked = recording.audition(now, &mut self.homes, self.cache.take());
        let congested = recording.congested_home(now, &self.homes);
        let stuck = recording.uploader.stuck_home(now).or(choked);
        if let Some(relay) = congested.or(stuck)
            && let Some(home) = self.homes.iter_mut().find(|home| home.endpoint.relay == relay)
            && self.search.has_choice()
        {
            home.told_to_leave(now);
            self.search.pass_over(now, relay);
        }
        recording.send_backlog(now, &mut self.homes);
        let (idle, take) = (self.tracks.idle_bandwidth(), self.cache.take());
        self.tracks.backpressure = recording.backpressure(now, idle, take, &self.watched);
    }

    fn announce(&mut self, ended: bool, net: &mut dyn Net) {
        self.announced = self.homes.iter().map(|home| home.conn).collect();
        let mut relays = self.homes.iter().map(|home| home.endpoint.relay);
        let (Some(ingest), second) = (relays.next(), relays.next()) else { return };
        self.epoch += 1;
        let (take, epoch, record) = (self.cache.take().clone(), self.epoch, self.record);
        let (replaces, draining) = (self.failed.take(), self.draining);
        self.has_told_draining = draining;
        let homes = Box::new(Homes {
            take,
            epoch,
            ingest,
            second,
            record,
            ended,
            replaces,
            camera: None,
            draining,
        });
        self.homes.iter().for_each(|home| net.send(home.conn, Message::Homes(homes.clone())));
        if !ended {
            self.is_denied = false;
            self.outputs.push(Output::Homes { ingest, second });
        }
    }

    fn on_home_event(&mut self, now: Time, index: usize, event: Event<'_>, net: &mut dyn Net) {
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
            Event::Message(Message::Watched { tracks, viewers }) => {
                self.tracks.popularity.viewers = viewers;
                self.watched = tracks.into_iter().collect();
                self.homes.iter_mut().for_each(|home| home.filter.watch(self.watched));
            }
            Event::Message(Message::Holds(holds)) => self.homes[index].filter.on_holds(holds),
            Event::Message(Message::Partitioned { partitioned }) => {
                self.homes[index].partitioned = partitioned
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

    /// One relay that is being upgraded, lacks a key or has a wrong clock turns no camera away, and
    /// no number of them ends a take that is running.
    fn on_refused(&mut self, now: Time, conn: ConnId, refusal: Refusal, net: &mut dyn Net) {
        // A relay may have heard of the later take first, as after an outage. It is told again on a new connection.
        if refusal.reason == Reason::Superseded && self.draining && self.recording.is_some() {
            net.close(conn);
            return self.handle(now, conn, Event::Closed, net);
        }
        let may_retry = refusal.retry_ms.is_some();
        if may_retry || matches!(refusal.reason, Reason::Version | Reason::Denied) {
            let stands = self.search.on_refused(now, conn, &refusal);
            if !stands || may_retry || self.epoch > 0 {
                if stands && !may_retry && !std::mem::replace(&mut self.is_denied, true) {
                    self.outputs.push(Output::Denied(refusal));
                }
                net.close(conn);
                return self.handle(now, conn, Event::Closed, net);
            }
        }
        self.outputs.push(Output::Refused(refusal));
        self.stop(net);
    }

    /// Hangs up now, and gives up whatever is unsaved.
    pub fn stop(&mut self, net: &mut dyn Net) {
        self.homes.drain(..).for_each(|home| net.close(home.conn));
        self.search.stop(net);
        if let Some(uploader) = self.uploader() {
            uploader.stop(net);
        }
        self.done = true;
    }
}

impl Machine for Camera {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        if let Some(uploader) = self.uploader().filter(|uploader| uploader.owns(conn)) {
            return uploader.handle(now, conn, event, net);
        }
        let home = self.homes.iter().position(|home| home.conn == conn);
        match (event, home) {
            _ if self.done => {}
            (event, None) if self.search.is_showing(conn) => self.search.on_shown(&event, net),
            (Event::Message(Message::Refused(refusal)), _) => {
                self.on_refused(now, conn, refusal, net)
            }
            (Event::Message(Message::Ticket { ticket, pass_on }), _) => {
                if let Some(uploader) = self.uploader() {
                    uploader.set_ticket(ticket.clone());
                }
                self.search.ticket = Some(ticket);
                if let Some(other) = self.homes.iter().find(|it| pass_on && it.conn != conn) {
                    self.search.show_ticket(&other.endpoint, net);
                }
            }
            (Event::Message(Message::Candidates { endpoints, .. }), _) => {
                self.search.on_candidates(now, conn, endpoints, net);
                self.review(now, net);
            }
            (event, Some(index)) => self.on_home_event(now, index, event, net),
            (event, None) => {
                if let Some(found) = self.search.handle(now, conn, &event, net) {
                    self.adopt(now, conn, found, net);
                }
                self.review(now, net);
            }
        }
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        if self.done {
            return;
        }
        let refusal = self.search.take_overdue_refusal(now);
        if let Some(refusal) = refusal.filter(|it| it.retry_ms.is_none() && self.epoch == 0) {
            self.outputs.push(Output::Refused(refusal));
            return self.stop(net);
        }
        if now >= self.review_at {
            self.select_tracks(now);
            self.review(now, net);
            self.publish_catalog(now, net);
            if now - params().idle_after > self.pushed_at {
                for home in &mut self.homes {
                    home.filter.trunk.do_without_base(now, home.conn, net);
                }
            }
            self.review_recording(now, net);
        }
        sharing::send(now, &mut self.homes, self.precedence.is_draining(), self.cache.take(), net);
        sharing::probe(now, &mut self.homes, self.cache.take(), net);
        let delivered = self.homes.first().is_some_and(Home::is_drained);
        let settled = self.uploader().is_none_or(|uploader| uploader.is_done());
        if settled && self.finish_by.is_some_and(|by| delivered || now >= by) {
            if self.last {
                self.announce(true, net);
            }
            self.stop(net);
        }
    }

    fn deadline(&self) -> Time {
        let trunks = self.homes.iter().map(|home| home.filter.trunk.deadline());
        if self.done { Time::NEVER } else { trunks.fold(self.review_at, Time::min) }
    }
}
