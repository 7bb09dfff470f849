//! States BT.601's matrix in H.264 that has no colour tags, which would be taken for BT.709.
//!
//! A browser leaves the tags out if its camera has stated none, and shows such a camera as BT.601. The syntax is that
//! of ITU-T H.264, sections 7.3.2.1.1 and E.1.1.

use h264_reader::rbsp::decode_nal;

/// The type of a sequence parameter set.
const SEQUENCE: u8 = 7;
/// The profiles whose sets do not say how colour is sampled: baseline, main and extended.
const PLAIN_PROFILES: [u32; 3] = [66, 77, 88];
/// Unspecified primaries and transfer function, and the matrix of SMPTE 170M.
const TAGS: [u8; 3] = [2, 2, 6];
/// What follows a set `video_signal_type_present_flag`: an unspecified format, the limited range, and no tags.
const PLAIN_SIGNAL: [bool; 5] = [true, false, true, false, false];
/// The flags of a VUI that states nothing.
const EMPTY_VUI: [bool; 9] = [false; 9];

/// The same unit with that matrix. None unless it is a sequence parameter set that can be read, and has no tags.
pub fn with_bt601(unit: &[u8]) -> Option<Vec<u8>> {
    let header = *unit.first().filter(|&it| it & 0x1f == SEQUENCE)?;
    let mut set = Bits { bits: bits_of(&decode_nal(unit).ok()?), at: 0 };
    set.skip_to_vui()?;
    set.require(&EMPTY_VUI)?;
    if set.flag()? && set.read(8)? == 255 {
        set.read(32)?;
    }
    if set.flag()? {
        set.flag()?;
    }
    set.require(&PLAIN_SIGNAL)?;
    set.read(4)?;
    set.require(&bits_of(&TAGS))?.then_some(())?;
    let mut escaped = vec![header];
    for bits in set.bits[..=set.bits.iter().rposition(|&it| it)?].chunks(8) {
        let byte = bits.iter().fold(0, |byte, &bit| byte << 1 | u8::from(bit)) << (8 - bits.len());
        escaped.extend((byte <= 3 && escaped.ends_with(&[0, 0])).then_some(3));
        escaped.push(byte);
    }
    Some(escaped)
}

fn bits_of(bytes: &[u8]) -> Vec<bool> {
    bytes.iter().flat_map(|byte| (0..8).rev().map(move |bit| byte >> bit & 1 == 1)).collect()
}

/// A set, and how much of it has been read.
struct Bits {
    bits: Vec<bool>,
    at: usize,
}

impl Bits {
    fn read(&mut self, count: usize) -> Option<u32> {
        let bits = self.bits.get(self.at..self.at + count)?;
        self.at += count;
        Some(bits.iter().fold(0, |value, &bit| value << 1 | u32::from(bit)))
    }

    fn flag(&mut self) -> Option<bool> {
        self.read(1).map(|it| it == 1)
    }

    /// Reads so many Exp-Golomb codes, and returns the last.
    fn codes(&mut self, count: usize) -> Option<u32> {
        (0..count).try_fold(0, |_, _| {
            let zeros = self.bits[self.at..].iter().take(32).position(|&it| it)?;
            self.at += zeros;
            Some(self.read(zeros + 1)? - 1)
        })
    }

    /// Passes the flag that says whether a part is present. If it is not, it adds that `part`, and says so.
    fn require(&mut self, part: &[bool]) -> Option<bool> {
        let is_absent = !self.flag()?;
        if is_absent {
            self.bits[self.at - 1] = true;
            self.bits.splice(self.at..self.at, part.iter().copied());
        }
        Some(is_absent)
    }

    /// None also for scaling lists and for a cycle of picture orders, which no browser sends.
    fn skip_to_vui(&mut self) -> Option<()> {
        let profile = self.read(24)? >> 16;
        self.codes(1)?;
        if !PLAIN_PROFILES.contains(&profile) {
            (self.codes(1)? == 1).then_some(())?;
            self.codes(2)?;
            (self.read(2)? & 1 == 0).then_some(())?;
        }
        let order_type = self.codes(2).filter(|&it| it != 1)?;
        self.codes(if order_type == 0 { 2 } else { 1 })?;
        self.flag()?;
        self.codes(2)?;
        let has_only_frames = self.flag()?;
        self.read(if has_only_frames { 1 } else { 2 })?;
        let is_cropped = self.flag()?;
        self.codes(if is_cropped { 4 } else { 0 }).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use h264_reader::nal::sps::SeqParameterSet;
    use h264_reader::nal::{Nal, RefNal};

    use super::*;

    /// The set that x264 makes with these options.
    fn encoded(options: &str) -> Vec<u8> {
        let source = "-v error -f lavfi -i testsrc=s=200x100:d=0.1 -pix_fmt yuv420p -c:v libx264";
        let arguments = format!("{source} {options} -f h264 -");
        let clip = Command::new("ffmpeg").args(arguments.split(' ')).output().unwrap().stdout;
        let units = super::super::tags::units(&clip);
        units.into_iter().find(|it| it[0] & 0x1f == SEQUENCE).unwrap()
    }

    fn parsed(unit: &[u8]) -> SeqParameterSet {
        SeqParameterSet::from_bits(RefNal::new(unit, &[], true).rbsp_bits()).unwrap()
    }

    #[test]
    fn a_set_without_tags_gains_the_matrix_and_is_otherwise_the_same() {
        let without_vui = vec![0x67, 0x42, 0x00, 0x0a, 0xf8, 0x41, 0xa2];
        let others = ["-profile:v baseline", "-profile:v high -vf setsar=5/7", "-color_range pc"];
        for unit in others.map(encoded).into_iter().chain([without_vui]) {
            let (mut before, mut after) = (parsed(&unit), parsed(&with_bt601(&unit).unwrap()));
            let vui = after.vui_parameters.as_mut().unwrap();
            let signal = vui.video_signal_type.take().unwrap();
            assert_eq!(signal.colour_description.unwrap().matrix_coefficients, 6);
            let own = before.vui_parameters.as_mut().and_then(|it| it.video_signal_type.take());
            assert_eq!(
                signal.video_full_range_flag,
                own.is_some_and(|it| it.video_full_range_flag)
            );
            after.vui_parameters.take_if(|_| before.vui_parameters.is_none());
            assert_eq!(after, before);
        }
    }

    #[test]
    fn a_set_with_tags_is_left_alone_and_a_cut_one_harms_nothing() {
        let tagged = encoded("-x264-params colormatrix=bt709");
        assert_eq!(with_bt601(&tagged), None);
        assert!((0..8).all(|len| with_bt601(&tagged[..len]).is_none()));
    }
}
