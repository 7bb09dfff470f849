//! Which frames of a take have too few copies, or have them in too few zones.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::FrameSet;

use crate::interface::Config;
use crate::progress::Copies;
use crate::record::Record;
use crate::roster::{RelayRecord, Roster};

/// While a camera saves, its homes make the third copy, whose holder reports it within this time.
const REPORT_LAG_SECONDS: f64 = 60.0;

/// What protects the frames of one take at present. The audit, repair and drains count nothing else.
struct Protection {
    /// The copies that relays which are up can read.
    copies: Copies,
    /// The frames that were uploaded, and have not been missed since, while a relay relies on an archive.
    archived: FrameSet,
}

impl Protection {
    fn of(record: &Record, roster: &Roster) -> Self {
        let mut copies = Copies::default();
        for (holder, listed) in record.progress.copies.iter().filter(|it| roster.is_up(it.0)) {
            copies.add(holder, &listed.without(&record.unreadable.on(|it| it == holder)));
        }
        let archived = roster.relies_on_archive().then(|| still_archived(record));
        Self { copies, archived: archived.unwrap_or_default() }
    }
}

fn still_archived(record: &Record) -> FrameSet {
    record.archived().without(&record.lost_by_archive())
}

/// The frames of one take that are neither archived nor as safe as the cluster allows.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Shortfall {
    /// Those that are owed, and that no relay which is up has.
    pub unreachable: FrameSet,
    /// Those that are owed, and that no relay has even if all come back.
    pub lost: FrameSet,
    /// Those that have a copy, and should have more.
    pub few_copies: FrameSet,
    /// Those whose copies are in one zone, although their region has another.
    pub one_zone: FrameSet,
}

impl Shortfall {
    /// What the relays that are up and open could mend now.
    pub fn to_repair(record: &Record, roster: &Roster, replicas: usize) -> Self {
        Self::by_region(record, roster, |it| {
            wanted(roster, RelayRecord::accepts_copies, it, replicas)
        })
    }

    /// What is short of all that the cluster could hold if every relay were up. One copy is always too few.
    pub fn to_report(record: &Record, roster: &Roster, replicas: usize) -> Self {
        Self::by_region(record, roster, |region| {
            let (copies, zones) = wanted(roster, RelayRecord::is_expected, region, replicas);
            (copies.max(2), zones)
        })
    }

    /// Each frame is judged by the regions of its own holders, as they judge it themselves. A call may
    /// have moved between regions, and a region may have been renamed.
    fn by_region(
        record: &Record,
        roster: &Roster,
        wanted: impl Fn(&str) -> (usize, usize),
    ) -> Self {
        let mut regions = BTreeMap::<&str, FrameSet>::new();
        for (holder, frames) in record.progress.copies.iter() {
            if let Some(relay) = roster.of_holder(holder).filter(|it| it.is_expected()) {
                regions.entry(&relay.region).or_default().add(frames);
            }
        }
        let mut all = Self::of(record, roster, (1, 1));
        for (region, frames) in regions {
            let here = Self::of(record, roster, wanted(region));
            all.few_copies.add(&here.few_copies.common(&frames));
            all.one_zone.add(&here.one_zone.common(&frames));
        }
        all
    }

    fn of(record: &Record, roster: &Roster, (wanted_copies, wanted_zones): (usize, usize)) -> Self {
        if record.deleted {
            return Self::default();
        }
        let copies = &record.progress.copies;
        let Protection { copies: sound, archived } = Protection::of(record, roster);
        let (up, present) = (sound.iter(), sound.on(|_| true).without(&archived));
        let fewer_than = |count| present.without(&in_at_least(count, up.clone().map(|it| it.1)));

        let mut few_copies = fewer_than(wanted_copies);
        if !record.writers.is_empty() {
            let recent = present.end().saturating_sub(record.frames_in(REPORT_LAG_SECONDS));
            let failed = copies.on(|it| !roster.is_up(it)).union(&record.unreadable.on(|_| true));
            few_copies = (few_copies.common(&failed))
                .union(&few_copies.before(recent))
                .union(&fewer_than(wanted_copies.min(2)));
        }
        let mut by_zone = BTreeMap::<_, FrameSet>::new();
        for (holder, frames) in up.clone() {
            by_zone.entry(roster.of_holder(holder).map(|it| &it.zone)).or_default().add(frames);
        }
        let unreachable = record.owed().without(&archived).without(&present);
        let mut lost = unreachable
            .without(&still_archived(record))
            .without(&copies.on(|holder| roster.may_exist(holder)));
        // A witness enters the frames that it knows to be held twice, perhaps before their holders do.
        if !lost.is_empty() && roster.may_lack_copies() {
            lost = FrameSet::default();
        }
        Self {
            lost,
            unreachable,
            few_copies,
            one_zone: present.without(&in_at_least(wanted_zones, by_zone.values())),
        }
    }

    /// The frames that a holder should copy.
    pub fn repairable(&self) -> FrameSet {
        self.few_copies.union(&self.one_zone)
    }
}

/// How many copies, and in how many zones, the chosen relays can give a frame of a region.
/// Copies leave the region only if it cannot hold two.
fn wanted(
    roster: &Roster,
    is_chosen: fn(&RelayRecord) -> bool,
    region: &str,
    replicas: usize,
) -> (usize, usize) {
    let chosen = roster.iter().map(|(_, record)| record).filter(|it| is_chosen(it));
    let near = chosen.clone().filter(|record| record.region == region);
    let zones: BTreeSet<_> = near.clone().map(|record| &record.zone).collect();
    (replicas.min(near.count()).max(chosen.take(2).count()), zones.len().min(2))
}

/// How many other open disks must have each frame before a closed one may go. The last copy is left to
/// repair, since most relays that drain come back with their disks.
pub fn handover_copies(roster: &Roster, replicas: usize) -> usize {
    roster.those(RelayRecord::accepts_copies).len().min(replicas.max(2) - 1)
}

/// The frames of a take that keep a closed relay from going, saved or not.
pub fn not_handed_over(record: &Record, roster: &Roster, config: &Config) -> FrameSet {
    lacking_elsewhere(record, roster, config.relay, handover_copies(roster, config.replicas))
}

/// The frames of a take on a closed relay that are neither archived nor on so many open disks.
pub fn lacking_elsewhere(
    record: &Record,
    roster: &Roster,
    relay: RelayId,
    disks: usize,
) -> FrameSet {
    if record.deleted {
        return FrameSet::default();
    }
    let copies = &record.progress.copies;
    let Protection { copies: sound, archived } = Protection::of(record, roster);
    let open = sound.iter().filter(|&(holder, _)| roster.is_open(holder)).map(|it| it.1);
    let safe = in_at_least(disks, open);
    copies.on(|holder| holder.relay == relay).without(&archived).without(&safe)
}

/// The frames that are in at least `count` of the sets.
fn in_at_least<'a>(count: usize, sets: impl Iterator<Item = &'a FrameSet>) -> FrameSet {
    let mut by_count = vec![FrameSet::default(); count + 1];
    by_count[0] = (0..u32::MAX).into();
    for set in sets {
        for count in (1..=count).rev() {
            let promoted = by_count[count - 1].common(set);
            by_count[count].add(&promoted);
        }
    }
    by_count.swap_remove(count)
}
