//! How an [`Opening`] is encoded, and so what is signed.
//!
//! One without witnesses has the bytes that it had before protocol 14, so stored ones still verify.
//! Any other begins with a ballot that no term can have, and then its witnesses.

use std::fmt;

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::witness::Witnesses;
use crate::{Ballot, Opening};

/// Terms count from 1.
const WITNESSES_MAGIC: Ballot = Ballot { number: 0, nonce: 14 };

impl Serialize for Opening {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        let Self { ballot, life, membership, recovered, witnesses } = self;
        if *witnesses == Witnesses::default() && *ballot != WITNESSES_MAGIC {
            (ballot, life, membership, recovered).serialize(output)
        } else {
            (WITNESSES_MAGIC, witnesses, ballot, life, membership, recovered).serialize(output)
        }
    }
}

impl<'de> Deserialize<'de> for Opening {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_tuple(6, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Opening;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an opening")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Opening, A::Error> {
        let fields = &mut fields;
        let (witnesses, ballot) = match next(fields)? {
            WITNESSES_MAGIC => (next(fields)?, next(fields)?),
            ballot => (Witnesses::default(), ballot),
        };
        let (life, membership, recovered) = (next(fields)?, next(fields)?, next(fields)?);
        Ok(Opening { ballot, life, membership, recovered, witnesses })
    }
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| de::Error::custom("an opening lacks a field"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Incarnation;
    use crate::statements::tests::opening;

    #[test]
    fn an_opening_decodes_as_it_was_with_or_without_witnesses() {
        let plain = opening("aab", b'c');
        let witnesses = Witnesses { changes: 1, keepers: [7, 8, 9].map(Incarnation).into() };
        let named = Opening { witnesses, ..plain.clone() };
        let [plain_bytes, named_bytes] =
            [&plain, &named].map(|it| postcard::to_stdvec(it).unwrap());
        assert_eq!(named_bytes, [&[0, 14, 1, 3, 7, 8, 9], &plain_bytes[..]].concat());
        let odd = Opening { ballot: WITNESSES_MAGIC, ..plain.clone() };
        let all = vec![plain, named, odd];
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&all).unwrap()), Ok(all));
    }
}
