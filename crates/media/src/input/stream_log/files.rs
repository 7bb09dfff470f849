//! The two kinds of file in a log.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Buf;
use panorelay_proto::take::Take;
use panorelay_proto::unit::checksum;
use serde::{Deserialize, Serialize};

use crate::input::demux::{Codec, Container, Kind, Piece};
use crate::input::push::Timed;
use crate::{Jump, Reading};

pub const SEGMENT: &str = "pieces";
const STRETCH: &str = "take";

/// The files of one kind, by the numbers that they are named after.
pub fn list(folder: &Path, extension: &str) -> io::Result<BTreeMap<i64, PathBuf>> {
    let paths = fs::read_dir(folder)?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>()?;
    let of_kind = paths.into_iter().filter(|it| it.extension().is_some_and(|it| it == extension));
    Ok(of_kind.filter_map(|path| Some((path.file_stem()?.to_str()?.parse().ok()?, path))).collect())
}

/// What a segment has before a piece's bytes. Before both are their length and their checksum.
#[derive(Serialize, Deserialize)]
struct Head<'a> {
    is_sound: bool,
    codec_id: u8,
    codec_setup: &'a [u8],
    time: Option<i64>,
    shown_after: i64,
    begins_picture: bool,
    is_key: bool,
    fps: f64,
    jump: Option<(bool, f64, Reading)>,
}

/// A piece, as a segment holds it.
pub fn encode(Timed { piece, fps, jump }: &Timed) -> Vec<u8> {
    let head = Head {
        is_sound: piece.kind == Kind::Sound,
        codec_id: piece.codec.id,
        codec_setup: &piece.codec.setup,
        time: piece.time,
        shown_after: piece.shown_after,
        begins_picture: piece.begins_picture,
        is_key: piece.is_key,
        fps: *fps,
        jump: jump.map(|it| (it.is_sound, it.size_s, it.reading)),
    };
    let mut record = postcard::to_extend(&head, vec![0; 8]).expect("a vector has room");
    record.extend(&piece.bytes);
    let words = [record.len() as u32 - 8, checksum(&record[8..])];
    record[..8].copy_from_slice(words.map(u32::to_be_bytes).as_flattened());
    record
}

/// Takes the next piece of a segment. None at its end, or where it is torn.
pub fn decode(segment: &mut &[u8]) -> Option<Timed> {
    let (len, sum) = (segment.try_get_u32().ok()?, segment.try_get_u32().ok()?);
    let record = segment.split_off(..len as usize).filter(|it| checksum(it) == sum)?;
    let (head, bytes) = postcard::take_from_bytes::<Head>(record).ok()?;
    let piece = Piece {
        kind: if head.is_sound { Kind::Sound } else { Kind::Picture },
        codec: Arc::new(Codec { id: head.codec_id, setup: head.codec_setup.into() }),
        time: head.time,
        shown_after: head.shown_after,
        length: None,
        begins_picture: head.begins_picture,
        is_key: head.is_key,
        bytes: bytes.into(),
    };
    let jump = head.jump.map(|(is_sound, size_s, reading)| Jump { is_sound, size_s, reading });
    Some(Timed { piece, fps: head.fps, jump })
}

/// The part of a stream that one take has, and all that another take needs to go on from there.
///
/// Its file begins with `until_s`, which is overwritten at each frame. The rest follows as JSON.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stretch {
    pub take: Take,
    pub container: Container,
    pub fisheye_fov_deg: Option<f32>,
    pub lineage_seed: [u8; 32],
    pub from_s: f64,
    #[serde(skip)]
    pub until_s: f64,
}

impl Stretch {
    pub fn create(&self, folder: &Path) -> io::Result<File> {
        let path = folder.join(self.take.id.0.to_string());
        let mut file = File::create(&path)?;
        file.write_all(&[&self.until_s.to_be_bytes()[..], &serde_json::to_vec(self)?].concat())?;
        file.sync_data()?;
        fs::rename(&path, path.with_extension(STRETCH)).map(|()| file)
    }

    pub fn extend(file: &File, until_s: f64) -> io::Result<()> {
        file.write_all_at(&until_s.to_be_bytes(), 0)
    }

    /// Those of a log, in the order of the stream.
    pub fn read_all(folder: &Path) -> io::Result<Vec<Self>> {
        let read = |path| {
            let bytes = fs::read(path)?;
            let (until_s, json) = bytes.split_first_chunk().ok_or(io::ErrorKind::UnexpectedEof)?;
            Ok(Self { until_s: f64::from_be_bytes(*until_s), ..serde_json::from_slice(json)? })
        };
        let mut all =
            list(folder, STRETCH)?.into_values().map(read).collect::<io::Result<Vec<_>>>()?;
        all.sort_by(|a, b| a.from_s.total_cmp(&b.from_s));
        Ok(all)
    }
}
