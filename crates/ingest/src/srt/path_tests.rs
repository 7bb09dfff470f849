//! The receiver on paths of any length and loss, in virtual time.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use srt_protocol::packet::SeqNumber;

use super::receiver::Receiver;
use super::wire::{ACK, ACK_ACK, FLAG, NAK, packet, word};

/// One is sent each millisecond.
const PACKETS: u32 = 20_000;
/// The last seconds have no loss, since only a later packet shows one.
const LOSSY_MS: u32 = PACKETS - 6000;

/// What has come of a stream.
#[derive(Debug, Default)]
struct Outcome {
    lost: u64,
    /// The longest that a packet was passed on after it could first have arrived.
    longest_wait_ms: u32,
}

/// Sends a stream with the default latency. `is_lost` is asked of each packet either way, with the time, and the
/// number of one of data. As libsrt does, the sender repeats a packet at most once in a round trip.
fn transfer(rtt_ms: u32, mut is_lost: impl FnMut(u32, Option<u32>) -> bool) -> Outcome {
    let start = Instant::now();
    let mut receiver =
        Receiver::new(start, 7, SeqNumber::new_truncate(0), Duration::from_millis(120));
    let (mut forth, mut back) = (VecDeque::new(), VecDeque::<(u32, Vec<u8>)>::new());
    let (mut repeated_ms, mut outcome) = (BTreeMap::new(), Outcome::default());
    let mut is_lost = |ms, number| ms < LOSSY_MS && is_lost(ms, number);
    for ms in 0..PACKETS {
        let (now, due_ms) = (start + Duration::from_millis(ms.into()), ms + rtt_ms / 2);
        let mut wanted = vec![ms];
        while let Some((_, answer)) = back.pop_front_if(|it| it.0 <= ms) {
            match word(&answer, 0) {
                Some(ACK) if !is_lost(ms, None) => {
                    forth
                        .push_back((due_ms, packet([ACK_ACK, word(&answer, 1).unwrap(), 0, 1, 0])));
                }
                Some(NAK) => wanted.extend(numbers_in(&answer)),
                _ => {}
            }
        }
        for number in wanted {
            if number < ms && repeated_ms.get(&number).is_some_and(|&at| ms < at + rtt_ms) {
                continue;
            }
            repeated_ms.extend((number < ms).then_some((number, ms)));
            if !is_lost(ms, Some(number)) {
                forth.push_back((due_ms, packet([number, 0, 0, 1, number])));
            }
        }
        while let Some((_, packet)) = forth.pop_front_if(|it| it.0 <= ms) {
            receiver.on_packet(now, packet.into());
        }
        receiver.tick(now);
        while let Some(answer) = receiver.packet() {
            back.extend((!is_lost(ms, None)).then_some((due_ms, answer)));
        }
        while let Some((lost, payload)) = receiver.payload(now) {
            let wait_ms = ms - word(&payload, 0).unwrap() - rtt_ms / 2;
            outcome.lost += lost;
            outcome.longest_wait_ms = outcome.longest_wait_ms.max(wait_ms);
        }
    }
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
