//! Weeks of visits, with late spools, wrong clocks and rebuilds, against a plain model.

mod calendar;
mod deletion_trials;
mod renewals;
mod shared_archive;
mod spool_trials;
mod streams;

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use panorelay_client::camera::Uploader;
use panorelay_proto::access::Right;
use panorelay_proto::recording::{Extent, Key, RecorderHello, RecorderMessage, StreamId};
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::TimeDelta;
use panorelay_reader::{AdminError, Finding, Request, State, TakeName, Task, Visit};
use panorelay_store::Op;

use self::calendar::Calendar;
use crate::site::{FPS, Site};

const DAY_MS: u64 = 86_400_000;
const KEEP_MS: u64 = 7 * DAY_MS;

/// What should be listed: each visit's takes by its id, and when it was last heard of.
#[derive(Default)]
struct Model {
    visits: BTreeMap<u64, (Vec<u64>, u64)>,
    /// The visit that the next take would join.
    current: Option<u64>,
    deleted: Vec<u64>,
}

struct Story {
    calendar: Calendar,
    model: Model,
    random: Rng,
    camera_error_ms: i64,
    names_streams: bool,
    deletes_by_reader: bool,
    /// The rests of takes that wait in spools, each with its visit and the date at which it was filmed.
    spools: Vec<(Uploader, u64, u64)>,
}

impl Story {
    fn film(&mut self) {
        let Self { calendar, model, random, .. } = self;
        let is_long = random.bool();
        let longest_ms = [400_000, 4 * DAY_MS][random.usize(..2)];
        calendar.leap(if is_long {
            random.u64(305_000..longest_ms)
        } else {
            random.u64(..150_000)
        });
        if is_long {
            (model.current, self.camera_error_ms) = (None, random.i64(-600_000..600_000));
        }
        // Half the stories are of cameras of an earlier release, which named no streams.
        calendar.site.stream =
            self.names_streams.then(|| StreamId::new(&calendar.now_ms().to_be_bytes()));
        let number = calendar.begin(self.camera_error_ms);
        calendar.site.run(1.0);
        // An ingest waits for its camera before it ends the take.
        calendar.site.filming = false;
        calendar.site.run(0.5);
        calendar.leap(random.u64(..75_000));
        calendar.site.record(0.0);
        let id = *model.current.get_or_insert(number);
        let (takes, heard_ms) = model.visits.entry(id).or_default();
        takes.push(number);
        *heard_ms = calendar.now_ms();
        if random.u8(..3) == 0 {
            calendar.site.begin_take(TakeId(number + 1), &[]);
            calendar.site.uploader().continue_take(TakeId(number));
            calendar.site.run(0.5);
            calendar.site.end_take();
            self.spools.push((calendar.site.take_camera_away(), id, calendar.leapt_ms));
        }
    }

    fn save_spool(&mut self) {
        let Self { calendar, model, random, spools, .. } = self;
        let Some(at) = random.choice(0..spools.len()) else { return };
        let (mut camera, id, leapt_ms) = spools.remove(at);
        let number = camera.take().0;
        camera.backdate(TimeDelta::ms((calendar.leapt_ms - leapt_ms) as i64));
        calendar.site.bring_camera_back(camera);
        calendar.site.record(2.0);
        if !model.deleted.contains(&id) {
            let id = if model.visits.contains_key(&id) { id } else { number };
            let (takes, heard_ms) = model.visits.entry(id).or_default();
            takes.insert(takes.partition_point(|&it| it < number), number);
            *heard_ms = calendar.now_ms();
        }
    }

    fn end(&mut self) {
        let error_ms = [0, -3_600_000, 400 * DAY_MS as i64][self.random.usize(..3)];
        self.calendar.ends_ms.push(self.calendar.now_ms().saturating_add_signed(error_ms));
        self.calendar.store_call();
        self.calendar.site.run(0.1);
        self.model.current = None;
    }

    /// Deletes a visit through the reader, or as one who dies after the first write.
    fn delete(&mut self) {
        let Some(visit) = self.random.choice(self.calendar.visits()) else { return };
        let key = self.random.choice(&visit.parts).unwrap().name.key(visit.call.clone());
        match self.deletes_by_reader {
            true => self.calendar.delete(&visit).unwrap(),
            false => self.delete_by_one_message(key),
        }
        self.model.visits.remove(&visit.id);
        self.model.current.take_if(|id| *id == visit.id);
        self.model.deleted.push(visit.id);
    }

    fn delete_by_one_message(&mut self, key: Key) {
        let hello = RecorderHello::new(String::new(), Right::Administer, Some(key.call.clone()));
        let delete = RecorderMessage::Delete { key, extent: Extent::Visit, shown: None };
        self.calendar.site.pester(0, 1, &[RecorderMessage::Hello(hello), delete]);
        // An operator waits for twenty seconds.
        for _ in 0..60 {
            self.calendar.site.run(0.3);
            if !self.calendar.site.deletions_answered.is_empty() {
                break;
            }
        }
        let answers = std::mem::take(&mut self.calendar.site.deletions_answered);
        let [answer] = &answers[..] else { panic!("the deletion's answers are {answers:?}") };
        let is_erased = answer.is_on_disk && answer.is_in_archive != Some(false);
        assert!(answer.failure.is_none() && is_erased, "{answer:?}");
    }

    fn expire(&mut self) {
        let Self { calendar, model, random, spools, .. } = self;
        let now_ms = calendar.now_ms();
        calendar.site.set_wall_clock(random.usize(..3), now_ms + 400 * DAY_MS);
        calendar.expire(KEEP_MS);
        calendar.leap(0);
        for (id, _) in model.visits.extract_if(.., |_, (_, heard_ms)| now_ms - *heard_ms > KEEP_MS)
        {
            // Whether two rests of an expired visit make one visit or two is left open.
            let mut rests = 0;
            spools.retain(|it| it.1 != id || std::mem::replace(&mut rests, 1) == 0);
        }
    }

    fn check(&mut self, context: &str) {
        let numbers = |visit: &Visit| Vec::from_iter(visit.names().map(|it| it.take.0));
        let visits = self.calendar.visits();
        let listed = BTreeMap::from_iter(visits.iter().map(|it| (it.id, numbers(it))));
        let expected = self.model.visits.iter().map(|(&id, (takes, _))| (id, takes.clone()));
        assert_eq!(listed, expected.collect(), "{context}");
        assert!(visits.iter().all(|it| it.state() == State::Final && it.is_whole()), "{context}");
    }
}

#[test]
fn weeks_of_visits_are_listed_kept_and_erased_as_a_plain_model_says() {
    tell_stories(true);
}

#[test]
fn so_they_are_if_each_deleter_dies_after_its_first_write() {
    tell_stories(false);
}

fn tell_stories(deletes_by_reader: bool) {
    for (seed, names_streams) in (0..24).flat_map(|seed| [(seed, false), (seed, true)]) {
        let site = if seed % 2 == 0 { Site::new(3) } else { Site::with_archive(3) };
        let (calendar, random) = (Calendar::new(site), Rng::with_seed(seed));
        let (model, spools) = Default::default();
        let mut story = Story {
            calendar,
            model,
            random,
            camera_error_ms: 0,
            names_streams,
            deletes_by_reader,
            spools,
        };
        for step in 0..80 {
            let action = story.random.u8(..12);
            match action {
                0..6 => story.film(),
                6 => story.save_spool(),
                7 | 8 => story.end(),
                9 => story.delete(),
                10 => story.expire(),
                _ => story.calendar.lose_catalog(),
            }
            story.check(&format!("seed {seed}, step {step}, action {action}"));
        }
        let site = &mut story.calendar.site;
        site.run(5.0);
        for (manifest, frames) in (0..3).flat_map(|relay| site.takes_on(relay)) {
            let is_kept = story.model.visits.values().any(|it| it.0.contains(&manifest.take.id.0));
            assert!(is_kept || frames.is_empty(), "seed {seed}: a disk keeps {}", manifest.key());
        }
    }
}

#[test]
fn a_visit_whose_end_is_only_presumed_is_not_whole_until_its_camera_has_ended_it() {
    let mut calendar = Calendar::new(Site::new(3));
    calendar.strand(|calendar| {
        let [visit] = &calendar.visits()[..] else { panic!("not one visit") };
        assert!(visit.state() == State::Stranded && visit.has_ended() && !visit.is_whole());
    });
    calendar.site.record(2.0);
    assert!(calendar.visits()[0].is_whole());
}

#[test]
fn nothing_expires_while_an_ingest_has_its_camera_or_its_spool() {
    Calendar::new(Site::new(3)).strand(|calendar| {
        for expect in [Visit::expect_camera, Visit::expect_spool] {
            let mut visit = calendar.visits().remove(0);
            assert_eq!(visit.expiry(Duration::from_secs(60)).len(), 1);
            expect(&mut visit);
            assert!(visit.expiry(Duration::from_secs(60)).is_empty() && !visit.has_ended());
        }
    });
}

#[test]
fn an_expiry_learns_from_the_catalog_of_a_spool_or_a_camera_until_that_has_long_been_silent() {
    for (key, value) in [("spools/site", r#"{"id":[NOW]}"#), ("filming/site", "NOW")] {
        Calendar::new(Site::new(3)).strand(|calendar| {
            let value = value.replace("NOW", &calendar.now_ms().to_string());
            calendar.site.store.transact(&[Op::Put(key.into(), value.into())]).unwrap();
            for left in [1, 0] {
                calendar.expire(60_000);
                assert_eq!(calendar.visits().len(), left, "{key}");
                calendar.leap(300_000);
            }
        });
    }
}

#[test]
fn nothing_expires_that_relays_may_be_recording_behind_a_cut() {
    let mut calendar = Calendar::new(Site::new(5));
    calendar.begin(0);
    calendar.site.run(2.0);
    (0..2).for_each(|relay| calendar.site.kill(relay));
    calendar.site.kill_camera();
    calendar.site.run(140.0);
    for left in [1, 0] {
        calendar.expire(60_000);
        assert_eq!(calendar.visits().len(), left);
        (0..2).for_each(|relay| calendar.site.start(relay));
        calendar.site.run(10.0);
    }
}

#[test]
fn an_expiry_does_not_wait_for_a_holder_that_the_catalog_knows_to_be_down() {
    let mut calendar = Calendar::new(Site::new(3));
    calendar.strand(|calendar| {
        calendar.site.kill(2);
        calendar.site.run(20.0);
        let asked = calendar.site.now;
        assert_eq!(calendar.visits()[0].state(), State::Stranded);
        assert!(calendar.site.now - asked < TimeDelta::secs(1.0));
    });
}

#[test]
fn a_camera_that_returns_after_its_take_has_expired_saves_the_rest_as_a_new_visit() {
    let (mut calendar, mut expired) = (Calendar::new(Site::new(3)), None);
    calendar.strand(|calendar| {
        expired = calendar.visits().pop();
        calendar.expire(60_000);
        assert!(calendar.visits().is_empty());
    });
    let saved = calendar.site.record(3.0);
    assert_eq!(saved, (0..calendar.site.frames).into());
    let [visit] = &calendar.visits()[..] else { panic!("not one visit") };
    assert!(visit.id != expired.unwrap().id && visit.is_whole() && visit.seconds() >= 5.0);
}

#[test]
fn an_expiry_erases_no_frame_that_was_saved_after_its_listing() {
    let (mut calendar, mut due) = (Calendar::new(Site::new(3)), Vec::new());
    calendar.strand(|calendar| due = calendar.visits()[0].expiry(Duration::from_secs(60)));
    let saved = calendar.site.record(2.0);
    assert!(!calendar.erase(due[0]));
    assert_eq!(calendar.site.on_disk(0), saved);
}

#[test]
fn one_clock_expires_nothing_and_neither_do_two_of_one_machine() {
    for shares_machine in [false, true] {
        let mut site = Site::with_archive(3);
        site.relist(2, |member| member.host = [10, 0, 0, 1 + u8::from(shares_machine)].into());
        let mut calendar = Calendar::new(site);
        calendar.begin(0);
        calendar.site.record(1.0);
        calendar.site.run(60.0);
        let wrong_ms = calendar.now_ms() + 40 * DAY_MS;
        (0..=usize::from(shares_machine)).for_each(|it| calendar.site.set_wall_clock(it, wrong_ms));
        calendar.expire(30 * DAY_MS);
        assert_eq!(calendar.visits().len(), 1);
        calendar.leap(40 * DAY_MS);
        calendar.expire(30 * DAY_MS);
        assert!(calendar.visits().is_empty());
    }
}

#[test]
fn a_camera_can_end_its_take_just_where_relays_had_presumed() {
    let mut calendar = Calendar::new(Site::with_archive(3));
    calendar.begin(0);
    let site = &mut calendar.site;
    site.run(2.0);
    site.filming = false;
    site.run(1.0);
    site.without_camera(|site| site.run(140.0));
    let is_in_doubt = |site: &Site| {
        site.read_archive_alone()
            .iter()
            .any(|it| matches!(it, Finding::Read(it) if it.tail_unknown))
    };
    assert!(is_in_doubt(site));
    site.record(1.0);
    site.run(10.0);
    assert!(!is_in_doubt(site));
    assert!(calendar.visits()[0].is_whole());
}

#[test]
fn a_visit_is_out_of_reach_only_while_none_of_its_holders_answers() {
    let mut calendar = Calendar::new(Site::new(4));
    calendar.site.kill(3);
    calendar.begin(0);
    calendar.site.record(1.0);
    calendar.site.run(30.0);
    let mut is_out_of_reach = |change: fn(&mut Site)| {
        change(&mut calendar.site);
        calendar.site.run(30.0);
        calendar.visits()[0].parts[0].is_out_of_reach
    };
    assert!(!is_out_of_reach(|site| site.start(3)));
    assert!(is_out_of_reach(|site| (0..3).for_each(|relay| site.kill(relay))));
    assert!(!is_out_of_reach(|site| site.start(0)));
}

#[test]
fn an_unended_take_does_not_expire_while_its_camera_may_have_moved_to_two_silent_relays() {
    let mut calendar = Calendar::new(Site::new(5));
    calendar.site.run(10.0);
    (3..5).for_each(|relay| calendar.site.kill(relay));
    calendar.begin(0);
    calendar.site.run(2.0);
    calendar.site.kill_camera();
    calendar.site.run(130.0);
    calendar.expire(60_000);
    assert_eq!(calendar.visits().len(), 1);
    calendar.site.start(3);
    calendar.site.set_wall_clock(3, calendar.now_ms());
    calendar.site.run(10.0);
    calendar.expire(60_000);
    assert_eq!(calendar.visits().len(), 0);
}

#[test]
#[should_panic(expected = "the take is kept")]
fn known_issue_an_unended_take_does_not_expire_after_two_of_its_holders_have_drained() {
    let mut calendar = Calendar::new(Site::new(5));
    calendar.begin(0);
    calendar.site.run(2.0);
    calendar.site.kill_camera();
    calendar.site.run(130.0);
    for relay in 0..2 {
        assert!(crate::drains::drain(&mut calendar.site, &[relay], 30.0).is_empty());
        calendar.site.run(10.0);
    }
    calendar.expire(60_000);
    assert!(calendar.visits().is_empty(), "the take is kept");
}

#[test]
fn no_disk_takes_an_import_that_begins_during_a_rebuild() {
    let mut calendar = Calendar::new(Site::new(4));
    calendar.site.run(2.0);
    (2..4).for_each(|relay| calendar.site.kill(relay));
    calendar.site.lose_catalog();
    calendar.site.run(3.0);
    calendar.try_import(1000, "tour", None);
    assert!((0..2).all(|relay| calendar.site.on_disk(relay).is_empty()));
    (2..4).for_each(|relay| calendar.site.start(relay));
    calendar.site.run(10.0);
    calendar.import(1000, "tour");
}

#[test]
fn an_old_import_does_not_expire_while_its_next_take_is_awaited() {
    let mut calendar = Calendar::new(Site::new(3));
    let [first, last] = [300_000, 200_000].map(|ago_ms| calendar.now_ms() - ago_ms);
    calendar.try_import(first, "tour", Some(last));
    calendar.site.kill_camera();
    calendar.expire(100_000);
    assert_eq!(calendar.visits().len(), 1);
    calendar.import(last, "tour");
    calendar.expire(100_000);
    assert!(calendar.visits().is_empty());
}
