//! Reads need a witness of the store's present term.
//!
//! Between two terms the store's files may have been put back from a copy, which nothing in them shows. A
//! relay that has written since the copy can tell, and begins a rebuild. So each relay with a disk says in
//! its record that it has checked a new term, and the term is *witnessed* once
//!
//! - the disks that have not done so could not have confirmed a frame by themselves, or
//! - those disks are all down, and some relay has followed the store into the term without a long break, or
//! - an operator accepts the loss of what only they may have.
//!
//! The store keeps that verdict, so it outlasts any restart of relays, and no copy has it for a later term.

use std::collections::BTreeSet;

use panorelay_proto::member::RelayId;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_store::{Op, Term};

use crate::encoding::encode;
use crate::keys;
use crate::params::params;
use crate::results::{if_unchanged, put_empty};
use crate::roster::{DiskState, RelayRecord, Roster, Testimony};
use crate::writer::Writer;

/// A relay still counts as following the store after a break of this length. That outlasts an election,
/// and is too short for the store to be stopped, copied, used, stopped again and put back.
const LONGEST_BREAK: TimeDelta = TimeDelta::ms(10_000);

impl Roster {
    /// Whether the store is known to have all that it has confirmed.
    pub fn is_witnessed(&self) -> bool {
        self.term.is_some() && self.verdict.term == self.term
    }

    /// Whether a relay's disk, or one that it had, may know more than the store.
    fn is_unheard(&self, record: &RelayRecord) -> bool {
        !self.is_witnessed()
            && match record.testimony {
                Testimony::Given(term) if Some(term) == self.term => false,
                Testimony::Newcomer(since) if since == self.verdict.revision => false,
                Testimony::Lost(since) if since == self.verdict.revision => true,
                _ => record.is_expected(),
            }
    }

    /// Whether a relay has yet to check the store in this term, and can.
    fn owes_testimony(&self, record: &RelayRecord) -> bool {
        self.is_unheard(record) && record.testimony != Testimony::Lost(self.verdict.revision)
    }

    /// Whether any relay that seems to be up has yet to do so.
    pub fn awaits_testimony(&self) -> bool {
        self.iter().any(|(_, it)| self.owes_testimony(it) && !it.is_down)
    }

    /// Whether any disk may yet enter copies that it got before this term.
    pub fn may_lack_copies(&self) -> bool {
        self.iter().any(|(_, it)| self.owes_testimony(it))
    }

    /// The unheard relays, if they could have confirmed a frame by themselves.
    pub fn missing_witnesses(&self) -> Option<BTreeSet<RelayId>> {
        let unheard = self.those(|it| self.is_unheard(it));
        let is_older =
            |it: &RelayRecord| it.testimony != Testimony::Newcomer(self.verdict.revision);
        self.could_confirm(&unheard, is_older).then_some(unheard)
    }

    /// What the record of a relay should say that registers with this disk, which `has_served` a
    /// witnessed catalog or is new.
    pub fn first_testimony(
        &self,
        relay: RelayId,
        disk: Option<u64>,
        has_served: bool,
    ) -> Testimony {
        match self.get(relay) {
            Some(it) if it.disk == disk && it.state == DiskState::Removed => Testimony::Owed,
            Some(it) if it.disk == disk => it.testimony,
            _ if has_served => Testimony::Owed,
            Some(it) if self.is_unheard(it) => Testimony::Lost(self.verdict.revision),
            _ if self.is_witnessed() => Testimony::Owed,
            _ => Testimony::Newcomer(self.verdict.revision),
        }
    }

    /// A relay's record, with a note that its disk will never be heard if it has not been.
    pub fn without_testimony(&self, mut record: RelayRecord) -> RelayRecord {
        if self.is_unheard(&record) {
            record.testimony = Testimony::Lost(self.verdict.revision);
        }
        record
    }

    /// Stores that the present term is witnessed. The transaction must write no relay's record.
    pub fn write_verdict(&self) -> Option<Op> {
        let term = self.term.filter(|_| !self.is_witnessed())?;
        let mut ops = vec![Op::Put(keys::WITNESSED.into(), encode(&term)), put_empty(keys::ROSTER)];
        // A refresh in the same transaction compares the earlier revision, and so would skip the new verdict.
        ops.push(Op::Get(keys::WITNESSED.into()));
        Some(if_unchanged(keys::WITNESSED.into(), self.verdict.revision, ops))
    }
}

/// One relay's part in witnessing terms.
#[derive(Clone, Debug, Default)]
pub struct Witness {
    /// When it sent the last request that was answered, if it has had no long break since a witnessed term.
    followed_at: Option<Time>,
    /// The term that lacks a witness, and when the relay first saw that.
    unwitnessed: Option<(Term, Time)>,
    /// The term for which it has had its writer report what changed on its disk.
    reported_for: Option<Term>,
}

impl Witness {
    /// Takes in a reply that shows all which this relay knows the store to have had.
    pub fn note_answer(&mut self, now: Time, sent_at: Time, roster: &Roster) {
        self.followed_at = match roster.is_witnessed() || self.follows(now) {
            true => self.followed_at.max(Some(sent_at)),
            false => None,
        };
        let term = roster.term.filter(|_| !roster.is_witnessed());
        let earlier = self.unwitnessed.filter(|&(it, _)| Some(it) == term);
        self.unwitnessed = earlier.or(term.map(|term| (term, now)));
    }

    fn follows(&self, now: Time) -> bool {
        self.followed_at.is_some_and(|at| now - at <= LONGEST_BREAK)
    }

    /// Whether a listing should wait, since relays are about to be heard or to be marked as down.
    pub fn is_worth_waiting(&self, now: Time, roster: &Roster) -> bool {
        let is_recent = |(_, since)| now - since < params().relay_timeout * 2.0;
        // A listing's own reply may be the first to show the term.
        let seen = self.unwitnessed.filter(|&(term, _)| Some(term) == roster.term);
        (seen.is_none_or(is_recent) || roster.awaits_testimony())
            && roster.missing_witnesses().is_some()
    }

    /// Works towards the testimony that the relay's `own` record owes, and returns that once it is true.
    ///
    /// A relay that was cut off from the store cannot tell that it went back, although it may hold frames that
    /// the lost store had confirmed. So it first reports its new frames as it would to a rebuild.
    pub fn testify(
        &mut self,
        own: &RelayRecord,
        roster: &Roster,
        writer: &mut Writer,
    ) -> Option<Testimony> {
        let term = roster.term.filter(|_| roster.owes_testimony(own))?;
        if self.reported_for.replace(term) != Some(term) {
            writer.recover_changes();
        }
        (!writer.is_recovering()).then_some(Testimony::Given(term))
    }

    /// Stores that the present term is witnessed, if this relay can tell that it is.
    pub fn verdict(&self, now: Time, roster: &Roster) -> Option<Op> {
        let vouches = self.follows(now) && !roster.awaits_testimony();
        roster.write_verdict().filter(|_| vouches || roster.missing_witnesses().is_none())
    }
}
