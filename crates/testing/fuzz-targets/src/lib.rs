//! A [`Target`] feeds arbitrary bytes to code that reads the network or the disk, and goes on to
//! use whatever was decoded. None may panic, hang, or take memory out of proportion to its input.
//!
//! `tests/mutate.rs` runs each for a moment, and `fuzz/run` for as long as you like. Checksums
//! stop accidents and not attackers, so targets make them right before the code under test looks.

mod acceptors;
mod audit;
mod backups;
mod clients;
mod cluster;
mod conversations;
mod files;
mod fixture;
#[cfg(test)]
mod found;
mod histories;
mod journal;
mod keys;
mod links;
mod real_files;
mod shares;
mod stores;
mod values;

use std::time::Duration;

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};

/// Parts an input into messages or files. Unlike lengths, it survives insertions and deletions.
pub const SEPARATOR: &[u8; 4] = b"\xfe||\xfe";

/// The most that a target's own fixture takes, and the 2 MiB that a frame may reserve on trust.
const BASE_BYTES: u64 = 3 << 20;
/// The same for a simulated cluster, with its ten disks.
const CLUSTER_BYTES: u64 = 32 << 20;
/// Two bytes of protobuf make an empty operation, of about 100 bytes in a list that doubles.
const BYTES_PER_INPUT_BYTE: u64 = 256;

/// Most inputs take under a millisecond. This leaves room for a simulated cluster, with coverage on.
const TIME_MAX: Duration = Duration::from_secs(10);

pub struct Target {
    pub name: &'static str,
    /// Well-formed inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// Returns whether the input was well-formed, as every seed must be.
    pub feed: fn(&[u8]) -> bool,
}

pub const TARGETS: [Target; 37] = [
    links::FRAMES,
    links::HELLO,
    links::BADGE,
    links::RENEWAL,
    acceptors::REQUESTS,
    cluster::REPLIES,
    cluster::REPLIES_WITH_VALUES,
    cluster::KEEPER_MESSAGES,
    conversations::CONVERSATION,
    shares::REBUILD,
    shares::FRAGMENTS,
    files::SEGMENTS,
    files::ENCRYPTED_ENTRY,
    journal::JOURNAL,
    values::VALUE_FILES,
    values::ADDRESSES,
    acceptors::FOLDER,
    stores::BATCHES,
    stores::ENTRIES,
    stores::KEEPER_FOLDER,
    stores::LIVE_LIST,
    stores::ROWS,
    stores::COMMANDS,
    stores::COMMANDS_WITH_VALUES,
    stores::INDEX_FILES,
    keys::KEYRINGS,
    backups::BACKUP,
    files::CONFIGURATION,
    files::DESCRIPTION,
    clients::JSON,
    clients::GZIP,
    clients::OPERATIONS,
    clients::METADATA,
    audit::EVENTS,
    audit::PAGES,
    histories::FEATURES,
    histories::LOADS,
];

impl Target {
    pub fn named(name: &str) -> &'static Self {
        TARGETS.iter().find(|target| target.name == name).expect("there is no such target")
    }

    /// If so, an input takes up to a hundred times as long.
    pub fn is_slow(&self) -> bool {
        let slow = [
            stores::INDEX_FILES,
            keys::KEYRINGS,
            backups::BACKUP,
            files::DESCRIPTION,
            histories::FEATURES,
        ];
        self.runs_a_cluster() || slow.iter().any(|it| it.name == self.name)
    }

    fn runs_a_cluster(&self) -> bool {
        self.name == conversations::CONVERSATION.name
    }

    /// Feeds `input`, and panics if that took too much memory or time.
    pub fn check(&self, input: &[u8]) -> bool {
        let mut well_formed = false;
        let began = thread_time();
        let peak_bytes = allocation_counter::measure(|| well_formed = (self.feed)(input)).bytes_max;
        let base_bytes = if self.runs_a_cluster() { CLUSTER_BYTES } else { BASE_BYTES };
        let bound = base_bytes + BYTES_PER_INPUT_BYTE * input.len() as u64;
        assert!(peak_bytes <= bound, "{} bytes of input took {peak_bytes} bytes", input.len());
        let taken = thread_time() - began;
        assert!(taken <= TIME_MAX, "{} bytes of input took {taken:?}", input.len());
        well_formed
    }
}

/// Unlike the wall clock, it does not run while the thread waits for a core.
fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

fn join(pieces: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    Vec::from_iter(pieces).join(&SEPARATOR[..])
}

fn split(mut input: &[u8]) -> Vec<Bytes> {
    let mut pieces = Vec::new();
    while let Some(at) = input.windows(SEPARATOR.len()).position(|it| it == SEPARATOR) {
        pieces.push(Bytes::copy_from_slice(&input[..at]));
        input = &input[at + SEPARATOR.len()..];
    }
    pieces.push(Bytes::copy_from_slice(input));
    pieces
}

fn encode(message: impl wire::Message) -> Vec<u8> {
    wire::encode(message).concat()
}
