//! How the two homes' trunks, and all else that a camera sends, share one uplink.
//!
//! On a thin uplink the base goes to the ingest first. The second home then has it sooner from there
//! than from the camera, whose own copy takes only what is left. That holds only while the ingest gets what
//! it is sent: one that is starved has no such right, and nor has one that is cut off from the second.

use panorelay_cc::filter::Selection;
use panorelay_cc::trunk::{Limits, Priority};
use panorelay_proto::machine::Net;
use panorelay_proto::take::Take;
use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::home::Home;
use super::params::params;
use super::probe::Prober;

/// About what one packet holds.
const PACKET_BYTES: usize = 1300;

/// Sets the rates within which each trunk keeps.
pub(super) fn divide(now: Time, ingest: &mut Home, second: Option<&mut Home>, take: &Take) {
    // Two floors that add up to more than the uplink would keep its buffer full.
    let is_thin = ingest.is_thin(take);
    ingest.filter.trunk.hurries = is_thin;
    let bases = if is_thin {
        [params().thin_min_rate_bases, params().thin_second_rate_bases]
    } else {
        [params().min_rate_bases; 2]
    };
    ingest.filter.trunk.set_min_rate(take.base_rate * bases[0]);
    ingest.compare_loss(now, second.as_deref());
    let Some(second) = second else { return };
    second.compare_loss(now, Some(ingest));
    let has_all_tracks = second.stranded.is_some() && second.filter.selection() == Selection::ALL;
    let (uplink, trunk) = (ingest.filter.trunk.rate(), &mut second.filter.trunk);
    trunk.hurries = false;
    if ingest.is_starved {
        // That trunk's estimate is not the uplink's, and this one has the only copy of the base.
        let least = take.base_rate * params().min_rate_bases;
        trunk.set_min_rate(least);
        trunk.assume(least..=Rate::UNLIMITED);
    } else {
        trunk.set_min_rate(take.base_rate * bases[1]);
        // By itself it would take the little that it sends for a policer's rate, and keep to that as the ingest.
        trunk.share_policer(now, Some(&ingest.filter.trunk));
        // The tracks are chosen by the ingest's rate, so a trunk that carries them all needs as much.
        let share = if has_all_tracks { 1.0 } else { params().second_share };
        trunk.assume(uplink * share..=uplink);
    }
    // Whatever the second home lacks when it takes over has to cross the uplink again.
    let is_new = now - second.adopted < params().link_timeout;
    if is_thin && (is_new || second.is_behind(take) || ingest.is_behind(take)) {
        ingest.keep_for_now(now);
    }
}

/// Lets the trunks send. Each would take the other's packets for congestion, so a recording's
/// backlog goes to the second home only while the ingest's trunk is idle.
pub(super) fn send(
    now: Time,
    homes: &mut [Home],
    precedence: &mut Precedence,
    take: &Take,
    net: &mut dyn Net,
) {
    let Some(ingest) = homes.first() else { return };
    let is_ingest_busy = !ingest.filter.trunk.is_empty();
    let is_starved = ingest.is_starved;
    let (is_thin, is_base_waiting) = (ingest.is_thin(take), ingest.needs_uplink(now, take));
    let is_base_waiting =
        is_base_waiting || (ingest.filter.trunk.is_testing() && !ingest.is_silent(now));
    let is_served = is_thin && ingest.is_serving(now);
    // The base waits behind whatever burst has just left.
    let burst = ingest.filter.trunk.capacity().bytes_in(params().thin_burst).max(PACKET_BYTES);
    let burst = if is_thin { burst } else { usize::MAX };
    let is_second_waiting =
        homes.get(1).is_some_and(|it| it.filter.trunk.waiting(Priority::Essential) > 0);
    // The handshakes and messages with which a home is replaced take all that the base leaves.
    let is_unsettled = |it: &Home| {
        !it.is_healthy(now) || it.is_silent(now) || now - it.adopted < params().link_timeout
    };
    let is_replacing = is_thin && (homes.len() < 2 || homes.iter().any(is_unsettled));
    let makes_way = precedence.makes_way(now, is_replacing);
    // The second home goes first, so that its base does not queue behind the tiles.
    for index in (0..homes.len()).rev() {
        // Neither trunk knows of the queue that the other has just built.
        let other = homes.get(index ^ 1).filter(|it| is_thin && !it.is_silent(now));
        let is_taken = precedence.is_draining()
            || other.is_some_and(|it| it.filter.trunk.backlog(now) > params().thin_queue);
        let home = &mut homes[index];
        // A new second home is getting the base's chain from the ingest, and will soon say so.
        let is_pulling = is_served && now - home.adopted < params().link_timeout;
        let is_fed_by_ingest = index > 0 && home.stranded.is_none();
        let gives_way =
            is_fed_by_ingest && !is_starved && (is_base_waiting || is_taken || is_pulling);
        // Single packets never correct an estimate. One that came sooner than it allows calls for a pair.
        let trunk = &home.filter.trunk;
        let is_underrated = trunk.last_queue() < trunk.capacity().time_for(PACKET_BYTES) * -0.5;
        let burst = if index == 0 && is_underrated { usize::MAX } else { burst };
        let bytes = match index {
            0 if is_thin && is_starved && is_second_waiting => home.trickle(now),
            // Only a link that is idle gets a pair of packets, which measures it.
            0 if home.filter.trunk.is_testing()
                || home.filter.trunk.backlog(now) == TimeDelta::ZERO =>
            {
                usize::MAX
            }
            0 => burst,
            _ if gives_way => home.trickle(now),
            _ if is_starved => usize::MAX,
            _ => burst,
        };
        let trunk = &mut home.filter.trunk;
        let must_wait = is_fed_by_ingest && is_ingest_busy && trunk.waiting(Priority::Backlog) > 0;
        let bytes_with_tiles =
            if must_wait || is_taken || gives_way || makes_way { 0 } else { burst };
        if trunk.deadline() <= now
            && let sent @ 1.. =
                trunk.wake_within(now, Limits { bytes, bytes_with_tiles }, home.conn, net)
        {
            home.sent_at = now;
            // Both have a keyframe at the same moment, and the ingest would hear of this one an RTT too late.
            if index > 0 && !is_thin {
                homes[0].filter.trunk.queue_behind(now, sent);
            }
        }
    }
}

/// Tests an uplink that seems thin, at a moment when the base has no need of it.
pub(super) fn probe(now: Time, homes: &mut [Home], take: &Take, net: &mut dyn Net) {
    let is_idle = homes.iter().all(|it| it.filter.trunk.backlog(now) <= params().thin_queue);
    let Some(ingest) = homes.first_mut() else { return };
    if !ingest.is_thin(take) {
        ingest.prober = Prober::default();
    } else if is_idle
        && ingest.is_serving(now)
        && ingest.is_sound()
        && !ingest.needs_uplink(now, take)
    {
        let trunk = &mut ingest.filter.trunk;
        // A policer lets a train pass, and other flows need the room.
        let is_held_back = trunk.rate() <= trunk.capacity() * 0.8;
        if !trunk.is_testing() && !is_held_back && trunk.last_queue() <= params().yield_queue {
            ingest.prober.send(now, trunk.capacity(), trunk, ingest.conn, net);
        }
    }
}

/// When all else waits for the base: handshakes and messages too, which no congestion control holds back.
#[derive(Debug, Default)]
pub(super) struct Precedence {
    /// Since when all else has been waiting.
    since: Option<Time>,
    /// Since when the uplink's queue has been long.
    queued_since: Option<Time>,
    /// A queue that holding back did not shorten is another flow's, and is put up with until then.
    tolerated_until: Option<Time>,
    /// Since when a home of a camera on a thin uplink has been failing, missing or new.
    replacing_since: Option<Time>,
    /// The RTT of the last trunk that had had time to measure it.
    rtt: Option<TimeDelta>,
    /// What the uplink was last found to carry, if that is little.
    thin_capacity: Option<Rate>,
}

impl Precedence {
    /// Looks at the uplink, as the ingest's trunk finds it.
    pub fn update(&mut self, now: Time, ingest: Option<&Home>, take: &Take) {
        if let Some(ingest) =
            ingest.filter(|it| it.is_answering(now) && !it.filter.trunk.is_testing())
        {
            let capacity =
                ingest.filter.trunk.capacity().max(take.base_rate * params().min_rate_bases);
            self.thin_capacity = ingest.is_thin(take).then_some(capacity);
        }
        let has_lasted = |since: Option<Time>, most| since.is_some_and(|since| now - since >= most);
        let is_base_waiting = ingest.is_some_and(|it| {
            // What is sent during an outage would pile up, and all go at its end.
            let is_out = self.thin_capacity.is_some() && it.is_silent(now);
            it.needs_uplink(now, take) || it.filter.trunk.is_testing() || is_out
        });
        // All that has waited then goes at once, and must not take much of the link.
        let earned =
            self.thin_capacity.map_or(TimeDelta::ZERO, |it| it.time_for(params().yield_bytes));
        let max_yield = earned.clamp(params().max_yield, params().max_yield * 3.0);
        if has_lasted(self.queued_since, max_yield * 2.0) {
            self.tolerated_until = Some(now + params().max_yield * 2.0);
        }
        let is_queued = ingest.is_some_and(|it| {
            it.is_thin(take)
                && !it.is_silent(now)
                && it.filter.trunk.last_queue() > params().yield_queue
        });
        let is_draining = is_queued && self.tolerated_until < Some(now);
        self.queued_since = is_draining.then(|| self.queued_since.unwrap_or(now));
        let holds = (is_base_waiting || is_draining) && !has_lasted(self.since, max_yield);
        self.since = holds.then(|| self.since.unwrap_or(now));
    }

    /// Tells new trunks on a thin uplink its RTT without a queue. Their first packets wait behind
    /// handshakes, and they would take that for the length of the path, and keep the queue as long.
    pub fn reveal_queue(
        &mut self,
        now: Time,
        homes: &mut [Home],
        handshake: Option<TimeDelta>,
        take: &Take,
    ) {
        let is_new = |home: &Home| now - home.started < params().reveal_for;
        let known = homes.iter().filter(|it| !is_new(it)).find_map(|it| it.filter.trunk.rtt());
        self.rtt = known.or(self.rtt);
        let Some(ingest) = homes.first().filter(|it| it.is_thin(take)) else { return };
        let capacity = ingest.filter.trunk.capacity().max(take.base_rate * params().min_rate_bases);
        let first = handshake.map(|it| (it - capacity.time_for(PACKET_BYTES)).max(TimeDelta::ZERO));
        let Some(rtt) = self.rtt.or(first) else { return };
        for home in homes.iter_mut().filter(|it| is_new(it) && !it.filter.trunk.is_testing()) {
            home.filter.trunk.expect_rtt(now, rtt + params().reveal_margin);
        }
    }

    /// How much of the uplink handshakes may take. Those that are under way when an outage ends are in
    /// the base's way, and in one another's.
    pub fn spare_for_dials(&self, now: Time, ingest: Option<&Home>) -> Rate {
        match (ingest, self.thin_capacity) {
            (Some(ingest), _) if self.holds() && ingest.is_answering(now) => Rate::ZERO,
            (_, Some(capacity)) => capacity * params().dial_share,
            (_, None) => Rate::UNLIMITED,
        }
    }

    /// Whether tiles and the backlog wait, since it `is_replacing` a home. There may be no other relay.
    fn makes_way(&mut self, now: Time, is_replacing: bool) -> bool {
        self.replacing_since = is_replacing.then(|| self.replacing_since.unwrap_or(now));
        self.replacing_since.is_some_and(|since| now - since < params().thin_drain_notice)
    }

    /// Whether handshakes and messages wait.
    pub fn holds(&self) -> bool {
        self.since.is_some()
    }

    /// Whether the trunks send nothing but the ingest's base, so that the queue drains.
    fn is_draining(&self) -> bool {
        self.queued_since.is_some()
    }
}
