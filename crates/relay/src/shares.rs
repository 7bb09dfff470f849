//! Keeps one call from taking the egress that other calls need.
//!
//! A camera chooses what its call costs. So a call that takes more than its share has only what the
//! other calls leave, and their admission does not count what it would give up. An ordinary call
//! gives up only the tiles that it sends to other relays and does not record. One that is
//! [in excess](super::excess) has more at stake. A call that has a relay to itself gives up nothing.

use std::collections::BTreeMap;

use panorelay_proto::call::CallName;
use panorelay_proto::units::{Rate, Time};

use crate::admission::params::params as admission_params;
use crate::excess::Stake;
use crate::params::egress::params;
use crate::shard_usage::{MaxLevel, Trunks, Usage, Viewing};

/// The part of what a relay may commit that greedy calls keep, all together.
const GREEDY_SHARE: f64 = 0.5;

/// The most that a call may send.
#[derive(Clone, Debug)]
pub(super) struct Curb {
    pub max_level: MaxLevel,
    pub trunks: u32,
    /// By shard.
    pub viewers: Vec<u32>,
    /// Whether that holds anything back.
    pub binds: bool,
    /// When a higher level cap last would not have fitted.
    held_at: Time,
}

/// A call that takes more than its share, or may come to.
#[derive(Clone, Debug)]
pub(super) struct Greedy {
    /// None while it has the relay to itself.
    pub curb: Option<Curb>,
    /// What it adds to the relay's committed egress, and to the part of that which is firm.
    committed: Rate,
    firm: Rate,
    /// The part of that which is not at stake.
    safe: Rate,
}

impl Greedy {
    /// What it would give up for other calls of its committed and its firm egress, where `among` so
    /// many greedy calls a relay may commit `most`.
    pub fn excess(&self, most: Rate, among: usize) -> [Rate; 2] {
        let share = most * (GREEDY_SHARE / among as f64);
        let kept = share.max(self.safe);
        [self.committed, self.firm].map(|it| (it - kept).max(Rate::ZERO))
    }
}

/// One call's usage of a whole relay.
#[derive(Default)]
struct Total {
    stake: Stake,
    /// The shard of its router, and by shard its viewers.
    router: usize,
    viewers: BTreeMap<usize, Viewing>,
    trunks: Trunks,
    recorded: Rate,
}

impl Total {
    fn is_ordinary(&self) -> bool {
        self.stake == Stake::Tiles
    }

    fn sum(&self, part: impl Fn(&Viewing) -> Rate) -> Rate {
        self.viewers.values().map(part).sum()
    }

    fn viewer_count(&self) -> u32 {
        self.viewers.values().map(|it| it.count).sum()
    }

    fn is_used(&self) -> bool {
        self.trunks.count > 0 || self.viewer_count() > 0
    }

    /// What its viewers would spend.
    fn spent(&self) -> Rate {
        self.sum(|it| (it.demand * params().spent_share).max(it.bases + it.uncounted))
    }

    /// Its part of the replicas that the recorder sends, which are `steady` in all.
    fn replicas(&self, steady: Rate) -> Rate {
        self.recorded.min(steady)
    }
}

fn totals(shards: &[Usage]) -> BTreeMap<CallName, Total> {
    let mut totals = BTreeMap::<CallName, Total>::new();
    for (shard, usage) in shards.iter().enumerate() {
        for (call, part) in &usage.calls {
            let total = totals.entry(call.clone()).or_default();
            total.stake = total.stake.max(part.stake);
            total.recorded += part.recorded;
            total.viewers.insert(shard, part.viewers);
            if part.trunks.count > 0 {
                (total.router, total.trunks) = (shard, part.trunks);
            }
        }
    }
    totals
}

/// Finds the greedy calls and curbs them, and takes out of `shards` what they will no longer send.
pub(super) fn settle(
    now: Time,
    (limit, steady): (Rate, Rate),
    shards: &mut [Usage],
    before: &BTreeMap<CallName, Greedy>,
) -> BTreeMap<CallName, Greedy> {
    let totals = totals(shards);
    let share = limit * (admission_params().committed_share * GREEDY_SHARE);
    let top = |it: &Total| it.trunks.real(MaxLevel::Top);
    let all_trunks: Rate = totals.values().filter(|it| it.is_ordinary()).map(top).sum();
    let is_greedy = |it: &Total| match it.stake {
        Stake::Tiles => top(it) > share * GREEDY_SHARE && top(it) > (all_trunks - top(it)) * 2.0,
        _ => it.is_used() || it.recorded > Rate::ZERO,
    };
    let (greedy, modest): (Vec<_>, Vec<_>) = totals.iter().partition(|(_, it)| is_greedy(it));
    let is_shared = totals.values().filter(|it| it.is_used() || is_greedy(it)).count() > 1;
    let mut room = Room::beside(limit, steady, modest.into_iter().map(|(_, it)| it));
    let (mut settled, mut greedy) = (BTreeMap::new(), greedy);
    // An ordinary call keeps its bases whatever is left, and the smaller leave more to the larger.
    greedy.sort_by_key(|(_, it)| (it.stake, top(it) + it.spent()));
    let share = share * (1.0 / greedy.len().max(1) as f64);
    for (done, &(call, total)) in greedy.iter().enumerate() {
        let earlier = before.get(call).and_then(|it| it.curb.as_ref());
        let own = room.less(share * (greedy.len() - done - 1) as f64);
        let curb = is_shared.then(|| own.curb(now, total, share, shards.len(), earlier));
        let kept = curb.as_ref().map(|curb| trim(total, curb, shards));
        let kept = kept.as_ref().unwrap_or(total);
        room.take(kept, steady);
        let reserved = kept.sum(|it| it.reservations) + kept.trunks.reservations;
        let trunks = |level: MaxLevel| kept.trunks.counted[level as usize];
        let firm = reserved + trunks(MaxLevel::Recording) + total.replicas(steady);
        let committed = firm.max(reserved + trunks(MaxLevel::Top));
        let safe = match total.stake {
            Stake::Tiles => firm,
            Stake::Recording => reserved + trunks(MaxLevel::Base),
            Stake::Base => Rate::ZERO,
        };
        settled.insert(call.clone(), Greedy { curb, committed, firm, safe });
    }
    settled
}

/// What other calls leave of a relay.
#[derive(Clone, Copy)]
struct Room {
    /// Beside all that they would send.
    spare: Rate,
    /// Beside their reservations, since bases need room for their keyframes.
    for_bases: Rate,
    /// Beside their bases and recordings, and what they send of that to other relays.
    for_tiles: Rate,
    trunk_tiles: Rate,
}

impl Room {
    fn beside<'a>(limit: Rate, steady: Rate, calls: impl Iterator<Item = &'a Total>) -> Self {
        let (usable, for_bases) =
            (limit * params().usable_share, limit * admission_params().overfull_share);
        let mut room =
            Self { spare: usable, for_bases, for_tiles: usable, trunk_tiles: Rate::ZERO };
        calls.for_each(|call| room.take(call, steady));
        room
    }

    fn take(&mut self, call: &Total, steady: Rate) {
        let [recording, top] = [MaxLevel::Recording, MaxLevel::Top].map(|it| call.trunks.real(it));
        self.spare -= call.spent() + top + call.replicas(steady);
        self.for_bases -= call.sum(|it| it.reservations) + call.trunks.reservations + recording;
        self.for_tiles -= call.sum(|it| it.bases) + recording;
        self.trunk_tiles += top - recording;
    }

    fn less(self, rate: Rate) -> Self {
        Self { spare: self.spare - rate, for_bases: self.for_bases - rate, ..self }
    }

    fn curb(
        &self,
        now: Time,
        call: &Total,
        share: Rate,
        shards: usize,
        old: Option<&Curb>,
    ) -> Curb {
        let (mut trunks, mut viewers) = (u32::MAX, vec![u32::MAX; shards]);
        let mut bases = Rate::ZERO;
        if call.stake == Stake::Base {
            let mut left = self.spare.min(self.for_bases).max(share);
            let mut afford = |count: u32, cost: Rate| {
                let each = Rate((cost.0 / i64::from(count.max(1))).max(1));
                let most = u32::try_from(left.0 / each.0).unwrap_or(u32::MAX);
                let spent = each * f64::from(most.min(count));
                (left, bases) = (left - spent, bases + spent);
                most
            };
            let on_trunks = call.trunks.real(MaxLevel::Base) + call.trunks.reservations;
            trunks = afford(call.trunks.count, on_trunks);
            let most = afford(call.viewer_count(), call.sum(|it| it.reservations + it.uncounted));
            viewers = divide(call, most, shards);
        }
        let lacks_bases = trunks < call.trunks.count
            || call.viewers.iter().any(|(&shard, it)| viewers[shard] < it.count);
        let highest = |slack: f64| {
            let fits =
                |&level: &MaxLevel| !lacks_bases && self.fits(call, level, share - bases, slack);
            let least = if call.is_ordinary() { MaxLevel::Recording } else { MaxLevel::Base };
            MaxLevel::ALL.into_iter().rfind(fits).unwrap_or(least).max(least)
        };
        // As with the relay's own level cap, rising costs a chain for every tile.
        let (level, held_at) = old.map_or((MaxLevel::Top, now), |it| (it.max_level, it.held_at));
        let (max_level, held_at) = match highest(params().raise_share) {
            with_slack if with_slack <= level => (level.min(highest(1.0)), now),
            with_slack if now - held_at > params().raise_after => (with_slack, now),
            _ => (level, held_at),
        };
        let lacks_tiles = call.trunks.real(max_level) < call.trunks.real(MaxLevel::Top)
            || (max_level == MaxLevel::Base && call.recorded > Rate::ZERO);
        Curb { max_level, trunks, viewers, binds: lacks_bases || lacks_tiles, held_at }
    }

    /// Whether a call's tiles up to a level are within its `share`, or cost other calls nothing.
    fn fits(&self, call: &Total, level: MaxLevel, share: Rate, slack: f64) -> bool {
        let [base, recording, trunks] =
            [MaxLevel::Base, MaxLevel::Recording, level].map(|it| call.trunks.real(it));
        // Its replicas may be as large as its recording, even while none are being sent.
        let replicas = if call.is_ordinary() { Rate::ZERO } else { call.recorded };
        let for_tiles = self.for_tiles - call.sum(|it| it.bases) - recording;
        let is_fair =
            trunks - recording + self.trunk_tiles <= for_tiles * params().trunk_share * slack;
        trunks - base + replicas <= share * slack
            || call.spent() + trunks + replicas <= self.spare * slack
            || (is_fair && call.is_ordinary())
    }
}

/// How many of a call's viewers each shard may feed, if all together may feed `most`.
fn divide(call: &Total, most: u32, shards: usize) -> Vec<u32> {
    let (fed, mut viewers) = (call.viewer_count(), vec![0; shards]);
    let (spare, among) = (most.saturating_sub(fed), call.viewers.len() as u32);
    for (turn, (&shard, it)) in (0..).zip(&call.viewers) {
        let kept = u64::from(it.count) * u64::from(most.min(fed)) / u64::from(fed.max(1));
        viewers[shard] = kept as u32 + spare / among + u32::from(turn < spare % among);
    }
    viewers
}

/// What is left of a call under a curb. The rest is taken out of `shards`.
fn trim(call: &Total, curb: &Curb, shards: &mut [Usage]) -> Total {
    let part =
        |most: u32, count: u32| if most < count { f64::from(most) / f64::from(count) } else { 1.0 };
    let mut kept = Total { viewers: call.viewers.clone(), ..*call };
    for (&shard, it) in &mut kept.viewers {
        let (part, usage) = (part(curb.viewers[shard], it.count), &mut shards[shard]);
        let rates = [&mut it.bases, &mut it.reservations, &mut it.demand];
        for (own, all) in
            rates.into_iter().zip([&mut usage.bases, &mut usage.reservations, &mut usage.demand])
        {
            *all -= *own - *own * part;
            *own = *own * part;
        }
        it.uncounted = it.uncounted * part;
    }
    let (part, usage) = (part(curb.trunks, call.trunks.count), &mut shards[call.router]);
    kept.trunks.reservations = call.trunks.reservations * part;
    usage.reservations -= call.trunks.reservations - kept.trunks.reservations;
    for level in MaxLevel::ALL {
        let (at, capped) = (level as usize, level.min(curb.max_level) as usize);
        kept.trunks.counted[at] = call.trunks.counted[capped] * part;
        kept.trunks.uncounted[at] = call.trunks.uncounted[capped] * part;
        usage.trunks[at] -= call.trunks.counted[at] - kept.trunks.counted[at];
    }
    if curb.max_level == MaxLevel::Base {
        kept.recorded = Rate::ZERO;
    }
    kept
}
