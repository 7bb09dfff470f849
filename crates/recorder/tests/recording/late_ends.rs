//! Takes whose end the catalog does not hear of in time.

use panorelay_reader::{Finding, Request, Task};

use crate::site::Site;

#[test]
fn a_take_is_ended_although_its_camera_has_left_before_the_catalog_returns() {
    let mut site = Site::new(3);
    site.run(1.0);
    site.catalog_down = true;
    site.run(1.0);
    site.end_take();
    site.run(2.0);
    site.kill_camera();
    site.catalog_down = false;
    site.run(10.0);
    let account = site.verify();
    assert_eq!(account.present, (0..site.frames).into());
    assert!(account.manifest.is_closed() && !account.manifest.is_end_presumed());
}

#[test]
fn a_take_that_has_outrun_the_last_backup_ends_and_expires() {
    let mut site = Site::with_archive(2);
    site.run(8.0);
    let (store, disks) = (site.store.clone(), [0, 1].map(|it| site.relays[it].disk.clone()));
    site.run(60.0);
    site.kill_camera();
    site.store = store;
    site.relays.iter_mut().zip(disks).for_each(|(relay, disk)| relay.disk = disk);
    site.start_all();
    site.run(200.0);
    let findings = site.operate_with(Task::List, |it| Request { needs_date: true, ..it });
    let Finding::Listed(listing) = findings.unwrap().remove(0) else { panic!("no listing") };
    let visit = listing.visits(u64::MAX, &|_| Default::default()).remove(0);
    assert!(visit.has_ended() && visit.end_ms() - visit.began_ms() > 20_000);
    assert_eq!(visit.expiry(std::time::Duration::from_secs(5)).len(), 1);
}
