//! Reads JSON with little code, for the viewer that every browser downloads.
//!
//! `serde_json` parses the text. But to give it a type to fill would copy its parser into that type's
//! code, with the text of every possible error. So the type is filled from a parsed value, by a
//! deserializer whose error says nothing.

use std::fmt;

use serde::de::value::{MapAccessDeserializer, MapDeserializer, SeqDeserializer};
use serde::de::{self, DeserializeOwned, IntoDeserializer, Visitor};
use serde_json::Value;

/// The value that some JSON holds, if it is one of this type.
pub fn from_slice<T: DeserializeOwned>(json: &[u8]) -> Option<T> {
    T::deserialize(Parsed(&serde_json::from_slice(json).ok()?)).ok()
}

#[derive(Debug, thiserror::Error)]
#[error("the JSON is of another type")]
struct Mismatch;

impl de::Error for Mismatch {
    fn custom<T: fmt::Display>(_: T) -> Self {
        Self
    }
}

struct Parsed<'a>(&'a Value);

fn entries(
    object: &serde_json::Map<String, Value>,
) -> MapDeserializer<'_, impl Iterator<Item = (&str, Parsed<'_>)>, Mismatch> {
    MapDeserializer::new(object.iter().map(|(key, value)| (key.as_str(), Parsed(value))))
}

impl<'de> de::Deserializer<'de> for Parsed<'de> {
    type Error = Mismatch;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Mismatch> {
        match self.0 {
            Value::Null => visitor.visit_unit(),
            Value::Bool(truth) => visitor.visit_bool(*truth),
            Value::Number(number) => match (number.as_u64(), number.as_i64()) {
                (Some(natural), _) => visitor.visit_u64(natural),
                (_, Some(negative)) => visitor.visit_i64(negative),
                _ => visitor.visit_f64(number.as_f64().ok_or(Mismatch)?),
            },
            Value::String(text) => visitor.visit_borrowed_str(text),
            Value::Array(items) => {
                SeqDeserializer::new(items.iter().map(Parsed)).deserialize_any(visitor)
            }
            Value::Object(object) => visitor.visit_map(entries(object)),
        }
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Mismatch> {
        if self.0.is_null() { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Mismatch> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value, Mismatch> {
        visitor.visit_map(entries(self.0.as_object().ok_or(Mismatch)?))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value, Mismatch> {
        match self.0 {
            Value::String(name) => visitor.visit_enum(name.as_str().into_deserializer()),
            Value::Object(object) => {
                visitor.visit_enum(MapAccessDeserializer::new(entries(object)))
            }
            _ => Err(Mismatch),
        }
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf
        unit unit_struct seq tuple tuple_struct map identifier ignored_any
    }
}

impl<'de> IntoDeserializer<'de, Mismatch> for Parsed<'de> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::from_slice;
    use crate::sample;
    use crate::wire::{Message, Reason, Refusal};

    #[test]
    fn it_reads_what_serde_json_writes_and_nothing_of_another_type() {
        let value = (
            sample::take(),
            Message::Refused(Refusal::new(Reason::Locked, "\"Süd\"")),
            -1,
            Some(0.5),
        );
        assert_eq!(from_slice(&serde_json::to_vec(&value).unwrap()), Some(value));
        for bad in ["", "256", "-1", "1.5", "null", "[1]", "\"1\"", "1 1"] {
            assert_eq!(from_slice::<u8>(bad.as_bytes()), None, "{bad}");
        }
        assert_eq!(from_slice::<[u8; 2]>(b"[1, 2, 3]"), None);
    }
}
