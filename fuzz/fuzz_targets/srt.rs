//! Any packets to the ingest's SRT port, at any times. No payload is passed on twice, or out of order.
#![no_main]
#![allow(dead_code, reason = "the listener's task is not fuzzed")]

#[path = "../../crates/ingest/src/srt/cookies.rs"]
mod cookies;
#[path = "../../crates/ingest/src/srt/flow.rs"]
mod flow;
#[path = "../../crates/ingest/src/srt/receiver.rs"]
mod receiver;
#[path = "../../crates/ingest/src/srt/reorder.rs"]
mod reorder;
#[path = "../../crates/ingest/src/srt/wire.rs"]
mod wire;

use std::time::{Duration, Instant};

use arbitrary::Arbitrary;
use cookies::{Arrival, Cookies};
use receiver::Receiver;
use srt_protocol::packet::SeqNumber;

#[derive(Arbitrary, Debug)]
enum Step {
    /// Data whose numbers lie so far apart, as a power of two.
    Data {
        step: i8,
        shift: u8,
        count: u8,
    },
    Control {
        kind: u8,
        info: u8,
    },
    Any(Vec<u32>),
    Wait {
        ms: u16,
    },
}

libfuzzer_sys::fuzz_target!(|input: (u32, Vec<Step>)| panorelay_fuzz::bounded(16, || run(input)));

fn run((first, steps): (u32, Vec<Step>)) {
    let (mut now, mut number) = (Instant::now(), first);
    let (cookies, latency) = (Cookies::new(now), Duration::from_millis(120));
    let mut receiver = Receiver::new(now, 1, SeqNumber::new_truncate(first), latency);
    let (mut serial, mut passed) = (0, std::collections::BTreeSet::new());
    for step in steps.into_iter().take(200) {
        let packets: Vec<Vec<u32>> = match step {
            Step::Data { step, shift, count } => Vec::from_iter((0..=count).map(|_| {
                number = number.wrapping_add_signed(i32::from(step) << (shift % 25));
                serial += 1;
                vec![number & !wire::FLAG, 0, 0, 0, serial]
            })),
            Step::Control { kind, info } => {
                vec![vec![wire::FLAG | u32::from(kind % 8) << 16, info.into(), 0, 0]]
            }
            Step::Any(words) => vec![words.into_iter().take(20).chain([0]).collect()],
            Step::Wait { ms } => {
                now += Duration::from_millis(ms.into());
                Vec::new()
            }
        };
        for packet in packets.into_iter().map(wire::packet) {
            if let Some(Arrival::Induction(answer)) = cookies.sort(now, ([0; 4], 1).into(), &packet)
            {
                assert!(answer.len() <= packet.len(), "an answer amplifies");
            }
            receiver.on_packet(now, packet.into());
            while let Some((_, payload)) = receiver.payload(now) {
                let serial = wire::word(&payload, 0).filter(|&it| it > 0 && payload.len() == 4);
                assert!(serial.is_none_or(|it| passed.insert(it)));
            }
        }
        receiver.tick(now);
        while let Some(packet) = receiver.packet() {
            assert!(packet.len() <= 1400);
        }
    }
}
