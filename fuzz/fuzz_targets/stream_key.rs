//! Stream keys. Whatever text is accepted gives exactly the rights that were signed.
#![no_main]

use std::time::Duration;

use panorelay_fuzz::Splice;
use panorelay_ingest::StreamKey;
use panorelay_node::keys::Keys;

libfuzzer_sys::fuzz_target!(|splices: Vec<Splice>| {
    let keys = Keys::parse("0123456789abcdef0123456789abcdef").unwrap();
    let genuine = StreamKey::new("site-2".parse().unwrap(), false, Duration::MAX);
    let mut bytes = genuine.sign(&keys).into();
    splices.iter().for_each(|splice| splice.apply(&mut bytes));
    if let Ok(key) =
        StreamKey::verify(&String::from_utf8_lossy(&bytes), &keys, &|_| Default::default())
    {
        assert_eq!(key, genuine);
    }
});
