//! The constants of the policy `room`.

use panorelay_proto::units::{Rate, TimeDelta};

panorelay_proto::params! {
    /// How relays pass on voices, pointers, the list of participants and snapshots.
    "room" {
        /// How many participants are heard at once, and how many may point at once.
        speakers: usize = 4,
        /// A speaker or a pointer that has been silent for this long gives up its place.
        speaker_timeout: TimeDelta = TimeDelta::ms(500),
        /// How long their token buckets save up. The player has room for the 20 packets of voice that this allows.
        signal_burst: TimeDelta = TimeDelta::ms(320),
        /// The most that is passed on of one voice, its redundancy and headers included.
        voice_bitrate: Rate = Rate::mbps(0.1),
        /// How much speech a link may hold up and deliver at once, and still have it heard and recorded.
        held_up_speech: TimeDelta = TimeDelta::ms(10_000),
        /// The least mean interval at which listeners are sent a voice's packets, each of which holds 20 ms.
        catch_up_interval: TimeDelta = TimeDelta::ms(16),
        /// What admission reserves for each open microphone and listener: about what a browser's voice takes.
        voice_reservation: Rate = Rate::mbps(0.065),
        /// Signals are left out once viewers' bases have been queuing for the egress for this long.
        yield_after: TimeDelta = TimeDelta::ms(200),
        /// The same for voices in bundles, which take half as much or less.
        bundles_yield_after: TimeDelta = TimeDelta::ms(300),
        /// The least interval between two bundles of voices, which then hold three packets of each.
        bundle_interval: TimeDelta = TimeDelta::ms(58),
        /// A listener that needed bundles gets them for this long, so that its delay does not waver.
        bundle_hold: TimeDelta = TimeDelta::ms(2000),
        /// The least mean interval at which one participant's pointer is passed on.
        pointer_interval: TimeDelta = TimeDelta::ms(40),
        /// How often gazes are sampled and viewers are told of changes, and how often an unchanged
        /// state is repeated between relays. A state is dropped after three such intervals.
        refresh_interval: TimeDelta = TimeDelta::ms(500),
        /// A run of a call ends when it has had no camera, no guide and nobody waiting for this long.
        memory: TimeDelta = TimeDelta::ms(600_000),
        /// For this long a relay itself remembers an end or an owner's lock, and the catalog that a run
        /// is over.
        lasting_memory: TimeDelta = TimeDelta::ms(86_400_000),
        /// The tickets of a finished take are good for a next one that begins within this time.
        next_take_time: TimeDelta = TimeDelta::ms(120_000),
        /// How often the decisions of a running call are saved again, so that their age is known.
        save_interval: TimeDelta = TimeDelta::ms(20_000),
        /// How often a guide's relay asks the homes for seats and knocks, and how long a lock waits for
        /// their answer.
        census_interval: TimeDelta = TimeDelta::ms(1000),
        /// How often relays compare their readings of the clock of a call that has a guide.
        clock_interval: TimeDelta = TimeDelta::ms(2000),
        /// How often a guide is sent to a relay that may lack a decision.
        carry_interval: TimeDelta = TimeDelta::ms(2000),
        /// For how long after a decision that is tried, since those relays may well be dead.
        carry_time: TimeDelta = TimeDelta::ms(20_000),
        /// A new home that no relay can tell the decisions waits this long for those that are silent.
        briefing_timeout: TimeDelta = TimeDelta::ms(500),
        /// A home that has heard no camera and no relay for this long and a frame may have missed a decision.
        absent_after: TimeDelta = TimeDelta::ms(500),
        /// How long a relay that was cut off is given to hear what was decided meanwhile.
        catch_up: TimeDelta = TimeDelta::ms(2000),
        /// Whoever has been heard, or has watched for too short a time to be listed, stays listed
        /// for this long.
        listed_after: TimeDelta = TimeDelta::ms(5000),
        /// A snapshot fills a viewer's link up to this share, the live picture included.
        snapshot_link_share: f64 = 0.5,
        /// A snapshot gets this share of a link that the live picture fills.
        snapshot_least_share: f64 = 0.05,
    }
}
