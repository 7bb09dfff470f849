//! Imports of files whose takes broke off, have gaps, or are out of order.

use std::fs::File;
use std::io::BufReader;
use std::process::Stdio;

use panorelay_node::recording::{FetchedWriter, Record, read_fetched};
use panorelay_proto::recording::{LevelRun, Manifest, Roots};
use panorelay_proto::unit::Level;

use super::*;

/// A take's manifest, and the records of its frames.
type Take = (Manifest, Vec<Record>);

impl Service {
    fn run_recording(&self, task: &str) -> bool {
        self.start(format!("recording {task}").trim(), &self.token).succeeds()
    }

    fn fetched(&self, call: &str) -> Vec<Take> {
        let (file, mut takes) = (self.etcd.folder.path().join(call), Vec::<Take>::new());
        assert!(self.run_recording(&format!("fetch {call} -o {}", file.display())));
        for record in read_fetched(BufReader::new(File::open(file).unwrap())) {
            match record.unwrap() {
                Record::Manifest(manifest) => takes.push((*manifest, Vec::new())),
                frame => takes.last_mut().unwrap().1.push(frame),
            }
        }
        takes
    }

    fn imports(&self, takes: &[Take], flags: &str) -> bool {
        let file = self.etcd.folder.path().join("changed");
        let mut writer = FetchedWriter::new(File::create(&file).unwrap());
        for (manifest, frames) in takes {
            writer.write(&Record::Manifest(manifest.clone().into())).unwrap();
            frames.iter().for_each(|it| writer.write(it).unwrap());
        }
        self.run_recording(&format!("import {} {flags}", file.display()))
    }

    fn listed(&self, call: &str, field: &str) -> Vec<Value> {
        each(&self.ask(0, &format!("GET recordings?call={call}"), NONE)["recordings"], field)
    }
}

/// A cluster, and the two takes of one of its recordings.
fn filmed() -> (Service, Vec<Take>) {
    let service = Service::new();
    (0..2).for_each(|_| assert!(service.publish("tour", "--record --duration-s 2").succeeds()));
    let takes = service.fetched("tour");
    (service, takes)
}

#[test]
fn a_take_that_broke_off_is_not_whole_once_it_is_imported() {
    let (service, takes) = filmed();
    let (mut sealed, mut live) = (takes[0].clone(), takes[0].clone());
    (sealed.0.presumed_end, live.0.ended) = (sealed.0.ended, None);
    for (call, take, is_whole) in
        [("a", sealed, false), ("b", live, false), ("c", takes[0].clone(), true)]
    {
        // The second import must not pass for the camera's return.
        (0..2).for_each(|_| {
            assert!(service.imports(std::slice::from_ref(&take), &format!("--call {call}")))
        });
        eventually("it has ended", || service.listed(call, "ended") == [true]);
        assert_eq!(service.listed(call, "whole"), [is_whole], "{call}");
        assert_eq!(service.fetched(call)[0].0.is_end_presumed(), !is_whole, "{call}");
    }
}

#[test]
fn an_import_leaves_out_the_frames_that_a_gap_has_spoiled_and_goes_on() {
    let (service, mut takes) = filmed();
    takes[0].1.remove(0);
    takes[1].1.drain(8..12);
    assert!(!service.imports(&takes, "--call yard"));
    assert!(service.imports(&takes, "--call yard --partial"));
    let (manifest, _) = service.fetched("yard").pop().unwrap();
    assert_eq!(manifest.take.id, takes[1].0.take.id);
    assert!(manifest.saved.covers(&(0..8).into()) && !manifest.saved.contains(8));
}

#[test]
fn the_rest_of_a_take_that_had_expired_is_imported_whole() {
    let service = Service::new();
    let camera = "publish --call tour --synthetic walk --grid 4x2 --top-mbps 0.5 --record=top";
    assert!(service.start(&format!("{camera} --duration-s 12"), &service.token).succeeds());
    let (whole, frames) = service.fetched("tour").remove(0);
    let (mut roots, run) = (Roots::default(), LevelRun { start: 0, level: Some(Level::Top) });
    let roots = Vec::from_iter(frames.iter().map(|record| match record {
        Record::Frame(it) => roots.add(it, run).unwrap() as usize,
        Record::Manifest(_) => unreachable!(),
    }));
    // Its first frame is there only for the oldest keyframe that it needs, and the other chains of that one are gone.
    for own in [155, 200, 245] {
        let first = *roots[own..].iter().min().unwrap();
        let (frames, saved) = (frames[first..].to_vec(), whole.saved.since(own as u32));
        let rest = Manifest { renewals: 1, saved: saved.clone(), ..whole.clone() };
        assert!(service.imports(&[(rest, frames)], &format!("--call yard{own}")));
        assert_eq!(service.fetched(&format!("yard{own}"))[0].0.saved, saved);
    }
}

#[test]
fn takes_that_were_fetched_in_another_order_are_imported_as_they_were_filmed() {
    let (service, mut takes) = filmed();
    let ids = |takes: &[Take]| Vec::from_iter(takes.iter().map(|it| it.0.take.id));
    let filmed = ids(&takes);
    takes.reverse();
    assert!(service.imports(&takes, "--call yard"));
    assert_eq!(ids(&service.fetched("yard")), filmed);
    assert_eq!(service.listed("yard", "began_ms"), [filmed[0].0]);
}

#[test]
fn an_import_whose_first_part_has_expired_leaves_no_remainder() {
    let (service, takes) = filmed();
    let (manifest, frames) = &takes[0];
    assert!(service.imports(&[(manifest.clone(), frames[..20].to_vec())], "--call yard --partial"));
    eventually("it expires", || {
        service.run_recording("expire --keep 1s");
        service.listed("yard", "id").is_empty()
    });
    assert!(!service.imports(&takes[..1], "--call yard"));
    assert!(service.listed("yard", "id").is_empty());
}

#[test]
fn an_import_keeps_the_day_by_which_an_earlier_one_of_the_same_file_is_dated() {
    let (service, mut takes) = filmed();
    takes.truncate(1);
    // A file without its recording's id is imported as release 0.5 imported any.
    let mut earlier = takes.clone();
    earlier[0].0.visit = None;
    for file in [earlier, takes] {
        assert!(service.imports(&file, "--call yard"));
        let (manifest, _) = service.fetched("yard").remove(0);
        assert_eq!((manifest.source_visit, manifest.began_ms), (None, None));
    }
}

#[test]
fn each_imported_take_names_the_next_of_its_recording() {
    let (service, takes) = filmed();
    assert!(service.imports(&takes, "--call yard"));
    let named = Vec::from_iter(service.fetched("yard").iter().map(|it| it.0.next_upload));
    assert_eq!(named, [Some(takes[1].0.take.id), None]);
}

#[test]
fn an_import_goes_on_past_a_missing_frame_that_no_other_depends_on() {
    let (service, mut takes) = filmed();
    takes[0].1.remove(9);
    assert!(service.imports(&takes, "--call yard --partial"));
    let imported = service.fetched("yard");
    assert!(imported[0].0.saved.covers(&(0..9).into()) && !imported[0].0.saved.contains(9));
    assert_eq!(imported[1].0.saved, takes[1].0.saved);
}

#[test]
fn an_import_brings_the_rest_of_its_file_although_an_earlier_recording_goes_meanwhile() {
    let service = Service::new();
    (0..3).for_each(|_| assert!(service.publish("tour", "--record --duration-s 1").succeeds()));
    let (takes, mut records) = (service.fetched("tour"), Vec::new());
    for (mut manifest, frames) in takes.clone() {
        // Each is a recording by itself.
        manifest.visit.as_mut().unwrap().id = manifest.take.id.0;
        records.push(Record::Manifest(manifest.into()));
        records.extend(frames);
    }
    let relays = entries(&service.cluster);
    let arguments = format!(
        "recording import /dev/stdin --call yard --relay {relays} --token={}",
        service.token
    );
    let mut command = Command::new(PROGRAM);
    let mut import = Process::spawn(command.stdin(Stdio::piped()), &arguments);
    let mut writer = FetchedWriter::new(import.child.stdin.take().unwrap());
    // The second manifest shows that the first take is over.
    let (first, rest) = records.split_at(takes[0].1.len() + 2);
    first.iter().for_each(|it| writer.write(it).unwrap());
    assert!(import.line().starts_with("Imported take"));
    assert!(service.run_recording("delete yard"));
    _ = rest.iter().try_for_each(|it| writer.write(it));
    drop(writer);
    assert!(!import.succeeds(), "it does not say that a take has gone");
    assert_eq!(service.listed("yard", "takes"), [2, 1].map(|it| json!([takes[it].0.take.id])));
}
