//! Reads the meters of a shard's viewers, for the cluster's usage records.

pub use panorelay_control::usage::{Reading, Refusals};
use panorelay_proto::call::CallName;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::units::{Time, TimeDelta};

use super::Shard;
use super::meter::{CameraReading, Counts};
use super::replay::ReplayReading;
use super::session::ViewerSession;

impl Shard {
    /// How the cameras stand whose home it is, or has been since this was last called.
    pub fn take_cameras(&mut self, now: Time) -> Vec<CameraReading> {
        self.calls.pauses.note_reading(now);
        let (mut readings, own) = (self.calls.take_cameras(now), self.state.id());
        readings.retain(|it| it.homes.ingest == own || it.homes.second == Some(own));
        readings
    }

    /// The newcomers that it has refused since this was last called.
    pub fn take_refusals(&mut self) -> Vec<(CallName, Refusals)> {
        self.state.refusals.take()
    }

    /// The readings that are due of those who only play recordings. Call it as often as [`Self::take_readings`].
    pub fn take_replay_readings(
        &mut self,
        now: Time,
        is_last: bool,
    ) -> Vec<(CallName, ReplayReading)> {
        self.replays.take_readings(now, is_last || self.state.is_draining())
    }

    /// The readings that are due. Sessions that end are kept for it only once it has been called, so call it
    /// about once a second, or never. If this `is_last`, nobody counts as watching on.
    pub fn take_readings(
        &mut self,
        now: Time,
        net: &dyn Net,
        is_last: bool,
    ) -> Vec<(CallName, Reading)> {
        self.calls.pauses.note_reading(now);
        let pauses = &self.calls.pauses;
        let shard = self.state.config.shard as u64;
        let (viewers, authority) = (&mut self.viewers, &self.state.config.authority);
        // So that a full shard writes about ten readings a second.
        let interval_s = (viewers.sessions.len() as u64 / 20).clamp(5, 60);
        let read = |conn: Option<ConnId>, session: &mut ViewerSession| {
            let subscribers = viewers.by_call.get(&session.call);
            let is_edge = !session.meter.is_standby
                || session.active_feed(now).is_some()
                || conn.is_some_and(|conn| self.replays.is_playing(now, conn));
            let is_present = !is_last && pauses.is_recent(now, session.reports.heard);
            let is_here = conn.is_some() && session.access.is_in() && is_present && is_edge;
            let has_call = session
                .meter
                .has_call(now, subscribers.is_some_and(|it| it.is_live() && !it.is_stale()));
            let has_ended =
                subscribers.is_some_and(|it| session.meter.has_seen_end(it.ends) || it.has_ended());
            let is_over = has_call == Some(false) || has_ended;
            let left = session.meter.has_left || is_over;
            let next_s = (is_here && has_call.is_some() && !left).then_some(interval_s);
            let interval = next_s.map(|seconds| TimeDelta::secs(seconds as f64));
            let is_fed = next_s.is_some() && session.active_feed(now).is_some();
            if let Some(feed) = session.feed.as_ref().filter(|_| is_fed) {
                session.meter.sample_sharpness(feed.watched());
            }
            session.meter.begin_reading(now, interval).then(|| {
                let (packets, lost) =
                    session.feed.as_mut().map(|feed| feed.take_packet_counts()).unwrap_or_default();
                conn.inspect(|conn| session.meter.id = conn.0 << 8 | shard);
                let counts = std::mem::take(&mut session.meter.counts);
                let heard = pauses.surely(session.reports.heard);
                let reading = Reading {
                    silent_ms: (now - heard).as_ms() as u64,
                    watched_ms: session.meter.take_watched(heard).as_ms() as u64,
                    id: session.credentials.seat(),
                    session: session.meter.id,
                    viewer: authority.viewer(session.credentials.token()),
                    name: session.meter.name.clone(),
                    tcp: conn.is_some_and(|conn| net.stream(conn).is_some()),
                    next_s: next_s.unwrap_or(0),
                    left,
                    sharpness: std::mem::take(&mut session.meter.sharpness),
                    counts: Counts { packets: packets.into(), lost_packets: lost.into(), ..counts },
                };
                (session.call.clone(), reading)
            })
        };
        let mut ended = viewers.ended.replace(Vec::new()).unwrap_or_default();
        let open = viewers.sessions.iter_mut().map(|(&conn, session)| (Some(conn), &mut **session));
        let sessions = ended.iter_mut().map(|session| (None, session)).chain(open);
        sessions.filter_map(|(conn, session)| read(conn, session)).collect()
    }
}
