//! A wait that lasts for as long as the work gets on, and no longer.

use std::time::Duration;

/// How often the work is looked at.
pub const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Returns whether the work has ended, and not stood still for longer than `patience`. `next_look` waits for
/// [`LOOK_EVERY`], and says how far the work is, or nothing once it has ended.
pub fn await_end<P: PartialEq>(
    patience: Duration,
    mut next_look: impl FnMut() -> Option<P>,
) -> bool {
    let (mut last, mut still) = (next_look(), Duration::ZERO);
    while last.is_some() && still <= patience {
        let now = next_look();
        still = if now == last { still + LOOK_EVERY } else { Duration::ZERO };
        last = now;
    }
    last.is_none()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_work_is_awaited_and_work_that_hangs_is_not() {
        for (looks_a_step, ends) in [(10, true), (500, false)] {
            let mut looks = (0..1000).map(|look| look / looks_a_step);
            assert_eq!(await_end(20 * LOOK_EVERY, || looks.next()), ends);
        }
    }
}
