//! What a reader asks of whom: pages of calls, only the holders, and a second look.

use panorelay_proto::recording::{Key, Manifest};
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_reader::{Finding, Task};
use panorelay_recorder::{ArchiveRequest, Upload};

use crate::ages::store;
use crate::site::{Site, take};

/// About how many takes a page has.
const PAGE_TAKES: usize = 250;

/// Puts a take into the archive alone, or on a disk from which it reaches the catalog.
fn plant(site: &mut Site, call: &str, number: u64, is_retired: bool) -> Key {
    let manifest = Manifest::new(call.parse().unwrap(), Take { id: TakeId(number), ..take() });
    let (key, disk) = (manifest.key(), &site.relays[0].disk);
    if is_retired {
        let upload = Upload {
            key: key.clone(),
            manifest: Some(manifest.into()),
            frames: 0..0,
            continues: false,
        };
        site.archive.serve(ArchiveRequest::Upload(upload), disk);
    } else {
        store(site, 0, manifest);
    }
    key
}

#[test]
fn pages_have_every_take_once_and_split_no_call_whichever_source_has_more() {
    let mut site = Site::with_archive(2);
    site.record(1.0);
    let mut planted = vec![site.key.clone()];
    for call in 0..8 * PAGE_TAKES {
        // First the catalog has most calls, and then the archive.
        let is_retired = (call % 10 == 0) == (call < 4 * PAGE_TAKES);
        planted.push(plant(&mut site, &format!("c{call:04}"), 1, is_retired));
    }
    for number in 0..3 * PAGE_TAKES as u64 {
        planted.push(plant(&mut site, "c0100-long", number, number % 10 == 0));
    }
    site.start(0);
    site.run(20.0);
    let (mut listed, pages) = (Vec::<Key>::new(), site.operate_on_all(Task::List).unwrap());
    assert!(pages.len() >= 7);
    for page in pages {
        let Finding::Listed(page) = page else { panic!("{page:?}") };
        assert!(page.takes.keys().all(|key| listed.last().is_none_or(|last| last.call < key.call)));
        listed.extend(page.takes.into_keys());
    }
    planted.sort();
    assert!(listed == planted, "{} of {} takes", listed.len(), planted.len());
}

/// Fetches the take, which must be whole. Returns how long that took in the site's own time.
fn seconds_to_fetch(site: &mut Site) -> f64 {
    let (began, findings) = (site.now, site.operate(Task::Fetch, "").unwrap());
    let [Finding::Listed(listing), .., Finding::Read(account)] = &findings[..] else { panic!() };
    assert!(!listing.may_hide_takes() && account.is_whole() && account.present == site.saved());
    (site.now - began).as_secs()
}

#[test]
fn dead_relays_that_hold_nothing_add_no_wait_and_dead_holders_little() {
    let mut site = Site::new(12);
    site.record(2.0);
    let with_all_up = seconds_to_fetch(&mut site);
    let (others, holders): (Vec<_>, Vec<_>) = (0..12).partition(|&it| site.on_disk(it).is_empty());
    others.into_iter().for_each(|relay| site.kill(relay));
    assert!(seconds_to_fetch(&mut site) < with_all_up + 0.1);
    holders[1..].iter().for_each(|&relay| site.kill(relay));
    assert!(seconds_to_fetch(&mut site) < with_all_up + 1.0);
}

#[test]
fn a_read_follows_frames_that_have_left_every_holder_since_it_looked_them_up() {
    let mut site = Site::with_two_copies(5);
    let saved = site.record(20.0);
    // The operator hands on no frame meanwhile, and so asks for no more than its window.
    let account = site.verify_while(|site| {
        for holder in 0..2 {
            site.run(1.0);
            site.wipe(holder);
            site.run(20.0);
        }
    });
    assert!(account.is_whole() && account.present == saved, "{account:?}");
}

#[test]
fn a_read_finds_a_copy_that_the_catalog_has_yet_to_hear_of() {
    let mut site = Site::new(3);
    site.relays[2].catalog_down = true;
    site.record(3.0);
    assert_eq!(site.on_disk(2), site.saved());
    site.kill(1);
    site.relays[0].disk.failing = true;
    seconds_to_fetch(&mut site);
}
