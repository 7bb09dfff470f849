use super::*;

const GUS: ParticipantId = ParticipantId(1 << 40);
const EVE: ParticipantId = ParticipantId(1 << 41);

fn rule(decisions: &mut Decisions, id: u64, ruling: Ruling) -> bool {
    let decision = decisions.ruling_on(ParticipantId(id), ruling, GUS, 0);
    decision.map(|it| decisions.adopt(&it)).is_some()
}

#[test]
fn the_newest_ruling_stands_in_any_order_and_a_removal_is_final() {
    let (ann, bob) = (ParticipantId(1), ParticipantId(2));
    let mut old = Decisions::default();
    rule(&mut old, 1, Ruling::Muted);
    rule(&mut old, 2, Ruling::Removed);
    let mut new = old.clone();
    rule(&mut new, 1, Ruling::Allowed);
    rule(&mut new, 2, Ruling::Allowed);
    for (mut one, other) in [(old.clone(), &new), (new.clone(), &old)] {
        one.adopt(other);
        assert_eq!(
            [ann, bob].map(|it| one.ruling(it).unwrap()),
            [Ruling::Allowed, Ruling::Removed]
        );
        assert!(one.includes(other) && one.adopt(other).is_empty());
    }
    (3..1000).for_each(|id| _ = rule(&mut new, id, Ruling::Muted));
    assert!(new.summary().is_valid() && new.summary().removed() == [bob]);
}

#[test]
fn a_call_with_too_many_rulings_refuses_another_and_forgets_none() {
    let mut all = Decisions::default();
    assert!((0..MAX_RULED as u64).all(|id| rule(&mut all, id, Ruling::Muted)));
    assert!(!rule(&mut all, u64::MAX, Ruling::Removed));
    assert!(rule(&mut all, 0, Ruling::Removed) && all.acts.len() == MAX_RULED);
}

#[test]
fn a_lock_outranks_an_earlier_unlocking_that_was_not_known() {
    let mut before = Decisions::default();
    for (locked, now_s) in [(true, 10), (false, 10), (true, 11), (false, 20)] {
        before.adopt(&before.locking(locked, GUS, now_s * 1000));
        assert_eq!(before.is_locked(), locked);
    }
    let mut after = Decisions::default().locking(true, GUS, 30_000);
    after.adopt(&before);
    assert!(after.is_locked());
}

fn rule_at(all: &mut Decisions, id: ParticipantId, ruling: Ruling, guide: ParticipantId, ms: u64) {
    all.adopt(&all.ruling_on(id, ruling, guide, ms).unwrap());
}

/// What a relay makes of another's briefing.
fn hear(all: &mut Decisions, other: &Decisions) {
    other.parts().iter().for_each(|part| _ = all.adopt(&Decisions::of(part)));
}

#[test]
fn what_a_guide_decided_after_its_removal_falls_and_what_it_decided_before_stands() {
    let ann = ParticipantId(1);
    let mut near = Decisions::default().locking(true, EVE, 1000);
    rule_at(&mut near, ann, Ruling::Muted, EVE, 9000);
    let mut far = near.clone();
    // This relay's clock is behind.
    rule_at(&mut near, EVE, Ruling::Removed, GUS, 8500);
    for step in 0..21 {
        far.adopt(&far.locking(step % 2 == 1, EVE, 10_000));
        rule_at(&mut far, ann, Ruling::Allowed, EVE, 10_000);
    }
    (2..200).for_each(|id| rule_at(&mut far, ParticipantId(id), Ruling::Removed, EVE, 11_000));
    rule_at(&mut far, GUS, Ruling::Removed, EVE, 12_000);
    assert!(!far.is_locked() && far.is_removed(GUS));
    let before = near.clone();
    hear(&mut near, &far);
    hear(&mut far, &before);
    assert_eq!([near.summary(), far.summary()], [before.summary(), before.summary()]);
    assert!(far.is_locked() && far.ruling(ann) == Some(Ruling::Muted));
}

#[test]
fn neither_a_ticket_nor_an_earlier_release_brings_back_a_decision_that_has_fallen() {
    let (mut near, mut far) = (Decisions::default(), Decisions::default().locking(true, EVE, 5000));
    rule_at(&mut far, GUS, Ruling::Removed, EVE, 6000);
    rule_at(&mut near, EVE, Ruling::Removed, GUS, 2000);
    let (lock, lock_by) = (far.lock_changes(), far.lock_author());
    let ticket = Decisions::unpack(&Terms { lock, lock_by, ruled: far.pack(), ..Terms::default() });
    assert_eq!(ticket, far);
    near.adopt(&ticket);
    let mut old = RoomState { locks: Vec::new(), ..far.summary() };
    old.rulings.iter_mut().for_each(|it| it.by = None);
    assert!(near.adopt(&Decisions::of(&old)).is_empty());
    assert!(!near.is_locked() && !near.is_removed(GUS));
}

#[test]
fn a_tickets_rulings_leave_room_for_the_longest_token_and_a_part_fits_before_a_link_is_accepted() {
    let (mut all, ms) = (Decisions::default(), 1 << 42);
    for id in (0..300).map(|it| ParticipantId((1 << 48) - 1 - it)) {
        rule_at(&mut all, id, Ruling::Allowed, id, ms);
        all.adopt(&all.locking(!all.is_locked(), id, ms));
    }
    assert!((11_000..11_500).contains(&all.pack().len()));
    assert!(all.parts().iter().all(|it| serde_json::to_vec(it).unwrap().len() < 10_000));
}

/// What a relay that has heard of nothing makes, at `ms`, of Eve's turn about the lock and participant 1.
fn read(number: u32, is_strict: bool, ms: u64) -> Decisions {
    let (none, turn) = (Decisions::default(), Some(Turn(u32::MAX, number)));
    let ruling = if is_strict { Ruling::Muted } else { Ruling::Allowed };
    let mut all = none.locking(is_strict, EVE, ms).in_turn(turn, &none);
    all.adopt(&none.ruling_on(ParticipantId(1), ruling, EVE, ms).unwrap().in_turn(turn, &none));
    all
}

fn is_strict(all: &Decisions) -> [bool; 2] {
    [all.is_locked(), all.ruling(ParticipantId(1)) == Some(Ruling::Muted)]
}

#[test]
fn a_guides_latest_turn_stands_in_any_order_however_many_were_read_late() {
    let mut readings: Vec<_> = (1..12).map(|it| read(it, false, 9000 * u64::from(it))).collect();
    readings.push(read(12, true, 2000));
    let mut first = None;
    for _ in 0..readings.len() {
        readings.rotate_left(1);
        let mut all = Decisions::default();
        readings.iter().for_each(|it| hear(&mut all, it));
        assert_eq!(is_strict(&all), [true; 2]);
        assert_eq!(first.get_or_insert(all.clone()), &all);
    }
}

#[test]
fn neither_a_ticket_nor_an_earlier_release_brings_back_a_decision_that_was_read_late() {
    let (mut late, mut all) = (read(1, false, 9000), read(2, true, 2000));
    (2..300).for_each(|id| rule_at(&mut late, ParticipantId(id / 2 + 1), Ruling::Removed, GUS, 0));
    let (lock, lock_by, ruled, turns) =
        (late.lock_changes(), late.lock_author(), late.pack(), late.pack_turns());
    all.adopt(&Decisions::unpack(&Terms { lock, lock_by, ruled, turns, ..Terms::default() }));
    assert_eq!(is_strict(&all), [true; 2]);
    let mut old = late.summary();
    old.rulings.iter_mut().flat_map(|it| &mut it.by).for_each(|by| by.turn = None);
    old.locks[0].by.turn = None;
    assert!(all.adopt(&Decisions::of(&old)).is_empty());
}

#[test]
fn a_turn_that_has_fallen_voids_nothing() {
    let mut all = read(1, true, 2000);
    hear(&mut all, &read(2, false, 9000));
    let mut near = Decisions::default();
    rule_at(&mut near, EVE, Ruling::Removed, GUS, 5000);
    hear(&mut all, &near);
    assert_eq!(is_strict(&all), [true; 2]);
}
