//! The built-in scene, encoded once and then replayed for ever.
//!
//! The walk repeats exactly, so a small machine can send it at a size that it could never encode
//! live, and keep its cores for the relays and the browser of a demonstration.
//!
//! A loop's file is pieces, each after its length as four bytes in network order: the take and the
//! catalog as JSON, then each unit's header as JSON followed by its bytes.

use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::path::Path;

use bytes::{Buf, Bytes};
use panorelay_proto::catalog::Catalog;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Header, TakeId, Track, Unit, UnitId, checksum};
use panorelay_proto::units::Time;

use crate::{Codec, Error, Format, Scene, Settings, Source, SphereEncoder, sound};

/// Frames from one keyframe to the next. It divides a lap at any whole frame rate.
const KEYFRAME_INTERVAL: Frame = Scene::LAP_S;

/// One lap of the scene, and enough more that every track has a whole lap from a keyframe on.
pub struct PreEncodedLoop {
    take: Take,
    /// As it was at the last frame.
    catalog: Catalog,
    frames: Vec<Vec<Unit>>,
}

impl PreEncodedLoop {
    /// How many frames a loop of this format holds.
    pub fn frames(format: &Format) -> Frame {
        Scene::LAP_S * format.fps as Frame + KEYFRAME_INTERVAL
    }

    /// Encodes the scene, calling `progress` for each of [`Self::frames`].
    pub fn encode(format: &Format, mut progress: impl FnMut()) -> Result<Self, Error> {
        let mut scene = Scene::new(format.fps);
        let settings =
            Settings { keyframe_interval: Some(KEYFRAME_INTERVAL), ..Settings::default() };
        let mut encoder = SphereEncoder::new(TakeId(1), format, &mut scene, settings)?;
        let take = encoder.take().clone();
        let frames = (0..Self::frames(format)).map(|frame| {
            scene.advance()?;
            progress();
            encoder.encode(&scene, Time(0) + take.frame_interval() * frame.into())
        });
        let frames = frames.collect::<Result<_, _>>()?;
        Ok(Self { take, catalog: encoder.catalog().clone(), frames })
    }

    /// Writes its pieces.
    pub fn write(&self, out: impl Write) -> io::Result<()> {
        let mut out = BufWriter::new(out);
        let mut write = |piece: &[u8]| {
            out.write_all(&(piece.len() as u32).to_be_bytes()).and_then(|()| out.write_all(piece))
        };
        write(&serde_json::to_vec(&self.take)?)?;
        write(&serde_json::to_vec(&self.catalog)?)?;
        for unit in self.frames.iter().flatten() {
            write(&serde_json::to_vec(&unit.header)?)?;
            write(&unit.bytes)?;
        }
        out.flush()
    }

    /// The loop in a file, if there is a whole and intact one of this format.
    pub fn load(path: &Path, format: &Format) -> Option<Self> {
        let mut rest = Bytes::from(std::fs::read(path).ok()?);
        let mut piece = || {
            let len = rest.try_get_u32().ok()? as usize;
            (len <= rest.len()).then(|| rest.split_to(len))
        };
        let take = format.take(TakeId(1), Codec::H264, true);
        (piece()? == serde_json::to_vec(&take).ok()?).then_some(())?;
        let catalog = serde_json::from_slice(&piece()?).ok()?;
        let mut unit = |id| {
            let (header, bytes): (Header, _) = (serde_json::from_slice(&piece()?).ok()?, piece()?);
            let is_intact = header.id() == id && header.checksum == checksum(&bytes);
            is_intact.then_some(Unit { header, bytes })
        };
        let frame = |frame| take.tracks().map(|track| unit(UnitId { track, frame })).collect();
        Some(Self {
            frames: (0..Self::frames(format)).map(frame).collect::<Option<_>>()?,
            take,
            catalog,
        })
    }

    /// Whether writing a loop at `path` would destroy nothing but another loop.
    pub fn may_replace(path: &Path) -> bool {
        let mut start = [0; 10];
        let len = File::open(path).and_then(|mut file| file.read(&mut start)).unwrap_or(0);
        len == 0 || start.ends_with(br#"{"id":"#)
    }

    /// What the camera declares to replay it as take `id`.
    pub fn take(&self, id: TakeId) -> Take {
        Take { id, ..self.take.clone() }
    }

    /// What the camera tells relays of the tracks of take `id`.
    pub fn catalog(&self, id: TakeId) -> Catalog {
        Catalog { take: id, ..self.catalog.clone() }
    }

    /// Any frame of the endless replay. Each track loops at a keyframe of its own, so that every
    /// unit still follows the very parent that it was predicted from.
    pub fn replay(&self, take: TakeId, frame: Frame, captured: Time) -> Vec<Unit> {
        let lap = self.frames.len() as Frame - KEYFRAME_INTERVAL;
        let unit = |track: Track| {
            let stored = |frame: Frame| &self.frames[frame as usize][track.index()];
            let start = (1..KEYFRAME_INTERVAL).find(|&at| stored(at).header.parent.is_none());
            let laps = frame.saturating_sub(start.unwrap_or(KEYFRAME_INTERVAL)) / lap;
            let Unit { header, bytes } = stored(frame - laps * lap);
            let parent = header.parent.map(|parent| parent + laps * lap);
            let bytes = match track {
                Track::SOUND => sound::delayed(bytes, laps * Scene::LAP_S),
                _ => bytes.clone(),
            };
            Unit::seal(take, UnitId { track, frame }, parent, captured, bytes)
        };
        self.take.tracks().map(unit).collect()
    }
}
