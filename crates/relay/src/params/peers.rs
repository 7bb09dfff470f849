//! The constants of the policy `peers`.

use panorelay_proto::units::TimeDelta;

panorelay_proto::params! {
    /// How relays that share a call watch each other.
    "peers" {
        /// The most relays of its own region that one relay feeds with a call. Each takes about 1.3% of
        /// a core at 8K, and each further level of the tree a few milliseconds.
        children: usize = 8,
        /// At a relay that has more links than this for one call, other relays' handshakes and requests wait for the
        /// media. With fewer, most new links are branches of a tree, and viewers wait for them.
        crowded_links: usize = 24,
        /// With no feedback on any trunk for this long, a relay pings its peers. One that has had the base
        /// from only one parent for this long takes its tiles from that one too.
        ping_after: TimeDelta = TimeDelta::ms(80),
        /// How long beyond one RTT the answer to a ping is awaited: enough for one retransmission.
        pong_margin: TimeDelta = TimeDelta::ms(100),
        /// The RTT between relays that is assumed until a trunk has measured one.
        initial_rtt: TimeDelta = TimeDelta::ms(200),
        /// How often each relay sends its load to a peer, which also shows it to be alive. A relay
        /// that has had no new base for this long asks where the call's homes are.
        load_interval: TimeDelta = TimeDelta::ms(300),
        /// A relay that has been silent for this long is given no more work. After twice as
        /// long its connection is closed. A relay that no other has answered for this long is
        /// partitioned.
        suspect_after: TimeDelta = TimeDelta::ms(750),
        /// A relay that has not answered a dial within this time is passed over, though the dial
        /// goes on. A relay is dialled at most once in twice this time.
        dial_timeout: TimeDelta = TimeDelta::ms(250),
        /// The most dials that a shard has unanswered at a relay which is silent or has just come back,
        /// or while either of the two is overloaded.
        dial_window: usize = 4,
        /// A shard that has no time to spare may have one dial under way, and one more for so many of its calls.
        calls_for_a_dial: usize = 12,
        /// Tiles avoid a path between relays that loses this share of its packets, until it loses a quarter of that.
        lossy_share: f64 = 0.15,
        /// That share is a mean over about this many packets.
        loss_packets: f64 = 100.0,
        /// For how long it is remembered once nothing comes by the path.
        loss_memory: TimeDelta = TimeDelta::ms(10_000),
        /// A home waits this much longer before it makes way for a lossy path than for a dead one.
        lossy_wait: TimeDelta = TimeDelta::ms(2000),
        /// A relay pulls a call's tiles for this long after its last viewer has gone, since
        /// starting again costs every chain.
        tiles_linger: TimeDelta = TimeDelta::ms(3000),
    }
}
