//! What must be true of all that the providers recorded.
//!
//! No test can show that bytes reveal nothing; that argument is in the `dealing` crate. These
//! show that what crossed the wire is what the argument is about, and nothing besides.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fmt;

use anyhow::{Result, ensure};
use aws_lc_rs::digest::{SHA1_FOR_LEGACY_USE_ONLY, SHA256, SHA512, digest};
use bytes::Bytes;
use config::Cluster;
use dealing::{Dealer, Entry, SiteKey};
use itertools::Itertools;
use keeper_server::shard_key::{self, ShardMap};
use keeper_server::site_key::KeyFiles;
use membership::Directory;
use paxos::{KeyCheck, Request, Share, SiteKeys, Tag};

use crate::stage::{CLIENT_PREFIX, Stage, eventually};
use crate::tap::Recording;
use crate::values::opened_values;
use crate::values::{self, Heap, referred_values};

pub type Check = fn(&Evidence) -> Result<()>;

pub const ALL: [Check; 9] = [
    only_the_public_directory_arrives,
    only_requests_arrive,
    only_its_own_share_number,
    resent_shares_are_identical,
    no_secret_appears,
    no_pair_or_provider_rebuilds,
    no_pair_determines_a_seed,
    any_three_rebuild,
    the_same_record_gives_unrelated_shares,
];

/// The unit of searching: long enough never to match by chance.
pub const WORD: usize = 8;

#[derive(Clone)]
pub struct Evidence {
    /// As it was at the end.
    pub cluster: Cluster,
    /// The keepers' own, with the site key if there is one.
    pub dealer: Dealer,
    /// What anyone can make from `cluster.toml`.
    pub keyless_dealer: Dealer,
    /// As bytes and as the file's text, or nothing.
    pub site_key: Vec<Vec<u8>>,
    /// The same of the signing key and any shard key.
    pub keepers_keys: Vec<Vec<u8>>,
    pub shard_map: ShardMap,
    /// One for each machine, oldest first.
    pub recordings: Vec<Recording>,
    pub saved: Vec<(String, String)>,
    /// A value that was saved twice under one key.
    pub twin: String,
}

impl Evidence {
    pub fn gather(stage: &Stage, twin: String) -> Self {
        // It has a link of its own, so a new machine may vote before it has one.
        eventually("every machine to be sent the directory", || {
            stage.taps.iter().all(|tap| !tap.recording().directories.is_empty())
        });
        let cluster = stage.cluster();
        let path = keeper_server::site_key::first_path(&cluster);
        let keyless_dealer = Dealer::new(cluster.sharing, cluster.quorums());
        let dealer = KeyFiles::of(&cluster).give_to(keyless_dealer.clone());
        let spellings = |text: Vec<u8>| vec![hex::decode(text.trim_ascii()).unwrap(), text];
        let keys = [keeper_server::signing_key::path(&cluster), shard_key::path(&cluster)];
        Self {
            dealer: dealer.accepting(SiteKeys::only(cluster.site_key_check)).unwrap(),
            keyless_dealer,
            site_key: std::fs::read(path).map(spellings).unwrap_or_default(),
            keepers_keys: keys.iter().flat_map(std::fs::read).flat_map(spellings).collect(),
            shard_map: ShardMap::load(&cluster).unwrap(),
            recordings: stage.taps.iter().map(|tap| tap.recording()).collect(),
            saved: stage.saved.lock().clone(),
            twin,
            cluster,
        }
    }

    /// All that these machines can rebuild together, each entry with their shares of it. It has all
    /// the values that it refers to and that they can rebuild, even those of earlier slots.
    pub fn pool<'a>(
        &self,
        machines: impl IntoIterator<Item = &'a Recording>,
    ) -> Vec<(Entry, Vec<Share>)> {
        let machines = Vec::from_iter(machines);
        let (heap, mut entries) = (Heap::of(machines.iter().copied()), self.pool_headers(machines));
        for (entry, _) in &mut entries {
            let wanted = referred_values(entry).into_iter();
            let values = wanted.filter_map(|it| heap.rebuild(self, &it));
            entry.values = values.sorted_by_key(|it| it.address).collect_vec().into();
        }
        entries
    }

    /// The machines of each provider, and every two machines.
    pub fn pairs_and_providers(&self) -> impl Iterator<Item = Vec<&Recording>> {
        let providers = self.recordings.iter().into_group_map_by(|it| &it.zone).into_values();
        providers.chain(self.recordings.iter().combinations(2))
    }

    /// Like [`Evidence::pool`], without values.
    pub fn pool_headers<'a>(
        &self,
        machines: impl IntoIterator<Item = &'a Recording>,
    ) -> Vec<(Entry, Vec<Share>)> {
        let shares = machines.into_iter().flat_map(Recording::shares).unique();
        let dealings = shares.into_group_map_by(|share| share.tag).into_values();
        dealings.filter_map(|it| Some((self.dealer.rebuild(&it).ok()?.entry, it))).collect()
    }
}

impl fmt::Display for Evidence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let messages = self.recordings.iter().flat_map(|it| &it.messages);
        let (count, bytes) = (messages.clone().count(), messages.map(Bytes::len).sum::<usize>());
        let (machines, dealings) = (self.recordings.len(), self.pool(&self.recordings).len());
        write!(f, "{machines} machines got {count} messages, {bytes} bytes, {dealings} dealings")
    }
}

/// Leaves no byte unaccounted for by the checks that follow.
pub fn only_requests_arrive(evidence: &Evidence) -> Result<()> {
    for Recording { name, messages, .. } in &evidence.recordings {
        for frame in messages {
            let again = wire::decode::<Request>(frame.clone()).map(|it| wire::encode(it).concat());
            ensure!(again.is_ok_and(|again| again == *frame), "{name} got more than a request");
        }
    }
    Ok(())
}

/// The same for the links that carry the configuration, of which only a part is for acceptors.
pub fn only_the_public_directory_arrives(evidence: &Evidence) -> Result<()> {
    let public = evidence.recordings.iter().flat_map(Recording::directories);
    let public_lives: HashSet<u64> = public.filter_map(|it| it.life()).collect();
    for Recording { name, lives, directories, .. } in &evidence.recordings {
        ensure!(!directories.is_empty(), "{name} was sent no directory");
        ensure!(lives.iter().all(|it| public_lives.contains(it)), "{name} got more than a life");
        for frame in directories {
            let public = wire::decode::<Directory>(frame.clone()).map(|it| it.public());
            let again = public.map(|it| wire::encode(it).concat());
            ensure!(again.is_ok_and(|again| again == *frame), "{name} got more than it may know");
        }
    }
    Ok(())
}

/// A label proves nothing, so each share is also compared with what its number should be dealt.
pub fn only_its_own_share_number(evidence: &Evidence) -> Result<()> {
    let entries = evidence.pool_headers(&evidence.recordings).into_iter().map(|(entry, _)| entry);
    let entries: HashMap<Tag, Entry> = entries.map(|entry| (entry.tag, entry)).collect();
    for machine @ Recording { name, number, .. } in &evidence.recordings {
        for share in machine.shares() {
            let due = entries.get(&share.tag).map(|it| evidence.dealer.deal_one(it, *number));
            let is_due = share.number == *number && due.is_none_or(|due| due == share);
            ensure!(is_due && share.is_intact(), "{name} got {share:?}, which is not its own");
        }
    }
    Ok(())
}

/// Whether by catching up, by a repair, to a replacement, or from another leader.
pub fn resent_shares_are_identical(evidence: &Evidence) -> Result<()> {
    let shares = evidence.recordings.iter().flat_map(Recording::shares);
    let sendings =
        shares.into_group_map_by(|it| (it.tag.shard, it.tag.slot, it.tag.dealing, it.number));
    ensure!(sendings.values().any(|copies| copies.len() > 1), "no share was ever resent");
    for copies in sendings.values() {
        ensure!(copies.iter().all_equal(), "{:?} was sent in two versions", copies[0]);
    }
    Ok(())
}

/// No piece of a key, value, client's prefix, seed, value's key or keepers' key, nor of a common
/// hash of one of those or of a batch.
pub fn no_secret_appears(evidence: &Evidence) -> Result<()> {
    let entries = evidence.pool_headers(&evidence.recordings);
    let saved = evidence.saved.iter().flat_map(|(key, value)| [key, value]);
    let mut secrets: Vec<Vec<u8>> = saved.map(|text| text.clone().into_bytes()).collect();
    secrets.extend(entries.iter().map(|(entry, _)| seed_of(entry)));
    secrets.extend(values::references(evidence).iter().map(|it| it.key.expose().to_vec()));
    secrets.extend(evidence.site_key.clone());
    secrets.extend(evidence.keepers_keys.clone());
    secrets.push(CLIENT_PREFIX.into());
    let batches = entries.iter().map(|(entry, _)| &entry.batch.expose()[..]);
    let hashed = secrets.iter().map(Vec::as_slice).chain(batches);
    let hashes = hashed.cartesian_product([&SHA1_FOR_LEGACY_USE_ONLY, &SHA256, &SHA512]);
    let hashes: Vec<_> =
        hashes.map(|(bytes, hash)| digest(hash, bytes).as_ref().to_vec()).collect();
    let words: HashSet<&[u8]> =
        secrets.iter().chain(&hashes).flat_map(|it| it.chunks_exact(WORD)).collect();

    for Recording { name, hellos, directories, messages, .. } in &evidence.recordings {
        let mut heard =
            hellos.iter().chain(directories).chain(messages).flat_map(|frame| frame.windows(WORD));
        ensure!(!heard.any(|word| words.contains(word)), "{name} was sent a secret");
    }
    Ok(())
}

/// A provider pools all the machines that it ever ran.
pub fn no_pair_or_provider_rebuilds(evidence: &Evidence) -> Result<()> {
    for machines in evidence.pairs_and_providers() {
        let names = machines.iter().map(|it| format!("{} in {}", it.name, it.zone)).join(", ");
        ensure!(evidence.pool_headers(machines).is_empty(), "{names} can rebuild a slot");
    }
    Ok(())
}

/// That the dealer declines to combine two shares does not show that they are too few. They would
/// be enough if they lay on a line with the seed.
pub fn no_pair_determines_a_seed(evidence: &Evidence) -> Result<()> {
    for (entry, shares) in evidence.pool_headers(&evidence.recordings) {
        let seed = seed_of(&entry);
        let rise = |share: &Share, times: &Share| -> Vec<u8> {
            let point = &share.body[share.body.len() - seed.len()..];
            point.iter().zip(&seed).map(|(y, seed)| multiply(y ^ seed, times.number.0)).collect()
        };
        for (a, b) in shares
            .iter()
            .unique_by(|share| share.number)
            .collect_vec()
            .into_iter()
            .tuple_combinations()
        {
            ensure!(rise(a, b) != rise(b, a), "{a:?} and {b:?} give away the seed");
        }
    }
    Ok(())
}

/// The control: the recordings do hold the records, for those who have enough of them.
pub fn any_three_rebuild(evidence: &Evidence) -> Result<()> {
    let latest: BTreeMap<_, _> = evidence.saved.iter().cloned().collect();
    for shard in evidence.cluster.shards() {
        let is_here =
            |(key, _): &(&String, _)| evidence.shard_map.shard_of(key.as_bytes()) == shard.id;
        ensure!(latest.iter().any(|it| is_here(&it)), "shard {} was sent no record", shard.id);
        let machine = |name: &String| evidence.recordings.iter().rfind(|it| it.name == *name);
        for three in shard.acceptors.iter().filter_map(machine).combinations(3) {
            let names = three.iter().map(|machine| &machine.name).join(", ");
            let entries = evidence.pool(three);
            for (key, value) in latest.iter().filter(is_here) {
                let found =
                    entries.iter().any(|(entry, _)| holds(entry, value) && holds(entry, key));
                ensure!(found, "{names} cannot rebuild a record");
            }
        }
    }
    Ok(())
}

pub fn under(site_key: Option<KeyCheck>, entry: &Entry) -> Entry {
    Entry { seed: entry.seed.clone().under(site_key), ..entry.clone() }
}

/// Under a site key. The providers pool everything and steal the trusted sites' shares as well,
/// which gives them the seed. They even guess the whole batch right, and cannot tell that they have.
pub fn all_shares_together_reveal_nothing(evidence: &Evidence) -> Result<()> {
    let keyless = &evidence.keyless_dealer;
    let guess = SiteKey::random(&mut rand::rng());
    let check = Some(KeyCheck(guess.check()));
    let guessing = keyless.clone().with_site_key(guess).accepting(SiteKeys::only(check)).unwrap();
    let recorded = evidence.recordings.iter().flat_map(Recording::shares).unique();
    for mut shares in recorded.into_group_map_by(|share| share.tag).into_values() {
        let entry = evidence.dealer.rebuild(&shares).map(|it| it.entry).ok();
        shares.extend(entry.iter().flat_map(|entry| evidence.dealer.deal(entry)));
        let words: HashSet<_> = shares.iter().flat_map(|it| it.body.chunks_exact(WORD)).collect();
        for (dealer, key) in [(keyless, None), (&guessing, check)] {
            ensure!(dealer.rebuild(&shares).is_err(), "{:?} opens without the key", shares[0]);
            let guessed =
                entry.iter().flat_map(|entry| dealer.deal(&under(key, entry))).collect_vec();
            let mut guessed = guessed.iter().flat_map(|share| share.body.chunks_exact(WORD));
            ensure!(!guessed.any(|it| words.contains(it)), "{:?} confirms a guess", shares[0]);
        }
    }
    Ok(())
}

/// Cleaning saves it yet again. No seed is ever used twice, for that or any other record.
pub fn the_same_record_gives_unrelated_shares(evidence: &Evidence) -> Result<()> {
    let mut entries = evidence.pool(&evidence.recordings);
    let seeds: BTreeSet<_> = entries.iter().map(|(entry, _)| seed_of(entry)).collect();
    ensure!(seeds.len() == entries.len(), "two dealings have one seed");

    entries.retain(|(entry, _)| holds(entry, &evidence.twin));
    ensure!(entries.len() >= 2, "the record was not dealt twice");
    let twins = entries.iter().flat_map(|(entry, _)| opened_values(entry));
    let twins = twins.filter(|(_, it)| it == evidence.twin.as_bytes()).map(|(it, _)| it.address);
    let twins: HashSet<_> = twins.collect();
    let is_large = evidence.twin.len() >= evidence.cluster.tuning.separate_value_bytes;
    ensure!(!is_large || twins.len() >= 2, "the record did not become two values");
    let fragments = evidence.recordings.iter().flat_map(Recording::fragments);
    let fragments = fragments.map(|it| it.fragment).filter(|it| twins.contains(&it.address));
    let fragments = fragments.unique().collect_vec();
    let shares = entries.iter().flat_map(|(_, shares)| shares).map(|share| &share.body);
    let bodies = shares.chain(fragments.iter().map(|it| &it.body));
    let mut words = bodies.flat_map(|body| body.windows(WORD));
    ensure!(words.all_unique(), "shares of the same record have bytes in common");
    Ok(())
}

pub fn holds(entry: &Entry, text: &str) -> bool {
    let has_it = |part: &[u8]| memchr::memmem::find(part, text.as_bytes()).is_some();
    has_it(entry.batch.expose()) || opened_values(entry).iter().any(|(_, value)| has_it(value))
}

pub fn seed_of(entry: &Entry) -> Vec<u8> {
    serde_json::from_value(serde_json::json!(entry.seed)["bytes"].take()).unwrap()
}

/// In the field of the `dealing` crate, from its definition.
fn multiply(a: u8, b: u8) -> u8 {
    (0..8).rev().fold(0, |sum, bit| (sum << 1) ^ ((sum >> 7) * 0x1d) ^ (((b >> bit) & 1) * a))
}
