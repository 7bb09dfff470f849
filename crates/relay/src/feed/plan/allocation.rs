//! Shares a link among tiles by the error that each bit saves: marginal analysis (Fox, 1966).
//!
//! A tile's costs need not rise with its levels, since the level that it has needs no chain. So a step
//! may pass over a level.

use panorelay_proto::unit::Level;

/// One level of one tile.
#[derive(Clone, Copy, Debug, Default)]
pub struct Choice {
    /// The squared error that it leaves, weighted by the attention that the tile gets.
    pub error: f32,
    /// Its bitrate, with its chain spread over the time in which that must pay off.
    pub cost: f32,
    /// What it takes of the link, and the most that all tiles may then take.
    pub load: f32,
    pub room: f32,
}

/// One tile's choices, and the one that it has reached.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ladder {
    pub choices: [Option<Choice>; 3],
    pub chosen: Choice,
    /// None for the base.
    pub level: Option<Level>,
    /// The best step that fitted when last looked at, and the error that it saves for each bit.
    next: Option<(f32, Level, Choice)>,
}

impl Ladder {
    /// A tile that shows the base, with this weighted error.
    pub fn new(error: f32, choices: [Option<Choice>; 3]) -> Self {
        Self { choices, chosen: Choice { error, ..Choice::default() }, ..Self::default() }
    }

    fn fits(&self, choice: Choice, load: f32) -> bool {
        load + choice.load - self.chosen.load <= choice.room
    }

    fn find_next(&mut self, load: f32) {
        self.next = None;
        for level in Level::ALL.into_iter().filter(|&level| Some(level) > self.level) {
            let Some(choice) = self.choices[level.index()] else { continue };
            let slope = self.chosen.slope_to(choice);
            if self.fits(choice, load) && slope > self.next.map_or(0.0, |next| next.0) {
                self.next = Some((slope, level, choice));
            }
        }
    }
}

impl Choice {
    /// The error that a step to another choice saves for each bit a second.
    pub fn slope_to(self, other: Self) -> f32 {
        (self.error - other.error) / (other.cost - self.cost).max(1.0)
    }
}

/// Takes the best steps that fit beside a `load`, while each bit a second saves at least the share
/// `price` of the error that is left.
pub fn allocate(ladders: &mut [Ladder], mut load: f32, price: f32) {
    let mut error: f32 = ladders.iter().map(|ladder| ladder.chosen.error).sum();
    ladders.iter_mut().for_each(|ladder| ladder.find_next(load));
    loop {
        let steps = ladders.iter_mut().filter_map(|ladder| Some((ladder.next?, ladder)));
        let best = steps.max_by(|(a, _), (b, _)| a.0.total_cmp(&b.0));
        let Some(((_, level, choice), ladder)) = best.filter(|(step, _)| step.0 >= price * error)
        else {
            return;
        };
        if ladder.fits(choice, load) {
            load += choice.load - ladder.chosen.load;
            error += choice.error - ladder.chosen.error;
            (ladder.chosen, ladder.level) = (choice, Some(level));
        }
        ladder.find_next(load);
    }
}

#[cfg(test)]
mod tests {
    use Level::{Low, Middle, Top};

    use super::*;

    /// A tile whose error falls to a quarter with each level.
    fn ladder(error: f32, costs: [f32; 3], room: f32) -> Ladder {
        let choice = |index: usize| {
            let cost = costs[index];
            Some(Choice { error: error / (4 << (2 * index)) as f32, cost, load: cost, room })
        };
        Ladder::new(error, [0, 1, 2].map(choice))
    }

    fn levels<const N: usize>(mut ladders: [Ladder; N], price: f32) -> [Option<Level>; N] {
        allocate(&mut ladders, 0.0, price);
        ladders.map(|ladder| ladder.level)
    }

    #[test]
    fn the_tile_with_more_error_rises_further_and_the_other_takes_what_is_left() {
        let ladders = [1000.0, 10.0].map(|error| ladder(error, [10.0, 30.0, 90.0], 105.0));
        assert_eq!(levels(ladders, 0.0), [Some(Top), Some(Low)]);
    }

    #[test]
    fn a_level_that_needs_no_chain_is_reached_although_those_below_it_do_not_fit() {
        assert_eq!(levels([ladder(100.0, [120.0, 200.0, 90.0], 100.0)], 0.0), [Some(Top)]);
    }

    #[test]
    fn room_is_left_unused_where_it_would_save_too_little() {
        let ladders = [1000.0, 0.1].map(|error| ladder(error, [10.0, 30.0, 90.0], 1000.0));
        assert_eq!(levels(ladders, 0.02), [Some(Middle), None]);
    }
}
