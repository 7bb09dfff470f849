//! Any offer to the ingest's WHIP, and then any RTP or any packets from a sender that has connected. What the
//! session gives is always whole tags of FLV.
#![no_main]
#![allow(dead_code, reason = "the tests use the rest of the sender")]

#[path = "../../crates/ingest/src/whip/sender.rs"]
mod sender;

use std::time::{Duration, Instant};

use arbitrary::Arbitrary;
use panorelay_fuzz::{Splice, bounded};
use panorelay_ingest::whip::{Ending, Output, Session};
use sender::{CAMERA, Offered, SERVER};
use str0m::Rtc;

#[derive(Arbitrary, Debug)]
enum Step {
    /// A packet whose timestamp lies so far from the last, as a power of two, after some that are skipped.
    Rtp {
        is_sound: bool,
        step: i8,
        shift: u8,
        skipped: u8,
        is_last: bool,
        payload: Vec<u8>,
    },
    Any(Vec<u8>),
    Wait {
        ms: u8,
    },
}

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Splice>, Vec<Step>)| bounded(16, || run(input)));

fn run((has_h264, splices, steps): (bool, Vec<Splice>, Vec<Step>)) {
    let offered = Offered::new(Rtc::builder().enable_h264(has_h264));
    if !splices.is_empty() {
        let mut offer = offered.offer.into_bytes();
        splices.iter().take(8).for_each(|splice| splice.apply(&mut offer));
        _ = Session::answer(Instant::now(), &String::from_utf8_lossy(&offer), vec![SERVER]);
        return;
    }
    let (mut pair, mut timestamps) = (offered.connect(), [0u32; 2]);
    for step in steps.into_iter().take(100) {
        match step {
            Step::Rtp { is_sound, step, shift, skipped, is_last, mut payload } => {
                let timestamp = &mut timestamps[usize::from(is_sound)];
                *timestamp = timestamp.wrapping_add_signed(i32::from(step) << (shift % 25));
                pair.numbers[usize::from(is_sound)] += u64::from(skipped.saturating_sub(200));
                payload.truncate(1000);
                pair.send(is_sound, *timestamp, is_last, &payload);
                pair.wait(Duration::from_millis(1));
            }
            Step::Any(packet) => {
                pair.session.receive(pair.now, CAMERA, &packet);
                pair.settle();
            }
            Step::Wait { ms } => pair.wait(Duration::from_millis(ms.into())),
        }
    }
    let mut rest = &pair.flv[13..];
    while let &[_, high, middle, low, ..] = rest {
        rest = &rest[11 + u32::from_be_bytes([0, high, middle, low]) as usize + 4..];
    }
    assert!(rest.is_empty());
}
