//! What a guide is shown of the ledger: who knocks, and the seats that match a search.

use panorelay_proto::decisions::Entry;
use panorelay_proto::room::{ParticipantId, Seat, SeatState};
use panorelay_proto::wire::{SeatPage, SeatQuery, SeatUse};

use super::record::{PRESENT, Setting};
use super::{Ledger, STEP};

/// How many seats a search looks at in one step. It only reads them.
const SEARCH_STEP: usize = 2 * STEP;
/// The most seats that a search looks at: four times the largest call.
const MAX_SEARCHED: usize = 1 << 22;

/// A search of all seats that are held, that the lock names, that knock, or that have been removed.
pub(crate) struct Search {
    /// What has been found so far.
    pub page: SeatPage,
    text: String,
    next: ParticipantId,
    searched: usize,
}

impl Search {
    pub fn new(SeatQuery { query, after }: SeatQuery) -> Self {
        let text = query.trim().to_lowercase();
        let page = SeatPage { query, after, total: 0, seats: Vec::new(), more: false };
        Self { page, text, next: ParticipantId(0), searched: 0 }
    }
}

impl Ledger {
    /// The first of those who knock, and how many do. Those beyond the first [`STEP`] count until their
    /// relays say otherwise or are forgotten.
    pub fn knocks(&self, setting: &Setting<'_>) -> (Vec<Seat>, u32) {
        let knocks = |&&id: &&ParticipantId| self.state(id, setting) == Some(SeatState::Knocking);
        let mut all = self.knocking.iter().take(STEP).filter(knocks);
        let first = all.by_ref().take(SeatPage::SIZE);
        let first: Vec<_> = first.map(|&id| self.seat(id, SeatState::Knocking, setting)).collect();
        let count = first.len() + all.count() + self.knocking.len().saturating_sub(STEP);
        (first, count as u32)
    }

    /// Takes one step of a search. Returns whether its page is complete.
    pub fn search(&self, search: &mut Search, setting: &Setting<'_>) -> bool {
        let Search { page, text, next, searched } = search;
        let mut seats =
            Vec::from_iter(self.records.range(*next..).map(|it| *it.0).take(SEARCH_STEP));
        let named = setting.decisions.named_seats().into_iter().flat_map(|it| it.iter_from(*next));
        seats.extend(named.take(SEARCH_STEP));
        seats.extend(setting.decisions.ruled_on().filter(|it| *it >= *next));
        seats.sort();
        seats.dedup();
        let is_complete = seats.len() < SEARCH_STEP;
        seats.truncate(SEARCH_STEP);
        let matches = |&&id: &&ParticipantId| {
            text.is_empty()
                || self.records.get(&id).is_some_and(|it| it.name.to_lowercase().contains(&*text))
                || ends_with(id.0, text)
        };
        for &id in seats.iter().filter(matches) {
            let Some(state) = self.state(id, setting) else { continue };
            page.total += 1;
            if Some(id) > page.after && page.seats.len() < SeatPage::SIZE {
                page.seats.push(self.seat(id, state, setting));
            } else {
                page.more |= Some(id) > page.after;
            }
        }
        *next = seats.last().map_or(*next, |last| ParticipantId(last.0.saturating_add(1)));
        *searched += SEARCH_STEP;
        is_complete || *searched >= MAX_SEARCHED
    }

    /// Where a seat's viewer is, unless it is out of the call and of no concern to a guide.
    fn state(&self, id: ParticipantId, setting: &Setting<'_>) -> Option<SeatState> {
        let record = self.records.get(&id);
        let is_used = |usages: &[SeatUse]| {
            let mut holders = record.iter().flat_map(|record| &record.holders);
            holders.any(|it| usages.contains(&it.usage) && (setting.is_heard)(it.reporter))
        };
        let is_held = record.is_some_and(|it| setting.now < it.held_until);
        match setting.decisions.entry(id, record.is_some_and(|it| it.passes_lock)) {
            Entry::Removed => Some(SeatState::Removed),
            Entry::Locked | Entry::Undecided | Entry::Named if is_used(&[SeatUse::Knocking]) => {
                Some(SeatState::Knocking)
            }
            Entry::Locked | Entry::Ended => None,
            _ if is_used(&PRESENT) => Some(SeatState::Here),
            Entry::Named => Some(SeatState::Away),
            _ => (is_held || setting.decisions.is_ruled_on(id)).then_some(SeatState::Away),
        }
    }

    fn seat(&self, id: ParticipantId, state: SeatState, setting: &Setting<'_>) -> Seat {
        let name = self.records.get(&id).map(|it| it.name.to_string()).unwrap_or_default();
        Seat { id, name, state, muted: setting.decisions.may_speak(id) == Some(false) }
    }
}

/// Whether the last decimal digits of a number are these.
fn ends_with(number: u64, digits: &str) -> bool {
    let modulus = 10_u64.checked_pow(digits.len() as u32);
    digits.parse().ok().zip(modulus).is_some_and(|(end, modulus): (u64, _)| number % modulus == end)
}
