//! Finds where pictures begin among the units of H.264 (section 7.4.1.2.3) and HEVC (section 7.4.2.4.4).

/// What a unit is to the pictures around it.
#[derive(PartialEq)]
enum Role {
    Delimiter,
    /// A parameter set or side data, which goes before a picture's slices.
    Preface,
    FirstSlice,
    LaterSlice,
    Other,
}

/// A picture's first slice begins with a set bit: `first_mb_in_slice` of 0, or `first_slice_segment_in_pic_flag`.
fn role(is_hevc: bool, unit: &[u8]) -> Role {
    let slice = |byte: u8| if byte >= 0x80 { Role::FirstSlice } else { Role::LaterSlice };
    match (is_hevc, unit) {
        (false, &[header, next, ..]) => match header & 0x1f {
            1 | 5 => slice(next),
            6..=8 => Role::Preface,
            9 => Role::Delimiter,
            _ => Role::Other,
        },
        (true, &[header, _, next, ..]) => match header >> 1 {
            0..32 => slice(next),
            32..=34 | 39 => Role::Preface,
            35 => Role::Delimiter,
            _ => Role::Other,
        },
        _ => Role::Other,
    }
}

/// Whether a unit is supplemental enhancement information.
pub fn is_side_data(is_hevc: bool, unit: &[u8]) -> bool {
    unit.first().is_some_and(|it| if is_hevc { matches!(it >> 1, 39 | 40) } else { it & 0x9f == 6 })
}

/// Whether a unit is a slice of a picture that an earlier slice has begun.
pub fn is_later_slice(is_hevc: bool, unit: &[u8]) -> bool {
    role(is_hevc, unit) == Role::LaterSlice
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

/// The units in some bytes that have start codes.
pub fn units(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let find = |bytes: &[u8]| bytes.windows(3).position(|it| it == [0, 0, 1]);
    let mut rest = &bytes[find(bytes).unwrap_or(bytes.len())..];
    std::iter::from_fn(move || {
        rest.split_off(..3)?;
        let unit = rest.split_off(..find(rest).unwrap_or(rest.len()))?;
        Some(unit.strip_suffix(&[0]).unwrap_or(unit))
    })
}

/// Whether a unit is a parameter set of the video or the sequence, which only keyframes have.
pub fn is_sequence_header(is_hevc: bool, unit: &[u8]) -> bool {
    unit.first().is_some_and(|header| {
        if is_hevc { matches!(header >> 1, 32 | 33) } else { header & 0x9f == 7 }
    })
}

/// Whether a unit is a parameter set of any kind.
pub fn is_parameter_set(is_hevc: bool, unit: &[u8]) -> bool {
    role(is_hevc, unit) == Role::Preface && !is_side_data(is_hevc, unit)
}

/// Whether a unit is side data that begins with a recovery point, from which a decoder can start.
pub fn is_recovery_point(is_hevc: bool, unit: &[u8]) -> bool {
    is_side_data(is_hevc, unit) && unit.get(1 + usize::from(is_hevc)) == Some(&6)
}

/// Follows units that have start codes, in packets of which only the first bytes are known when they begin.
#[derive(Default)]
pub struct Scanner {
    /// Whether a picture has begun, and has had no slice.
    awaits_slice: bool,
    /// Whether the rest of the present packet is of no interest.
    pub has_slice: bool,
    /// Whether it has had a sequence header, which any amount of side data may precede.
    pub is_key: bool,
    /// Whether its slice is of a picture that needs no other.
    pub is_intra: bool,
    /// The latest bytes: room for a start code and three of its unit.
    recent: u64,
}

impl Scanner {
    /// Whether a packet with these first bytes begins a picture.
    pub fn begin(&mut self, is_hevc: bool, bytes: &[u8]) -> bool {
        (self.has_slice, self.is_key, self.recent) = (false, false, u64::MAX);
        self.scan(is_hevc, bytes)
    }

    /// Notes more of the packet. Returns whether a picture begins in it, before any other's slice.
    pub fn scan(&mut self, is_hevc: bool, bytes: &[u8]) -> bool {
        let (mut bytes, mut has_begun) = (bytes.iter(), false);
        while !self.has_slice
            && let Some(&byte) = bytes.next()
        {
            self.recent = self.recent << 8 | u64::from(byte);
            let [_, _, 0, 0, 1, unit @ ..] = self.recent.to_be_bytes() else { continue };
            let role = role(is_hevc, &unit);
            self.is_key |= is_sequence_header(is_hevc, &unit);
            self.is_intra = is_intra(is_hevc, &unit);
            has_begun |= match role {
                Role::Delimiter | Role::Preface | Role::FirstSlice => !self.awaits_slice,
                Role::LaterSlice => false,
                Role::Other => continue,
            };
            self.has_slice = matches!(role, Role::FirstSlice | Role::LaterSlice);
            self.awaits_slice = !self.has_slice;
        }
        has_begun
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_picture_begins_once_however_its_units_are_put_in_packets() {
        let h264 = [[0x67, 66], [6, 5], [0x65, 0x88], [0x65, 0x40], [12, 0xff]].map(Vec::from);
        let hevc =
            [[64, 1, 0], [78, 1, 5], [38, 1, 0xaf], [38, 1, 0x20], [80, 1, 5]].map(Vec::from);
        for (is_hevc, units) in [(false, h264), (true, hevc)] {
            // Each bit says that a packet ends after that unit.
            for (first, ends, seen) in (0..3 * 16 * 8).map(|it| (it % 3, it / 3 % 16, 6 + it / 48))
            {
                let (mut scanner, mut packet, mut begun) = (Scanner::default(), vec![], vec![]);
                for (picture, nth) in (0..3).flat_map(|it| (first..5).map(move |nth| (it, nth))) {
                    packet.extend([&[0, 0, 1], &units[nth][..], &[0x55; 2]].concat());
                    if nth == 4 || ends >> nth & 1 == 1 {
                        let (start, rest) = packet.split_at(packet.len().min(seen));
                        begun.extend(scanner.begin(is_hevc, start).then_some(picture));
                        scanner.scan(is_hevc, rest);
                        packet.clear();
                    }
                }
                assert_eq!(begun, [0, 1, 2], "{is_hevc} {first} {ends} {seen}");
            }
        }
    }
}
