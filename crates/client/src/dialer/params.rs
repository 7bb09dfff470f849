//! The constants of the policy `dialer`.

use panorelay_proto::units::TimeDelta;

panorelay_proto::params! {
    /// How often a camera or a viewer dials while it has no relay.
    "dialer" {
        /// The next address is dialled as well after this long without a handshake (as in Happy
        /// Eyeballs, RFC 8305).
        interval: TimeDelta = TimeDelta::ms(150),
        /// The interval while a picture is waiting. It is out of step with QUIC's own
        /// retransmissions, so that those fill the gaps.
        urgent_interval: TimeDelta = TimeDelta::ms(65),
        /// After six dials, once each address has been tried, the interval doubles up to this, unless a picture is
        /// waiting. Relays that all fail to answer may be overwhelmed by dials.
        idle_interval: TimeDelta = TimeDelta::ms(2000),
        /// How long a relay that has finished its handshake gets to answer, beyond an RTT. It is
        /// also the longest interval while a picture is waiting, however thin the link.
        answer_timeout: TimeDelta = TimeDelta::ms(500),
        /// How long a handshake is waited for, when it is the only one or is no longer needed.
        handshake_timeout: TimeDelta = TimeDelta::ms(1000),
        /// The longest that a relay is believed which says that the call has no camera.
        max_waiting: TimeDelta = TimeDelta::ms(15_000),
        /// A relay that has refused the client is left alone for this long. If no other has had its
        /// say by then, the user is told of the refusal.
        second_opinion_timeout: TimeDelta = TimeDelta::ms(5000),
        /// A refusal that lasts less than this concerns its own relay, and another is tried at once.
        brief_refusal: TimeDelta = TimeDelta::ms(2500),
        /// The first interval between a browser's dials to relays that it cannot probe. It then
        /// triples, up to `max_blind_interval`.
        blind_interval: TimeDelta = TimeDelta::ms(400),
        /// The longest interval between a browser's dials to relays that it cannot probe.
        max_blind_interval: TimeDelta = TimeDelta::ms(60_000),
    }
}
