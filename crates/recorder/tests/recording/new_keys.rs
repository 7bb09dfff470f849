//! Receipts that a former key of the cluster has sealed.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use panorelay_proto::access::{Authority, Right, Secret};
use panorelay_proto::call::CallName;
use panorelay_proto::wall_clock::WallTime;

use crate::site::Site;

#[derive(Default)]
struct Key(AtomicU8);

impl Authority for Key {
    fn check(&self, _: &str, _: &CallName, _: Right) -> Result<(), String> {
        Ok(())
    }
    fn peer_token(&self) -> String {
        String::new()
    }
    fn secrets(&self) -> Vec<Secret> {
        vec![[self.0.load(Ordering::Relaxed); 32]]
    }
    fn now(&self) -> WallTime {
        WallTime::default()
    }
}

#[test]
fn a_camera_whose_receipts_have_lapsed_hears_what_the_catalog_has() {
    let key = Arc::new(Key::default());
    let mut site = Site::guarded(5, key.clone());
    site.run(1.0);
    site.catalog_down = true;
    site.run(1.0);
    site.end_take();
    site.run(2.0);
    let all = (0..site.frames).into();
    assert_ne!(site.saved(), all);
    site.without_camera(|site| {
        site.catalog_down = false;
        site.run(20.0);
        key.0.store(1, Ordering::Relaxed);
    });
    site.set_homes(&[3, 4]);
    site.run(10.0);
    assert_eq!(site.saved(), all);
    assert!(site.uploader().is_done() && site.verify().is_whole());
}
