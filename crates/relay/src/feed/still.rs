//! Sending to a viewer whose picture stands still, as in a recording that is paused or waits for a frame.
//!
//! Nothing is due then, so nothing is planned or booked. Chains go whole, in the order of their worth.

use panorelay_cc::Run;
use panorelay_proto::cache::Cache;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Track, UnitId};
use panorelay_proto::units::{Rate, Time};
use smallvec::SmallVec;

use super::burst::Burst;
use super::flow::Flow;
use super::history::SendHistory;
use super::window::PlayoutWindow;
use super::{Feed, Strategy};

impl Feed {
    /// A feed of a recording, which sends nothing until a report asks it to.
    pub fn for_replay(now: Time) -> Self {
        Self { is_replay: true, ..Self::new(now, Strategy::Chain) }
    }

    /// As [`Self::wake`], but first sends the base and the sound of frames that are too late for a live call.
    pub fn wake_playing(
        &mut self,
        now: Time,
        cache: &Cache,
        cap: Rate,
        conn: ConnId,
        net: &mut dyn Net,
    ) -> usize {
        let window =
            cache.newest().map(|it| PlayoutWindow::new(cache, it, self.due, self.arrival(now)));
        let flow = self.flow.as_ref().filter(|it| it.take == cache.take().id);
        let is_lacking = |&id: &UnitId| {
            cache.get(id).is_some()
                && flow.is_some_and(|it| it.history.lacking_bytes(id, cache) > 0)
        };
        let late: Vec<_> = (window.into_iter().flat_map(|it| it.wanted..it.first))
            .flat_map(|frame| [Track::SOUND, Track::BASE].map(|track| UnitId { track, frame }))
            .filter(is_lacking)
            .collect();
        if late.is_empty() {
            self.wake(now, cache, cap, conn, net)
        } else {
            self.wake_still(now, (cache, &late), cap, conn, net)
        }
    }

    /// Goes on to a take that has the same units under another number, with all that is known of the link.
    pub fn renumber(&mut self, now: Time, take: &Take) {
        if let Some(flow) = &mut self.flow {
            **flow = Flow::new(now, take);
        }
    }

    /// As [`Self::wake`], but sends what the viewer lacks of the chains of `wanted`, in that order.
    pub fn wake_still(
        &mut self,
        now: Time,
        (cache, wanted): (&Cache, &[UnitId]),
        cap: Rate,
        conn: ConnId,
        net: &mut dyn Net,
    ) -> usize {
        self.idle(now);
        let mut flow = self.resume(now, cache);
        self.sender.follow_stream(now, net.stream(conn));
        std::iter::from_fn(|| self.sender.pop_lost()).for_each(|run| flow.history.enqueue(run));
        (flow.recovery, flow.settled) = (None, None);
        let mut sent = 0;
        if !self.sender.is_stalled(now) {
            let room =
                self.sender.room(now).min(flow.capped.earn(now, cap)).min(self.budget.room());
            let burst = fill(room, wanted, &mut flow.history, cache);
            sent = self.send(now, &mut flow, &burst, conn, net);
            if sent > 0 && sent >= room {
                self.deadline = self.deadline.min(self.sender.refill_at(now));
            }
        }
        self.sender.probe(now, conn, net);
        self.flow = Some(flow);
        sent + self.sender.take_parity_bytes()
    }
}

fn fill<'c>(
    mut room: usize,
    wanted: &[UnitId],
    history: &mut SendHistory,
    cache: &'c Cache,
) -> Burst<'c> {
    let mut burst = Burst::default();
    let oldest_first = |&id| SmallVec::<[_; 32]>::from_iter(cache.chain(id)).into_iter().rev();
    for unit in wanted.iter().flat_map(oldest_first) {
        while room > 0
            && let Some(run) = history.take_lacking(unit.header.id(), unit.header.size)
        {
            let len = (run.len as usize).min(room) as u32;
            if len < run.len {
                history.enqueue(Run { offset: run.offset + len, len: run.len - len, ..run });
            }
            burst.push(Run { len, ..run }, unit);
            room -= len as usize;
        }
        if room == 0 {
            break;
        }
    }
    burst
}
