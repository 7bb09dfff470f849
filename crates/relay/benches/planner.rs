//! What one viewer's feed costs for each frame: two reports, the plan, and the choice of units.
//! Nothing is encrypted or sent, and the viewer stays in the processor's cache.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use divan::Bencher;
use panorelay_proto::cache::Cache;
use panorelay_proto::catalog::Catalog;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::sample;
use panorelay_proto::sphere::Gaze;
use panorelay_proto::unit::Frame;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Datagram, Due, Message, Report, Start, TransportFeedback, View};
use panorelay_relay::feed::{Feed, Strategy};

const LINK: Rate = Rate::mbps(12.0);
/// How many frames the viewer's playout is behind the newest.
const PLAYOUT_FRAMES: Frame = 4;
const REPORTS_PER_FRAME: i64 = 2;

/// A link without loss or propagation delay, and the packets on it that have yet to be reported.
#[derive(Default)]
struct Link {
    now: Time,
    free_at: Time,
    first: u64,
    arrivals: VecDeque<Time>,
}

impl Link {
    fn feedback(&mut self) -> TransportFeedback {
        let (first, count) = (self.first, self.arrivals.partition_point(|&at| at <= self.now));
        self.first += count as u64;
        let times = self.arrivals.drain(..count).map(Some).collect();
        TransportFeedback { sent: self.now, first, times }
    }
}

impl Net for Link {
    fn dial(&mut self, _: SocketAddr) -> ConnId {
        unreachable!("a feed only sends datagrams")
    }

    fn close(&mut self, _: ConnId) {}

    fn send(&mut self, _: ConnId, _: Message) {}

    fn send_datagram(&mut self, _: ConnId, datagram: Datagram<'_>) {
        if let Datagram::Media(media) = datagram {
            self.free_at = self.free_at.max(self.now) + LINK.time_for(media.encoded_len());
            self.arrivals.push_back(self.free_at);
        }
    }

    fn max_datagram(&self, _: ConnId) -> usize {
        1400
    }
}

/// Feeds a viewer whose head turns steadily, for one frame. Returns the bytes sent.
fn feed_frame(feed: &mut Feed, link: &mut Link, cache: &Cache, degrees_per_s: f64) -> usize {
    let (take, newest) = (cache.take(), cache.newest().unwrap_or(0));
    let interval = take.frame_interval();
    let captured = Time(interval.0 * i64::from(newest));
    let frame = newest.saturating_sub(PLAYOUT_FRAMES - 1);
    let due = Due { take: take.id, frame, at: captured + interval, has_shown: true };
    let mut sent = 0;
    for report in 0..REPORTS_PER_FRAME {
        link.now = captured + TimeDelta(interval.0 * report / REPORTS_PER_FRAME);
        let yaw = (link.now.0 as f64 / 1e6 * degrees_per_s) % 360.0;
        let gaze = Gaze::new(yaw as f32, 0.0);
        let view = View { at: link.now, gaze, fov_deg: [90; 2], ..View::default() };
        let start = (!feed.is_active()).then(|| Start { count: 1, rate: LINK, ..Start::default() });
        let report =
            Report { arrivals: link.feedback(), active: true, view, due: Some(due), start };
        feed.on_report(link.now, &report);
        if feed.deadline() <= link.now {
            sent += feed.wake(link.now, cache, Rate::UNLIMITED, ConnId(0), link);
        }
    }
    sent
}

#[divan::bench(args = [0.0, 30.0, 180.0], sample_count = 5000, sample_size = 1)]
fn one_frame_while_turning_at_degrees_per_s(bencher: Bencher, degrees_per_s: f64) {
    feed_frames(bencher, sample::cache(0), degrees_per_s);
}

#[divan::bench(args = [0.0, 30.0, 180.0], sample_count = 5000, sample_size = 1)]
fn the_same_with_measured_errors(bencher: Bencher, degrees_per_s: f64) {
    let mut cache = sample::cache(0);
    let base_mse = vec![200.0; cache.take().layout.tile_count()];
    let mut catalog = Catalog { version: 1, base_mse, ..Catalog::nominal(cache.take()) };
    for track in cache.take().tracks() {
        let mse = track.tile().map(|(_, level)| [16.0, 4.0, 1.0][level.index()]);
        catalog.tracks[track.index()].mse = mse;
    }
    assert!(cache.set_catalog(Arc::new(catalog)));
    feed_frames(bencher, cache, degrees_per_s);
}

fn feed_frames(bencher: Bencher, cache: Cache, degrees_per_s: f64) {
    let cache = std::cell::RefCell::new(cache);
    let (mut feed, mut link) = (Feed::new(Time(0), Strategy::Chain), Link::default());
    let add_frame = || {
        let mut cache = cache.borrow_mut();
        let frame = cache.newest().map_or(0, |newest| newest + 1);
        for track in sample::take().tracks() {
            cache.insert(Arc::new(sample::unit(track, frame)));
        }
    };
    let mut sent = 0;
    bencher.with_inputs(add_frame).bench_local_values(|()| {
        sent += feed_frame(&mut feed, &mut link, &cache.borrow(), degrees_per_s);
    });
    let rate = Rate::of(sent, link.now - Time(0));
    assert!(rate > LINK * 0.1, "the viewer got only {rate:?}, so the times mean nothing");
}

fn main() {
    divan::main();
}
