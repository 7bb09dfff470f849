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

/// Whether a PES packet has the length that it states.
pub fn is_whole(pes: &[u8]) -> bool {
    let [_, _, _, _, high, low, rest @ ..] = pes else { return false };
    let stated = u16::from_be_bytes([*high, *low]);
    stated > 0 && rest.len() >= stated.into()
}

/// What follows the header, in the first bytes of a PES packet.
pub fn payload(pes: &[u8]) -> &[u8] {
    pes.get(8).and_then(|&len| pes.get(9 + usize::from(len)..)).unwrap_or_default()
}
