//! Seeded trials of an ingest's calls, while cameras flap and move, calls fail, are ended and replaced, and the
//! ingest drains.
//!
//! Each connection that was admitted and has brought anything is played or handed back, once and in order. Only a
//! call's newest connection is open, no more cores are given out than there are, and a drain ends. Standbys give way
//! to calls.

use std::collections::BTreeSet;
use std::sync::Weak;

use fastrand::Rng;
use panorelay_node::keys::Keys;
use panorelay_proto::access::Authority;

use panorelay_media::Size;

use super::*;
use panorelay_media::Optics;

use crate::connection::{Fit, Offer};
use crate::key::{Admission, StreamKey};

const TRIALS: u64 = 500;
const TILING: Tiling = Tiling {
    cores: 4.0,
    max_width: 3840,
    keep_size: true,
    optics: Optics { fisheye_fov_deg: None, is_equirectangular: false },
};

struct Trial<'a> {
    random: Rng,
    now: Now,
    calls: Calls<usize>,
    admissions: &'a [Admission],
    /// Each admitted connection's call and closer, by its number.
    admitted: Vec<(CallName, Closer)>,
    played: BTreeSet<usize>,
    handed_back: BTreeSet<usize>,
    /// The calls that have threads, each with the connection that it is playing.
    threads: BTreeMap<CallName, Option<usize>>,
    /// The standbys' links and needs, oldest first, and how many have had to give way.
    standbys: Vec<(Closer, Need)>,
    displaced: u64,
}

impl Trial<'_> {
    fn step(&mut self, may_connect: bool) {
        let admission = self.random.choice(self.admissions).unwrap().clone();
        let call = admission.key.call.clone();
        match self.random.u8(..100) {
            0..25 if may_connect => self.connect(admission),
            25..27 if may_connect => (0..20).for_each(|_| self.connect(admission.clone())),
            27..30 => {
                let waiting = self.calls.end(&call).map(|(_, waiting)| waiting);
                self.hand_back(waiting.unwrap_or_default());
            }
            30..33 => _ = self.calls.make_way(&call),
            33..38 => {
                let (address, free_cores) = (([127, 0, 0, 1], 1).into(), self.random.f64() * 8.0);
                self.calls.set_peers(vec![Peer {
                    address,
                    pin: String::new(),
                    free_cores,
                    calls: Vec::new(),
                }]);
            }
            38..55 => self.send(),
            _ => self.work(&call),
        }
        if self.now.wall_ms.is_multiple_of(7) {
            self.offer_standby(&call);
        }
        self.review_standbys(&call);
        self.now =
            Now { at: self.now.at + Duration::from_millis(100), wall_ms: self.now.wall_ms + 100 };
        self.check();
    }

    fn connect(&mut self, admission: Admission) {
        let (call, closer) = (admission.key.call.clone(), Closer::new(Weak::new()));
        let moved_ms = self.random.bool().then(|| self.now.wall_ms - self.random.u64(..1000));
        moved_ms.inspect(|_| closer.allow_moving());
        let offer = Offer { moved_ms, ..Fit::Any.into() };
        let connection = Connection::new(admission, offer, self.admitted.len(), closer.clone());
        match self.calls.join(self.now, connection, self.random.u8(..10) == 0) {
            Ok(Joined::New) => assert!(self.threads.insert(call.clone(), None).is_none()),
            Ok(Joined::Running(excess)) => {
                assert!(self.threads.contains_key(&call), "nothing will play it");
                self.hand_back(excess);
            }
            Err(_) => return,
        }
        assert!(!self.calls.is_handing_over, "a camera is admitted after the last");
        self.admitted.push((call, closer));
    }

    fn offer_standby(&mut self, call: &CallName) {
        let mut random = self.random.clone();
        let width = random.choice([768, 1280, 1920]).unwrap();
        let incoming = Incoming { size: Size { width, height: width / 2 }, fps: 30.0 };
        let need = Need { incoming, is_converted: random.bool(), max_width: TILING.max_width };
        let (link, free_cores) = (Closer::new(Weak::new()), self.calls.status.free_cores());
        if self.calls.stand_by(call, &link, need, false).is_some() {
            self.standbys.push((link, need));
        }
        assert_eq!(self.calls.status.free_cores(), free_cores, "a standby keeps a call out");
    }

    /// Has each standby decode a frame.
    fn review_standbys(&mut self, call: &CallName) {
        let before = self.standbys.len();
        self.standbys.retain(|(link, need)| self.calls.stand_by(call, link, *need, true).is_some());
        self.displaced += (before - self.standbys.len()) as u64;
        let status = self.calls.describe();
        assert_eq!(status.standbys.len(), self.standbys.len());
        assert!(status.standbys.iter().map(|it| it.cores).sum::<f64>() <= status.free_cores());
    }

    /// Has an open connection bring some bytes.
    fn send(&mut self) {
        let open = Vec::from_iter(self.admitted.iter().filter(|(_, it)| !it.is_closed()));
        if let Some((_, closer)) = self.random.choice(open) {
            closer.note_written(self.random.choice([1, 1 << 20, 100 << 20]).unwrap());
        }
    }

    fn hand_back(&mut self, connections: Vec<Connection<usize>>) {
        for Connection { content, closer, .. } in connections {
            assert!(closer.is_closed(), "its camera goes on sending to nobody");
            assert!(!self.played.contains(&content) && self.handed_back.insert(content));
        }
    }

    /// Has a call's thread take its next step.
    fn work(&mut self, call: &CallName) {
        let Some(&playing) = self.threads.get(call) else { return };
        let stop = self.calls.running[call].stop;
        if let Some(number) = playing {
            let closer = &self.admitted[number].1;
            stop.and_then(Stop::farewell).inspect(|why| closer.close(why));
            if closer.is_closed() || self.random.u8(..8) == 0 {
                closer.close("the stream has ended");
                self.calls.status_of(call).state = CallState::Reconnecting;
                self.threads.insert(call.clone(), None);
            }
        } else if let Some(Connection { content, closer, .. }) = self.calls.next_connection(call) {
            let later = self.played.range(content..).find(|&&it| self.admitted[it].0 == *call);
            assert_eq!(later, None, "it is played out of order");
            assert!(!self.handed_back.contains(&content) && self.played.insert(content));
            let width = self.random.choice([768, 1920, 3840]).unwrap();
            let size = Size { width, height: width / 2 };
            match self.calls.reserve(
                call,
                Incoming { size, fps: 30.0 },
                TILING.max_width,
                self.random.bool(),
                self.random.bool(),
            ) {
                Ok(_) => self.calls.status_of(call).state = CallState::Live,
                Err(why) => closer.close(&why),
            }
            self.threads.insert(call.clone(), Some(content));
        } else if (stop.is_some() || self.random.u8(..5) == 0) && self.calls.retire(self.now, call)
        {
            self.threads.remove(call);
        }
    }

    fn check(&self) {
        assert!(self.calls.status.busy_cores() <= TILING.cores + 1e-9);
        let waiting = self.calls.running.values().flat_map(|it| &it.pending).map(|it| it.content);
        let waiting = BTreeSet::from_iter(waiting);
        let mut open = BTreeSet::new();
        for (number, (call, closer)) in self.admitted.iter().enumerate() {
            let places = [&waiting, &self.played, &self.handed_back].map(|it| it.contains(&number));
            assert!(
                places.contains(&true) || closer.written_bytes() == 0,
                "connection {number} is lost"
            );
            assert!(closer.is_closed() || (open.insert(call) && self.threads.contains_key(call)));
        }
        assert!(self.calls.running.values().all(|it| it.pending.len() <= MAX_PENDING));
    }
}

#[test]
fn every_connection_is_played_or_handed_back_and_a_drain_ends() {
    let keys = Keys::parse(&Keys::generate()).unwrap();
    let admit = |call: &str| {
        let expiry = Duration::from_secs(keys.now().secs() + 3600);
        let key = StreamKey::new(call.parse().unwrap(), true, expiry).sign(&keys);
        Admission::new(&key, &keys, &|_| Default::default()).unwrap()
    };
    let admissions = ["hall", "site", "yard"].map(admit);
    let (mut played, mut handed_back, mut displaced) = (0, 0, 0);
    for seed in 0..TRIALS {
        println!("seed {seed}");
        let mut trial = Trial {
            random: Rng::with_seed(seed),
            now: Now { at: Instant::now(), wall_ms: 1 << 40 },
            calls: Calls::new(TILING),
            admissions: &admissions,
            admitted: Vec::new(),
            played: BTreeSet::new(),
            handed_back: BTreeSet::new(),
            threads: BTreeMap::new(),
            standbys: Vec::new(),
            displaced: 0,
        };
        (0..200).for_each(|_| trial.step(true));
        trial.calls.status.draining = true;
        (0..50).for_each(|_| trial.step(true));
        trial.calls.hand_over();
        for step in 0.. {
            assert!(step < 2000, "the drain never ends");
            if trial.calls.is_idle() {
                break;
            }
            trial.step(step < 20);
        }
        assert!(trial.threads.is_empty() && trial.calls.status.busy_cores() == 0.0);
        displaced += trial.displaced;
        played += trial.played.len() as u64;
        handed_back += trial.handed_back.len() as u64;
    }
    assert!(played > TRIALS && handed_back > TRIALS, "{played} {handed_back}");
    assert!(displaced > TRIALS, "{displaced}");
}
