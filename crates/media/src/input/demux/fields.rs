//! Pairs the fields of interlaced H.264. A camera may give each a timestamp, and a decoder still makes one picture
//! of two.

use h264_reader::nal::sps::{FrameMbsFlags, SeqParameterSet};
use h264_reader::nal::{Nal, RefNal};

use super::starts::is_sequence_header;

/// What a unit says, if it is a sequence parameter set.
pub fn sequence_parameters(unit: &[u8]) -> Option<SeqParameterSet> {
    let parse = || SeqParameterSet::from_bits(RefNal::new(unit, &[], true).rbsp_bits()).ok();
    is_sequence_header(false, unit).then(parse)?
}

/// Follows the first slices of a stream.
#[derive(Default)]
pub struct Fields {
    /// How many bits lie between a slice's `pic_parameter_set_id` and its `field_pic_flag`. None if it has no such flag.
    number_bits: Option<u32>,
    /// The `frame_num` of the last field and whether that is a bottom one, unless it has completed its picture.
    first: Option<(u64, bool)>,
}

impl Fields {
    /// Takes in a unit, if it is a sequence parameter set.
    pub fn see_setup(&mut self, unit: &[u8]) {
        let Some(set) = sequence_parameters(unit) else { return };
        let plane_bits = 2 * u32::from(set.chroma_info.separate_colour_plane_flag);
        let bits = plane_bits + u32::from(set.log2_max_frame_num());
        self.number_bits = (set.frame_mbs_flags != FrameMbsFlags::Frames).then_some(bits);
    }

    /// Takes the start of the next first slice. Says whether it begins the second field of a picture (section 3.30).
    pub fn is_second(&mut self, slice: &[u8]) -> bool {
        let field = self.field_of(slice);
        // A second field is never an IDR picture.
        let is_second = slice[0] & 0x1f != 5
            && field.zip(self.first).is_some_and(|(own, first)| own == (first.0, !first.1));
        self.first = field.filter(|_| !is_second);
        is_second
    }

    /// By section 7.3.3. None if it is a frame, or too little of it has come.
    fn field_of(&self, slice: &[u8]) -> Option<(u64, bool)> {
        let number_bits = self.number_bits?;
        let bytes = (1..slice.len()).filter(|&at| !slice[..=at].ends_with(&[0, 0, 3]));
        let mut bits =
            bytes.take(16).flat_map(|at| (0..8).rev().map(move |it| slice[at] >> it & 1 == 1));
        // `first_mb_in_slice`, `slice_type` and `pic_parameter_set_id` are Exp-Golomb codes.
        for _ in 0..3 {
            let zeros = bits.position(|it| it)?;
            bits.by_ref().take(zeros).count();
        }
        let number =
            bits.by_ref().take(number_bits as usize).fold(0, |all, it| all << 1 | u64::from(it));
        bits.next()?.then_some((number, bits.next()?))
    }
}
