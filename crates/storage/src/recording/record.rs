//! The format of recordings in files: a run of records, each a manifest or a frame.
//!
//! A relay's logs and a fetched recording are the same in this. `docs/dev/recorder.md` has the bytes.

use std::io::{self, IoSlice, Write};
use std::num::NonZeroU32;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use panorelay_proto::recording::{Manifest, RecordedFrame};
use panorelay_proto::unit::{Frame, Header, Unit, checksum};

use super::crc;

/// Starts every record, so that a reader can find its way again after damage.
pub(super) const MAGIC: [u8; 4] = *b"Pan1";
/// The size of a [`Head`].
pub(super) const HEAD_BYTES: usize = 28;
/// Stands for the frame number in a manifest's head.
const MANIFEST: u32 = u32::MAX;
/// More than any frame that a recorder accepts. It bounds what a bad file can make us allocate.
const MAX_BODY_BYTES: u32 = 80 << 20;

/// A random number that never leaves its log, so that no payload can imitate a record of that log.
pub(super) type Mark = NonZeroU32;

/// What a file of recordings is made of.
#[derive(Clone, Debug, PartialEq)]
pub enum Record {
    /// What is known of the take that the frames after it belong to.
    Manifest(Box<Manifest>),
    /// One frame.
    Frame(RecordedFrame),
}

/// What precedes each record's body. It has a checksum of its own, so that a file can be walked
/// without reading the bodies.
#[derive(Clone, Copy, Debug)]
pub(super) struct Head {
    /// None for a manifest.
    pub frame: Option<Frame>,
    pub body_bytes: u32,
    /// The same in every record of a file. None outside a log, and in logs from before there were marks.
    pub mark: Option<Mark>,
    /// How much of the file had been synced when this was written. Only the rest can be torn.
    pub synced_bytes: u64,
    body_checksum: u32,
}

impl Head {
    /// None unless `bytes` start with an intact head.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (covered, sum) = bytes.get(..HEAD_BYTES)?.split_last_chunk()?;
        let mut fields = covered.strip_prefix(&MAGIC)?;
        let head = Self {
            frame: Some(fields.get_u32()).filter(|&frame| frame != MANIFEST),
            body_bytes: fields.get_u32(),
            mark: Mark::new(fields.get_u32()),
            synced_bytes: fields.get_u32().into(),
            body_checksum: fields.get_u32(),
        };
        let intact = checksum(covered) == u32::from_be_bytes(*sum);
        (intact && head.body_bytes <= MAX_BODY_BYTES).then_some(head)
    }

    /// The size of the whole record.
    pub fn record_bytes(&self) -> u64 {
        HEAD_BYTES as u64 + u64::from(self.body_bytes)
    }
}

/// A record's bytes. Those of its units stay where they are.
pub(super) struct Encoded {
    /// The head, then the manifest or the header of each unit.
    own: Vec<u8>,
    units: Arc<[Arc<Unit>]>,
}

impl Encoded {
    /// The record of a manifest.
    fn manifest(manifest: &Manifest, mark: Option<Mark>, synced_bytes: u64) -> Self {
        let mut own = vec![0; HEAD_BYTES];
        serde_json::to_writer(&mut own, manifest).expect("a manifest has only string keys");
        let sum = checksum(&own[HEAD_BYTES..]);
        Self { own, units: Arc::default() }.with_head(MANIFEST, sum, mark, synced_bytes)
    }

    fn with_head(
        mut self,
        frame: u32,
        body_checksum: u32,
        mark: Option<Mark>,
        synced_bytes: u64,
    ) -> Self {
        let mut head = Vec::with_capacity(HEAD_BYTES);
        head.put_slice(&MAGIC);
        head.put_u32(frame);
        head.put_u32(self.size() as u32 - HEAD_BYTES as u32);
        head.put_u32(mark.map_or(0, Mark::get));
        head.put_u32(synced_bytes.try_into().unwrap_or(u32::MAX));
        head.put_u32(body_checksum);
        head.put_u32(checksum(&head));
        self.own[..HEAD_BYTES].copy_from_slice(&head);
        self
    }

    /// Its bytes, in order.
    pub fn slices(&self) -> impl Iterator<Item = &[u8]> {
        let (front, headers) = self.own.split_at(self.own.len() - self.units.len() * Header::BYTES);
        let units = headers.chunks(Header::BYTES).zip(self.units.iter());
        std::iter::once(front).chain(units.flat_map(|(header, unit)| [header, &unit.bytes]))
    }

    /// A copy of its bytes.
    pub fn to_vec(&self) -> Vec<u8> {
        self.slices().collect::<Vec<_>>().concat()
    }

    pub fn size(&self) -> u64 {
        self.slices().map(|slice| slice.len() as u64).sum()
    }
}

impl Record {
    /// Encodes it for a file of which `synced_bytes` have been synced.
    pub(super) fn encode(&self, synced_bytes: u64) -> Encoded {
        self.encode_marked(None, synced_bytes)
    }

    /// Encodes it for a log with this mark.
    pub(super) fn encode_marked(&self, mark: Option<Mark>, synced_bytes: u64) -> Encoded {
        let RecordedFrame { frame, units } = match self {
            Self::Manifest(manifest) => return Encoded::manifest(manifest, mark, synced_bytes),
            Self::Frame(frame) => frame,
        };
        let (mut own, mut sum) = (vec![0; HEAD_BYTES], checksum(&[]));
        own.reserve(units.len() * Header::BYTES);
        for header in units.iter().map(|unit| unit.header) {
            header.encode(&mut own);
            let encoded = &own[own.len() - Header::BYTES..];
            sum = crc::combine(sum, checksum(encoded), Header::BYTES as u32);
            sum = crc::combine(sum, header.checksum, header.size);
        }
        Encoded { own, units: units.clone() }.with_head(*frame, sum, mark, synced_bytes)
    }

    /// None unless `body` is intact and is what `head` says.
    pub(super) fn decode(head: &Head, mut body: Bytes) -> Option<Self> {
        if checksum(&body) != head.body_checksum {
            return None;
        }
        let Some(frame) = head.frame else {
            let manifest = serde_json::from_slice(&body).ok().filter(Manifest::is_valid)?;
            return Some(Self::Manifest(Box::new(manifest)));
        };
        let mut units = Vec::new();
        while !body.is_empty() {
            let unit = Unit::decode(&mut body).ok().filter(|unit| unit.header.frame <= frame)?;
            units.push(Arc::new(unit));
        }
        Some(Self::Frame(RecordedFrame { frame, units: units.into() }))
    }
}

/// Writes some records, in as few system calls as it can.
pub(super) fn write_records(mut out: impl Write, records: &[Encoded]) -> io::Result<()> {
    let mut slices: Vec<_> = records.iter().flat_map(Encoded::slices).map(IoSlice::new).collect();
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        match out.write_vectored(rest) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(written) => IoSlice::advance_slices(&mut rest, written),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
