//! Cuts runs of bytes into numbered packets, and sends them with their parity.

use std::ops::Range;

use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Datagram, Fec, Fragment, Media, Parity};

use super::{Pace, Sender};
use crate::fec::MAX_GROUP;
use crate::history::Run;
use crate::{JUMBO_MTU_BYTES, MTU_BYTES, PACKET_OVERHEAD_BYTES};

/// A feed whose bursts have all been single packets for this long makes a pair of the next.
const PAIR_AFTER: TimeDelta = TimeDelta::ms(1000);
/// It does so only if the link seems to take longer than this over a packet. Otherwise a frame can fill two.
const SLOW_PACKET: TimeDelta = TimeDelta::ms(20);
/// The room for fragments in the first packet of that pair.
const LEADING_BYTES: usize = 96;
/// The last parity that covers a packet is numbered at most this much higher.
const PARITY_REACH: u64 = (MAX_GROUP as u64 + 1) * Parity::GROUPS as u64;

/// A train of packets that hold nothing, which measures a path.
#[derive(Clone, Copy, Debug)]
pub struct Padding {
    /// How many there are.
    pub packets: usize,
    /// The size of each, with its headers.
    pub bytes: usize,
}

impl Padding {
    /// One packet, as small as can be, which only asks for feedback.
    pub fn ping() -> Self {
        Self { packets: 1, bytes: 0 }
    }
}

impl<T: Clone> Sender<T> {
    /// Sends an empty packet if one is due. A loss shows only when a later packet arrives.
    pub fn probe(&mut self, now: Time, conn: ConnId, net: &mut dyn Net) {
        if now >= self.fec.deadline() {
            self.send_parity(now, self.pace(), conn, net);
        }
        if now >= self.probe_at() {
            let mut media = Media::empty(self.history.next_number());
            media.fec = self.fec.next_place(now);
            self.transmit(now, media.encoded_len(), &media, self.pace(), conn, net);
        }
    }

    /// Sends a train of packets that hold nothing. Returns their numbers.
    pub fn pad(
        &mut self,
        now: Time,
        train: Padding,
        conn: ConnId,
        net: &mut dyn Net,
    ) -> Range<u64> {
        let (first, pace) = (self.history.next_number(), self.pace());
        let payload = train.bytes.saturating_sub(PACKET_OVERHEAD_BYTES).min(net.max_datagram(conn));
        for _ in 0..train.packets {
            let mut media = Media::empty(self.history.next_number());
            media.padding = payload.saturating_sub(media.encoded_len()) as u16;
            self.transmit(now, media.encoded_len(), &media, pace, conn, net);
        }
        first..self.history.next_number()
    }

    /// Sends runs of any length as one burst, in full packets but for the last.
    pub fn send<'a>(
        &mut self,
        now: Time,
        runs: impl IntoIterator<Item = (T, Fragment<'a>)>,
        conn: ConnId,
        net: &mut dyn Net,
    ) {
        if self.history.runs.is_empty() {
            self.last_progress = now;
        }
        let runs = runs.into_iter();
        let (count, mut runs) = (runs.size_hint().0, runs.filter(|it| it.1.len > 0).peekable());
        let Some((mut unit, mut rest)) = runs.next() else { return };
        let (max_bytes, pace) = (net.max_datagram(conn).clamp(256, JUMBO_MTU_BYTES), self.pace());
        let mut lead = self.needs_pair(now).then_some(LEADING_BYTES);
        let mut media = Media::empty(0);
        media.fragments.reserve(count);
        while rest.len > 0 {
            let take = rest.header.take;
            media.fragments.clear();
            (media.number, media.padding) = (self.history.next_number(), 0);
            media.fec = self.fec.next_place(now);
            // Parity over this packet has a longer header, and perhaps a wider number.
            let header_bytes = match media.fec {
                Fec::None => Media::overhead(media.number, take),
                _ => Media::overhead(media.number + PARITY_REACH, take) + Parity::HEADER_BYTES,
            };
            let max_bytes = lead.take().map_or(max_bytes, |it| header_bytes + it);
            let mut free = max_bytes - header_bytes;
            while free > 0 && rest.len > 0 && rest.header.take == take {
                let overhead = rest.overhead_within(free, media.fragments.last());
                if free <= overhead {
                    media.padding = std::mem::take(&mut free) as u16;
                    break;
                }
                let part = rest.split_off((free - overhead) as u32);
                free -= overhead + part.len as usize;
                let run = Run { unit: unit.clone(), offset: part.offset, len: part.len };
                self.history.runs.push_back(run);
                media.fragments.push(part);
                if rest.len == 0
                    && let Some(next) = runs.next()
                {
                    (unit, rest) = next;
                }
            }
            // The next packet's bytes can come from memory while this one is being written.
            rest.prefetch(max_bytes);
            if let Some((_, next)) = runs.peek() {
                next.prefetch(max_bytes.saturating_sub(rest.len as usize));
            }
            self.transmit(now, max_bytes - free, &media, pace, conn, net);
        }
        self.end_burst(now);
    }

    /// Whether the next burst must have two packets, since single ones say nothing about the link's capacity.
    /// A feed sends no more than its estimate allows, so an estimate of under a packet a frame would never rise.
    fn needs_pair(&self, now: Time) -> bool {
        now - self.last_train > PAIR_AFTER
            && self.has_essentials()
            && self.link.capacity.time_for(MTU_BYTES) > SLOW_PACKET
    }

    /// Sends a packet of so many bytes, and then the parity of a group that it fills.
    fn transmit(
        &mut self,
        now: Time,
        bytes: usize,
        media: &Media<'_>,
        pace: Pace,
        conn: ConnId,
        net: &mut dyn Net,
    ) {
        self.fec.add(media);
        self.on_sent(now, bytes, media, pace);
        net.send_media(conn, media);
        if self.fec.is_group_full() {
            self.send_parity(now, pace, conn, net);
        }
    }

    fn send_parity(&mut self, now: Time, pace: Pace, conn: ConnId, net: &mut dyn Net) {
        if let Some(parity) = self.fec.close(self.history.next_number()) {
            self.parity_bytes += parity.encoded_len();
            self.on_sent(now, parity.encoded_len(), &parity, pace);
            net.send_datagram(conn, Datagram::Media(parity));
        }
    }
}
