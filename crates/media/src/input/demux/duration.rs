//! How long coded sound lasts, going by its headers. Each gives none unless all of them make sense.

use super::piece::SECOND;

/// Frames of AAC in ADTS (ISO/IEC 13818-7, 6.2).
pub fn adts(bytes: &[u8]) -> Option<i64> {
    sum_frames(bytes, |frame| {
        let &[0xff, 0xf0..=0xff, rate, high, middle, low, blocks, ..] = frame else { return None };
        let len = u32::from_be_bytes([0, high & 3, middle, low]) >> 5;
        Some((len as usize, f64::from(1 + (blocks & 3)) * 1024.0 / aac_rate(rate >> 2 & 15)?))
    })
}

/// One frame of AAC with this `AudioSpecificConfig` (ISO/IEC 14496-3, 1.6.2.1). HE-AAC states its
/// core's rate there.
pub fn aac(config: &[u8]) -> Option<i64> {
    let bits = u16::from_be_bytes(*config.first_chunk()?);
    let samples = match bits >> 11 {
        1..=4 if bits & 4 != 0 => 960.0,
        1..=5 | 29 => 1024.0,
        _ => return None,
    };
    Some(ticks(samples / aac_rate((bits >> 7) as u8 & 15)?))
}

/// Frames of MPEG audio, layer II or III (ISO/IEC 11172-3, 2.4.2.3, and 13818-3).
pub fn mpeg(bytes: &[u8]) -> Option<i64> {
    sum_frames(bytes, |frame| {
        let &[0xff, format @ 0xe0..=0xff, rates, ..] = frame else { return None };
        let halvings = [Some(2), None, Some(1), Some(0)][usize::from(format >> 3 & 3)]?;
        // In steps of 8 kbit/s.
        let (samples, bitrates) = match (halvings, format >> 1 & 3) {
            (0, 1) => (1152, [4, 5, 6, 7, 8, 10, 12, 14, 16, 20, 24, 28, 32, 40]),
            (0, 2) => (1152, [4, 6, 7, 8, 10, 12, 14, 16, 20, 24, 28, 32, 40, 48]),
            (_, layer @ (1 | 2)) => {
                (576 * usize::from(layer), [1, 2, 3, 4, 5, 6, 7, 8, 10, 12, 14, 16, 18, 20])
            }
            _ => return None,
        };
        let rate = [44_100, 48_000, 32_000].get(usize::from(rates >> 2 & 3))? >> halvings;
        let bytes_a_second = 1000 * bitrates.get(usize::from(rates >> 4).checked_sub(1)?)?;
        let len = samples * bytes_a_second / rate + usize::from(rates >> 1 & 1);
        Some((len, samples as f64 / rate as f64))
    })
}

/// One packet of Opus.
pub fn opus(packet: &[u8]) -> Option<i64> {
    opus_seconds(packet).map(ticks)
}

/// Packets of Opus, each after the control header that it has in MPEG-TS.
pub fn opus_in_mpegts(bytes: &[u8]) -> Option<i64> {
    sum_frames(bytes, |frame| {
        let [0x7f, flags @ 0xe0..=0xff, rest @ ..] = frame else { return None };
        let full = rest.iter().take_while(|&&byte| byte == 255).count();
        let len = 255 * full + usize::from(*rest.get(full)?);
        // Each end that is trimmed takes two bytes. An extension is not expected.
        let at = 3 + full + 2 * (flags & 0x18).count_ones() as usize;
        Some((at + len, opus_seconds(frame.get(at..).filter(|_| flags & 4 == 0)?)?))
    })
}

/// Packets of PCM by SMPTE 302M, in which each sample has four bits of flags.
pub fn smpte_302m(bytes: &[u8]) -> Option<i64> {
    sum_frames(bytes, |frame| {
        let &[high, low, channels, depth, ..] = frame else { return None };
        let len = usize::from(u16::from_be_bytes([high, low]));
        let bits = usize::from(2 + 2 * (channels >> 6)) * usize::from(20 + 4 * (depth >> 4 & 3));
        Some((4 + len, (8 * len / bits) as f64 / 48_000.0))
    })
}

/// So many samples, at so many a second.
pub fn samples(count: usize, rate: u32) -> i64 {
    ticks(count as f64 / f64::from(rate))
}

/// By RFC 6716, section 3.1.
fn opus_seconds(packet: &[u8]) -> Option<f64> {
    let frame_ms = match usize::from(packet.first()? >> 3) {
        config @ ..12 => [10.0, 20.0, 40.0, 60.0][config % 4],
        config @ 12..16 => [10.0, 20.0][config % 2],
        config => [2.5, 5.0, 10.0, 20.0][config % 4],
    };
    let frames = match packet[0] & 3 {
        0 => 1,
        1 | 2 => 2,
        _ => packet.get(1)? & 63,
    };
    Some(frame_ms * f64::from(frames) / 1000.0)
}

/// `measure` gives the bytes and the seconds of the frame that some bytes start with.
fn sum_frames(mut bytes: &[u8], measure: impl Fn(&[u8]) -> Option<(usize, f64)>) -> Option<i64> {
    let mut total_s = 0.0;
    while !bytes.is_empty() {
        let (len, seconds) = measure(bytes).filter(|&(len, _)| len > 0)?;
        (bytes, total_s) = (bytes.get(len..)?, total_s + seconds);
    }
    Some(ticks(total_s)).filter(|&length| length > 0)
}

fn aac_rate(index: u8) -> Option<f64> {
    let rates = [96.0, 88.2, 64.0, 48.0, 44.1, 32.0, 24.0, 22.05, 16.0, 12.0, 11.025, 8.0, 7.35];
    rates.get(usize::from(index)).map(|kilohertz| kilohertz * 1000.0)
}

fn ticks(seconds: f64) -> i64 {
    (seconds * SECOND as f64).round() as i64
}
