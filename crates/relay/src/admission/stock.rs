//! The blocks of assignments that a relay holds for the newcomers of a rush.
//!
//! It asks the ingest for them ahead of time, by how fast newcomers have lately come. They are only a
//! cache: a newcomer for whom there is none is passed to a home.

use std::collections::VecDeque;

use panorelay_proto::member::Endpoint;
use panorelay_proto::units::Time;
use panorelay_proto::wire::Block;

use super::params::params;
use crate::config::TICK;

/// A relay's blocks for one call.
#[derive(Debug, Default)]
pub struct Stock {
    /// Each with when it was asked for, oldest first.
    blocks: VecDeque<(Time, Block)>,
    /// About how many newcomers came in half of a block's life, as of the last.
    arrivals: f64,
    last_arrival: Time,
    asked_at: Option<Time>,
    answer: Option<Answer>,
}

/// What the ingest last said.
#[derive(Clone, Copy, Debug)]
struct Answer {
    at: Time,
    has_blocks: bool,
    is_full: bool,
}

impl Stock {
    /// Counts a newcomer.
    pub fn on_arrival(&mut self, now: Time) {
        (self.arrivals, self.last_arrival) = (self.expected(now) + 1.0, now);
    }

    fn expected(&self, now: Time) -> f64 {
        self.arrivals * (-2.0 * ((now - self.last_arrival) / params().block_life)).min(0.0).exp()
    }

    /// Takes out one newcomer's assignment.
    pub fn take(&mut self, now: Time) -> Option<Vec<Endpoint>> {
        self.expire(now);
        let (_, block) = self.blocks.front_mut()?;
        block.count -= 1;
        Some(block.endpoints.clone())
    }

    fn expire(&mut self, now: Time) {
        let is_over =
            |(at, it): &mut (Time, Block)| it.count == 0 || now - *at >= params().block_life;
        while self.blocks.pop_front_if(is_over).is_some() {}
    }

    /// For how many newcomers to ask now, of whom so many are `waiting` already.
    pub fn ask(&mut self, now: Time, waiting: usize) -> Option<u32> {
        self.expire(now);
        let left: f64 = self.blocks.iter().map(|(_, block)| f64::from(block.count)).sum();
        // Less the spread of a random stream, so that a few who happen to come together are no rush.
        let wanted = (self.expected(now) - self.expected(now).sqrt()).max(waiting as f64);
        let was_denied = self.answer.is_some_and(|it| !it.has_blocks && now - it.at < TICK);
        if wanted < 2.0 * (left + 1.0) || was_denied || self.is_asking(now) {
            return None;
        }
        self.asked_at = Some(now);
        Some((wanted - left) as u32)
    }

    /// Whether an answer should be on its way.
    pub fn is_asking(&self, now: Time) -> bool {
        let is_answered = |at| self.answer.is_some_and(|answer| answer.at > at);
        self.asked_at.is_some_and(|at| !is_answered(at) && now - at < params().answer_timeout)
    }

    /// Takes the ingest's answer. Its blocks age from the question, which is no later than their promise.
    pub fn on_answer(&mut self, now: Time, blocks: Vec<Block>, is_full: bool) {
        let Some(asked_at) = self.asked_at.filter(|_| self.is_asking(now)) else { return };
        self.answer = Some(Answer { at: now, has_blocks: !blocks.is_empty(), is_full });
        self.blocks.extend(blocks.into_iter().map(|block| (asked_at, block)));
    }

    /// Whether the ingest has only just said that there is no room.
    pub fn is_full(&self, now: Time) -> bool {
        self.answer.is_some_and(|it| it.is_full && (now - it.at < TICK || self.is_asking(now)))
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::units::TimeDelta;

    use super::*;

    const ROUND_TRIP: TimeDelta = TimeDelta::ms(80);

    /// How many newcomers find no block in 5 s, how many questions there are, and what is left over.
    fn rush(each_second: i64) -> (usize, usize, Stock) {
        let (mut stock, mut asked, mut misses, mut questions) = (Stock::default(), None, 0, 0);
        for now in (0..5 * each_second).map(|it| Time(it * 1_000_000 / each_second)) {
            if let Some((_, count)) = asked.take_if(|(at, _)| now - *at >= ROUND_TRIP) {
                stock.on_answer(now, vec![Block { endpoints: Vec::new(), count }], false);
                questions += 1;
            }
            stock.on_arrival(now);
            misses += usize::from(stock.take(now).is_none());
            asked = asked.or(stock.ask(now, 0).map(|count| (now, count)));
        }
        (misses, questions, stock)
    }

    #[test]
    fn a_rush_of_any_size_takes_a_few_questions_a_second_and_a_trickle_takes_none() {
        for each_second in [50, 5000] {
            let (misses, questions, _) = rush(each_second);
            assert!(misses < each_second as usize / 2 && questions < 30, "{misses}, {questions}");
        }
        assert_eq!(rush(2).1, 0);
    }

    #[test]
    fn blocks_run_out_in_time_and_a_late_answer_is_not_used() {
        let (.., mut stock) = rush(1000);
        assert!(stock.take(Time(5_000_000)).is_some());
        let late = Time(5_000_000) + params().block_life;
        stock.on_answer(late, vec![Block { endpoints: Vec::new(), count: 9 }], false);
        assert!(stock.take(late).is_none());
    }
}
