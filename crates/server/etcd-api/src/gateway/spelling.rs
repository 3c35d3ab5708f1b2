//! Turns the spellings that etcd's gateway takes into those that our generated readers take: null for a
//! field that is left out, a whole number with a point or an exponent, and base64 with line breaks.
//!
//! No request has a fraction. A number never passes through a float, which could round it to another
//! lease's id. A field that is given twice is refused, or the second `compare` would replace the first.

use std::borrow::Cow;

use serde::de::{Error, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value};

const BASE64_FIELDS: [&str; 5] = ["key", "name", "range_end", "rangeEnd", "value"];

/// Each value in `json`.
pub fn plainest(json: &[u8]) -> serde_json::Result<Vec<Value>> {
    let json = with_plain_integers(json);
    serde_json::Deserializer::from_slice(&json)
        .into_iter()
        .map(|it| it.map(|Plain(it)| it))
        .collect()
}

/// Any other number stays as it is, and no field of a request takes that.
fn with_plain_integers(json: &[u8]) -> Cow<'_, [u8]> {
    let (mut plain, mut copied, mut at) = (Vec::new(), 0, 0);
    while let Some(rest @ [first, ..]) = json.get(at..) {
        let length = match first {
            b'"' => string_length(rest),
            b'-' | b'0'..=b'9' => {
                let is_part = |it: &&u8| it.is_ascii_digit() || b"+-.eE".contains(it);
                let number = &rest[..rest.iter().take_while(is_part).count()];
                if !number.iter().all(u8::is_ascii_digit)
                    && let Some(integer) = integer(number)
                {
                    plain.extend_from_slice(&json[copied..at]);
                    plain.extend(integer.to_string().bytes());
                    copied = at + number.len();
                }
                number.len()
            }
            _ => 1,
        };
        at += length;
    }
    if copied == 0 { json.into() } else { [&plain, &json[copied..]].concat().into() }
}

/// Of the string that opens `json`, with its quotes. All the rest, if it is malformed.
fn string_length(json: &[u8]) -> usize {
    let mut values = serde_json::Deserializer::from_slice(json).into_iter::<IgnoredAny>();
    if matches!(values.next(), Some(Ok(_))) { values.byte_offset() } else { json.len() }
}

/// `None` if it is malformed, has a fraction, or is far too large for any field.
fn integer(number: &[u8]) -> Option<i128> {
    serde_json::from_slice::<IgnoredAny>(number).ok()?;
    let number = str::from_utf8(number).ok()?;
    let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = [whole, fraction].concat();
    let significant = digits.trim_end_matches('0');
    if matches!(significant, "" | "-") {
        return Some(0);
    }
    let zeros = (digits.len() - significant.len()) as i64 - fraction.len() as i64;
    let zeros = u32::try_from(exponent.parse::<i64>().ok()?.checked_add(zeros)?).ok()?;
    significant.parse::<i128>().ok()?.checked_mul(10i128.checked_pow(zeros)?)
}

struct Plain(Value);

impl<'de> Deserialize<'de> for Plain {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_any(PlainVisitor).map(Self)
    }
}

struct PlainVisitor;

impl<'de> Visitor<'de> for PlainVisitor {
    type Value = Value;

    fn expecting(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        to.write_str("JSON")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<Value, A::Error> {
        let mut plain = Map::new();
        while let Some((name, Plain(mut value))) = fields.next_entry::<String, _>()? {
            if plain.contains_key(&name) {
                return Err(Error::custom(format_args!("duplicate field {name:?}")));
            }
            if let Value::String(text) = &mut value
                && BASE64_FIELDS.contains(&name.as_str())
                && text.contains(['\r', '\n'])
            {
                *text = text.replace(['\r', '\n'], "");
            }
            plain.insert(name, value);
        }
        plain.retain(|_, it| !it.is_null());
        Ok(plain.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Value, A::Error> {
        std::iter::from_fn(|| items.next_element().transpose())
            .map(|it| it.map(|Plain(it)| it))
            .collect()
    }

    fn visit_str<E>(self, text: &str) -> Result<Value, E> {
        Ok(text.into())
    }

    fn visit_i64<E>(self, number: i64) -> Result<Value, E> {
        Ok(number.into())
    }

    fn visit_u64<E>(self, number: u64) -> Result<Value, E> {
        Ok(number.into())
    }

    fn visit_f64<E>(self, number: f64) -> Result<Value, E> {
        Ok(number.into())
    }

    fn visit_bool<E>(self, value: bool) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }
}
