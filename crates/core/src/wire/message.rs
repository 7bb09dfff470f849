//! The messages of a connection's one reliable stream: JSON, each after its length.

use serde::{Deserialize, Serialize};

use super::Malformed;
use crate::take::Take;

/// The protocol's version. The first message of every connection states it.
pub const VERSION: u32 = 1;

/// The longest message that any party reads.
pub const MAX_MESSAGE_BYTES: usize = 1 << 20;

/// Anything rare that must arrive.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Message {
    /// The take that media on this connection belongs to from now on.
    Take(Take),
}

impl Message {
    /// Appends its length, as four bytes in network order, and its JSON.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let json = serde_json::to_vec(self).expect("messages have only string keys");
        out.extend_from_slice(&(json.len() as u32).to_be_bytes());
        out.extend_from_slice(&json);
    }

    /// Reads the message that starts `bytes`, with how many it took. None until all have come.
    pub fn decode(bytes: &[u8]) -> Result<Option<(Self, usize)>, Malformed> {
        let Some((len, rest)) = bytes.split_first_chunk() else { return Ok(None) };
        let len = u32::from_be_bytes(*len) as usize;
        if len > MAX_MESSAGE_BYTES {
            return Err(Malformed("length of message"));
        }
        let Some(json) = rest.get(..len) else { return Ok(None) };
        let message = serde_json::from_slice(json).map_err(|_| Malformed("message"))?;
        Ok(Some((message, 4 + len)))
    }
}
