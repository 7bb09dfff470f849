//! What the catalog still gets wrong. Each test asserts what should happen, and is expected to fail.

use crate::site::Site;

#[test]
#[should_panic(expected = "the camera stays")]
fn known_issue_a_camera_stays_with_two_homes_that_alone_cannot_reach_the_catalog() {
    let mut site = Site::new(4);
    site.run(2.0);
    (0..2).for_each(|home| site.relays[home].catalog_down = true);
    site.run(1.0);
    let before = site.saved();
    let goes_on = (0..600).any(|_| {
        site.run(0.1);
        site.stuck_home().is_some() || site.saved() != before
    });
    assert!(goes_on, "the camera stays, and nothing is confirmed");
}
