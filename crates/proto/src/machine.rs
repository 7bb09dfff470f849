//! What joins a state machine to the world, be it QUIC on a socket or the simulator.

use std::net::SocketAddr;

use crate::member::Endpoint;
use crate::recording::RecorderMessage;
use crate::units::Time;
use crate::wire::{Datagram, Message};

/// One connection of one machine. A number is never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnId(pub u64);

/// Something that happened on a connection.
#[derive(Debug)]
pub enum Event<'a> {
    /// The handshake finished, whichever side dialled.
    Opened,
    /// The peer closed it, it timed out, it never opened, or the peer sent something malformed.
    Closed,
    /// The next message of its ordered, reliable stream.
    Message(Message),
    /// A datagram, which may have been lost, repeated or overtaken instead.
    Datagram(Datagram<'a>),
}

/// Whom a browser asks in [`Net::probe`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Host<'a> {
    /// A relay; none for the host that the page named.
    pub endpoint: Option<&'a Endpoint>,
    /// Whether to ask as if with cookies. Browsers keep such requests on sockets of their own.
    pub with_credentials: bool,
}

/// What a machine can do to the network.
///
/// The transport neither queues nor paces datagrams: machines do both, because only they know
/// what is still worth sending.
pub trait Net {
    /// Starts a connection. [`Event::Opened`] or [`Event::Closed`] follows.
    fn dial(&mut self, address: SocketAddr) -> ConnId;
    /// Starts a connection to a relay whose name and key are known. A browser needs those.
    fn dial_endpoint(&mut self, endpoint: &Endpoint) -> ConnId {
        self.dial(endpoint.address)
    }
    /// Asks by HTTP where to enter the cluster. Only a browser does so, and hands the answer to its
    /// viewer with the same number.
    fn probe(&mut self, _probe: usize, _host: Host<'_>) {}
    /// Ends a connection, after a short try at delivering its messages. No event follows.
    fn close(&mut self, conn: ConnId);
    /// Sends a message, reliably and in order. Before the connection opens, it waits.
    fn send(&mut self, conn: ConnId, message: Message);
    /// Sends a datagram now. Those sent one after another on a connection leave as one burst.
    fn send_datagram(&mut self, conn: ConnId, datagram: Datagram<'_>);
    /// The largest encoded datagram that fits one packet of this connection.
    fn max_datagram(&self, conn: ConnId) -> usize;
    /// Asks the processor for what sending on a connection needs. It changes nothing.
    fn prefetch(&self, _conn: ConnId) {}
}

/// A camera, a relay's shard or a viewer.
pub trait Machine {
    /// Takes in one event. `now` never goes back.
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net);
    /// Does whatever is due. Harmless when nothing is.
    fn wake(&mut self, now: Time, net: &mut dyn Net);
    /// When [`Self::wake`] is next needed. Any call on the machine may change it.
    fn deadline(&self) -> Time;
    /// Asks the processor for the state that its next calls will use. It changes nothing.
    fn prefetch(&self) {}
    /// The same for a datagram on each of these connections.
    fn prefetch_for(&self, _conns: &[ConnId]) {}
}

impl RecorderMessage {
    /// Sends the message on a connection.
    pub fn send(self, conn: ConnId, net: &mut dyn Net) {
        net.send(conn, self.into());
    }
}
