//! Keeps a standby for one stream, and promotes it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use panorelay_media::StreamLog;
use panorelay_node::clock;
use parking_lot::Mutex;
use tokio::sync::oneshot::{self, Receiver, error::TryRecvError};

use super::super::link::{self, Link};
use super::super::wire::{Live, Purpose};
use super::probe;
use super::rules::{Pulse, Rules};
use crate::key::Admission;
use crate::params::params;
use crate::peers::Peer;
use crate::registry::Registry;

enum Seat {
    Empty,
    Asking(Peer, Receiver<Link>),
    Taken(Peer, Link),
}

/// The standby of one stream. Dropping this lets it go.
pub struct Standby {
    registry: Arc<Registry>,
    log: Arc<StreamLog>,
    rules: Rules,
    seat: Seat,
    /// The last tiler that was given up for its silence, and how many words it had said.
    suspect: Option<(Arc<Mutex<Pulse>>, u64)>,
    /// The answer to whether the standby reaches a relay.
    probe: Option<Receiver<()>>,
}

impl Standby {
    pub fn new(registry: Arc<Registry>, log: Arc<StreamLog>) -> Self {
        let rules = Rules::new(clock::duration(params().standby_patience));
        Self { registry, log, rules, seat: Seat::Empty, suspect: None, probe: None }
    }

    /// Whether there is one that could take over at once.
    pub fn is_warm(&self) -> bool {
        self.pulse().is_some_and(|it| it.is_warm)
    }

    fn pulse(&self) -> Option<Pulse> {
        let Seat::Taken(_, link) = &self.seat else { return None };
        (!link.tiler.is_closed()).then(|| *link.pulse.lock())
    }

    /// Finds, replaces or lets go of the standby of a `live` tiler, and gives that up if it is silent, stuck or stranded.
    pub fn tend(&mut self, admission: &mut Admission, tiler: &Peer, live: &Link) {
        let (now, pulse) = (Instant::now(), *live.pulse.lock());
        if self.suspect.take_if(|(pulse, words)| pulse.lock().words > *words).is_some() {
            self.rules.note_false_alarm(now);
        }
        if !self.rules.needs_standby(now, pulse, clock::duration(params().stranded_patience)) {
            return self.dismiss();
        }
        let is_overdue = self.pulse().is_some_and(|it| self.rules.is_overdue(now, pulse, it));
        if is_overdue && !live.tiler.is_closed() {
            self.suspect = Some((live.pulse.clone(), pulse.words));
            return live.give_up();
        }
        if self.is_stranded(now, pulse) && !live.tiler.is_closed() {
            tracing::warn!(call = %admission.key.call, tiler = %tiler.address, "it reaches no relay, and its standby does");
            return live.hang_up();
        }
        if self.rules.is_stuck(now, pulse, self.pulse()) && !live.tiler.is_closed() {
            tracing::warn!(call = %admission.key.call, tiler = %tiler.address, "it gives no frames, and its standby does");
            return live.hang_up();
        }
        self.seat = match std::mem::replace(&mut self.seat, Seat::Empty) {
            Seat::Empty => self.ask(now, admission, tiler.address).unwrap_or(Seat::Empty),
            Seat::Asking(peer, mut answer) => match answer.try_recv() {
                Ok(link) => Seat::Taken(peer, link),
                Err(TryRecvError::Empty) => Seat::Asking(peer, answer),
                Err(TryRecvError::Closed) => self.pass_over(&peer),
            },
            Seat::Taken(peer, link) if link.tiler.is_closed() || peer.address == tiler.address => {
                link.give_up();
                self.pass_over(&peer)
            }
            taken => taken,
        };
    }

    /// Whether the `live` tiler has reached no relay for too long, while its standby does.
    fn is_stranded(&mut self, now: Instant, live: Pulse) -> bool {
        let standby = match &self.seat {
            Seat::Taken(peer, _) if live.is_cut_off && self.is_warm() => peer,
            _ => {
                self.probe = None;
                self.rules.forget_reach();
                return false;
            }
        };
        if self.probe.as_mut().is_some_and(|it| it.try_recv().is_ok()) {
            self.probe = None;
            self.rules.note_reach(now);
        }
        if self.rules.should_probe(now) {
            self.probe = Some(probe::ask(standby, &self.registry.config.keys));
        }
        self.rules.gives_up_stranded(now)
    }

    fn ask(&mut self, now: Instant, admission: &mut Admission, live: SocketAddr) -> Option<Seat> {
        let peer = self.rules.choose(now, self.registry.peers(), live)?;
        let config = &self.registry.config;
        let purpose = Purpose::Standby { key: admission.renew(&*config.keys, &config.terms)? };
        let (registry, loan) = (self.registry.clone(), self.log.lend_standby()?);
        let (asked, call) = (peer.clone(), admission.key.call.clone());
        let (sender, answer) = oneshot::channel();
        tokio::spawn(async move {
            if let Ok(link) = link::open(&registry, Some(&asked), &call, purpose, loan).await
                && let Err(unwanted) = sender.send(link)
            {
                unwanted.give_up();
            }
        });
        Some(Seat::Asking(peer, answer))
    }

    fn pass_over(&mut self, peer: &Peer) -> Seat {
        self.rules.pass_over(Instant::now(), peer.address);
        Seat::Empty
    }

    /// Makes it the live tiler in place of one that has `left`. It need not be known to be warm, since it has a head
    /// start on any other, and itself declines if it is far behind. Either way there is no standby then.
    pub fn promote(&mut self, left: &Peer, terms: &Live) -> Option<(Peer, Link)> {
        self.pass_over(left);
        let is_promoted = match &self.seat {
            Seat::Taken(_, link) => !link.tiler.is_closed() && link.promote(terms),
            _ => false,
        };
        if !is_promoted {
            self.dismiss();
        }
        match std::mem::replace(&mut self.seat, Seat::Empty) {
            Seat::Taken(peer, link) => Some((peer, link)),
            _ => None,
        }
    }

    /// Lets it go.
    pub fn dismiss(&mut self) {
        match std::mem::replace(&mut self.seat, Seat::Empty) {
            Seat::Empty => {}
            Seat::Asking(_, mut answer) => {
                answer.close();
                answer.try_recv().iter().for_each(Link::give_up);
            }
            Seat::Taken(_, link) => link.give_up(),
        }
    }
}

impl Drop for Standby {
    fn drop(&mut self) {
        self.dismiss();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use panorelay_media::Container;

    use super::*;
    use crate::testing;

    #[tokio::test]
    async fn a_tiler_that_talks_and_gives_no_frames_is_given_up_for_its_standby() {
        let (registry, key) = testing::registry();
        let new_log = || StreamLog::in_memory(Default::default());
        let [(live, _camera), (spare, _other)] = [1.0, 5.0].map(|time_s| {
            let (log, (bytes, camera)) = (new_log(), std::io::pipe().unwrap());
            log.accept(Container::Flv, bytes, || None);
            let warm = Pulse { wants_standby: true, is_warm: true, ..Pulse::default() };
            let pulse = Pulse { decoded_s: Some(time_s), ..warm };
            (Link::with_pulse(log.lend_live().unwrap(), pulse), camera)
        });
        let peer = |port| Peer {
            address: ([127, 0, 0, 1], port).into(),
            pin: String::new(),
            free_cores: 1.0,
            calls: Default::default(),
        };
        let mut admission = registry.check_key(&key).unwrap();
        let mut standby = Standby::new(registry, new_log());
        standby.seat = Seat::Taken(peer(2), spare);
        let is_given_up = [0, 3].map(|wait_s| {
            std::thread::sleep(Duration::from_secs(wait_s));
            standby.tend(&mut admission, &peer(1), &live);
            live.tiler.is_closed()
        });
        assert_eq!(is_given_up, [false, true]);
    }
}
