//! Exponential backoff, for whatever is tried again although it may not help.

use crate::units::{Time, TimeDelta};

/// A wait that doubles with each try, up to a limit.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    first: TimeDelta,
    most: TimeDelta,
    factor: f64,
    /// The wait after the next try.
    wait: TimeDelta,
    /// When the last try was, and the wait after it.
    last: Option<(Time, TimeDelta)>,
}

impl Backoff {
    /// One whose waits go from `first` to `most`.
    pub fn new(first: TimeDelta, most: TimeDelta) -> Self {
        Self { first, most, factor: 2.0, wait: first.min(most), last: None }
    }

    /// The same with waits that triple.
    pub fn tripling(self) -> Self {
        Self { factor: 3.0, ..self }
    }

    /// The wait that would follow a try after so many more, for a caller that counts them itself.
    pub fn wait_after(mut self, tries: usize) -> TimeDelta {
        (0..tries.min(i64::BITS as usize)).for_each(|_| _ = self.step());
        self.wait
    }

    /// The wait that would follow a try now.
    pub fn wait(&self) -> TimeDelta {
        self.wait
    }

    /// Counts a try, and returns the wait that follows it.
    pub fn step(&mut self) -> TimeDelta {
        let longer = (self.wait * self.factor).min(self.most);
        std::mem::replace(&mut self.wait, longer)
    }

    /// Has the wait after the next try be the first again.
    pub fn reset(&mut self) {
        self.wait = self.first.min(self.most);
    }

    /// Whether there may be a try now, which is then counted. The wait is the first again if none
    /// was needed for `memory` after it had passed.
    pub fn allows(&mut self, now: Time, memory: TimeDelta) -> bool {
        let is_due = self.next().is_none_or(|next| next <= now);
        if is_due {
            self.count(now, self.last.map_or(memory, |(_, wait)| wait + memory));
        }
        is_due
    }

    /// Counts a try now, whether or not it is due. The wait is the first again if the last was `memory` ago.
    pub fn count(&mut self, now: Time, memory: TimeDelta) {
        if self.last().is_none_or(|at| now - at >= memory) {
            self.reset();
        }
        self.last = Some((now, self.step()));
    }

    /// The last try that was allowed has helped, so it does not lengthen the next wait.
    pub fn relent(&mut self) {
        if let Some((_, wait)) = &mut self.last {
            self.wait = *wait;
            *wait = *wait * self.factor.recip();
        }
    }

    /// When the next try will be allowed.
    pub fn next(&self) -> Option<Time> {
        self.last.map(|(at, wait)| at + wait)
    }

    /// When the last one was.
    pub fn last(&self) -> Option<Time> {
        self.last.map(|(at, _)| at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tries_are_allowed_ever_less_often_until_none_has_been_needed_for_long() {
        let mut backoff = Backoff::new(TimeDelta::ms(1), TimeDelta::ms(4));
        let needed = (0..12).chain(30..34);
        let allowed = needed.filter(|&ms| backoff.allows(Time(ms * 1000), TimeDelta::ms(10)));
        assert_eq!(allowed.collect::<Vec<_>>(), [0, 1, 3, 7, 11, 30, 31, 33]);
    }
}
