//! Where QUIC's frames and packets begin and end: RFC 9000, sections 16, 17 and 19, and RFC 9221.

use std::ops::{Range, RangeInclusive};

use panorelay_proto::wire::Malformed;

pub const PING: u8 = 0x01;
const ACK: u8 = 0x02;
/// The kind that states its length.
pub const DATAGRAM: u8 = 0x31;
/// The STREAM frame that has an offset, and runs to the end of its packet.
pub const STREAM_TO_END: u8 = 0x0c;

/// A STREAM frame that does not end its stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamFrame {
    pub id: u64,
    pub offset: u64,
    /// Where its data is in the packet's payload.
    pub data: Range<usize>,
}

/// The frames that the fast path looks into.
#[derive(Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    Padding,
    Ack(Ack<'a>),
    /// Where its bytes are.
    Datagram(Range<usize>),
    Stream(StreamFrame),
    PathChallenge([u8; 8]),
    PathResponse([u8; 8]),
    Other,
}

/// The frames of a payload, each with where it lies. An error ends them.
pub struct Frames<'a> {
    rest: Reader<'a>,
    len: usize,
}

impl<'a> Frames<'a> {
    pub fn new(payload: &'a [u8]) -> Self {
        Self { rest: Reader(payload), len: payload.len() }
    }

    fn offset(&self) -> usize {
        self.len - self.rest.0.len()
    }

    fn read(&mut self) -> Option<Frame<'a>> {
        let rest = &mut self.rest;
        match rest.integer()? {
            0x00 => {
                rest.bytes(leading_zeros(rest.0) as u64)?;
                Some(Frame::Padding)
            }
            kind @ (0x02 | 0x03) => Ack::read(rest, kind == 0x03).map(Frame::Ack),
            kind @ (0x30 | 0x31) => {
                let len = rest.tail(kind == 0x31)?.len();
                Some(Frame::Datagram(self.offset() - len..self.offset()))
            }
            kind @ (0x0c | 0x0e) => {
                let (id, offset) = (rest.integer()?, rest.integer()?);
                let len = rest.tail(kind == 0x0e)?.len();
                Some(Frame::Stream(StreamFrame {
                    id,
                    offset,
                    data: self.offset() - len..self.offset(),
                }))
            }
            0x1a => Some(Frame::PathChallenge(rest.bytes(8)?.try_into().ok()?)),
            0x1b => Some(Frame::PathResponse(rest.bytes(8)?.try_into().ok()?)),
            kind => skip(kind, rest).map(|()| Frame::Other),
        }
    }
}

impl<'a> Iterator for Frames<'a> {
    type Item = Result<(Frame<'a>, Range<usize>), Malformed>;

    fn next(&mut self) -> Option<Self::Item> {
        let start = self.offset();
        (start < self.len).then(|| match self.read() {
            Some(frame) => Ok((frame, start..self.offset())),
            None => {
                self.rest = Reader(&[]);
                Err(Malformed("QUIC frame"))
            }
        })
    }
}

/// How many zeros `bytes` begin with. A probe for the MTU has thousands, so they are compared by the block.
fn leading_zeros(bytes: &[u8]) -> usize {
    const BLOCK: [u8; 32] = [0; 32];
    let skipped = bytes.as_chunks().0.iter().take_while(|&it| *it == BLOCK).count() * BLOCK.len();
    skipped + bytes[skipped..].iter().take_while(|&&byte| byte == 0).count()
}

/// Steps over a frame that is quinn's business.
fn skip(kind: u64, rest: &mut Reader<'_>) -> Option<()> {
    match kind {
        // PING, HANDSHAKE_DONE, IMMEDIATE_ACK
        0x01 | 0x1e | 0x1f => Some(()),
        // MAX_DATA, MAX_STREAMS, DATA_BLOCKED, STREAMS_BLOCKED, RETIRE_CONNECTION_ID
        0x10 | 0x12..=0x14 | 0x16 | 0x17 | 0x19 => rest.integers(1),
        // STOP_SENDING, MAX_STREAM_DATA, STREAM_DATA_BLOCKED
        0x05 | 0x11 | 0x15 => rest.integers(2),
        // RESET_STREAM
        0x04 => rest.integers(3),
        // ACK_FREQUENCY
        0xaf => rest.integers(4),
        // NEW_TOKEN
        0x07 => rest.tail(true).map(drop),
        // CRYPTO, and an application's CONNECTION_CLOSE
        0x06 | 0x1d => rest.integers(1).and(rest.tail(true).map(drop)),
        // The transport's CONNECTION_CLOSE
        0x1c => rest.integers(2).and(rest.tail(true).map(drop)),
        // STREAM, whose bits say whether it has an offset and a length
        0x08..=0x0f => rest.integers(1 + (kind >> 2 & 1)).and(rest.tail(kind & 2 != 0).map(drop)),
        // NEW_CONNECTION_ID, which ends in a reset token
        0x18 => rest.integers(2).and(rest.identifier()).and(rest.bytes(16).map(drop)),
        _ => None,
    }
}

/// The runs of packet numbers that an ACK frame names, from the highest down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ack<'a> {
    pub largest: u64,
    /// The length of the first run, then the gap before and the length of each other.
    runs: Reader<'a>,
}

impl<'a> Ack<'a> {
    fn read(rest: &mut Reader<'a>, has_ecn_counts: bool) -> Option<Self> {
        let (largest, _delay, gaps) = (rest.integer()?, rest.integer()?, rest.integer()?);
        let runs = rest.0;
        rest.integers(1 + 2 * gaps)?;
        let runs = Reader(&runs[..runs.len() - rest.0.len()]);
        rest.integers(if has_ecn_counts { 3 } else { 0 })?;
        Some(Self { largest, runs })
    }

    pub fn runs(mut self) -> impl Iterator<Item = RangeInclusive<u64>> {
        let mut next_high = Some(self.largest);
        std::iter::from_fn(move || {
            let high = next_high?;
            let low = high.checked_sub(self.runs.integer()?)?;
            next_high = self.runs.integer().and_then(|gap| low.checked_sub(gap + 2));
            Some(low..=high)
        })
    }

    /// Appends a frame that names up to 64 runs, which descend and do not touch.
    pub fn write(runs: impl Iterator<Item = RangeInclusive<u64>>, delay: u64, out: &mut Vec<u8>) {
        let mut runs = runs.take(64);
        let Some(first) = runs.next() else { return };
        out.push(ACK);
        put(out, *first.end());
        put(out, delay);
        let count_at = out.len();
        out.push(0);
        put(out, first.end() - first.start());
        let mut low = *first.start();
        for run in runs {
            put(out, low - run.end() - 2);
            put(out, run.end() - run.start());
            (low, out[count_at]) = (*run.start(), out[count_at] + 1);
        }
    }
}

/// Where the packet with a short header starts in a UDP payload, after any of the handshake's.
pub fn short_packet_start(payload: &[u8]) -> Option<usize> {
    const INITIAL: u8 = 0;
    const RETRY: u8 = 3;
    let mut rest = Reader(payload);
    while rest.0.first()? & 0x80 != 0 {
        let kind = rest.bytes(5)?[0] >> 4 & 3;
        rest.identifier().and(rest.identifier()).filter(|()| kind != RETRY)?;
        if kind == INITIAL {
            rest.tail(true)?;
        }
        rest.tail(true)?;
    }
    Some(payload.len() - rest.0.len())
}

/// Appends a variable-length integer.
pub fn put(out: &mut Vec<u8>, value: u64) {
    match value {
        ..0x40 => out.push(value as u8),
        0x40..0x4000 => out.extend_from_slice(&(value as u16 | 1 << 14).to_be_bytes()),
        0x4000..0x4000_0000 => out.extend_from_slice(&(value as u32 | 2 << 30).to_be_bytes()),
        _ => out.extend_from_slice(&(value | 3 << 62).to_be_bytes()),
    }
}

/// The bytes not yet read. Every method gives none if they run out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn bytes(&mut self, count: u64) -> Option<&'a [u8]> {
        self.0.split_off(..usize::try_from(count).ok()?)
    }

    fn integer(&mut self) -> Option<u64> {
        let first = *self.0.split_off_first()?;
        let more = self.bytes((1 << (first >> 6)) - 1)?;
        Some(more.iter().fold(u64::from(first & 0x3f), |value, &byte| value << 8 | u64::from(byte)))
    }

    fn integers(&mut self, count: u64) -> Option<()> {
        (0..count).try_for_each(|_| self.integer().map(drop))
    }

    /// Bytes that follow their length, or else run to the end.
    fn tail(&mut self, has_length: bool) -> Option<&'a [u8]> {
        let len = if has_length { self.integer()? } else { self.0.len() as u64 };
        self.bytes(len)
    }

    fn identifier(&mut self) -> Option<()> {
        let len = *self.0.split_off_first()?;
        self.bytes(len.into()).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ack_reads_back_as_the_runs_written() {
        let runs = [1 << 40..=(1 << 40) + 70, 20_000..=20_000, 5..=19_998, 0..=3];
        let mut bytes = Vec::new();
        Ack::write(runs.clone().into_iter(), 9, &mut bytes);
        let Some(Ok((Frame::Ack(ack), whole))) = Frames::new(&bytes).next() else { panic!() };
        assert_eq!((ack.runs().collect::<Vec<_>>(), whole), (runs.into(), 0..bytes.len()));
    }

    #[test]
    fn frames_are_told_apart() {
        let payload = [0, 0, 0x0e, 4, 9, 2, 0x30, 0x30, 0x31, 1, 7, 0x01, 0x30, 8, 8];
        let frames: Vec<_> = Frames::new(&payload).map(|frame| frame.unwrap().0).collect();
        use Frame::{Datagram, Other, Padding, Stream};
        let stream = Stream(StreamFrame { id: 4, offset: 9, data: 6..8 });
        assert_eq!(frames, [Padding, stream, Datagram(10..11), Other, Datagram(13..15)]);
    }

    #[test]
    fn padding_of_any_length_is_one_frame() {
        for len in 1..200 {
            let payload = [&vec![0; len][..], &[PING], &[0; 70]].concat();
            let ends = Frames::new(&payload).map(|frame| frame.unwrap().1.end);
            assert_eq!(Vec::from_iter(ends), [len, len + 1, len + 71]);
        }
    }

    #[test]
    fn noise_is_an_error_and_never_a_panic() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..200_000 {
            let mut byte = |_| if rng.bool() { rng.u8(..0x32) } else { rng.u8(..) };
            let noise: Vec<u8> = (0..24).map(&mut byte).collect();
            assert!(short_packet_start(&noise).is_none_or(|start| start < noise.len()));
            for (frame, whole) in Frames::new(&noise).flatten() {
                assert!(!whole.is_empty() && whole.end <= noise.len());
                if let Frame::Ack(ack) = frame {
                    assert!(ack.runs().all(|run| !run.is_empty()));
                }
            }
        }
    }
}
