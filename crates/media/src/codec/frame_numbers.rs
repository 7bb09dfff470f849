//! Makes H.264's `frame_num` wrap from one refresh frame to the next.
//!
//! OpenH264 counts reference frames in 15 bits. A chain that goes from its keyframe straight to a refresh frame
//! would skip hundreds, and WebKit's decoder fails at such a gap. Counted in four bits, every refresh frame
//! has the number of the first frame of layer 0, so a decoder cannot tell it from that one.

use std::fmt::Debug;
use std::io::Write;

use h264_reader::nal::sps::SeqParameterSet;
use h264_reader::nal::{Nal, RefNal, UnitType, WritableNal};
use h264_reader::rbsp::{self, BitRead, BitReader, BitWrite, BitWriter, ByteWriter};
use panorelay_proto::unit::REFRESH_FRAMES;

const OPENH264_BITS: u32 = 15;
/// With three temporal layers, every second frame is a reference.
const BITS: u32 = (REFRESH_FRAMES / 2).ilog2();
/// The `modification_of_pic_nums_idc` that ends the list of references.
const END_OF_LIST: u32 = 3;

/// Why a header is not as OpenH264 is known to write it.
pub(super) struct OddHeader(pub String);

impl<T: Debug> From<T> for OddHeader {
    fn from(cause: T) -> Self {
        Self(format!("the encoder wrote an odd header: {cause:?}"))
    }
}

/// Appends one of OpenH264's NAL units, given with its start code, to `out` with the short numbers.
pub(super) fn shorten(unit: &[u8], out: &mut Vec<u8>) -> Result<(), OddHeader> {
    let start = unit.iter().position(|&byte| byte == 1).ok_or("no start code")? + 1;
    let nal = RefNal::new(&unit[start..], &[], true);
    let header = nal.header()?;
    out.extend(&unit[..=start]);
    match header.nal_unit_type() {
        UnitType::SeqParameterSet => {
            let mut set = SeqParameterSet::from_bits(nal.rbsp_bits())?;
            set.log2_max_frame_num_minus4 = BITS as u8 - 4;
            set.write_bits(&mut BitWriter::new(ByteWriter::new(out)))?;
        }
        kind @ (UnitType::SliceLayerWithoutPartitioningIdr
        | UnitType::SliceLayerWithoutPartitioningNonIdr) => {
            let slice = rbsp::decode_nal(&unit[start..])?;
            let is_keyframe = kind == UnitType::SliceLayerWithoutPartitioningIdr;
            let (from, to) = (BitReader::new(&slice[..]), BitWriter::new(ByteWriter::new(out)));
            SliceCopy { from, to }.run(is_keyframe, header.nal_ref_idc() > 0)?;
        }
        _ => out.extend(&unit[start + 1..]),
    }
    Ok(())
}

/// Copies a slice whose header has the fields that OpenH264 writes with our settings (section 7.3.3).
struct SliceCopy<'a> {
    from: BitReader<&'a [u8]>,
    to: BitWriter<ByteWriter<&'a mut Vec<u8>>>,
}

impl SliceCopy<'_> {
    fn run(mut self, is_keyframe: bool, is_reference: bool) -> Result<(), OddHeader> {
        self.numbers(&["first_mb_in_slice", "slice_type", "pic_parameter_set_id"])?;
        let frame_num: u32 = self.from.read_var(OPENH264_BITS, "frame_num")?;
        self.to.write_var(BITS, frame_num % (1 << BITS))?;
        if is_keyframe {
            self.number("idr_pic_id")?;
            self.flag("no_output_of_prior_pics_flag")?;
            self.flag("long_term_reference_flag")?;
        } else {
            self.references(is_reference)?;
            self.number("cabac_init_idc")?;
        }
        self.numbers(&["slice_qp_delta", "disable_deblocking_filter_idc"])?;
        self.numbers(&["slice_alpha_c0_offset_div2", "slice_beta_offset_div2"])?;
        // CABAC's data begins at a whole byte, after ones.
        while !self.from.byte_aligned() {
            self.from
                .read_bit("cabac_alignment_one_bit")?
                .then_some(())
                .ok_or("an unknown field")?;
        }
        while self.to.writer().is_none() {
            self.to.write_bit(true)?;
        }
        Ok(self.to.into_writer().write_all(self.from.into_reader())?)
    }

    fn references(&mut self, is_reference: bool) -> Result<(), OddHeader> {
        if self.flag("num_ref_idx_active_override_flag")? {
            self.number("num_ref_idx_l0_active_minus1")?;
        }
        if self.flag("ref_pic_list_modification_flag_l0")? {
            while self.number("modification_of_pic_nums_idc")? != END_OF_LIST {
                self.number("abs_diff_pic_num_minus1 or long_term_pic_num")?;
            }
        }
        if is_reference && self.flag("adaptive_ref_pic_marking_mode_flag")? {
            return Err("another frame has become a long-term reference".into());
        }
        Ok(())
    }

    fn flag(&mut self, name: &'static str) -> Result<bool, OddHeader> {
        let flag = self.from.read_bit(name)?;
        self.to.write_bit(flag)?;
        Ok(flag)
    }

    /// Copies an Exp-Golomb code. Signed ones have the same form.
    fn number(&mut self, name: &'static str) -> Result<u32, OddHeader> {
        let number = self.from.read_ue(name)?;
        self.to.write_ue(number)?;
        Ok(number)
    }

    fn numbers(&mut self, names: &[&'static str]) -> Result<(), OddHeader> {
        names.iter().try_for_each(|name| self.number(name).map(drop))
    }
}
