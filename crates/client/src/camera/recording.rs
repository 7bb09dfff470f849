//! How a recording shares the camera's uplink: the level of each frame, and what is sent again.

use std::collections::BTreeSet;

use panorelay_cc::trunk::{Priority, TrunkSender};
use panorelay_proto::backoff::Backoff;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::RecordMode;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Header, Level, Track, Tracks};
use panorelay_proto::units::{Rate, Time};

use super::audition::Audition;
use super::catch_up::CatchUp;
use super::home::Home;
use super::params::params;
use super::selector::{Backpressure, TrackSelector};
use super::uploader::Uploader;

pub(super) struct Recording {
    pub uploader: Uploader,
    mode: RecordMode,
    /// Since when units that are being sent again have been waiting for the uplink.
    backlog_since: Option<Time>,
    /// Whether tiles are making way for saved frames that are short of replicas.
    is_rescuing: bool,
    catch_up: CatchUp,
    audition: Audition,
    /// A home whose path alone is congested, and since when.
    suspect: Option<(RelayId, Time)>,
    /// Spaces the replacements of such homes.
    moves: Backoff,
    /// When the paths to all homes last lost many packets.
    lossy_at: Time,
    ingest: Option<ConnId>,
    /// When a home was last late with its feedback or missing, or the ingest changed.
    unanswered_at: Time,
    /// Whether frames do not reach the ingest at present. They then do not wait for it, since only a
    /// frame whose level is decided can be spooled.
    pub is_cut_off: bool,
}

impl Recording {
    pub fn new(uploader: Uploader, mode: RecordMode) -> Self {
        Self {
            uploader,
            mode,
            backlog_since: None,
            is_rescuing: false,
            catch_up: CatchUp::default(),
            audition: Audition::new(),
            suspect: None,
            moves: Backoff::new(params().congestion_memory, params().max_move_backoff),
            lossy_at: Time(0),
            ingest: None,
            unanswered_at: Time(0),
            is_cut_off: false,
        }
    }

    /// Gives each frame the best level that the uplink has carried whole. That is decided only once
    /// the ingest has acknowledged the frame, since a level that is dropped loses its queued units.
    /// `ingest` is none while the ingest does not answer.
    pub fn decide_levels(
        &mut self,
        now: Time,
        ingest: Option<&TrunkSender>,
        tracks: &TrackSelector,
    ) {
        let catalog = &tracks.catalog.current;
        self.is_cut_off &= ingest.is_none();
        while let Some((frame, pushed)) = self.uploader.oldest_undecided() {
            let is_whole = |level: &Level| {
                catalog.level(*level).all(|info| info.is_sent() && info.frames.start <= frame)
            };
            let best = Level::ALL.into_iter().rfind(is_whole);
            self.catch_up.on_level(best);
            let is_recorded = |track: Track| track.tile().is_none_or(|it| Some(it.1) == best);
            let is_delivered = ingest.is_some_and(|trunk| {
                trunk.oldest_undelivered(is_recorded).is_none_or(|oldest| oldest > frame)
            });
            if is_delivered {
                self.uploader.decide(best);
                self.audition.on_level(now, best);
            } else if self.is_cut_off || now - pushed >= params().decide_within {
                self.is_cut_off = ingest.is_none();
                // The frame will have to be sent again, in what the live tracks leave.
                let idle = tracks.idle_bandwidth();
                let affordable = idle.map_or(Rate::UNLIMITED, |it| it * params().catch_up_ratio);
                let is_affordable = |level: &Level| {
                    catalog.level(*level).map(|info| info.bitrate).sum::<Rate>() <= affordable
                };
                let mut whole = Level::ALL.into_iter().filter(is_whole);
                self.uploader.decide(whole.clone().rfind(is_affordable).or(whole.next()));
            } else {
                return;
            }
        }
    }

    /// A home to whose path alone it is due that saving has stopped.
    pub fn congested_home(&mut self, now: Time, homes: &[Home]) -> Option<RelayId> {
        // On a lossy uplink any recorder misses a heartbeat now and then.
        if !homes.iter().any(Home::is_sound) {
            self.lossy_at = now;
        } else if now - self.lossy_at > params().congestion_memory
            && let Some(relay) = self.uploader.faltering_home(now)
        {
            return Some(relay);
        }
        let is_suspect = |home: &Home, other: &Home| {
            home.is_congested_alone(now, other)
                || (home.is_starved && other.is_sound())
                || home.is_faint_alone(now, other)
        };
        let suspect = match homes {
            [home, other] | [other, home] if is_suspect(home, other) => Some(home.endpoint.relay),
            _ => None,
        };
        self.suspect.take_if(|(relay, _)| Some(*relay) != suspect);
        let &mut (relay, since) = self.suspect.get_or_insert((suspect?, now));
        // When the uplink falls, the other home may be a little later to say so.
        let is_due = now - since > params().overflow_memory
            && self.uploader.pause(now) > params().urgent_pause
            && self.moves.allows(now, params().holdup_memory);
        is_due.then_some(relay)
    }

    /// Has the homes change places, if the second might take in more of the recording. Returns
    /// an ingest that would hold saving up as the second home too.
    pub fn audition(&mut self, now: Time, homes: &mut [Home], take: &Take) -> Option<RelayId> {
        // A new ingest is not to blame for what the last one has held up.
        let ingest = homes.first().map(|home| home.conn);
        let is_new = std::mem::replace(&mut self.ingest, ingest) != ingest;
        if is_new || homes.len() < 2 || !homes.iter().all(|home| home.is_answering(now)) {
            self.unanswered_at = now;
        }
        let span = params().holdup_timeout;
        // What an outage or a rescue has held up says nothing of the ingest.
        let [ingest, second] = homes else { return None };
        if now - self.unanswered_at < span * 2.0 || self.is_rescuing {
            return None;
        }
        self.audition.on_pace(now, self.uploader.lag(now) < span * 0.75);
        // On a thin uplink a change of ingest could hold up the base.
        let is_thin = ingest.is_thin(take);
        // A path that carries most of the recording is only behind, and a move would add a rescue.
        let is_choked = ingest.filter.trunk.rate() < take.level_rates[Level::Top.index()] * 0.5;
        let is_due = match self.mode {
            // Losses on the way to the other home too explain a low level, and a change is then most harmful.
            RecordMode::Fit if second.filter.trunk.is_lossy() => false,
            RecordMode::Fit => !is_thin && self.audition.is_due_for_level(now),
            _ => {
                is_choked
                    && self.uploader.is_starved(now, span)
                    && self.audition.is_due_for_stall(is_thin, || self.uploader.may_guess(now))
            }
        };
        if is_due {
            ingest.steps_aside_until = now + params().review_interval * 2.0;
        }
        (is_due && self.mode == RecordMode::Top).then_some(ingest.endpoint.relay)
    }

    /// Queues what the recorders lack, behind all that is live unless saving has stopped for want of it.
    /// `homes` has the ingest first.
    pub fn send_backlog(&mut self, now: Time, homes: &mut [Home]) {
        let Some(ingest) = homes.first_mut().map(|home| &mut home.filter.trunk) else { return };
        // Newer frames cannot be saved before those that their chains need, which tiles would starve.
        // If that has not helped soon, it is not the uplink that saving waits for.
        let is_urgent = (params().urgent_pause..params().stuck_timeout)
            .contains(&self.uploader.pause(now))
            && self.uploader.awaits_ingest();
        ingest.is_backlog_urgent = is_urgent;
        queue_backlog(now, &mut self.uploader, homes);
        let is_waiting = homes[0].filter.trunk.waiting(Priority::Backlog) > 0;
        self.backlog_since = is_waiting.then(|| self.backlog_since.unwrap_or(now));
    }

    /// Tiles that are not `watched` pause while saved frames that are short of replicas would take
    /// long to send in the `idle` bandwidth, or while saving catches up.
    pub fn backpressure(
        &mut self,
        now: Time,
        idle: Rate,
        take: &Take,
        watched: &Tracks,
    ) -> Backpressure {
        let bearable = if self.is_rescuing { 0 } else { idle.bytes_in(params().rescue_within) };
        self.is_rescuing = self.uploader.rescue_bytes() > bearable;
        let is_late = self.uploader.is_rescue_late();
        self.catch_up.update(now, self.uploader.lag(now), self.backlog_since);
        let levels: &[Level] = match self.mode {
            _ if !self.is_rescuing && !is_late => self.catch_up.levels(self.mode),
            RecordMode::Fit => &[Level::Middle, Level::Top],
            _ if is_late => &Level::ALL,
            _ if take.records(Some(Level::Top), Level::Low) => &[Level::Middle],
            _ => &[Level::Low, Level::Middle],
        };
        let pauses = |&track: &Track| {
            !watched.contains(track) && track.tile().is_some_and(|it| levels.contains(&it.1))
        };
        Backpressure {
            has_backlog: self.backlog_since.is_some_and(|at| now - at > params().backlog_grace),
            paused: take.tracks().filter(pauses).collect(),
        }
    }
}

/// Queues what the recorders lack of a take, as far as the trunks have room. Says whether there was any.
pub(super) fn queue_backlog(now: Time, uploader: &mut Uploader, homes: &mut [Home]) -> bool {
    let Some(ingest) = homes.first().map(|home| &home.filter.trunk) else { return false };
    let room = ingest.rate().bytes_in(params().backlog_queue);
    // While live units queue, the ingest may lack a unit only because it is still among them.
    let is_clear = ingest.waiting(Priority::Live) + ingest.waiting(Priority::OtherAncestors) < room;
    let Some(rtt) = ingest.rtt().filter(|_| is_clear || ingest.is_backlog_urgent) else {
        return false;
    };
    let rtt = if is_clear { rtt } else { rtt + ingest.live_queue() };
    let mut has_queued = false;
    for (index, home) in homes.iter_mut().enumerate() {
        let trunk = &mut home.filter.trunk;
        let room = room.saturating_sub(trunk.waiting(Priority::Backlog));
        let mut units = uploader.backlog(now, index, rtt, room);
        if !units.is_empty() {
            // The trunk retransmits what it loses, so a second copy would only be in the way of the first.
            let name = |it: &Header| (it.take, it.track, it.frame);
            let under_way: BTreeSet<_> = trunk.under_way().map(name).collect();
            units.retain(|unit| !under_way.contains(&name(&unit.header)));
        }
        for unit in units {
            trunk.push(now, unit, Priority::Backlog);
            has_queued = true;
        }
    }
    has_queued
}
