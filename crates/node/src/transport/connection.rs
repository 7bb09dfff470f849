//! One QUIC connection, and how it looks to a machine.

use std::time::Instant;

use bytes::Bytes;
use panorelay_core::machine::ConnId;
use panorelay_core::quantity::{Span, Time};
use panorelay_core::wire::{Malformed, Message};
use quinn_proto::crypto::rustls::HandshakeData;
use quinn_proto::{ConnectionError, Dir, Side, StreamEvent, StreamId};

use super::stream::Stream;
use super::webtransport::{self, Session};
use crate::clock;

/// How long a connection may take to open.
const OPENING_TIME: Span = Span::secs(5.0);
/// How long a closed connection tries to deliver its last messages.
const LINGER: Span = Span::secs(1.0);
/// While datagrams leave at least this often, QUIC's acknowledgements and timers wait for the next
/// of them, in place of costing a packet and a wake-up of their own.
const HITCHHIKE: Span = Span::ms(40);
/// Left free in each packet, so that an acknowledgement can ride in the first of a burst. QUIC pads
/// the others to match, by up to 16 bytes, of which it holds 8 in reserve itself.
const ACK_ROOM_BYTES: usize = 8;
/// What fits any path, for when the peer has yet to say.
const SAFE_DATAGRAM_BYTES: usize = 1100;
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

/// What a connection has for its machine.
pub(super) enum Arrival {
    Opened,
    Message(Message),
    Datagram(Bytes),
    Closed,
}

pub(super) struct Connection {
    pub id: ConnId,
    pub phase: Phase,
    /// When the endpoint's timer for it goes off.
    pub armed: Time,
    /// Whether QUIC has something to send that should not wait for a datagram.
    pub urgent: bool,
    /// Whether it counts as an unfinished handshake.
    pub unfinished: bool,
    pub quic: quinn_proto::Connection,
    /// When opening or lingering ends.
    expires: Time,
    /// Until when a datagram is expected to leave anyway.
    busy_until: Time,
    stream: Stream,
    /// Whether `stream` may have whole messages.
    readable: bool,
    connected: bool,
    browser: Option<Session>,
}

impl Connection {
    pub fn new(now: Time, id: ConnId, quic: quinn_proto::Connection, stream: Stream) -> Self {
        Self {
            id,
            phase: Phase::Opening,
            armed: Time::NEVER,
            urgent: true,
            unfinished: quic.side().is_server(),
            quic,
            expires: now + OPENING_TIME,
            busy_until: Time(0),
            stream,
            readable: false,
            connected: false,
            browser: None,
        }
    }

    /// Whether the machine knows of it, and would have to be told of its end.
    pub fn is_known(&self) -> bool {
        self.phase == Phase::Open || self.phase == Phase::Opening && self.quic.side().is_client()
    }

    /// The next thing to tell the machine.
    pub fn poll(&mut self, now: Time) -> Option<Arrival> {
        self.try_poll(now).unwrap_or_else(|malformed| self.reject(now, malformed))
    }

    fn try_poll(&mut self, now: Time) -> Result<Option<Arrival>, Malformed> {
        while let Some(event) = self.quic.poll() {
            self.on_quic_event(now, event)?;
        }
        let ready = self.connected && self.browser.as_ref().is_none_or(Session::is_granted);
        if self.phase == Phase::Opening && ready {
            (self.phase, self.expires) = (Phase::Open, Time::NEVER);
            return Ok(Some(Arrival::Opened));
        }
        if self.phase == Phase::Open {
            if self.readable
                && let Some(message) = self.stream.next()?
            {
                return Ok(Some(Arrival::Message(message)));
            }
            self.readable = false;
            if let Some(mut bytes) = self.quic.datagrams().recv() {
                if !bytes.starts_with(self.datagram_prefix()) {
                    return Err(Malformed("session of datagram"));
                }
                bytes::Buf::advance(&mut bytes, self.datagram_prefix().len());
                return Ok(Some(Arrival::Datagram(bytes)));
            }
        }
        let ended = self.stream.ended || self.expires <= now;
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
            Event::Stream(StreamEvent::Finished { .. }) if self.browser.is_none() => {
                self.expires = now;
            }
            Event::Stream(_) if self.connected => {}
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
        if refused && self.quic.side().is_client() {
            tracing::warn!(%peer, "cannot talk to the relay: {reason}");
        } else {
            tracing::debug!(%peer, %reason, "connection ended");
        }
    }

    fn on_connected(&mut self) -> Result<(), Malformed> {
        let handshake = self.quic.crypto_session().handshake_data();
        let protocol = handshake.and_then(|data| data.downcast::<HandshakeData>().ok()?.protocol);
        if protocol.as_deref() == Some(webtransport::PROTOCOL) {
            self.browser = Some(Session::start(&mut self.quic)?);
        } else if self.quic.side().is_client() {
            self.stream.id = self.quic.streams().open(Dir::Bi);
        }
        self.connected = true;
        Ok(())
    }

    fn pump_streams(&mut self) -> Result<(), Malformed> {
        self.urgent = true;
        let expected = match self.browser {
            Some(_) => Session::message_stream(),
            None => StreamId::new(Side::Client, Dir::Bi, 0),
        };
        while let Some(id) = self.quic.streams().accept(Dir::Bi) {
            self.stream.id = self.stream.id.or((id == expected).then_some(id));
        }
        self.stream.write(&mut self.quic, self.phase == Phase::Lingering);
        if !self.connected || !matches!(self.phase, Phase::Opening | Phase::Open) {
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
        self.stream.write(&mut self.quic, false);
        self.urgent = true;
        Ok(())
    }

    /// What precedes each datagram.
    pub fn datagram_prefix(&self) -> &'static [u8] {
        if self.browser.is_some() { webtransport::DATAGRAM_PREFIX } else { &[] }
    }

    pub fn max_datagram(&mut self) -> usize {
        let reserved = self.datagram_prefix().len() + ACK_ROOM_BYTES;
        let fits = self.quic.datagrams().max_size().unwrap_or(0);
        // A peer that allows less gets nothing, but cannot make its sender divide units into dust.
        fits.saturating_sub(reserved).max(SAFE_DATAGRAM_BYTES)
    }

    /// Hands QUIC a burst, which the next transmission carries.
    pub fn send_datagrams(&mut self, now: Time, at: Instant, burst: impl Iterator<Item = Bytes>) {
        if self.quic.poll_timeout().is_some_and(|timeout| timeout <= at) {
            self.quic.handle_timeout(at);
        }
        for datagram in burst {
            // One that the path has become too narrow for is lost like any other.
            self.quic.datagrams().send(datagram, true).ok();
        }
        self.busy_until = now + HITCHHIKE;
    }

    /// Whether what QUIC wants to send can wait for the next burst.
    pub fn can_wait(&self, now: Time) -> bool {
        !self.urgent && now < self.busy_until
    }

    pub fn deadline(&mut self, now: Time) -> Time {
        if now < self.busy_until {
            return self.busy_until;
        }
        self.quic.poll_timeout().map_or(Time::NEVER, clock::time).min(self.expires)
    }

    /// Closes it for the machine, which hears no more of it.
    pub fn close(&mut self, now: Time) {
        if !self.stream.used {
            self.abort(now, "");
            return;
        }
        (self.phase, self.expires, self.urgent) = (Phase::Lingering, now + LINGER, true);
        self.stream.write(&mut self.quic, true);
    }

    /// Ends it because of what the peer did.
    pub fn reject(&mut self, now: Time, malformed: Malformed) -> Option<Arrival> {
        tracing::debug!(peer = %self.quic.remote_address(), %malformed, "dropping a peer");
        self.abort(now, &malformed.to_string())
    }

    /// Ends it at once, and gives what the machine should hear.
    pub fn abort(&mut self, now: Time, reason: &str) -> Option<Arrival> {
        let known = self.is_known();
        let reason = Bytes::copy_from_slice(reason.as_bytes());
        self.quic.close(clock::instant(now), NO_ERROR.into(), reason);
        (self.phase, self.expires, self.busy_until) = (Phase::Over, Time::NEVER, Time(0));
        (self.stream, self.urgent) = (Stream::default(), true);
        known.then_some(Arrival::Closed)
    }
}
