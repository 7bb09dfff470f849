//! The member list that a relay makes of what etcd says.
//!
//! An expired lease shows only that a relay and etcd lost touch, and the relay may still be some
//! call's home. So it fades: first it gets time to come back, then it is given no new work but can
//! still be dialled, and it is forgotten only long after it last answered a ping. Time passes only while
//! etcd answers.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::units::Rate;

/// How often in a lease's life [`MemberList::tick`] is called.
pub(super) const TICKS_PER_LEASE: u32 = 20;
/// Long enough for every relay to find a restored etcd again.
const GRACE_TICKS: u32 = TICKS_PER_LEASE;
/// Long enough for a reboot, and for other relays to copy its recordings.
const FORGET_TICKS: u32 = 60 * TICKS_PER_LEASE;
/// So a relay is forgotten only after eleven pings in a row have been lost.
const PING_TICKS: u32 = 5 * TICKS_PER_LEASE;
/// Ten times the largest cluster that is planned for.
const MAX_MEMBERS: usize = 10_000;

#[derive(Debug, Default)]
pub(super) struct MemberList {
    entries: BTreeMap<RelayId, Entry>,
    /// Ticks since a member came back in time. While they keep coming, the rest are waited for.
    quiet_ticks: u32,
    /// Whether a relay that had drained has answered a ping since the last tick.
    has_revived: bool,
}

#[derive(Debug)]
struct Entry {
    member: Member,
    /// The capacity in its record, which `member` loses when it is given up on.
    capacity: Rate,
    /// For how many ticks etcd has lacked it.
    absent: Option<u32>,
}

impl MemberList {
    pub fn insert(&mut self, member: Member) {
        if self.entries.len() < MAX_MEMBERS || self.entries.contains_key(&member.id) {
            let entry = Entry { capacity: member.capacity, member, absent: None };
            let before = self.entries.insert(entry.member.id, entry);
            if before.is_some_and(|it| it.absent.is_some() && !it.member.draining) {
                self.quiet_ticks = 0;
            }
        }
    }

    pub fn mark_absent(&mut self, relay: RelayId) {
        self.entries.entry(relay).and_modify(|entry| _ = entry.absent.get_or_insert(0));
    }

    /// Comes before entering a whole new list.
    pub fn mark_all_absent(&mut self) {
        self.entries.values_mut().for_each(|entry| entry.absent = Some(0));
    }

    /// What etcd holds for a relay.
    pub fn present(&self, relay: RelayId) -> Option<&Member> {
        self.entries.get(&relay).filter(|entry| entry.absent.is_none()).map(|entry| &entry.member)
    }

    /// The absent whose turn it is to be pinged, but for those whose address another relay has taken.
    pub fn to_ping(&self) -> impl Iterator<Item = (RelayId, SocketAddr)> {
        let address = |it: &Entry| Some(SocketAddr::new(it.member.host, *it.member.ports.first()?));
        let is_taken = move |at: SocketAddr| {
            let mut present = self.entries.values().filter(|it| it.absent.is_none());
            present.any(|it| it.member.host == at.ip() && it.member.ports.contains(&at.port()))
        };
        let is_due = |ticks: u32| ticks > 0 && ticks.is_multiple_of(PING_TICKS);
        let due = self.entries.values().filter(move |it| it.absent.is_some_and(is_due));
        due.filter_map(move |it| Some((it.member.id, address(it).filter(|&at| !is_taken(at))?)))
    }

    /// Notes that an absent relay has answered, so that its time to be forgotten begins anew.
    pub fn mark_running(&mut self, relay: RelayId) {
        if let Some(Entry { absent: Some(ticks), member, .. }) = self.entries.get_mut(&relay) {
            self.has_revived |= std::mem::take(&mut member.has_drained);
            *ticks = (*ticks).min(GRACE_TICKS + 1);
        }
    }

    /// Forgets those of these relays that etcd lacks. Returns whether there were any.
    pub fn forget_absent(&mut self, relays: &[RelayId]) -> bool {
        let is_spent = |id: &RelayId, it: &mut Entry| it.absent.is_some() && relays.contains(id);
        self.entries.extract_if(.., is_spent).count() > 0
    }

    /// Ages the absent. Returns whether that changed the list.
    pub fn tick(&mut self) -> bool {
        let working = self.entries.values().filter(|entry| !entry.member.draining);
        let missing = working.clone().filter(|entry| entry.absent.is_some()).count();
        // Then it is likelier that etcd is out of their reach than that they have all died.
        let most_are_missing = 2 * missing > working.count();
        self.quiet_ticks = self.quiet_ticks.saturating_add(1);
        let (settled, mut changed) = (self.quiet_ticks > GRACE_TICKS && !most_are_missing, false);
        self.entries.retain(|_, Entry { member, absent, .. }| {
            let Some(ticks) = absent else { return true };
            *ticks += 1;
            let given_up = member.draining || (*ticks > GRACE_TICKS && settled);
            if given_up && !member.is_gone() {
                (member.draining, member.capacity, changed) = (true, Rate::ZERO, true);
            }
            changed |= *ticks > FORGET_TICKS;
            *ticks <= FORGET_TICKS
        });
        changed | std::mem::take(&mut self.has_revived)
    }

    pub fn members(&self) -> Vec<Member> {
        self.entries.values().map(|entry| entry.member.clone()).collect()
    }

    /// The list to start from while etcd is down. As on a static list, nobody drains or is gone:
    /// relays that stopped along with this one are likely to be back too.
    pub fn to_remember(&self) -> Vec<Member> {
        let working = |Entry { member, capacity, .. }: &Entry| Member {
            draining: *capacity == Rate::ZERO,
            has_drained: false,
            capacity: *capacity,
            ..member.clone()
        };
        self.entries.values().map(working).collect()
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
    fn a_missing_member_is_waited_for_then_passed_over_then_forgotten() {
        let mut list = list_missing(&[1]);
        assert_eq!(pass(&mut list, GRACE_TICKS), (0, vec![false; 4]));
        assert_eq!(pass(&mut list, 1), (1, vec![false, true, false, false]));
        assert_eq!(pass(&mut list, FORGET_TICKS), (1, vec![false; 3]));
    }

    #[test]
    fn a_missing_member_is_not_forgotten_while_it_answers_at_an_address_of_its_own() {
        let mut list = list_missing(&[1]);
        list.insert(Member { ports: vec![2], ..member(4) });
        list.mark_absent(RelayId(4));
        for _ in 0..3 * FORGET_TICKS {
            Vec::from_iter(list.to_ping()).into_iter().for_each(|(it, _)| list.mark_running(it));
            list.tick();
        }
        assert_eq!(Vec::from_iter(list.members().iter().map(|it| it.id.0)), [0, 2, 3, 4]);
        assert_eq!(pass(&mut list, FORGET_TICKS), (1, vec![false; 3]));
    }

    #[test]
    fn a_relay_that_has_been_given_up_is_forgotten_unless_it_is_back() {
        let mut list = list_missing(&[1, 2]);
        assert!(list.forget_absent(&[1, 3].map(RelayId)) && !list.forget_absent(&[RelayId(3)]));
        assert_eq!(list.to_remember(), [0, 2, 3].map(member));
    }

    #[test]
    fn relays_that_drained_together_are_remembered_as_working() {
        let mut list = list_missing(&[]);
        (0..3).for_each(|id| list.insert(Member { draining: true, ..member(id) }));
        list.mark_absent(RelayId(2));
        assert_eq!(pass(&mut list, 1), (1, vec![false, false, true, false]));
        assert_eq!(list.to_remember(), Vec::from_iter((0..4).map(member)));
    }

    #[test]
    fn a_relay_that_drained_is_told_from_a_lost_one_until_it_answers() {
        let mut list = list_missing(&[1]);
        list.insert(Member { draining: true, has_drained: true, ..member(2) });
        list.insert(Member { draining: true, ..member(3) });
        [2, 3].into_iter().for_each(|id| list.mark_absent(RelayId(id)));
        assert_eq!(pass(&mut list, GRACE_TICKS + 1).1, [false, true, true, true]);
        let drained = Vec::from_iter(list.members().iter().map(|it| it.has_drained));
        assert_eq!(drained, [false, false, true, false]);
        list.mark_running(RelayId(2));
        assert!(list.tick() && !list.members()[2].has_drained);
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
}
