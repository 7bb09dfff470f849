//! Starts and stops whole tracks, so that what is sent fits the uplink and arrives on time.

use panorelay_proto::catalog::Budget;
use panorelay_proto::quantity::{Rate, Time, TimeDelta};
use panorelay_proto::recording::RecordMode;
use panorelay_proto::unit::{Level, Track, Tracks};

use super::Camera;
use super::allocator::Allocator;
use super::params::params;

impl Camera {
    /// What the encoder should make, so that it encodes nothing that cannot be sent.
    pub fn budget(&self) -> Budget {
        let tracks = self.cache.take().tracks();
        let bandwidth = self.bandwidth.get().filter(|_| self.record != RecordMode::Top);
        let Some(bandwidth) = bandwidth else {
            return Budget { bitrate: Rate::UNLIMITED, tracks: tracks.collect() };
        };
        let bitrate = bandwidth * params().encoder_load - self.essentials_bitrate();
        let is_allowed = |track: &Track| self.vetoed_until[track.index()] <= self.review_at;
        Budget {
            bitrate: bitrate.max(bandwidth * 0.25),
            tracks: tracks.filter(is_allowed).collect(),
        }
    }

    /// Measures the uplink, and brings the tracks that are sent into line with it.
    pub(super) fn fit_tracks(&mut self, now: Time) {
        // A silent ingest says nothing of the uplink. The second home is about to take its place.
        let Some(ingest) = self.homes.first().filter(|home| home.is_answering(now)) else { return };
        let trunk = &ingest.filter.trunk;
        let queue = trunk.live_queue();
        self.bandwidth.update(now, trunk.payload_rate(), queue);
        self.popularity.update(now);
        let Some(bandwidth) = self.bandwidth.get() else { return };
        self.catalog.current.uplink = bandwidth * (trunk.rate() / trunk.payload_rate());
        let chosen = Allocator {
            catalog: &self.catalog.current,
            available: self.encoded.without(&self.spared),
            popularity: &self.popularity.by_tile,
            add_limit: bandwidth * params().add_load,
            keep_limit: self.keep_limit(queue),
            essentials: self.essentials_bitrate() * 2.0,
            record: self.record,
            reserve: if self.has_backlog(now) {
                bandwidth * params().backlog_share
            } else {
                Rate::ZERO
            },
        }
        .allocate();

        // Each track starts with its chain, so they start a few at a time, as the queue allows.
        let mut room = params().start_queue - queue;
        let mut sent = Tracks::default();
        for &track in &chosen {
            if !self.catalog.current.is_sent(track) {
                if room.0 <= 0 {
                    continue;
                }
                room -= bandwidth.time_for(ingest.filter.chain_bytes(track, &self.cache));
            }
            sent.insert(track);
        }
        for track in self.encoded.without(&chosen.into_iter().collect()).to_vec() {
            self.vetoed_until[track.index()] = now + params().veto_for;
        }
        self.send_only(now, sent);
    }

    /// Takes note of the tile tracks that the encoder has made for the newest frame.
    pub(super) fn on_encoded(&mut self, now: Time, encoded: Tracks) {
        if std::mem::replace(&mut self.encoded, encoded) != encoded {
            self.send_only(now, encoded.without(&self.left_out));
            self.fit_tracks(now);
        }
    }

    /// Sends the tile tracks of `sent` from the next frame on, and leaves out the others.
    fn send_only(&mut self, now: Time, sent: Tracks) {
        let next = self.cache.newest().map_or(0, |newest| newest + 1);
        let mut left_out = Tracks::default();
        for track in self.cache.take().tracks().filter(|track| !track.is_essential()) {
            self.catalog.set_sent(track, sent.contains(track), next);
            if !sent.contains(track) {
                left_out.insert(track);
            }
        }
        self.left_out = left_out;
        for home in &mut self.homes {
            home.filter.leave_out(now, left_out, &self.cache);
        }
    }

    /// The bitrate beyond which tracks are dropped. While the queue is short they are being carried,
    /// whatever the estimate says.
    fn keep_limit(&self, queue: TimeDelta) -> Rate {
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

    /// The bitrate of one copy of the base and the sound.
    fn essentials_bitrate(&self) -> Rate {
        let catalog = &self.catalog.current;
        catalog.track(Track::BASE).bitrate + catalog.track(Track::SOUND).bitrate
    }
}
