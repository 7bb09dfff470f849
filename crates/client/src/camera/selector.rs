//! Starts and stops whole tracks, so that what is sent fits the uplink and arrives on time.

use panorelay_cc::filter::TrunkFilter;
use panorelay_proto::cache::Cache;
use panorelay_proto::catalog::Budget;
use panorelay_proto::recording::RecordMode;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Level, Track, Tracks};
use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::allocator::Allocator;
use super::catalog::CatalogWriter;
use super::demand::Demand;
use super::original::OriginalOffer;
use super::params::params;
use super::uplink::{Bandwidth, Popularity};

/// What a recording asks of the live tracks.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Backpressure {
    /// Whether units that are being sent again have long been waiting for the uplink.
    pub has_backlog: bool,
    /// The tile tracks that must make way, whether or not they would fit.
    pub paused: Tracks,
}

/// Decides which tile tracks are sent, and keeps the catalog that says so.
pub(super) struct TrackSelector {
    pub catalog: CatalogWriter,
    pub popularity: Popularity,
    pub demand: Demand,
    pub original: OriginalOffer,
    pub backpressure: Backpressure,
    /// The tile tracks that are not being sent, for whatever reason.
    pub left_out: Tracks,
    /// The frame from which a viewer that has been let in needs new chains.
    pub keyframes_from: panorelay_proto::unit::Frame,
    bandwidth: Bandwidth,
    record: RecordMode,
    /// The tile tracks that the encoder is making.
    encoded: Tracks,
    /// By track, until when the encoder is asked not to make it.
    vetoed_until: Vec<Time>,
    updated: Time,
}

impl TrackSelector {
    pub fn new(now: Time, take: &Take, record: RecordMode) -> Self {
        Self {
            catalog: CatalogWriter::new(now, take),
            popularity: Popularity::new(now, take.layout),
            demand: Demand::new(now, take.track_count()),
            original: OriginalOffer::new(now, take),
            backpressure: Backpressure::default(),
            left_out: Tracks::default(),
            keyframes_from: 0,
            bandwidth: Bandwidth::new(now),
            record,
            encoded: Tracks::default(),
            vetoed_until: vec![now; take.track_count()],
            updated: now,
        }
    }

    /// What the encoder should make. A recording of the top level needs that in full.
    pub fn budget(&self) -> Budget {
        let keyframes_from = self.keyframes_from;
        let tracks = (0..self.vetoed_until.len() as u16)
            .map(Track)
            .filter(|&it| !self.demand.idle.contains(it));
        let Some(bandwidth) = self.bandwidth.get().filter(|_| self.record != RecordMode::Top)
        else {
            return Budget { bitrate: Rate::UNLIMITED, tracks: tracks.collect(), keyframes_from };
        };
        let usable = bandwidth * params().encoder_load;
        // The second home's copy of the essentials comes off, and is at most half of all that is sent.
        let bitrate = usable - self.essentials_bitrate().min(usable * 0.5);
        let is_allowed = |track: &Track| self.vetoed_until[track.index()] <= self.updated;
        Budget { bitrate, tracks: tracks.filter(is_allowed).collect(), keyframes_from }
    }

    /// The bandwidth that the live tracks leave unused, once the uplink has been measured.
    pub fn idle_bandwidth(&self) -> Option<Rate> {
        Some(self.bandwidth.get()? - self.catalog.current.sent_bitrate())
    }

    /// Takes the tile tracks that the newest frame has units of, and says whether they have changed.
    pub fn on_encoded(&mut self, encoded: Tracks, cache: &Cache) -> bool {
        let has_changed = std::mem::replace(&mut self.encoded, encoded) != encoded;
        if has_changed {
            self.send_only(encoded.without(&self.left_out), cache);
        }
        has_changed
    }

    /// Measures the uplink by the trunk to the ingest, and chooses the tracks that fit it.
    pub fn update(&mut self, now: Time, ingest: &TrunkFilter, cache: &Cache) {
        let (trunk, queue) = (&ingest.trunk, ingest.trunk.live_queue());
        self.updated = now;
        self.bandwidth.update(now, trunk.payload_rate(), queue);
        self.popularity.update(now);
        let Some(bandwidth) = self.bandwidth.get() else { return };
        self.catalog.current.uplink = bandwidth * (trunk.rate() / trunk.payload_rate());
        // A base whose mean is low still needs the whole of a thin uplink for its keyframes.
        let has_room = trunk.capacity() >= cache.take().base_rate * params().tileless_bases;
        self.demand.update(now, self.record, &self.catalog.current);
        let wanted = self.encoded.without(&self.demand.idle);
        let encoded = if has_room { wanted } else { Tracks::default() };
        let allocator = Allocator {
            catalog: &self.catalog.current,
            available: encoded.without(&self.backpressure.paused),
            popularity: &self.popularity.by_tile,
            add_limit: bandwidth * params().add_load,
            keep_limit: self.keep_limit(),
            essentials: self.essentials_bitrate() * 2.0,
            record: self.record,
            reserve: bandwidth * self.reserved_share(),
        };
        let chosen = allocator.allocate();
        let has_all = wanted == chosen.iter().copied().collect();
        self.offer_original(now, if has_all { bandwidth } else { Rate::ZERO });

        // Each track starts with its chain, so they start a few at a time, as the queue allows.
        let (mut sent, mut room) = (Tracks::default(), params().start_queue - queue);
        for &track in &chosen {
            if self.catalog.current.is_sent(track) {
                sent.insert(track);
            } else if room > TimeDelta::ZERO {
                room -= bandwidth.time_for(ingest.chain_bytes(track, cache));
                sent.insert(track);
            }
        }
        for track in wanted.without(&chosen.into_iter().collect()).to_vec() {
            self.vetoed_until[track.index()] = now + params().veto_for;
        }
        self.send_only(sent, cache);
    }

    /// Offers the camera's own stream, if `bandwidth` has room for it and nothing else is waiting.
    fn offer_original(&mut self, now: Time, bandwidth: Rate) {
        let catalog = &self.catalog.current;
        let is_strained =
            self.backpressure.has_backlog || self.bandwidth.lasting_queue() >= params().drop_queue;
        let used = catalog.sent_bitrate() + self.essentials_bitrate();
        let offer =
            self.original.update(now, if is_strained { Rate::ZERO } else { bandwidth }, used);
        self.catalog.current.original = offer;
    }

    /// Sends the tile tracks of `sent` from the next frame on, and leaves out the others.
    fn send_only(&mut self, sent: Tracks, cache: &Cache) {
        let next = cache.newest().map_or(0, |newest| newest + 1);
        self.left_out = Tracks::default();
        for track in cache.take().tracks().filter(|track| !track.is_essential()) {
            self.catalog.set_sent(track, sent.contains(track), next);
            if !sent.contains(track) {
                self.catalog.set_idle(track, self.demand.was_lately_idle(self.updated, track));
                self.left_out.insert(track);
            }
        }
    }

    /// The bitrate beyond which tracks are dropped. While the queue is short they are being carried,
    /// whatever the estimate says.
    fn keep_limit(&self) -> Rate {
        let queue = self.bandwidth.lasting_queue();
        let (catalog, essentials) = (&self.catalog.current, self.essentials_bitrate());
        let carried = if queue < params().drop_queue {
            catalog.sent_bitrate() + essentials
        } else if queue < params().drop_low_queue {
            let low = catalog.level(Level::Low).filter(|info| info.is_sent());
            low.map(|info| info.bitrate).sum::<Rate>() + essentials * 2.0
        } else {
            Rate::ZERO
        };
        carried.max(self.bandwidth.latest() * params().keep_load)
    }

    /// The share of the uplink that is needed to drain a lasting queue, or kept for a recording.
    fn reserved_share(&self) -> f64 {
        let queue = self.bandwidth.lasting_queue();
        let drain = if queue >= params().drop_queue { queue / params().drain_within } else { 0.0 };
        let recording = match self.record {
            RecordMode::Off => 0.0,
            _ if self.backpressure.has_backlog => params().backlog_share,
            _ => params().burst_share,
        };
        drain.max(recording)
    }

    /// The bitrate of one copy of the base and the sound.
    fn essentials_bitrate(&self) -> Rate {
        let catalog = &self.catalog.current;
        catalog.track(Track::BASE).bitrate + catalog.track(Track::SOUND).bitrate
    }
}
