//! `blindlog recover`: makes a new cluster out of what a few acceptors' folders still hold.
//!
//! The log is rebuilt into one keeper's store, under a new cluster id and with fresh seeds and
//! values' keys, so old shares and fragments are useless with the new. The headers come first, and
//! then the values that live at their end. That keeper then catches up the empty acceptors like
//! any others.

mod branches;
mod complaints;
mod folders;
mod fragments;
mod holders;
mod lives;
mod losses;
mod new_store;
mod remains;
mod source;
mod untrusted_bucket;
pub mod untrusted_disk;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use config::{Cluster, Shard};
use dealing::{Rekeying, ShardKey, SiteKey};
use indicatif::ProgressBar;
use keeper_server::site_key::KeyFiles;
use membership::Configuration;
use paxos::{ClusterId, DealingId, KeyCheck, Slot};
use store::Folder;

use self::branches::Branches;
use self::complaints::Complaints;
use self::folders::NamedFolder;
use self::losses::Losses;
use self::new_store::NewStore;
use self::remains::Remains;
use crate::admin::bundle;
use crate::admin::file::{self, ClusterFile};
use crate::output::{counted, say};
use crate::stamp;

#[derive(clap::Args)]
pub struct Args {
    /// The lost cluster's cluster.toml. An acceptor's copy will do, but lacks the clients' rights
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// A new folder, on a trusted machine, for the new cluster
    #[arg(long, value_name = "DIR")]
    into: PathBuf,
    /// The lost cluster's site key, unless it is in pki/ beside --config. Give both if a change was under way
    #[arg(long, value_name = "FILE")]
    site_key: Vec<PathBuf>,
    // Gains a new cluster that the old site key cannot open. No cost was measured. Off because the
    // new key is in nobody's escrow yet. Turn it on if the old key may have leaked with the sites,
    // or to begin using one. See journal/site-key.md.
    /// Give the new cluster a fresh site key. Otherwise it keeps the old one, or stays without
    #[arg(long)]
    new_site_key: bool,
    // Gains all other records when a few values are beyond repair; there is nothing to measure.
    // Off because a deleted record looks like an ordinary answer. Turn it on after reading the
    // list of lost keys, if no further folder can be had. See journal/tools-and-values.md.
    /// Go on if some records' values cannot be rebuilt, and delete those records
    #[arg(long)]
    delete_lost_records: bool,
    /// Acceptors' data/NAME/ folders: all there are, and at least three of each shard. They are only read.
    /// Write NAME=FOLDER for one that is not called after the acceptor that it was copied from
    #[arg(required = true, value_name = "FOLDER")]
    folders: Vec<PathBuf>,
}

struct Salvaged {
    end: Slot,
    revision: i64,
    /// The last revision that keepers' signatures show to be committed.
    committed_revision: i64,
    /// The first slot that they do not.
    committed_end: Slot,
    /// Whether the slot at `end` was left out only for want of a value.
    is_cut_at_value: bool,
    losses: Losses,
    shard_key: Option<ShardKey>,
    /// The last that the lost cluster committed in this log.
    configuration: Option<Configuration>,
}

pub fn run(args: Args) -> Result<()> {
    let mut complaints = Complaints::default();
    recover(args, &mut complaints).map_err(|error| anyhow!("{error:#}{complaints}"))
}

fn recover(args: Args, complaints: &mut Complaints) -> Result<()> {
    let lost = Cluster::load(&args.config)?;
    lost.public_key()?;
    let keys = KeyFiles::of(&lost).and(args.site_key);
    let folders = args.folders.iter().map(|it| NamedFolder::parse(it));
    let folders = folders::with_our_stamp(folders.collect::<Result<_>>()?, &lost, complaints)?;
    let open = |it: &Shard| Remains::open(&lost, it.id, &keys, &folders, complaints);
    let shards = lost.shards().iter().map(open).collect::<Result<Vec<_>>>()?;
    let is_new = args.into.read_dir().map_or(true, |mut files| files.next().is_none());
    ensure!(is_new, "{} is not empty; choose a new folder for --into", args.into.display());
    bundle::create_private_folder(&args.into)?;

    // The configuration is written last: a salvage that was cut short must not pass for a cluster.
    let mut file = ClusterFile::read(&args.config)?.moved_to(args.into.join("cluster.toml"));
    file::set(&mut file.document, "id", ClusterId(rand::random()).to_string());
    file.restart_series();
    // Versions start again, so an old note would pass for that of an uncommitted replacement.
    lost.keepers().try_for_each(|keeper| file.forget_keeper(&keeper.name))?;
    // The openings are signed, and the file may be old or false.
    let in_use = Vec::from_iter(shards.iter().filter_map(Remains::site_key));
    let is_between_keys = in_use.iter().any(|&key| key != in_use[0]) && !args.new_site_key;
    let later = match is_between_keys {
        true => wanted_site_key(&shards[0], &file.parse()?, complaints)?,
        false => None,
    };
    let mut checks = later.into_iter().chain(in_use).chain(lost.site_key_check);
    let inherited = checks.find_map(|check| keys.key(check)).cloned();
    match args.new_site_key.then(|| SiteKey::random(&mut rand::rng())).or(inherited) {
        Some(key) => file.create_site_key(&key)?,
        None if lost.site_key_check.is_some() => {
            say(
                "The new cluster has NO SITE KEY: the one that cluster.toml names was not in use yet.",
            );
            file.name_site_key(None);
        }
        None => {}
    }
    let cluster = file.parse()?;
    let (mut ends, mut verdicts, mut shard_key) = (Vec::new(), Vec::new(), None);
    let (mut configurations, mut branches) = (Vec::new(), Branches::default());
    let (list, mut lost_records) = (args.into.join(losses::LIST_FILE), 0);
    for (shard, remains) in cluster.shards().iter().zip(&shards) {
        let label = if shards.len() > 1 { format!("Shard {}: ", shard.id) } else { String::new() };
        let (salvaged, end) = salvage(remains, &cluster, shard, &list, &mut branches, complaints)
            .with_context(|| format!("shard {}", shard.id))?;
        verdicts.push(label + &verdict(&salvaged, remains, &lost));
        ends.push(end);
        lost_records += salvaged.losses.records;
        shard_key = shard_key.or(salvaged.shard_key);
        configurations.extend(salvaged.configuration);
    }
    let failure =
        |it: &NamedFolder| Some(format!("{} ({})", it.path.display(), it.failed_reads.first()?));
    let unread = Vec::from_iter(folders.iter().filter_map(failure));
    let is_enough = |it: &Remains| it.count_read_whole() >= lost.quorums().prepare();
    if !unread.is_empty() && !shards.iter().all(is_enough) {
        // It has only what this run wrote, and its list of lost records would be false.
        for made in args.into.read_dir()? {
            let path = made?.path();
            if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
        }
        bail!(
            "no cluster was made: reads of {} failed, so acknowledged writes could be missing. Run \
             this again. For a bad disk, give a copy that has zeros for what cannot be read",
            unread.join(", ")
        );
    }
    ensure!(
        lost_records == 0 || args.delete_lost_records,
        "VALUES ARE MISSING for {}, listed in {}. All else can be salvaged, but no cluster was made. \
         Add another acceptor's folder or, to go on without them, --delete-lost-records",
        counted(lost_records, "record"),
        list.display()
    );
    let latest = configurations.into_iter().max_by_key(|it| it.version);
    // An acceptor's file lacks it, and without it no record would be found.
    if let Some(latest) = &latest {
        let logged = ClusterFile::new(&latest.text, args.config.clone())?;
        file.document["spread"] = logged.document.get("spread").cloned().unwrap_or_default();
        // An edit leaves the version as it is, and `apply` may have declined it.
        let committed = logged.parse()?;
        let is_edited = |node: &config::Node| {
            committed.node(&node.name).is_some_and(|it| {
                committed.tuning_of(it).quota_bytes != lost.tuning_of(node).quota_bytes
            })
        };
        if latest.version == lost.version
            && (committed.tuning != lost.tuning || lost.nodes().iter().any(is_edited))
        {
            file.take_tuning(&logged);
            verdicts.push(format!(
                "The [tuning] or quotas of {} have edits that were never applied, so the log's are used.",
                args.config.display()
            ));
        }
    }
    if let Some(latest) = latest.filter(|it| it.version > lost.version) {
        let logged = ClusterFile::new(&latest.text, args.config.clone())?;
        file.take_clients(&logged);
        file.take_format(&logged);
        file.take_tuning(&logged);
        verdicts.push(format!(
            "{} is of version {}, and the log ends with version {}. The clients, their rights \
             and [tuning] are the log's. All else is the file's, so check its nodes.",
            args.config.display(),
            lost.version,
            latest.version
        ));
    }
    file::set(&mut file.document, "version", 0);
    // The file may be from before an upgrade that the log has seen.
    let protocol = *config::PROTOCOLS.end();
    file::set(&mut file.document, "protocol", i64::from(protocol));
    net::pki::create(&cluster)?;
    file.create_keys(shard_key)?;
    let ends = mark_branches(&branches, &ends, &file.parse()?)?;
    file::set(&mut file.document, "inherited_slots", file::slots(&ends)?);
    let keepers =
        BTreeSet::from_iter(cluster.shards().iter().map(|shard| shard.keepers[0].as_str()));
    for keeper in &keepers {
        stamp::create(&cluster.data_dir(keeper), &file.parse()?, config::Role::Keeper, protocol)?;
    }
    // Whatever it was made from, this is now the administrator's file.
    let text = file.document.to_string().replace(config::WITHOUT_RIGHTS, "");
    fs::write(cluster.path(), text)?;

    say(format!("{}{complaints}", verdicts.join("\n\n")));
    explain_start(&file.parse()?, &args.into, keepers);
    Ok(())
}

/// Shards change their site key one by one, and only the first one's log says for certain which is
/// the later. The new stores depend on that key, so this salvages that log once more, and drops it.
fn wanted_site_key(
    first: &Remains,
    cluster: &Cluster,
    complaints: &mut Complaints,
) -> Result<Option<KeyCheck>> {
    let folder = cluster.path().with_file_name("trial");
    let cluster = &Cluster::parse(cluster.text(), folder.join("cluster.toml"))?;
    let (shard, list) = (&cluster.shards()[0], folder.join(losses::LIST_FILE));
    let (salvaged, _) = salvage(first, cluster, shard, &list, &mut Branches::default(), complaints)
        .with_context(|| format!("shard {}", shard.id))?;
    fs::remove_dir_all(&folder).with_context(|| folder.display().to_string())?;
    Ok(salvaged.configuration.and_then(|it| it.cluster(cluster.path()).site_key_check))
}

fn explain_start(cluster: &Cluster, into: &Path, keepers: BTreeSet<&str>) {
    say(format!(
        "\nThe new cluster is in {into}, with certificates of its own.\n\n\
         1. Correct the addresses in {into}/cluster.toml.\n\
         2. Make the bundles:  blindlog cert issue --all --config {into}/cluster.toml\n\
         3. Copy each to its machine, and data/NAME/ too for {keepers}. The other nodes start \
         empty, and writes begin once the acceptors have their shares.\n\
         4. Begin a new backup, in another place.",
        into = into.display(),
        keepers = Vec::from_iter(keepers).join(", "),
    ));
    if cluster.clients().all(|client| client.read.is_empty()) {
        say("\nNo client may read anything yet, since an acceptor's cluster.toml has no rights. \
             Write the [[client]] tables again before step 2.");
    }
    say("\nPut a copy of these in escrow:");
    for key in bundle::keepers_keys(cluster) {
        say(format!("     {}", key.display()));
    }
}

/// Takes the end and the dealing of each new log, and returns where they end now.
fn mark_branches(
    branches: &Branches,
    logs: &[(Slot, DealingId)],
    cluster: &Cluster,
) -> Result<Vec<Slot>> {
    let mark = |(shard, &(end, dealing)): (&Shard, &(Slot, DealingId))| {
        if !cluster.partitioning.has_branches() {
            return Ok(end);
        }
        let folder = lock_new_folder(cluster, shard)?;
        let mut store = NewStore::reopen(dealing, cluster, shard.id, &folder)?;
        branches.mark_in(&mut store, shard.id, cluster)?;
        store.finish()
    };
    cluster.shards().iter().zip(logs).map(mark).collect()
}

fn lock_new_folder(cluster: &Cluster, shard: &Shard) -> Result<Folder> {
    let path = cluster.shard_dir(&shard.keepers[0], shard.id);
    let keyring = keeper_server::disk_key::unlock_salvage(cluster, &shard.keepers[0])?;
    Folder::lock(&path, store::Options { keyring, ..new_store::options(cluster, shard.id) })
        .with_context(|| format!("cannot create {}", path.display()))
}

/// Also returns the end and the dealing of the new log. Lost records are added to the file `list`.
fn salvage(
    remains: &Remains,
    cluster: &Cluster,
    shard: &Shard,
    list: &Path,
    branches: &mut Branches,
    complaints: &mut Complaints,
) -> Result<(Salvaged, (Slot, DealingId))> {
    let folder = lock_new_folder(cluster, shard)?;
    let rekeying = Rekeying::random(&mut rand::rng());
    for start in remains.trim_points() {
        let mut store = NewStore::start_at(start, cluster, shard.id, &folder)?;
        let Some(mut salvaged) = replay(remains, &mut store, &rekeying, complaints)? else {
            continue;
        };
        let mut fragments = remains.fragments();
        store.fetch_values(&mut fragments, &rekeying)?;
        fragments.complain(complaints);
        salvaged.losses = Losses::list(&store, list)?;
        salvaged.losses.remove_from(&mut store)?;
        store.leave_old_revisions(salvaged.revision)?;
        branches.add_above_keys_of(&store, cluster)?;
        let dealing = store.dealing();
        return Ok((salvaged, (store.finish()?, dealing)));
    }
    bail!(
        "these folders do not hold the whole state as of any moment: too many of them are damaged, \
         empty, forged, or of different ages. Nothing was salvaged; add another acceptor's folder"
    )
}

/// None if the log breaks off before the snapshot that rolls through it is complete.
fn replay(
    remains: &Remains,
    store: &mut NewStore,
    rekeying: &Rekeying,
    complaints: &mut Complaints,
) -> Result<Option<Salvaged>> {
    let reader = store.reader().clone();
    let start = reader.applied();
    let progress = ProgressBar::new(remains.committed().max(start) - start);
    let (mut replay, mut fragments) = (remains.replay(start), remains.fragments());
    let (mut committed_revision, mut committed_end, mut is_cut_at_value) = (0, start, false);
    while let Some(mut entry) = replay.next_entry()? {
        let is_committed = remains.is_committed(entry.tag.slot);
        // A committed slot's values may have been released. Any other counts only if it is whole.
        if !is_committed {
            entry.values = fragments.rebuild(&store::created_values(&entry)?).into();
            is_cut_at_value = !store::has_all_values(&entry);
            if is_cut_at_value {
                break;
            }
        }
        store.inherit(entry, rekeying)?;
        if is_committed {
            committed_end = reader.applied();
            committed_revision = records::revision(&reader.snapshot())?;
        }
        progress.inc(1);
    }
    progress.finish_and_clear();
    replay.complain(complaints);
    fragments.complain(complaints);
    let revision = records::revision(&reader.snapshot())?;
    let (end, shard_key) = (reader.applied(), records::shard_key(&reader.snapshot())?);
    // An empty log has all rows too, but is nothing salvaged.
    if !reader.has_all_rows() || end <= start {
        return Ok(None);
    }
    let configuration = reader.snapshot().configuration_of(remains.cluster_id())?;
    Ok(Some(Salvaged {
        end,
        revision,
        committed_revision,
        committed_end,
        is_cut_at_value,
        losses: Losses::default(),
        shard_key,
        configuration: configuration.map(|row| keeper_server::configuration(&row)),
    }))
}

fn verdict(salvaged: &Salvaged, remains: &Remains, lost: &Cluster) -> String {
    let given = remains.count();
    let Salvaged { end, revision, committed_revision, committed_end, losses, .. } = *salvaged;
    let extent = if losses.records == 0 { "every write" } else { "all but some records" };
    let mut lines = vec![format!("Salvaged {extent} up to revision {revision}.")];
    lines.extend(losses.describe(revision));
    if committed_revision < revision {
        lines.push(format!(
            "Revisions {} to {revision} are intact and included, but their clients may never have \
             been told that they were saved. If these folders are old copies, a later leader may \
             have given those numbers to other writes, which are then missing. So clients that \
             hold a revision after {committed_revision} must read their records again.",
            committed_revision + 1
        ));
    }
    let batches = |slots: u64| counted(slots as usize, "more slot");
    if remains.committed() > end {
        lines.push(format!(
            "ACKNOWLEDGED WRITES ARE MISSING: {} had been committed, and these folders have too \
             few shares of the first. Another acceptor's folder may recover them.",
            batches(remains.committed() - end)
        ));
    }
    let doubted_end = remains.committed().min(end);
    if doubted_end > committed_end {
        lines.push(format!(
            "ACKNOWLEDGED WRITES MAY BE MISSING: a later leader committed {}, and these folders \
             do not show whether those are the ones salvaged. Another acceptor's folder may.",
            batches(doubted_end - committed_end)
        ));
    }
    if salvaged.is_cut_at_value {
        lines.push(
            "A LATER WRITE IS LEFT OUT, with any after it: its value has too few sound fragments. \
             It may have been acknowledged, and another acceptor's folder may recover it."
                .into(),
        );
    }
    let quorums = lost.quorums();
    let condition = if given < quorums.prepare() {
        format!("With {given} of {} folders, one may have been acknowledged", quorums.acceptors())
    } else {
        "If a folder is damaged, is an old copy or lies, one may have been acknowledged".to_owned()
    };
    lines.push(format!(
        "Cannot vouch for any write after revision {revision}. {condition} and yet be missing. \
         Clients that hold a later revision must save again. The new cluster uses none of the old \
         numbers, and watchers must list their keys again."
    ));
    lines.join("\n")
}
