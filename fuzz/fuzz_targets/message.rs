//! The messages of a stream. The two hostile targets alter real ones of every kind.
#![no_main]

use panorelay_proto::wire::Message;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| panorelay_fuzz::bounded(4, || run(bytes)));

fn run(bytes: &[u8]) {
    let with_length = [&(bytes.len() as u32).to_be_bytes(), bytes].concat();
    for stream in [bytes, &with_length] {
        let Ok(Some((message, len))) = Message::decode(stream) else { continue };
        assert_eq!(Message::decode(&stream[..len - 1]).ok().flatten(), None);
        let mut again = Vec::new();
        message.encode(&mut again);
        assert!(matches!(Message::decode(&again), Ok(Some(_))));
    }
}
