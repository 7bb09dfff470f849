//! Puts the kernel's own sockets, and whole programs, behind modelled links. Linux only.
//!
//! The clients live in a network namespace whose only way out is a pair of TUN devices. Every IP packet
//! between the two passes its client's [`Link`], so TCP meets the same queue, delay and loss as UDP.
//! All addresses are of loopback, since relays without keys serve no others and browsers trust these.

use std::collections::BTreeMap;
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
use crate::link::{Dropped, HEADER_BYTES, Link, LinkDirection, MTU_BYTES};

/// Where an IPv4 header has its addresses.
const SOURCE: Range<usize> = 12..16;
const DESTINATION: Range<usize> = 16..20;
/// How many packets a device holds for a gateway that is late. It drops any more, unknown to the model.
const DEVICE_QUEUE: u32 = 100_000;
/// At most so many packets are read before those that are due are sent.
const READ_BATCH: usize = 1024;
/// How often an idle gateway asks whether it should go on.
const IDLE_WAKE: TimeDelta = TimeDelta::ms(50);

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

    /// Begins to carry packets over each client's link.
    pub fn traffic(&self, links: &[Link]) -> Traffic<'_> {
        let ways = links.iter().map(|link| [link.forward(), link.backward()]).collect();
        Traffic { gateway: self, ways, in_flight: BTreeMap::new(), count: 0 }
    }

    /// Carries the packets of one client for as long as `clock` gives the run's time, and returns how late
    /// they were handed over. `on_shaped` is told how long each packet for the client queued.
    pub fn run(
        &self,
        link: Link,
        clock: impl Fn() -> Option<Time>,
        mut on_shaped: impl FnMut(Time, Result<TimeDelta, Dropped>),
    ) -> io::Result<Histogram> {
        let (mut traffic, mut lateness) = (self.traffic(&[link]), Histogram::default());
        while let Some(now) = clock() {
            traffic.take_in(now, |_, _| None, |_, fate| on_shaped(now, fate))?;
            while traffic.deadline() <= now {
                lateness.record(now - traffic.deadline());
                traffic.hand_over()?;
            }
            self.wait(traffic.deadline().min(now + IDLE_WAKE) - clock().unwrap_or(now));
        }
        Ok(lateness)
    }

    fn client_at(&self, packet: &[u8], field: Range<usize>) -> Option<usize> {
        let is_ipv4 = packet.first()? >> 4 == 4;
        let address = u32::from_be_bytes(packet.get(field).filter(|_| is_ipv4)?.try_into().ok()?);
        Some(address.checked_sub(self.first_address.to_bits())? as usize)
    }

    /// Waits for a packet from either side. A signal only ends the wait early.
    pub fn wait(&self, at_most: TimeDelta) {
        let mut devices = self.devices.each_ref().map(|it| PollFd::new(it, PollFlags::IN));
        _ = poll(&mut devices, clock::duration(at_most).try_into().ok().as_ref());
    }
}

/// The packets that are on a gateway's links.
pub struct Traffic<'a> {
    gateway: &'a Gateway,
    ways: Vec<[LinkDirection; 2]>,
    /// By time of arrival and then of reading: the client that a packet is for, if any, and its bytes.
    in_flight: BTreeMap<(Time, u64), (Option<usize>, Vec<u8>)>,
    count: u64,
}

impl Traffic<'_> {
    /// Puts what either side has sent on the links. `on_shaped` is told how long each packet for a client queues.
    /// `share` says when such a packet, of so many bytes, leaves a bottleneck that the client shares with others.
    pub fn take_in(
        &mut self,
        now: Time,
        mut share: impl FnMut(usize, usize) -> Option<Result<Time, Dropped>>,
        mut on_shaped: impl FnMut(usize, Result<TimeDelta, Dropped>),
    ) -> io::Result<()> {
        let mut buffer = [0; MTU_BYTES];
        for (side, field) in [DESTINATION, SOURCE].into_iter().enumerate() {
            for _ in 0..READ_BATCH {
                let Some(packet) = read(&self.gateway.devices[side], &mut buffer)? else { break };
                let client = self.gateway.client_at(packet, field.clone());
                let Some(client) = client.filter(|&it| it < self.ways.len()) else { continue };
                let (way, to) =
                    (&mut self.ways[client][side], (field == DESTINATION).then_some(client));
                let bytes = packet.len().saturating_sub(HEADER_BYTES);
                let shared = to.and_then(|client| share(client, bytes));
                let wait = shared.unwrap_or_else(|| way.admit(now, bytes)).and_then(|leaves| {
                    self.count += 1;
                    self.in_flight.insert((way.carry(leaves)?, self.count), (to, packet.to_vec()));
                    Ok(leaves - now)
                });
                to.into_iter().for_each(|client| on_shaped(client, wait));
            }
        }
        Ok(())
    }

    /// When the next packet arrives.
    pub fn deadline(&self) -> Time {
        self.in_flight.first_key_value().map_or(Time::NEVER, |(&(due, _), _)| due)
    }

    /// Gives the kernel the next packet to arrive. If it is for a client, that and the packet are returned,
    /// and the client's socket has it by then.
    pub fn hand_over(&mut self) -> io::Result<Option<(usize, Vec<u8>)>> {
        let Some((_, (to, packet))) = self.in_flight.pop_first() else { return Ok(None) };
        self.gateway.devices[usize::from(to.is_some())].send(&packet)?;
        Ok(to.map(|client| (client, packet)))
    }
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
