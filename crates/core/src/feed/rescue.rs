//! The first moments of feeding a viewer whose picture has stopped, or would after one loss.
//!
//! All that matters then is one frame of the base. The link's rate is a guess, so tiles might
//! overflow it, and a loss would cost a round trip that the viewer does not have. So no tiles go,
//! and the room is spent on sending the end of that frame twice.

use super::burst::Burst;
use super::ledger::Ledger;
use crate::hop::Sender;
use crate::quantity::Span;
use crate::unit::{Frame, UnitId};
use crate::wire::Due;

/// A viewer needs rescue if a frame that had to be sent again would be this late.
const LATE: Span = Span::ms(120);

#[derive(Debug)]
pub(super) struct Rescue {
    /// The first frame that the viewer lacked.
    wanted: Frame,
    /// The first unit that was sent to its end, and the offset down to which it has been repeated.
    repeating: Option<(UnitId, u32)>,
}

impl Rescue {
    /// One for a viewer that lacks the `wanted` frame, and would get it so `late` at the second try.
    pub fn begin(wanted: Frame, late: Span) -> Option<Self> {
        (late > LATE).then_some(Self { wanted, repeating: None })
    }

    /// Whether the picture has moved on to what we sent.
    pub fn is_over(&self, due: Option<Due>) -> bool {
        due.is_none_or(|due| due.frame > self.wanted)
    }

    /// Notes a burst that is being sent.
    pub fn on_burst(&mut self, burst: &Burst<'_>) {
        let finished = burst.fragments().find(|(_, fragment)| fragment.ends_base());
        self.repeating = self.repeating.or(finished.map(|(id, _)| (id, u32::MAX)));
    }

    /// Owes again up to `room` bytes that may yet turn out to be lost. Known losses go first. The
    /// last packets come next, since word of their fate is furthest off.
    pub fn repeat(&mut self, room: usize, sender: &Sender<UnitId>, ledger: &mut Ledger) {
        let Some((id, below)) = &mut self.repeating else { return };
        let mut owed: usize = ledger.debts(id.track).map(|run| run.len as usize).sum();
        for &run in sender.unconfirmed().rev().filter(|run| run.unit == *id) {
            if owed < room && run.offset < *below {
                (*below, owed) = (run.offset, owed + run.len as usize);
                ledger.owe(run);
            }
        }
    }
}
