//! A relay whose clocks have stood still, as in a paused virtual machine, believes that a run goes on which has long
//! ended. Its clock for the call shows that: it is behind both a later call's and the cluster's date.
//!
//! A relay that was only cut off has kept time, so its decisions are still believed.

use panorelay_proto::decisions::Decisions;
use panorelay_proto::wire::{Refusal, misbehaved};

use super::DecisionKeeper;
use crate::clock::CallClock;
use crate::context::Context;
use crate::params::room::params;
use crate::router::call::Call;

/// Whether a `clock` has missed so much time that its run would have ended, by both the `other` and the date.
fn has_stood_still(clock: CallClock, other: CallClock, cx: &Context<'_>) -> bool {
    let now_ms = other.ms(cx.now).min(cx.shard.config.authority.now().ms());
    now_ms.saturating_sub(clock.ms(cx.now)) >= params().memory.as_ms() as u64
}

impl DecisionKeeper {
    /// Refuses a link that would bring an earlier run's decisions. It is dialled again, and then judged anew.
    pub(super) fn refuse_stopped_clock(
        &self,
        theirs: &Decisions,
        (own, other): (CallClock, CallClock),
        cx: &Context<'_>,
    ) -> Result<(), Refusal> {
        if has_stood_still(other, own, cx) && theirs.has_transient_news_for(&self.decisions) {
            return Err(misbehaved("its clock for the call has stood still"));
        }
        Ok(())
    }

    /// Ends the run and takes the other's clock, if its own has stood still. A take that stays live shows that the
    /// date has been put forward instead, and then the run goes on. Returns false while that has yet to be seen.
    pub(super) fn catch_up_with_clock(
        &mut self,
        call: &mut Call,
        theirs: &Decisions,
        (own, other): (CallClock, CallClock),
        cx: &mut Context<'_>,
    ) -> bool {
        if !has_stood_still(own, other, cx) || !self.decisions.has_transient_news_for(theirs) {
            return true;
        }
        let live = call.homes.as_ref().filter(|_| call.is_live(cx.now)).map(|it| it.take.id);
        let overtaken = live.map(|take| *self.runs.overtaken.get_or_insert((take, cx.now)));
        match overtaken.filter(|&(take, _)| Some(take) == live) {
            Some((_, since)) if cx.now - since < params().catch_up => return false,
            Some(_) => {}
            None => self.adopt(call, None, &self.decisions.after_idle(), cx),
        }
        self.runs.overtaken = None;
        self.set_clock(call, own.set_by(other), cx);
        true
    }
}
