//! Forward error correction by XOR parity, as in RFC 5109, for paths where a retransmission would
//! come too late.
//!
//! Consecutive packets form a group, which one parity packet follows. A receiver that lacks exactly
//! one packet of the group restores it. The sender learns the same from ordinary feedback, and then
//! does not retransmit. Groups shrink as loss grows.

use std::collections::VecDeque;

use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Fec, Media};

use crate::history::Run;
use crate::params::params;

/// The most packets in a group.
pub(crate) const MAX_GROUP: u8 = 32;
/// The fewest packets in a full group, which bounds the overhead.
const MIN_GROUP: u8 = 4;
/// The loss ratio is a mean over about this many packets.
const LOSS_WINDOW_PACKETS: f64 = 3000.0;
/// A new path counts as having delivered this many packets, so that one early loss is not a trend.
const PRIOR_PACKETS: f64 = 200.0;
/// The groups that a receiver remembers: more than a packet can be reordered across.
const OPEN_GROUPS: usize = 16;

fn xor_into(sum: &mut Vec<u8>, bytes: &[u8]) {
    if sum.len() < bytes.len() {
        sum.resize(bytes.len(), 0);
    }
    for (sum, byte) in sum.iter_mut().zip(bytes) {
        *sum ^= byte;
    }
}

/// Measures the loss that parity can repair: single packets, and not runs of them.
#[derive(Debug)]
struct IsolatedLoss {
    packets: f64,
    lost: f64,
    run: u32,
}

impl IsolatedLoss {
    fn on_packet(&mut self, is_lost: bool) {
        if is_lost {
            self.run = self.run.saturating_add(1);
            return;
        }
        self.packets += 1.0;
        self.lost += f64::from(std::mem::take(&mut self.run) == 1);
        if self.packets > LOSS_WINDOW_PACKETS {
            self.packets *= 0.75;
            self.lost *= 0.75;
        }
    }
}

/// The group that is being sent.
#[derive(Debug)]
struct OpenGroup {
    deadline: Time,
    size: u8,
    count: u8,
    /// The longest payload in it, as on the wire.
    payload_bytes: usize,
    xor: Vec<u8>,
}

/// Makes parity packets.
#[derive(Debug)]
pub(crate) struct FecEncoder {
    /// How long a packet may wait for its parity, if a retransmission would come too late.
    pub max_delay: Option<TimeDelta>,
    loss: IsolatedLoss,
    group: Option<OpenGroup>,
    scratch: Vec<u8>,
}

impl FecEncoder {
    pub fn new() -> Self {
        let loss = IsolatedLoss { packets: PRIOR_PACKETS, lost: 0.0, run: 0 };
        Self { max_delay: None, loss, group: None, scratch: Vec::new() }
    }

    /// Counts a packet that was delivered or lost.
    pub fn on_packet(&mut self, is_lost: bool) {
        self.loss.on_packet(is_lost);
    }

    /// How many packets a new group would have, if one is worthwhile.
    ///
    /// A group of `k` costs `1 / k` and leaves about `k * loss` of the losses unrepaired. Their
    /// weighted sum is least where `k` is inversely proportional to the square root of the loss.
    pub fn group_size(&self) -> Option<u8> {
        let loss = self.loss.lost / self.loss.packets;
        if self.max_delay.is_none() || loss < params().fec_min_loss {
            return None;
        }
        let size = params().fec_group_at_one_percent * (0.01 / loss).sqrt();
        Some((size as u8).clamp(MIN_GROUP, MAX_GROUP))
    }

    /// The place of the next packet in a group, which this may begin.
    pub fn next_place(&mut self, now: Time) -> Fec {
        if self.group.is_none()
            && let Some(size) = self.group_size()
        {
            let deadline = now + self.max_delay.unwrap_or_default().max(params().probe_interval);
            let xor = Vec::new();
            self.group = Some(OpenGroup { deadline, size, count: 0, payload_bytes: 0, xor });
        }
        self.group.as_ref().map_or(Fec::None, |group| Fec::Source { index: group.count })
    }

    /// Adds a packet that was given its [`Self::next_place`].
    pub fn add(&mut self, media: &Media<'_>) {
        let Some(group) = &mut self.group else { return };
        self.scratch.clear();
        media.encode_payload(&mut self.scratch);
        xor_into(&mut group.xor, &self.scratch);
        group.count += 1;
        group.payload_bytes = group.payload_bytes.max(media.payload_len());
    }

    pub fn is_group_full(&self) -> bool {
        self.group.as_ref().is_some_and(|group| group.count >= group.size)
    }

    /// When the open group must end, full or not.
    pub fn deadline(&self) -> Time {
        self.group.as_ref().map_or(Time::NEVER, |group| group.deadline)
    }

    /// Ends the open group. Returns its parity packet, unless that would cost too much for so few.
    pub fn close(&mut self, number: u64) -> Option<Media<'static>> {
        let OpenGroup { size, count, payload_bytes, xor, .. } = self.group.take()?;
        let mut parity = Media::empty(number);
        // Only hollow fragments encode to less than their size on the wire.
        parity.padding = (payload_bytes - xor.len()) as u16;
        parity.fec = Fec::Parity { count, xor };
        (count >= size / 2).then_some(parity)
    }
}

/// A sent packet's part in forward error correction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Unprotected,
    FirstSource,
    LaterSource,
    Parity,
}

impl Role {
    pub fn of(fec: &Fec) -> Self {
        match fec {
            Fec::None => Self::Unprotected,
            Fec::Source { index: 0 } => Self::FirstSource,
            Fec::Source { .. } => Self::LaterSource,
            Fec::Parity { .. } => Self::Parity,
        }
    }
}

/// Holds back the retransmission of a lost packet for as long as parity may restore it.
#[derive(Debug)]
pub(crate) struct PendingRepair<T> {
    runs: Vec<Run<T>>,
    /// The losses so far in the group that feedback has reached.
    losses: u8,
}

impl<T> PendingRepair<T> {
    pub fn new() -> Self {
        Self { runs: Vec::new(), losses: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Takes in the next packet's fate, with its runs if it was lost. What must be retransmitted is
    /// added to `lost`.
    pub fn on_packet(
        &mut self,
        role: Role,
        lost_runs: Option<impl Iterator<Item = Run<T>>>,
        lost: &mut VecDeque<Run<T>>,
    ) {
        if role == Role::Parity && lost_runs.is_none() {
            self.runs.clear();
        }
        if role != Role::LaterSource {
            lost.extend(self.runs.drain(..));
            self.losses = 0;
        }
        if let Some(runs) = lost_runs {
            self.runs.extend(runs);
            self.losses += 1;
            if role == Role::Unprotected || self.losses > 1 {
                lost.extend(self.runs.drain(..));
            }
        }
    }
}

/// What has arrived of one group.
#[derive(Debug)]
struct ReceivedGroup {
    first_number: u64,
    /// One bit for each source packet.
    arrived: u32,
    /// The group's size and whether its fragments are hollow, once its parity has arrived.
    parity: Option<(u8, bool)>,
    xor: Vec<u8>,
}

/// Restores lost packets from parity.
#[derive(Debug, Default)]
pub struct FecDecoder {
    groups: VecDeque<ReceivedGroup>,
    scratch: Vec<u8>,
}

/// A packet that parity has restored.
#[derive(Debug)]
pub struct Restored {
    number: u64,
    payload: Vec<u8>,
    is_hollow: bool,
}

impl Restored {
    /// The packet, unless the parity was wrong.
    pub fn media(&self) -> Option<Media<'_>> {
        Media::decode_payload(self.number, &self.payload, self.is_hollow).ok()
    }
}

impl FecDecoder {
    /// Takes in any packet, and returns the lost one that it restores, if any.
    pub fn on_media(&mut self, media: &Media<'_>) -> Option<Restored> {
        let place = match media.fec {
            Fec::Source { index } if index < MAX_GROUP => index,
            Fec::Parity { count, .. } if count <= MAX_GROUP => count,
            _ => return None,
        };
        let index = self.find_group(media.number.checked_sub(place.into())?);
        let group = &mut self.groups[index];
        if let Fec::Parity { count, xor } = &media.fec {
            if group.parity.replace((*count, media.padding > 0)).is_some() {
                return None;
            }
            xor_into(&mut group.xor, xor);
        } else if group.arrived & 1 << place == 0 {
            group.arrived |= 1 << place;
            self.scratch.clear();
            media.encode_payload(&mut self.scratch);
            xor_into(&mut group.xor, &self.scratch);
        }
        let (count, is_hollow) = group.parity?;
        if group.arrived.count_ones() + 1 != u32::from(count) {
            return None;
        }
        let missing = group.arrived.trailing_ones();
        group.arrived |= 1 << missing;
        let number = group.first_number + u64::from(missing);
        Some(Restored { number, payload: std::mem::take(&mut group.xor), is_hollow })
    }

    fn find_group(&mut self, first_number: u64) -> usize {
        if let Some(index) = self.groups.iter().position(|it| it.first_number == first_number) {
            return index;
        }
        self.groups.truncate(OPEN_GROUPS - 1);
        let group = ReceivedGroup { first_number, arrived: 0, parity: None, xor: Vec::new() };
        self.groups.push_front(group);
        0
    }
}
