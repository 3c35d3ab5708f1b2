//! A [`Tally`] sums up all that was found in a folder, and notes what should not have been.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::SystemTime;

use acceptor::{Entry, Exhibit};
use membership::Directory;
use paxos::acceptor::Seat;
use paxos::{AcceptorId, ClusterId, DealingId, HardState, ShardId, Slot};
use values::cold;

use super::fragments::Fragments;
use super::noise::{Noise, Seen, TEXT_RUN_SUSPECT, longest_text_run};

/// A configuration, and 4 KiB for each of 1,024 shards. A larger file is not decoded.
const DIRECTORY_BYTES_MAX: usize = 6 << 20;

#[derive(Default)]
pub struct Tally {
    pub seats: BTreeMap<(ClusterId, ShardId, AcceptorId), Holdings>,
    /// When each file was last written.
    pub file_times: Vec<SystemTime>,
    pub vanished_files: usize,
    /// The files that stand for objects in cold storage, and the objects that were copied in.
    pub stubs: usize,
    pub objects: usize,
    /// With the shares' and fragments' own, these add up to the files' lengths.
    pub hard_state_bytes: u64,
    pub copied_share_bytes: u64,
    pub label_bytes: u64,
    pub zero_bytes: u64,
    pub scrap_bytes: u64,
    pub fragments: Fragments,
    pub shares: Noise,
    seen_shares: Seen,
    /// How many shares have a size whose logarithm this is.
    pub sizes: BTreeMap<u32, u64>,
    pub flushes: u64,
    pub last_entry: Option<Entry>,
    pub stamps: Vec<String>,
    /// The version of the configuration in the directory, if one was found.
    pub directory: Option<u64>,
    pub alarms: Vec<String>,
}

/// What was found of one share number of one shard.
#[derive(Default)]
pub struct Holdings {
    pub hard_state: Option<HardState>,
    pub shares: u64,
    /// The lowest and the highest.
    pub slots: Option<(Slot, Slot)>,
    pub dealings: BTreeSet<DealingId>,
}

impl Tally {
    pub fn add_file(&mut self, name: &Path, written: SystemTime, exhibits: Vec<(usize, Exhibit)>) {
        self.file_times.push(written);
        if name.extension().is_some_and(|it| it == "stamp") {
            self.stamps.push(format!("{name:?}"));
        }
        let file_name = name.file_name().unwrap_or_default().to_string_lossy();
        if cold::is_stub(&file_name) {
            self.stubs += 1;
        } else if file_name.ends_with(cold::EXTENSION) {
            self.objects += 1;
        }
        let (scraps_before, mut text_run, mut flushed) = (self.scrap_bytes, 0, None);
        for (length, exhibit) in exhibits {
            let length = length as u64;
            match exhibit {
                Exhibit::HardState(seat, hard_state) => {
                    self.hard_state_bytes += length;
                    let holdings = self.seats.entry((seat.cluster, seat.shard, seat.number));
                    holdings.or_default().hard_state.get_or_insert(*hard_state);
                }
                Exhibit::Share { entry, .. } if self.seen_shares.is_copy(&entry.share) => {
                    self.copied_share_bytes += entry.share.body.len() as u64;
                    self.label_bytes += length - entry.share.body.len() as u64;
                }
                Exhibit::Share { entry, synced } => {
                    self.label_bytes += length - entry.share.body.len() as u64;
                    self.flushes += u64::from(flushed.replace(synced) != Some(synced));
                    self.add_share(*entry);
                }
                Exhibit::Fragment(fragment) => self.fragments.add(fragment),
                Exhibit::Framing => self.label_bytes += length,
                Exhibit::Other(bytes) => {
                    let zeros = bytes.iter().filter(|&&byte| byte == 0).count() as u64;
                    self.zero_bytes += zeros;
                    self.scrap_bytes += length - zeros;
                    text_run = text_run.max(longest_text_run(&bytes));
                }
            }
        }
        if text_run >= TEXT_RUN_SUSPECT {
            self.alarms.push(format!("{name:?} holds readable text, {text_run} characters long."));
        } else if self.scrap_bytes > scraps_before && !acceptor::is_own_file(name) {
            self.alarms.push(format!("{name:?} is not a file that an acceptor makes."));
        }
    }

    /// Returns false, and counts nothing, unless the file is a directory that holds only what an
    /// acceptor may know.
    pub fn add_directory(&mut self, name: &Path, written: SystemTime, bytes: &[u8]) -> bool {
        let is_named_so = name.file_stem().is_some_and(|it| it == net::DIRECTORY_FILE);
        let may_be = is_named_so && bytes.len() <= DIRECTORY_BYTES_MAX;
        let found = may_be.then(|| net::decode_directory(bytes)).flatten();
        let Some(directory) = found.filter(Directory::is_public) else { return false };
        self.file_times.push(written);
        self.label_bytes += bytes.len() as u64;
        self.directory = self.directory.max(directory.version());
        true
    }

    /// Raises the alarms that no single file shows.
    pub fn conclude(&mut self) {
        let seats =
            self.seats.keys().map(|&(cluster, shard, number)| Seat { cluster, shard, number });
        let seats = Vec::from_iter(seats);
        let mut numbers = self.fragments.numbers(&seats);
        numbers.extend(seats.iter().map(|seat| seat.number));
        if numbers.len() > 1 {
            let numbers: Vec<_> = numbers.iter().map(ToString::to_string).collect();
            let numbers = numbers.join(", ");
            self.alarms.push(format!(
                "There are shares or fragments numbered {numbers}; one is the limit."
            ));
        }
        if self.shares.is_suspect() {
            self.alarms.push("The shares do not look random.".to_owned());
        }
        if self.fragments.noise.is_suspect() {
            self.alarms.push("The fragments do not look random.".to_owned());
        }
        if self.fragments.whole_values > 0 {
            self.alarms.push("It holds whole values from a keeper's disk.".to_owned());
        }
    }

    fn add_share(&mut self, entry: Entry) {
        let (tag, body) = (entry.share.tag, &entry.share.body);
        let holdings = self.seats.entry((tag.cluster, tag.shard, entry.share.number)).or_default();
        let (lowest, highest) = holdings.slots.unwrap_or((tag.slot, tag.slot));
        holdings.slots = Some((lowest.min(tag.slot), highest.max(tag.slot)));
        holdings.shares += 1;
        holdings.dealings.insert(tag.dealing);
        *self.sizes.entry(body.len().max(1).ilog2()).or_default() += 1;
        self.shares.add(body);
        self.last_entry = Some(entry);
    }
}
