//! The sans-I/O interface between a state machine and its driver: QUIC on a socket, a browser or
//! the simulator.

use std::net::SocketAddr;

use crate::member::Endpoint;
use crate::recording::RecorderMessage;
use crate::units::{Time, TimeDelta};
use crate::wire::{Datagram, Media, Message};

/// Identifies one connection of one machine. An id is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnId(pub u64);

/// Something that happened on a connection.
#[derive(Debug)]
pub enum Event<'a> {
    /// The handshake finished, whichever side dialled.
    Opened,
    /// The connection ended: the peer closed it, it timed out, it never opened, or the peer sent
    /// something malformed.
    Closed,
    /// The next message of the connection's ordered, reliable stream.
    Message(Message),
    /// An unreliable datagram. Datagrams may be lost, duplicated or reordered.
    Datagram(Datagram<'a>),
}

/// The host to which a browser sends the HTTP request of [`Net::probe`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Host<'a> {
    /// A relay; none for the host that the page named.
    pub endpoint: Option<&'a Endpoint>,
    /// Whether to set `fetch`'s `credentials: "include"`. Browsers keep such requests in a separate
    /// connection pool, which gives a probe a fresh socket.
    pub with_credentials: bool,
}

/// Who is to answer at a UDP port that all of a relay shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Listener {
    /// The shard of this number.
    Shard(u16),
    /// The recorder.
    Recorder,
}

/// What the socket of a connection over TCP says of itself. Such a connection loses no datagram, but holds
/// up all that follow one which it has to send again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamState {
    /// How long a packet that is written now would at least wait, in the socket and in the link.
    pub backlog: TimeDelta,
    /// How many packets have crossed the link, and wait at the receiver for an earlier one.
    pub held: usize,
}

impl StreamState {
    /// That of a socket which says nothing.
    pub const UNKNOWN: Self = Self { backlog: TimeDelta::ZERO, held: 0 };

    /// For how long one lost packet may silence a connection: until a later burst has shown the loss, and
    /// then a round trip and the time that TCP allows for reordering.
    pub fn repair_time(rtt: TimeDelta) -> TimeDelta {
        TimeDelta::ms(25) + rtt * 1.5
    }
}

/// What a machine can do to the network.
///
/// The transport neither queues nor paces datagrams: machines do both, because only they know
/// what is still worth sending.
pub trait Net {
    /// Starts a connection. [`Event::Opened`] or [`Event::Closed`] follows.
    fn dial(&mut self, address: SocketAddr) -> ConnId;
    /// Like [`Self::dial`], for a viewer that has yet to be admitted. Its handshake gives way to all
    /// others, and a full relay may answer it with [`Refusal::of_handshake`](crate::wire::Refusal::of_handshake).
    fn dial_as_newcomer(&mut self, address: SocketAddr) -> ConnId {
        self.dial(address)
    }
    /// Like [`Self::dial`], for an address that several may share.
    fn dial_listener(&mut self, address: SocketAddr, _listener: Listener) -> ConnId {
        self.dial(address)
    }
    /// Starts a connection to a relay whose name and certificate are known, which a browser needs.
    fn dial_endpoint(&mut self, endpoint: &Endpoint) -> ConnId {
        match endpoint.shard {
            Some(shard) => self.dial_listener(endpoint.address, Listener::Shard(shard)),
            None => self.dial(endpoint.address),
        }
    }
    /// The addresses that a client's entries have now, if its driver looks their names up.
    fn entries(&self) -> Option<Vec<SocketAddr>> {
        None
    }
    /// Requests `GET /entry`, which lists relays to dial. Only a browser's driver does so, and it
    /// hands the answer to the viewer with the same probe number.
    fn probe(&mut self, _probe: usize, _host: Host<'_>) {}
    /// Closes a connection, after briefly trying to deliver its pending messages. No event follows.
    fn close(&mut self, conn: ConnId);
    /// Stops or resumes the reading of a connection's messages. A peer is trusted with more once its first
    /// message has left it open, so a machine that cannot judge that one at once pauses until it has.
    fn pause_reading(&mut self, _conn: ConnId, _is_paused: bool) {}
    /// Sends a message, reliably and in order. It is queued until the connection opens.
    fn send(&mut self, conn: ConnId, message: Message);
    /// Sends a datagram now. Those sent one after another on a connection leave as one burst.
    fn send_datagram(&mut self, conn: ConnId, datagram: Datagram<'_>);
    /// As [`Self::send_datagram`], for a sender that reuses one packet for a whole burst.
    fn send_media(&mut self, conn: ConnId, media: &Media<'_>) {
        self.send_datagram(conn, Datagram::Media(media.clone()));
    }
    /// The largest encoded datagram that fits one packet of this connection.
    fn max_datagram(&self, conn: ConnId) -> usize;
    /// The size of the messages that wait for the peer or the link to take them.
    fn unsent_bytes(&self, _conn: ConnId) -> usize {
        0
    }
    /// The state of the connection's socket, if it goes over TCP.
    fn stream(&self, _conn: ConnId) -> Option<StreamState> {
        None
    }
    /// A hint to prefetch into the CPU cache the state that sending on `conn` needs.
    fn prefetch(&self, _conn: ConnId) {}
}

/// A sans-I/O state machine: a camera, a viewer, a relay's shard or a recorder.
pub trait Machine {
    /// Handles one event. `now` is monotonic.
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net);
    /// Runs the timers that are due. A spurious call is harmless.
    fn wake(&mut self, now: Time, net: &mut dyn Net);
    /// When [`Self::wake`] is next needed. Any call on the machine may change it.
    fn deadline(&self) -> Time;
    /// Whether it would refuse any newcomer, so that a driver which is short of time need not shake hands.
    fn is_full(&self, _now: Time) -> bool {
        false
    }
    /// Whether so many relays link with it that their handshakes should wait, in a driver that is short of time,
    /// until the media is done.
    fn is_crowded(&self) -> bool {
        false
    }
    /// Whether a connection's messages should wait likewise.
    fn can_wait(&self, _conn: ConnId) -> bool {
        false
    }
    /// About how many more newcomers its thread has the CPU to serve.
    fn spare_seats(&self) -> usize {
        usize::MAX
    }
    /// How far apart it keeps a peer's bursts to save CPU. Acknowledgements of datagrams wait for those.
    fn burst_gap(&self) -> TimeDelta {
        TimeDelta::ZERO
    }
    /// A hint to prefetch into the CPU cache the state that the machine's next calls will use.
    fn prefetch(&self) {}
    /// A hint to prefetch the state that a datagram on each of `conns` will use.
    fn prefetch_for(&self, _conns: &[ConnId]) {}
}

impl RecorderMessage {
    /// Sends the message on a connection.
    pub fn send(self, conn: ConnId, net: &mut dyn Net) {
        net.send(conn, self.into());
    }
}
