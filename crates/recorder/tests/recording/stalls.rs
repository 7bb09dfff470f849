//! When the frames of a take were filmed whose camera was away for a while.

use panorelay_proto::recording::Manifest;
use panorelay_proto::unit::Frame;
use panorelay_reader::Finding;

use crate::site::Site;

/// Films for a second after a stall. Returns that second's first frame, and the milliseconds since the site's start.
fn stall(site: &mut Site, seconds: f64) -> (Frame, u64) {
    site.filming = false;
    site.run(seconds);
    site.filming = true;
    let next = (site.frames, site.now.0 as u64 / 1000);
    site.run(1.0);
    next
}

fn assert_dates(manifest: &Manifest, marks: &[(Frame, u64)]) {
    let date_ms = |frame| manifest.filmed_ms(f64::from(frame) / manifest.take.fps);
    for &(frame, at_ms) in marks {
        let found_ms = date_ms(frame) - date_ms(0) + marks[0].1;
        assert!(found_ms.abs_diff(at_ms) < 400, "frame {frame} is of {at_ms} ms, not {found_ms}");
    }
}

#[test]
fn frames_are_dated_across_stalls_as_soon_as_they_are_saved_and_by_the_archive_alone() {
    let mut site = Site::with_archive(3);
    let mut marks = vec![stall(&mut site, 0.0)];
    for seconds in [2.0, 60.0, 2.0] {
        marks.push(stall(&mut site, seconds));
        assert_dates(&site.listing().takes[&site.key].manifest, &marks);
    }
    site.finish();
    site.run(60.0);
    let Some(Finding::Read(account)) = site.read_archive_alone().pop() else { panic!() };
    assert_dates(&account.manifest, &marks);
}

#[test]
fn a_camera_asks_for_a_new_take_while_all_stalls_are_still_listed() {
    let mut site = Site::new(3);
    let mut marks = vec![stall(&mut site, 0.0)];
    while !site.uploader().has_enough_stalls() {
        assert!(marks.len() < 100);
        marks.push(stall(&mut site, 1.5));
    }
    marks.push(stall(&mut site, 1.5));
    assert_dates(&site.listing().takes[&site.key].manifest, &marks);
}
