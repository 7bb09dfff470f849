//! One QUIC connection, and how it looks to a machine.

mod refusals;

use std::net::IpAddr;
use std::time::Instant;

use bytes::Bytes;
use panorelay_proto::machine::{ConnId, Event};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Malformed, Message, Refusal};
use quinn_proto::{
    ConnectionError, ConnectionEvent, ConnectionHandle, Dir, Side, StreamEvent, StreamId,
    TransportErrorCode,
};

use self::refusals::is_worth_a_warning;
use super::config::PacketPath;
use super::fastpath::FastPath;
use super::pace::Budgets;
use super::path::{Draft, Path};
use super::stream::Stream;
use super::webtransport::{self, Session};
use crate::clock;
use crate::packet::Sink;
use crate::tls::BROWSER_PROTOCOL;

/// How long a connection may take to open.
const HANDSHAKE_TIMEOUT: TimeDelta = TimeDelta::secs(5.0);
/// How long a closed connection tries to deliver its last messages.
const LINGER: TimeDelta = TimeDelta::secs(1.0);
/// How long an ended connection still answers its peer. QUIC waits for three probe timeouts, but the
/// peer can make those last a minute.
const CLOSING: TimeDelta = TimeDelta::ms(500);
/// What fits any path, for when the peer has yet to say.
const SAFE_DATAGRAM_BYTES: usize = 1100;
/// How many of a connection's first flights with messages have their first packet sent twice.
const REPEATED_FLIGHTS: u8 = 2;
/// HTTP/3's code for no error, which native peers use too.
const NO_ERROR: u32 = 0x100;

/// Where a connection is in its life.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    Opening,
    Open,
    /// The machine has closed it, and its last messages are on their way.
    Lingering,
    /// QUIC is seeing it off.
    Over,
}

pub(super) struct Connection {
    pub id: ConnId,
    pub phase: Phase,
    /// Whether quinn has been called in this tick, and so may have events or packets.
    pub needs_poll: bool,
    /// Whether its messages wait for its [turn](super::deferral).
    pub is_deferred: bool,
    /// Whether QUIC's handshake is over.
    pub established: bool,
    /// Whether it counts as an unfinished handshake.
    pub unfinished: bool,
    /// The address that its handshake is held against, if that was proven by a Retry.
    pub source: Option<IpAddr>,
    /// Whether it was dialled by a peer whose address has yet to count as an acquaintance.
    pub is_new: bool,
    /// Whether this end has dialled as a newcomer, and has had no answer or referral yet.
    pub is_referable: bool,
    pub path: Path,
    pub handle: ConnectionHandle,
    pub quic: Box<quinn_proto::Connection>,
    /// When quinn's next timer goes off.
    timeout: Time,
    /// When opening, lingering or closing ends.
    expires: Time,
    stream: Stream,
    /// Whether `stream` may have whole messages.
    readable: bool,
    /// What is left of [`REPEATED_FLIGHTS`].
    repeats: u8,
    /// Whether it has yet to send a client's last flight of the handshake.
    is_finishing: bool,
    is_browser: bool,
    browser: Option<Box<Session>>,
}

impl Connection {
    pub fn new(
        now: Time,
        id: ConnId,
        handle: ConnectionHandle,
        quic: quinn_proto::Connection,
        path: Path,
        stream: Stream,
    ) -> Self {
        let mut connection = Self {
            id,
            phase: Phase::Opening,
            needs_poll: true,
            is_deferred: false,
            established: false,
            unfinished: quic.side().is_server(),
            source: None,
            is_new: quic.side().is_server(),
            is_referable: false,
            path,
            handle,
            quic: Box::new(quic),
            timeout: Time::NEVER,
            expires: now + HANDSHAKE_TIMEOUT,
            stream,
            readable: false,
            repeats: REPEATED_FLIGHTS,
            is_finishing: false,
            is_browser: false,
            browser: None,
        };
        connection.follow_quinn();
        connection
    }

    /// Begins its handshake anew as another QUIC connection. Its messages still wait.
    pub fn restart(&mut self, handle: ConnectionHandle, quic: quinn_proto::Connection, path: Path) {
        (self.handle, *self.quic, self.path, self.is_referable) = (handle, quic, path, false);
        self.follow_quinn();
    }

    /// Asks the processor for the keys that open packets.
    pub fn prefetch_for_opening(&self) {
        self.path.fast.iter().for_each(|fast| fast.keys.prefetch_for_opening());
    }

    /// Prefetches the keys that seal packets.
    pub fn prefetch_for_sealing(&self) {
        self.path.fast.iter().for_each(|fast| fast.keys.prefetch_for_sealing());
    }

    /// Gives quinn a packet: from the network, or one that this connection's fast path `decrypted`.
    pub fn on_packet(&mut self, event: ConnectionEvent, decrypted: bool) {
        self.is_referable = false;
        match &self.path.fast {
            Some(fast) if decrypted => fast.hand_over(|| self.quic.handle_event(event)),
            _ => self.quic.handle_event(event),
        }
        self.follow_quinn();
    }

    pub fn on_timer(&mut self, now: Time) {
        if self.stream.resumes.take_if(|at| *at <= now).is_some() {
            (self.readable, self.needs_poll) = (true, true);
        }
        if self.path.fast.as_ref().is_some_and(FastPath::is_exhausted) && self.phase != Phase::Over
        {
            self.expires = now;
        }
        if self.path.fast.as_mut().is_some_and(|fast| fast.take_keep_alive(now)) {
            self.quic.ping();
            self.needs_poll = true;
        }
        if self.timeout.min(self.expires) <= now {
            // A closed connection has one timer left, which drains it.
            let is_done = self.phase == Phase::Over && self.expires <= now;
            let at = self.quic.poll_timeout().filter(|_| is_done);
            self.quic.handle_timeout(at.unwrap_or(clock::instant(now)));
            self.follow_quinn();
        }
    }

    /// Goes back to the smallest packets, and finds out anew how large they may be.
    pub fn restart_mtu_discovery(&mut self, now: Time) {
        self.quic.path_changed(clock::instant(now));
        self.follow_quinn();
    }

    fn follow_quinn(&mut self) {
        self.needs_poll = true;
        if let Some(protocol) = self.path.follow(&mut self.quic) {
            self.is_browser = protocol == BROWSER_PROTOCOL;
        }
    }

    /// Sends all that quinn has to send.
    pub fn transmit(&mut self, now: Time, buffer: &mut Vec<u8>, sink: Sink<'_>) {
        let has_messages = self.stream.has_new_messages();
        if has_messages {
            self.stream.write(&mut self.quic, false);
        }
        let is_awaited =
            std::mem::take(&mut self.is_finishing) || (has_messages && self.established);
        // No later packet shows the loss of a first request or its answer, and QUIC's first timeout is three RTTs.
        let is_repeated = is_awaited && self.repeats > 0;
        self.repeats -= u8::from(is_repeated);
        self.path.transmit(now, &mut self.quic, is_repeated, buffer, sink);
        self.timeout = self.quic.poll_timeout().map_or(Time::NEVER, clock::time);
    }

    /// Sends a burst of datagrams.
    pub fn send_burst(
        &mut self,
        now: Time,
        draft: &mut Draft,
        buffer: &mut Vec<u8>,
        sink: Sink<'_>,
    ) {
        match self.path.kind {
            PacketPath::Fast => self.path.seal_and_send(now, draft, sink),
            PacketPath::Quinn => {
                draft.queue_in(&mut self.quic);
                self.transmit(now, buffer, sink);
                self.needs_poll = true;
            }
        }
    }

    /// Whether the machine knows of it, and would have to be told of its end.
    pub fn is_known(&self) -> bool {
        self.phase == Phase::Open || self.phase == Phase::Opening && self.quic.side().is_client()
    }

    /// The next thing to tell the machine, other than a datagram.
    pub fn poll(&mut self, now: Time, budgets: &mut Budgets) -> Option<Event<'static>> {
        if !self.needs_poll {
            return None;
        }
        self.try_poll(now, budgets).unwrap_or_else(|malformed| self.reject(now, malformed))
    }

    fn try_poll(
        &mut self,
        now: Time,
        budgets: &mut Budgets,
    ) -> Result<Option<Event<'static>>, Malformed> {
        while let Some(event) = self.quic.poll() {
            if self.phase == Phase::Opening && self.is_known() && is_refusal(&event) {
                self.expires = now;
                return Ok(Some(Event::Message(Message::Refused(Refusal::of_handshake()))));
            }
            self.on_quic_event(now, event)?;
        }
        let ready = self.established && self.browser.as_deref().is_none_or(Session::is_granted);
        if self.phase == Phase::Opening && ready && !self.quic.is_closed() {
            (self.phase, self.expires) = (Phase::Open, Time::NEVER);
            return Ok(Some(Event::Opened));
        }
        if self.phase == Phase::Open
            && self.readable
            && let Some(message) = self.stream.next(now, &mut self.quic, budgets)?
        {
            return Ok(Some(Event::Message(message)));
        }
        self.readable = false;
        let is_read = self.stream.ended && !self.stream.is_held;
        let ended = self.phase != Phase::Over && (is_read || self.expires <= now);
        Ok(if ended { self.abort(now, "") } else { None })
    }

    fn on_quic_event(&mut self, now: Time, event: quinn_proto::Event) -> Result<(), Malformed> {
        use quinn_proto::Event;
        match event {
            Event::Connected => self.on_connected()?,
            Event::ConnectionLost { reason } => {
                self.log_loss(&reason);
                self.expires = now;
            }
            // A browser forgets unread messages when its connection closes, so it gets longer.
            Event::Stream(StreamEvent::Finished { .. }) if !self.is_browser => {
                self.expires = now;
            }
            Event::Stream(_) if self.established => {}
            _ => return Ok(()),
        }
        self.pump_streams()
    }

    fn log_loss(&self, reason: &ConnectionError) {
        let peer = self.quic.remote_address();
        let refused = matches!(
            reason,
            ConnectionError::TransportError(_) | ConnectionError::ConnectionClosed(_)
        );
        if refused && self.quic.side().is_client() && is_worth_a_warning(peer, Instant::now()) {
            tracing::warn!(%peer, "cannot talk to the relay: {reason}");
        } else {
            tracing::debug!(%peer, %reason, "connection ended");
        }
    }

    fn on_connected(&mut self) -> Result<(), Malformed> {
        if self.is_browser {
            self.browser = Some(Box::new(Session::start(&mut self.quic)?));
        } else if self.quic.side().is_client() {
            self.stream.id = self.quic.streams().open(Dir::Bi);
        }
        (self.established, self.is_finishing) = (true, self.quic.side().is_client());
        Ok(())
    }

    fn pump_streams(&mut self) -> Result<(), Malformed> {
        let expected = match self.browser {
            Some(_) => Session::message_stream(),
            None => StreamId::new(Side::Client, Dir::Bi, 0),
        };
        while let Some(id) = self.quic.streams().accept(Dir::Bi) {
            self.stream.id = self.stream.id.or((id == expected).then_some(id));
        }
        self.stream.write(&mut self.quic, self.phase == Phase::Lingering);
        if !self.established || !matches!(self.phase, Phase::Opening | Phase::Open) {
            return Ok(());
        }
        self.readable = match &mut self.browser {
            Some(session) => session.read(&mut self.quic, &mut self.stream)?,
            None => {
                self.stream.read(&mut self.quic);
                true
            }
        };
        Ok(())
    }

    pub fn send(&mut self, message: &Message) -> Result<(), Malformed> {
        self.stream.queue(message)?;
        self.needs_poll = true;
        Ok(())
    }

    pub fn unsent_bytes(&self) -> usize {
        self.stream.unsent_bytes()
    }

    /// Whether the machine has kept it open after its first message, and so has believed that.
    pub fn is_believed(&self) -> bool {
        self.phase == Phase::Open && !self.stream.is_from_stranger() && !self.stream.is_paused
    }

    pub fn pause_reading(&mut self, now: Time, is_paused: bool) {
        (self.stream.is_paused, self.stream.resumes) = (is_paused, (!is_paused).then_some(now));
    }

    /// Has its messages wait, and says whether they did already. While some are unread no more are taken from QUIC,
    /// whose window then holds the peer back.
    pub fn defer(&mut self) -> bool {
        self.stream.is_held |= self.readable;
        std::mem::replace(&mut self.is_deferred, true)
    }

    /// What precedes each datagram.
    fn datagram_prefix(&self) -> &'static [u8] {
        if self.is_browser { webtransport::DATAGRAM_PREFIX } else { &[] }
    }

    /// A datagram without its prefix, if it has the right one.
    pub fn strip_prefix<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        // An empty slice points at no memory, which makes `memcmp` and `memcpy` very slow with AVX-512.
        if self.is_browser {
            bytes.strip_prefix(webtransport::DATAGRAM_PREFIX)
        } else {
            Some(bytes)
        }
    }

    /// Adds a datagram to a burst.
    pub fn draft(&mut self, draft: &mut Draft, encode: impl FnOnce(&mut Vec<u8>)) {
        self.path.draft(draft, |out| {
            if self.is_browser {
                out.extend_from_slice(webtransport::DATAGRAM_PREFIX);
            }
            encode(out);
        });
    }

    pub fn max_datagram(&self) -> usize {
        // A peer that allows less gets nothing, but cannot make its sender divide units into dust.
        FastPath::whole_blocks(self.path.capacity)
            .saturating_sub(self.datagram_prefix().len())
            .max(SAFE_DATAGRAM_BYTES)
    }

    /// When it next needs a timer, other than for an acknowledgement.
    pub fn deadline(&self) -> Time {
        let fast = self.path.fast.as_ref().map_or(Time::NEVER, FastPath::keep_alive_at);
        self.timeout.min(self.expires).min(fast).min(self.stream.resumes.unwrap_or(Time::NEVER))
    }

    /// Closes it for the machine, which hears no more of it.
    pub fn close(&mut self, now: Time) {
        if !self.stream.used {
            self.abort(now, "");
            return;
        }
        (self.phase, self.expires, self.needs_poll) = (Phase::Lingering, now + LINGER, true);
        self.stream.write(&mut self.quic, true);
    }

    /// Ends it because of what the peer did.
    pub fn reject(&mut self, now: Time, malformed: Malformed) -> Option<Event<'static>> {
        tracing::debug!(peer = %self.quic.remote_address(), %malformed, "dropping a peer");
        self.abort(now, &malformed.to_string())
    }

    /// Ends it at once, and gives what the machine should hear.
    pub fn abort(&mut self, now: Time, reason: &str) -> Option<Event<'static>> {
        let known = self.is_known();
        let reason = Bytes::copy_from_slice(reason.as_bytes());
        self.quic.close(clock::instant(now), NO_ERROR.into(), reason);
        if self.phase != Phase::Over {
            (self.phase, self.expires) = (Phase::Over, now + CLOSING);
        }
        (self.stream, self.needs_poll) = (Stream::default(), true);
        known.then_some(Event::Closed)
    }
}

/// Whether the peer has declined to shake hands.
fn is_refusal(event: &quinn_proto::Event) -> bool {
    use quinn_proto::Event::ConnectionLost;
    matches!(event, ConnectionLost { reason: ConnectionError::ConnectionClosed(close) }
        if close.error_code == TransportErrorCode::CONNECTION_REFUSED)
}
