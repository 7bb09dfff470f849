//! From the drivers' logs to the disk and back.

use panorelay_proto::unit::Unit;

use super::*;
use crate::history::{Part, Store, ViewerLog};
use crate::judge::{RunSummary, check, explain, is_judged_by_its_driver, judge, judge_rest};
use crate::link::Dropped;

/// A run in which every viewer is sharp but for one second, and each tenth shows a frame twice.
fn run(viewers: usize, seconds: u32) -> (Population, Run, Vec<ViewerLog>) {
    let text = format!(
        "name = 'x'\nduration_s = {seconds}\n[[calls]]\nviewers = {viewers}\njoin_over_s = 0\n\
         camera = {{ fps = 25, grid = [1, 1] }}\naudience = [{{ head.every_s = 0.5 }}]"
    );
    let population = Population::new(Scenario::parse(&text).unwrap(), None).unwrap();
    let mut run = Run::new(&population, "test");
    let mut logs: Vec<_> = (0..viewers).map(|viewer| ViewerLog::new(&population, viewer)).collect();
    logs.iter_mut().for_each(|log| log.note(ms(0), Note::Admitted));
    for frame in 0..seconds * 25 {
        let headers =
            [Track::BASE, Track::of(Tile(0), Level::Top)].map(|track| header(track, frame));
        let now = headers[0].captured;
        headers.iter().for_each(|header| run.cameras[0].made(now, header));
        for log in &mut logs {
            headers.iter().for_each(|&header| log.received(now, &Unit::hollow(header)));
            log.estimated(now, Rate::mbps(24.0));
            log.shaped(now, Err(Dropped::Loss));
            for _ in 0..1 + usize::from(frame == 5 && log.viewer() % 10 == 0) {
                log.shown(now, TAKE, frame, &[(frame / 25 != 1).then_some(Level::Top)]);
            }
        }
    }
    (population, run, logs)
}

#[test]
fn drivers_that_judge_their_own_viewers_reach_the_same_report() {
    fn sent<T: serde::Serialize + serde::de::DeserializeOwned>(value: &T) -> T {
        postcard::from_bytes(&postcard::to_stdvec(value).unwrap()).unwrap()
    }
    let (folder, (population, mut run, logs)) = (tempfile::tempdir().unwrap(), run(5001, 3));
    run.faults.push(Struck { at: ms(900), kind: FaultKind::Kill, relay: 0, until: None });
    run.cameras[0].uses(ms(0), &[0, 1]);
    let whole = judge(&population, run.clone(), &logs, None).unwrap();

    let (kept, mut logs): (Vec<_>, Vec<_>) =
        logs.into_iter().partition(|log| is_judged_by_its_driver(&population, log.viewer()));
    assert!(kept.len() > 4000);
    logs.extend(kept.iter().map(ViewerLog::only_notes));
    let summary = RunSummary::new(&population, &run, &logs);
    let judged = |logs: &[ViewerLog]| sent(&sent(&summary).judge(&population, logs.to_vec()));
    let shares: Vec<_> = kept.chunks(1000).map(judged).collect();
    assert_eq!(judge_rest(&population, run, &logs, &shares, Some(folder.path())).unwrap(), whole);
    assert_eq!(check(folder.path()).unwrap(), whole);

    assert!(whole.wronged.contains(&10) && is_judged_by_its_driver(&population, 10));
    let wronged: ViewerHistory = Store::open(folder.path()).read(Part::Viewer(10)).unwrap();
    assert_eq!(wronged.shown.len(), 3 * 25 + 1);
}

#[test]
fn a_stored_history_is_judged_again_to_the_same_report() {
    let (folder, (population, run, mut logs)) = (tempfile::tempdir().unwrap(), run(20, 6));
    let report = judge(&population, run.clone(), &logs, Some(folder.path())).unwrap();
    assert!(report.turns.all.count > 50 && report.violations.order == 2);
    assert_eq!(check(folder.path()).unwrap(), report);
    logs.reverse();
    assert_eq!(judge(&population, run, &logs, None).unwrap(), report);

    let example = report.late[0].examples[0];
    let story = explain(folder.path(), example.viewer, Some(ms(example.at_ms))).unwrap();
    assert!(story.contains(report.late[0].cause.meaning()) && story.contains("\n>"), "{story}");
}

#[test]
fn of_a_crowd_all_are_judged_and_a_sample_is_stored() {
    let (folder, (population, run, logs)) = (tempfile::tempdir().unwrap(), run(5010, 1));
    let report = judge(&population, run, &logs, Some(folder.path())).unwrap();
    assert_eq!((report.viewers.admitted, report.violations.order), (5010, 501));
    assert!(folder.path().join("viewers").read_dir().unwrap().count() <= 500);
    assert_eq!(check(folder.path()).unwrap(), report);
}

#[test]
fn the_report_has_the_documented_keys_and_a_page_with_its_plots() {
    let (folder, (population, run, logs)) = (tempfile::tempdir().unwrap(), run(2, 6));
    judge(&population, run, &logs, None).unwrap().write(folder.path()).unwrap();
    let read = |name| std::fs::read_to_string(folder.path().join(name)).unwrap();
    let json: serde_json::Value = serde_json::from_str(&read("report.json")).unwrap();
    let keys = "void viewers/refused turns/storm/within_150ms turns/owed_levels/2 \
        cohorts/0/turns/all/p99_ms small_calls/turns/large/count large_calls/turns/all/p50_ms \
        guards/saving/ok guards/age/value violations/saved_lost longest_freeze_ms \
        gaze/updates_per_s gaze/lag_p99_ms camera/keyframe_requests cost/gbit_per_core \
        eye/bare cohorts/0/eye/stall_ms_per_min cohorts/0/links/least_share links/congestion_loss \
        guards/stall/waived";
    for key in keys.split(' ') {
        assert!(json.pointer(&format!("/{key}")).is_some_and(|value| !value.is_null()), "{key}");
    }
    assert_eq!(read("report.html").matches("<svg").count(), 5);
}

#[test]
fn a_damaged_history_is_an_error_that_names_its_file() {
    let (folder, (population, run, logs)) = (tempfile::tempdir().unwrap(), run(2, 1));
    judge(&population, run, &logs, Some(folder.path())).unwrap();
    std::fs::write(folder.path().join("viewers/1.json.gz"), "torn").unwrap();
    assert!(check(folder.path()).unwrap_err().to_string().contains("1.json.gz"));
}
