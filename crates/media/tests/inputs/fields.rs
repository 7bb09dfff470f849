//! Interlaced H.264 whose fields each have a timestamp. No encoder at hand writes that, so this does.

use std::io::Cursor;

use panorelay_media::{Container, Push, Source};

use crate::{ffmpeg, next_picture};

const PICTURES: usize = 100;
const GROUP: usize = 25;
/// The macroblocks of one field of 384x192.
const ACROSS: usize = 24;
const DOWN: usize = 6;

/// An Exp-Golomb code, as text.
fn golomb(number: usize) -> String {
    format!("{}{:b}", "0".repeat((number + 1).ilog2() as usize), number + 1)
}

/// A unit of these bits, after its length in so many bytes.
fn unit(head: u8, mut bits: String, length_bytes: usize) -> Vec<u8> {
    bits += "1";
    bits += &"0".repeat(bits.len().wrapping_neg() % 8);
    let mut bytes = vec![head];
    for at in (0..bits.len()).step_by(8) {
        let byte = u8::from_str_radix(&bits[at..at + 8], 2).unwrap();
        bytes.extend((byte <= 3 && bytes.ends_with(&[0, 0])).then_some(3));
        bytes.push(byte);
    }
    [&(bytes.len() as u32).to_be_bytes()[4 - length_bytes..], &bytes].concat()
}

/// A field whose first row of macroblocks is raw, and is copied downwards. Its brightness rises with its number.
fn field(number: usize, is_bottom: usize) -> Vec<u8> {
    let (place, is_idr) = (number % GROUP, number.is_multiple_of(GROUP) && is_bottom == 0);
    let mut bits = format!("1{}1{place:08b}1{is_bottom}", golomb(7));
    bits += &golomb(number / GROUP % 2).repeat(is_idr.into());
    bits += &format!(
        "{:08b}{}1{}",
        2 * place + is_bottom,
        "0".repeat(1 + usize::from(is_idr)),
        golomb(1)
    );
    for _ in 0..ACROSS {
        bits += &golomb(25);
        bits += &"0".repeat(bits.len().wrapping_neg() % 8);
        bits += &(format!("{:08b}", 50 + number).repeat(256) + &"10000000".repeat(128));
    }
    bits += &("01011000011".repeat(ACROSS) + &"010111".repeat(ACROSS * (DOWN - 2)));
    unit(if is_idr { 0x65 } else { 0x61 }, bits, 4)
}

fn flv() -> Vec<u8> {
    let tag = |ms: usize, body: Vec<u8>| {
        let [len, ms] = [body.len(), ms].map(|it| (it as u32).to_be_bytes());
        [&[9], &len[1..], &ms[1..], &[0; 4], &body, &(body.len() as u32 + 11).to_be_bytes()]
            .concat()
    };
    let numbers = [0, 4, 0, 4, 2].map(golomb).concat();
    let size = golomb(ACROSS - 1) + &golomb(DOWN - 1);
    let timing = format!("00001{:032b}{:032b}10000", 1, 50);
    let sequence = unit(0x67, format!("{:08b}{:016b}{numbers}0{size}00101{timing}", 77, 30), 2);
    let picture = unit(0x68, "1100111000111100".into(), 2);
    let setup =
        [&[0x17, 0, 0, 0, 0, 1, 77, 0, 30, 0xff, 0xe1][..], &sequence, &[1], &picture].concat();
    let fields = (0..2 * PICTURES).flat_map(|nth| {
        let kind = if nth % (2 * GROUP) == 0 { 0x17 } else { 0x27 };
        tag(20 * nth, [vec![kind, 1, 0, 0, 0], field(nth / 2, nth % 2)].concat())
    });
    [b"FLV\x01\x01\0\0\0\x09\0\0\0\0".to_vec(), tag(0, setup), fields.collect()].concat()
}

#[test]
fn two_fields_are_one_picture_although_each_has_a_timestamp() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, flv()).unwrap();
    let transport = ffmpeg(&format!("-i {} -c copy -f mpegts -", file.path().display()));
    for (container, bytes) in [(Container::Flv, flv()), (Container::MpegTs, transport)] {
        let push = Push::probe(container, Cursor::new(bytes)).unwrap();
        assert_eq!(push.found().fps, 25.0, "{container:?}");
        let mut input = push.decode(25.0).unwrap();
        input.hurry(240.0);
        let shown = std::iter::from_fn(|| next_picture(&mut input)).map(|it| it.bytes()[0]);
        assert_eq!(Vec::from_iter(shown.map(usize::from)), Vec::from_iter(50..50 + PICTURES));
        assert_eq!((input.account().balance().lost, input.fps()), (0, 25.0));
    }
}
