//! One tick of a host: the packet that it takes in, and the [`Net`] that its machine sees.

use std::cell::Cell;
use std::net::SocketAddr;

use bytes::BytesMut;
use panorelay_proto::machine::{ConnId, Event, Listener, Machine, Net, StreamState};
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Datagram, Malformed, Media, Message};
use quinn_proto::{DatagramEvent, Transmit};

use super::config::PacketPath;
use super::connection::{Connection, Phase};
use super::deferral::MESSAGES_A_TURN;
use super::endpoint::Endpoint;
use super::fastpath::{Opened, StreamRun, short_packet_start};
use super::ids::{self, Greeting};
use super::path::Draft;
use super::referral;
use crate::clock;
use crate::packet::{Burst, Packet, Sink};
use crate::socket::entries::Entries;
use crate::socket::proxy_header;

/// Buffers that all the hosts of a thread take turns with, so that they stay in the cache.
#[derive(Default)]
struct Scratch {
    opened: Opened,
    draft: Draft,
    run: StreamRun,
    /// For quinn's packets.
    buffer: Vec<u8>,
    /// Slots to look at when the tick ends.
    touched: Vec<usize>,
}

thread_local! {
    static SCRATCH: Cell<Option<Box<Scratch>>> = const { Cell::new(None) };
}

pub(super) struct Tick<'a> {
    pub endpoint: &'a mut Endpoint,
    /// Whether viewers' reports are dropped, but for those that ask for a new start.
    pub drops_reports: bool,
    now: Time,
    pub sink: Sink<'a>,
    scratch: Box<Scratch>,
    /// The slot whose burst is being drafted.
    drafting: Option<usize>,
    /// The slot whose stream data is being joined, and the addresses of its packets.
    joining: Option<(usize, Packet<'static>)>,
}

impl<'a> Tick<'a> {
    pub fn new(endpoint: &'a mut Endpoint, now: Time, sink: Sink<'a>) -> Self {
        Self {
            endpoint,
            drops_reports: false,
            now,
            sink,
            scratch: SCRATCH.take().unwrap_or_default(),
            drafting: None,
            joining: None,
        }
    }

    /// Takes in a UDP payload: any packets of the handshake, then at most one other.
    pub fn receive(&mut self, packet: Packet<'_>, machine: &mut impl Machine) {
        if let Some(referral) = referral::parse(packet.bytes) {
            let slot = self.endpoint.follow_referral(self.now, packet.from, referral);
            return slot.into_iter().for_each(|slot| self.touch(slot));
        }
        let start = match self.endpoint.packet_path {
            PacketPath::Fast => short_packet_start(packet.bytes),
            PacketPath::Quinn => None,
        };
        if start != Some(0) {
            self.give_quinn(packet, packet.bytes.into(), None, machine);
        }
        let Some(start) = start else { return };
        let mut opened = std::mem::take(&mut self.scratch.opened);
        let short = Packet { bytes: &packet.bytes[start..], ..packet };
        let genuine = self.open(short, &mut opened, machine).is_some();
        self.scratch.opened = opened;
        if !genuine && start == 0 && !proxy_header::is_refused(packet.bytes, "QUIC", packet.from) {
            // It may be a stateless reset, or deserve one.
            self.give_quinn(packet, packet.bytes.into(), None, machine);
        }
    }

    /// Deals with a packet of an established connection, if that is what it is.
    fn open(
        &mut self,
        packet: Packet<'_>,
        opened: &mut Opened,
        machine: &mut impl Machine,
    ) -> Option<()> {
        let (slot, id) = (ids::slot_of(packet.bytes)?, ids::id_of(packet.bytes)?);
        // Nearly every packet has the same connection ID as the last, so quinn is seldom asked.
        let is_last_id = self.endpoint.peek(slot)?.path.fast.as_ref()?.last_id == Some(*id);
        if !is_last_id && !self.endpoint.is_id_of(self.now, slot, id) {
            return None;
        }
        let connection =
            self.endpoint.get(slot).filter(|it| it.established && it.path.hears(packet.from))?;
        let (peer, is_over) = (connection.path.peer, connection.phase == Phase::Over);
        let fast = connection.path.fast.as_mut()?;
        let is_settled = packet.from == peer && peer == fast.validated && !is_over;
        match fast.open(self.now, packet.bytes, is_settled, machine.burst_gap(), opened) {
            Ok(genuine) => genuine.then_some(())?,
            Err(malformed) => {
                self.reject(slot, malformed);
                return Some(());
            }
        }
        fast.last_id = Some(*id);
        let needs_immediate_ack = fast.needs_immediate_ack();
        connection.path.unproven.on_received(packet.bytes.len());
        // Only the newest packet can move a connection to another address (RFC 9000, section 9.3).
        let from = if opened.is_newest { packet.from } else { peer };
        let must_reach_quinn = !is_settled && opened.is_newest;
        if opened.found_black_hole {
            connection.restart_mtu_discovery(self.now);
        }
        if needs_immediate_ack {
            self.acknowledge(slot);
        }
        self.pass_on(slot, Packet { from, ..packet }, opened, must_reach_quinn, machine);
        for range in &opened.datagrams {
            self.deliver_datagram(slot, &opened.payload[range.clone()], machine);
        }
        self.touch(slot);
        Some(())
    }

    /// Passes a decrypted packet's frames on to quinn, in order. Stream data waits for more.
    fn pass_on(
        &mut self,
        slot: usize,
        packet: Packet<'_>,
        opened: &Opened,
        must_reach_quinn: bool,
        machine: &mut impl Machine,
    ) -> Option<()> {
        let continues_run = self.joining.is_some_and(|(joining, _)| joining == slot)
            && opened.stream.as_ref().is_some_and(|it| self.scratch.run.is_continued_by(it));
        if !continues_run {
            self.finish_run(machine);
        }
        let fast = self.endpoint.get(slot)?.path.fast.as_mut()?;
        if let Some(frame) = &opened.stream {
            if !continues_run {
                fast.begin_run(frame, &mut self.scratch.run);
                self.joining = Some((slot, Packet { bytes: &[], ..packet }));
            }
            self.scratch.run.append(frame, &opened.payload);
        }
        if let Some(inner) = fast.inner_packet(packet.bytes, opened, must_reach_quinn) {
            self.give_quinn(packet, inner, Some(slot), machine);
        } else if !opened.datagrams.is_empty() {
            self.finish_run(machine);
        }
        Some(())
    }

    /// Gives quinn the stream data that has been joined, if there is any.
    fn finish_run(&mut self, machine: &mut impl Machine) {
        if let Some((slot, origin)) = self.joining.take() {
            let packet = self.scratch.run.take();
            self.give_quinn(origin, packet, Some(slot), machine);
        }
    }

    /// Has a slot looked at when the tick ends.
    fn touch(&mut self, slot: usize) {
        if self.scratch.touched.last() != Some(&slot) {
            self.scratch.touched.push(slot);
        }
    }

    /// Gives the machine a datagram, if its connection is still open.
    fn deliver_datagram(&mut self, slot: usize, bytes: &[u8], machine: &mut impl Machine) {
        let Some(connection) = self.endpoint.peek(slot).filter(|it| it.phase == Phase::Open) else {
            return;
        };
        let bytes = connection.strip_prefix(bytes).ok_or(Malformed("session"));
        match bytes.and_then(Datagram::decode) {
            Ok(Datagram::Report(report)) if self.drops_reports && report.start.is_none() => {}
            Ok(datagram) => {
                machine.handle(self.now, connection.id, Event::Datagram(datagram), self)
            }
            Err(malformed) => self.reject(slot, malformed),
        }
    }

    /// Gives quinn a packet from the network, or one that was `decrypted_by` a slot's fast path.
    fn give_quinn(
        &mut self,
        packet: Packet<'_>,
        bytes: BytesMut,
        decrypted_by: Option<usize>,
        machine: &mut impl Machine,
    ) {
        self.finish_run(machine);
        self.send_draft();
        let (at, buffer) = (clock::instant(self.now), &mut self.scratch.buffer);
        let outcome = match self.endpoint.quic.handle(
            at,
            packet.from,
            packet.local_ip,
            None,
            bytes,
            buffer,
        ) {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                let slot =
                    self.endpoint.slot_with(handle).expect("quinn knows only our connections");
                let connection = self.endpoint.get(slot).expect("the slot is in use");
                connection.on_packet(event, decrypted_by == Some(slot));
                if connection.path.kind == PacketPath::Quinn {
                    connection.path.unproven.on_received(packet.bytes.len());
                }
                Ok(slot)
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                self.endpoint.admit(self.now, incoming, buffer)
            }
            Some(DatagramEvent::Response(reply)) => Err(Some(reply)),
            None => Err(None),
        };
        if let Err(Some(Transmit { destination: to, src_ip: local_ip, size, .. })) = outcome {
            (self.sink)(Burst { to, local_ip, bytes: &buffer[..size], packet_bytes: size });
        }
        buffer.clear();
        if let Ok(slot) = outcome {
            self.deliver(slot, machine);
        }
    }

    /// Runs the connections whose timers have gone off.
    pub fn expire(&mut self, machine: &mut impl Machine) {
        self.send_draft();
        while let Some(slot) = self.endpoint.pop_due(self.now) {
            let connection = self.endpoint.get(slot).expect("the slot is in use");
            connection.on_timer(self.now);
            if connection.path.ack_due() <= self.now {
                self.acknowledge(slot);
            }
            self.deliver(slot, machine);
            self.send_draft();
        }
    }

    fn acknowledge(&mut self, slot: usize) {
        self.send_draft();
        if let Some(connection) = self.endpoint.get(slot) {
            connection.path.acknowledge(self.now, &mut self.scratch.draft, self.sink);
        }
    }

    /// Tells the machine all that quinn has for it on a connection, but for what is deferred.
    fn deliver(&mut self, slot: usize, machine: &mut impl Machine) {
        let is_deferred = self.endpoint.peek(slot).is_some_and(|it| it.is_deferred);
        let most = if is_deferred || self.endpoint.deferral.is_on { 0 } else { MESSAGES_A_TURN };
        self.deliver_up_to(most, slot, machine);
    }

    /// Tells the machine the next messages of a connection that was deferred.
    pub fn give_turn(&mut self, conn: ConnId, machine: &mut impl Machine) {
        if let Some((slot, connection)) = self.endpoint.find(conn) {
            (connection.is_deferred, connection.needs_poll) = (false, true);
            self.deliver_up_to(MESSAGES_A_TURN, slot, machine);
        }
    }

    /// Tells the machine what quinn has for it on a connection. If that can wait, it is no more than `most` events.
    fn deliver_up_to(&mut self, most: usize, slot: usize, machine: &mut impl Machine) {
        let has_news = |it: &&Connection| it.needs_poll && it.phase == Phase::Open;
        for count in 0.. {
            let connection = self.endpoint.peek(slot).filter(has_news);
            if count >= most && connection.is_some_and(|it| machine.can_wait(it.id)) {
                self.endpoint.defer(slot);
                break;
            }
            let Some((conn, event)) = self.endpoint.poll(self.now, slot) else { break };
            if let (Event::Message(message), Some(trust)) = (&event, &self.endpoint.learning) {
                trust.learn(message);
            }
            machine.handle(self.now, conn, event, self);
        }
        while self.endpoint.packet_path == PacketPath::Quinn
            && let Some(bytes) = self.endpoint.get(slot).and_then(|it| it.quic.datagrams().recv())
        {
            self.deliver_datagram(slot, &bytes, machine);
        }
        self.touch(slot);
    }

    /// Ends a connection because of what the peer did, and has the machine told.
    fn reject(&mut self, slot: usize, malformed: Malformed) {
        let Some(connection) = self.endpoint.get(slot) else { return };
        let conn = connection.reject(self.now, malformed).map(|_| connection.id);
        self.endpoint.failed.extend(conn);
        self.touch(slot);
    }

    /// Ends a tunnel, and has the machine told.
    pub fn fail(&mut self, conn: ConnId, malformed: Malformed) {
        tracing::debug!(%malformed, "ending a tunnel");
        self.endpoint.tunnels.close(conn);
        self.endpoint.failed.push(conn);
    }

    pub fn abort_all(&mut self) {
        self.endpoint.tunnels.close_all();
        for slot in 0..self.endpoint.slot_count() {
            if let Some(connection) = self.endpoint.get(slot) {
                connection.abort(self.now, "");
                self.touch(slot);
            }
        }
    }

    /// Sends whatever the tick has left to send.
    pub fn finish(mut self, machine: &mut impl Machine) {
        self.finish_run(machine);
        while let Some(conn) = self.endpoint.failed.pop() {
            machine.handle(self.now, conn, Event::Closed, &mut self);
        }
        self.send_draft();
        while let Some(slot) = self.scratch.touched.pop() {
            self.endpoint.exchange(slot);
            if let Some(connection) = self.endpoint.get(slot).filter(|found| found.needs_poll) {
                connection.transmit(self.now, &mut self.scratch.buffer, self.sink);
                connection.needs_poll = false;
            }
            self.endpoint.rearm(slot);
        }
        SCRATCH.set(Some(self.scratch));
    }

    /// Adds a datagram to a slot's burst.
    fn draft(&mut self, slot: usize, encode: impl FnOnce(&mut Vec<u8>)) {
        let Some(connection) = self.endpoint.peek(slot) else { return };
        let starts_burst =
            self.drafting != Some(slot) || self.scratch.draft.is_full(connection.path.mtu);
        if starts_burst {
            self.send_draft();
        }
        let Some(connection) = self.endpoint.get(slot).filter(|it| it.phase == Phase::Open) else {
            return;
        };
        if starts_burst && connection.needs_poll {
            // A message must not be overtaken by the media that it announces.
            connection.transmit(self.now, &mut self.scratch.buffer, self.sink);
        }
        self.drafting = Some(slot);
        connection.draft(&mut self.scratch.draft, encode);
    }

    fn send_draft(&mut self) {
        let Some(slot) = self.drafting.take() else { return };
        let Some(connection) = self.endpoint.get(slot) else { return };
        let Scratch { draft, buffer, touched, .. } = &mut *self.scratch;
        connection.send_burst(self.now, draft, buffer, self.sink);
        if connection.path.kind == PacketPath::Quinn {
            touched.push(slot);
        } else if connection.path.ack_due() == Time::NEVER {
            self.endpoint.on_acknowledged(slot);
        }
    }

    fn connect(&mut self, address: SocketAddr, greeting: Option<Greeting>) -> ConnId {
        match self.endpoint.dial(self.now, address, greeting) {
            Ok(slot) => {
                self.touch(slot);
                self.endpoint.get(slot).expect("the slot is in use").id
            }
            Err(error) => {
                tracing::warn!(%address, %error, "cannot dial");
                let conn = self.endpoint.new_id(0);
                self.endpoint.failed.push(conn);
                conn
            }
        }
    }
}

impl Net for Tick<'_> {
    fn dial(&mut self, address: SocketAddr) -> ConnId {
        self.connect(address, None)
    }

    fn dial_listener(&mut self, address: SocketAddr, listener: Listener) -> ConnId {
        self.connect(address, Some(Greeting::To(listener)))
    }

    fn dial_as_newcomer(&mut self, address: SocketAddr) -> ConnId {
        self.connect(address, Some(Greeting::Newcomer))
    }

    fn entries(&self) -> Option<Vec<SocketAddr>> {
        self.endpoint.entries.as_ref().map(Entries::addresses)
    }

    fn close(&mut self, conn: ConnId) {
        self.endpoint.failed.retain(|&failed| failed != conn);
        self.endpoint.tunnels.close(conn);
        if let Some((slot, connection)) = self.endpoint.find(conn) {
            connection.close(self.now);
            self.touch(slot);
        }
    }

    fn pause_reading(&mut self, conn: ConnId, is_paused: bool) {
        if let Some((slot, connection)) = self.endpoint.find(conn) {
            connection.pause_reading(self.now, is_paused);
            self.touch(slot);
        }
    }

    fn send(&mut self, conn: ConnId, message: Message) {
        self.send_draft();
        if let Some((slot, connection)) = self.endpoint.find(conn) {
            connection.send(&message).unwrap_or_else(|malformed| self.reject(slot, malformed));
            self.touch(slot);
        } else {
            self.endpoint.tunnels.send(conn, &message);
        }
    }

    fn send_datagram(&mut self, conn: ConnId, datagram: Datagram<'_>) {
        match self.endpoint.find(conn) {
            Some((slot, _)) => self.draft(slot, |out| datagram.encode(out)),
            None => self.endpoint.tunnels.send_datagram(conn, &datagram),
        }
    }

    fn send_media(&mut self, conn: ConnId, media: &Media<'_>) {
        match self.endpoint.find(conn) {
            Some((slot, _)) => self.draft(slot, |out| media.encode(out)),
            None => self.send_datagram(conn, Datagram::Media(media.clone())),
        }
    }

    fn max_datagram(&self, conn: ConnId) -> usize {
        self.endpoint.max_datagram(conn)
    }

    fn unsent_bytes(&self, conn: ConnId) -> usize {
        self.endpoint.unsent_bytes(conn)
    }

    fn stream(&self, conn: ConnId) -> Option<StreamState> {
        self.endpoint.tunnels.stream(conn)
    }

    fn prefetch(&self, conn: ConnId) {
        self.endpoint.prefetch_for_sealing(conn);
    }
}
