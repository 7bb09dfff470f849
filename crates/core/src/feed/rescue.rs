//! The first moments of feeding a viewer whose picture has stopped, or would after one loss.
//!
//! All that matters then is one frame of the base. The link's rate is a guess, so tiles might
//! overflow it, and a loss would cost a round trip that the viewer does not have. So the end of that
//! frame is sent twice, and if the viewer is far behind, no tiles go.

use super::burst::Burst;
use super::ledger::Ledger;
use crate::hop::Sender;
use crate::quantity::Span;
use crate::unit::{Frame, UnitId};
use crate::wire::Due;

/// A viewer needs rescue if a frame that had to be sent again would be this late.
const LATE: Span = Span::ms(120);
/// Tiles make way only from this on. They cost a round trip and then their chains, and most viewers
/// over 100 ms away are between the two whenever their edge dies.
const DIRE: Span = Span::ms(200);

#[derive(Debug)]
pub(super) struct Rescue {
    /// Whether no tiles may go.
    pub is_dire: bool,
    /// The first frame that the viewer lacked.
    wanted: Frame,
    /// The first unit that was sent to its end, and the offset down to which it has been repeated.
    repeating: Option<(UnitId, u32)>,
}

impl Rescue {
    /// One for a viewer that lacks the `wanted` frame, and would get it so `late` at the second try.
    pub fn begin(wanted: Frame, late: Span) -> Option<Self> {
        (late > LATE).then_some(Self { is_dire: late > DIRE, wanted, repeating: None })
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
