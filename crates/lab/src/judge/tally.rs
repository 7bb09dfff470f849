//! What has been found of any number of viewers.
//!
//! It holds whole numbers only, so tallies add up to the same in any order, on any threads.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::units::TimeDelta;
use serde::{Deserialize, Serialize};

use super::merge::{Examples, Merge, Most};
use super::psnr_tally::PsnrTally;
use super::turns::Turn;
use crate::histogram::Histogram;
use crate::history::{ByteSeries, HeardVoices, Run};
use crate::report::{Cause, Violations};

/// Defines a struct that merges field by field.
macro_rules! merged {
    ($(#[$doc:meta])* $name:ident { $($(#[$about:meta])* $field:ident: $type:ty,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Debug, Default, Serialize, Deserialize)]
        pub struct $name { $($(#[$about])* pub $field: $type,)* }

        impl Merge for $name {
            fn merge(&mut self, other: &Self) {
                $(Merge::merge(&mut self.$field, &other.$field);)*
            }
        }
    };
}

merged! {
    /// All that is kept of the viewers judged so far.
    Tally {
        cohorts: Vec<CohortTally>,
        /// Turns in calls of up to 40 viewers, and in larger ones.
        by_call_size: [TurnTally; 2],
        late: BTreeMap<Cause, LateTally>,
        violations: Violations,
        /// The first few viewers to whom a promise was broken.
        wronged: BTreeSet<usize>,
        longest_gap: Most<TimeDelta>,
        long_gaps: u64,
        voices: VoiceTally,
        /// One for each fault of the run.
        faults: Vec<FaultTally>,
        /// What the viewers of each call with a storm received.
        storm_egress: BTreeMap<usize, ByteSeries>,
        /// After the warm-up: bytes of units, reports, and time watched.
        bytes: u64,
        reports: u64,
        watched_us: u64,
        /// The number of turns of the stored viewer with the most, and its number.
        liveliest: Most<Option<(usize, usize)>>,
    }
}

merged! {
    /// One cohort's turns, and what its guards are worked out from.
    CohortTally {
        admitted: u64,
        refused: u64,
        turns: TurnTally,
        age: Histogram,
        frames_shown: Share,
        time_frozen: Share,
        focus_sharp: Share,
        viewport_above_base: Share,
        mostly_late: Share,
        /// Nominal bits displayed, of those that the link or the top level allows.
        quality: Share,
        rightly_sacrificed: Share,
        /// From asking to the first picture, less three round trips.
        join: Histogram,
        wrongly_refused: u64,
        /// Time stalled, of the time that was guarded.
        stall: Share,
        /// Pictures whose age was near that of all in the second before.
        even_age: Share,
        /// The most tracks in one displayed frame.
        most_tracks: Most<usize>,
        /// The most bytes that a viewer with a budget received in one window of that.
        most_in_window: Most<usize>,
        /// Guarded time in which the viewers' links added up to more than the egress.
        overloaded: Share,
        eye: EyeTally,
        psnr: PsnrTally,
        bytes: ByteTally,
        /// Packets that queues and policers dropped.
        congestion: Share,
        /// By the link's number.
        shared_links: BTreeMap<usize, SharedTally>,
    }
}

merged! {
    /// Bytes of real footage, by their use.
    ByteTally {
        base: u64,
        on_screen: u64,
        beside_screen: u64,
        ancestors: u64,
        never_used: u64,
    }
}

merged! {
    /// The packets of voice that viewers heard after the warm-up.
    VoiceTally {
        transit: Histogram,
        missed: u64,
        longest_gap: Most<TimeDelta>,
    }
}

merged! {
    /// What the eye sees, from the warm-up and the first picture on.
    EyeTally {
        watched_us: u64,
        stall_us: u64,
        /// Time with the head still, and the shares of the viewport that fell in it.
        still_us: u64,
        flicker_millionths: u64,
        /// The bare share of the viewport, integrated over time.
        bare_us: u64,
        /// The picture's age, integrated over time.
        age_ms_us: u64,
    }
}

merged! {
    /// The rates, in bit/s, at which the viewers of one shared link received units.
    SharedTally {
        viewers: u64,
        sum: u64,
        least: Most<Option<Reverse<u64>>>,
    }
}

merged! {
    /// Turn-to-sharp, for each kind of turn.
    TurnTally {
        all: Histogram,
        large: Histogram,
        storm: Histogram,
        by_owed: [Histogram; 3],
        by_trend: [Histogram; 3],
        /// With footage: all, large and storm turns without a margin over the rival.
        matching: [Histogram; 3],
        beyond_rivals: u64,
    }
}

merged! {
    /// The late turns of one cause.
    LateTally {
        by_owed: [u64; 3],
        by_trend: [u64; 3],
        took: Histogram,
        examples: Examples,
    }
}

merged! {
    /// The viewers that one fault touched.
    FaultTally {
        longest_gap: Most<TimeDelta>,
        sharp_again: Histogram,
        /// The longest wait of those whose edge or standby it struck.
        new_standby: Most<TimeDelta>,
        /// The worst of all viewers, touched or not.
        stall: Most<TimeDelta>,
    }
}

merged! {
    /// A ratio, kept as its numerator and denominator.
    Share {
        part: u64,
        whole: u64,
    }
}

impl Tally {
    /// The tally of no viewers.
    pub fn new(run: &Run) -> Self {
        Self {
            cohorts: run.scenario.cohorts().map(|_| CohortTally::default()).collect(),
            faults: vec![FaultTally::default(); run.faults.len()],
            ..Self::default()
        }
    }
}

impl VoiceTally {
    pub fn record(&mut self, heard: &HeardVoices) {
        for (steps, &packets) in (0..).zip(&heard.transit) {
            self.transit.record_many(TimeDelta(HeardVoices::STEP.0 * steps), packets.into());
        }
        self.missed += heard.missed;
        self.longest_gap.see(heard.longest_gap);
    }
}

impl TurnTally {
    pub fn record(&mut self, turn: &Turn) {
        self.all.record(turn.took);
        self.by_owed[usize::from(turn.owed) - 1].record(turn.took);
        self.by_trend[turn.trend as usize].record(turn.took);
        if turn.large {
            self.large.record(turn.took);
        }
        if turn.storm {
            self.storm.record(turn.took);
        }
        self.beyond_rivals += u64::from(turn.is_beyond_rivals);
        for (kind, is_of_kind) in self.matching.iter_mut().zip([true, turn.large, turn.storm]) {
            if let Some(took) = turn.took_to_match.filter(|_| is_of_kind) {
                kind.record(took);
            }
        }
    }
}

impl Share {
    /// Adds an amount to the denominator, and to the numerator too if it is part of the share.
    pub fn count(&mut self, amount: u64, is_part: bool) {
        self.part += if is_part { amount } else { 0 };
        self.whole += amount;
    }

    /// From 0 to 1, unless nothing was counted.
    pub fn value(&self) -> Option<f64> {
        (self.whole > 0).then(|| self.part as f64 / self.whole as f64)
    }
}
