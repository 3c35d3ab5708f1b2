//! TLS 1.2 cannot change its keys, and rustls closes a connection without warning once a key has
//! sealed 2^24 records. A [`KeyLife`] says well before then that the client should open another.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::sync::Notify;
use tokio_rustls::rustls::{CommonState, ProtocolVersion};

/// Half the limit, which leaves the other half for the calls that are under way.
const RECORDS_MAX: usize = 1 << 23;
/// Between two flushes a record is as a rule 16 KiB, and less only on a slow link.
const RECORD_BYTES_MIN: usize = 4 << 10;

#[derive(Default)]
pub struct KeyLife {
    /// In bytes, with a flush as a whole record.
    used: AtomicUsize,
    ending: Notify,
}

impl KeyLife {
    /// `None` if the connection can change its keys.
    pub fn of(tls: &CommonState) -> Option<Arc<Self>> {
        (tls.protocol_version() == Some(ProtocolVersion::TLSv1_2)).then(Arc::default)
    }

    /// A flush ends a record, however short.
    pub fn note_flush(&self) {
        self.note_bytes(RECORD_BYTES_MIN);
    }

    pub fn note_bytes(&self, bytes: usize) {
        self.used.fetch_add(bytes, Relaxed);
        if self.is_ending() {
            self.ending.notify_one();
        }
    }

    pub fn is_ending(&self) -> bool {
        self.used.load(Relaxed) / RECORD_BYTES_MIN >= RECORDS_MAX
    }

    pub async fn until_ending(&self) {
        self.ending.notified().await;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::AsyncWriteExt;

    use super::*;
    use crate::cork::Cork;

    #[tokio::test]
    async fn it_ends_long_before_the_limit_whether_records_are_tiny_or_full() {
        for (bytes, records) in [(17, 1), (1 << 20, 64)] {
            let (life, zeros) = (Arc::<KeyLife>::default(), vec![0; bytes]);
            let (sending, receiving, backlog) = Default::default();
            let mut cork =
                Cork::new(tokio::io::sink(), sending, receiving, backlog, Some(life.clone()));
            let mut sealed = 0;
            while !life.is_ending() {
                cork.write_all(&zeros).await.unwrap();
                cork.flush().await.unwrap();
                sealed += records;
            }
            assert!((1 << 20..=1 << 23).contains(&sealed), "{sealed}");
            assert!(life.until_ending().now_or_never().is_some());
        }
    }
}
