use super::*;
use crate::unit::TakeId;

const ANN: ParticipantId = ParticipantId(1);
const BOB: ParticipantId = ParticipantId(2);
const GUS: ParticipantId = ParticipantId(1 << 40);
const EVE: ParticipantId = ParticipantId(1 << 41);

/// Returns whether the decision was taken.
fn decide(all: &mut Decisions, decision: Decision, guide: ParticipantId, ms: u64) -> bool {
    !all.adopt(&all.deciding(decision, (guide, None), ms)).is_empty()
}

fn rule(all: &mut Decisions, id: u64, ruling: Ruling) -> bool {
    decide(all, Decision::Rule(ParticipantId(id), ruling), GUS, 0)
}

fn lock_around(all: &mut Decisions, seats: &[ParticipantId], guide: ParticipantId, ms: u64) {
    decide(all, Decision::Lock, guide, ms);
    all.adopt(&Decisions::naming(all.lock().unwrap(), seats.iter().copied().collect()));
}

fn by_wire(decisions: &Decisions) -> Decisions {
    serde_json::from_slice(&serde_json::to_vec(decisions).unwrap()).unwrap()
}

/// What a relay makes of another's briefing.
fn hear(all: &mut Decisions, other: &Decisions) {
    other.parts().iter().for_each(|part| _ = all.adopt(&by_wire(part)));
}

#[test]
fn the_newest_ruling_stands_in_any_order_and_only_an_admission_undoes_a_removal() {
    let mut old = Decisions::default();
    rule(&mut old, 1, Ruling::Muted);
    rule(&mut old, 2, Ruling::Removed);
    let mut new = old.clone();
    rule(&mut new, 1, Ruling::Allowed);
    rule(&mut new, 2, Ruling::Allowed);
    for (mut one, other) in [(old.clone(), &new), (new.clone(), &old)] {
        one.adopt(other);
        assert!(one.may_speak(ANN) == Some(true) && one.is_removed(BOB));
        assert!(one.includes(other) && one.adopt(other).is_empty());
    }
    (2..1000).for_each(|id| _ = rule(&mut new, id, Ruling::Muted));
    assert!(new.for_ticket(GUS, true).is_removed(BOB));
    rule(&mut new, 2, Ruling::Admitted);
    hear(&mut new, &old);
    assert_eq!((new.entry(BOB, false), new.may_speak(BOB)), (Entry::Open, Some(false)));
}

#[test]
fn a_call_with_too_many_rulings_refuses_another_forgets_none_and_can_be_locked() {
    let mut all = Decisions::default();
    assert!((1..=MAX_RULED as u64).all(|id| rule(&mut all, id, Ruling::Muted)));
    assert!(!rule(&mut all, 1 << 30, Ruling::Removed) && all.acts.len() == MAX_RULED);
    assert!(rule(&mut all, 1, Ruling::Removed) && decide(&mut all, Decision::Lock, GUS, 0));
}

#[test]
fn a_lock_outranks_an_earlier_unlocking_that_was_not_known() {
    let mut before = Decisions::default();
    for (locked, now_s) in [(true, 10), (false, 10), (true, 11), (false, 20)] {
        decide(
            &mut before,
            if locked { Decision::Lock } else { Decision::Unlock },
            GUS,
            now_s * 1000,
        );
        assert_eq!(before.is_locked(), locked);
    }
    let mut after = Decisions::default();
    decide(&mut after, Decision::Lock, GUS, 30_000);
    after.adopt(&before);
    assert!(after.is_locked());
}

#[test]
fn whoever_is_let_in_passes_that_lock_and_not_the_next() {
    let mut all = Decisions::default();
    lock_around(&mut all, &[ANN], GUS, 0);
    assert_eq!([ANN, BOB].map(|it| all.entry(it, false)), [Entry::Named, Entry::Locked]);
    rule(&mut all, 2, Ruling::Admitted);
    assert_eq!(all.entry(BOB, false), Entry::Open);
    lock_around(&mut all, &[], GUS, 0);
    assert_eq!([ANN, BOB].map(|it| all.entry(it, false)), [Entry::Locked; 2]);
}

#[test]
fn what_a_guide_decided_after_its_removal_falls_and_what_it_decided_before_stands() {
    let mut near = Decisions::default();
    lock_around(&mut near, &[BOB], EVE, 1000);
    decide(&mut near, Decision::Rule(ANN, Ruling::Muted), EVE, 9000);
    let mut far = near.clone();
    // This relay's clock is behind.
    decide(&mut near, Decision::Rule(EVE, Ruling::Removed), GUS, 8500);
    for decision in [Decision::Unlock, Decision::Lock].into_iter().cycle().take(21) {
        decide(&mut far, decision, EVE, 10_000);
        decide(&mut far, Decision::Rule(ANN, Ruling::Allowed), EVE, 10_000);
    }
    for id in (2..200).map(ParticipantId).chain([GUS]) {
        decide(&mut far, Decision::Rule(id, Ruling::Removed), EVE, 11_000);
    }
    assert!(!decide(&mut far, Decision::Rule(EVE, Ruling::Admitted), EVE, 12_000));
    decide(&mut far, Decision::End, EVE, 12_000);
    assert!(!far.is_locked() && far.is_removed(GUS) && far.is_ended());
    let before = near.clone();
    hear(&mut near, &far);
    hear(&mut far, &before);
    assert_eq!([near.digest(), far.digest()], [before.digest(); 2]);
    assert!(far.entry(BOB, false) == Entry::Named && far.may_speak(ANN) == Some(false));
}

#[test]
fn a_guide_whose_removal_is_undone_is_obeyed_again_but_not_for_the_time_between() {
    let mut all = Decisions::default();
    decide(&mut all, Decision::Rule(EVE, Ruling::Removed), GUS, 1000);
    decide(&mut all, Decision::End, EVE, 2000);
    decide(&mut all, Decision::Rule(EVE, Ruling::Admitted), GUS, 3000);
    decide(&mut all, Decision::Lock, EVE, 4000);
    assert!(all.is_locked() && !all.is_ended());
}

#[test]
fn a_ticket_does_not_bring_back_a_decision_that_has_fallen() {
    let (mut near, mut far) = (Decisions::default(), Decisions::default());
    decide(&mut far, Decision::Lock, EVE, 5000);
    decide(&mut far, Decision::Rule(GUS, Ruling::Removed), EVE, 6000);
    decide(&mut near, Decision::Rule(EVE, Ruling::Removed), GUS, 2000);
    let ticket = by_wire(&far.for_ticket(EVE, true));
    assert_eq!(ticket, far);
    near.adopt(&ticket);
    assert!(!near.is_locked() && !near.is_removed(GUS));
}

#[test]
fn the_outline_in_a_ticket_adds_no_seat_to_a_lock_whose_seats_are_known() {
    let mut all = Decisions::default();
    let odd: Vec<_> = (0..100).map(|it| ParticipantId(2 * it + 1)).collect();
    lock_around(&mut all, &odd, GUS, 0);
    let mut restarted = by_wire(&all.for_ticket(ANN, false));
    assert!(all.adopt(&restarted).is_empty());
    hear(&mut restarted, &all);
    assert!(odd.iter().all(|&seat| restarted.entry(seat, false) == Entry::Named));
    assert_eq!([all, restarted].map(|it| it.entry(BOB, false)), [Entry::Locked; 2]);
}

/// What a relay that has heard of nothing makes, at `ms`, of Eve's turn about the lock, Ann and Bob.
fn read(number: u32, is_strict: bool, ms: u64) -> Decisions {
    let (lock, [voice, entry]) = match is_strict {
        true => (Decision::Lock, [Ruling::Muted, Ruling::Removed]),
        false => (Decision::Unlock, [Ruling::Allowed, Ruling::Admitted]),
    };
    let by = Author { at_ms: ms, guide: EVE, turn: Some(Turn(u32::MAX, number)) };
    Decisions::of([lock, Decision::Rule(ANN, voice), Decision::Rule(BOB, entry)].map(|it| (by, it)))
}

fn is_strict(all: &Decisions) -> [bool; 3] {
    [all.is_locked(), all.may_speak(ANN) == Some(false), all.is_removed(BOB)]
}

#[test]
fn a_guides_latest_turn_stands_in_any_order_however_many_were_read_late() {
    for last in [true, false] {
        let mut readings: Vec<_> =
            (1..12).map(|it| read(it, !last, 9000 * u64::from(it))).collect();
        readings.push(read(12, last, 2000));
        let mut first = None;
        for _ in 0..readings.len() {
            readings.rotate_left(1);
            let mut all = Decisions::default();
            readings.iter().for_each(|it| hear(&mut all, it));
            assert_eq!(is_strict(&all), [last; 3]);
            assert_eq!(first.get_or_insert(all.clone()), &all);
        }
    }
}

#[test]
fn a_ticket_does_not_bring_back_a_decision_that_was_read_late() {
    let (mut late, mut all) = (read(1, false, 9000), read(2, true, 2000));
    (3..153).for_each(|id| _ = rule(&mut late, id, Ruling::Removed));
    all.adopt(&by_wire(&late.for_ticket(EVE, true)));
    assert_eq!(is_strict(&all), [true; 3]);
}

#[test]
fn a_turn_that_has_fallen_voids_nothing() {
    let mut all = read(1, true, 2000);
    hear(&mut all, &read(2, false, 9000));
    let mut near = Decisions::default();
    decide(&mut near, Decision::Rule(EVE, Ruling::Removed), GUS, 5000);
    hear(&mut all, &near);
    assert_eq!(is_strict(&all), [true; 3]);
}

#[test]
fn only_an_end_and_the_owners_lock_outlast_an_idle_run_and_nothing_an_opening() {
    for author in [GUS, ParticipantId::OWNER] {
        let mut old = Decisions::default();
        lock_around(&mut old, &[ANN], author, 5000);
        rule(&mut old, 2, Ruling::Removed);
        let mut next = by_wire(&old.after_idle());
        hear(&mut next, &old);
        let entry = if author == GUS { Entry::Open } else { Entry::Locked };
        assert_eq!([ANN, BOB].map(|it| next.entry(it, false)), [entry; 2]);
        // This relay's clock is far behind.
        decide(&mut next, Decision::End, author, 0);
        assert!(next.after_idle().is_ended() && next.lasting().is_ended());
        let mut opened = next.reopening(Some(TakeId(7)), 0);
        hear(&mut opened, &next);
        assert!(!opened.has_any() && !opened.lasting().is_empty());
        for take in [None, Some(TakeId(7))] {
            assert!(
                opened.run().voids(next.run(), take) && !opened.run().voids(opened.run(), take)
            );
        }
        assert!(!opened.run().voids(Run::default(), Some(TakeId(8))));
    }
}

#[test]
fn a_large_lock_that_is_known_only_from_a_ticket_names_no_seat_that_had_left() {
    let mut all = Decisions::default();
    lock_around(&mut all, &Vec::from_iter((1..100).map(|it| ParticipantId(2 * it))), GUS, 0);
    let restored = by_wire(&all.for_ticket(GUS, true));
    let mut left = (1..100).map(|it| restored.entry(ParticipantId(2 * it + 1), false));
    assert!(left.all(|it| it == Entry::Locked), "one who had left passes the lock");
    for seat in (1..100).map(|it| ParticipantId(2 * it)) {
        let mut with_own = restored.clone();
        with_own.adopt(&by_wire(&all.for_ticket(seat, false)));
        assert_eq!(with_own.entry(seat, false), Entry::Named);
    }
}
