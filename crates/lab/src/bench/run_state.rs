//! What the threads of one load driver share: the run's clock, and who depends on which relay.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use panorelay_node::clock;
use panorelay_proto::units::{Time, TimeDelta};

use super::client::Actor;
use super::part::Part;
use crate::population::Population;
use crate::scenario::{Cluster, Target};

/// Plays viewers that are behind a gateway, on a thread of its own.
pub(super) type Program<'a> = Box<dyn FnOnce(&RunState) -> io::Result<Part> + Send + 'a>;

pub(super) struct RunState {
    /// This process's clock at the run's `Time(0)`.
    origin: TimeDelta,
    abandoned: AtomicBool,
    whereabouts: Mutex<Whereabouts>,
}

struct Whereabouts {
    /// Each call's homes.
    homes: Vec<[Option<usize>; 2]>,
    /// Each viewer's edge.
    edges: Vec<Option<usize>>,
}

impl RunState {
    /// The run begins when this process's clock reads `start`.
    pub fn new(population: &Population, start: Time) -> Self {
        let homes = vec![[None; 2]; population.calls.len()];
        let whereabouts = Whereabouts { homes, edges: vec![None; population.viewers.len()] };
        Self { origin: start - Time(0), abandoned: false.into(), whereabouts: whereabouts.into() }
    }

    /// The run's true time. It is negative before the start.
    pub fn now(&self) -> Time {
        clock::now() - self.origin
    }

    pub fn sleep_until(&self, time: Time) {
        clock::sleep_until(time + self.origin);
    }

    pub fn abandon(&self) {
        self.abandoned.store(true, Ordering::Relaxed);
    }

    pub fn is_abandoned(&self) -> bool {
        self.abandoned.load(Ordering::Relaxed)
    }

    /// A camera has new homes, or a viewer a new edge.
    pub fn note_move(&self, actor: &Actor, relays: [Option<usize>; 2]) {
        match actor {
            Actor::Camera(camera) => self.whereabouts().homes[camera.log.call] = relays,
            Actor::Viewer(viewer) => self.note_edge(viewer.log.viewer(), relays[0]),
        }
    }

    pub fn note_edge(&self, viewer: usize, edge: Option<usize>) {
        self.whereabouts().edges[viewer] = edge;
    }

    /// How many of this driver's viewers have an edge.
    pub fn watching(&self) -> usize {
        self.whereabouts().edges.iter().flatten().count()
    }

    /// The relay that a target names at this moment.
    pub fn aim(&self, target: Target, cluster: &Cluster) -> Vec<usize> {
        let Whereabouts { homes, edges } = &*self.whereabouts();
        target.aim(cluster, |call, rank| homes[call][rank], edges.iter().flatten().copied())
    }

    fn whereabouts(&self) -> MutexGuard<'_, Whereabouts> {
        self.whereabouts.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
