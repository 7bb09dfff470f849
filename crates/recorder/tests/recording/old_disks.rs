//! Several relays come back with disks from the past.

use panorelay_recorder::{Finding, MemoryDisk, Task};

use crate::reading::is_deleted;
use crate::studio::Studio;

fn backup(studio: &Studio) -> Vec<MemoryDisk> {
    studio.relays.iter().map(|relay| relay.disk.clone()).collect()
}

fn restore(studio: &mut Studio, backup: &[MemoryDisk], relays: &[usize]) {
    for &relay in relays {
        studio.relays[relay].disk = backup[relay].clone();
        studio.start(relay);
    }
}

fn record(studio: &mut Studio) {
    studio.run(3.0);
    studio.finish();
    studio.kill_camera();
}

/// Whether a listing has the take, or warns that it may lack some.
fn is_listed_or_missed_aloud(studio: &mut Studio) -> bool {
    let findings = studio.operate(Task::List, "").unwrap();
    let Finding::Surveyed(survey) = &findings[0] else { return false };
    survey.kept().count() == 1 || survey.may_hide_takes()
}

#[test]
fn no_three_relays_hide_a_take_in_silence_whichever_are_down_and_whichever_are_old() {
    for relays in [3, 5] {
        let triples = (0..1u32 << relays).filter(|set| set.count_ones() == 3);
        for (set, down) in triples.flat_map(|set| (1..3).map(move |down| (set, down))) {
            let failed: Vec<_> = (0..relays).filter(|relay| set >> relay & 1 == 1).collect();
            let mut studio = Studio::new(relays);
            let before = backup(&studio);
            record(&mut studio);
            failed[..down].iter().for_each(|&relay| studio.kill(relay));
            restore(&mut studio, &before, &failed[down..]);
            assert!(is_listed_or_missed_aloud(&mut studio), "{down} of {failed:?} are down");
        }
    }
}

#[test]
fn both_holders_may_come_back_with_half_the_take() {
    let mut studio = Studio::new(3);
    studio.run(3.0);
    let half = backup(&studio);
    record(&mut studio);
    restore(&mut studio, &half, &[0, 1]);
    assert_eq!(studio.verify().present, studio.saved());
    studio.run(5.0);
    assert_eq!((studio.on_disk(0), studio.on_disk(1)), (studio.saved(), studio.saved()));
}

#[test]
fn a_deleted_take_stays_deleted_though_every_disk_is_replaced_before_two_old_ones_return() {
    let mut studio = Studio::new(6);
    record(&mut studio);
    let before = backup(&studio);
    studio.operate(Task::Delete, "").unwrap();
    for relay in 0..6 {
        studio.wipe(relay);
        studio.start(relay);
        studio.run(10.0);
    }
    restore(&mut studio, &before, &[0, 1]);
    assert!(is_deleted(&mut studio));
    studio.run(5.0);
    assert!((0..6).all(|relay| studio.on_disk(relay).is_empty()));
}
