//! Decisions as text: one form for links, tickets, the catalog and a relay's own file.

use std::cmp::Reverse;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::act::{Act, Author, Decision, LockId, Subject};
use super::named_seats::NamedSeats;
use super::removal_filter::OmittedRemovals;
use super::{Decisions, MAX_RULED, Run, SeatSet, Threshold};
use crate::room::{ParticipantId, Ruling, Turn, is_default};

/// The most rulings in a ticket. They fit in a first message beside the longest token.
const TICKET_RULINGS: usize = 180;
/// How many fit beside the filter of the removals that are left out.
const RULINGS_BESIDE_FILTER: usize = 80;

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Packed {
    #[serde(skip_serializing_if = "is_default")]
    run: Run,
    /// Each decision, followed by a slash.
    #[serde(skip_serializing_if = "is_default")]
    made: String,
    /// Each lock's seats, and whether they are exact.
    #[serde(skip_serializing_if = "is_default")]
    named: Vec<(LockId, SeatSet, bool)>,
    #[serde(skip_serializing_if = "is_default")]
    threshold: Option<Threshold>,
    #[serde(skip_serializing_if = "is_default")]
    omitted: Option<Box<OmittedRemovals>>,
}

impl Serialize for Decisions {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let made = self.all().map(|act| format!("{act}/")).collect();
        let named = self.named.iter().map(|(&lock, it)| (lock, it.seats().clone(), it.is_exact));
        let (threshold, omitted) = (self.threshold, self.omitted.clone());
        Packed { run: self.run, made, named: named.collect(), threshold, omitted }.serialize(out)
    }
}

impl<'de> Deserialize<'de> for Decisions {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let Packed { run, made, named, threshold, omitted } = Packed::deserialize(from)?;
        let acts: Option<Vec<_>> = made.split_terminator('/').map(Act::parse).collect();
        let acts = acts.ok_or_else(|| serde::de::Error::custom("a decision is malformed"))?;
        let named =
            named.into_iter().map(|(lock, it, is_exact)| (lock, NamedSeats::new(it, is_exact)));
        Ok(Self { named: named.collect(), threshold, omitted, ..Self::new(run, acts) })
    }
}

impl fmt::Display for Act {
    /// A letter for its kind, and then in hexadecimal its participant, time, guide and turn.
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (kind, whom) = match self.decision {
            Decision::Unlock => ('U', 0),
            Decision::Lock => ('L', 0),
            Decision::End => ('E', 0),
            Decision::Rule(whom, Ruling::Allowed) => ('S', whom.0),
            Decision::Rule(whom, Ruling::Muted) => ('M', whom.0),
            Decision::Rule(whom, Ruling::Admitted) => ('A', whom.0),
            Decision::Rule(whom, Ruling::Removed) => ('R', whom.0),
        };
        write!(out, "{kind}{whom:x}-{:x}-{:x}", self.by.at_ms, self.by.guide.0)?;
        self.by.turn.map_or(Ok(()), |Turn(page, number)| write!(out, "-{page:x}-{number:x}"))
    }
}

impl Act {
    fn parse(text: &str) -> Option<Self> {
        let (kind, numbers) = text.split_at_checked(1)?;
        let numbers = numbers.split('-').map(|it| u64::from_str_radix(it, 16).ok());
        let (whom, at_ms, guide, turn) = match numbers.collect::<Option<Vec<_>>>()?[..] {
            [whom, at_ms, guide] => (whom, at_ms, guide, None),
            [whom, at_ms, guide, page, number] => {
                (whom, at_ms, guide, Some(Turn(page.try_into().ok()?, number.try_into().ok()?)))
            }
            _ => return None,
        };
        let rule = |ruling| Decision::Rule(ParticipantId(whom), ruling);
        let decision = match kind {
            "U" => Decision::Unlock,
            "L" => Decision::Lock,
            "E" => Decision::End,
            "S" => rule(Ruling::Allowed),
            "M" => rule(Ruling::Muted),
            "A" => rule(Ruling::Admitted),
            "R" => rule(Ruling::Removed),
            _ => return None,
        };
        Some(Self { by: Author { at_ms, guide: ParticipantId(guide), turn }, decision })
    }
}

impl Decisions {
    /// All that it holds, in parts that each fit a message. Removals go first, since they say which
    /// of the rest stand, and a lock's seats after the lock.
    pub fn parts(&self) -> Vec<Self> {
        let mut acts: Vec<_> = self.all().collect();
        acts.sort_by_key(|act| (!matches!(act.subject(), Subject::Entry(_)), act.by));
        let parts = acts.chunks(MAX_RULED).map(|acts| Self::new(self.run, acts.iter().copied()));
        let mut parts: Vec<_> = parts.collect();
        let last = parts.pop().unwrap_or_else(|| Self::new(self.run, []));
        parts.push(self.completing(last));
        parts.extend(self.named.keys().map(|&lock| self.seats_of(Some(lock))));
        parts
    }

    /// All but the seats that locks name, and those seats alone.
    pub fn split_seats(&self) -> [Self; 2] {
        let mut rest = self.clone();
        let named = std::mem::take(&mut rest.named);
        [rest, Self { named, ..Self::default() }]
    }

    /// The run, the decisions that stand or say which do and the last unlocking, and apart from those the lock's seats.
    pub fn essence(&self) -> [Self; 2] {
        let guides: std::collections::BTreeSet<_> = self.guides().collect();
        let about_guides = guides.into_iter().filter_map(|it| self.acts.get(&Subject::Entry(it)));
        let acts = self.all_standing().chain(about_guides.flatten().copied());
        let acts = acts.chain(self.last_replaced_unlocking());
        [self.completing(Self::new(self.run, acts)), self.seats_of(self.lock())]
    }

    /// What the ticket of `bearer` holds, so that it outlives all relays: the run, the lock with an
    /// outline of its seats and, if asked for, the removals and then the newest rulings.
    pub fn for_ticket(&self, bearer: ParticipantId, with_rulings: bool) -> Self {
        let (mut rulings, mut omitted) = (Vec::new(), None);
        if with_rulings {
            rulings.extend(self.all_standing().filter(|act| act.subject().is_participant()));
            rulings
                .sort_by_key(|act| Reverse((matches!(act.subject(), Subject::Entry(_)), act.by)));
            let is_entry = |act: &Act| matches!(act.subject(), Subject::Entry(_));
            if self.omitted.is_some() || rulings.get(TICKET_RULINGS).is_some_and(is_entry) {
                omitted =
                    self.omitting(&rulings.split_off(rulings.len().min(RULINGS_BESIDE_FILTER)));
            }
            rulings.truncate(TICKET_RULINGS);
        }
        let locks = self.standing(Subject::Lock).into_iter().chain(self.last_replaced_unlocking());
        let mut excerpt = Self::new(self.run, locks.chain(rulings));
        let named = self.lock().and_then(|lock| self.named.get_key_value(&lock));
        excerpt.named.extend(named.map(|(&lock, named)| (lock, named.for_ticket(bearer))));
        Self { omitted, ..excerpt }
    }

    /// A `part` of this, with all that is neither a decision nor a lock's seats.
    fn completing(&self, part: Self) -> Self {
        Self { threshold: self.threshold, omitted: self.omitted.clone(), ..part }
    }

    fn seats_of(&self, lock: Option<LockId>) -> Self {
        let named = lock.and_then(|lock| Some((lock, self.named.get(&lock)?.clone())));
        Self { named: named.into_iter().collect(), ..Self::default() }
    }
}
