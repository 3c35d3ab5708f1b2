//! Creates a development cluster's folder, or checks that an existing one can be resumed.

use std::fs::{self, File, TryLockError};
use std::net::TcpListener;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use config::{Cluster, DevCluster, Place};
use net::pki;
use paxos::{ClusterId, Sharing};
use toml_edit::DocumentMut;

use super::Args;
use crate::admin::file::{self, ClusterFile};

const DEFAULT_BASE_PORT: u16 = 23790;

pub struct Folder {
    pub cluster: Cluster,
    /// Keeps a second `dev` out. The kernel releases it however this process ends.
    _lock: File,
}

impl Folder {
    pub fn open(args: &Args) -> Result<Self> {
        let dir = std::path::absolute(&args.dir)?;
        let run = dir.join("run");
        folders::create(&run, folders::ORDINARY)
            .with_context(|| format!("cannot create {}", run.display()))?;
        let lock = File::create(run.join("dev.lock"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("the cluster in {} is already running under `blindlog dev`", dir.display())
            }
            other => other?,
        }

        let path = dir.join("cluster.toml");
        let cluster =
            if folders::exists(&path)? { resume(args, path)? } else { create(args, path)? };
        if !pki::certificate_path(&cluster, pki::AUTHORITY).exists() {
            pki::create(&cluster)?;
        }
        Ok(Self { cluster, _lock: lock })
    }

    pub fn run_dir(&self) -> PathBuf {
        self.cluster.path().with_file_name("run")
    }

    pub fn log_path(&self, name: &str) -> PathBuf {
        self.run_dir().join(format!("{name}.log"))
    }

    pub fn pid_path(&self, name: &str) -> PathBuf {
        self.run_dir().join(format!("{name}.pid"))
    }
}

fn create(args: &Args, path: PathBuf) -> Result<Cluster> {
    let data = path.with_file_name("data");
    ensure!(
        !holds_data(&data),
        "{} holds a cluster's data, but its cluster.toml is missing; put that back, or choose \
         another --dir",
        data.display()
    );
    let mut text = template(args, ClusterId(rand::random()));
    if let Some(count @ 2..) = args.shards {
        text = config::with_shards(&text, count.into())?;
    }
    let mut file = ClusterFile::new(&text, path.clone())?;
    if let Some(place) = &args.cold_storage {
        add_cold_storage(&mut file, place)?;
    }
    check_ports(&file.parse()?, "choose other ports with --base-port")?;
    if args.site_key {
        file.create_site_key(&dealing::SiteKey::random(&mut rand::rng()))?;
    }
    file.create_keys(None)?;
    pki::write_whole(&path, &file.document.to_string(), 0o644)?;
    file.parse()
}

fn add_cold_storage(file: &mut ClusterFile, place: &Place) -> Result<()> {
    let cluster = file.parse()?;
    let place = match place {
        Place::Folder(folder) => Place::Folder(std::path::absolute(folder)?),
        Place::S3 { .. } => {
            file::set(&mut file.document, "pretend_buckets", true);
            place.clone()
        }
    };
    let tables = file.document["node"].as_array_of_tables_mut().expect("dev wrote them");
    for (node, table) in cluster.nodes().iter().zip(tables.iter_mut()) {
        let zone = cluster.zones().iter().find(|it| it.name == node.zone).expect("it is declared");
        file::set(table, "cold_storage", place.join(&node.name).to_string());
        file::set(table, "cold_storage_company", zone.provider());
    }
    Ok(())
}

fn resume(args: &Args, path: PathBuf) -> Result<Cluster> {
    const ADVICE: &str = "leave the flag out to resume it, or choose another --dir for a new one";
    let mut cluster = Cluster::load(&path)?;
    // A layout that was written by hand, and has never run.
    if cluster.public_key().is_err() && !holds_data(&path.with_file_name("data")) {
        let mut file = ClusterFile::read(&path)?;
        file.create_keys(None)?;
        cluster = file.save()?;
    }
    ensure!(
        holds_data(&path.with_file_name("data"))
            || !keeper_server::begun::has_begun(&cluster, paxos::ShardId(0)),
        "this cluster has run, but its data/ is gone; put that back, or choose another --dir"
    );
    if let Some(sharing) = args.sharing.filter(|&sharing| sharing != cluster.sharing) {
        bail!("--sharing {sharing}: this cluster uses {} for life; {ADVICE}", cluster.sharing);
    }
    let shards = cluster.shards().len();
    if let Some(count) = args.shards.filter(|&count| usize::from(count) != shards) {
        bail!("--shards {count}: this cluster has {shards} for life; {ADVICE}");
    }
    if args.site_key && cluster.site_key_check.is_none() {
        bail!("--site-key: this cluster has none; resume it, and run `blindlog site-key add`");
    }
    if args.as_init && cluster.tuning.txn_limits() == config::TxnLimits::ETCD {
        bail!("--as-init: this cluster was made without it; {ADVICE}");
    }
    if args.cold_storage.is_some() && cluster.nodes().iter().all(|it| it.cold_storage.is_none()) {
        bail!(
            "--cold-storage: this cluster has none; resume it, edit cluster.toml, and run `blindlog apply`"
        );
    }
    // Otherwise only the keepers' logs would say what is wrong.
    keeper_server::site_key::check_expected(
        &membership::View::new(cluster.clone()),
        &[],
        &Default::default(),
    )?;
    keeper_server::signing_key::load(&cluster)?;
    keeper_server::shard_key::ShardMap::load(&cluster)?;
    let first = super::client_addresses(&cluster).next().expect("there are keepers");
    if let Some(port) = args.base_port.filter(|port| !first.ends_with(&format!(":{port}"))) {
        bail!("--base-port {port}: this cluster's ports start at {first}; {ADVICE}");
    }
    check_ports(&cluster, "if that node is still running, stop it first")?;
    switch_wan(args, cluster)
}

fn holds_data(data: &Path) -> bool {
    let holds_files =
        |node: fs::DirEntry| node.path().read_dir().is_ok_and(|mut d| d.next().is_some());
    data.read_dir().is_ok_and(|nodes| nodes.flatten().any(holds_files))
}

fn switch_wan(args: &Args, cluster: Cluster) -> Result<Cluster> {
    let mut file = ClusterFile::read(cluster.path())?;
    let wanted = args.wan.is_some();
    match file.document.get_mut("wan").and_then(|wan| wan.as_table_mut()) {
        Some(wan) if wan["inject"].as_bool() != Some(wanted) => file::set(wan, "inject", wanted),
        None if wanted => {
            let mut template: DocumentMut = template(args, cluster.id).parse()?;
            let mut wan = template.remove("wan").expect("it was asked for");
            wan.as_table_mut().expect("it is a table").set_position(Some(isize::MAX - 1));
            // The comments that end the file belong to [tuning], so that must stay last.
            if let Some(tuning) = file.document.get_mut("tuning").and_then(|t| t.as_table_mut()) {
                tuning.set_position(Some(isize::MAX));
            }
            file.document.insert("wan", wan);
        }
        _ => return Ok(cluster),
    }
    file.save()
}

fn template(args: &Args, id: ClusterId) -> String {
    let base_port = args.base_port.unwrap_or(DEFAULT_BASE_PORT);
    let sharing = args.sharing.unwrap_or(Sharing::Ssms);
    let cluster = DevCluster { id, base_port, sharing, wan: args.wan.is_some() };
    if args.as_init { cluster.to_toml_as_init() } else { cluster.to_toml() }
}

fn check_ports(cluster: &Cluster, advice: &str) -> Result<()> {
    for node in cluster.nodes() {
        for address in node.client_listen_address().into_iter().chain([node.listen_address()]) {
            if let Err(error) = TcpListener::bind(address) {
                bail!("{} cannot listen on {address}: {error}; {advice}", node.name);
            }
        }
    }
    Ok(())
}
