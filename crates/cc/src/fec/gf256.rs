//! Arithmetic in GF(2^8) with the polynomial 0x11d, the field of RFC 8681 and of RAID 6.
//! Addition is XOR, and 2 generates every element but 0.

const POLYNOMIAL: u8 = 0x1d;

fn double(value: u8) -> u8 {
    (value << 1) ^ ((value.cast_signed() >> 7).cast_unsigned() & POLYNOMIAL)
}

/// The product of two elements.
pub fn multiply(mut a: u8, b: u8) -> u8 {
    let mut product = 0;
    for bit in 0..8 {
        product ^= a * (b >> bit & 1);
        a = double(a);
    }
    product
}

/// The element whose product with `value` is 1. As `value` to the power 255 is 1, it is the 254th power.
pub fn invert(value: u8) -> u8 {
    let (mut inverse, mut square) = (1, value);
    for _ in 1..8 {
        square = multiply(square, square);
        inverse = multiply(inverse, square);
    }
    inverse
}

/// Multiplies every byte by 2. Unlike a general product, this compiles to a few vector instructions.
pub fn double_all(bytes: &mut [u8]) {
    for byte in bytes {
        *byte = double(*byte);
    }
}

/// Adds `bytes` to `sum`. The shorter of the two is extended with zeros.
pub fn add(sum: &mut Vec<u8>, bytes: &[u8]) {
    sum.resize(sum.len().max(bytes.len()), 0);
    for (sum, byte) in sum.iter_mut().zip(bytes) {
        *sum ^= byte;
    }
}

/// Adds `factor` times `bytes` to `sum`. The shorter of the two is extended with zeros.
pub fn add_multiple(sum: &mut Vec<u8>, bytes: &[u8], factor: u8) {
    sum.resize(sum.len().max(bytes.len()), 0);
    for (sum, &byte) in sum.iter_mut().zip(bytes) {
        *sum ^= multiply(byte, factor);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_element_but_zero_has_an_inverse() {
        assert_eq!(multiply(0x80, 2), POLYNOMIAL);
        assert!((1..=255).all(|value| multiply(value, invert(value)) == 1));
    }
}
