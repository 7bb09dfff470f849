//! Random trials of cameras' spools. Streams crash, move between machines and are deleted, while uplinks, disks and
//! relays fail. In the end every picture must be saved, deleted or named as lost.
//!
//! The uploader, the spool, the recorders and the catalog are the real ones. A stream's log is only a cursor: it has
//! every picture whose frame would be lost with its process, and the stream's next take begins with those.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use panorelay_client::camera::{Disk, MemoryDisk, Output, SpoolEvent, SpoolRequest, SpoolTakes};
use panorelay_proto::recording::{FrameSet, RecordedFrame};
use panorelay_proto::unit::{Header, Unit};

use super::*;

const FOLDER: &str = "spool/site";
/// A few frames each, so that segments come and go all the time.
const SEGMENT_BYTES: u64 = 4000;
/// How many of the latest pictures a power cut may take unnamed.
const POWER_CUT_PICTURES: u32 = 2 * FPS as u32;

struct Stream {
    id: StreamId,
    /// How many pictures it has had, and the first that its log still keeps.
    filmed: u32,
    logged_from: u32,
    is_deleted: bool,
    /// The pictures that have been named as lost, and those that a power cut may have taken.
    named: FrameSet,
    excused: FrameSet,
}

/// The process that runs at present.
struct Process {
    disk: MemoryDisk,
    takes: SpoolTakes<MemoryDisk>,
}

/// What the trials have come across, which shows that they try what they are meant to.
#[derive(Debug, Default)]
struct Coverage {
    crashes_within_a_request: usize,
    frames_from_spools: usize,
    deletions_heard: usize,
    named_losses: usize,
}

struct Trial<'a> {
    calendar: Calendar,
    random: Rng,
    machines: [MemoryDisk; 2],
    streams: Vec<Stream>,
    /// Each take's stream, and its first picture in that.
    takes: BTreeMap<TakeId, (usize, u32)>,
    /// The last pictures of each take since its machine last lost power, after that machine and their stream.
    unsynced: Vec<(usize, usize, Range<u32>)>,
    cuts_power: bool,
    coverage: &'a mut Coverage,
}

/// The site's units have no bytes, and a spool stores only such as do. These carry what the hollow ones claim.
fn filled(whole: &RecordedFrame) -> RecordedFrame {
    let fill = |unit: &Arc<Unit>| {
        let header = unit.header;
        let bytes = [header.size, header.checksum].map(u32::to_be_bytes).concat();
        Arc::new(Unit::seal(header.take, header.id(), header.parent, header.captured, bytes.into()))
    };
    RecordedFrame { frame: whole.frame, units: whole.units.iter().map(fill).collect() }
}

/// The inverse of [`filled`].
fn hollow(whole: &RecordedFrame) -> RecordedFrame {
    let empty = |unit: &Arc<Unit>| {
        let [size, checksum] = [0, 1].map(|it| u32::from_be_bytes(unit.bytes.as_chunks().0[it]));
        Arc::new(Unit::hollow(Header { size, checksum, ..unit.header }))
    };
    RecordedFrame { frame: whole.frame, units: whole.units.iter().map(empty).collect() }
}

impl Trial<'_> {
    fn start_process(&mut self, machine: usize) -> Process {
        let disk = self.machines[machine].clone();
        Process { takes: SpoolTakes::new(disk.clone(), FOLDER.into(), SEGMENT_BYTES), disk }
    }

    /// Lets a twentieth of a second pass for the site's camera and its spool.
    fn step(&mut self, process: &mut Process) {
        let site = &mut self.calendar.site;
        site.run(0.05);
        let now = site.now;
        for (key, mut request) in Vec::from_iter(site.uploader().spool_requests(now)) {
            if let SpoolRequest::Write(_, whole) = &mut request {
                *whole = filled(whole);
            }
            let encode = |state| serde_json::to_vec(&state).unwrap();
            let (mut answer, _) = process.takes.serve(&key, request, encode);
            if let Some(SpoolEvent::Read(whole)) = &mut answer {
                *whole = hollow(whole);
                self.coverage.frames_from_spools += 1;
            }
            // A process that has died hears no more.
            if let Some(event) = answer.filter(|_| !process.disk.is_failing()) {
                site.uploader().on_spool(now, event);
            }
        }
        for output in std::mem::take(&mut site.outputs) {
            match output {
                Output::GaveUp { take, frames } => {
                    let (stream, first) = self.takes[&take];
                    self.streams[stream]
                        .named
                        .add(&(first + frames.start..first + frames.end).into());
                    self.coverage.named_losses += 1;
                }
                Output::Deleted { take, stream, .. } => {
                    let own = &mut self.streams[self.takes[&take].0];
                    assert!(own.is_deleted && stream == Some(own.id), "a wrong deletion");
                    own.logged_from = u32::MAX;
                    self.coverage.deletions_heard += 1;
                }
                _ => {}
            }
        }
    }

    /// Gives the next stretch its faults.
    fn draw_faults(&mut self, process: &Process) {
        self.calendar.site.uplink = self.random.u8(..3) > 0;
        process.disk.set_full(self.random.u8(..6) == 0);
        process.disk.fail_after((self.random.u8(..3) == 0).then(|| self.random.usize(..120)));
        if self.random.u8(..8) == 0 {
            let relay = self.random.usize(..3);
            self.calendar.site.kill(relay);
            self.calendar.site.start(relay);
            self.calendar.leap(0);
        }
    }

    /// Ends a process wherever it is.
    fn kill(&mut self, process: Process) {
        let Process { disk, takes } = process;
        self.coverage.crashes_within_a_request += usize::from(disk.is_failing());
        drop(takes);
        self.calendar.site.kill_camera();
        self.calendar.site.uplink = true;
        disk.fail_after(None);
        disk.set_full(false);
    }

    /// Has a machine make a take of a stream, from where its log begins or from a keyframe before that. With
    /// `has_faults` it films for a while and is killed. Otherwise it saves all that the log has.
    fn film(&mut self, index: usize, has_faults: bool) {
        let machine = self.random.usize(..2);
        let mut process = self.start_process(machine);
        let Stream { id, filmed, logged_from, .. } = self.streams[index];
        let first = logged_from.saturating_sub(self.random.u32(..2) * self.random.u32(..30));
        self.calendar.site.stream = Some(id);
        let take = TakeId(self.calendar.begin(0));
        self.calendar
            .site
            .uploader()
            .note_stream_time(TimeDelta::secs(f64::from(first) / FPS as f64));
        self.takes.insert(take, (index, first));
        let (steps, mut was_full) = (self.random.usize(1..100), false);
        for step in 0.. {
            assert!(step < 2000, "a take is never saved");
            if has_faults && step % 30 == 0 {
                self.draw_faults(&process);
                was_full |= process.disk.is_full();
            }
            let has_all = if has_faults {
                step >= steps
            } else {
                first + self.calendar.site.frames >= filmed
            };
            if has_all {
                self.calendar.site.end_take();
            }
            self.step(&mut process);
            let (site, stream) = (&mut self.calendar.site, &mut self.streams[index]);
            stream.filmed = stream.filmed.max(first + site.frames);
            stream.logged_from = stream.logged_from.max(first + site.uploader().first_in_memory());
            let is_killed = has_faults && has_all && self.random.u8(..4) == 0;
            if is_killed || process.disk.is_failing() || site.uploader().is_done() {
                break;
            }
        }
        let end = first + self.calendar.site.frames;
        self.kill(process);
        // A disk that is full cannot note how far its take has come.
        let from = if was_full { first } else { end.saturating_sub(POWER_CUT_PICTURES).max(first) };
        self.unsynced.push((machine, index, from..end));
        if has_faults && self.cuts_power && self.random.bool() {
            self.machines[machine].cut_power(&mut self.random);
            for (_, stream, pictures) in self.unsynced.extract_if(.., |it| it.0 == machine) {
                self.streams[stream].excused.add(&pictures.into());
            }
        }
    }

    /// Has a new process save what a machine's spool has.
    fn resume(&mut self, machine: usize, has_faults: bool) {
        let mut process = self.start_process(machine);
        let decode = |stored: &[u8]| Ok(Some(serde_json::from_slice(stored)?));
        'takes: for path in process.disk.list(Path::new(FOLDER)).unwrap() {
            let Some(take) = process.takes.adopt(&path, decode).unwrap() else { continue };
            assert_eq!(self.start_process(machine).takes.adopt(&path, decode).unwrap(), None);
            self.calendar.site.key = take.state.manifest.key();
            self.calendar.site.resume_camera(take);
            if has_faults {
                self.draw_faults(&process);
            }
            let steps = if has_faults { self.random.usize(1..60) } else { 2000 };
            for step in 0.. {
                self.step(&mut process);
                if has_faults && (step == steps || process.disk.is_failing()) {
                    break 'takes;
                }
                assert!(step < steps, "a take from a spool is never saved");
                if self.calendar.site.uploader().is_done() {
                    break;
                }
            }
            process.disk.fail_after(None);
        }
        self.kill(process);
    }

    /// Deletes one recording. Its streams go on until they hear of that.
    fn delete(&mut self) {
        self.calendar.site.run(1.0);
        let Some(visit) = self.random.choice(self.calendar.visits()) else { return };
        for name in visit.names() {
            self.streams[self.takes[&name.take].0].is_deleted = true;
        }
        self.calendar.delete(&visit).unwrap();
    }

    /// The newest stream, or a new one if its camera has heard that it is deleted.
    fn present_stream(&mut self) -> usize {
        let is_over = self.streams.last().is_none_or(|it| it.logged_from == u32::MAX);
        if is_over || self.random.u8(..6) == 0 {
            // Each is a recording of its own.
            self.calendar.leap(DAY_MS);
            let id = StreamId::new(&self.streams.len().to_be_bytes());
            let (named, excused) = Default::default();
            self.streams.push(Stream {
                id,
                filmed: 0,
                logged_from: 0,
                is_deleted: false,
                named,
                excused,
            });
        }
        self.streams.len() - 1
    }

    /// Has all that waits in logs and spools saved.
    fn settle(&mut self) {
        for index in 0..self.streams.len() {
            if self.streams[index].logged_from < self.streams[index].filmed {
                self.film(index, false);
            }
        }
        for machine in 0..2 {
            self.resume(machine, false);
            let left = self.machines[machine].list(Path::new(FOLDER)).unwrap();
            assert!(left.is_empty(), "the spool keeps {left:?}");
        }
        // Relays end the takes that no spool knew of.
        self.calendar.site.run(140.0);
    }

    fn check(&mut self) {
        let visits = self.calendar.visits();
        // A read also returns what relays happen to have of frames that were never confirmed.
        let mut saved = vec![FrameSet::default(); self.streams.len()];
        let mut read = saved.clone();
        let findings = self.calendar.site.operate_with(Task::Fetch, |it| it).unwrap();
        for finding in findings {
            let Finding::Read(account) = finding else { continue };
            let (stream, first) = self.takes[&account.manifest.take.id];
            let confirmed = account.present.common(&account.manifest.saved);
            for (frames, pictures) in [(&confirmed, &mut saved), (&account.present, &mut read)] {
                frames.runs().for_each(|run| {
                    pictures[stream].add(&(first + run.start..first + run.end).into())
                });
            }
        }
        for (index, (stream, saved)) in self.streams.iter().zip(&saved).enumerate() {
            let has_stream = |it: &&Visit| it.names().any(|name| self.takes[&name.take].0 == index);
            let own = Vec::from_iter(visits.iter().filter(has_stream));
            if stream.is_deleted {
                assert!(read[index].is_empty() && own.is_empty(), "deleted pictures are back");
                continue;
            }
            let mut missing = FrameSet::from(0..stream.filmed).without(saved);
            if self.cuts_power {
                missing = missing.without(&stream.named).without(&stream.excused);
            }
            assert!(missing.is_empty(), "pictures {missing:?} of stream {index} are lost");
            assert!(own.len() <= 1, "stream {index} is split");
        }
        let seconds: f64 = visits.iter().map(Visit::seconds).sum();
        let [least, most] = [saved, read].map(|it| it.iter().map(FrameSet::len).sum::<usize>());
        let counted = (seconds * FPS as f64).round() as usize;
        assert!(
            (least..=most).contains(&counted),
            "{counted} pictures are counted of {least} to {most}"
        );
        for (manifest, frames) in (0..3).flat_map(|relay| self.calendar.site.takes_on(relay)) {
            let made = self.takes.get(&manifest.take.id);
            let is_deleted = made.is_some_and(|&(stream, _)| self.streams[stream].is_deleted);
            assert!(!is_deleted || frames.is_empty(), "a relay keeps {}", manifest.key());
        }
    }
}

/// Runs the trials of 40 seeds. `SPOOL_TRIALS` in the environment asks for that many others.
fn run_trials(cuts_power: bool) -> Coverage {
    let more =
        std::env::var("SPOOL_TRIALS").ok().map(|count| 1000..1000 + count.parse::<u64>().unwrap());
    let mut coverage = Coverage::default();
    for seed in more.unwrap_or(0..40) {
        println!("seed {seed}");
        let (calendar, random) = (Calendar::new(Site::new(3)), Rng::with_seed(seed));
        let (machines, streams, takes, unsynced) = Default::default();
        let mut trial = Trial {
            calendar,
            random,
            machines,
            streams,
            takes,
            unsynced,
            cuts_power,
            coverage: &mut coverage,
        };
        for _ in 0..16 {
            match trial.random.usize(..8) {
                0 => trial.delete(),
                machine @ (1 | 2) => trial.resume(machine - 1, true),
                _ => {
                    let stream = trial.present_stream();
                    trial.film(stream, true);
                }
            }
        }
        trial.settle();
        trial.check();
    }
    println!("{coverage:?}");
    assert!(coverage.crashes_within_a_request > 0 && coverage.frames_from_spools > 0);
    assert!(coverage.deletions_heard > 0);
    coverage
}

#[test]
fn through_crashes_moves_and_deletions_every_picture_is_saved_unless_its_stream_is_deleted() {
    run_trials(false);
}

#[test]
fn a_power_cut_takes_no_more_than_two_seconds_of_pictures_without_naming_them() {
    assert!(run_trials(true).named_losses > 0);
}
