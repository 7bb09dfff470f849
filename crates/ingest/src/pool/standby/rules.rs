//! When a front asks which peer to stand by, and when it gives up a tiler for that, which is silent or cut off
//! from its relays. It is handed the time.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use super::super::wire::TIMEOUT;
use crate::peers::Peer;

/// How long a peer that has declined or failed is not asked again, and how long the next one waits.
const PASS_OVER: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_millis(500);
/// How long a false alarm keeps a front more patient.
const WARY: Duration = Duration::from_secs(120);
/// How often a standby is asked whether it reaches a relay, while its tiler reaches none.
const PROBE_EVERY: Duration = Duration::from_secs(2);
/// How long that tiler then has to reach one too, since all relays may just have come back.
const GRACE: Duration = Duration::from_secs(1);

/// How long a tiler may give no frame, while its standby decodes as much of the stream.
const STUCK_AFTER: Duration = Duration::from_secs(3);

/// What a front has lately heard on a link.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pulse {
    /// How many words have come, and for how long the front has since listened in vain.
    pub words: u64,
    pub silence: Duration,
    /// Whether the tiler's call is to have a standby. The tiler then speaks at every beat.
    pub wants_standby: bool,
    /// Whether it is a standby that has caught up with the camera.
    pub is_warm: bool,
    /// Whether no relay answers its call.
    pub is_cut_off: bool,
    /// The time in the stream up to which it has decoded.
    pub decoded_s: Option<f64>,
}

/// The rules for one stream.
pub struct Rules {
    least_patience: Duration,
    /// When a tiler that was given up last turned out to be alive, and the patience from then on.
    wary: Option<(Instant, Duration)>,
    passed_over: Vec<(SocketAddr, Instant)>,
    asked_at: Option<Instant>,
    /// When the standby was last asked to try the relays, and when it reached one that its tiler does not.
    probed_at: Option<Instant>,
    reached_at: Option<Instant>,
    /// When a tiler was last given up for that, and the grace from then on.
    stranded: Option<(Instant, Duration)>,
    /// Since when no relay has answered the tiler.
    cut_off_at: Option<Instant>,
    /// Since when the tiler has stood behind its standby, and at which time of the stream.
    stuck: Option<(Instant, f64)>,
}

impl Rules {
    /// A tiler is given up after so long a silence, unless there have been false alarms.
    pub fn new(least_patience: Duration) -> Self {
        let (wary, passed_over, asked_at, probed_at, reached_at, stranded) = Default::default();
        Self {
            least_patience,
            wary,
            passed_over,
            asked_at,
            probed_at,
            reached_at,
            stranded,
            cut_off_at: None,
            stuck: None,
        }
    }

    /// Whether the `live` tiler is to have a standby. One that reaches no relay has, once `patience` is up.
    pub fn needs_standby(&mut self, now: Instant, live: Pulse, patience: Duration) -> bool {
        self.cut_off_at = live.is_cut_off.then(|| self.cut_off_at.unwrap_or(now));
        live.wants_standby || self.cut_off_at.is_some_and(|at| now - at >= patience)
    }

    /// Whether the `live` tiler talks and gives no frames, while its standby decodes the stream.
    pub fn is_stuck(&mut self, now: Instant, live: Pulse, standby: Option<Pulse>) -> bool {
        let ahead_s =
            standby.filter(|it| it.is_warm && !live.is_cut_off).and_then(|it| it.decoded_s);
        let Some((own_s, ahead_s)) = live.decoded_s.zip(ahead_s).filter(|it| it.0 < it.1) else {
            self.stuck = None;
            return false;
        };
        let since = self.stuck.filter(|it| it.1 == own_s).map_or(now, |it| it.0);
        self.stuck = Some((since, own_s));
        now - since >= STUCK_AFTER && ahead_s - own_s >= STUCK_AFTER.as_secs_f64()
    }

    /// The peer to ask now: the roomiest but the `live` tiler that has not lately declined or failed.
    pub fn choose(&mut self, now: Instant, peers: Vec<Peer>, live: SocketAddr) -> Option<Peer> {
        if self.asked_at.is_some_and(|at| now - at < ASK_EVERY) {
            return None;
        }
        self.asked_at = Some(now);
        self.passed_over.retain(|(_, at)| now - *at < PASS_OVER);
        let is_open = |peer: &Peer| {
            let is_passed_over = self.passed_over.iter().any(|it| it.0 == peer.address);
            peer.free_cores > 0.0 && peer.address != live && !is_passed_over
        };
        peers.into_iter().filter(is_open).max_by(|a, b| a.free_cores.total_cmp(&b.free_cores))
    }

    /// Notes that a peer has declined or failed.
    pub fn pass_over(&mut self, now: Instant, peer: SocketAddr) {
        self.passed_over.push((peer, now));
    }

    /// Whether the `live` tiler is to be given up. If the standby is silent too, the fault may be the front's own.
    pub fn is_overdue(&self, now: Instant, live: Pulse, standby: Pulse) -> bool {
        let patience = self.patience(now);
        let is_ready = standby.is_warm && standby.silence < self.least_patience / 2;
        is_ready && live.wants_standby && live.silence >= patience
    }

    /// Whether to ask the standby now if it reaches a relay, given that its tiler reaches none.
    pub fn should_probe(&mut self, now: Instant) -> bool {
        let is_due =
            self.reached_at.is_none() && self.probed_at.is_none_or(|at| now - at >= PROBE_EVERY);
        self.probed_at = is_due.then_some(now).or(self.probed_at);
        is_due
    }

    /// Notes that it does.
    pub fn note_reach(&mut self, now: Instant) {
        self.reached_at = Some(now);
    }

    /// Notes that the tiler reaches a relay, or that no standby is ready.
    pub fn forget_reach(&mut self) {
        self.reached_at = None;
    }

    /// Whether that tiler is to be given up now. The next gets twice as long, since relays may fail every tiler.
    pub fn gives_up_stranded(&mut self, now: Instant) -> bool {
        let grace =
            self.stranded.filter(|(at, grace)| now - *at < WARY + *grace).map_or(GRACE, |it| it.1);
        let is_overdue = self.reached_at.take_if(|at| now - *at >= grace).is_some();
        self.stranded = is_overdue.then_some((now, 2 * grace)).or(self.stranded);
        is_overdue
    }

    /// Notes that a tiler which was given up has spoken again within the usual timeout. Each takeover costs a
    /// take, and on overloaded machines they would otherwise follow each other without end.
    pub fn note_false_alarm(&mut self, now: Instant) {
        self.wary = Some((now, (2 * self.patience(now)).min(TIMEOUT)));
    }

    fn patience(&self, now: Instant) -> Duration {
        self.wary.filter(|(at, _)| now - *at < WARY).map_or(self.least_patience, |it| it.1)
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::super::super::wire::BEAT;
    use super::*;

    const PATIENCE: Duration = Duration::from_millis(150);
    const WARM: Pulse = Pulse {
        words: 1,
        silence: Duration::ZERO,
        wants_standby: true,
        is_warm: true,
        is_cut_off: false,
        decoded_s: None,
    };

    /// Lets a tiler be silent for so long. Returns after how long it is given up, if it is.
    fn be_silent(
        rules: &Rules,
        now: Instant,
        length: Duration,
        standby: Pulse,
    ) -> Option<Duration> {
        let mut silences = (1..).map(|beats| BEAT * beats).take_while(|it| *it <= length);
        silences.find(|&silence| rules.is_overdue(now, Pulse { silence, ..WARM }, standby))
    }

    #[test]
    fn a_tiler_is_given_up_at_once_but_only_for_a_standby_that_is_warm_and_heard() {
        let (rules, now) = (Rules::new(PATIENCE), Instant::now());
        assert_eq!(be_silent(&rules, now, TIMEOUT, WARM), Some(PATIENCE));
        for standby in [Pulse { is_warm: false, ..WARM }, Pulse { silence: PATIENCE, ..WARM }] {
            assert_eq!(be_silent(&rules, now, TIMEOUT, standby), None);
        }
    }

    #[test]
    fn tilers_that_keep_stalling_cause_few_takeovers_and_are_forgiven() {
        for seed in 0..500 {
            let (mut random, mut now) = (Rng::with_seed(seed), Instant::now());
            let (mut rules, mut takeovers) = (Rules::new(PATIENCE), 0);
            let longest_ms = random.u64(100..1000);
            for _ in 0..100 {
                now += Duration::from_secs(1);
                let stall = Duration::from_millis(random.u64(..longest_ms));
                if be_silent(&rules, now, stall, WARM).is_some() {
                    takeovers += 1;
                    rules.note_false_alarm(now);
                }
            }
            assert!(takeovers <= 3, "seed {seed}: {takeovers}");
            assert_eq!(be_silent(&rules, now + WARY, TIMEOUT, WARM), Some(PATIENCE));
        }
    }

    /// Has every tiler be cut off for so many seconds. Returns how often a standby is asked, and when it takes over.
    fn be_cut_off(seconds: u32, standby_reaches: bool) -> (u32, Vec<Duration>) {
        let (mut rules, began, mut probes) = (Rules::new(PATIENCE), Instant::now(), 0);
        let takeovers = (0..seconds * 40).map(|beat| BEAT * beat).filter(|&after| {
            if rules.should_probe(began + after) {
                probes += 1;
                standby_reaches.then(|| rules.note_reach(began + after));
            }
            rules.gives_up_stranded(began + after)
        });
        let takeovers = takeovers.collect();
        (probes, takeovers)
    }

    #[test]
    fn a_tiler_without_relays_is_given_up_only_for_a_standby_that_has_one_and_ever_more_slowly() {
        assert_eq!(be_cut_off(60, false), (30, Vec::new()));
        let (_, takeovers) = be_cut_off(3600, true);
        assert!(takeovers[0] == GRACE && takeovers.len() <= 12, "{takeovers:?}");
    }

    #[test]
    fn any_willing_peer_is_found_and_none_is_pestered() {
        for seed in 0..500 {
            let (mut random, began) = (Rng::with_seed(seed), Instant::now());
            let peers = Vec::from_iter((0..random.u16(2..16)).map(|port| Peer {
                address: ([127, 0, 0, 1], port).into(),
                pin: String::new(),
                free_cores: 1.0 + random.f64(),
                calls: Vec::new(),
            }));
            let willing = peers[random.usize(1..peers.len())].address;
            let (mut rules, mut asked) = (Rules::new(PATIENCE), vec![peers[0].address]);
            let found = (0..400).map(|beat| began + BEAT * beat).any(|now| {
                let Some(peer) = rules.choose(now, peers.clone(), asked[0]) else { return false };
                assert!(!asked.contains(&peer.address), "seed {seed}");
                asked.push(peer.address);
                rules.pass_over(now, peer.address);
                peer.address == willing
            });
            assert!(found, "seed {seed}");
        }
    }

    #[test]
    fn a_tiler_is_stuck_only_if_it_gives_no_frame_while_its_standby_does() {
        let stuck_at = |live_s: fn(f64) -> f64, standby_s: fn(f64) -> f64| {
            let (start, mut rules) = (Instant::now(), Rules::new(PATIENCE));
            (0..60).find(|&second| {
                let pulse =
                    |of: fn(f64) -> f64| Pulse { decoded_s: Some(of(second as f64)), ..WARM };
                let now = start + Duration::from_secs(second);
                rules.is_stuck(now, pulse(live_s), Some(pulse(standby_s)))
            })
        };
        assert_eq!(stuck_at(|it| it.min(10.0), |it| it), Some(14));
        assert_eq!(stuck_at(|it| it / 2.0, |it| it), None, "it is only slow");
        assert_eq!(stuck_at(|it| it.min(10.0), |it| it.min(11.0)), None, "its camera is silent");
    }
}
