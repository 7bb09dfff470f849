//! The constants of the policy `posts`.

use panorelay_proto::units::{Rate, TimeDelta};

panorelay_proto::params! {
    /// How relays pass on messages and news of notes.
    "posts" {
        /// How long a post is kept, for those who come later or change relay.
        memory: TimeDelta = TimeDelta::ms(600_000),
        /// The most of one call's posts that a newcomer or a new link is sent. That is two minutes at the rates below.
        board_bytes: usize = 320_000,
        /// The most that is kept of its earlier messages for the API. That is the rest of ten minutes, with room to spare.
        earlier_bytes: usize = 1_600_000,
        /// The least mean interval between one seat's messages.
        seat_interval: TimeDelta = TimeDelta::ms(2000),
        /// How long that saves up, which allows five messages at once.
        seat_burst: TimeDelta = TimeDelta::ms(10_000),
        /// What a call's viewers may post together, as JSON. Its guides and its owner may post as much again.
        call_rate: Rate = Rate::mbps(0.008),
        /// How long that saves up, which allows about 200 short messages at once.
        call_burst: TimeDelta = TimeDelta::ms(40_000),
        /// The pace at which a viewer is sent posts, however full its link is. It keeps up with the rates above.
        least_pace: Rate = Rate::mbps(0.016),
        /// The pace at which it is sent them if its link has room.
        most_pace: Rate = Rate::mbps(0.032),
        /// The pace at which another relay is sent them.
        link_pace: Rate = Rate::mbps(0.5),
        /// How long those paces save up.
        pace_burst: TimeDelta = TimeDelta::ms(500),
        /// The share of a relay's egress that one call's posts may take.
        egress_share: f64 = 0.02,
        /// The least that a shard is charged for sending one, which bounds their share of its CPU.
        send_cost: TimeDelta = TimeDelta(200),
    }
}
