//! Keeps a copy of the shard key in every shard that has records.
//!
//! Without the key no record can be found, so it must outlive every trusted machine, as the
//! records do. As a row it is secret-shared like them, and cleaning carries it along.

use bytes::Bytes;
use dealing::ShardKey;
use store::{Error, Transaction, View};

const ROW: &[u8] = b"s";

/// The key by which the records in `view` were put there. `None` if there never were any.
pub fn shard_key(view: &impl View) -> Result<Option<ShardKey>, Error> {
    Ok(view.get(ROW)?.and_then(|row| ShardKey::from_bytes(row.head())))
}

pub(crate) fn save(key: &ShardKey, tx: &mut Transaction) {
    tx.put(ROW, key.expose(), Bytes::new());
}
