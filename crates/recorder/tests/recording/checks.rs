//! What a read must say, in terms that several files use.

use panorelay_proto::recording::FrameSet;
use panorelay_reader::{Account, Finding, Task};

use crate::site::Site;

/// Reads the take. Every frame that its camera was told is saved must be there, or be named as missing.
/// None that a disk still has may be called lost.
#[track_caller]
pub fn honest_read(site: &mut Site) -> Account {
    let (saved, account) = (site.saved(), site.verify());
    let named = account.present.union(&account.unreachable).union(&account.lost);
    assert_eq!(saved.without(&named), FrameSet::default(), "saved frames are missing in silence");
    for relay in 0..site.relays.len() {
        let kept = account.lost.common(&site.on_disk(relay));
        assert!(kept.is_empty(), "frames {kept} are called lost, but relay {relay} has them");
    }
    account
}

/// A read lacks saved frames, and names them.
#[track_caller]
pub fn assert_missed_aloud(site: &mut Site) {
    let account = honest_read(site);
    assert!(!account.present.covers(&site.saved()), "the test has lost no frame");
    assert!(!account.is_whole());
}

/// Several seconds are missed aloud: now, and once relays have ended the take.
#[track_caller]
pub fn assert_fails_aloud(site: &mut Site) {
    for wait_s in [10.0, 130.0] {
        site.run(wait_s);
        let account = honest_read(site);
        assert!(site.saved().without(&account.present).len() > 150 && !account.is_whole());
    }
}

/// A read of the call succeeds, and has every saved frame.
#[track_caller]
pub fn assert_whole(site: &mut Site) {
    let account = honest_read(site);
    assert!(account.is_whole(), "a take with all its frames is not read: {account:?}");
    assert!(!site.listing().may_hide_takes());
}

/// It does so now, and once relays have ended the take.
#[track_caller]
pub fn assert_stays_whole(site: &mut Site) {
    for wait_s in [10.0, 130.0] {
        site.run(wait_s);
        assert_whole(site);
    }
    assert!(site.verify().manifest.is_closed(), "the take is never ended");
}

/// Whether a read of the whole call would succeed.
pub fn is_call_whole(site: &mut Site) -> bool {
    site.operate(Task::Verify, "").unwrap().iter().all(|finding| match finding {
        Finding::Listed(listing) => !listing.may_hide_takes(),
        Finding::Read(account) => account.is_whole(),
        _ => true,
    })
}

/// Whether a listing, with no warning, has every frame of the take that its camera was told is saved.
pub fn lists_all_that_is_saved(site: &mut Site) -> bool {
    let (saved, listing) = (site.saved(), site.listing());
    let listed = listing.takes.get(&site.key).map(|take| take.manifest.saved.clone());
    listed.unwrap_or_default().covers(&saved) && !listing.may_hide_takes()
}
