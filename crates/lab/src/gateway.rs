//! Puts the kernel's own sockets, and whole programs, behind modelled links. Linux only.
//!
//! The clients live in a network namespace whose only way out is a pair of TUN devices. Every IP packet
//! between the two passes its client's [`Link`], so TCP meets the same queue, delay and loss as UDP.
//! All addresses are of loopback, since relays without keys serve no others and browsers trust these.

use std::fs::File;
use std::io;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::process::Command;

use nix::sched::{CloneFlags, setns, unshare};
use panorelay_node::clock;
use panorelay_proto::units::{Time, TimeDelta};
use rustix::event::{PollFd, PollFlags, poll};
use tun_rs::{DeviceBuilder, SyncDevice};

use crate::histogram::Histogram;
use crate::link::{Dropped, HEADER_BYTES, Link, MTU_BYTES, Shaper};

/// Where an IPv4 header has its addresses.
const SOURCE: Range<usize> = 12..16;
const DESTINATION: Range<usize> = 16..20;
/// How many packets a device holds for a gateway that is late. It drops any more, unknown to the model.
const DEVICE_QUEUE: u32 = 100_000;
/// How often an idle gateway asks whether it should go on.
const IDLE_WAKE: TimeDelta = TimeDelta::ms(50);

/// One end of a gateway.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Side {
    /// The namespace in which the gateway was opened.
    Relays,
    /// The gateway's own namespace.
    Clients,
}

/// A namespace for clients, and the way between it and the relays.
pub struct Gateway {
    namespace: File,
    /// The device on the relays' side, and the one on the clients'.
    devices: [SyncDevice; 2],
    first_address: Ipv4Addr,
}

impl Gateway {
    /// The most that can be open at once.
    pub const MAX: usize = 250;

    /// Opens a gateway with a `number` below [`Self::MAX`] that no other open one has.
    pub fn open(number: usize) -> io::Result<Self> {
        assert!(number < Self::MAX, "a gateway's number is part of its addresses");
        let (name, subnet) = (format!("panorelay{number}"), 2 + number as u8);
        let (first_address, all) =
            (Ipv4Addr::new(127, subnet, 0, 1), format!("127.{subnet}.0.0/16"));
        let open_far_side = || {
            unshare(CloneFlags::CLONE_NEWNET)?;
            let device = open_device(&name)?;
            ip("link set lo up")?;
            ip("address flush dev lo")?;
            ip(&format!("address add {first_address}/32 scope global dev {name}"))?;
            ip(&format!("route add local {all} dev lo"))?;
            ip(&format!("route add 127.0.0.0/16 dev {name}"))?;
            Ok((File::open("/proc/thread-self/ns/net")?, device))
        };
        let (namespace, far) = on_own_thread(open_far_side).map_err(|error: io::Error| {
            let advice = "it needs `ip`, /dev/net/tun, and root or `unshare -rn`";
            io::Error::new(error.kind(), format!("cannot make a shaped link ({advice}): {error}"))
        })?;
        let near = open_device(&name)?;
        ip(&format!("route add {all} dev {name} src 127.0.0.1 table local"))?;
        Ok(Self { namespace, devices: [near, far], first_address })
    }

    /// The address that a client must send from. A socket that is not bound has client 0's.
    pub fn address(&self, client: usize) -> Ipv4Addr {
        Ipv4Addr::from_bits(self.first_address.to_bits() + client as u32)
    }

    /// Makes sockets or starts programs in the clients' namespace, where they stay.
    pub fn inside<T: Send>(&self, make: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
        on_own_thread(|| {
            setns(&self.namespace, CloneFlags::CLONE_NEWNET)?;
            make()
        })
    }

    /// The next packet that a side has sent, with the client that it is from or for.
    pub fn receive(&self, from: Side) -> io::Result<Option<(usize, Vec<u8>)>> {
        let mut buffer = [0; MTU_BYTES];
        let field = if from == Side::Relays { DESTINATION } else { SOURCE };
        while let Some(packet) = read(&self.devices[from as usize], &mut buffer)? {
            if let Some(client) = self.client_at(packet, field.clone()) {
                return Ok(Some((client, packet.to_vec())));
            }
        }
        Ok(None)
    }

    /// Hands a side a packet. Its socket has that, and has given any immediate answer, on return.
    pub fn deliver(&self, to: Side, packet: &[u8]) -> io::Result<()> {
        self.devices[to as usize].send(packet).map(drop)
    }

    /// Carries the packets of one client for as long as `clock` gives the run's time, and returns how late
    /// they were handed over. `on_shaped` is told how long each packet for the client queued.
    pub fn run(
        &self,
        link: Link,
        clock: impl Fn() -> Option<Time>,
        mut on_shaped: impl FnMut(Time, Result<TimeDelta, Dropped>),
    ) -> io::Result<Histogram> {
        let [mut down, mut up] = [link.forward(), link.backward()].map(Shaper::new);
        let mut lateness = Histogram::default();
        while let Some(now) = clock() {
            while let Some((_, packet)) = self.receive(Side::Relays)? {
                let leaves = down.link.admit(now, payload_bytes(&packet));
                on_shaped(now, leaves.and_then(|at| down.carry(at, packet).map(|_| at - now)));
            }
            while let Some((_, packet)) = self.receive(Side::Clients)? {
                _ = up.push(now, payload_bytes(&packet), packet);
            }
            for (to, shaper) in [(Side::Clients, &mut down), (Side::Relays, &mut up)] {
                while let Some((due, packet)) = shaper.pop(now) {
                    lateness.record(now - due);
                    self.deliver(to, &packet)?;
                }
            }
            let next = down.deadline().min(up.deadline()).min(now + IDLE_WAKE);
            self.wait(next - clock().unwrap_or(now));
        }
        Ok(lateness)
    }

    fn client_at(&self, packet: &[u8], field: Range<usize>) -> Option<usize> {
        let is_ipv4 = packet.first()? >> 4 == 4;
        let address = u32::from_be_bytes(packet.get(field).filter(|_| is_ipv4)?.try_into().ok()?);
        Some(address.checked_sub(self.first_address.to_bits())? as usize)
    }

    /// Waits for a packet from either side. A signal only ends the wait early.
    fn wait(&self, at_most: TimeDelta) {
        let mut devices = self.devices.each_ref().map(|it| PollFd::new(it, PollFlags::IN));
        _ = poll(&mut devices, clock::duration(at_most).try_into().ok().as_ref());
    }
}

/// The size of an IP packet as a link wants it: that of the UDP payload which would be as large on the wire.
pub fn payload_bytes(packet: &[u8]) -> usize {
    packet.len().saturating_sub(HEADER_BYTES)
}

/// A namespace is a property of a thread, which sockets and children inherit.
fn on_own_thread<T: Send>(act: impl FnOnce() -> T + Send) -> T {
    let outcome = std::thread::scope(|scope| scope.spawn(act).join());
    outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn open_device(name: &str) -> io::Result<SyncDevice> {
    let device = DeviceBuilder::new().name(name).mtu(MTU_BYTES as u16).build_sync()?;
    device.set_nonblocking(true)?;
    // In a user namespace the kernel keeps its usual length, which serves a few clients.
    _ = device.set_tx_queue_len(DEVICE_QUEUE);
    std::fs::write(format!("/proc/sys/net/ipv4/conf/{name}/route_localnet"), "1")?;
    Ok(device)
}

fn read<'a>(device: &SyncDevice, buffer: &'a mut [u8]) -> io::Result<Option<&'a [u8]>> {
    match device.recv(buffer) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
        received => Ok(Some(&buffer[..received?])),
    }
}

fn ip(arguments: &str) -> io::Result<()> {
    let output = Command::new("ip").args(arguments.split(' ')).output()?;
    let complaint =
        || format!("ip {arguments}: {}", String::from_utf8_lossy(&output.stderr).trim());
    output.status.success().then_some(()).ok_or_else(|| io::Error::other(complaint()))
}
