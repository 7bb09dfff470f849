//! Puts the first packets of a stream in order.
//!
//! str0m begins a track at the first packet that it is given, and drops any with an earlier number. The earliest
//! has the parameter sets, without which nothing can be decoded until the next keyframe.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// How long a track's first packet waits for any that it has overtaken.
const WAIT: Duration = Duration::from_millis(100);
/// Pictures, sound, the repairs of each, and probes.
const MAX_SOURCES: usize = 5;
/// That is 400 Mbit/s for the time of the wait.
const MAX_HELD: usize = 4096;

/// A packet, with when it came and from where.
pub type Arrival = (Instant, SocketAddr, Vec<u8>);

/// The packets that wait. While any does all do, so that sound stays beside its picture, and a goodbye behind both.
#[derive(Default)]
pub struct Opening {
    sources: Vec<u32>,
    held: VecDeque<Arrival>,
    until: Option<Instant>,
}

impl Opening {
    /// Keeps a packet if it has to wait, and says whether it has.
    pub fn holds(&mut self, now: Instant, from: SocketAddr, packet: &[u8]) -> bool {
        let media = source_and_number(packet);
        if let Some((source, _)) = media
            && !self.sources.contains(&source)
            && self.sources.len() < MAX_SOURCES
        {
            self.sources.push(source);
            self.until = Some(now + WAIT);
        }
        if self.until.is_none() {
            return false;
        }
        let is_later = |(_, _, held): &Arrival| {
            let both = source_and_number(held).zip(media);
            both.is_some_and(|(held, new)| held.0 == new.0 && held.1.wrapping_sub(new.1) as i16 > 0)
        };
        let place = self.held.iter().position(is_later).unwrap_or(self.held.len());
        self.held.insert(place, (now, from, packet.into()));
        if self.held.len() >= MAX_HELD {
            self.until = None;
        }
        true
    }

    /// Ends the wait.
    pub fn hurry(&mut self) {
        self.until = None;
    }

    /// When the wait ends.
    pub fn deadline(&self) -> Option<Instant> {
        self.until
    }

    /// The next packet, if the wait has ended.
    pub fn release(&mut self, now: Instant) -> Option<Arrival> {
        self.until.take_if(|at| *at <= now);
        self.held.pop_front_if(|_| self.until.is_none())
    }
}

/// The SSRC and the sequence number, which SRTP leaves in the clear. None for any other packet (RFC 7983, RFC 5761).
fn source_and_number(packet: &[u8]) -> Option<(u32, u16)> {
    let &[first, kind, high, low, _, _, _, _, a, b, c, d, ..] = packet else { return None };
    let is_rtp = first >> 6 == 2 && !(64..96).contains(&(kind & 0x7f));
    is_rtp.then(|| (u32::from_be_bytes([a, b, c, d]), u16::from_be_bytes([high, low])))
}
