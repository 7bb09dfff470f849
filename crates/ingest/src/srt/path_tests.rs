//! The receiver on paths of any length and loss, in virtual time.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use srt_protocol::packet::SeqNumber;

use super::receiver::Receiver;
use super::wire::{ACK, ACK_ACK, FLAG, NAK, packet, word};

/// One is sent each millisecond.
const PACKETS: u32 = 20_000;
/// The last seconds have no loss, since only a later packet shows one.
const LOSSY_MS: u32 = PACKETS - 6000;

/// How long the queue of a router can be.
const QUEUE_MS: f64 = 200.0;

/// What has come of a stream.
#[derive(Debug, Default)]
struct Outcome {
    passed: u32,
    lost: u64,
    /// The longest that a packet was passed on after it could first have arrived.
    longest_wait_ms: u32,
}

/// The sender's end of a path: it repeats what it is asked for, and keeps to its window.
#[derive(Default)]
struct Sender {
    next: u32,
    /// The first number that is beyond the window, once an ACK has given one.
    limit: Option<u32>,
}

impl Sender {
    /// What it sends at a moment, given the answers that have come by then.
    fn packets(&mut self, ms: u32, answers: impl Iterator<Item = Vec<u8>>) -> Vec<Vec<u8>> {
        let data = |number| packet([number, 0, 0, 1, number]);
        let mut packets = Vec::new();
        for answer in answers {
            let field = |nth| word(&answer, nth).unwrap();
            match field(0) {
                ACK => {
                    self.limit = Some(field(4) + field(7));
                    packets.push(packet([ACK_ACK, field(1), 0, 1, 0]));
                }
                NAK => packets.extend(numbers_in(&answer).into_iter().map(data)),
                _ => {}
            }
        }
        let end = self.limit.unwrap_or(u32::MAX).min(ms + 1).max(self.next);
        packets.extend((std::mem::replace(&mut self.next, end)..end).map(data));
        packets
    }
}

/// Sends a stream with the default latency. `is_lost` is asked of each packet either way, with the time, and the
/// number of one of data.
fn transfer(rtt_ms: u32, is_lost: impl FnMut(u32, Option<u32>) -> bool) -> Outcome {
    transfer_through(rtt_ms, |_| f64::INFINITY, is_lost)
}

/// The same through a router that passes on data at a `rate`, in packets a millisecond.
fn transfer_through(
    rtt_ms: u32,
    rate: impl Fn(u32) -> f64,
    mut is_lost: impl FnMut(u32, Option<u32>) -> bool,
) -> Outcome {
    let (start, latency) = (Instant::now(), Duration::from_millis(120));
    let mut receiver = Receiver::new(start, 7, SeqNumber::new_truncate(0), latency);
    let (mut forth, mut back) = (VecDeque::new(), VecDeque::<(u32, Vec<u8>)>::new());
    let (mut sender, mut outcome, mut free_ms) = (Sender::default(), Outcome::default(), 0f64);
    let mut is_lost = |ms, number| ms < LOSSY_MS && is_lost(ms, number);
    for ms in 0..PACKETS {
        let now = start + Duration::from_millis(ms.into());
        free_ms = free_ms.max(ms.into());
        let answers = std::iter::from_fn(|| back.pop_front_if(|it| it.0 <= ms)).map(|it| it.1);
        for packet in sender.packets(ms, answers) {
            let number = word(&packet, 0).filter(|&it| it < FLAG);
            let has_room = number.is_none() || free_ms - f64::from(ms) < QUEUE_MS;
            if has_room && !is_lost(ms, number) {
                free_ms += number.map_or(0.0, |_| 1.0 / rate(ms));
                forth.push_back((free_ms as u32 + rtt_ms / 2, packet));
            }
        }
        while let Some((_, packet)) = forth.pop_front_if(|it| it.0 <= ms) {
            receiver.on_packet(now, packet.into());
        }
        receiver.tick(now);
        while let Some(answer) = receiver.packet() {
            back.extend((!is_lost(ms, None)).then_some((ms + rtt_ms / 2, answer)));
        }
        while let Some((lost, payload)) = receiver.payload(now) {
            let wait_ms = ms - word(&payload, 0).unwrap() - rtt_ms / 2;
            outcome.lost += lost;
            outcome.passed += 1;
            outcome.longest_wait_ms = outcome.longest_wait_ms.max(wait_ms);
        }
    }
    assert!(outcome.passed > LOSSY_MS, "the stream has stopped: {outcome:?}");
    outcome
}

/// The packets that a NAK asks for.
fn numbers_in(nak: &[u8]) -> Vec<u32> {
    let (mut words, mut numbers) = ((4..).map_while(|nth| word(nak, nth)), Vec::new());
    while let Some(from) = words.next() {
        let to = if from >= FLAG { words.next().unwrap() } else { from };
        numbers.extend(from & !FLAG..=to);
    }
    numbers
}

#[test]
fn a_path_of_any_length_has_its_losses_repaired() {
    for (rtt_ms, share) in [(2, 0.05), (20, 0.1), (160, 0.01), (160, 0.1), (300, 0.05), (700, 0.02)]
    {
        let mut random = fastrand::Rng::with_seed(rtt_ms.into());
        let outcome = transfer(rtt_ms, |_, _| random.f64() < share);
        assert_eq!(outcome.lost, 0, "{rtt_ms} ms and {share}: {outcome:?}");
    }
}

#[test]
fn a_packet_waits_only_until_the_repair_before_it_comes() {
    for rtt_ms in [20, 160, 700] {
        assert_eq!(transfer(rtt_ms, |_, _| false).longest_wait_ms, 0);
        let outcome = transfer(rtt_ms, |ms, number| number == Some(ms) && ms % 100 == 0);
        assert!(
            outcome.lost == 0 && outcome.longest_wait_ms <= rtt_ms + 2,
            "{rtt_ms} ms: {outcome:?}"
        );
    }
}

#[test]
fn an_outage_of_seconds_loses_nothing_even_while_a_gap_is_awaited() {
    let outcome = transfer(20, |ms, number| {
        (number == Some(4990) && ms < 5000) || (5000..8000).contains(&ms)
    });
    assert_eq!(outcome.lost, 0, "{outcome:?}");
}

#[test]
fn a_packet_that_never_comes_is_given_up_as_soon_as_its_path_allows() {
    for (rtt_ms, most_ms) in [(2, 125), (160, 1700)] {
        let outcome = transfer(rtt_ms, |_, number| number == Some(5000));
        assert!(
            outcome.lost == 1 && outcome.longest_wait_ms <= most_ms,
            "{rtt_ms} ms: {outcome:?}"
        );
    }
}

#[test]
fn an_uplink_that_swings_below_the_bitrate_loses_nothing_and_holds_up_little_more_than_it_must() {
    for rtt_ms in [4, 40, 160] {
        // Each trough leaves a backlog of 0.8 s, which takes 1.3 s at its rate.
        let rate = |ms: u32| if ms % 4000 < 2000 { 2.0 } else { 0.6 };
        let outcome = transfer_through(rtt_ms, rate, |_, _| false);
        assert!(
            outcome.lost == 0 && outcome.longest_wait_ms < 1400 + 4 * rtt_ms,
            "{rtt_ms} ms: {outcome:?}"
        );
    }
}
