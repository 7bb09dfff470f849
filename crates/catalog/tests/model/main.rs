//! Tries every order of steps in a model of the catalog's protocol, for one take. Unlike the tests of the
//! real machines, it bounds neither the number of faults nor how long anything is delayed.
//!
//! It leaves out time, chains, ranks, the audit's counts and how a restore is noticed.

mod state;
mod steps;

use rustc_hash::FxHashSet;
use state::{State, Violation};
use steps::{Model, Mutant};

const PLAIN: Model = Model {
    relays: 2,
    frames: 1,
    writers: 1,
    requests: 2,
    has_archive: false,
    has_deletion: false,
    has_drains: false,
    has_store_loss: false,
    mutant: None,
};
const ARCHIVE: Model = Model { has_archive: true, ..PLAIN };
const DELETION: Model = Model { has_deletion: true, ..ARCHIVE };
const STORE_LOSS: Model = Model { has_store_loss: true, ..PLAIN };
const DRAINS: Model = Model { has_drains: true, relays: 3, writers: 0, requests: 1, ..PLAIN };

/// Searches breadth first. Returns the number of states, or a violation and the shortest way to it.
fn search(model: &Model) -> Result<usize, (Violation, Vec<&'static str>)> {
    let mut found = vec![(State::default(), 0, "start")];
    let mut seen = FxHashSet::from_iter([State::default()]);
    for index in 0.. {
        let Some(&(state, ..)) = found.get(index) else { break };
        if let Some(violation) = state.violation() {
            let path = std::iter::successors(Some(index), |&at| (at > 0).then(|| found[at].1));
            let mut steps: Vec<_> = path.map(|at| found[at].2).collect();
            steps.reverse();
            return Err((violation, steps));
        }
        model.steps(&state, &mut |step, next| {
            if seen.insert(next) {
                found.push((next, index, step));
            }
        });
    }
    Ok(found.len())
}

fn assert_holds(models: &[Model]) {
    for model in models {
        let states = search(model).unwrap_or_else(|broken| panic!("{model:?}: {broken:?}"));
        println!("{states} states in {model:?}");
    }
}

#[test]
fn small_models_keep_every_promise() {
    assert_holds(&[
        STORE_LOSS,
        Model { writers: 2, requests: 1, ..PLAIN },
        Model { has_store_loss: true, requests: 1, ..DELETION },
        Model { has_archive: true, ..DRAINS },
    ]);
}

#[test]
#[ignore = "takes minutes and several GB"]
fn larger_models_keep_every_promise() {
    assert_holds(&[
        Model { has_store_loss: true, ..DELETION },
        Model { writers: 2, requests: 1, has_store_loss: true, ..DELETION },
        Model { relays: 4, ..DRAINS },
    ]);
}

#[test]
fn every_mutant_breaks_a_promise() {
    use Mutant::*;
    use Violation::*;
    for (mutant, model, expected) in [
        (ConfirmsBeforeTheStore, PLAIN, ShortRead),
        (OneReceipt, PLAIN, LostFrame),
        (BlindRecordWrite, PLAIN, ShortRead),
        (BlindProgressWrite, PLAIN, ShortRead),
        (ProgressWithoutAttaching, PLAIN, ShortRead),
        (AttachesWithoutWriting, PLAIN, ShortRead),
        (StaysAttachedAfterTimeout, PLAIN, ShortRead),
        (StaysAttachedAfterConflict, PLAIN, ShortRead),
        (ForgetsInheritedProgress, PLAIN, ShortRead),
        (DetachesWithoutMerging, PLAIN, ShortRead),
        (EvictsWithoutComparing, PLAIN, ShortRead),
        (EvictsWithoutFencing, PLAIN, ShortRead),
        (RetiresWithWriters, ARCHIVE, ShortRead),
        (RetiresBeforeArchiving, ARCHIVE, ShortRead),
        (DropsBeforeArchiving, ARCHIVE, LostFrame),
        (RetiresTombstoneEarly, DELETION, Undeleted),
        (CommitsOverTombstone, DELETION, Undeleted),
        (NoEpochGuard, STORE_LOSS, ShortRead),
        (NoRebuild, STORE_LOSS, ShortRead),
        (RebuildSkipsOneRelay, STORE_LOSS, ShortRead),
        (DrainLeavesOneCopy, DRAINS, LostFrame),
        (DrainCountsClosedDisks, DRAINS, LostFrame),
        (DrainSkipsUnconfirmed, DRAINS, LostFrame),
    ] {
        let outcome = search(&Model { mutant: Some(mutant), ..model });
        println!("{mutant:?}: {outcome:?}");
        assert_eq!(outcome.map_err(|broken| broken.0), Err(expected), "{mutant:?}");
    }
}
