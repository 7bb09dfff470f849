//! One token bucket for all that a relay sends, shared by its shards and its recorder.
//!
//! The bucket is a single number, as in the generic cell rate algorithm (ITU-T I.371): the time at
//! which the network card will have sent all that it has been given. Priority is strict, and set by
//! depth: each kind of traffic is sent only while the queue is shorter than its own depth, so
//! whatever fills the queue stops all that ranks below it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::sync::{Arc, Mutex};

use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_recorder::{EgressGates, Need, Recorder};

use crate::params::egress::params;

/// The recorder's packets of up to this size always go: they say what has arrived, or is saved.
const ACKNOWLEDGEMENT_BYTES: usize = 300;

/// What a relay sends, from the lowest priority to the highest.
#[derive(Clone, Copy, Debug)]
pub(super) enum Priority {
    /// What the recorder sends beyond the bitrate that it has claimed.
    UnclaimedReplicas,
    /// Tiles to a viewer.
    Tiles,
    /// Tiles to another relay.
    TrunkTiles,
    /// What the recorder sends within the bitrate that it has claimed.
    ClaimedReplicas,
    /// Tiles to a recording's second home.
    RecordedTiles,
    /// The base to a relay that gets it from the ingest too, or from a small relay to one without viewers.
    SpareBase,
    /// The base to a viewer.
    Base,
    /// The base to another relay, where many viewers may be waiting for it.
    TrunkBase,
}

impl Priority {
    /// The longest queue that traffic of this priority may join.
    pub fn depth(self) -> TimeDelta {
        params().depth_step * f64::from(self as u8 + 1)
    }
}

/// One thread's handle on a relay's bucket. Each thread takes a clone, and syncs after every turn.
#[derive(Clone, Debug)]
pub struct EgressBucket {
    shared: Arc<Shared>,
    rate: Rate,
    /// All that this thread's socket had sent at its last sync.
    sent_bytes: u64,
    /// When the recorder last synced.
    synced_at: Time,
    /// How long it takes to send what the recorder has sent and has yet to be charged for.
    debt: TimeDelta,
}

#[derive(Debug, Default)]
struct Shared {
    /// When the queue will be empty, in microseconds.
    drained_at: AtomicI64,
    /// When the recorder's socket may next send, in microseconds. Only its thread uses this.
    socket_opens_at: AtomicI64,
    /// What the recorder asks of the first shard, and the mean bitrate that it is left in return.
    /// Nobody waits for the lock, since both try again at their next turn.
    recorder: Mutex<(Need, Option<Rate>)>,
    /// Whether the recorder's disk is full, which every shard must know to admit cameras.
    is_disk_full: AtomicBool,
}

/// Keeps the recorder's socket from overflowing the network card, which would drop bases too.
///
/// The recorder writes only what the bucket has room for, but QUIC sends that when it likes, and
/// again if it is lost. A packet that is turned away here is lost as well, and QUIC slows down.
#[derive(Clone, Debug)]
pub struct SocketGate {
    shared: Arc<Shared>,
    rate: Rate,
}

impl SocketGate {
    /// Whether a packet of so many bytes may leave, and if so counts it.
    pub fn admits(&self, now: Time, bytes: usize) -> bool {
        let opens_at = Time(self.shared.socket_opens_at.load(Relaxed));
        let admits = opens_at <= now || bytes <= ACKNOWLEDGEMENT_BYTES;
        if admits {
            let later = opens_at.max(now - params().socket_depth) + self.rate.time_for(bytes);
            self.shared.socket_opens_at.store(later.0, Relaxed);
        }
        admits
    }
}

impl EgressBucket {
    /// A bucket for a relay with this egress limit.
    pub fn new(now: Time, limit: Rate) -> Self {
        let shared = Shared {
            drained_at: AtomicI64::new(now.0),
            socket_opens_at: AtomicI64::new((now - params().socket_depth).0),
            ..Shared::default()
        };
        Self {
            shared: Arc::new(shared),
            rate: paced_rate(limit),
            sent_bytes: 0,
            synced_at: now,
            debt: TimeDelta::ZERO,
        }
    }

    /// The gate through which the recorder's socket must send.
    pub fn socket_gate(&self) -> SocketGate {
        SocketGate { shared: self.shared.clone(), rate: self.rate }
    }

    /// Charges for a shard whose socket has sent `sent_bytes` in all. Returns when the queue will
    /// be empty.
    pub(super) fn charge_shard(&mut self, now: Time, sent_bytes: u64) -> Time {
        let cost = self.cost(sent_bytes);
        self.lengthen_queue(now, cost)
    }

    /// Tells the shards whether the recorder's disk is full.
    pub fn set_disk_full(&self, is_full: bool) {
        if self.is_disk_full() != is_full {
            self.shared.is_disk_full.store(is_full, Relaxed);
        }
    }

    pub(super) fn is_disk_full(&self) -> bool {
        self.shared.is_disk_full.load(Relaxed)
    }

    /// Leaves the recorder the mean bitrate that it may use, and returns what it takes from tiles.
    pub(super) fn settle_with_recorder(&self, rate: Option<Rate>) -> Option<Need> {
        let mut shared = self.shared.recorder.try_lock().ok()?;
        shared.1 = rate;
        Some(shared.0)
    }

    /// Charges for a recorder whose socket has sent `sent_bytes` in all, and tells it what it may send.
    pub fn sync_recorder(&mut self, now: Time, sent_bytes: u64, recorder: &mut Recorder) {
        let drained_at = self.charge_recorder(now, sent_bytes);
        recorder.set_egress_gates(EgressGates {
            claimed: drained_at - Priority::ClaimedReplicas.depth(),
            idle: drained_at - Priority::UnclaimedReplicas.depth(),
        });
        if let Ok(mut shared) = self.shared.recorder.try_lock() {
            shared.0 = recorder.needed_egress();
            if let Some(rate) = shared.1 {
                recorder.set_egress(rate);
            }
        }
    }

    /// QUIC sends acknowledgements and retransmissions for the recorder however long the queue is,
    /// and after an outage a whole window at once. The bases must not stop for that, so it is
    /// charged bit by bit, and holds up only the recorder and the tiles. The card has the debt queued
    /// as well, so the socket's gate shuts until that is paid or there is room for it.
    fn charge_recorder(&mut self, now: Time, sent_bytes: u64) -> Time {
        let elapsed = now - std::mem::replace(&mut self.synced_at, now);
        let owed = (self.debt + self.cost(sent_bytes)).min(params().max_depth);
        let queue = (Time(self.shared.drained_at.load(Relaxed)) - now).max(TimeDelta::ZERO);
        let room = (Priority::SpareBase.depth() - queue).max(elapsed * params().unpaced_share);
        self.debt = (owed - room).max(TimeDelta::ZERO);
        let drained_at = self.lengthen_queue(now, owed - self.debt);
        let paid_at = now + self.debt * params().unpaced_share.recip();
        let opens_at = (drained_at + self.debt - params().socket_depth).min(paid_at);
        self.shared.socket_opens_at.store(opens_at.0, Relaxed);
        drained_at
    }

    /// How long it takes to send what the socket has sent since the last call.
    fn cost(&mut self, sent_bytes: u64) -> TimeDelta {
        let cost = self.rate.time_for(sent_bytes.saturating_sub(self.sent_bytes) as usize);
        // Bytes that take less than a microsecond are left to add up.
        if cost > TimeDelta::ZERO {
            self.sent_bytes = sent_bytes;
        }
        cost
    }

    /// Returns when the queue will be empty.
    fn lengthen_queue(&self, now: Time, cost: TimeDelta) -> Time {
        let lengthen = |drained_at| {
            let later = (Time(drained_at).max(now) + cost).min(now + params().max_depth);
            (cost > TimeDelta::ZERO).then_some(later.0)
        };
        self.shared.drained_at.fetch_update(Relaxed, Relaxed, lengthen).ok();
        Time(self.shared.drained_at.load(Relaxed))
    }
}

/// The rate at which the bucket of a relay with this egress limit drains.
pub(super) fn paced_rate(limit: Rate) -> Rate {
    limit * params().paced_share
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pacer::Pacer;

    const LIMIT: Rate = Rate::mbps(100.0);

    /// The tenths of the limit that each of some shards sends, if it sends whenever it has room.
    /// Together they must never exceed the limit.
    fn tenths<const N: usize>(has_room: [fn(&Pacer, Time) -> bool; N]) -> [f64; N] {
        let bucket = EgressBucket::new(Time(0), LIMIT);
        let mut shards = [(); N].map(|()| (Pacer::new(Time(0), LIMIT, N), bucket.clone(), 0));
        for now in (0..1000).map(|turn| Time(turn * 2000)) {
            for ((pacer, bucket, sent), has_room) in shards.iter_mut().zip(has_room) {
                while has_room(pacer, now) {
                    pacer.spend(now, 1200);
                    *sent += 1350;
                }
                pacer.set_drained_at(bucket.charge_shard(now, *sent));
            }
        }
        let sent: u64 = shards.iter().map(|(.., sent)| sent).sum();
        assert!(Rate::of(sent as usize, TimeDelta::ms(2000)) <= LIMIT, "{sent} bytes in 2 s");
        shards.map(|(.., sent)| (Rate::of(sent as usize, TimeDelta::ms(200)) / LIMIT).round())
    }

    #[test]
    fn one_busy_shard_has_the_whole_limit_and_two_share_it() {
        assert_eq!(tenths([Pacer::has_room, |_, _| false]), [10.0, 0.0]);
        let [one, other] = tenths([Pacer::has_room, Pacer::has_room]);
        assert!(one + other == 10.0 && one.min(other) >= 4.0, "{one} and {other}");
    }

    #[test]
    fn bases_on_one_shard_stop_the_tiles_on_another() {
        assert_eq!(tenths([Pacer::has_room, Pacer::has_room_for_tiles]), [10.0, 0.0]);
    }

    #[test]
    fn one_flood_of_messages_does_not_stop_the_bases_for_long() {
        let flood = LIMIT.bytes_in(TimeDelta::ms(700)) as u64;
        let drained_at = EgressBucket::new(Time(0), LIMIT).charge_shard(Time(0), flood);
        assert_eq!(drained_at, Time(0) + params().max_depth);
    }

    /// QUIC sends a whole window again after an outage, and a full card would drop bases as well.
    #[test]
    fn a_recorders_retransmissions_and_the_bases_do_not_overflow_the_network_card() {
        let mut recorder = EgressBucket::new(Time(0), LIMIT);
        let (mut shard, mut pacer) = (recorder.clone(), Pacer::new(Time(0), LIMIT, 1));
        let gate = recorder.socket_gate();
        let (mut bases, mut copies, turn) = (0, 0, TimeDelta::ms(2));
        for now in (0..400).map(|index| Time(index * turn.0)) {
            let offered = (LIMIT * 0.6).bytes_in(turn) / 1250;
            copies += 1250 * (0..offered).filter(|_| gate.admits(now, 1250)).count() as u64;
            assert!(gate.admits(now, 0), "an acknowledgement is held back");
            recorder.charge_recorder(now, copies);
            while pacer.has_room(now) {
                pacer.spend(now, 1200);
                bases += 1350;
            }
            pacer.set_drained_at(shard.charge_shard(now, bases));
        }
        let sent = Rate::of((bases + copies) as usize, turn * 400.0);
        assert!(sent < LIMIT * 1.1, "the card is given more than it can send");
        assert!(
            (0.08..0.2).contains(&(copies as f64 / bases as f64)),
            "{copies} and {bases} bytes"
        );
    }

    #[test]
    fn bases_make_way_for_a_recorders_acknowledgements_but_not_for_its_retransmissions() {
        let delay_of_bases = |share: f64| {
            let mut bucket = EgressBucket::new(Time(0), LIMIT);
            let (now, bases) = (Time(10_000), TimeDelta::ms(10) + Priority::Base.depth());
            let before = bucket.lengthen_queue(Time(0), bases);
            let sent = (bucket.rate * share).bytes_in(now - Time(0));
            ((bucket.charge_recorder(now, sent as u64) - before) / (now - Time(0)) * 100.0).round()
        };
        assert_eq!([0.05, 3.0].map(delay_of_bases), [5.0, 10.0]);
    }
}
