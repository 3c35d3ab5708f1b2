//! A [`Draft`] is a batch whose contents and slot are decided. Sorting and encoding it need no order.

use std::sync::Arc;

use bytes::Bytes;
use dealing::{Plaintext, Value};

use crate::batch;
use crate::row::{Body, Row};
use crate::write_set::WriteSet;

pub(crate) struct Draft {
    /// All that comes before the rows.
    pub opening: Vec<u8>,
    pub writes: Arc<WriteSet>,
    /// The sum of [`batch::write_bytes`].
    pub writes_bytes: usize,
    /// Of the values that it creates.
    pub values_bytes: usize,
}

/// What a slot holds.
#[derive(Clone, Default)]
pub struct Proposal {
    pub batch: Plaintext,
    pub values: Arc<Vec<Value>>,
}

impl Draft {
    pub fn batch_bytes(&self) -> usize {
        self.opening.len() + self.writes_bytes
    }

    pub fn bytes(&self) -> usize {
        self.batch_bytes() + self.values_bytes
    }

    pub fn encode(self) -> Proposal {
        let counted_bytes = self.batch_bytes();
        let writes = self.writes.range((&[], None)).map(|it| (&it.key[..], it.row.as_ref()));
        let batch = batch::encode(self.opening, writes, self.writes_bytes);
        assert_eq!(batch.len(), counted_bytes, "the totals count this many");
        let values = created_values(self.writes.writes().iter().filter_map(|it| it.row.as_ref()));
        Proposal { batch: Plaintext::new(Bytes::from(batch)), values: Arc::new(values) }
    }
}

impl Proposal {
    pub fn weight(&self) -> usize {
        self.batch.len() + self.values.iter().map(Value::weight).sum::<usize>()
    }
}

/// Ascending.
fn created_values<'a>(rows: impl Iterator<Item = &'a Row>) -> Vec<Value> {
    let created = rows.filter_map(|row| match &row.body {
        Body::Separate(value, Some(body)) => {
            Some(Value { address: value.address, body: body.clone() })
        }
        _ => None,
    });
    let mut created = Vec::from_iter(created);
    created.sort_unstable_by_key(|value| value.address);
    created
}
