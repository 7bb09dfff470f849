//! A newcomer's first measure of its link, from a train of padding that follows its assignment.
//!
//! The link is idle while the viewer shakes hands with its edge. So the measure costs no time, and the edge
//! can send the whole chain of the base at once, where it would first have had to try the link itself.

use panorelay_cc::PACKET_OVERHEAD_BYTES;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::take::Take;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::Media;

use super::params::params;

/// No train counts as shorter. Jitter may have squeezed it, and a browser's clock is coarse.
const SHORTEST: TimeDelta = TimeDelta::ms(1);
/// A viewer that is at its edge already waits this long for the train before it asks for media.
const WAIT: TimeDelta = TimeDelta::ms(8);

#[derive(Default)]
pub(super) struct Gauge {
    /// When the train will have come, on a link that is fast enough for it to matter. None if none is sent.
    pub due_at: Option<Time>,
    /// The connection by which the viewer was admitted, while that is kept only for the train.
    conn: Option<ConnId>,
    rate: Rate,
    began: Option<Time>,
    bytes: usize,
}

impl Gauge {
    /// Expects a train, on a connection that it is to `keep` for that or on a candidate's.
    pub fn expect(&mut self, now: Time, keep: Option<ConnId>, net: &mut dyn Net) {
        self.close(net);
        *self = Self { due_at: Some(now + WAIT), conn: keep, ..Self::default() };
    }

    /// Takes a packet from any relay, while the viewer has none of the base.
    pub fn on_media(&mut self, now: Time, media: &Media<'_>) {
        if !media.is_empty() || media.padding == 0 {
            return;
        }
        let Some(began) = self.began else { return self.began = Some(now) };
        self.bytes += media.encoded_len() + PACKET_OVERHEAD_BYTES;
        self.rate = Rate::of(self.bytes, (now - began).max(SHORTEST));
    }

    /// The rate that the train has shown, unless that is thin for the `take`. A radio's batches can make any link seem so.
    pub fn rate(&self, take: Option<&Take>) -> Option<Rate> {
        Some(self.rate)
            .filter(|&rate| take.is_some_and(|it| rate > it.base_rate * params().thin_rate))
    }

    pub fn close(&mut self, net: &mut dyn Net) {
        self.conn.take().into_iter().for_each(|conn| net.close(conn));
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sample;

    use super::*;

    /// What three packets of 1,250 bytes show that come this far apart, beside a base of 1 Mbit/s.
    fn gauged(gap_us: i64) -> Option<Rate> {
        let mut gauge = Gauge::default();
        for number in 0..3 {
            let mut media = Media::empty(number as u64);
            media.padding = (1250 - PACKET_OVERHEAD_BYTES - media.encoded_len()) as u16;
            gauge.on_media(Time(number * gap_us), &media);
        }
        gauge.on_media(Time(30_000), &Media::empty(3));
        gauge.rate(Some(&sample::take()))
    }

    #[test]
    fn a_train_shows_a_fast_link_but_neither_an_endless_nor_a_thin_one() {
        let [fast, endless] = [10.0, 20.0].map(|mbps| Some(Rate::mbps(mbps)));
        assert_eq!([1000, 0, 2000].map(gauged), [fast, endless, None]);
    }
}
