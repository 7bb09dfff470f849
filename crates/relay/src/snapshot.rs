//! A viewer's snapshot: one frame of some tiles, each at the best level that the camera has sent.
//!
//! Its chains are taken from the cache at once, so it may take minutes if the link needs them. They
//! go on the reliable stream, paced into the bandwidth that the live picture leaves.

use std::collections::VecDeque;
use std::sync::Arc;

use panorelay_proto::cache::Cache;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::sphere::Tile;
use panorelay_proto::unit::{Frame, Level, Track, Unit, UnitId};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Message, Piece, SnapshotRequest};

use crate::context::Context;
use crate::feed::Feed;
use crate::limits::RateLimit;
use crate::params::room::params;

/// With its header, a piece of this size fills about one packet.
const PIECE_BYTES: u32 = 1100;
/// A longer time between two bursts earns no more, so that a pause is not followed by a flood.
const MAX_STEP: TimeDelta = TimeDelta::ms(40);
/// The live picture's bytes are held against the snapshot for this long: about a large keyframe.
const MAX_DEFICIT: TimeDelta = TimeDelta::ms(500);
/// Well within what a stream's flow control window allows on a long path.
const MAX_RATE: Rate = Rate::mbps(20.0);
/// A snapshot holds units that the cache has let go, so it is given up: if its viewer is not being
/// fed by this time, as a standby's never is; if that stops for so long; and at this age in any case.
const MAX_WAIT: TimeDelta = TimeDelta::ms(5000);
const MAX_STALL: TimeDelta = TimeDelta::ms(20_000);
const MAX_AGE: TimeDelta = TimeDelta::ms(180_000);
/// What a call is charged for each unit that its snapshots look at, which is over ten times what that
/// takes. A view has a few thousand, and a hostile camera's sphere 400,000.
const UNIT_COST: TimeDelta = TimeDelta(1);
const COST_BURST: TimeDelta = TimeDelta::ms(200);

/// One call's requests, which take turns so that they cannot keep a shard from other calls.
pub(super) struct SnapshotQueue {
    /// Each with the first frame that its viewer may have.
    waiting: VecDeque<(ConnId, (SnapshotRequest, Frame))>,
    work: RateLimit,
}

impl SnapshotQueue {
    pub fn new(now: Time) -> Self {
        Self { waiting: VecDeque::new(), work: RateLimit::new(now, COST_BURST) }
    }

    /// Queues a request in the place of the viewer's last, or starts it if nothing is in its way.
    pub fn ask(
        &mut self,
        conn: ConnId,
        request: (SnapshotRequest, Frame),
        cache: Option<&Cache>,
        cx: &mut Context<'_>,
    ) -> Option<Box<SnapshotSender>> {
        match self.waiting.iter_mut().find(|(asker, _)| *asker == conn) {
            Some((_, earlier)) => *earlier = request,
            None => self.waiting.push_back((conn, request)),
        }
        if self.waiting.len() > 1 { None } else { self.next(cache, cx).map(|(_, it)| it) }
    }

    /// Forgets the requests of viewers that have gone.
    pub fn retain(&mut self, is_present: impl Fn(ConnId) -> bool) {
        self.waiting.retain(|&(conn, _)| is_present(conn));
    }

    /// Starts the oldest request, if the call may, and tells its viewer the size: 0 if it has no chains.
    pub fn next(
        &mut self,
        cache: Option<&Cache>,
        cx: &mut Context<'_>,
    ) -> Option<(ConnId, Box<SnapshotSender>)> {
        if self.work.free_at() > cx.now {
            return None;
        }
        let ((conn, (request, first)), mut walked) = (self.waiting.pop_front()?, 0);
        let read = |cache: &Cache| chains(&request, cache, &mut walked);
        let units = cache.map(|cache| cache.starting_at(first, read)).unwrap_or_default();
        self.work.spend(cx.now, UNIT_COST * walked as f64);
        let bytes = units.iter().map(|unit| u64::from(unit.header.size)).sum();
        cx.net.send(conn, Message::SnapshotSize { bytes });
        Some((conn, Box::new(SnapshotSender::new(cx.now, units))))
    }
}

/// What remains to be sent of one snapshot.
pub(super) struct SnapshotSender {
    /// In reverse order. Each chain is sent from its keyframe on.
    units: Vec<Arc<Unit>>,
    /// How much of the last of `units` has been sent.
    offset: u32,
    asked_at: Time,
    sent_at: Time,
    /// Bytes of the live picture that the link has yet to make up for.
    deficit: usize,
    /// Bytes that may be sent now.
    credit: usize,
}

impl SnapshotSender {
    fn new(now: Time, units: Vec<Arc<Unit>>) -> Self {
        Self { units, offset: 0, asked_at: now, sent_at: now, deficit: 0, credit: 0 }
    }

    pub fn is_done(&self) -> bool {
        self.units.is_empty()
    }

    pub fn is_overdue(&self, now: Time) -> bool {
        let patience = if self.sent_at == self.asked_at { MAX_WAIT } else { MAX_STALL };
        !self.is_done() && (now - self.sent_at > patience || now - self.asked_at > MAX_AGE)
    }

    /// Sends what fits the `feed`'s link and budget and its `cap`, after a burst of `live` bytes. Returns its size.
    pub fn send(
        &mut self,
        now: Time,
        feed: &mut Feed,
        cap: Rate,
        live: usize,
        conn: ConnId,
        net: &mut dyn Net,
    ) -> usize {
        let (bandwidth, most) = feed.download_room();
        let bandwidth = bandwidth.min(cap);
        let step = (now - std::mem::replace(&mut self.sent_at, now)).min(MAX_STEP);
        let room = (bandwidth * params().snapshot_link_share).bytes_in(step);
        let spare = room.saturating_sub(self.deficit + live);
        self.deficit =
            (self.deficit + live).saturating_sub(room).min(bandwidth.bytes_in(MAX_DEFICIT));
        let least = (bandwidth * params().snapshot_least_share).bytes_in(step);
        self.credit += spare.max(least).min(MAX_RATE.bytes_in(step));
        self.credit = self.credit.min(most);
        let mut sent = 0;
        while let Some(unit) = self.units.last()
            && self.credit >= PIECE_BYTES as usize
        {
            let len = PIECE_BYTES.min(unit.header.size - self.offset);
            net.send(conn, Message::Piece(Piece::of(unit, self.offset, len)));
            self.offset += len;
            self.credit -= len as usize;
            sent += len as usize;
            if self.offset == unit.header.size {
                self.units.pop();
                self.offset = 0;
            }
        }
        feed.spend_budget(sent);
        sent
    }
}

/// The chains of the base and of each tile's best level, for one frame, the newest unit first.
fn chains(request: &SnapshotRequest, cache: &Cache, walked: &mut usize) -> Vec<Arc<Unit>> {
    let Some(newest) = cache.newest() else { return Vec::new() };
    let frame: Frame = request.frame.clamp(newest.saturating_sub(cache.reach()), newest);
    let mut whole_chain = |track| {
        let id = UnitId { track, frame };
        *walked += 1;
        let oldest = cache.steps(id).inspect(|_| *walked += 1).last()?;
        oldest.parent.is_none().then(|| cache.chain(id).cloned().collect::<Vec<_>>())
    };
    let Some(mut units) = whole_chain(Track::BASE) else { return Vec::new() };
    for tile in cache.take().layout.tiles().filter(|Tile(tile)| request.tiles.contains(tile)) {
        let mut best_first = Level::ALL.into_iter().rev().map(|level| Track::of(tile, level));
        units.extend(best_first.find_map(&mut whole_chain).unwrap_or_default());
    }
    units
}
