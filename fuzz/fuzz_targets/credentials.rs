//! Tokens, tickets and key files. Nothing that was not signed gives a right.
#![no_main]

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use jsonwebtoken::{Algorithm, EncodingKey, crypto};
use panorelay_fuzz::Splice;
use panorelay_node::keys::Keys;
use panorelay_proto::access::{Authority, Pass, Right, Terms, Ticket, ViewerId};

const KEY: &str = "0123456789abcdef0123456789abcdef";
const HEADER: &str = r#"{"alg":"HS256","typ":"JWT"}"#;
const CLAIMS: &str = r#"{"call":"hall","right":["watch"],"exp":9999999999,"nbf":1}"#;

fn altered(text: &str, splices: &[Splice]) -> String {
    let mut bytes = text.into();
    splices.iter().for_each(|splice| splice.apply(&mut bytes));
    String::from_utf8_lossy(&bytes).into()
}

fn signed(header: &str, claims: &str) -> String {
    let text = format!("{}.{}", BASE64.encode(header), BASE64.encode(claims));
    let key = EncodingKey::from_secret(KEY.as_bytes()).unwrap();
    format!("{text}.{}", crypto::sign(text.as_bytes(), &key, Algorithm::HS256).unwrap())
}

libfuzzer_sys::fuzz_target!(|splices: Vec<Splice>| {
    let (keys, call) = (Keys::parse(KEY).unwrap(), "hall".parse().unwrap());
    Keys::parse(&altered(KEY, &splices)).ok();

    let genuine = signed(HEADER, CLAIMS);
    let forged = altered(&genuine, &splices);
    assert_eq!(keys.check(&forged, &call, Right::Watch).is_ok(), forged == genuine);
    for token in
        [signed(&altered(HEADER, &splices), CLAIMS), signed(HEADER, &altered(CLAIMS, &splices))]
    {
        keys.check(&token, &call, Right::Watch).ok();
        assert!(keys.check(&token, &call, Right::Peer).is_err());
    }

    let pass = Pass::new(&keys, ViewerId(7), Terms { has_arrived: true, ..Terms::default() });
    let Ticket(genuine) = Ticket::issue(&keys, &call, "token", &pass);
    let forged = Ticket(altered(&genuine, &splices));
    let admitted = forged.check(&keys, &call, "token").is_some();
    assert!(!admitted || forged.0.eq_ignore_ascii_case(&genuine));
});
