//! The cheapest course for each tile in turn, given those of the others.
//!
//! That is block coordinate descent, and each step is the Viterbi algorithm. It can stop short of the
//! best plan, as when one tile has taken the time that two should share. A start from nothing, which
//! raises all tiles level by level, mostly finds that one.

use glam::{Vec4, Vec4Swizzles};

use super::capacity::Capacity;
use super::choices::{Choices, Grades, TOP};
use super::slots::{SLOTS, Series};
use super::weights::{LEAST_ERROR, Weights, ln};
use crate::feed::plan::prices::params;

const LANES: Vec4 = Vec4::new(0.0, 1.0, 2.0, 3.0);
/// A course is kept unless another saves this much.
const LEAST_SAVING: f32 = 1e-3;
/// What a slot at a grade that a tile may not have costs.
const FORBIDDEN: f32 = 1e3;
/// Each sweep with a softened cost of lateness has this share of the next one's.
const SOFTENING: f32 = 0.05;

/// What courses add up to in each slot: their load, and the mean errors of the viewport and the focus.
#[derive(Clone, Copy)]
struct Sums {
    loads: Series,
    errors: [Series; 2],
}

impl Sums {
    /// One tile's part.
    fn of(tile: &Choices, grades: &Grades) -> Self {
        let errors = [0, 1].map(|part| {
            let (errors, shares) = (tile.errors[part].to_array(), &tile.stake.shares[part]);
            std::array::from_fn(|slot| errors[usize::from(grades[slot])] * shares[slot])
        });
        Self { loads: tile.loads(grades), errors }
    }

    fn add(&mut self, part: &Self, times: f32) {
        for slot in 0..SLOTS {
            self.loads[slot] += times * part.loads[slot];
            self.errors[0][slot] += times * part.errors[0][slot];
            self.errors[1][slot] += times * part.errors[1][slot];
        }
    }
}

/// A course for each tile, and their sums.
pub struct Search<'a> {
    tiles: &'a [Choices],
    weights: &'a Weights,
    /// What it costs that the whole of a resting view goes from each grade to each other.
    changes: [Vec4; 4],
    /// The same by the grade that is entered, from each of its [`others`].
    entry_changes: [Vec4; 3],
    /// The slot of the newest frame.
    newest: usize,
    pub courses: Vec<Grades>,
    /// Each course's part of the `sums`.
    parts: Vec<Sums>,
    sums: Sums,
    /// How many times a tile has been searched.
    pub steps: u64,
}

impl<'a> Search<'a> {
    /// Begins with these `courses`, beside the `loads` of the base and the sound.
    pub fn new(
        (tiles, weights): (&'a [Choices], &'a Weights),
        courses: Vec<Grades>,
        loads: Series,
        newest: usize,
    ) -> Self {
        let (fall, rise) = (params().fall, weights.rise);
        let changes = [
            Vec4::ZERO,
            Vec4::new(fall, 0.0, rise, rise),
            Vec4::new(fall, fall, 0.0, rise),
            Vec4::new(fall, fall, fall, 0.0),
        ];
        let entry_changes = others(LANES)
            .map(|from| Vec4::from_array(std::array::from_fn(|to| changes[from[to] as usize][to])));
        let parts = Vec::from_iter(tiles.iter().zip(&courses).map(|(a, b)| Sums::of(a, b)));
        let mut sums = Sums { loads, errors: [[LEAST_ERROR; SLOTS]; 2] };
        parts.iter().for_each(|part| sums.add(part, 1.0));
        Self { tiles, weights, changes, entry_changes, newest, courses, parts, sums, steps: 0 }
    }

    /// The load of all the courses, the base and the sound by each slot.
    pub fn loads(&self) -> &Series {
        &self.sums.loads
    }

    /// Raises courses that are all of the base. The first tiles matter most.
    pub fn build_up(&mut self, capacity: &Capacity) {
        for most in 1..TOP {
            (0..self.tiles.len()).for_each(|place| _ = self.improve(place, most, capacity));
        }
        // Tiles may first overfill the link, which makes others give way.
        for power in (1..=params().anneal).rev() {
            self.mend(&capacity.softened(SOFTENING.powi(power.into())), 1);
        }
        self.mend(capacity, params().sweeps);
    }

    /// Searches each tile in turn, the least first, until none changes or each has had so many `sweeps`.
    pub fn mend(&mut self, capacity: &Capacity, sweeps: usize) {
        let (count, mut unchanged) = (self.tiles.len(), 0);
        for place in (0..count).rev().cycle().take(sweeps * count) {
            let most = if self.tiles[place].is_outside { self.best_in_focus() } else { TOP };
            unchanged = if self.improve(place, most, capacity) { 1 } else { unchanged + 1 };
            if unchanged == count {
                break;
            }
        }
    }

    /// The highest grade that a tile outside the view may have: quality there is the first to be sacrificed.
    fn best_in_focus(&self) -> u8 {
        let courses = self.courses.iter().zip(self.tiles).filter(|(_, tile)| tile.is_in_focus);
        let (before, after) = (self.newest.saturating_sub(1), (self.newest + 1).min(SLOTS - 1));
        courses
            .map(|(grades, _)| grades[before].min(grades[after]))
            .max()
            .map_or(TOP, |it| it.max(1))
    }

    /// What all the courses cost.
    pub fn cost(&self, capacity: &Capacity) -> f32 {
        let mut cost = params().price * self.loads()[SLOTS - 1];
        for (slot, link_cost) in capacity.costs(self.loads()).into_iter().enumerate() {
            let [view, focus] =
                [0, 1].map(|part| ln(Vec4::splat(self.sums.errors[part][slot].max(LEAST_ERROR))));
            cost += self.weights.loss(slot, view, focus).x;
            cost += link_cost;
        }
        for (tile, grades) in self.tiles.iter().zip(&self.courses) {
            cost += self.along(tile, grades, &tile.own_losses);
        }
        cost
    }

    /// Gives a tile a cheaper course up to the grade `most`, if one is found, and says whether it did.
    fn improve(&mut self, place: usize, most: u8, capacity: &Capacity) -> bool {
        self.steps += 1;
        let (tile, prices) = (&self.tiles[place], capacity.prices(self.loads()));
        let own = params().price * self.parts[place].loads[SLOTS - 1];
        let mut present = capacity.costs(self.loads()).iter().fold(own, |sum, cost| sum + cost);
        self.sums.add(&self.parts[place], -1.0);
        let losses = self.losses(tile, most);
        present += self.along(tile, &self.courses[place], &losses);
        let better = self.cheapest(tile, &losses, &prices, capacity, present - LEAST_SAVING);
        let better = better.filter(|grades| *grades != self.courses[place]);
        if let Some(grades) = better {
            (self.courses[place], self.parts[place]) = (grades, Sums::of(tile, &grades));
        }
        self.sums.add(&self.parts[place], 1.0);
        better.is_some()
    }

    /// What each grade of a tile costs in each slot, beside the errors of the others.
    fn losses(&self, tile: &Choices, most: u8) -> [Vec4; SLOTS] {
        let mut losses = tile.own_losses;
        let beside = self.sums.errors.map(|it| it.map(|error| error.max(LEAST_ERROR)));
        for (slot, loss) in losses.iter_mut().enumerate() {
            let [view, focus] = [0, 1].map(|part| {
                ln(tile.errors[part] * tile.stake.shares[part][slot] + beside[part][slot])
            });
            *loss += self.weights.loss(slot, view, focus);
        }
        if most < TOP {
            let is_over = LANES.cmpgt(Vec4::splat(f32::from(most)));
            for (loss, frames) in losses.iter_mut().zip(tile.frames) {
                // What has been sent will be shown in any case.
                let is_forbidden = is_over & frames.cmpgt(Vec4::ZERO);
                *loss += Vec4::select(is_forbidden, Vec4::splat(FORBIDDEN), Vec4::ZERO);
            }
        }
        losses
    }

    /// The sum of `losses` along a course, and the cost of its changes.
    fn along(&self, tile: &Choices, grades: &Grades, losses: &[Vec4; SLOTS]) -> f32 {
        let (mut cost, mut before) = (0.0, usize::from(tile.shown));
        for slot in 0..SLOTS {
            let grade = usize::from(grades[slot]);
            let change = self.changes[before].as_ref()[grade] * tile.change_weights[slot];
            (cost, before) = (cost + losses[slot].as_ref()[grade] + change, grade);
        }
        cost
    }

    /// The cheapest course of a tile, if it costs less than `limit`. Of two ways to one grade only one is kept,
    /// so the load of each is counted at the `prices` of the slots to come.
    fn cheapest(
        &self,
        tile: &Choices,
        losses: &[Vec4; SLOTS],
        prices: &Series,
        capacity: &Capacity,
        limit: f32,
    ) -> Option<Grades> {
        let beside = self.loads();
        let mut loads = tile.chains[0] + tile.frames[0];
        let mut costs = self.changes[usize::from(tile.shown)] * tile.change_weights[0]
            + losses[0]
            + capacity.cost(0, loads + beside[0]);
        let mut origins = [LANES; SLOTS];
        for slot in 1..SLOTS {
            let [origin, entry_costs, entry_loads] =
                self.entries(costs, loads, tile.change_weights[slot], prices[slot]);
            let entry_loads = entry_loads + tile.chains[slot] + tile.frames[slot];
            let entry_costs = entry_costs + capacity.cost(slot, entry_loads + beside[slot]);
            loads += tile.frames[slot];
            costs += capacity.cost(slot, loads + beside[slot]);
            let enters = (entry_costs + (entry_loads - loads) * prices[slot]).cmplt(costs);
            origins[slot] = Vec4::select(enters, origin, LANES);
            loads = Vec4::select(enters, entry_loads, loads);
            costs = Vec4::select(enters, entry_costs, costs) + losses[slot];
        }
        let costs = costs + loads * params().price;
        (costs.min_element() < limit).then(|| {
            let (mut grade, mut grades) = (costs.min_position(), [0; SLOTS]);
            for slot in (0..SLOTS).rev() {
                grades[slot] = grade as u8;
                grade = origins[slot].as_ref()[grade] as usize;
            }
            grades
        })
    }

    /// For each grade, the best other one to enter it from, and the cost and load of the way so far.
    fn entries(&self, costs: Vec4, loads: Vec4, change_weight: f32, price: f32) -> [Vec4; 3] {
        let (grades, costs, loads) = (others(LANES), others(costs), others(loads));
        let way = |nth: usize| {
            let cost = self.entry_changes[nth] * change_weight + costs[nth];
            (cost + loads[nth] * price, [grades[nth], cost, loads[nth]])
        };
        let (mut least, mut best) = way(0);
        for (outlook, way) in [way(1), way(2)] {
            let is_best = outlook.cmplt(least);
            least = least.min(outlook);
            best = [0, 1, 2].map(|part| Vec4::select(is_best, way[part], best[part]));
        }
        best
    }
}

/// For each lane, the other three in their order.
fn others(lanes: Vec4) -> [Vec4; 3] {
    [lanes.yxxx(), lanes.zzyy(), lanes.wwwz()]
}
