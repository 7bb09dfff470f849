//! What becomes of the frames that a camera films after its recording has been deleted.

use panorelay_proto::recording::FrameSet;
use panorelay_proto::unit::Frame;

use super::*;

/// So many frames after a deletion are not clearly later, or have chains that lead back to such frames.
const UNCLEAR_FRAMES: Frame = 4 * FPS as Frame;

/// A camera has left one take open on relays 2 and 3, and films the next of that stream away from its homes 0 and 1.
/// Relay 2 has stored the first take's tombstone, and both its holders were cut off before they could spread that.
fn with_unspread_tombstone() -> Site {
    let mut calendar = Calendar::new(Site::with_two_copies(4));
    calendar.site.stream = Some(StreamId::new(b"one"));
    let number = TakeId(calendar.now_ms());
    calendar.site.begin_take(number, &[2, 3]);
    calendar.site.run(2.0);
    let key = calendar.site.key.clone();
    calendar.begin(0);
    let mut site = calendar.site;
    site.run(2.0);
    site.set_homes(&[]);
    site.run(6.0);
    let hello = RecorderHello::new(String::new(), Right::Administer, Some(key.call.clone()));
    let delete = RecorderMessage::Delete { key, extent: Extent::Visit, shown: None };
    site.pester(2, 1, &[RecorderMessage::Hello(hello), delete]);
    while !site.store.entries().any(|it| it.key.starts_with("deletions/")) {
        site.run(0.01);
    }
    (2..4).for_each(|relay| site.relays[relay].catalog_down = true);
    site
}

/// The camera returns to its homes, and ends its take. Returns what it is told is saved, and what a read then has.
fn return_and_read(site: &mut Site) -> [FrameSet; 2] {
    site.outputs.clear();
    site.set_homes(&[0, 1]);
    site.run(2.0);
    site.relays.iter_mut().for_each(|it| it.catalog_down = false);
    let confirmed = site.record(10.0);
    let mut kept = FrameSet::default();
    for finding in site.operate(Task::Fetch, "").unwrap() {
        if let Finding::Read(account) = finding {
            kept.add(&account.present);
        }
    }
    [confirmed, kept]
}

#[test]
fn no_frame_is_confirmed_that_a_tombstone_which_has_yet_to_spread_will_erase() {
    let mut site = with_unspread_tombstone();
    let filmed_before = site.frames;
    let [confirmed, kept] = return_and_read(&mut site);
    assert_eq!(confirmed.without(&kept), FrameSet::default());
    assert_eq!(kept.before(filmed_before), FrameSet::default());
}

#[test]
fn later_frames_are_kept_although_homes_take_the_newest_before_they_hear_of_the_deletion() {
    let mut site = with_unspread_tombstone();
    let filmed_before = site.frames;
    site.run(10.0);
    let [_, kept] = return_and_read(&mut site);
    assert!(kept.covers(&(filmed_before + UNCLEAR_FRAMES..site.frames).into()), "{kept}");
    assert_eq!(kept.before(filmed_before), FrameSet::default());
}

/// A stream's first take has been deleted, and its camera has just begun the next while it reaches no relay.
fn with_take_begun_after_deletion() -> Site {
    let mut calendar = Calendar::new(Site::new(3));
    calendar.site.stream = Some(StreamId::new(b"one"));
    calendar.begin(0);
    calendar.site.record(1.0);
    calendar.site.operate(Task::Delete, "").unwrap();
    calendar.site.run(10.0);
    let number = TakeId(calendar.now_ms());
    calendar.site.begin_take(number, &[]);
    calendar.site
}

#[test]
#[should_panic(expected = "a later take is erased")]
fn known_issue_a_take_of_under_five_seconds_that_began_after_a_deletion_is_erased() {
    let mut site = with_take_begun_after_deletion();
    site.run(3.0);
    site.end_take();
    site.set_homes(&[0, 1]);
    site.run(10.0);
    assert_eq!(site.saved(), (0..site.frames).into(), "a later take is erased");
}

/// Its camera cannot tell these frames from those of [`a_take_that_began_after_a_deletion_is_kept_whole`].
#[test]
#[should_panic(expected = "deleted pictures are back")]
fn known_issue_input_that_was_held_back_since_before_a_deletion_is_kept() {
    let mut site = with_take_begun_after_deletion();
    // It goes on where the deleted take has ended.
    site.uploader().note_stream_time(TimeDelta::secs(1.0));
    site.run(10.0);
    let [_, kept] = return_and_read(&mut site);
    assert!(kept.is_empty(), "deleted pictures are back");
}

#[test]
fn a_take_that_began_after_a_deletion_is_kept_whole() {
    let mut site = with_take_begun_after_deletion();
    site.run(10.0);
    let [_, kept] = return_and_read(&mut site);
    assert_eq!(kept, (0..site.frames).into());
}

#[test]
#[should_panic(expected = "confirmed frames are erased")]
fn known_issue_frames_that_are_confirmed_in_a_rebuild_are_erased_with_their_deleted_stream() {
    let mut site = with_unspread_tombstone();
    site.rebuild_catalog();
    site.run(2.0);
    let [confirmed, kept] = return_and_read(&mut site);
    assert!(kept.covers(&confirmed), "confirmed frames are erased");
}
