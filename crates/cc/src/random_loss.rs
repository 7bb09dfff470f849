//! Measures the loss that a path has without any queue, which no backing off would lessen.

/// The estimate begins as if this many packets had arrived, and is a mean over at most the second.
const FIRST_PACKETS: f64 = 20.0;
const MOST_PACKETS: f64 = 500.0;
/// A longer run of losses is an outage.
const LONGEST_RUN: u32 = 3;
/// No higher ratio is believed: it is more likely a full buffer that was taken for the path's length.
const MAX_RATIO: f64 = 0.07;
/// Over half a second, random loss seldom exceeds this multiple of its mean.
const SPREAD: f64 = 2.0;

#[derive(Debug, Default)]
pub(crate) struct RandomLoss {
    ratio: f64,
    packets: f64,
    /// The packets lost since one last arrived.
    run: u32,
}

impl RandomLoss {
    pub fn on_lost(&mut self) {
        self.run = self.run.saturating_add(1);
    }

    /// Takes in an arrival. It `is_unqueued` if neither it nor the one before met a queue.
    pub fn on_delivered(&mut self, is_unqueued: bool) {
        let run = std::mem::take(&mut self.run);
        if is_unqueued && run <= LONGEST_RUN {
            let (lost, sent) = (f64::from(run), f64::from(run + 1));
            self.packets = (self.packets.max(FIRST_PACKETS) + sent).min(MOST_PACKETS);
            self.ratio += (lost - self.ratio * sent) / self.packets;
        }
    }

    /// The ratio of losses that says nothing about congestion.
    pub fn allowance(&self) -> f64 {
        self.ratio.min(MAX_RATIO) * SPREAD
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The allowance after one packet in twenty has been lost.
    fn allowance(is_unqueued: bool) -> f64 {
        let mut loss = RandomLoss::default();
        for packet in 0..2000 {
            if packet % 20 == 0 { loss.on_lost() } else { loss.on_delivered(is_unqueued) }
        }
        loss.allowance()
    }

    #[test]
    fn only_loss_beside_no_queue_is_allowed_for() {
        assert!((allowance(true) - 0.1).abs() < 0.01);
        assert_eq!(allowance(false), 0.0);
    }
}
