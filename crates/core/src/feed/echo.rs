//! Second copies of what is sent again, for paths so long that there is time for only one try.

use std::collections::VecDeque;

use crate::hop::Run;
use crate::quantity::{Span, Time};
use crate::unit::{Track, UnitId};

/// Beyond this round trip, the picture freezes if a resend of the base is lost too. On shorter
/// paths copies gain nothing: see `journal/delivery.md`.
const LONG_ROUND_TRIP: Span = Span::ms(90);
/// The copy follows this much later, so that one run of losses does not take both.
const GAP: Span = Span::ms(30);
/// More losses than this at once are an overflow, which more copies would only prolong.
const MAX_WAITING: usize = 8;

/// Lost runs of the base, and when each is to be sent a second time.
#[derive(Debug, Default)]
pub(super) struct Echoes(VecDeque<(Time, Run<UnitId>)>);

impl Echoes {
    /// Notes a run that is being sent again.
    pub fn on_loss(&mut self, now: Time, run: Run<UnitId>, round_trip: Option<Span>) {
        let is_long = round_trip > Some(LONG_ROUND_TRIP);
        if is_long && run.unit.track == Track::BASE && self.0.len() < MAX_WAITING {
            self.0.push_back((now + GAP, run));
        }
    }

    /// The next run whose copy is due.
    pub fn pop_due(&mut self, now: Time) -> Option<Run<UnitId>> {
        self.0.pop_front_if(|(at, _)| *at <= now).map(|(_, run)| run)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_base_on_a_long_path_is_echoed_a_little_later_and_within_a_limit() {
        let run = |track| Run { unit: UnitId { track, frame: 4 }, offset: 0, len: 900 };
        let (mut echoes, now, long) = (Echoes::default(), Time(0), Some(Span::ms(200)));
        echoes.on_loss(now, run(Track::BASE), Some(Span::ms(60)));
        echoes.on_loss(now, run(Track(5)), long);
        assert_eq!(echoes.pop_due(now + GAP), None);
        (0..100).for_each(|_| echoes.on_loss(now, run(Track::BASE), long));
        assert_eq!(echoes.pop_due(now), None);
        assert_eq!(std::iter::from_fn(|| echoes.pop_due(now + GAP)).count(), MAX_WAITING);
    }
}
