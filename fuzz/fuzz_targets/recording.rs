//! A take's log on a relay's disk, and a fetched recording: the same records, altered before and
//! after their checksums are made.
#![no_main]

#[path = "../../crates/storage/src/recording/crc.rs"]
mod crc;
#[allow(dead_code, reason = "only its reading half is fuzzed")]
#[path = "../../crates/storage/src/recording/log.rs"]
mod log;
#[allow(dead_code, reason = "the archive alone copies records")]
#[path = "../../crates/storage/src/recording/record.rs"]
mod record;
#[path = "../../crates/storage/src/recording/scan.rs"]
mod scan;

use std::fs::File;
use std::sync::Arc;

use arbitrary::Arbitrary;
use panorelay_fuzz::{Splice, take};
use panorelay_node::recording::read_fetched;
use panorelay_proto::recording::{Manifest, RecordedFrame};
use panorelay_proto::unit::{Track, Unit, UnitId, checksum};
use panorelay_proto::units::Time;
use record::{HEAD_BYTES, Record};

#[derive(Arbitrary, Debug)]
struct Piece {
    /// None for a manifest.
    frame: Option<u8>,
    mark: u8,
    synced_bytes: u16,
    before: Vec<Splice>,
    after: Option<Splice>,
}

fn manifest() -> Manifest {
    let mut manifest = Manifest::new("hall".parse().unwrap(), take());
    manifest.saved = (0..100).into();
    manifest.close(200);
    manifest
}

impl Piece {
    fn bytes(&self) -> Vec<u8> {
        let record =
            self.frame.map(u32::from).map_or(Record::Manifest(manifest().into()), |frame| {
                let id = UnitId { track: Track::BASE, frame };
                let unit =
                    Unit::seal(take().id, id, frame.checked_sub(1), Time(0), vec![7; 9].into());
                Record::Frame(RecordedFrame {
                    frame,
                    units: std::iter::repeat_n(Arc::new(unit), 2).collect(),
                })
            });
        let mut head = Vec::new();
        let mark = record::Mark::new(u32::from(self.mark % 3));
        let encoded = record.encode_marked(mark, self.synced_bytes.into());
        record::write_records(&mut head, &[encoded]).unwrap();
        let mut body = head.split_off(HEAD_BYTES);
        self.before.iter().for_each(|splice| splice.apply(&mut body));
        head[8..12].copy_from_slice(&(body.len() as u32).to_be_bytes());
        head[20..24].copy_from_slice(&checksum(&body).to_be_bytes());
        let sum = checksum(&head[..24]);
        let mut bytes = [&head[..24], &sum.to_be_bytes(), &body].concat();
        self.after.iter().for_each(|splice| splice.apply(&mut bytes));
        bytes
    }
}

libfuzzer_sys::fuzz_target!(|pieces: Vec<Piece>| {
    let bytes: Vec<u8> = pieces.iter().flat_map(Piece::bytes).collect();
    let whole = read_fetched(&bytes[..]).all(|record| record.is_ok());
    assert!(whole || pieces.iter().any(|it| it.after.is_some() || !it.before.is_empty()));

    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    let key = manifest().key();
    let recover = || log::recover(file.path(), &key, None, &mut None, log::LIVE_TAIL_BYTES);
    let (found, again) = (recover().unwrap(), recover().unwrap());
    assert_eq!((&found.frames, found.bytes), (&again.frames, again.bytes));
    let file = File::open(&file).unwrap();
    for &(listed, offset) in &found.frames {
        if let Some(record) = log::read(&file, offset).unwrap() {
            assert!(matches!(record, Record::Frame(frame) if frame.frame == listed));
        }
    }
});
