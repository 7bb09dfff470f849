//! Random trials in which relays die, disks fail reads or hang, and a reader stands on either side of
//! a cut. No disk loses anything, so a read may fail, but never lack a saved frame in silence.

use fastrand::Rng;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::{FrameSet, Key};
use panorelay_reader::{Finding, Task};
use panorelay_recorder::Redundancy;

use crate::site::{CAMERA, OPERATOR, Site};

const SEEDS: u64 = 60;
const STEPS: usize = 30;

struct Trial {
    site: Site,
    rng: Rng,
    /// Whether the relays that are apart are cut off from the catalog too.
    cuts_catalog: bool,
    /// The earlier calls, and what their cameras counted as saved.
    earlier: Vec<(CallName, FrameSet)>,
    /// All that has been done, for the message of a failure.
    story: String,
}

impl Trial {
    fn new(relays: usize, seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let kind = rng.usize(..3);
        let mut site = [Site::new, Site::with_two_copies, Site::with_archive][kind](relays);
        site.held_up = Some(Vec::new());
        let cuts_catalog = rng.bool();
        let story = format!("{relays} relays, seed {seed}, kind {kind}, {cuts_catalog}");
        Self { site, rng, cuts_catalog, earlier: Vec::new(), story }
    }

    fn calls(&self) -> Vec<(CallName, FrameSet)> {
        let present = (self.site.key.call.clone(), self.site.saved());
        self.earlier.iter().cloned().chain([present]).collect()
    }

    /// Two relays, running and within the camera's reach if there are such.
    fn homes(&mut self) -> [usize; 2] {
        let Site { relays, apart, .. } = &self.site;
        let mut all = Vec::from_iter(0..relays.len());
        self.rng.shuffle(&mut all);
        let is_cut_off = |relay| apart.contains(&relay) != apart.contains(&CAMERA);
        all.sort_by_key(|&relay| relays[relay].recorder.is_none() || is_cut_off(relay));
        [all[0], all[1]]
    }

    fn disturb(&mut self) {
        let (relay, homes) = (self.rng.usize(..self.site.relays.len()), self.homes());
        let (site, rng) = (&mut self.site, &mut self.rng);
        let done = match rng.usize(..12) {
            0 | 1 => {
                let parties = (0..site.relays.len()).chain([CAMERA, OPERATOR]);
                site.apart = parties.filter(|_| rng.bool()).collect();
                format!("cut {:?}", site.apart)
            }
            2 => {
                site.apart.clear();
                "heal".into()
            }
            3 => {
                site.kill(relay);
                format!("kill {relay}")
            }
            4 | 5 => {
                (site.relays[relay].disk.failing, site.relays[relay].disk_stuck) = (false, false);
                site.start(relay);
                format!("start {relay}")
            }
            6 => {
                site.relays[relay].disk.failing ^= true;
                format!("reads of {relay} fail: {}", site.relays[relay].disk.failing)
            }
            7 => {
                site.relays[relay].disk_stuck ^= true;
                format!("disk of {relay} hangs: {}", site.relays[relay].disk_stuck)
            }
            8 | 9 => {
                site.set_homes(&homes);
                format!("homes {homes:?}")
            }
            10 => {
                site.end_take();
                "end".into()
            }
            _ => {
                self.earlier.push((site.key.call.clone(), site.saved()));
                site.outputs.clear();
                site.begin_call(format!("call-{}", self.earlier.len()).parse().unwrap(), &homes);
                format!("begin {} on {homes:?}", site.key.call)
            }
        };
        let seconds = [0.05, 0.3, 1.0, 2.0, 6.0][rng.usize(..5)];
        self.story += &format!("\n{:.2} s: {done}", site.now.0 as f64 / 1e6);
        for (relay, it) in site.relays.iter_mut().enumerate() {
            it.catalog_down = self.cuts_catalog && site.apart.contains(&relay);
        }
        site.run(seconds);
    }

    /// Returns whether the read gave all that had been saved.
    fn read(&mut self, (call, saved): (CallName, FrameSet)) -> bool {
        self.story += &format!("\n{:.2} s: read {call}, {saved}", self.site.now.0 as f64 / 1e6);
        let Ok(findings) = self.site.operate_on(call, Task::Fetch, "") else { return false };
        let story = &self.story;
        match findings.last().unwrap() {
            Finding::Read(account) => {
                let is_all = saved.without(&account.present).is_empty();
                assert!(is_all || !account.is_whole(), "{story}\nmissed in silence: {account:?}");
                assert!(account.lost.is_empty(), "{story}\ncalled lost: {account:?}");
                is_all
            }
            Finding::Listed(listing) => {
                assert!(saved.is_empty() || listing.may_hide_takes(), "{story}\n{listing:?}");
                saved.is_empty()
            }
            other => panic!("{story}\n{other:?}"),
        }
    }

    fn assert_replicated(&self, (call, saved): &(CallName, FrameSet)) {
        let Site { relays, archive, redundancy, key, .. } = &self.site;
        let key = Key { call: call.clone(), ..key.clone() };
        let wanted = relays.len().min(if *redundancy == Redundancy::Two { 2 } else { 3 });
        for frame in saved.without(&archive.frames(&key)).iter() {
            let copies = relays.iter().filter(|it| it.disk.frame(&key, frame).is_some()).count();
            assert!(
                copies >= wanted,
                "{}\nframe {frame} of {call} has {copies} copies",
                self.story
            );
        }
    }

    fn run(mut self) {
        for _ in 0..STEPS {
            self.disturb();
            if self.rng.usize(..3) == 0 {
                let call = self.rng.choice(self.calls()).unwrap();
                self.read(call);
            }
        }
        self.site.kill_camera();
        self.site.apart.clear();
        for relay in 0..self.site.relays.len() {
            let it = &mut self.site.relays[relay];
            (it.disk.failing, it.disk_stuck, it.catalog_down) = (false, false, false);
            if it.recorder.is_none() {
                self.site.start(relay);
            }
        }
        self.site.run(10.0);
        for call in self.calls() {
            self.assert_replicated(&call);
            assert!(self.read(call), "{}\nit is not all there in the end", self.story);
        }
    }
}

fn trials(relays: usize) {
    (0..SEEDS).for_each(|seed| Trial::new(relays, seed).run());
}

#[test]
fn no_read_of_two_relays_is_wrong() {
    trials(2);
}

#[test]
fn no_read_of_three_relays_is_wrong() {
    trials(3);
}

#[test]
fn no_read_of_five_relays_is_wrong() {
    trials(5);
}
