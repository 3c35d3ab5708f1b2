//! The cluster, entries and disks that the targets have in common. All is the same on every run.

use std::sync::{Arc, LazyLock};

use config::{Cluster, DevCluster, Tuning};
use dealing::{Dealer, Entry, Plaintext, Seed, Value, ValueKey};
use paxos::acceptor::Seat;
use paxos::{AcceptorId, Address, ClusterId, DealingId, ShardId, Share, Sharing, Slot, Tag};
use paxos::{Membership, Signed, Statement, TestKey};
use rand::SeedableRng;
use rand::rngs::StdRng;
use segments::{Disk, MemoryDisk};

pub const DEV: DevCluster =
    DevCluster { id: ClusterId(7), base_port: 2379, sharing: Sharing::Ssms, wan: true };

pub static CLUSTER: LazyLock<Cluster> =
    LazyLock::new(|| Cluster::parse(&DEV.to_toml(), "cluster.toml").unwrap());

pub const KEY: TestKey = TestKey(7);

pub fn sign<T: Statement>(statement: T) -> Signed<T> {
    KEY.signer(ShardId(0)).sign(statement)
}

pub fn founders() -> Membership {
    CLUSTER.membership(ShardId(0))
}

pub fn dealer() -> Dealer {
    Dealer::new(CLUSTER.sharing, CLUSTER.quorums())
}

pub fn seat(number: AcceptorId) -> Seat {
    Seat { cluster: DEV.id, shard: ShardId(0), number }
}

/// So small that a few entries fill a segment, and start the cleaning.
pub fn tuning() -> Tuning {
    Tuning { segment_bytes: 256, log_bytes_floor: 512, reserve_bytes: 1, ..Tuning::default() }
}

pub fn store_options() -> store::Options {
    store::Options::new(DEV.id, ShardId(0), &tuning())
}

pub fn entry(slot: u64, dealing: u64, previous: u64, batch: &[u8]) -> Entry {
    let (dealing, previous) = (DealingId(dealing), DealingId(previous));
    Entry {
        tag: Tag { cluster: DEV.id, shard: ShardId(0), slot: Slot(slot), dealing, previous },
        seed: Seed::random(&mut StdRng::seed_from_u64(slot ^ (dealing.0 << 32))),
        batch: Plaintext::new(batch.to_vec()),
        values: Arc::default(),
    }
}

pub fn value(slot: u64, index: u32) -> Value {
    value_for(&dealer(), slot, index)
}

pub fn value_for(dealer: &Dealer, slot: u64, index: u32) -> Value {
    let body = dealer.sealer().seal(&value_key(slot, index), b"allergic to penicillin");
    Value { address: Address { slot: Slot(slot), index }, body }
}

pub fn value_key(slot: u64, index: u32) -> ValueKey {
    ValueKey::random(&mut StdRng::seed_from_u64(slot ^ (u64::from(index) << 32)))
}

pub fn right_checksums(shares: &mut [Share]) {
    shares
        .iter_mut()
        .for_each(|it| it.checksum = Share::new(it.tag, it.number, it.body.clone()).checksum);
}

pub fn disk_with<'a>(files: impl IntoIterator<Item = (&'a str, Vec<u8>)>) -> Arc<MemoryDisk> {
    let disk = MemoryDisk::new();
    for (name, content) in files {
        disk.open_to_write(name).unwrap();
        disk.edit(name, |bytes| *bytes = content);
    }
    Arc::new(disk)
}

/// A disk whose log holds these entries from number 0 on, all with the right checksums.
pub fn disk_with_log(entries: &[impl AsRef<[u8]>]) -> Arc<MemoryDisk> {
    let disk = Arc::new(MemoryDisk::new());
    let options = segments::Options { segment_bytes: 1024 };
    let mut log = segments::Log::open(disk.clone(), options).unwrap();
    entries.iter().for_each(|entry| log.append(&[entry]).unwrap());
    log.sync().unwrap();
    disk
}

/// The inverse of [`disk_with_log`].
pub fn log_on(disk: Arc<dyn Disk>) -> Vec<Vec<u8>> {
    let log = segments::Reader::open_with(disk, Some(Default::default())).unwrap();
    log.span().map(|number| log.read(number).unwrap().into()).collect()
}

pub fn contents(disk: &dyn Disk, name: &str) -> Vec<u8> {
    let file = disk.open(name).unwrap();
    file.read_at(0, file.length().unwrap() as usize).unwrap()
}
