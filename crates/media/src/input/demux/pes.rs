//! The headers of the PES packets in MPEG-TS (ITU-T H.222.0, 2.4.3.6).

use super::piece::SECOND;

const STAMP_MASK: i64 = (1 << 33) - 1;
/// A step that is this near to the whole range of timestamps is their wrap, and no jump.
const WRAP_TOLERANCE: i64 = 60 * SECOND;

/// Has a stream's timestamps count on where they wrap, every 26.5 hours.
#[derive(Default)]
pub struct Unwrapper {
    last: Option<i64>,
    wraps: i64,
}

impl Unwrapper {
    /// Takes the next timestamp of either track. One that is behind the other may not have wrapped yet.
    pub fn extend(&mut self, stamp: i64) -> i64 {
        let step = stamp - self.last.replace(stamp).unwrap_or(stamp);
        if step.abs() > STAMP_MASK - WRAP_TOLERANCE {
            // No real stream reaches this limit, which keeps a hostile one from overflowing.
            self.wraps = (self.wraps - step.signum()) % i64::from(u16::MAX);
        }
        stamp + self.wraps * (STAMP_MASK + 1)
    }
}

/// The decoding time of a PES packet, and how much later it is shown. None if its header is broken, and
/// some none if it has no timestamp.
pub fn timestamps(pes: &[u8]) -> Option<Option<(i64, i64)>> {
    let [0, 0, 1, _, _, _, _, flags, _, rest @ ..] = pes else { return None };
    let stamps = rest.as_chunks::<5>().0.get(..stamp_count(*flags))?;
    let read = |bytes: &[u8; 5]| {
        let [a, b, c, d, e] = bytes.map(i64::from);
        (a >> 1 & 7) << 30 | b << 22 | c >> 1 << 15 | d << 7 | e >> 1
    };
    Some(stamps.last().map(read).map(|time| (time, (read(&stamps[0]) - time) << 31 >> 31)))
}

fn stamp_count(pes_flags: u8) -> usize {
    usize::from(pes_flags >> 6).saturating_sub(1)
}

/// Sets whichever timestamps it has.
pub fn restamp(pes: &mut [u8], decoding: i64, shown: i64) {
    let [_, _, _, _, _, _, _, flags, _, rest @ ..] = pes else { return };
    let stamps = rest.as_chunks_mut::<5>().0.iter_mut().take(stamp_count(*flags));
    for (stamp, time) in stamps.zip([shown, decoding]) {
        let new = time & STAMP_MASK;
        let first = i64::from(stamp[0] & 0xf0) | new >> 29 | 1;
        *stamp = [first, new >> 22, new >> 14 | 1, new >> 7, new << 1 | 1].map(|it| it as u8);
    }
}

/// The header of a picture's PES packet, which need not state its length, with a decoding time and how much
/// later it is shown.
pub fn picture_header(stamps: Option<(i64, i64)>) -> Vec<u8> {
    let mut header = vec![0, 0, 1, 0xe0, 0, 0, 0x80];
    let Some((decoding, shown_after)) = stamps else { return [header, vec![0, 0]].concat() };
    header.extend([0xc0, 10, 0x30, 0, 0, 0, 0, 0x10, 0, 0, 0, 0]);
    restamp(&mut header, decoding, decoding + shown_after);
    header
}

/// The length of a PES packet with its header, if it states one.
pub fn stated_len(pes: &[u8]) -> Option<usize> {
    let &[_, _, _, _, high, low, ..] = pes else { return None };
    Some(u16::from_be_bytes([high, low])).filter(|&it| it > 0).map(|it| 6 + usize::from(it))
}

/// The length of the header that some bytes begin with.
pub fn header_len(pes: &[u8]) -> usize {
    9 + pes.get(8).map_or(0, |&len| usize::from(len))
}

/// What follows the header, in the first bytes of a PES packet.
pub fn payload(pes: &[u8]) -> &[u8] {
    pes.get(header_len(pes)..).unwrap_or_default()
}
