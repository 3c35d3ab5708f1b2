//! Streams of rows.

use std::sync::Arc;

use anyhow::Result;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;

use crate::KeyValue;

/// In batches, none of them empty.
pub type Rows = BoxStream<'static, Result<Vec<KeyValue>>>;

/// About what they take in memory, or in a message.
pub fn bytes_of<'a>(rows: impl IntoIterator<Item = &'a KeyValue>) -> usize {
    rows.into_iter().map(|row| size_of::<KeyValue>() + row.key.len() + row.value.len()).sum()
}

pub fn one_by_one(rows: Rows) -> BoxStream<'static, Result<KeyValue>> {
    rows.map_ok(|batch| stream::iter(batch).map(Ok)).try_flatten().fuse().boxed()
}

/// Reads on while the caller is busy, until `bytes_max` wait, and gives all that waits as one batch.
pub fn read_ahead(rows: Rows, bytes_max: usize) -> Rows {
    batches_ahead(rows, bytes_max).map_ok(|all| all.into_iter().flatten().collect()).boxed()
}

/// Like [`read_ahead`], but the batches stay apart.
pub(crate) fn batches_ahead<B: AsRef<[KeyValue]> + Send + 'static>(
    mut rows: BoxStream<'static, Result<B>>,
    bytes_max: usize,
) -> BoxStream<'static, Result<Vec<B>>> {
    let (room, (sender, mut receiver)) =
        (Arc::new(Semaphore::new(bytes_max)), mpsc::unbounded_channel());
    let mut reader = JoinSet::new();
    reader.spawn(async move {
        while let Some(batch) = rows.try_next().await? {
            let bytes = bytes_of(batch.as_ref()).min(bytes_max) as u32;
            _ = sender.send((batch, room.clone().acquire_many_owned(bytes).await?));
        }
        anyhow::Ok(())
    });
    Box::pin(async_stream::try_stream! {
        let mut waiting = Vec::new();
        while receiver.recv_many(&mut waiting, usize::MAX).await > 0 {
            let batches = Vec::from_iter(waiting.drain(..).map(|(batch, _room)| batch));
            yield batches;
        }
        reader.join_next().await.expect("it was spawned")??;
    })
}
