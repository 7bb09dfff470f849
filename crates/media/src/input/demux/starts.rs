//! Finds where pictures begin among the units of H.264 (section 7.4.1.2.3) and HEVC (section 7.4.2.4.4).

/// What a unit is to the pictures around it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    FirstSlice,
    LaterSlice,
    /// A parameter set, or the end of a sequence: the next picture cannot be decoded without it.
    Setup,
    /// Supplemental enhancement information about the next picture.
    SideData,
    /// What no decoder of the base layer needs: delimiters, filler, other layers and views, auxiliary
    /// pictures, and all types that are reserved or unspecified.
    Other,
}

/// The most bytes of a unit that [`role`] looks at.
pub const HEAD_BYTES: usize = 3;

/// By table 7-1 of either standard.
///
/// A picture's first slice begins with a set bit: `first_mb_in_slice` of 0, or `first_slice_segment_in_pic_flag`.
pub fn role(is_hevc: bool, unit: &[u8]) -> Role {
    let slice = |header: &[u8]| match header.first() {
        Some(0x80..) => Role::FirstSlice,
        Some(_) => Role::LaterSlice,
        None => Role::Other,
    };
    match (is_hevc, unit) {
        (false, [header @ ..0x80, rest @ ..]) => match header & 0x1f {
            1 | 2 | 5 => slice(rest),
            3 | 4 => Role::LaterSlice,
            6 => Role::SideData,
            7 | 8 | 10 | 11 => Role::Setup,
            _ => Role::Other,
        },
        // The base layer's `nuh_layer_id` is 0.
        (true, [header, ..8, rest @ ..]) if header & 1 == 0 => match header >> 1 {
            0..=9 | 16..=21 => slice(rest),
            32..=34 | 36 | 37 => Role::Setup,
            39 => Role::SideData,
            _ => Role::Other,
        },
        _ => Role::Other,
    }
}

impl Role {
    pub fn is_slice(self) -> bool {
        matches!(self, Self::FirstSlice | Self::LaterSlice)
    }
}

/// Whether a unit is the first slice of a picture.
pub fn is_first_slice(is_hevc: bool, unit: &[u8]) -> bool {
    role(is_hevc, unit) == Role::FirstSlice
}

/// Whether a unit is the first slice of a picture that needs no other: for H.264, one whose `slice_type` is 2 or 7.
pub fn is_intra(is_hevc: bool, unit: &[u8]) -> bool {
    is_first_slice(is_hevc, unit)
        && if is_hevc {
            matches!(unit[0] >> 1, 16..=23)
        } else {
            matches!(unit[1], 0xb0..=0xbf | 0x88)
        }
}

/// Where the first start code is in some bytes.
pub fn find_start_code(bytes: &[u8]) -> Option<usize> {
    memchr::memmem::find(bytes, &[0, 0, 1])
}

/// The units in some bytes that have start codes.
pub fn units(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = &bytes[find_start_code(bytes).unwrap_or(bytes.len())..];
    std::iter::from_fn(move || {
        rest.split_off(..3)?;
        let unit = rest.split_off(..find_start_code(rest).unwrap_or(rest.len()))?;
        Some(unit.strip_suffix(&[0]).unwrap_or(unit))
    })
}

/// Whether a unit is a parameter set of the video or the sequence, which only keyframes need.
pub fn is_sequence_header(is_hevc: bool, unit: &[u8]) -> bool {
    role(is_hevc, unit) == Role::Setup
        && if is_hevc { matches!(unit[0] >> 1, 32 | 33) } else { unit[0] & 0x1f == 7 }
}

/// Whether a unit is a parameter set of any kind.
pub fn is_parameter_set(is_hevc: bool, unit: &[u8]) -> bool {
    role(is_hevc, unit) == Role::Setup
        && if is_hevc { unit[0] >> 1 <= 34 } else { unit[0] & 0x1f <= 8 }
}

/// Whether a unit is side data that begins with a recovery point, from which a decoder can start.
pub fn is_recovery_point(is_hevc: bool, unit: &[u8]) -> bool {
    role(is_hevc, unit) == Role::SideData && unit.get(1 + usize::from(is_hevc)) == Some(&6)
}
