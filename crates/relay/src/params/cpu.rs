//! The constants of the policy `cpu`.

use panorelay_proto::units::TimeDelta;

panorelay_proto::params! {
    /// What work costs a relay, in cores of one AMD EPYC, and how much of its own it may commit.
    "cpu" {
        /// A viewer's reports and its fewest bursts, without their bytes.
        viewer: f64 = 0.000_5,
        /// What a shard counts on saving by each burst that it leaves out: about half of what was measured.
        burst: TimeDelta = TimeDelta(10),
        /// A viewer that only stands by.
        standby: f64 = 0.000_05,
        /// A call's router, without its links or its bytes.
        call: f64 = 0.001,
        /// A call's connection to its camera or to another relay.
        link: f64 = 0.000_3,
        /// One Mbit/s that is sent, comes from another relay, or is recorded.
        sent_mbps: f64 = 0.000_15,
        /// One Mbit/s that comes from a camera.
        ingested_mbps: f64 = 0.000_3,
        /// The recorder's work for one camera, and for its share of third replicas, without the bytes.
        recording: f64 = 0.004,
        /// What a connection costs once it is accepted: finishing its handshake, its token, and closing it.
        handshake: TimeDelta = TimeDelta(150),
        /// Waking a thread as often as it may be woken.
        wakeups: f64 = 0.12,
        /// A relay is in a rush while its handshakes cost this share of all its other work.
        rush_share: f64 = 0.06,
        /// The share of its time that a thread may need for what cannot be shed, with the largest
        /// relay lost. The rest is for the handshakes and the chains that such a failure brings.
        usable_share: f64 = 0.9,
        /// A new camera must leave room for the relay's viewers and links to grow by this share.
        call_growth: f64 = 0.25,
        /// A call that waits for its camera holds this many times its own cost against other such
        /// calls, since it is about to cost far more.
        waiting_weight: f64 = 3.0,
        /// A relay has room for this much, whatever it measures: about 130 viewers, or three 8K cameras.
        /// On a busy machine a thread that does little still waits long for a core.
        assured: f64 = 0.08,
        /// A full relay's shard looks for one unknown call in this time.
        search_interval: TimeDelta = TimeDelta::ms(500),
        /// Those that a shard refuses are told to come back at least this far apart, so that a crowd
        /// which waits for room takes little of the core.
        retry_spacing: TimeDelta = TimeDelta::ms(25),
        /// The most that this adds to anyone's wait.
        max_retry_delay: TimeDelta = TimeDelta::ms(50_000),
        /// The time constant with which a relay forgets how fast its cores were.
        memory: TimeDelta = TimeDelta::ms(700),
        /// A relay for which packets wait this long on average is slow, and leaves its work to others.
        slow_lag: TimeDelta = TimeDelta::ms(20),
        /// A relay whose shards are busy for this share of the time could not take a slow relay's work.
        busy_share: f64 = 0.7,
        /// Nor could one that has been overloaded within this time.
        recovery_time: TimeDelta = TimeDelta::ms(10_000),
        /// The time constant of the average of `slow_lag`, and how long other relays' loads count in that decision.
        lag_memory: TimeDelta = TimeDelta::ms(1500),
    }
}
