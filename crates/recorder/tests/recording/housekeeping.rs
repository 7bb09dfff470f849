//! However much a disk has to erase, a live frame waits for no more syncs.

mod long_calls;

use std::collections::VecDeque;

use panorelay_proto::unit::TakeId;
use panorelay_reader::Task;
use panorelay_recorder::DiskRequest;

use crate::site::Site;

/// The relay whose disk is slow. It is a home of every camera.
const SLOW: usize = 1;
const SIZES: [usize; 2] = [40, 400];

/// A disk that gets through one sync in each step of the site. A tombstone needs one of its own.
#[derive(Default)]
struct SlowDisk {
    queue: VecDeque<DiskRequest>,
    /// The most syncs that any frame has found ahead of it.
    most_ahead: usize,
}

fn needs_sync(request: &DiskRequest) -> bool {
    match request {
        DiskRequest::WriteManifest(manifest) => manifest.deleted,
        other => matches!(other, DiskRequest::Sync),
    }
}

impl SlowDisk {
    fn step(&mut self, site: &mut Site) {
        site.relays[SLOW].disk_stuck = true;
        site.run(0.01);
        for request in site.recorder(SLOW).disk_requests() {
            if matches!(request, DiskRequest::Write(..)) {
                let ahead = self.queue.iter().filter(|it| needs_sync(it)).count();
                self.most_ahead = self.most_ahead.max(ahead);
            }
            self.queue.push_back(request);
        }
        while let Some(request) = self.queue.pop_front() {
            let ends_step = needs_sync(&request);
            site.relays[SLOW].disk.serve(request).into_iter().for_each(|it| site.tell(SLOW, it));
            if ends_step {
                break;
            }
        }
    }

    /// Runs until it has so many tombstones. Returns the most syncs that were ahead of a frame.
    fn erase(mut self, site: &mut Site, takes: usize) -> usize {
        let saved_before = site.saved().len();
        for _ in 0..300 {
            (0..100).for_each(|_| self.step(site));
            if site.takes_on(SLOW).iter().filter(|(it, _)| it.deleted).count() == takes {
                assert!(site.saved().len() > saved_before, "no camera was saving");
                return self.most_ahead;
            }
        }
        panic!("the disk never got all {takes} tombstones");
    }
}

/// Three relays that hold so many takes of one recording, in the call `hall`.
fn recorded(takes: usize) -> Site {
    let mut site = Site::new(3);
    for number in 0..takes {
        site.begin_take(TakeId(1000 + number as u64), &[0, SLOW]);
        site.run(0.2);
        site.finish();
    }
    site.kill_camera();
    site.run(3.0);
    site
}

#[track_caller]
fn assert_does_not_grow([few, many]: [usize; 2]) {
    assert!(few > 1, "no frame met a tombstone");
    assert!(2 * many <= 3 * few, "{few} syncs were ahead of a frame, and then {many}");
}

#[test]
fn a_deletion_of_ten_times_the_takes_puts_no_more_syncs_ahead_of_a_live_frame() {
    assert_does_not_grow(SIZES.map(|takes| {
        let mut site = recorded(takes);
        let deletion = site.request_through(0, Task::Delete);
        site.begin_call("yard".parse().unwrap(), &[0, SLOW]);
        site.run(1.0);
        site.start_request(deletion);
        SlowDisk::default().erase(&mut site, takes)
    }));
}

#[test]
fn a_new_disk_that_is_given_ten_times_the_tombstones_has_no_more_syncs_ahead_of_a_live_frame() {
    assert_does_not_grow(SIZES.map(|takes| {
        let mut site = recorded(takes);
        site.operate(Task::Delete, "").unwrap();
        site.run(10.0);
        site.replace_disks(&[SLOW]);
        site.begin_call("yard".parse().unwrap(), &[0, SLOW]);
        SlowDisk::default().erase(&mut site, takes)
    }));
}

#[test]
fn a_tombstone_that_was_waiting_for_the_disk_at_a_crash_is_given_to_it_again() {
    let mut site = recorded(1);
    site.operate(Task::Delete, "").unwrap();
    site.run(10.0);
    site.replace_disks(&[SLOW]);
    site.relays[SLOW].syncs_stuck = true;
    site.run(60.0);
    assert_eq!(site.manifest_on(SLOW), None);
    site.relays[SLOW].syncs_stuck = false;
    site.start(SLOW);
    site.run(30.0);
    assert!(site.manifest_on(SLOW).is_some_and(|it| it.deleted));
}
