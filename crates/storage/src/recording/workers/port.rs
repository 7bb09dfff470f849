//! Lets a recorder's threads share its UDP port, each with a socket of its own.
//!
//! The kernel picks a socket by the sender's address, so a thread accepts the connections that come to it.
//! Answers to a connection that another thread has dialled, and packets of a peer that has changed its
//! address, bear that thread's tag and are passed on to it.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use panorelay_proto::machine::{Listener, Machine};
use socket2::{Domain, SockRef, Type};

use panorelay_transport::packet::Packet;
use panorelay_transport::runner::Handle;
use panorelay_transport::socket::Socket;
use panorelay_transport::transport::{tag_for, tag_of};

/// A recorder has a thread for each so many of its relay's shards.
const SHARDS_PER_THREAD: usize = 4;
/// With more threads, the first would be the limit anyway.
const MAX_THREADS: usize = 6;
/// The most packets that wait for a thread to which others have passed them. More are lost.
const MAX_PASSED_PACKETS: usize = 2048;

/// How many threads the recorder of a relay with so many shards has.
pub fn thread_count(shards: usize) -> usize {
    // Only Linux spreads senders over the sockets of one port.
    let most = if cfg!(target_os = "linux") { MAX_THREADS } else { 1 };
    shards.div_ceil(SHARDS_PER_THREAD).min(most)
}

/// The sockets of the recorder of a relay with so many shards.
pub fn bind(address: SocketAddr, shards: usize) -> io::Result<Vec<Socket>> {
    // The first is bound alone, so that a second relay on this port fails and does not join the group.
    let mut group = vec![UdpSocket::bind(address)?];
    let address = group[0].local_addr()?;
    for _ in 1..thread_count(shards) {
        SockRef::from(&group[0]).set_reuse_port(true)?;
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_reuse_port(true)?;
        socket.bind(&address.into())?;
        group.push(socket.into());
    }
    group.into_iter().map(Socket::new).collect()
}

/// The tag of one thread among `threads`. That with which clients dial is no thread's, if there are several.
pub(super) fn tag(thread: usize, threads: usize) -> u32 {
    tag_for(Listener::Recorder) - if threads > 1 { thread as u32 + 1 } else { 0 }
}

/// The thread whose connection a packet belongs to, if it names one.
pub(super) fn thread_of(packet: &[u8], threads: usize) -> Option<usize> {
    let named = tag_of(packet)?;
    (0..threads).find(|&thread| tag(thread, threads) == named)
}

/// Passes packets to one thread.
pub(super) type PacketInbox = Box<dyn Fn(Packet<'_>) + Send + Sync>;

pub(super) fn packet_inbox<M: Machine + 'static>(thread: Handle<M>) -> PacketInbox {
    let waiting = Arc::new(AtomicUsize::new(0));
    Box::new(move |Packet { from, local_ip, bytes }| {
        if waiting.load(Ordering::Relaxed) >= MAX_PASSED_PACKETS {
            return;
        }
        let (bytes, counted) = (bytes.to_vec(), waiting.clone());
        waiting.fetch_add(1, Ordering::Relaxed);
        let passed = thread.command(move |now, host, sink| {
            counted.fetch_sub(1, Ordering::Relaxed);
            let packet = Packet { from, local_ip, bytes: &bytes };
            host.receive_urgent(now, [packet].into_iter(), false, sink);
        });
        waiting.fetch_sub(usize::from(passed.is_err()), Ordering::Relaxed);
    })
}
