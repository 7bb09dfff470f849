//! Member records, from a file or from etcd. Whatever is accepted can be used.
#![no_main]

use panorelay_fuzz::{Splice, member};
use panorelay_node::relay::parse_member;
use panorelay_proto::placement;
use panorelay_relay::admission;

const RECORD: &str = r#"{"id":1,"host":"10.0.0.1","ports":[4433,4434],"recorder_port":4435,
    "capacity":10000000000,"zone":"a","draining":false,"web":{"name":"a.example","http_port":443}}"#;

libfuzzer_sys::fuzz_target!(|splices: Vec<Splice>| {
    let mut bytes = RECORD.into();
    splices.iter().for_each(|splice| splice.apply(&mut bytes));
    let Ok(parsed) = parse_member(&bytes) else { return };
    assert_eq!(parse_member(&serde_json::to_vec(&parsed).unwrap()).as_ref(), Ok(&parsed));
    let (call, members) = ("hall".parse().unwrap(), [member(0), parsed.clone(), parsed]);
    placement::rank(&call, &members, 3).iter().for_each(|it| drop(placement::router(&call, it)));
    assert!((0.0..=1.0).contains(&admission::threshold(&members, "", &[])));
});
