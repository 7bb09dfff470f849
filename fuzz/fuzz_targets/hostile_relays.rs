//! Cameras, viewers, readers and other relays, whatever a relay sends them in mid-call.
#![no_main]

use panorelay_fuzz::{Hostile, Plot, play};

libfuzzer_sys::fuzz_target!(|plot: Plot| {
    play(Hostile::Relays, plot);
});
