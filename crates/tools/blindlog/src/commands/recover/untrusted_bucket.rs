//! An [`UntrustedBucket`] is an acceptor's cold storage, as `recover` reads it. The operator's
//! `cluster.toml` says where that is: a provider's folder must not choose what is opened.

use std::io::{self, ErrorKind};
use std::ops::Range;

use buckets::ObjectBucket;
use bytes::Bytes;
use values::cold::Bucket;

use super::untrusted_disk::{FailedReads, READ_BYTES_MAX};

pub struct UntrustedBucket {
    pub bucket: ObjectBucket,
    pub failed_reads: FailedReads,
}

impl Bucket for UntrustedBucket {
    fn get(&self, key: &str, place: Range<u64>) -> io::Result<Bytes> {
        let end = place.end.min(place.start + READ_BYTES_MAX as u64);
        self.failed_reads.note_opening(self.bucket.get(key, place.start..end))
    }

    fn list(&self, prefix: &str) -> io::Result<Vec<(String, u64)>> {
        self.failed_reads.note(self.bucket.list(prefix))
    }

    fn put(&self, _: &str, _: Bytes) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }

    fn delete(&self, _: &str) -> io::Result<()> {
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }
}
