//! A viewer: an edge, a standby, and the playout that they feed.
//!
//! `assignments` gets it admitted and keeps it supplied with two relays. `failover` decides which of the
//! two to ask for media. Each is a `path`, and both feed one [`Playout`]. `migration` moves it to
//! a lighter relay. When both have failed, `rejoin` dials afresh and `scouts` picks among those found.

mod assignments;
mod failover;
mod migration;
pub mod params;
mod path;
mod rejoin;
mod room;
mod scouts;

use std::net::SocketAddr;

use panorelay_cc::{Meter, Restored};
use panorelay_proto::call::CallName;
use panorelay_proto::catalog::UplinkSummary;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::prefetch::{prefetch, prefetch_room};
use panorelay_proto::sphere::Gaze;
use panorelay_proto::take::Take;
use panorelay_proto::unit::Unit;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Datagram, Fragment, Limits, Media, Message, Reason, Refusal, Stop};

use self::assignments::Assignments;
use self::migration::PendingMigration;
use self::path::Path;
use self::room::Room;
pub use self::room::RoomEvent;
use crate::playout::{Delay, Picture, Playout, Settings};

/// How often it looks at the health of its paths, if nothing else wakes it.
const REVIEW_EVERY: TimeDelta = TimeDelta::ms(25);
/// Turn-to-sharp times are sent this often.
const TURNS_EVERY: TimeDelta = TimeDelta::ms(5000);
/// One packet seldom finishes more units than this.
const USUAL_OUTPUTS: usize = 6;

/// What a viewer is told when it starts.
#[derive(Clone)]
pub struct Config {
    /// Addresses of any relays of the cluster. With several, it starts even if some are dead.
    pub entries: Vec<SocketAddr>,
    /// How it finds a first relay, and another when both of its own have failed.
    pub discovery: Discovery,
    /// The call.
    pub call: CallName,
    /// What gives it the right to watch.
    pub token: String,
    /// The width and height of its viewport.
    pub fov_deg: [u8; 2],
    /// What its device can use.
    pub limits: Limits,
    /// The playout delay that its page asks for.
    pub delay: Delay,
    /// Whether it takes the picture. A guide's phone, which shares the camera's uplink, does not.
    pub video: bool,
    /// Whether it keeps a standby. Only tests of the judge go without.
    pub standby: bool,
    /// Should differ from viewer to viewer, so that they do not all retry at once.
    pub seed: u64,
}

/// How a viewer finds a relay that is alive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Discovery {
    /// It dials [`Config::entries`] in turn, many times a second.
    Dial,
    /// It first asks by [`Net::probe`], because browsers penalise handshakes that fail.
    Probe {
        /// Whether it must ask by HTTPS, which only relays with a certified name can answer.
        secure: bool,
    },
}

impl Config {
    /// A viewer with a view of 90 degrees each way and a standby.
    pub fn new(entries: Vec<SocketAddr>, call: CallName, token: String, seed: u64) -> Self {
        Self {
            entries,
            discovery: Discovery::Dial,
            call,
            token,
            fov_deg: [90, 90],
            limits: Limits::default(),
            delay: Delay::Auto,
            video: true,
            standby: true,
            seed,
        }
    }
}

/// What a viewer tells the program around it.
#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// It has been admitted, and assigned on this relay.
    Admitted(RelayId),
    /// Its media now comes from this relay.
    Moved(RelayId),
    /// This relay is now its standby.
    Standby(RelayId),
    /// It was not admitted. If the refusal has a time to retry, it tries again then.
    Refused(Refusal),
    /// It had been admitted, and a relay has now refused it.
    Dropped(Refusal),
    /// The call has no camera at the moment.
    Waiting,
    /// The camera has finished. A later take would still be shown.
    Ended,
    /// A take begins.
    Take(Take),
    /// What the camera's uplink carries, and what is left out. It may repeat.
    Uplink(UplinkSummary),
    /// A unit arrived whole, with a good checksum.
    Unit(Unit),
    /// A frame is shown now.
    Picture(Picture),
    /// Another participant has done something.
    Room(RoomEvent),
}

/// One watcher of one call.
pub struct Viewer {
    playout: Playout,
    wants_video: bool,
    room: Room,
    assignments: Assignments,
    /// The edge, then the standby, and for a moment scouts if both seem to have failed.
    paths: Vec<Path>,
    migrating: Option<PendingMigration>,
    /// Counts the times that it has turned to a relay.
    starts: u32,
    meter: Meter,
    /// When anything last came, on any connection.
    heard: Time,
    shown_at: Option<Time>,
    /// What it last said about the camera's absence, so that it does not repeat itself.
    notice: Option<Output>,
    turns_ms: Vec<u16>,
    turns_sent: Time,
    review_at: Time,
    outputs: Vec<Output>,
}

impl Viewer {
    /// A viewer that dials when first woken.
    pub fn new(now: Time, config: Config) -> Self {
        let Config { fov_deg, limits, delay, .. } = config;
        Self {
            playout: Playout::new(Settings { fov_deg, limits, delay }),
            wants_video: config.video,
            room: Room::new(config.seed),
            assignments: Assignments::new(now, config),
            paths: Vec::new(),
            migrating: None,
            starts: 0,
            meter: Meter::default(),
            heard: now,
            shown_at: None,
            notice: None,
            turns_ms: Vec::new(),
            turns_sent: now,
            review_at: now,
            outputs: Vec::new(),
        }
    }

    /// Takes a sample of the head. Its report leaves at the next wake, which is due at once.
    pub fn look(&mut self, now: Time, gaze: Gaze) {
        self.playout.look(now, gaze);
        self.paths.iter_mut().for_each(|path| path.on_look(now));
    }

    /// Notes that the viewport or the device's limits have changed. The next report says so.
    pub fn set_view(&mut self, fov_deg: [u8; 2], limits: Limits) {
        self.playout.set_view(fov_deg, limits);
    }

    /// Tells the relay where a fling or an animated move will end, so that it sends those tiles
    /// first. `None` withdraws that, as when a finger catches the view.
    pub fn expect_stop(&mut self, stop: Option<Stop>) {
        self.playout.expect_stop(stop);
    }

    /// Notes how long a turn took to become sharp, for the relay's metrics.
    pub fn turned(&mut self, sharp_after: TimeDelta) {
        if self.turns_ms.len() < Message::MAX_TURNS {
            self.turns_ms.push(sharp_after.as_ms().min(9999.0) as u16);
        }
    }

    /// Takes the answer to a [`Net::probe`]: endpoints, the answering relay's first, or none.
    pub fn on_probe_answer(&mut self, now: Time, probe: usize, endpoints: &[Endpoint]) {
        self.assignments.dialer.on_probe_answer(now, probe, endpoints);
    }

    /// The connections to its edge and to its standby, each once that relay has welcomed it.
    pub fn relays(&self) -> [Option<(ConnId, RelayId)>; 2] {
        [0, 1].map(|index| {
            let path = self.paths.get(index)?;
            path.welcomed.map(|_| (path.conn, path.relay))
        })
    }

    /// Whether its edge is answering.
    pub fn is_connected(&self, now: Time) -> bool {
        self.paths.first().is_some_and(|edge| edge.welcomed.is_some() && !edge.is_gone(now))
    }

    /// Closes its connections, for good.
    pub fn leave(&mut self, net: &mut dyn Net) {
        self.paths.drain(..).for_each(|path| net.close(path.conn));
        self.give_up_migration(net);
        self.assignments.dialer.shut(net);
        self.review_at = Time::NEVER;
    }

    /// The link's rate, as it sees it.
    pub fn rate(&self) -> Rate {
        self.meter.rate()
    }

    /// What has happened since this was last called.
    pub fn outputs(&mut self) -> impl Iterator<Item = Output> + '_ {
        self.outputs.drain(..)
    }

    fn has_left(&self) -> bool {
        self.review_at == Time::NEVER
    }

    fn frame_interval(&self) -> TimeDelta {
        self.playout.take().map_or(TimeDelta::ZERO, Take::frame_interval)
    }

    fn on_path_event(&mut self, now: Time, index: usize, event: Event<'_>, net: &mut dyn Net) {
        match event {
            Event::Opened => self.paths[index].on_opened(now),
            Event::Closed => self.lose(now, index, net),
            Event::Message(message) => self.on_message(now, index, message, net),
            Event::Datagram(Datagram::Media(media)) => self.on_media(now, index, &media, net),
            Event::Datagram(Datagram::Heartbeat(heartbeat)) => {
                self.assignments.on_rtt(now, now - heartbeat.answers);
                let path = &mut self.paths[index];
                path.on_heartbeat(now, heartbeat);
                // A former edge is reported as the standby only once it has shown that it is alive.
                let has_answered = path.demoted.take_if(|at| heartbeat.answers >= *at).is_some();
                if has_answered && index == 1 && !path.leaving {
                    self.outputs.extend(path.known_relay().map(Output::Standby));
                }
            }
            Event::Datagram(Datagram::Signal(signal)) => self.on_signal(signal),
            Event::Datagram(_) => {}
        }
    }

    fn on_message(&mut self, now: Time, index: usize, message: Message, net: &mut dyn Net) {
        let path = &mut self.paths[index];
        match message {
            Message::Welcome { relay } => self.on_welcome(now, index, relay),
            Message::Take(take) => {
                path.on_camera(now, true);
                // Without video, no picture will tell the program that the camera is back.
                if !self.wants_video && self.notice.take().is_some() && take.is_valid() {
                    self.outputs.push(Output::Take(take.clone()));
                }
                self.begin(take);
            }
            Message::Waiting | Message::Ended => {
                path.on_camera(now, false);
                if message == Message::Ended {
                    self.notify(Output::Ended);
                } else if self.paths.iter().all(|path| !path.has_camera) {
                    self.notify(Output::Waiting);
                }
            }
            Message::Uplink(summary) if index == 0 => self.outputs.push(Output::Uplink(summary)),
            Message::Leave => path.on_leave(now),
            Message::InterRegionDelay { ms } => path.on_inter_region_delay(ms),
            Message::Migrate(migration) => self.begin_migration(now, index, &migration, net),
            Message::Ticket { ticket } => self.assignments.ticket = Some(ticket),
            // Its ticket was no longer good, and it has been admitted afresh.
            Message::Assignment { endpoints, ticket, .. }
                if path.welcomed.is_none() && index == 0 =>
            {
                self.take_assignment(now, &endpoints, ticket, net);
            }
            Message::Assignment { endpoints, ticket, .. } => {
                self.assignments.ticket = Some(ticket);
                self.on_standby_assigned(now, endpoints, net);
            }
            Message::Room(update) => self.on_room_update(*update),
            Message::Refused(refusal) if refusal.reason == Reason::Removed => {
                self.on_refused(now, refusal, net);
            }
            Message::Refused(refusal) => {
                self.lose(now, index, net);
                if self.paths.is_empty() {
                    self.on_refused(now, refusal, net);
                }
            }
            _ => {}
        }
    }

    /// A relay has said which it is, and that may be another than was expected there.
    fn on_welcome(&mut self, now: Time, index: usize, relay: RelayId) {
        let path = &mut self.paths[index];
        path.on_welcome(now);
        let is_news = std::mem::replace(&mut path.relay, relay) != relay;
        match index {
            0 if is_news => self.outputs.push(Output::Moved(relay)),
            1 if is_news => self.outputs.push(Output::Standby(relay)),
            // A scout may now be worth asking.
            2.. => self.review_at = self.review_at.min(now),
            _ => {}
        }
    }

    fn on_media(&mut self, now: Time, index: usize, media: &Media<'_>, net: &mut dyn Net) {
        // Media may overtake the message that declares its take. Unacknowledged, it comes again.
        let take = self.playout.take().map(|take| take.id);
        let is_early = |fragment: &Fragment<'_>| Some(fragment.header.take) > take;
        if media.fragments.iter().any(is_early) {
            return;
        }
        let restored = self.paths[index].fec.on_media(media);
        let restored = restored.as_ref().and_then(Restored::media);
        let restored = restored.as_ref().map_or(&[][..], |media| &media.fragments);
        if restored.iter().any(is_early) {
            return;
        }
        self.paths[index].on_fragments(now, restored);
        self.meter.on_media(now, media);
        self.paths[index].on_media(now, media);
        if let [edge, standby, ..] = &mut self.paths[..]
            && !edge.has_started()
            && !standby.is_asked()
        {
            // The new edge's answer is queued behind this, or has overflowed.
            edge.heard = now;
        }
        for fragment in [restored, &media.fragments[..]].into_iter().flatten() {
            match self.playout.on_fragment(now, fragment) {
                Ok(unit) => self.outputs.extend(unit.map(Output::Unit)),
                Err(_) => return self.lose(now, index, net),
            }
        }
    }

    fn begin(&mut self, take: Take) {
        if take.is_valid() && self.playout.take().is_none_or(|current| current.id < take.id) {
            self.notice = None;
            self.outputs.push(Output::Take(take.clone()));
            self.playout.begin(take);
        }
    }

    fn notify(&mut self, notice: Output) {
        if self.notice != Some(Output::Ended) && self.notice.as_ref() != Some(&notice) {
            self.notice = Some(notice.clone());
            self.outputs.push(notice);
        }
    }

    fn send_turns(&mut self, now: Time, net: &mut dyn Net) {
        let due = !self.turns_ms.is_empty() && now - self.turns_sent >= TURNS_EVERY;
        if let Some(edge) = self.paths.first().filter(|_| due) {
            self.turns_sent = now;
            net.send(edge.conn, Message::Turns { sharp_ms: std::mem::take(&mut self.turns_ms) });
        }
    }
}

impl Machine for Viewer {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        self.heard = now;
        if let Some(index) = self.paths.iter().position(|path| path.conn == conn) {
            self.on_path_event(now, index, event, net);
        } else if self.migrating.as_ref().is_some_and(|it| it.path.conn == conn) {
            self.on_migration_event(now, event, net);
        } else if self.assignments.dialer.owns(conn) {
            self.on_dialer_event(now, conn, event, net);
        }
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        if self.has_left() {
            return;
        }
        self.review_at = now + REVIEW_EVERY;
        if let Some(picture) = self.playout.poll(now) {
            self.shown_at = Some(now);
            self.assignments.rejoining.on_picture();
            self.notice.take_if(|notice| *notice == Output::Waiting);
            self.outputs.push(Output::Picture(picture));
        }
        self.note_outage(now);
        self.migrate(now, net);
        self.choose_edge(now, net);
        self.keep_assignments(now, net);
        self.tend_room(now, net);
        self.send_turns(now, net);
        if let Some(edge) = self.paths.first() {
            self.playout.set_path(self.assignments.rtt(), edge.inter_region_delay);
        }
        let paths = self.paths.iter_mut().chain(self.migrating.as_mut().map(|it| &mut it.path));
        paths.for_each(|path| path.report(now, &self.playout, self.meter.rate(), net));
    }

    fn deadline(&self) -> Time {
        if self.has_left() {
            return Time::NEVER;
        }
        let own =
            self.review_at.min(self.playout.deadline()).min(self.assignments.dialer.deadline());
        let paths = self.paths.iter().chain(self.migrating.as_ref().map(|it| &it.path));
        paths.map(Path::deadline).fold(own, Time::min)
    }

    fn prefetch(&self) {
        prefetch(&self.paths[..]);
        prefetch_room(&self.outputs, USUAL_OUTPUTS);
        self.playout.prefetch();
        self.paths.first().into_iter().for_each(Path::prefetch);
    }
}

#[cfg(test)]
mod tests;
