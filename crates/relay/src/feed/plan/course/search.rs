//! The cheapest course for each tile in turn, given those of the others.
//!
//! That is block coordinate descent, and each step is the Viterbi algorithm. It can stop short of the
//! best plan, as when one tile has taken the time that two should share. A start from nothing, which
//! raises all tiles level by level, mostly finds that one.

use glam::Vec4;

use super::capacity::Capacity;
use super::choices::{Choices, Grades, TOP};
use super::slots::{SLOTS, Series};
use super::weights::Weights;
use crate::feed::plan::prices::params;

const LANES: Vec4 = Vec4::new(0.0, 1.0, 2.0, 3.0);
/// Keeps the logarithm of a flawless view finite.
const LEAST_ERROR: f32 = 0.01;
/// A course is kept unless another saves this much.
const LEAST_SAVING: f32 = 1e-3;
/// What a slot at a grade that a tile may not have costs.
const FORBIDDEN: f32 = 1e3;
/// Each sweep with a softened cost of lateness has this share of the next one's.
const SOFTENING: f32 = 0.05;

/// A course for each tile, and their sums.
pub struct Search<'a> {
    tiles: &'a [Choices],
    weights: &'a Weights,
    /// What it costs that the whole of a resting view goes from each grade to each other.
    changes: [Vec4; 4],
    /// The slot of the newest frame.
    newest: usize,
    pub courses: Vec<Grades>,
    pub loads: Series,
    /// The mean errors of the viewport and of the focus.
    errors: [Series; 2],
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
        let errors = [[LEAST_ERROR; SLOTS]; 2];
        let mut search = Self { tiles, weights, changes, newest, courses, loads, errors, steps: 0 };
        for (place, tile) in tiles.iter().enumerate() {
            search.count(place, &tile.loads(&search.courses[place]), 1.0);
        }
        search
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
        let mut cost = params().price * self.loads[SLOTS - 1];
        for slot in 0..SLOTS {
            let [view, focus] =
                [0, 1].map(|part| ln(Vec4::splat(self.errors[part][slot].max(LEAST_ERROR))));
            cost += self.weights.loss(slot, view, focus).x;
            cost += capacity.cost(slot, Vec4::splat(self.loads[slot])).x;
        }
        for (tile, grades) in self.tiles.iter().zip(&self.courses) {
            cost += self.along(tile, grades, &self.own_losses(tile));
        }
        cost
    }

    /// Adds a tile's course, which has these `loads`, to the sums so many `times`.
    fn count(&mut self, place: usize, loads: &Series, times: f32) {
        let (tile, grades) = (&self.tiles[place], &self.courses[place]);
        (0..SLOTS).for_each(|slot| self.loads[slot] += times * loads[slot]);
        for ((sums, shares), errors) in
            self.errors.iter_mut().zip(&tile.stake.shares).zip(tile.errors)
        {
            let errors = grades.map(|grade| times * errors.as_ref()[usize::from(grade)]);
            (0..SLOTS).for_each(|slot| sums[slot] += errors[slot] * shares[slot]);
        }
    }

    /// Gives a tile a cheaper course up to the grade `most`, if one is found, and says whether it did.
    fn improve(&mut self, place: usize, most: u8, capacity: &Capacity) -> bool {
        self.steps += 1;
        let (tile, prices) = (&self.tiles[place], capacity.prices(&self.loads));
        let mut loads = tile.loads(&self.courses[place]);
        let mut present = params().price * loads[SLOTS - 1];
        for slot in 0..SLOTS {
            present += capacity.cost(slot, Vec4::splat(self.loads[slot])).x;
        }
        self.count(place, &loads, -1.0);
        let losses = self.losses(tile, most);
        present += self.along(tile, &self.courses[place], &losses);
        let (cost, grades) = self.cheapest(tile, &losses, &prices, capacity);
        let is_better = cost < present - LEAST_SAVING && grades != self.courses[place];
        if is_better {
            (self.courses[place], loads) = (grades, tile.loads(&grades));
        }
        self.count(place, &loads, 1.0);
        is_better
    }

    /// What each grade of a tile costs in each slot, whatever the other tiles have.
    fn own_losses(&self, tile: &Choices) -> [Vec4; SLOTS] {
        let (logs, bare) = (ln(tile.errors[1] + LEAST_ERROR), Vec4::X * params().bare);
        let in_view = |slot: usize| tile.stake.shares[0][slot] * self.weights.view[slot];
        std::array::from_fn(|slot| logs * tile.stake.apart[slot] + bare * in_view(slot))
    }

    /// What each grade of a tile costs in each slot, beside the errors of the others.
    fn losses(&self, tile: &Choices, most: u8) -> [Vec4; SLOTS] {
        let mut losses = self.own_losses(tile);
        let is_over = LANES.cmpgt(Vec4::splat(f32::from(most)));
        for (slot, loss) in losses.iter_mut().enumerate() {
            let [view, focus] = [0, 1].map(|part| {
                let others = self.errors[part][slot].max(LEAST_ERROR);
                ln(tile.errors[part] * tile.stake.shares[part][slot] + others)
            });
            *loss += self.weights.loss(slot, view, focus);
            // What has been sent will be shown in any case.
            let is_forbidden = is_over & tile.frames[slot].cmpgt(Vec4::ZERO);
            *loss += Vec4::select(is_forbidden, Vec4::splat(FORBIDDEN), Vec4::ZERO);
        }
        losses
    }

    fn change_weight(&self, tile: &Choices, slot: usize) -> f32 {
        self.weights.change[slot] * tile.stake.shares[0][slot]
    }

    /// The sum of `losses` along a course, and the cost of its changes.
    fn along(&self, tile: &Choices, grades: &Grades, losses: &[Vec4; SLOTS]) -> f32 {
        let (mut cost, mut before) = (0.0, usize::from(tile.shown));
        for slot in 0..SLOTS {
            let grade = usize::from(grades[slot]);
            let change = self.changes[before].as_ref()[grade] * self.change_weight(tile, slot);
            (cost, before) = (cost + losses[slot].as_ref()[grade] + change, grade);
        }
        cost
    }

    /// The cheapest course of a tile, and its cost. Of two ways to one grade only one is kept, so the
    /// load of each is counted at the `prices` of the slots to come.
    fn cheapest(
        &self,
        tile: &Choices,
        losses: &[Vec4; SLOTS],
        prices: &Series,
        capacity: &Capacity,
    ) -> (f32, Grades) {
        let mut loads = tile.chains[0] + tile.frames[0];
        let mut costs = self.changes[usize::from(tile.shown)] * self.change_weight(tile, 0)
            + losses[0]
            + capacity.cost(0, loads + self.loads[0]);
        let mut origins = [LANES; SLOTS];
        for slot in 1..SLOTS {
            let [origin, entry_costs, entry_loads] =
                self.entries(costs, loads, self.change_weight(tile, slot), prices[slot]);
            let entry_loads = entry_loads + tile.chains[slot] + tile.frames[slot];
            let entry_costs = entry_costs + capacity.cost(slot, entry_loads + self.loads[slot]);
            loads += tile.frames[slot];
            costs += capacity.cost(slot, loads + self.loads[slot]);
            let enters = (entry_costs + (entry_loads - loads) * prices[slot]).cmplt(costs);
            origins[slot] = Vec4::select(enters, origin, LANES);
            loads = Vec4::select(enters, entry_loads, loads);
            costs = Vec4::select(enters, entry_costs, costs) + losses[slot];
        }
        let costs = costs + loads * params().price;
        let (mut grade, mut grades) = (costs.min_position(), [0; SLOTS]);
        for slot in (0..SLOTS).rev() {
            grades[slot] = grade as u8;
            grade = origins[slot].as_ref()[grade] as usize;
        }
        (costs.min_element(), grades)
    }

    /// For each grade, the best other one to enter it from, and the cost and load of the way so far.
    fn entries(&self, costs: Vec4, loads: Vec4, change_weight: f32, price: f32) -> [Vec4; 3] {
        let (mut least, mut best) = (Vec4::INFINITY, [LANES, Vec4::ZERO, Vec4::ZERO]);
        for (from, changes) in self.changes.iter().enumerate() {
            let [grade, load] = [from as f32, loads[from]].map(Vec4::splat);
            let cost = changes * change_weight + costs[from];
            let outlook = cost + load * price;
            let is_best = outlook.cmplt(least) & grade.cmpne(LANES);
            least = Vec4::select(is_best, outlook, least);
            for (best, way) in best.iter_mut().zip([grade, cost, load]) {
                *best = Vec4::select(is_best, way, *best);
            }
        }
        best
    }
}

/// The natural logarithm of positive numbers, to within a thousandth, and many times as fast as `f32::ln`.
fn ln(numbers: Vec4) -> Vec4 {
    let bits = numbers.to_array().map(f32::to_bits);
    let octaves = Vec4::from_array(bits.map(|it| ((it >> 23) as i32 - 127) as f32));
    let part = Vec4::from_array(bits.map(|it| f32::from_bits(it & 0x7f_ffff | 0x3f80_0000))) - 1.0;
    (octaves + part * (1.422_865 + part * (-0.582_085 + part * 0.159_22))) * std::f32::consts::LN_2
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fast_logarithm_is_near_the_true_one() {
        for number in (-500..1200).map(|step| 1.01f32.powi(step)) {
            assert!((ln(Vec4::splat(number)).x - number.ln()).abs() < 1e-3, "{number}");
        }
    }
}
