//! Seeing whether the port of a relay on this host is closed.
//!
//! The kernel reports an ICMP "port unreachable" as an error on the connected socket that sent to
//! that port. A firewall that rejects sends the same, so the kernel's own table of sockets must
//! agree. That alone would miss a port that is forwarded into a container.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::{fs, io};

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
        for (relay, address) in recorder.probes() {
            if self.0.len() < MAX_PROBED && !self.0.contains_key(&relay) {
                self.0.extend(send(address).ok().map(|socket| (relay, (socket, now))));
            }
        }
        // Within one host the answer is there at once.
        self.0.retain(|&relay, (socket, sent)| {
            let error = socket.take_error().ok().flatten();
            let is_refused = error.is_some_and(|it| it.kind() == io::ErrorKind::ConnectionRefused);
            if is_refused && is_unbound(socket).unwrap_or(false) {
                recorder.on_port_closed(now, relay);
            }
            !is_refused && now - *sent < TIMEOUT
        });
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

/// Whether a probe went to an address of this host, and no socket here has that port.
fn is_unbound(probe: &UdpSocket) -> io::Result<bool> {
    let (from, to) = (probe.local_addr()?, probe.peer_addr()?);
    if !to.ip().is_loopback() && to.ip() != from.ip() {
        return Ok(false);
    }
    let mut table = fs::read_to_string("/proc/thread-self/net/udp")?;
    match fs::read_to_string("/proc/thread-self/net/udp6") {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        more => table += &more?,
    }
    // Relays of one host may have one port at different addresses.
    let mapped = match to.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped().into(),
        ip => ip,
    };
    let ips = [to.ip(), mapped, Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()];
    let names = ips.map(|ip| format!("{}:{:04X}", as_in_table(ip), to.port()));
    let mut bound = table.lines().filter_map(|line| line.split_whitespace().nth(1));
    Ok(!bound.any(|local| names.iter().any(|name| name == local)))
}

/// An address as proc_net(5) has it: in hexadecimal words of the machine's byte order.
fn as_in_table(ip: IpAddr) -> String {
    let bytes = match ip {
        IpAddr::V4(ip) => ip.octets().to_vec(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    bytes.as_chunks().0.iter().map(|&word| format!("{:08X}", u32::from_ne_bytes(word))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a probe, which must be refused, shows the port to be closed.
    fn is_found_closed(address: SocketAddr) -> bool {
        let probe = send(address).unwrap();
        probe.set_nonblocking(false).unwrap();
        assert_eq!(probe.recv(&mut [0]).unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
        is_unbound(&probe).unwrap()
    }

    #[test]
    fn a_port_that_is_open_is_not_taken_for_closed_because_packets_to_it_are_rejected() {
        // A connected socket has the kernel reject what any other sends it, as a firewall would.
        let relay = UdpSocket::bind("127.0.7.1:0").unwrap();
        relay.connect("127.0.0.1:9").unwrap();
        let address = relay.local_addr().unwrap();
        assert!(!is_found_closed(address));
        assert!(is_found_closed((Ipv4Addr::new(127, 0, 7, 2), address.port()).into()));
    }
}
