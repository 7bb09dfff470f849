//! Playing recordings from real relays, their disks and their archive.

mod playback;

use std::fs;

use panorelay_client::viewer::Output;
use panorelay_client::viewer::replay::Command::{Paused, Seek, Speed};
use panorelay_client::viewer::replay::ReplayEvent;
use panorelay_node::local::{LocalCluster, Plan};
use panorelay_node::relay::write_members;
use panorelay_proto::replay::Subject;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::Rate;
use serde_json::{Value, json};
use tempfile::TempDir;

pub use self::playback::Playback;
use crate::archive::files_under;
use crate::live_call::{CALL, CAMERA, PROGRAM, Process, entries, eventually};

struct Site {
    cluster: LocalCluster,
    folder: TempDir,
}

impl Site {
    /// Relays that read and archive a second of a take at a time. In `flags`, `ARCHIVE` stands for a folder.
    fn new(flags: &str) -> Self {
        Self::with(3, flags, |plan| plan)
    }

    fn with(relays: usize, flags: &str, change: impl FnOnce(Plan) -> Plan) -> Self {
        let folder = TempDir::new().unwrap();
        let flags = flags.replace("ARCHIVE", folder.path().join("archive").to_str().unwrap());
        let flags = format!("--set recorder.archive_stretch=1000ms {flags}");
        let arguments = flags.split_whitespace().map(Into::into).collect();
        let plan = Plan {
            threads: 1,
            arguments,
            ..Plan::new(PROGRAM.into(), folder.path().into(), relays)
        };
        Self { cluster: LocalCluster::start(change(plan)).unwrap(), folder }
    }

    fn start(&self, arguments: &str) -> Process {
        Process::start(&format!("{arguments} --relay {}", entries(&self.cluster)))
    }

    /// Records a take, and returns the recording's id.
    fn record(&self, seconds: u32) -> TakeId {
        assert!(self.start(&format!("{CAMERA} --record=top --duration-s {seconds}")).succeeds());
        TakeId(self.first_take()["account"]["manifest"]["take"]["id"].as_u64().unwrap())
    }

    fn first_take(&self) -> Value {
        let arguments = ["recording", "list", "--json", "--relay", &entries(&self.cluster)];
        let listed = std::process::Command::new(PROGRAM).args(arguments).output().unwrap();
        serde_json::from_slice::<Value>(&listed.stdout).unwrap_or_default()["takes"][0].clone()
    }

    fn open(&self, id: TakeId) -> Playback {
        let mut playback = Playback::start(&self.cluster, CALL, Subject::Recording(id), "");
        playback.outline();
        playback
    }
}

#[test]
fn a_recording_plays_through_its_takes_and_ends_when_it_is_deleted() {
    let site = Site::new("");
    site.record(2);
    let id = site.record(1);
    let mut playback = site.open(id);
    let last = playback.outline.as_ref().unwrap().takes[1].clone();
    playback.control(Speed(2));
    playback.control(Seek(id, 37));
    assert_eq!(playback.picture(|_| true).frame, 37);
    let end = playback.position(|it| it.is_at_end);
    assert_eq!((end.take, end.frame + 1), (last.take.id, last.saved.end()));

    assert!(site.start("recording delete hall").succeeds());
    assert!(playback.refusal().contains("deleted"));
    assert!(
        Playback::start(&site.cluster, CALL, Subject::Recording(id), "")
            .refusal()
            .contains("deleted")
    );
}

#[test]
fn a_replay_outlasts_its_relay_whether_it_plays_or_is_paused() {
    let mut site = Site::new("");
    let id = site.record(6);
    let mut playback = site.open(id);
    playback.control(Seek(id, 0));
    playback.picture(|it| it.frame > 0);
    let first = playback.edge();
    site.cluster.kill(first).unwrap();
    playback.position(|it| it.is_at_end);
    site.cluster.restart(first).unwrap();

    playback.control(Paused(true));
    playback.control(Seek(id, 77));
    playback.picture(|it| it.frame == 77);
    site.cluster.kill(playback.edge()).unwrap();
    assert_eq!(playback.sharp_at(170.0), 77);
}

#[test]
fn a_relay_that_holds_none_of_a_recording_reads_it_from_the_others() {
    let site = Site::new("--copies 2");
    let id = site.record(3);
    let held = site.first_take()["held"].clone();
    let relay = (0..3).min_by_key(|relay: &usize| held.get(relay.to_string()).is_some()).unwrap();
    let mut playback = Playback::from_relay(&site.cluster, relay, CALL, id);
    playback.outline();
    playback.control(Paused(true));
    playback.control(Seek(id, 65));
    assert_eq!(playback.sharp_at(90.0), 65);
}

#[test]
fn frames_that_the_archive_lacks_stop_the_replay_aloud_until_they_are_back() {
    let site = Site::new("--archive ARCHIVE --trust-archive-disk");
    let id = site.record(3);
    eventually("only the archive has it", || site.first_take()["held"] == json!({}));
    let mut objects = files_under(&site.folder.path().join("archive/frames"));
    objects.retain(|path| !path.file_name().unwrap().to_str().unwrap().starts_with("0000000000"));
    let hidden = |object: &std::path::PathBuf| object.with_extension("hidden");
    objects.iter().for_each(|object| fs::rename(object, hidden(object)).unwrap());

    let mut playback = site.open(id);
    playback.control(Seek(id, 0));
    let stop = playback.position(|it| it.missing.is_some() || it.frame > 30);
    assert!(stop.frame <= 30 && stop.missing.unwrap().frames.start == stop.frame);
    objects.iter().for_each(|object| fs::rename(hidden(object), object).unwrap());
    assert_eq!(playback.picture(|it| it.frame >= stop.frame).frame, stop.frame);
    playback.position(|it| it.is_at_end);
    playback.sharp_at(-100.0);
}

#[test]
fn a_replay_has_only_the_egress_that_live_viewers_leave() {
    let mut site = Site::with(2, "", |plan| Plan { egress: Rate::mbps(5.0), ..plan });
    let id = site.record(2);
    site.cluster.kill(1).unwrap();
    // A full relay sends a replay to any other member, and refuses it only if there is none.
    write_members(&site.folder.path().join("members.jsonl"), &site.cluster.members()[..1]).unwrap();
    let mut playback = site.open(id);
    playback.control(Paused(true));
    playback.control(Seek(id, 0));
    playback.sharp_at(0.0);

    let _camera = site.start(&CAMERA.replace(CALL, "yard"));
    let live = [(); 4].map(|()| site.start("watch --call yard --json"));
    eventually("a new replay is turned away", || {
        let mut newcomer = Playback::start(&site.cluster, CALL, Subject::Recording(id), "");
        newcomer.until(|output| match output {
            Output::Refused(it) => Some(it.detail.contains("live calls leave no room")),
            Output::Replay(ReplayEvent::Outline(_)) => Some(false),
            _ => None,
        })
    });
    let mut frames = [10, 30].into_iter().cycle();
    eventually("the replay has to wait", || !playback.finds_soon(id, frames.next().unwrap()));
    playback.control(Seek(id, 45));
    drop(live);
    playback.picture(|it| it.frame == 45);
}

#[test]
fn a_viewer_of_a_recorded_call_goes_back_in_it_and_plays_on_as_it_grows() {
    let site = Site::new("");
    let _camera = site.start(&format!("{CAMERA} --record"));
    let mut playback = Playback::start(&site.cluster, CALL, Subject::Live, "");
    let outline = playback.outline();
    let (id, end) = (outline.takes[0].take.id, outline.takes[0].saved.end());
    playback.control(Seek(id, 0));
    assert!(!outline.ended && playback.picture(|_| true).frame == 0);
    playback.picture(|it| it.frame > end + 90);
}
