//! `blindlog cert`: issues, renews and revokes certificates, in the administrator's folder.
//!
//! Nothing here reaches into a machine. New files go into `bundles/`, for the operator to copy,
//! and nodes pick them up as they run. A step that would cut off a running node is refused.

mod list;
mod revoke;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use config::{Cluster, Revocation};
use keeper_server::admin;
use net::pki::{self, Authority};

use crate::admin::bundle;
use crate::admin::consent::Consent;
use crate::admin::editor::Timeout;
use crate::admin::issuer::{Issuer, hand_out};
use crate::health::census::Census;
use crate::output::say;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show each certificate, when it expires, and whether its node has it yet
    List(Folder),
    /// Give nodes or clients a new key and certificate. With no name, all who have none yet
    Issue {
        #[command(flatten)]
        holders: Holders,
        #[command(flatten)]
        lifetime: Lifetime,
    },
    /// Take in certificates that an outside authority has signed
    Accept {
        #[command(flatten)]
        folder: Folder,
        /// Each in PEM form, followed by any intermediate authorities
        #[arg(required = true, value_name = "CERTIFICATE")]
        files: Vec<PathBuf>,
    },
    /// Revoke certificates, whichever folder issued them, on open connections too
    Revoke {
        #[command(flatten)]
        holders: Holders,
        /// Spare the latest certificate that this folder has of each
        #[arg(long)]
        earlier: bool,
        #[command(flatten)]
        timeout: Timeout,
        #[command(flatten)]
        consent: Consent,
    },
    /// Let a new authority do the issuing. Earlier ones stay trusted until `retire-authorities`
    NewAuthority {
        #[command(flatten)]
        folder: Folder,
        #[command(flatten)]
        source: AuthoritySource,
    },
    /// Stop trusting every authority but the one that issues
    RetireAuthorities(Folder),
}

#[derive(clap::Args)]
pub struct Folder {
    /// The administrator's cluster.toml, with pki/ beside it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(clap::Args)]
pub struct Holders {
    #[command(flatten)]
    folder: Folder,
    /// Nodes or clients, as named in cluster.toml
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    /// Every node and client
    #[arg(long, conflicts_with = "names")]
    all: bool,
}

#[derive(clap::Args)]
pub struct Lifetime {
    /// How long new certificates last, such as 90days [default: 2years]
    #[arg(long, value_name = "TIME")]
    valid_for: Option<humantime::Duration>,
}

#[derive(clap::Args)]
pub struct AuthoritySource {
    /// The certificate of an existing CA, to use instead of a new one
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
    /// That CA's key. Without it, blindlog writes signing requests for the CA to answer
    #[arg(long, value_name = "FILE", requires = "ca")]
    ca_key: Option<PathBuf>,
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::List(folder) => list::show(&folder.load()?).await,
        Command::Issue { holders, lifetime } => {
            let cluster = holders.folder.load()?;
            let mut names = holders.of(&cluster)?;
            if names.is_empty() {
                let is_new = |name: &&str| !pki::certificate_path(&cluster, name).exists();
                names.extend(pki::holders(&cluster).filter(is_new));
                ensure!(!names.is_empty(), "all have certificates; to renew, give names or --all");
            }
            let issuer = Issuer::of(&cluster)?;
            bundle::check(&cluster)?;
            // No keeper would answer the questions below to a folder whose own certificate has expired.
            if let Issuer::Here(authority) = &issuer
                && names.contains(&pki::CLIENT)
                && pki::certificate_path(&cluster, pki::CLIENT).exists()
                && pki::Summary::of_holder(&cluster, pki::CLIENT).is_err()
            {
                let latest = with_latest_series(&cluster, &[pki::CLIENT]).await?;
                authority.issue(&latest, pki::CLIENT, lifetime.get())?;
                say("This folder's own certificate was not valid, so it was renewed first.");
            }
            check_none_is_replaced(&cluster, &names).await?;
            let cluster = with_latest_series(&cluster, &names).await?;
            let Issuer::Here(authority) = &issuer else {
                return issuer.issue(&cluster, &names, lifetime.get());
            };
            names.iter().try_for_each(|name| authority.issue(&cluster, name, lifetime.get()))?;
            record(&cluster, &names).await?;
            hand_out(&cluster, &names)
        }
        Command::Accept { folder, files } => {
            let cluster = folder.load()?;
            bundle::check(&cluster)?;
            let is_renewed = |name: &&str| {
                pki::is_requested(&cluster, name) && pki::certificate_path(&cluster, name).exists()
            };
            let renewed = Vec::from_iter(pki::holders(&cluster).filter(is_renewed));
            let cluster = with_latest_series(&cluster, &renewed).await?;
            let mut names = Vec::new();
            let outcome = files
                .iter()
                .try_for_each(|file| pki::accept(&cluster, file).map(|holder| names.push(holder)));
            let names = Vec::from_iter(names.iter().map(String::as_str));
            if !names.is_empty() {
                record(&cluster, &names).await?;
            }
            names.iter().try_for_each(|name| hand_out(&cluster, &[name]))?;
            Ok(outcome?)
        }
        Command::Revoke { holders, earlier, timeout, consent } => {
            let cluster = holders.folder.load()?;
            let mut names = holders.of(&cluster)?;
            let is_shut_out =
                |name| pki::identity_of(&cluster, name).is_ok_and(|it| it.is_revoked(&cluster));
            // It has no certificate to spare.
            names.retain(|name| !(holders.all && earlier && is_shut_out(name)));
            revoke::certificates(&cluster, &names, earlier, timeout.get(), consent).await
        }
        Command::NewAuthority { folder, source } => {
            let cluster = folder.load()?;
            bundle::check(&cluster)?;
            source.take_over(&cluster)?;
            bundle::refresh(&cluster)?;
            say(
                "Copy the pki/ of its bundle to every node and client. Then run `blindlog cert issue --all`.",
            );
            Ok(())
        }
        Command::RetireAuthorities(folder) => revoke::authorities(&folder.load()?).await,
    }
}

/// Has the cluster commit that these are the latest certificates, so that `revoke --earlier` in another
/// folder does not end them. Issuing must work without it: an outage may be for want of certificates.
async fn record(cluster: &Cluster, holders: &[&str]) -> Result<()> {
    let mut issued = Vec::new();
    for holder in holders {
        let cert = pki::identity_of(cluster, holder)?;
        let latest = admin::Issued { series: cert.series, key: cert.key };
        issued.push((cluster.subject_of(holder), latest));
    }
    if let Err(error) = admin::record_issued(cluster, issued).await {
        say(format!(
            "The cluster has no record of what was just issued, so for these names run `cert revoke \
             --earlier` in this folder only. The reason: {error}"
        ));
    }
    Ok(())
}

/// A node cannot start with a certificate of another generation than its own.
async fn check_none_is_replaced(file: &Cluster, holders: &[&str]) -> Result<()> {
    let nodes = Vec::from_iter(holders.iter().filter_map(|name| file.node(name)));
    if nodes.is_empty() {
        return Ok(());
    }
    let committed = Census::of_keepers(file).await.last_committed().await;
    let Some(committed) = committed.filter(|it| it.version > file.version) else { return Ok(()) };
    for node in nodes {
        ensure!(
            committed.node(&node.name).is_none_or(|it| it.generation == node.generation),
            "nothing was issued, because another folder has replaced {} since this file was \
             fetched. Run `blindlog fetch` first",
            node.name
        );
    }
    Ok(())
}

/// Another folder may have revoked the series that this file names.
async fn with_latest_series(file: &Cluster, holders: &[&str]) -> Result<Cluster> {
    let subjects = Vec::from_iter(holders.iter().map(|holder| file.subject_of(holder)));
    let (told, mut cluster) = (admin::series(file, &subjects).await, file.clone());
    if told.len() < holders.len() {
        say(
            "No keeper said what has been revoked. If another folder has run `cert revoke` for one \
             of these names since this file was fetched, issue again once a keeper answers. If no \
             keeper is left, issue again after `blindlog fetch --stored`.",
        );
    }
    if told.iter().any(|(subject, &series)| series < file.series_of(subject)) {
        check_series_are_committed(file, &subjects).await?;
    }
    for subject in &subjects {
        // A revocation ends every series of the versions so far, committed or not.
        let series = file.series_of(subject);
        ensure!(
            Revocation::version_of(series) <= file.version || told.get(subject) >= Some(&series),
            "nothing was issued, because [revocations] has an edit for {subject} that is not \
             committed, as far as any keeper says. Undo it, or try again once a keeper answers"
        );
    }
    for (subject, below_series) in told {
        if below_series > file.series_of(&subject) {
            cluster.revocations.insert(subject, Revocation { below_series, except_key: None });
        }
    }
    Ok(cluster)
}

/// Another folder revokes the committed series, and so would miss a certificate of a later one.
async fn check_series_are_committed(file: &Cluster, subjects: &[String]) -> Result<()> {
    let committed = Census::of_keepers(file).await.last_committed().await;
    // Else it is the keepers that are behind.
    let Some(committed) = committed.filter(|it| it.version >= file.version) else { return Ok(()) };
    for subject in subjects {
        ensure!(
            file.series_of(subject) <= committed.series_of(subject),
            "nothing was issued, because [revocations] has an edit for {subject} that is not \
             committed. Run `blindlog apply`, or `blindlog fetch` to undo it"
        );
    }
    Ok(())
}

impl Folder {
    fn load(&self) -> Result<Cluster> {
        Ok(Cluster::load(&self.config)?)
    }
}

impl Holders {
    fn of<'a>(&'a self, cluster: &'a Cluster) -> Result<Vec<&'a str>> {
        let known: Vec<_> = pki::holders(cluster).collect();
        for name in &self.names {
            ensure!(
                known.contains(&name.as_str()),
                "{} has no node or client named {name}; add a [[client]], or choose one of {}",
                cluster.path().display(),
                known.join(", ")
            );
        }
        Ok(if self.all { known } else { self.names.iter().map(String::as_str).collect() })
    }
}

impl Lifetime {
    pub fn get(&self) -> Duration {
        self.valid_for.map_or(pki::LIFETIME, Into::into)
    }
}

impl AuthoritySource {
    pub fn take_over(&self, cluster: &Cluster) -> net::Result<()> {
        match (&self.ca, &self.ca_key) {
            (Some(certificate), Some(key)) => {
                let authority = Authority::read(certificate, key)?;
                authority.check_has_not_expired(certificate)?;
                authority.take_over(cluster)
            }
            (Some(certificate), None) => pki::trust_outside_authority(cluster, certificate),
            (None, _) => Authority::generate(cluster)?.take_over(cluster),
        }
    }
}
