//! The first packets of new connections, which wait until their thread has time for them.
//!
//! The newest is taken first. In a rush, the clients that get an answer then get it at once, before
//! they have dialled elsewhere too, and the rest cost nothing, since they are never decrypted.

use std::collections::VecDeque;

use panorelay_proto::backlog::Backlog;
use panorelay_proto::machine::Machine;
use panorelay_proto::units::{Time, TimeDelta};

use crate::packet::Packet;

/// The most packets that wait.
const MAX_WAITING: usize = 2048;
/// By now a client has sent its packet again, or has given up.
const MAX_WAIT: TimeDelta = TimeDelta::ms(500);

#[derive(Default)]
pub(super) struct AcceptQueue {
    /// Each packet's arrival, its addresses and its bytes, oldest first.
    waiting: VecDeque<(Time, Packet<'static>, Vec<u8>)>,
    /// When it was last empty.
    emptied_at: Time,
}

impl AcceptQueue {
    pub fn push(&mut self, now: Time, packet: Packet<'_>) {
        if self.waiting.is_empty() {
            self.emptied_at = now;
        } else if self.waiting.len() >= MAX_WAITING {
            self.waiting.pop_front();
        }
        self.waiting.push_back((now, Packet { bytes: &[], ..packet }, packet.bytes.to_vec()));
    }

    /// As [`Self::pop`], for the newest packet that is to be refused for `machine`.
    pub fn pop_excess(
        &mut self,
        now: Time,
        machine: &impl Machine,
    ) -> Option<(Packet<'static>, Vec<u8>)> {
        while self.waiting.pop_front_if(|(since, ..)| now - *since > MAX_WAIT).is_some() {}
        let backlog = Backlog { packets: self.waiting.len(), since: self.emptied_at };
        let is_excess = backlog.excess(now, machine)?;
        let index = self.waiting.iter().rposition(|(_, origin, _)| is_excess(origin.from))?;
        self.waiting.remove(index).map(|(_, origin, bytes)| (origin, bytes))
    }

    /// The addresses and the bytes of the newest packet, unless that is too old.
    pub fn pop(&mut self, now: Time) -> Option<(Packet<'static>, Vec<u8>)> {
        let (since, origin, bytes) = self.waiting.pop_back()?;
        if now - since > MAX_WAIT {
            self.waiting.clear();
            return None;
        }
        Some((origin, bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_packet_goes_first_and_old_ones_are_dropped() {
        let (mut queue, from) = (AcceptQueue::default(), ([127, 0, 0, 1], 1).into());
        for tenth in 0..10 {
            let now = Time(0) + TimeDelta::ms(100 * i64::from(tenth));
            queue.push(now, Packet { from, local_ip: None, bytes: &[tenth] });
        }
        let taken = std::iter::from_fn(|| queue.pop(Time(1_050_000))).map(|(_, bytes)| bytes[0]);
        assert_eq!(taken.collect::<Vec<_>>(), [9, 8, 7, 6]);
        assert!(queue.waiting.is_empty());
    }
}
