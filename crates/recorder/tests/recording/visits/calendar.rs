//! The site of the tests of visits.

use panorelay_client::camera::{FrameInfo, SpoolEvent, SpoolRequest, SpooledTake, TakeState};
use panorelay_proto::recording::{
    CameraId, LevelRun, Manifest, RecordedFrame, Roots, recorded_tracks,
};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Header, Level, Unit};

use super::*;
use crate::site::{take, unit};

/// A site whose wall clocks can leap ahead together.
pub struct Calendar {
    pub site: Site,
    pub leapt_ms: u64,
    pub ends_ms: Vec<u64>,
}

impl Calendar {
    pub fn new(mut site: Site) -> Self {
        site.kill_camera();
        let mut calendar = Self { site, leapt_ms: 1_800_000_000_000, ends_ms: Vec::new() };
        calendar.site.key.call = "site".parse().unwrap();
        calendar.leap(0);
        calendar
    }

    pub fn now_ms(&self) -> u64 {
        self.leapt_ms + self.site.now.0 as u64 / 1000
    }

    /// Lets time pass at once, and sets every clock right.
    pub fn leap(&mut self, ms: u64) {
        self.leapt_ms += ms;
        let now_ms = self.now_ms();
        (0..self.site.relays.len()).for_each(|relay| self.site.set_wall_clock(relay, now_ms));
    }

    pub fn begin(&mut self, clock_error_ms: i64) -> u64 {
        let number = self.now_ms().saturating_add_signed(clock_error_ms);
        self.site.begin_take(TakeId(number), &[0, 1]);
        number
    }

    /// Uploads a take of one second from a visit of another cluster, as an import does.
    pub fn import(&mut self, number: u64, source_visit: &str) {
        self.try_import(number, source_visit, None);
        assert_eq!(self.site.saved(), (0..FPS as u32).into());
        self.site.kill_camera();
    }

    /// Gives that three seconds. The visit may have a `next` take.
    pub fn try_import(&mut self, number: u64, source_visit: &str, next: Option<u64>) {
        let (take, end) = (Take { id: TakeId(number), ..take() }, FPS as u32);
        let whole = |frame| {
            let header = |track| Header { take: take.id, ..unit(track, frame).header };
            let tracks = recorded_tracks(&take, Some(Level::Top));
            RecordedFrame {
                frame,
                units: tracks.map(|it| Unit::hollow(header(it)).into()).collect(),
            }
        };
        let (run, mut roots) = (LevelRun { start: 0, level: Some(Level::Top) }, Roots::default());
        let frames = (0..end).map(whole).map(|it| FrameInfo::of(&it, run, roots.add(&it, run)));
        let manifest = Manifest {
            camera: Some(CameraId::of(Some(self.site.secret), "")),
            is_upload: true,
            stream: Some(StreamId::new(&number.to_be_bytes())),
            source_visit: Some(StreamId::new(source_visit.as_bytes())),
            next_upload: next.map(TakeId),
            began_ms: Some(number),
            span_ms: Some(1000),
            ..Manifest::new(self.site.key.call.clone(), take.clone())
        };
        self.site.key = manifest.key();
        let (ticket, cluster, unconfirmed, unconfirmed_by_level, filming) = Default::default();
        let state = TakeState {
            manifest,
            secret: self.site.secret,
            ticket,
            cluster,
            end,
            unsaved: (0..end).into(),
            unconfirmed,
            unconfirmed_by_level,
            filming,
        };
        self.site.resume_camera(SpooledTake { state, frames: frames.collect() });
        for _ in 0..60 {
            self.site.run(0.05);
            let now = self.site.now;
            for (_, request) in Vec::from_iter(self.site.uploader().spool_requests(now)) {
                if let SpoolRequest::Read(frame) = request {
                    self.site.uploader().on_spool(now, SpoolEvent::Read(whole(frame)));
                }
            }
        }
    }

    /// Stores the call's record, as the API does.
    pub fn store_call(&mut self) {
        let call = format!(r#"{{"ends_ms":{:?}}}"#, self.ends_ms);
        self.site.store.transact(&[Op::Put("calls/site".into(), call.into())]).unwrap();
    }

    /// The visits, for a caller whose clock is as far ahead as can be.
    pub fn visits(&mut self) -> Vec<Visit> {
        let findings = self.site.operate_with(Task::List, |it| Request { needs_date: true, ..it });
        let Finding::Listed(listing) = findings.unwrap().remove(0) else { panic!("no listing") };
        let mut visits = listing.visits(u64::MAX, &|_| Default::default());
        listing.expect_input(&mut visits);
        visits.retain(|it| !it.parts.is_empty());
        visits
    }

    pub fn erase(&mut self, (TakeName { take, camera }, extent): (TakeName, Extent)) -> bool {
        let only = |it| Request { take: Some(take), camera, extent: Some(extent), ..it };
        self.site.operate_with(Task::Delete, only).is_ok()
    }

    /// Deletes a visit as the API does.
    pub fn delete(&mut self, visit: &Visit) -> Result<(), AdminError> {
        let requests = visit.deletion(&self.site.request_through(0, Task::Delete));
        requests
            .into_iter()
            .try_for_each(|it| self.site.operate_with(Task::Delete, |_| it).map(drop))
    }

    pub fn expire(&mut self, keep_ms: u64) {
        for visit in self.visits() {
            let deletions = visit.expiry(Duration::from_millis(keep_ms));
            assert!(deletions.into_iter().all(|it| self.erase(it)));
        }
    }

    /// The store is lost, and rebuilt from the disks.
    pub fn lose_catalog(&mut self) {
        self.site.lose_catalog();
        self.site.run(3.0);
        self.store_call();
        self.site.run(7.0);
    }

    /// A camera films, is cut off for so long that its take is sealed, and then comes back with unsaved frames.
    pub fn strand(&mut self, meanwhile: impl FnOnce(&mut Self)) {
        self.begin(0);
        self.site.run(2.0);
        self.site.uplink = false;
        self.site.run(2.0);
        let camera = self.site.take_camera_away();
        self.site.run(130.0);
        meanwhile(self);
        self.site.uplink = true;
        self.site.bring_camera_back(camera);
    }
}
