//! The timers of a host's connections. They lie apart from the connections, which most need not touch.
//!
//! Nearly all are for delayed acknowledgements, and are cancelled. Those all have one delay, so they
//! wait in a queue, and only the rest in a heap.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use panorelay_proto::units::Time;
use smallvec::SmallVec;

/// How many slots lie in the endpoint itself: a viewer's entry, edge and standby, and a spare.
pub(super) const VIEWER_SLOTS: usize = 4;

struct Slot {
    /// When its entry in the heap goes off, and when it needs one, which may be later.
    armed: Time,
    due: Time,
    /// When its entry in the queue goes off.
    ack_due: Time,
}

/// An entry is stale unless its time is still its slot's.
#[derive(Default)]
pub(super) struct Timers {
    slots: SmallVec<[Slot; VIEWER_SLOTS]>,
    heap: BinaryHeap<Reverse<(Time, usize)>>,
    acks: VecDeque<(Time, usize)>,
    /// The slot that last delayed an acknowledgement.
    pub last_delayed: usize,
}

impl Timers {
    pub fn add_slot(&mut self) {
        self.slots.push(Slot { armed: Time::NEVER, due: Time::NEVER, ack_due: Time::NEVER });
    }

    /// Replaces a slot's deadlines.
    pub fn set(&mut self, slot: usize, mut due: Time, ack_due: Time) {
        if ack_due != self.slots[slot].ack_due {
            self.cancel_ack(slot);
            if ack_due != Time::NEVER && self.acks.back().is_none_or(|last| last.0 <= ack_due) {
                (self.slots[slot].ack_due, self.last_delayed) = (ack_due, slot);
                self.acks.push_back((ack_due, slot));
            } else {
                due = due.min(ack_due);
            }
        }
        self.slots[slot].due = due;
        self.arm(slot);
    }

    pub fn cancel_ack(&mut self, slot: usize) {
        self.slots[slot].ack_due = Time::NEVER;
        while self.acks.pop_front_if(|(at, slot)| self.slots[*slot].ack_due != *at).is_some() {}
    }

    /// An entry in the heap is only ever moved earlier.
    fn arm(&mut self, index: usize) {
        let slot = &mut self.slots[index];
        if slot.due < slot.armed {
            slot.armed = slot.due;
            self.heap.push(Reverse((slot.due, index)));
        }
    }

    pub fn deadline(&self) -> Time {
        let first_ack = self.acks.front().map_or(Time::NEVER, |&(at, _)| at);
        self.heap.peek().map_or(first_ack, |&Reverse((at, _))| at.min(first_ack))
    }

    pub fn pop_due(&mut self, now: Time) -> Option<usize> {
        if let Some(&(_, slot)) = self.acks.front().filter(|&&(at, _)| at <= now) {
            self.cancel_ack(slot);
            return Some(slot);
        }
        while self.heap.peek().is_some_and(|&Reverse((at, _))| at <= now) {
            let Reverse((at, index)) = self.heap.pop()?;
            let slot = &mut self.slots[index];
            if slot.armed == at {
                slot.armed = Time::NEVER;
                if slot.due <= now {
                    return Some(index);
                }
                self.arm(index);
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_deadline_goes_off_in_any_order_unless_it_is_cancelled_or_moved() {
        let mut timers = Timers::default();
        for (slot, (due, ack_due)) in
            [(90, 40), (90, 45), (90, 10), (20, 50)].into_iter().enumerate()
        {
            timers.add_slot();
            timers.set(slot, Time(due), Time(ack_due));
        }
        timers.cancel_ack(1);
        timers.set(3, Time(60), Time(55));
        let rung = (0..90).filter_map(|at| Some((at, timers.pop_due(Time(at))?)));
        assert_eq!(rung.collect::<Vec<_>>(), [(10, 2), (40, 0), (55, 3), (60, 3)]);
    }
}
