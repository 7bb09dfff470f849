//! The stream that a take was made of.
//!
//! A stream is one accepted input of a camera, across its reconnections and its tilers. All its takes are one
//! recording, and are deleted together.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The random name of a stream, which whoever accepts the stream gives it. It counts only within its call.
///
/// It is 64 bits, in numbers that every JSON parser holds exactly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId([u32; 2]);

impl StreamId {
    /// The name that these random bytes make.
    pub fn new(random: &[u8]) -> Self {
        let hash = blake3::derive_key("panorelay 1 streams", random);
        Self(std::array::from_fn(|word| u32::from_be_bytes(hash.as_chunks().0[word])))
    }
}

impl fmt::Display for StreamId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|word| write!(out, "{word:08x}"))
    }
}

impl FromStr for StreamId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_hex = text.len() == 16 && text.bytes().all(|digit| digit.is_ascii_hexdigit());
        let number = u64::from_str_radix(text, 16).ok().filter(|_| is_hex);
        let number = number.ok_or("a stream is named by 16 hexadecimal digits")?;
        Ok(Self([32, 0].map(|shift| (number >> shift) as u32)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_survives_being_written_out() {
        let stream = StreamId::new(b"any");
        assert_eq!(stream.to_string().parse(), Ok(stream));
        assert!("+123456789abcdef".parse::<StreamId>().is_err());
    }
}
