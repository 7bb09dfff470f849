//! The CRC-32C of joined byte strings from that of each, as zlib's `crc32_combine` does for CRC-32.
//!
//! Every unit has its checksum already, so a record's is found without reading the units again.

/// Castagnoli's polynomial, with the lowest power in the highest bit, as are all values here.
const POLYNOMIAL: u32 = 0x82f6_3b78;
const ONE: u32 = 1 << 31;

/// `SHIFTS[place][digit]` is x to the power of the bits in `digit << (8 * place)` bytes.
static SHIFTS: [[u32; 256]; 4] = {
    let (mut shifts, mut step, mut place) = ([[ONE; 256]; 4], ONE >> 8, 0);
    while place < 4 {
        let mut digit = 1;
        while digit < 256 {
            shifts[place][digit] = multiply(shifts[place][digit - 1], step);
            digit += 1;
        }
        step = multiply(shifts[place][255], step);
        place += 1;
    }
    shifts
};

/// The checksum of two strings end to end, from their own and the length of the second.
pub(super) fn combine(first: u32, second: u32, second_bytes: u32) -> u32 {
    let mut shifted = first;
    for (shifts, digit) in SHIFTS.iter().zip(second_bytes.to_le_bytes()) {
        if digit > 0 {
            shifted = multiply(shifted, shifts[usize::from(digit)]);
        }
    }
    shifted ^ second
}

/// The product of two polynomials, modulo [`POLYNOMIAL`].
const fn multiply(a: u32, mut b: u32) -> u32 {
    let (mut product, mut power) = (0, 0);
    while power < u32::BITS {
        product ^= b * (a >> (31 - power) & 1);
        b = (b >> 1) ^ (POLYNOMIAL * (b & 1));
        power += 1;
    }
    product
}

#[cfg(test)]
mod tests {
    use panorelay_proto::unit::checksum;

    use super::*;

    #[test]
    fn it_agrees_with_the_checksum_of_the_whole() {
        let bytes: Vec<u8> = (0..(1 << 24) + 999).map(|at| (at % 251) as u8).collect();
        for second_bytes in [0, 1, 31, 256, 7001, 70_001, (1 << 24) + 3] {
            let (first, second) = bytes[..second_bytes + 500].split_at(500);
            let combined = combine(checksum(first), checksum(second), second_bytes as u32);
            assert_eq!(combined, checksum(&bytes[..second_bytes + 500]));
        }
    }
}
