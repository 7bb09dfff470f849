//! An RTMP publisher's bytes, altered and cut into pieces. No media passes before the key is accepted.
#![no_main]

use panorelay_fuzz::Splice;
use panorelay_ingest::rtmp::{Event, Session};

const HANDSHAKE: [u8; 1 + 2 * 1536] = [3; _];

/// A message of under 128 bytes, in one chunk.
fn message(kind: u8, body: &[u8]) -> Vec<u8> {
    [&[3, 0, 0, 0, 0, 0, body.len() as u8, kind, 1, 0, 0, 0], body].concat()
}

fn command(name: &str, rest: &[u8]) -> Vec<u8> {
    message(20, &[&[2, 0, name.len() as u8], name.as_bytes(), &[0; 9], &[5], rest].concat())
}

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Splice>)| panorelay_fuzz::bounded(64, || run(input)));

fn run(input: (u8, Vec<Splice>)) {
    let (piece, splices) = input;
    let mut bytes = [
        command("connect", &[]),
        message(1, &[0, 0, 16, 0]),
        message(5, &[0, 0, 1, 0]),
        command("createStream", &[]),
        command("publish", b"\x02\0\x03key"),
        message(18, b"\x02\0\x0d@setDataFrame\x05"),
        message(9, &[0x17; 40]),
        message(8, &[0xaf; 20]),
        command("deleteStream", &[]),
    ]
    .concat();
    splices.iter().for_each(|splice| splice.apply(&mut bytes));

    let (mut session, mut is_accepted) = (Session::default(), false);
    for piece in [&HANDSHAKE[..]].into_iter().chain(bytes.chunks(usize::from(piece) + 1)) {
        session.receive(piece);
        loop {
            match session.poll() {
                Ok(Some(Event::Publish(key))) if key == "key" => {
                    session.accept();
                    is_accepted = true;
                }
                Ok(Some(Event::Flv(tag))) => {
                    let length = u32::from_be_bytes([0, tag[1], tag[2], tag[3]]) as usize;
                    assert!(is_accepted && tag.len() == length + 15);
                }
                Ok(None) => break,
                Ok(Some(Event::Publish(_) | Event::End)) | Err(_) => return,
            }
        }
    }
}
