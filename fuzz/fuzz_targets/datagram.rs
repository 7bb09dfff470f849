//! Media, reports and arrivals. What can be read can be written and read again.
#![no_main]

use panorelay_proto::wire::Datagram;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| panorelay_fuzz::bounded(1, || run(bytes)));

fn run(bytes: &[u8]) {
    let mut again = Vec::new();
    let Ok(datagram) = Datagram::decode(bytes) else { return };

    datagram.encode(&mut again);
    let again = Datagram::decode(&again).expect("what was written can be read");
    // A report's angles are rounded each time.
    assert!(matches!(datagram, Datagram::Report(_)) || again == datagram);
}
