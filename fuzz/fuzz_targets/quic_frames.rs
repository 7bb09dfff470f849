//! The QUIC frames and packet boundaries that a relay reads by itself, beside quinn.
#![no_main]

#[allow(dead_code, reason = "only its reading half is fuzzed")]
#[path = "../../crates/transport/src/transport/fastpath/frames.rs"]
mod frames;

use frames::{Frame, Frames, short_packet_start};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    assert!(short_packet_start(bytes).is_none_or(|start| start < bytes.len()));
    for (frame, whole) in Frames::new(bytes).flatten() {
        assert!(!whole.is_empty() && whole.end <= bytes.len());
        match frame {
            Frame::Ack(ack) => assert!(ack.runs().all(|run| !run.is_empty())),
            Frame::Datagram(run) => assert!(whole.start < run.start && run.end == whole.end),
            _ => {}
        }
    }
});
