//! Asking a host whether a relay's port is closed. The kernel reports its answer, an ICMP "port
//! unreachable", as an error on the connected socket that sent to that port.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use panorelay_proto::member::RelayId;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_recorder::Recorder;

/// How long an answer is waited for.
const TIMEOUT: TimeDelta = TimeDelta::ms(500);
/// The most relays that are probed at once, since each takes a file descriptor.
const MAX_PROBED: usize = 16;

/// The probes that await an answer, and when each was sent.
#[derive(Default)]
pub(super) struct Probes(BTreeMap<RelayId, (UdpSocket, Time)>);

impl Probes {
    /// Sends the recorder's probes, and tells it of the ports that are closed. It never waits.
    pub fn serve(&mut self, now: Time, recorder: &mut Recorder) {
        self.0.retain(|&relay, (socket, sent)| {
            let error = socket.take_error().ok().flatten();
            let is_closed = error.is_some_and(|it| it.kind() == io::ErrorKind::ConnectionRefused);
            if is_closed {
                recorder.on_port_closed(now, relay);
            }
            !is_closed && now - *sent < TIMEOUT
        });
        for (relay, address) in recorder.probes() {
            if self.0.len() < MAX_PROBED && !self.0.contains_key(&relay) {
                self.0.extend(send(address).ok().map(|socket| (relay, (socket, now))));
            }
        }
    }
}

fn send(to: SocketAddr) -> io::Result<UdpSocket> {
    let any: IpAddr =
        if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0))?;
    socket.set_nonblocking(true)?;
    socket.connect(to)?;
    socket.send(&[0])?;
    Ok(socket)
}
