//! The member list that a relay makes of what etcd says.
//!
//! An expired lease shows only that a relay and etcd lost touch, and the relay may still be some
//! call's home. So it fades: first it gets time to come back, then it is given no new work but can
//! still be dialled. Time passes only while etcd answers.
//!
//! A relay that is lost like that may hold or make recordings, and a read must go on missing it. So
//! it is written back to etcd as gone, and stays listed until it returns or an operator deletes it.
//! Only one that has drained is forgotten by itself.

use std::collections::BTreeMap;

use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::units::Rate;

/// How often in a lease's life [`MemberList::tick`] is called.
pub(super) const TICKS_PER_LEASE: u32 = 20;
/// Long enough for every relay to find a restored etcd again.
const GRACE_TICKS: u32 = TICKS_PER_LEASE;
/// Long enough for a reboot, and for other relays to copy its recordings.
pub(super) const FORGET_LEASES: u32 = 60;
const FORGET_TICKS: u32 = FORGET_LEASES * TICKS_PER_LEASE;
/// Ten times the largest cluster that is planned for.
const MAX_MEMBERS: usize = 10_000;

#[derive(Debug, Default)]
pub(super) struct MemberList {
    entries: BTreeMap<RelayId, Entry>,
    /// Ticks since a member came back in time. While they keep coming, the rest are waited for.
    quiet_ticks: u32,
}

#[derive(Debug)]
struct Entry {
    member: Member,
    /// For how many ticks etcd has lacked it.
    absent: Option<u32>,
    /// Whether it left etcd without having drained, or etcd has lost the record that says so.
    is_lost: bool,
    /// Whether that record was seen in etcd.
    is_kept: bool,
    /// Whether it was seen to leave, though it may have been back since.
    had_left: bool,
}

/// Whether a relay whose last record this is may have recordings that no other has.
fn must_be_missed(member: &Member) -> bool {
    !member.draining || member.is_handing_over || member.is_lost
}

impl Entry {
    fn mark_absent(&mut self) {
        self.is_lost |= must_be_missed(&self.member);
        self.absent.get_or_insert(0);
    }

    /// Has the next tick forget it.
    fn remove(&mut self) {
        (self.absent, self.is_lost, self.is_kept) = (Some(FORGET_TICKS), false, false);
    }
}

impl MemberList {
    /// Enters a record of etcd's. One that says that its relay has left stands for none.
    pub fn insert(&mut self, member: Member) {
        let Member { id, has_left, .. } = member;
        self.enter(member.is_gone() && !has_left, member);
        if has_left {
            self.mark_absent(id);
        }
    }

    /// A whole new list still says that a relay has left. That counts only if it was seen to: else it
    /// may take this one for gone, and so record without etcd and without its word.
    pub fn confirm_left(&mut self, relay: RelayId) {
        self.entries.entry(relay).and_modify(|it| it.member.has_left = it.had_left);
    }

    /// For a relay that has left too. Until it has rejoined, its word lets those record without etcd.
    pub fn forget_who_had_left(&mut self) {
        self.entries.values_mut().for_each(|it| it.had_left = false);
    }

    pub fn has_left(&self, relay: RelayId) -> bool {
        self.entries.get(&relay).is_some_and(|it| it.member.has_left)
    }

    /// Enters a record of the last known list, in which one that has drained is gone too.
    pub fn recall(&mut self, member: Member) {
        let id = member.id;
        self.enter(false, member);
        self.entries.entry(id).and_modify(|it| it.member.has_left = false);
    }

    fn enter(&mut self, is_kept: bool, mut member: Member) {
        member.is_lost |= is_kept;
        if self.entries.len() < MAX_MEMBERS || self.entries.contains_key(&member.id) {
            let had_left = member.has_left;
            let entry = Entry { member, absent: None, is_lost: false, is_kept, had_left };
            let before = self.entries.insert(entry.member.id, entry);
            if before.is_some_and(|it| it.absent.is_some() && !it.member.draining) {
                self.quiet_ticks = 0;
            }
        }
    }

    /// A record has left etcd. One that was kept there has no lease, so an operator has deleted it.
    pub fn mark_absent(&mut self, relay: RelayId) {
        let Some(entry) = self.entries.get_mut(&relay) else { return };
        entry.mark_absent();
        if std::mem::take(&mut entry.is_kept) {
            entry.remove();
        }
    }

    /// The roll has a relay that has neither left nor been kept. Returns whether that is news.
    pub fn note_lost(&mut self, member: Member) -> bool {
        let id = member.id;
        let was_working = must_be_missed(&member);
        let is_news = self
            .entries
            .get(&id)
            .is_none_or(|it| it.absent.is_some() && !it.is_lost && was_working);
        if is_news {
            self.enter(false, Member { is_lost: true, ..member });
            self.mark_absent(id);
        }
        is_news
    }

    /// The roll says that a relay has drained. Returns whether that is news.
    pub fn note_drained(&mut self, relay: RelayId) -> bool {
        let Some(entry) = self.lost_entry(relay) else { return false };
        (entry.is_lost, entry.is_kept) = (false, false);
        (entry.member.draining, entry.member.is_lost) = (true, false);
        entry.member.is_handing_over = false;
        true
    }

    /// The roll says that a relay's last record was kept, so only an operator can have taken it
    /// away. Returns whether that is news.
    pub fn note_deleted(&mut self, relay: RelayId) -> bool {
        self.lost_entry(relay).map(Entry::remove).is_some()
    }

    fn lost_entry(&mut self, relay: RelayId) -> Option<&mut Entry> {
        self.entries.get_mut(&relay).filter(|it| it.absent.is_some() && it.is_lost)
    }

    /// The members that etcd lacks, and that have not drained.
    pub fn missing(&self) -> impl Iterator<Item = &Member> {
        self.entries.values().filter(|it| it.absent.is_some() && it.is_lost).map(|it| &it.member)
    }

    /// Comes before entering a whole new list, which may be that of an etcd that has lost its data.
    pub fn mark_all_absent(&mut self) {
        for entry in self.entries.values_mut() {
            entry.mark_absent();
            entry.absent = Some(0);
            entry.is_lost |= entry.is_kept;
            // It may have been back meanwhile.
            entry.member.has_left = false;
        }
    }

    pub fn has(&self, relay: RelayId) -> bool {
        self.entries.contains_key(&relay)
    }

    /// What etcd holds for a relay.
    pub fn present(&self, relay: RelayId) -> Option<&Member> {
        self.entries.get(&relay).filter(|entry| entry.absent.is_none()).map(|entry| &entry.member)
    }

    /// Ages the absent. Returns whether that changed the list.
    pub fn tick(&mut self) -> bool {
        let working = self.entries.values().filter(|entry| !entry.member.draining);
        let missing = working.clone().filter(|entry| entry.absent.is_some()).count();
        // Then it is likelier that etcd is out of their reach than that they have all died.
        let most_are_missing = 2 * missing > working.count();
        self.quiet_ticks = self.quiet_ticks.saturating_add(1);
        let (settled, mut changed) = (self.quiet_ticks > GRACE_TICKS && !most_are_missing, false);
        self.entries.retain(|_, Entry { member, absent, is_lost, .. }| {
            let Some(ticks) = absent else { return true };
            *ticks = ticks.saturating_add(1);
            let given_up = member.draining || (*ticks > GRACE_TICKS && settled);
            if given_up && !member.is_gone() {
                (member.draining, member.capacity, changed) = (true, Rate::ZERO, true);
                member.is_lost = *is_lost;
            }
            let is_forgotten = *ticks > FORGET_TICKS && !*is_lost;
            changed |= is_forgotten;
            !is_forgotten
        });
        changed
    }

    /// The records that `me` is to write back to etcd. The first working member does that, and
    /// later any, since the first may never have known of them.
    pub fn to_keep(&self, me: RelayId) -> Vec<Member> {
        let entries = || self.entries.values();
        let first = entries().find(|it| it.absent.is_none() && !it.member.draining);
        let is_first = first.is_some_and(|it| it.member.id == me);
        // While most are missing none is passed over, which its record would bring about.
        let is_due = |it: &&Entry| {
            let is_late = it.absent > Some(FORGET_TICKS / 2);
            it.is_lost && it.member.id != me && (is_first && it.member.is_gone() || is_late)
        };
        let gone = |it: &Entry| Member {
            draining: true,
            capacity: Rate::ZERO,
            is_lost: true,
            ..it.member.clone()
        };
        entries().filter(is_due).map(gone).collect()
    }

    pub fn members(&self) -> Vec<Member> {
        self.entries.values().map(|entry| entry.member.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn member(id: u32) -> Member {
        Member::new(RelayId(id), [10, 0, 0, 1].into(), vec![1], Rate::mbps(1e3))
    }

    fn list_missing(missing: &[u32]) -> MemberList {
        let mut list = MemberList::default();
        (0..4).for_each(|id| list.insert(member(id)));
        missing.iter().for_each(|&id| list.mark_absent(RelayId(id)));
        list
    }

    /// How many changes there are in so many ticks, and who is then gone.
    fn pass(list: &mut MemberList, ticks: u32) -> (usize, Vec<bool>) {
        let changes = (0..ticks).filter(|_| list.tick()).count();
        (changes, list.members().iter().map(Member::is_gone).collect())
    }

    #[test]
    fn a_missing_member_is_waited_for_then_passed_over_and_never_forgotten() {
        let mut list = list_missing(&[1]);
        assert_eq!(pass(&mut list, GRACE_TICKS), (0, vec![false; 4]));
        assert_eq!(pass(&mut list, 1), (1, vec![false, true, false, false]));
        assert_eq!(pass(&mut list, 3 * FORGET_TICKS), (0, vec![false, true, false, false]));
    }

    #[test]
    fn while_most_are_missing_or_coming_back_none_is_passed_over() {
        let mut list = list_missing(&[1, 2, 3]);
        assert_eq!(pass(&mut list, 10 * GRACE_TICKS), (0, vec![false; 4]));
        list.insert(member(2));
        assert_eq!(pass(&mut list, GRACE_TICKS), (0, vec![false; 4]));
        assert_eq!(pass(&mut list, 1), (1, vec![false, true, false, true]));
        list.insert(member(3));
        assert_eq!(list.members()[3], member(3));
    }

    #[test]
    fn lost_members_are_forgotten_only_once_an_operator_has_deleted_them() {
        for missing in [&[3][..], &[2, 3], &[1, 2, 3]] {
            let mut list = list_missing(missing);
            for _ in 0..2 * FORGET_TICKS {
                list.tick();
                list.to_keep(RelayId(0)).into_iter().for_each(|gone| list.insert(gone));
            }
            assert_eq!(list.members().iter().filter(|it| it.is_gone()).count(), missing.len());

            missing.iter().for_each(|&id| list.mark_absent(RelayId(id)));
            assert_eq!(list.to_keep(RelayId(0)), []);
            assert_eq!(pass(&mut list, 1).1.len(), 4 - missing.len());
        }
    }

    #[test]
    fn a_lost_member_is_written_back_again_when_etcd_has_lost_its_data() {
        let mut list = list_missing(&[3]);
        pass(&mut list, 2 * GRACE_TICKS);
        let kept = list.to_keep(RelayId(0));
        list.insert(kept[0].clone());
        list.mark_all_absent();
        (0..3).for_each(|id| list.insert(member(id)));
        assert_eq!([0, 1].map(|me| list.to_keep(RelayId(me))), [kept.clone(), Vec::new()]);
        pass(&mut list, FORGET_TICKS);
        assert_eq!(list.to_keep(RelayId(1)), kept);
    }

    #[test]
    fn that_a_member_has_left_is_believed_only_while_no_change_has_been_missed() {
        let left = Member { draining: true, has_left: true, ..member(3) };
        let mut list = list_missing(&[]);
        list.insert(left.clone());
        list.mark_absent(left.id);
        pass(&mut list, GRACE_TICKS);
        assert!(list.members()[3].has_left);
        list.mark_all_absent();
        assert!(!list.members()[3].has_left);
        list.recall(left);
        assert!(!list.members()[3].has_left);
    }

    #[test]
    fn a_member_that_is_gone_is_listed_as_lost_unless_it_has_drained() {
        let lost = |list: &MemberList| Vec::from_iter(list.members().iter().map(|it| it.is_lost));
        let mut list = list_missing(&[1]);
        list.insert(Member { draining: true, ..member(2) });
        list.mark_absent(RelayId(2));
        pass(&mut list, 2 * GRACE_TICKS);
        assert_eq!(lost(&list), [false, true, false, false]);
        list.insert(Member { draining: true, capacity: Rate::ZERO, ..member(3) });
        list.insert(member(1));
        assert_eq!(lost(&list), [false, false, false, true]);
    }

    #[test]
    fn a_record_that_stays_in_etcd_shows_that_a_member_which_was_seen_to_leave_has_not_been_back() {
        let left =
            |id| Member { draining: true, has_left: true, capacity: Rate::ZERO, ..member(id) };
        let (mut running, mut restarted) = (list_missing(&[]), MemberList::default());
        running.insert(left(3));
        running.members().into_iter().for_each(|it| restarted.recall(it));
        restarted.mark_all_absent();
        (0..2).for_each(|id| restarted.insert(member(id)));
        (2..5).for_each(|id| restarted.confirm_left(RelayId(id)));
        assert_eq!([2, 3, 4].map(|id| restarted.has_left(RelayId(id))), [false, true, false]);
        // It is forgotten no sooner or later for that record.
        for mut list in [running, restarted] {
            assert_eq!(pass(&mut list, FORGET_TICKS).1.len(), 4);
            assert_eq!(pass(&mut list, 1).1.len(), 3);
        }
    }

    #[test]
    fn members_that_drained_are_not_kept() {
        let mut list = list_missing(&[]);
        for id in [2, 3] {
            list.insert(Member { draining: true, ..member(id) });
            list.mark_absent(RelayId(id));
        }
        pass(&mut list, FORGET_TICKS);
        assert_eq!(list.to_keep(RelayId(0)), []);
        assert_eq!(pass(&mut list, 1), (1, vec![false; 2]));
    }
}
