//! What one shard would send, as it tells the first shard at each tick.

use std::collections::BTreeMap;

use panorelay_cc::filter::Selection;
use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::RecordMode;
use panorelay_proto::sphere::Tile;
use panorelay_proto::unit::{Level, Track};
use panorelay_proto::units::Rate;
use panorelay_proto::wire::Want;

use super::cpu::CpuUsage;
use super::excess::Stake;

/// The most that a relay sends to each other relay. Each step includes those before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum MaxLevel {
    Base,
    /// The base and the levels that may be recorded, to a call's recorder.
    Recording,
    Low,
    Middle,
    #[default]
    Top,
}

impl MaxLevel {
    pub const ALL: [Self; 5] = [Self::Base, Self::Recording, Self::Low, Self::Middle, Self::Top];

    /// What flows to a relay that wants `want`, and is the recorder of a take in mode `record`.
    pub fn select(self, want: Want, record: RecordMode) -> Selection {
        let records = want >= Want::Recorded && self >= Self::Recording;
        let flows = |level: Level| {
            (want == Want::All && self >= [Self::Low, Self::Middle, Self::Top][level.index()])
                || (records && record.may_record(Track::of(Tile(0), level)))
        };
        let levels = Level::ALL.map(flows);
        Selection { essentials: want >= Want::Base, levels }
    }
}

/// What the feeds of one shard take.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Feeds {
    pub bases: Rate,
    /// The part of that which is covered by [leases](super::seats).
    pub leased_bases: Rate,
    /// All that is reserved for leases, those of absent viewers too.
    pub leases: Rate,
}

/// What one shard would send.
#[derive(Clone, Debug, Default)]
pub(super) struct Usage {
    pub viewers: u32,
    /// Its viewers and its trunks, counted in viewers.
    pub work: u32,
    pub bases: Rate,
    /// As in [`Feeds`].
    pub leased_bases: Rate,
    pub leases: Rate,
    /// The part of `leases` that is kept for absent viewers. No newcomer is given that room.
    pub dormant: Rate,
    /// The room that the bases to viewers and relays need, which is more if their keyframes are huge.
    pub base_reservations: Rate,
    /// All that admission keeps for its viewers: their floors, and the voices that they listen to.
    pub reservations: Rate,
    /// For each call with voices or pointers, what they would take, and for how many listeners.
    pub signals: Vec<(Rate, u32)>,
    /// What its viewers would take, bases included.
    pub demand: Rate,
    /// What it would send to other relays under each level cap.
    pub trunks: [Rate; MaxLevel::ALL.len()],
    /// The reservations of its standbys, by the edge that they are on.
    pub handovers: BTreeMap<RelayId, Rate>,
    /// Each call's part of all this.
    pub calls: BTreeMap<CallName, CallUsage>,
    /// Whether any of its calls hears another relay.
    pub has_live_peer: bool,
    /// Whether any of its calls has long tried in vain to reach another relay.
    pub has_unreachable_peer: bool,
    pub cpu: CpuUsage,
}

impl Usage {
    pub fn feeds(&self) -> Feeds {
        let Self { bases, leased_bases, leases, .. } = *self;
        Feeds { bases, leased_bases: leased_bases.min(bases), leases }
    }

    /// What it sends to other relays under a level cap.
    pub fn trunks_under(&self, max_level: MaxLevel) -> Rate {
        self.trunks[max_level as usize]
    }
}

/// One call's part of a shard's [`Usage`].
#[derive(Clone, Debug, Default)]
pub(super) struct CallUsage {
    pub stake: Stake,
    pub viewers: Viewing,
    /// The trunks on which other relays pull it, whether or not it has room for them.
    pub trunks: Trunks,
    /// What the shard hands to the recorder, which may have to send it on.
    pub recorded: Rate,
    /// The reservations of its standbys by their edges, if its base is at stake.
    pub handovers: BTreeMap<RelayId, Rate>,
}

/// Some viewers that are being fed.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Viewing {
    pub count: u32,
    pub bases: Rate,
    pub reservations: Rate,
    pub demand: Rate,
    /// What their bases take beyond their reservations.
    pub uncounted: Rate,
}

impl Viewing {
    pub fn add(&mut self, base: Rate, reservation: Rate, demand: Rate) {
        self.count += 1;
        self.bases += base;
        self.reservations += reservation;
        self.demand += demand;
    }
}

/// The trunks of one call.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Trunks {
    pub count: u32,
    /// The room that their bases' keyframes need.
    pub reservations: Rate,
    /// What they would carry under each level cap, as far as that is counted, and what beyond.
    pub counted: [Rate; MaxLevel::ALL.len()],
    pub uncounted: [Rate; MaxLevel::ALL.len()],
}

impl Trunks {
    pub fn real(&self, level: MaxLevel) -> Rate {
        self.counted[level as usize] + self.uncounted[level as usize]
    }
}
