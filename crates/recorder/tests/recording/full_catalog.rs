//! A catalog at its quota answers reads and refuses puts. That pauses saving, and loses and erases nothing.

use panorelay_reader::Task;

use crate::checks::assert_whole;
use crate::site::{FPS, Site};

#[test]
fn what_is_filmed_while_the_catalog_is_full_is_saved_once_it_has_room() {
    for mut site in [Site::new(4), Site::with_archive(4)] {
        site.run(3.0);
        site.store.is_full = true;
        site.run(0.2);
        let before = site.saved();
        site.run(60.0);
        site.wipe(1);
        site.set_homes(&[0, 3]);
        // That is longer than the audit waits before it seals a take.
        site.run(150.0);
        assert_eq!(site.saved(), before);
        let held = site.held_twice();
        assert!(held.covers(&(0..site.frames - FPS as u32).into()), "{held}");

        site.store.is_full = false;
        site.run(2.0);
        assert!(site.saved().covers(&held));
        assert_whole(&mut site);
    }
}

#[test]
fn a_full_catalog_is_read_and_a_deletion_that_it_refuses_erases_nothing() {
    for mut site in [Site::new(3), Site::with_archive(3)] {
        let saved = site.record(3.0);
        site.store.is_full = true;
        site.run(30.0);
        assert!(site.operate(Task::Delete, "").is_err());
        site.run(30.0);
        assert_eq!(site.verify().present, saved);

        site.store.is_full = false;
        site.run(30.0);
        assert_eq!(site.verify().present, saved);
        assert_whole(&mut site);
    }
}
