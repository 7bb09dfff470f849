//! What a camera saves once its take has expired.

use panorelay_client::camera::MemorySpool;

use super::*;

#[test]
fn a_late_spool_brings_back_no_frame_that_has_expired() {
    let (mut calendar, mut spool) = (Calendar::new(Site::new(3)), MemorySpool::new(u64::MAX));
    calendar.begin(0);
    let site = &mut calendar.site;
    site.run(2.0);
    site.uplink = false;
    site.run(2.0);
    let (now, frames) = (site.now, site.frames);
    for (key, request) in Vec::from_iter(site.uploader().spool_requests(now)) {
        spool.serve(&key, request);
    }
    site.kill_camera();
    site.run(130.0);
    let expired_s = calendar.visits()[0].seconds();
    let expired = calendar.site.listing().kept().next().unwrap().manifest.saved.clone();
    calendar.expire(60_000);

    // Its last checkpoint is from before those frames were saved.
    let mut take = spool.takes().remove(0);
    assert!(expired_s > 1.0 && expired.contains(take.frames[0].frame));
    take.state.unsaved = (0..frames).into();
    calendar.site.uplink = true;
    calendar.site.resume_camera(take);
    for _ in 0..100 {
        let (now, uploader) = (calendar.site.now, calendar.site.uploader());
        for (key, request) in Vec::from_iter(uploader.spool_requests(now)) {
            spool.serve(&key, request).into_iter().for_each(|it| uploader.on_spool(now, it));
        }
        calendar.site.run(0.05);
    }
    let saved = calendar.site.listing().kept().next().unwrap().manifest.saved.clone();
    assert_eq!(saved, (expired.end()..frames).into());
    let findings = calendar.site.operate_with(Task::Fetch, |it| it).unwrap();
    assert!(matches!(findings.last(), Some(Finding::Read(it)) if it.present == saved));
    assert_eq!(calendar.visits()[0].seconds(), saved.len() as f64 / FPS as f64);
}

#[test]
fn frames_that_were_held_but_not_confirmed_when_their_take_expired_are_saved_again() {
    let mut calendar = Calendar::new(Site::new(3));
    calendar.begin(0);
    let site = &mut calendar.site;
    site.run(2.0);
    let before = site.saved();
    while site.held_twice().len() <= before.len().max(site.saved().len()) {
        site.run(0.001);
    }
    // Its homes die before they have its receipts.
    (0..2).for_each(|relay| site.kill(relay));
    let camera = site.take_camera_away();
    (0..2).for_each(|relay| site.start(relay));
    site.run(130.0);
    let expired = site.listing().kept().next().unwrap().manifest.saved.clone();
    assert!(!expired.covers(&site.held_twice()));
    calendar.leap(0);
    calendar.expire(60_000);
    let site = &mut calendar.site;
    site.bring_camera_back(camera);
    site.record(2.0);
    let saved = site.listing().kept().next().unwrap().manifest.saved.clone();
    assert_eq!(saved, (expired.end()..site.frames).into());
}

#[test]
fn a_camera_learns_from_an_expiry_that_its_last_frames_had_been_saved() {
    let mut calendar = Calendar::new(Site::new(3));
    calendar.begin(0);
    let site = &mut calendar.site;
    site.run(2.0);
    while site.held_twice() == site.saved() {
        site.run(0.001);
    }
    let camera = site.take_camera_away();
    site.run(130.0);
    assert_ne!(site.listing().kept().next().unwrap().manifest.saved, site.saved());
    calendar.expire(60_000);
    let site = &mut calendar.site;
    site.bring_camera_back(camera);
    assert_eq!(site.record(2.0), (0..site.frames).into());
    let listing = site.listing();
    assert!(listing.expected(listing.kept().next().unwrap()).never_saved.is_empty());
}
