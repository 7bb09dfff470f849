//! Relays and their recorders, whatever a camera, a viewer or a reader sends them in mid-call.
#![no_main]

use arbitrary::Unstructured;
use panorelay_fuzz::{Hostile, Plot, play};

libfuzzer_sys::fuzz_target!(
    init: {
        let honest = Unstructured::new(&[]).arbitrary().unwrap();
        assert!(play(Hostile::Clients, honest) > 10, "unaltered, the call must work");
    },
    |plot: Plot| { play(Hostile::Clients, plot); }
);
