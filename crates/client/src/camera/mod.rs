//! A camera: it chooses its call's two homes, and sends them its units.
//!
//! The camera is the one party that decides where a call lives, so relays never need to agree.
//! It sends every track to the ingest and the base to the second home as well. When the ingest
//! falls silent the two change places, and a new second is sought.

mod allocator;
mod catalog;
mod home;
pub mod params;
mod saving;
mod search;
mod tracks;
mod uplink;
mod uploader;

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use panorelay_cc::outlet::Selection;
use panorelay_proto::cache::Cache;
use panorelay_proto::call::{CallName, Homes};
use panorelay_proto::catalog::{Catalog, UplinkSummary};
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::quantity::{Time, TimeDelta};
use panorelay_proto::recording::RecordMode;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Level, Tracks, Unit};
use panorelay_proto::wire::{Datagram, Message, Reason, Refusal};

use self::catalog::CatalogWriter;
use self::home::Home;
use self::params::params;
use self::search::{Found, Search};
use self::uplink::{Bandwidth, Popularity};
pub use self::uploader::{MAX_UNSAVED, Uploader};

/// How often it looks at the health of its homes.
const REVIEW_EVERY: TimeDelta = TimeDelta::ms(20);
/// The second home's trunk counts on at least this share of the uplink, as the ingest's measures it,
/// and on no more than all of it.
const SECOND_SHARE: f64 = 0.5;
/// After an outage this long, it is quicker to start from the newest frame than to catch up.
const LONG_OUTAGE: TimeDelta = TimeDelta::ms(400);
/// An ingest that is draining is kept this long, while the second pulls every track's chain from it
/// and says that it holds them.
const INGEST_NOTICE: TimeDelta = TimeDelta::ms(600);
/// At the end of a take, what is undelivered by now is abandoned, unless it is being recorded.
const FINISH_WAIT: TimeDelta = TimeDelta::ms(3000);
/// At the end of a call it stays this long, if need be, to send saved frames that are short of copies.
const RESCUE_WAIT: TimeDelta = TimeDelta::ms(8000);

/// What a camera is told when it starts.
#[derive(Clone)]
pub struct Config {
    /// Addresses of any relays of the cluster. With several, it starts even if some are dead.
    pub entries: Vec<SocketAddr>,
    /// The call.
    pub call: CallName,
    /// What gives it the right to publish.
    pub token: String,
    /// What it will send. The take's number must exceed that of the call's earlier takes.
    pub take: Take,
    /// Whether the take is to be recorded, and at which level.
    pub record: RecordMode,
}

/// What a camera tells the program around it.
#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// Its homes are now these.
    Homes {
        /// The one that gets every track.
        ingest: RelayId,
        /// The other: the recorder, if the take is recorded.
        second: Option<RelayId>,
    },
    /// What the uplink carries, or what is left out, has changed.
    Uplink(UplinkSummary),
    /// Two relays have synced this frame and all that is needed to decode it.
    Saved {
        /// The frame.
        frame: Frame,
        /// The level of its tiles; none if the uplink carried only the base and the sound.
        level: Option<Level>,
        /// The relays.
        holders: [RelayId; 2],
    },
    /// These frames were dropped unsaved, because the camera could keep no more.
    GaveUp(Range<Frame>),
    /// A home will not save frames at present. The call goes on, and they are kept for later.
    NotSaving {
        /// Which.
        relay: RelayId,
        /// Its reason, for people.
        why: String,
    },
    /// The cluster will not have it. It has stopped.
    Refused(Refusal),
}

/// One take's publisher.
pub struct Camera {
    /// None unless the take is recorded.
    uploader: Option<Uploader>,
    record: RecordMode,
    /// Since when units of the recording have been waiting to be sent again.
    backlog_since: Option<Time>,
    /// Whether tiles are making way for saved frames that are short of replicas.
    rescuing: bool,
    bandwidth: Bandwidth,
    popularity: Popularity,
    /// The tile tracks that the encoder is making.
    encoded: Tracks,
    /// The tile tracks that make way for the recording, whether or not they would fit.
    spared: Tracks,
    /// The tile tracks that are not being sent, for whatever reason.
    left_out: Tracks,
    /// By track, until when the encoder is asked not to make it.
    vetoed_until: Vec<Time>,
    /// From which a new home gets the chains that it lacks.
    cache: Cache,
    catalog: CatalogWriter,
    search: Search,
    /// The ingest, then the second.
    homes: Vec<Home>,
    /// The connections that were last told they are the homes, and how often that has changed.
    announced: Vec<ConnId>,
    epoch: u32,
    watched: Tracks,
    review_at: Time,
    finish_by: Option<Time>,
    /// Whether the call ends with this take.
    last: bool,
    done: bool,
    outputs: Vec<Output>,
}

impl Camera {
    /// A camera that dials when first woken.
    pub fn new(now: Time, config: Config) -> Self {
        let Config { call, token, take, .. } = config.clone();
        Self {
            uploader: config
                .record
                .is_on()
                .then(|| Uploader::new(now, call, token, take, config.record)),
            record: config.record,
            backlog_since: None,
            rescuing: false,
            bandwidth: Bandwidth::new(now),
            popularity: Popularity::new(now, config.take.layout),
            encoded: Tracks::default(),
            spared: Tracks::default(),
            left_out: Tracks::default(),
            vetoed_until: vec![now; config.take.track_count()],
            search: Search::new(now, &config),
            catalog: CatalogWriter::new(now, &config.take),
            cache: Cache::new(config.take),
            homes: Vec::new(),
            announced: Vec::new(),
            epoch: 0,
            watched: Tracks::default(),
            review_at: now,
            finish_by: None,
            last: true,
            done: false,
            outputs: Vec::new(),
        }
    }

    /// Takes all the units of one frame. They leave at the next wake. A tile track that has no unit
    /// among them is left out until it has one again, which must then be a keyframe.
    pub fn push(&mut self, now: Time, units: impl IntoIterator<Item = Arc<Unit>>) {
        let mut encoded = Tracks::default();
        for unit in units {
            if (2..self.cache.take().track_count()).contains(&unit.header.track.index()) {
                encoded.insert(unit.header.track);
            }
            self.homes.iter_mut().for_each(|home| home.offer(now, &unit));
            self.uploader.iter_mut().for_each(|uploader| uploader.push(now, &unit));
            self.catalog.measure(&unit.header);
            self.cache.insert(unit);
        }
        self.on_encoded(now, encoded);
    }

    /// Takes the encoder's account of its tracks: their bitrates, errors and sizes. The camera
    /// fills in the version and the uplink, and tells the relays when enough has changed.
    pub fn describe(&mut self, encoded: &Catalog) {
        if encoded.is_valid_for(self.cache.take()) {
            self.catalog.describe(encoded);
        }
    }

    /// The catalog that the relays were last sent.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog.published
    }

    /// Ends the take, once all that was pushed has been delivered, and saved or given up.
    pub fn finish(&mut self, now: Time) {
        self.finish_by.get_or_insert(now + FINISH_WAIT);
        let stays_until = if self.last { now + RESCUE_WAIT } else { now };
        self.uploader.iter_mut().for_each(|uploader| uploader.finish(stays_until));
    }

    /// The same, before a later take: viewers are not told that the call is over.
    pub fn hand_over(&mut self, now: Time) {
        self.last = false;
        self.finish(now);
    }

    /// Whether it has finished or been refused, and has no more to do.
    pub fn is_done(&self) -> bool {
        self.done
    }

    /// What has happened since this was last called.
    pub fn outputs(&mut self) -> impl Iterator<Item = Output> + '_ {
        self.outputs.drain(..).chain(self.uploader.iter_mut().flat_map(Uploader::outputs))
    }

    /// Takes on a relay that has agreed to be a home, in place of one that has failed. One that is
    /// `alone` is better only than one that is silent.
    fn adopt(&mut self, now: Time, conn: ConnId, found: Found, net: &mut dyn Net) {
        let Found { place, alone } = found;
        let same = self.homes.iter().position(|home| home.place.relay == place.relay);
        let is_kept = |home: &Home| if alone { home.is_there(now) } else { home.is_sound(now) };
        let spent = |&index: &usize| !self.homes.get(index).is_some_and(is_kept);
        let free = (self.homes.len() < 2).then_some(self.homes.len());
        let Some(index) = same.or(free).or([1, 0].into_iter().find(spent)).filter(spent) else {
            return net.close(conn);
        };
        self.uploader.iter_mut().for_each(|uploader| uploader.redial(now, place.relay, net));
        // A second path starts at the rate last measured on the first.
        let measured = self.homes.first().map(|home| home.filter.trunk.rate());
        let guess = self.cache.take().full_rate() * params().first_guess;
        let mut home = Home::new(now, conn, place, measured.unwrap_or(guess));
        if measured.is_none() {
            home.filter.trunk.feel_its_way();
        }
        home.filter.watch(self.watched);
        home.filter.leave_out(now, self.left_out, &self.cache);
        home.alone = alone;
        match self.homes.get_mut(index) {
            Some(old) => net.close(std::mem::replace(old, home).conn),
            None => self.homes.push(home),
        }
    }

    /// Makes the best home the ingest, lets go of a useless second, and tells them of any change.
    fn review(&mut self, now: Time, net: &mut dyn Net) {
        self.review_at = now + REVIEW_EVERY;
        if let [ingest, second] = &mut self.homes[..] {
            let uplink = ingest.filter.trunk.rate();
            second.filter.trunk.assume(uplink * SECOND_SHARE..=uplink);
            if second.outranks(now, ingest) {
                second.filter.trunk.assume(uplink..=uplink);
                std::mem::swap(ingest, second);
            }
            if !ingest.is_silent(now) && second.is_spent(now) {
                net.close(second.conn);
                self.homes.pop();
            }
        }
        let have_homes_changed =
            !self.homes.iter().map(|home| home.conn).eq(self.announced.iter().copied());
        if have_homes_changed {
            self.announce(false, net);
            for (home, selection) in self.homes.iter_mut().zip([Selection::ALL, Selection::BASE]) {
                home.filter.select(now, selection, &self.cache);
            }
            if let Some(uploader) = &mut self.uploader {
                uploader.set_homes(now, self.homes.iter().map(|home| &home.place), net);
            }
        }
        let is_new_version = self.catalog.publish(now);
        if is_new_version || (have_homes_changed && self.catalog().version > 0) {
            for home in &self.homes {
                net.send(home.conn, Message::Catalog(Box::new(self.catalog().clone())));
            }
        }
        self.outputs.extend(self.catalog.report(now).map(Output::Uplink));
        self.search.seek(now, &self.homes, self.epoch > 0, net);
    }

    fn announce(&mut self, ended: bool, net: &mut dyn Net) {
        self.announced = self.homes.iter().map(|home| home.conn).collect();
        let mut relays = self.homes.iter().map(|home| home.place.relay);
        let (Some(ingest), second) = (relays.next(), relays.next()) else { return };
        self.epoch += 1;
        let (take, epoch, record) = (self.cache.take().clone(), self.epoch, self.record);
        let homes = Box::new(Homes { take, epoch, ingest, second, record, ended });
        self.homes.iter().for_each(|home| net.send(home.conn, Message::Homes(homes.clone())));
        if !ended {
            self.outputs.push(Output::Homes { ingest, second });
        }
    }

    fn on_home_event(&mut self, now: Time, index: usize, event: Event<'_>, net: &mut dyn Net) {
        match event {
            Event::Datagram(Datagram::Feedback(arrivals)) => {
                if self.homes[index].overdue(now) > LONG_OUTAGE {
                    self.homes[index].filter.resume(now, &self.cache);
                }
                // If all were silent, the fault was ours, and the others get a fresh chance.
                if self.homes.iter().all(|home| home.is_silent(now)) {
                    self.homes.iter_mut().for_each(|home| home.forgive(now));
                }
                self.homes[index].on_arrivals(now, &arrivals);
            }
            Event::Message(Message::Watched { tracks, viewers }) => {
                self.popularity.viewers = viewers;
                self.watched = tracks.into_iter().collect();
                self.homes.iter_mut().for_each(|home| home.filter.watch(self.watched));
            }
            Event::Message(Message::Holds(holds)) => self.homes[index].filter.on_holds(holds),
            Event::Message(Message::Alone { alone }) => self.homes[index].alone = alone,
            Event::Message(Message::Leave) => {
                self.homes[index].told_to_leave(now);
                if index == 0 {
                    self.homes[index].kept_until = now + INGEST_NOTICE;
                }
                self.review(now, net);
            }
            Event::Closed => {
                self.search.pass_over(now, self.homes.remove(index).place.relay);
                self.review(now, net);
            }
            Event::Opened | Event::Message(_) | Event::Datagram(_) => {}
        }
    }

    fn stop(&mut self, net: &mut dyn Net) {
        self.homes.drain(..).for_each(|home| net.close(home.conn));
        self.search.stop(net);
        self.uploader.iter_mut().for_each(|uploader| uploader.stop(net));
        self.done = true;
    }
}

impl Machine for Camera {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        if let Some(uploader) = self.uploader.as_mut().filter(|uploader| uploader.owns(conn)) {
            return uploader.handle(now, conn, event, net);
        }
        let home = self.homes.iter().position(|home| home.conn == conn);
        match (event, home) {
            _ if self.done => {}
            // One relay that is being upgraded or lacks a key does not end a take that is running.
            (Event::Message(Message::Refused(refusal)), _)
                if self.epoch > 0 && matches!(refusal.reason, Reason::Version | Reason::Denied) =>
            {
                net.close(conn);
                self.handle(now, conn, Event::Closed, net);
            }
            (Event::Message(Message::Refused(refusal)), _) => {
                self.outputs.push(Output::Refused(refusal));
                self.stop(net);
            }
            (Event::Message(Message::Ticket { ticket }), _) => {
                self.uploader.iter_mut().for_each(|uploader| uploader.set_ticket(ticket.clone()));
                self.search.ticket = Some(ticket);
            }
            (Event::Message(Message::Candidates { places }), _) => {
                self.search.on_candidates(now, conn, places, net);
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
        if now >= self.review_at {
            self.fit_tracks(now);
            self.review(now, net);
            self.tend_recording(now, net);
        }
        // The second carries only the base, which should not queue behind the tiles.
        for home in self.homes.iter_mut().rev().filter(|it| it.filter.trunk.deadline() <= now) {
            home.filter.trunk.wake(now, home.conn, net);
        }
        let delivered = self.homes.first().is_some_and(Home::has_everything);
        let settled = self.uploader.as_ref().is_none_or(Uploader::is_done);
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
