//! How a hostile peer alters what an honest one would have sent.
//!
//! Starting from honest traffic gets past greetings, tickets and checksums, to the states in which
//! one absurd number does harm.

use arbitrary::Arbitrary;
use panorelay_proto::wire::Message;
use serde_json::Value;

/// All that is altered in one run.
#[derive(Arbitrary, Debug)]
pub struct Plot {
    pub(crate) messages: Script,
    pub(crate) datagrams: Script,
}

/// Acts on one kind of traffic. Each starts when the one before it is over.
#[derive(Arbitrary, Debug)]
pub(crate) struct Script(Vec<Act>);

#[derive(Arbitrary, Debug)]
struct Act {
    spare: u8,
    more_times: u8,
    change: Change,
}

#[derive(Arbitrary, Debug)]
enum Change {
    Splice(Splice),
    /// Sets the nth number in a message or a datagram to about a power of two.
    Number {
        nth: u8,
        power: u8,
        offset: i8,
        negative: bool,
    },
    Drop,
    Repeat,
}

/// Replaces a few bytes.
#[derive(Arbitrary, Debug)]
pub struct Splice {
    at: u16,
    remove: u8,
    insert: Vec<u8>,
}

impl Splice {
    pub fn apply(&self, bytes: &mut Vec<u8>) {
        let start = usize::from(self.at) % (bytes.len() + 1);
        let end = (start + usize::from(self.remove % 12)).min(bytes.len());
        bytes.splice(start..end, self.insert.iter().copied());
    }
}

impl Script {
    /// What is sent in place of a datagram, or of a message without its length.
    pub fn alter(&mut self, mut bytes: Vec<u8>) -> Vec<Vec<u8>> {
        let Some(act) = self.0.last_mut() else { return vec![bytes] };
        if act.spare > 0 {
            act.spare -= 1;
            return vec![bytes];
        }
        let mut copies = 1;
        match act.change {
            Change::Splice(ref splice) => splice.apply(&mut bytes),
            Change::Number { nth, power, offset, negative } => {
                let size = (u64::MAX >> (power % 64)).saturating_add_signed(offset.into());
                let number =
                    if negative { (size as i64).wrapping_neg().into() } else { size.into() };
                if let Ok(mut json) = serde_json::from_slice(&bytes) {
                    set_number(&mut json, nth, number);
                    bytes = json.to_string().into();
                } else {
                    set_integer(&mut bytes, nth, size);
                }
            }
            Change::Drop => copies = 0,
            Change::Repeat => copies = 2,
        }
        // Most values mean once, which is what most findings need.
        match act.more_times.checked_sub(1).filter(|&left| left >= 200) {
            Some(left) => act.more_times = left,
            None => drop(self.0.pop()),
        }
        vec![bytes; copies]
    }
}

/// Replaces the nth number, counting round, if there is any.
fn set_number(json: &mut Value, nth: u8, number: Value) {
    fn numbers(json: &mut Value) -> Vec<&mut Value> {
        match json {
            Value::Number(_) | Value::Null => vec![json],
            Value::Array(items) => items.iter_mut().flat_map(numbers).collect(),
            Value::Object(fields) => fields.values_mut().flat_map(numbers).collect(),
            Value::Bool(_) | Value::String(_) => Vec::new(),
        }
    }
    let mut all = numbers(json);
    if let Some(index) = usize::from(nth).checked_rem(all.len()) {
        *all[index] = number;
    }
}

/// Replaces one of a datagram's first integers, which have seven bits in each byte, lowest first.
fn set_integer(bytes: &mut Vec<u8>, nth: u8, mut value: u64) {
    let ends: Vec<_> = (0..bytes.len()).filter(|&at| bytes[at] < 0x80).take(48).collect();
    let Some(index) = usize::from(nth).checked_rem(ends.len().saturating_sub(1)) else { return };
    let mut integer = Vec::new();
    while value >= 0x80 {
        integer.push(value as u8 | 0x80);
        value >>= 7;
    }
    bytes.splice(ends[index] + 1..=ends[index + 1], integer.into_iter().chain([value as u8]));
}

pub(crate) fn encode(message: &Message) -> Vec<u8> {
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    bytes.split_off(size_of::<u32>())
}

pub(crate) fn decode(bytes: &[u8]) -> Option<Message> {
    Some(Message::decode(&[&(bytes.len() as u32).to_be_bytes(), bytes].concat()).ok()??.0)
}
