//! A camera: it chooses its call's two homes, and sends them its units.
//!
//! The camera alone decides where a call lives, so relays never need to agree.
//! It sends the ingest every track that fits its uplink (`selector`), and the base to the second
//! home as well. When the ingest falls silent the two change endpoints, and a new second is sought
//! (`search`). A recorded frame is kept until both homes have it on disk (`uploader`), in memory and in
//! the `spool`. What is unsaved when a take ceases to be live goes behind the next (`earlier`).

mod acceptance;
mod allocator;
mod audience;
mod audition;
mod burst;
mod catalog;
mod catch_up;
mod demand;
mod earlier;
mod home;
mod homes;
mod interface;
mod lapses;
mod original;
pub mod params;
mod predecessor;
mod probe;
mod recording;
mod saving;
mod search;
mod selector;
mod sharing;
mod spool;
#[cfg(test)]
mod tests;
mod uplink;
mod uploader;
mod zones;

use std::sync::Arc;

use panorelay_proto::cache::Cache;
use panorelay_proto::catalog::{Budget, Catalog};
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{RecordMode, StreamId};
use panorelay_proto::room::Voice;
use panorelay_proto::unit::{Header, TakeId, Track, Tracks, Unit};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{
    Datagram, Message, MissedVoice, Reason, Refusal, SwitchCause, VoiceFilter,
};

pub use self::acceptance::Acceptance;
use self::audience::Audience;
use self::burst::Burst;
use self::earlier::EarlierTakes;
use self::home::{Home, Predecessor};
pub use self::interface::{Config, Output, Unsaved};
use self::params::params;
use self::recording::Recording;
use self::search::Search;
use self::selector::TrackSelector;
use self::sharing::Precedence;
pub use self::spool::{
    Disk, DiskFile, Filming, FrameInfo, MemoryDisk, MemorySpool, SpoolEvent, SpoolRequest,
    SpoolTakes, SpooledTake, TakeState,
};
pub use self::uploader::Uploader;

/// How far a camera's newest take has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Live,
    /// It has had its last frame, which is awaited until `by`.
    Ending {
        by: Time,
        ends_call: bool,
    },
    /// Viewers get no more of it.
    Over {
        ends_call: bool,
    },
}

impl Stage {
    fn is_over(self) -> bool {
        matches!(self, Self::Over { .. })
    }
}

/// The publisher of one call: of one live take at a time, and of what is unsaved of earlier ones.
pub struct Camera {
    stage: Stage,
    /// When its publisher's first take began. None in any later take.
    began: Option<Time>,
    /// When its stream was accepted, if this is that stream's first take.
    accepted: Option<Acceptance>,
    /// The stream that the newest take is made of.
    stream: Option<StreamId>,
    record: RecordMode,
    /// None unless the take is live and recorded.
    recording: Option<Recording>,
    earlier: EarlierTakes,
    tracks: TrackSelector,
    /// The recent units, from which a new home or a track that resumes gets its chains.
    cache: Cache,
    search: Search,
    /// The ingest, then the second.
    homes: Vec<Home>,
    predecessor: Option<Predecessor>,
    precedence: Precedence,
    /// The connections that were last told that they are the homes.
    announced: Vec<ConnId>,
    /// The home that has failed since they were last announced, and how.
    failed: Option<(RelayId, SwitchCause)>,
    /// How often the homes have changed.
    epoch: u32,
    /// What an ingest last reported of its viewers.
    audience: Audience,
    /// The tracks that any viewer is being sent.
    watched: Tracks,
    /// Each packet of voice comes from both homes, which send seconds of them again after an outage.
    voices: VoiceFilter,
    review_at: Time,
    /// When its newest take was begun, and when it was last given a frame of that.
    take_began: Time,
    pushed_at: Time,
    burst: Burst,
    /// Whether it has told of a denial since it last had homes.
    is_denied: bool,
    /// Whether it has hung up for want of anything to send, and whether it has for good.
    is_idle: bool,
    is_stopped: bool,
    outputs: Vec<Output>,
}

impl Camera {
    /// A camera that dials when first woken.
    pub fn new(now: Time, mut config: Config) -> Self {
        if config.record.is_on() {
            config.take = config.take.for_recording();
        }
        let recording = || Recording::new(Uploader::new(now, &config), config.record);
        Self {
            stage: Stage::Live,
            began: Some(now),
            accepted: None,
            stream: config.stream,
            record: config.record.for_relays(&config.take),
            recording: config.record.is_on().then(recording),
            earlier: EarlierTakes::default(),
            tracks: TrackSelector::new(now, &config.take, config.record),
            search: Search::new(now, &config),
            cache: Cache::new(config.take),
            homes: Vec::new(),
            predecessor: None,
            precedence: Precedence::default(),
            announced: Vec::new(),
            failed: None,
            epoch: 0,
            audience: Audience::default(),
            watched: Tracks::default(),
            voices: VoiceFilter::default(),
            review_at: now,
            take_began: now,
            pushed_at: Time::NEVER,
            burst: Burst::default(),
            is_denied: false,
            is_idle: false,
            is_stopped: false,
            outputs: Vec::new(),
        }
    }

    /// A camera whose take is never live. It only saves those that it is given to [`Self::resume`].
    pub fn for_earlier_takes(now: Time, config: Config) -> Self {
        let camera = Self::new(now, Config { record: RecordMode::Off, ..config });
        Self { stage: Stage::Over { ends_call: false }, is_idle: true, ..camera }
    }

    /// Goes on with a later take of the call. The last is saved behind it, and may still be given
    /// frames until [`Self::finish_earlier`].
    pub fn begin(&mut self, now: Time, config: Config, net: &mut dyn Net) {
        self.leave_call(now, false, net);
        self.hang_up(net);
        let Self { earlier, outputs, stream, cache, voices, .. } =
            std::mem::replace(self, Self::new(now, config));
        if let Some(Recording { uploader, .. }) = &mut self.recording {
            if uploader.stream() == stream {
                uploader.continue_take(cache.take().id);
                let last = earlier.uploaders.iter().find(|it| it.take() == cache.take().id);
                uploader.stream_clock = last.map(|it| it.stream_clock).unwrap_or_default();
            } else {
                uploader.follow_take(cache.take().id);
            }
        }
        (self.earlier, self.outputs, self.began) = (earlier, outputs, None);
        // Homes send a new take the latest voices again.
        self.voices = voices;
    }

    /// Passes on a voice from before this take, with the time at which it was said.
    fn on_missed_voice(&mut self, now: Time, missed: MissedVoice) {
        let age = TimeDelta::ms(missed.gap_ms.saturating_sub(missed.after_ms).into());
        // After a take of its own, its frames are as timely as they were, and few voices have been missed.
        let said_at = if self.began.is_some() { now - age } else { now };
        let voices = self.voices.new_voices(missed.signal);
        self.outputs.extend(voices.map(|voice| Output::Voice(said_at, voice)));
    }

    /// Passes on a voice that another publisher of its stream had heard at that time, unless it has heard it too.
    pub fn hear(&mut self, at: Time, voice: Voice) {
        if self.voices.admit(voice.from, voice.index) {
            self.outputs.push(Output::Voice(at, voice));
        }
    }

    /// Takes all the units of one frame. They leave at the next wake. A tile track that has no unit
    /// among them is left out until it has one again, which must then be a keyframe. The last may be
    /// of [`Track::ORIGINAL`].
    ///
    /// A frame of a take that is no longer live is only recorded.
    pub fn push(&mut self, now: Time, units: impl IntoIterator<Item = Arc<Unit>>) {
        let mut units = Vec::from_iter(units);
        let original = units.pop_if(|unit| unit.header.track == Track::ORIGINAL);
        let Some(Header { take, frame, captured, .. }) = units.first().map(|it| it.header) else {
            return;
        };
        if let Some(uploader) = self.uploaders_mut().find(|uploader| uploader.take() == take) {
            uploader.note_capture(frame, captured);
        }
        if self.stage.is_over() || take != self.cache.take().id {
            if let Some(uploader) = self.uploaders_mut().find(|uploader| uploader.take() == take) {
                units.iter().for_each(|unit| uploader.push(now, unit));
                uploader.decide_all();
            }
            return;
        }
        let gap = now - std::mem::replace(&mut self.pushed_at, now).min(now);
        self.burst.review(now, gap, self.cache.take().frame_interval());
        self.burst.on_frame(now, gap, self.cache.take().frame_interval());
        self.direct_tracks(now, self.cache.newest());
        let mut encoded = Tracks::default();
        for unit in units {
            if (2..self.cache.take().track_count()).contains(&unit.header.track.index()) {
                encoded.insert(unit.header.track);
            }
            for home in
                self.homes.iter_mut().chain(self.predecessor.as_mut().map(|it| &mut it.home))
            {
                home.offer(now, &unit);
            }
            if let Some(recording) = &mut self.recording {
                recording.uploader.push(now, &unit);
            }
            self.tracks.catalog.measure(&unit.header);
            self.cache.insert(unit);
        }
        self.tracks.original.on_frame(original.as_ref().map(|unit| &unit.header));
        if let Some(unit) = original.filter(|_| self.tracks.catalog.current.original.is_some()) {
            self.homes.iter_mut().for_each(|home| home.offer(now, &unit));
        }
        if self.tracks.on_encoded(encoded, &self.cache) {
            self.select_tracks(now);
        }
        if let Some(recording) = &mut self.recording {
            recording.is_cut_off |= self.burst.is_skipping();
            if recording.is_cut_off {
                recording.decide_levels(now, None, &self.tracks);
            }
        }
    }

    /// Takes the encoder's account of its tracks: their bitrates, errors and sizes. The camera
    /// fills in the version and the uplink, and tells the relays when enough has changed.
    pub fn describe(&mut self, encoded: &Catalog) {
        if encoded.is_valid_for(self.cache.take()) {
            self.tracks.catalog.describe(encoded);
        }
    }

    /// The number of its newest take.
    pub fn take(&self) -> TakeId {
        self.cache.take().id
    }

    /// How many viewers are being sent the most watched tile.
    pub fn viewers(&self) -> u32 {
        self.tracks.popularity.viewers.iter().copied().max().unwrap_or(0)
    }

    /// What the encoder should make, so that it encodes nothing that cannot be sent.
    pub fn budget(&self) -> Budget {
        self.tracks.budget()
    }

    /// Ends the take and the call, once all that was pushed has been delivered. Saving may take longer.
    pub fn finish(&mut self, now: Time) {
        self.end_take(now, true, now + params().rescue_timeout);
    }

    /// Finishes this take before a later one: viewers are not told that the call is over.
    pub fn hand_over(&mut self, now: Time) {
        self.end_take(now, false, now);
    }

    /// Uses another token whenever it next connects, as when the key of its own is being replaced.
    pub fn set_token(&mut self, token: String) {
        self.uploaders_mut().for_each(|uploader| uploader.set_token(token.clone()));
        self.search.set_token(token);
    }

    /// Whether it has a home that answers.
    pub fn is_heard(&self, now: Time) -> bool {
        self.homes.iter().any(|home| home.overdue(now) <= params().replace_timeout)
    }

    /// Whether viewers have nothing more to get of what was pushed.
    pub fn is_delivered(&self) -> bool {
        self.stage.is_over() || self.homes.first().is_some_and(Home::is_drained)
    }

    /// Whether it has finished or been refused, and has no more to do.
    pub fn is_done(&self) -> bool {
        self.is_idle || self.is_stopped
    }

    /// What has happened since this was last called.
    pub fn outputs(&mut self) -> impl Iterator<Item = Output> + use<> {
        let mut outputs = std::mem::take(&mut self.outputs);
        outputs.append(&mut self.earlier.outputs);
        self.uploaders_mut().for_each(|uploader| outputs.extend(uploader.outputs()));
        outputs.into_iter()
    }

    /// Hangs up now, and gives up the unsaved frames that are not in the spool.
    pub fn stop(&mut self, net: &mut dyn Net) {
        self.hang_up(net);
        self.uploaders_mut().for_each(|uploader| uploader.stop(net));
        self.is_stopped = true;
    }

    fn hang_up(&mut self, net: &mut dyn Net) {
        let predecessor = self.predecessor.take().map(|it| it.home);
        self.homes.drain(..).chain(predecessor).for_each(|home| net.close(home.conn));
        self.search.stop(net);
    }

    /// Has the take end. Until `stays_until` it still sends saved frames that are short of replicas.
    fn end_take(&mut self, now: Time, ends_call: bool, stays_until: Time) {
        if self.stage == Stage::Live {
            self.stage = Stage::Ending { by: now + params().finish_timeout, ends_call };
        }
        let take = self.cache.take().id;
        self.uploaders_mut().filter(|it| it.take() == take).for_each(|it| it.finish(stays_until));
    }

    /// Sends viewers no more of the take. Its recording goes on as that of an earlier take.
    fn leave_call(&mut self, now: Time, ends_call: bool, net: &mut dyn Net) {
        self.stage = Stage::Over { ends_call };
        self.announce(None, net);
        self.direct_tracks(now, None);
        self.homes.iter_mut().for_each(|home| home.filter.trunk.is_backlog_urgent = false);
        if let Some(Recording { uploader, .. }) = self.recording.take() {
            self.earlier.add(now, uploader, net);
        }
    }

    /// Brings the tracks that are sent into line with the uplink.
    fn select_tracks(&mut self, now: Time) {
        if self.stage.is_over() {
            return;
        }
        // A silent ingest says nothing of the uplink. The second home is about to take its place.
        if let Some(ingest) = self.homes.first().filter(|home| home.is_answering(now)) {
            self.tracks.update(now, &ingest.filter, &self.cache);
        }
        for home in &mut self.homes {
            home.filter.leave_out(now, self.tracks.left_out, &self.cache);
        }
    }

    /// Whether its live take has paused, or is slow to begin while earlier ones wait.
    fn lacks_frames(&self, now: Time) -> bool {
        let is_awaited = self.pushed_at == Time::NEVER && !self.earlier.uploaders.is_empty();
        now - params().idle_after > if is_awaited { self.take_began } else { self.pushed_at }
    }

    /// Measures the paths to the homes and watches their health, when no live unit does that.
    fn do_without_base(&mut self, now: Time, net: &mut dyn Net) {
        let is_ending = matches!(self.stage, Stage::Ending { .. });
        let needs_homes = !is_ending && self.uploaders().any(Uploader::is_waiting);
        for home in &mut self.homes {
            home.filter.trunk.do_without_base(now, home.conn, net);
            if needs_homes {
                home.ping(now, net);
            }
        }
    }

    /// One relay that is being upgraded, lacks a key or has a wrong clock turns no camera away, and
    /// no number of them ends a take that is running.
    fn on_refused(&mut self, now: Time, conn: ConnId, refusal: Refusal, net: &mut dyn Net) {
        let may_retry = refusal.retry_ms.is_some();
        if may_retry || matches!(refusal.reason, Reason::Version | Reason::Denied) {
            let stands = self.search.on_refused(now, conn, &refusal);
            if !stands || may_retry || self.epoch > 0 {
                let is_lasting = !may_retry || refusal.reason == Reason::Full;
                if stands && is_lasting && !std::mem::replace(&mut self.is_denied, true) {
                    self.outputs.push(Output::Denied(refusal));
                }
                net.close(conn);
                return self.handle(now, conn, Event::Closed, net);
            }
        }
        self.on_final_refusal(now, refusal, net);
    }

    /// Notes that its take was filmed so much earlier than it is sent, which orders it among the call's others.
    pub fn backdate(&mut self, age: TimeDelta) {
        self.recording.iter_mut().for_each(|it| it.uploader.backdate(age));
    }

    /// Notes that its take is the first of a stream that was accepted then.
    pub fn note_accepted(&mut self, acceptance: Acceptance) {
        self.accepted = Some(acceptance);
    }

    /// A take that may not be live is still saved, unless its stream was accepted after the call's end.
    /// If that is refused too, it stays in the spool.
    fn on_final_refusal(&mut self, now: Time, refusal: Refusal, net: &mut dyn Net) {
        let was_over = self.stage.is_over();
        // A mistyped token should leave no recording of a second behind.
        let is_false_start = self.began.is_some_and(|began| now - began < params().attempt_memory)
            && !matches!(refusal.reason, Reason::Superseded | Reason::Ended);
        let frames = self.cache.newest().unwrap_or(0);
        let length = self.cache.take().frame_interval() * f64::from(frames);
        let ended_ago = refusal.ended_ago_ms.map(|ago_ms| TimeDelta::ms(ago_ms.into()));
        let is_too_late = (self.accepted.as_ref().zip(ended_ago))
            .is_some_and(|(accepted, ago)| accepted.is_after_end(now, ago, length));
        let take = self.cache.take().id;
        let own = self.uploaders_mut().find(|it| it.take() == take && !it.has_held_any());
        if let Some(uploader) = own.filter(|_| is_too_late || is_false_start && !was_over) {
            uploader.abandon();
            self.outputs.extend(self.stream.filter(|_| is_too_late).map(Output::TooLate));
        }
        self.hang_up(net);
        self.leave_call(now, false, net);
        // These two only keep a take from being live, which is no news once it is over.
        if !was_over || !matches!(refusal.reason, Reason::Superseded | Reason::Ended) {
            self.outputs.push(Output::Refused(refusal));
            if was_over {
                self.stop(net);
            }
        }
        self.is_idle = self.earlier.uploaders.is_empty();
    }
}

impl Machine for Camera {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        if self.uploaders().any(|uploader| uploader.owns(conn)) {
            return self.on_recorder_event(now, conn, event, net);
        }
        if let Some(old) = self.predecessor.as_mut().filter(|it| it.home.conn == conn) {
            if let Event::Datagram(Datagram::Feedback(feedback)) = event {
                old.home.on_feedback(now, &feedback, &self.cache);
            }
            return;
        }
        let home = self.homes.iter().position(|home| home.conn == conn);
        match (event, home) {
            _ if self.is_done() => {}
            (event, None) if self.search.is_showing(conn) => self.search.on_shown(&event, net),
            (event, None) if self.search.is_vetting(conn) => {
                self.search.on_vetted(now, conn, event, net)
            }
            (Event::Message(Message::Refused(refusal)), _) => {
                self.on_refused(now, conn, refusal, net)
            }
            (Event::Message(Message::Ticket { ticket, pass_on }), _) => {
                if let Some(recording) = &mut self.recording {
                    recording.uploader.set_ticket(ticket.clone());
                }
                self.search.ticket = Some(ticket);
                if let Some(other) = self.homes.iter().find(|it| pass_on && it.conn != conn) {
                    self.search.show_ticket(&other.endpoint, net);
                }
            }
            (Event::Message(Message::Ping), Some(_)) => net.send(conn, Message::Pong),
            // A relay that has just started may know only itself, and the homes then know better.
            (Event::Message(Message::Candidates { endpoints, .. }), None)
                if self.homes.iter().any(|home| home.is_healthy(now))
                    && self.homes.iter().all(|home| !endpoints.contains(&home.endpoint)) => {}
            (Event::Message(Message::Candidates { endpoints, zones }), _) => {
                self.search.on_candidates(now, conn, (endpoints, zones), net);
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
        if self.is_done() {
            return;
        }
        let refusal = self.search.take_overdue_refusal(now);
        if let Some(refusal) = refusal.filter(|it| it.retry_ms.is_none() && self.epoch == 0) {
            return self.on_final_refusal(now, refusal, net);
        }
        if now >= self.review_at {
            self.burst.review(
                now,
                now - self.pushed_at.min(now),
                self.cache.take().frame_interval(),
            );
            self.direct_tracks(now, self.cache.newest());
            self.select_tracks(now);
            self.review(now, net);
            self.publish_catalog(now, net);
            if self.stage.is_over() || self.lacks_frames(now) {
                self.do_without_base(now, net);
            }
            self.review_recordings(now, net);
        }
        if let Some(Predecessor { home, .. }) = &mut self.predecessor {
            home.filter.trunk.wake(now, home.conn, net);
        }
        sharing::send(now, &mut self.homes, &mut self.precedence, self.cache.take(), net);
        sharing::probe(now, &mut self.homes, self.cache.take(), net);
        if let Stage::Ending { by, ends_call } = self.stage {
            let is_saved = self.recording.as_ref().is_none_or(|it| it.uploader.is_done());
            if now >= by || is_saved && self.is_delivered() {
                self.leave_call(now, ends_call, net);
            }
        }
        if self.stage.is_over() && self.earlier.uploaders.is_empty() {
            self.hang_up(net);
            self.is_idle = true;
        }
    }

    fn deadline(&self) -> Time {
        let homes = self.homes.iter().chain(self.predecessor.as_ref().map(|it| &it.home));
        let trunks = homes.map(|home| home.filter.trunk.deadline());
        if self.is_done() { Time::NEVER } else { trunks.fold(self.review_at, Time::min) }
    }
}
