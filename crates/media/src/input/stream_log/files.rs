//! The kinds of file in a log.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::{Buf, Bytes};
use panorelay_proto::recording::StreamId;
use panorelay_proto::room::{ParticipantId, Voice};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{TakeId, checksum};
use serde::{Deserialize, Serialize};

use crate::input::demux::{Codec, Container, Kind, Piece};
use crate::input::push::Timed;
use crate::{Jump, Optics, Provenance, Reading};

/// How far pictures and sound of one moment may lie apart in a stream.
pub const MARGIN_S: f64 = 1.5;
pub const SEGMENT: &str = "pieces";
pub const VOICES: &str = "voices";
pub const SETTLED: &str = "settled.json";
/// Logs of fd232922 name the times that a deletion covers in this file.
const DELETED: &str = "deleted";
pub const SETUP: &str = "setup.json";
pub const OPENING: &str = "opening.json";
pub const OPENING_BYTES: &str = "opening";
pub const STRETCH: &str = "take";

/// What another process must know in order to record a logged stream.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct LogSetup {
    /// The stream that it is part of. None if that is not recorded, and in logs of fd232922.
    #[serde(default)]
    pub stream: Option<StreamId>,
    /// What is added to its times to make that stream's, which may have had other connections.
    #[serde(default)]
    pub offset_s: f64,
    /// The field of view with which its pictures are stitched, if they are dual fisheye.
    pub fisheye_fov_deg: Option<f32>,
    /// Whether they are whole spheres whatever their proportions, unless they state a projection.
    #[serde(default)]
    pub is_equirectangular: bool,
    /// The number of its take, if it crashes before it has one.
    pub first_take: TakeId,
    /// The most pixels around that take's horizon.
    pub max_width: usize,
    /// That of a stream which may move between tilers.
    pub provenance: Option<Provenance>,
    /// Whether its timestamps set its pace, and not its sender.
    #[serde(default)]
    pub is_piped: bool,
}

impl LogSetup {
    /// What is known of its pictures beyond the stream.
    pub fn optics(&self) -> Optics {
        Optics {
            fisheye_fov_deg: self.fisheye_fov_deg,
            is_equirectangular: self.is_equirectangular,
        }
    }

    /// The same with other optics.
    pub fn with(self, Optics { fisheye_fov_deg, is_equirectangular }: Optics) -> Self {
        Self { fisheye_fov_deg, is_equirectangular, ..self }
    }
}

/// What a log's `setup.json` holds. None if its stream had not begun.
pub fn read_setup(folder: &Path) -> io::Result<Option<(Container, LogSetup)>> {
    let bytes = read_or_empty(&folder.join(SETUP))?;
    Ok((!bytes.is_empty()).then(|| serde_json::from_slice(&bytes)).transpose()?)
}

pub fn read_or_empty(path: &Path) -> io::Result<Vec<u8>> {
    if path.try_exists()? { fs::read(path) } else { Ok(Vec::new()) }
}

/// The files of one kind, by the numbers that they are named after.
pub fn list(folder: &Path, extension: &str) -> io::Result<BTreeMap<i64, PathBuf>> {
    let paths = fs::read_dir(folder)?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>()?;
    let of_kind = paths.into_iter().filter(|it| it.extension().is_some_and(|it| it == extension));
    Ok(of_kind.filter_map(|path| Some((path.file_stem()?.to_str()?.parse().ok()?, path))).collect())
}

/// A head and some bytes, after the length and the checksum of both.
pub fn encode(head: &impl Serialize, bytes: &[u8]) -> Vec<u8> {
    let mut record = postcard::to_extend(head, vec![0; 8]).expect("a vector has room");
    record.extend(bytes);
    let words = [record.len() as u32 - 8, checksum(&record[8..])];
    record[..8].copy_from_slice(words.map(u32::to_be_bytes).as_flattened());
    record
}

/// Takes the next record of a file. None at its end, or where it is torn.
pub fn decode<'a, Head: Deserialize<'a>>(file: &mut &'a [u8]) -> Option<(Head, &'a [u8])> {
    let (len, sum) = (file.try_get_u32().ok()?, file.try_get_u32().ok()?);
    postcard::take_from_bytes(file.split_off(..len as usize).filter(|it| checksum(it) == sum)?).ok()
}

/// Which piece of its stream a record holds. One that has to wait for the clock is logged before that too.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Label {
    pub number: u64,
    pub is_timed: bool,
}

impl Label {
    /// That of a piece which has its time, and is in no folder.
    pub const UNNUMBERED: Self = Self { number: 0, is_timed: true };
}

/// What a segment has before a piece's bytes.
#[derive(Serialize, Deserialize)]
struct PieceHead<'a> {
    label: Label,
    is_sound: bool,
    codec_id: u8,
    codec_setup: &'a [u8],
    time: Option<i64>,
    shown_after: i64,
    length: Option<i64>,
    begins_picture: bool,
    is_key: bool,
    fps: f64,
    jump: Option<(bool, f64, Reading)>,
}

/// A piece, as a segment holds it.
pub fn encode_piece(label: Label, piece: &Piece, fps: f64, jump: Option<Jump>) -> Vec<u8> {
    let head = PieceHead {
        label,
        is_sound: piece.kind == Kind::Sound,
        codec_id: piece.codec.id,
        codec_setup: &piece.codec.setup,
        time: piece.time,
        shown_after: piece.shown_after,
        length: piece.length,
        begins_picture: piece.begins_picture,
        is_key: piece.is_key,
        fps,
        jump: jump.map(|it| (it.is_sound, it.size_s, it.reading)),
    };
    encode(&head, &piece.bytes)
}

/// Some pieces that have their times, as a segment.
pub fn encode_segment(pieces: &[Arc<Timed>]) -> Vec<u8> {
    let encode = |it: &Arc<Timed>| encode_piece(Label::UNNUMBERED, &it.piece, it.fps, it.jump);
    pieces.iter().map(encode).collect::<Vec<_>>().concat()
}

/// The file of the segment with this name.
pub fn segment_path(folder: &Path, name: i64) -> PathBuf {
    folder.join(format!("{name}.{SEGMENT}"))
}

/// Takes the next piece of a segment.
pub fn decode_piece(segment: &mut &[u8]) -> Option<(Label, Timed)> {
    let (head, bytes) = decode::<PieceHead>(segment)?;
    let piece = Piece {
        kind: if head.is_sound { Kind::Sound } else { Kind::Picture },
        codec: Arc::new(Codec { id: head.codec_id, setup: head.codec_setup.into() }),
        time: head.time,
        shown_after: head.shown_after,
        length: head.length,
        begins_picture: head.begins_picture,
        is_key: head.is_key,
        bytes: bytes.into(),
    };
    let jump = head.jump.map(|(is_sound, size_s, reading)| Jump { is_sound, size_s, reading });
    Some((head.label, Timed { piece, fps: head.fps, jump }))
}

#[derive(Serialize, Deserialize)]
enum VoiceHead {
    Heard { time_s: f64, from: ParticipantId, index: u32 },
    OldestKept,
}

/// The record of a voice that belongs at this time of the stream.
pub fn encode_voice(time_s: f64, voice: &Voice) -> Vec<u8> {
    encode(&VoiceHead::Heard { time_s, from: voice.from, index: voice.index }, &voice.packet)
}

/// The record which says that a kept frame carries the oldest voice that none did.
pub fn encode_voice_kept() -> Vec<u8> {
    encode(&VoiceHead::OldestKept, &[])
}

/// The voices of a log that no kept frame carries, each after its time.
pub fn read_voices(folder: &Path) -> io::Result<Vec<(f64, Voice)>> {
    let (bytes, mut voices) = (read_or_empty(&folder.join(VOICES))?, VecDeque::new());
    let mut rest = &bytes[..];
    while let Some((head, packet)) = decode(&mut rest) {
        match head {
            VoiceHead::Heard { time_s, from, index } => {
                let packet = Bytes::copy_from_slice(packet);
                voices.push_back((time_s, Voice { from, index, packet }));
            }
            VoiceHead::OldestKept => _ = voices.pop_front(),
        }
    }
    Ok(voices.into())
}

/// The pictures that need no recording from a log, if it says. One that a power cut has torn names none.
pub fn read_settled(folder: &Path) -> io::Result<Option<Vec<Range<f64>>>> {
    let path = folder.join(SETTLED);
    let bytes = path.try_exists()?.then(|| fs::read(path)).transpose()?;
    Ok(bytes.map(|json| serde_json::from_slice(&json).unwrap_or_default()))
}

/// The times that a log of fd232922 has last noted as deleted, in those that all its tilers shared.
pub fn read_deleted(folder: &Path) -> io::Result<Option<(f64, f64)>> {
    let bytes = read_or_empty(&folder.join(DELETED))?;
    let mut rest = &bytes[..];
    Ok(std::iter::from_fn(|| decode(&mut rest)).last().map(|(times_s, _)| times_s))
}

/// The part of a stream that one take has, and what another take needs to go on from there.
///
/// Its file begins with `kept_s` and `encoded_s`, which are overwritten at each frame. The rest follows as JSON.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stretch {
    pub take: Take,
    pub lineage_seed: [u8; 32],
    #[serde(default)]
    pub shift_s: f64,
    /// How many numbers above its own another process may give to takes of the same pictures.
    #[serde(default)]
    pub skipped_numbers: u64,
    pub from_s: f64,
    /// Where those of its frames end that are in the spool, or on two relays.
    #[serde(skip)]
    pub kept_s: f64,
    /// Where those end that it has begun to encode.
    #[serde(skip)]
    pub encoded_s: f64,
}

impl Stretch {
    pub fn half_frame_s(&self) -> f64 {
        0.5 / self.take.fps
    }

    /// The pictures that it has kept.
    pub fn pictures_s(&self) -> Range<f64> {
        self.from_s - self.half_frame_s()..self.kept_s - self.half_frame_s()
    }

    pub fn path(&self, folder: &Path) -> PathBuf {
        folder.join(format!("{}.{STRETCH}", self.take.id.0))
    }

    pub fn create(&self, folder: &Path) -> io::Result<File> {
        let new = folder.join("take.new");
        let mut file = File::create(&new)?;
        file.write_all(&[self.ends(), serde_json::to_vec(self)?].concat())?;
        fs::rename(new, self.path(folder)).map(|()| file)
    }

    pub fn update(&self, file: &File) -> io::Result<()> {
        file.write_all_at(&self.ends(), 0)
    }

    fn ends(&self) -> Vec<u8> {
        [self.kept_s, self.encoded_s].map(f64::to_be_bytes).concat()
    }

    /// Those of a log. A file that a crash has left empty is of no take.
    pub fn read_all(folder: &Path) -> io::Result<Vec<Self>> {
        let mut all = Vec::new();
        for path in list(folder, STRETCH)?.into_values() {
            let bytes = fs::read(path)?;
            if let Some((mut ends, json)) = bytes.split_at_checked(2 * size_of::<f64>()) {
                let (kept_s, encoded_s) = (ends.get_f64(), ends.get_f64());
                all.push(Self { kept_s, encoded_s, ..serde_json::from_slice(json)? });
            }
        }
        Ok(all)
    }
}
