//! Lets all of a relay's shards and its recorder share one UDP port, each with a socket of its own.
//!
//! The kernel picks the socket by the tag that begins a packet's connection ID, so a connection stays with
//! its shard whatever address it comes from. A browser's first ID is random, and so then is its shard.

use std::io;
use std::net::{SocketAddr, UdpSocket};

/// The sockets of so many shards, and then the recorder's.
#[cfg(target_os = "linux")]
pub(super) fn bind(address: SocketAddr, shards: usize) -> io::Result<Vec<crate::socket::Socket>> {
    use nix::sys::socket::{setsockopt, sockopt};
    use socket2::{Domain, SockRef, Socket, Type};

    // The first is bound alone, so that a second relay on this port fails and does not join the group.
    let first = UdpSocket::bind(address)?;
    SockRef::from(&first).set_reuse_port(true)?;
    let (address, mut group) = (first.local_addr()?, vec![first]);
    for _ in 0..shards {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_reuse_port(true)?;
        socket.bind(&address.into())?;
        group.push(socket.into());
    }
    let mut steering = steering(shards as u32);
    let program = libc::sock_fprog { len: steering.len() as u16, filter: steering.as_mut_ptr() };
    setsockopt(&group[0], sockopt::AttachReusePortCbpf, &program)?;
    let prepare = |udp| {
        let socket = crate::socket::Socket::new(udp)?;
        // The kernel would join packets by their addresses alone, and steer them all by the first.
        _ = setsockopt(&socket, sockopt::UdpGroSegment, &false);
        Ok(socket)
    };
    group.into_iter().map(prepare).collect()
}

/// A program of classic BPF that gives a packet's place in the group.
#[cfg(target_os = "linux")]
fn steering(shards: u32) -> [libc::sock_filter; 9] {
    use libc::{
        BPF_A, BPF_ABS, BPF_ALU, BPF_B, BPF_JA, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_MOD,
        BPF_RET, BPF_W,
    };
    use panorelay_proto::machine::Listener;

    use crate::transport::tag_for;

    // A jump skips so many steps if its condition holds, and so many if not.
    let jump = |code: u32, k, jt, jf| libc::sock_filter { code: code as u16, jt, jf, k };
    let step = |code, k| jump(code, k, 0, 0);
    [
        // The tag follows a short header's first byte, or a long one's version and length.
        step(BPF_LD | BPF_B | BPF_ABS, 0),
        jump(BPF_JMP | BPF_JSET, 0x80, 2, 0),
        step(BPF_LD | BPF_W | BPF_ABS, 1),
        step(BPF_JMP | BPF_JA, 1),
        step(BPF_LD | BPF_W | BPF_ABS, 6),
        jump(BPF_JMP | BPF_JEQ, tag_for(Listener::Recorder), 0, 1),
        step(BPF_RET, shards),
        step(BPF_ALU | BPF_MOD, shards),
        step(BPF_RET | BPF_A, 0),
    ]
}

#[cfg(not(target_os = "linux"))]
pub(super) fn bind(address: SocketAddr, _shards: usize) -> io::Result<Vec<crate::socket::Socket>> {
    UdpSocket::bind(address)?;
    Err(io::Error::new(io::ErrorKind::Unsupported, "only on Linux can shards share a port"))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::event::{PollFd, PollFlags, poll};

    use super::*;
    use crate::socket::RecvBuffer;

    #[test]
    fn a_packet_goes_to_the_socket_of_its_tag_from_whatever_address_it_comes() {
        let group = bind(([127, 0, 0, 1], 0).into(), 5).unwrap();
        let mut inbox = RecvBuffer::default();
        for (tag, place) in [(0, 0), (3, 3), (4, 4), (u32::MAX, 5), (0x1234_5678, 0x1234_5678 % 5)]
        {
            for (host, header) in (1..20).zip([&[0x40][..], &[0xc0, 0, 0, 0, 1, 8]].iter().cycle())
            {
                let sender = UdpSocket::bind(SocketAddr::from(([127, 0, 0, host], 0))).unwrap();
                let packet = [header, &tag.to_be_bytes()[..], &[host; 30]].concat();
                sender.send_to(&packet, group[0].address().unwrap()).unwrap();
                let mut all = Vec::from_iter(group.iter().map(|it| PollFd::new(it, PollFlags::IN)));
                poll(&mut all, None).unwrap();
                assert_eq!(all.iter().position(|it| !it.revents().is_empty()), Some(place));
                group[place].receive(&mut inbox, |_| ());
            }
        }
    }

    #[test]
    fn a_second_relay_cannot_take_the_port() {
        let first = bind(([127, 0, 0, 1], 0).into(), 2).unwrap();
        let second = bind(first[0].address().unwrap(), 2);
        assert_eq!(second.err().map(|it| it.kind()), Some(io::ErrorKind::AddrInUse));
    }
}
