//! The constants of the policy `room`.

use panorelay_proto::units::TimeDelta;

panorelay_proto::params! {
    /// How relays pass on voices, pointers and the list of participants.
    "room" {
        /// How many participants are heard at once, and how many may point at once.
        speakers: usize = 4,
        /// A speaker or a pointer that has been silent for this long gives up its place.
        speaker_timeout: TimeDelta = TimeDelta::ms(500),
        /// The least mean interval between a participant's signals: room for voice and a pointer.
        /// The excess is dropped.
        signal_interval: TimeDelta = TimeDelta::ms(12),
        /// The size of the token bucket for a participant's signals.
        signal_burst: TimeDelta = TimeDelta::ms(500),
        /// How often gazes are sampled and viewers are told of changes, and how often an unchanged
        /// state is repeated between relays.
        refresh_interval: TimeDelta = TimeDelta::ms(500),
        /// What a shard or a relay has said of the room is dropped when it is this old.
        state_timeout: TimeDelta = TimeDelta::ms(1500),
    }
}
