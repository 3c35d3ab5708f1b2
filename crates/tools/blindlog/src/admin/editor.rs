//! An [`Editor`] has the cluster commit changes to `cluster.toml`, and keeps the file in step.
//!
//! The file is saved only after the commit. A command that is killed in between leaves the file one
//! version behind, and the next command recognises that version as its own.

use std::fs::{self, File, TryLockError};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use config::{Change, Cluster, Node, Role};
use futures_util::future::join_all;
use keeper_server::admin;
use membership::{Configuration, Proposal, Refusal};
use net::pki;

use crate::admin::bundle;
use crate::admin::consent::Consent;
use crate::admin::cut_off;
use crate::admin::file::{self, ClusterFile, FORMER_GENERATION};
use crate::health::census::Census;
use crate::output::say;

const FORMER_STALE_READS: &str = "former_stale_reads";
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A wait shorter than this is not worth mentioning.
const QUIET: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Timeout {
    /// How long to wait for a leader, and then for every shard to have the change
    #[arg(long, value_name = "TIME", default_value = "30s")]
    timeout: humantime::Duration,
}

pub struct Editor {
    /// As it is on disk, with any edits that have not been applied.
    file: Cluster,
    committed: Configuration,
    patience: Duration,
    consent: Consent,
    /// Whether it has committed an edit that waits for a restart.
    awaits_restarts: bool,
    /// Whether it has committed edits of the file, which may have taken rights away.
    has_committed_edits: bool,
    /// The keepers that its commit has added. They have no records yet, and need not be running.
    added_keepers: Vec<String>,
    _lock: File,
}

impl Timeout {
    pub fn get(&self) -> Duration {
        // A longer one would overflow when it is added to the time.
        (*self.timeout).min(Duration::from_secs(u32::MAX.into()))
    }
}

impl Editor {
    /// Fails unless the file was made from the latest version. Without a quorum, the error is an
    /// [`admin::Error::Unavailable`].
    pub async fn begin(config: &Path, patience: Duration, consent: Consent) -> Result<Self> {
        let _lock = lock(config)?;
        let mut file = Cluster::load(config)?;
        bundle::check(&file)?;
        let committed = match announce_wait(admin::fetch(&file, patience)).await {
            Err(admin::Error::Rejected(cause)) => bail!("nothing was changed: {cause}"),
            fetched => fetched?,
        };
        ensure!(
            !config::is_without_rights(file.text()) || config::is_without_rights(&committed.text),
            "nothing was changed, because this file was made for an acceptor, and would take every \
             client's rights away. Run `blindlog fetch` first"
        );
        if file.version != committed.version {
            let (base, current) = (file.version, committed.version);
            ensure!(admin::is_own_change(&file, &committed), Refusal::Conflict { base, current });
            file = save(config, &committed)?;
            say(format!(
                "An interrupted command had committed version {current}; it is now saved."
            ));
        }
        Ok(Self {
            file,
            committed,
            patience,
            consent,
            awaits_restarts: false,
            has_committed_edits: false,
            added_keepers: Vec::new(),
            _lock,
        })
    }

    pub fn cluster(&self) -> &Cluster {
        &self.file
    }

    pub fn committed(&self) -> &Configuration {
        &self.committed
    }

    pub fn has_edits(&self) -> bool {
        self.file.text() != self.committed.text
    }

    /// For a command that would have applied them, but finds nothing of its own to commit.
    pub fn warning_of_edits(&self) -> Option<String> {
        self.has_edits().then(|| {
            format!(
                "This has nothing to commit, so it does NOT apply the edits in {:?}. They do \
                 nothing until you run `blindlog apply`.",
                self.file.path()
            )
        })
    }

    /// Names the edits in the file that would not take effect with the commit.
    pub fn notice_of_restarts(&self) -> Option<String> {
        let committed = self.committed.cluster(self.file.path());
        let change = Change { old: &committed, new: &self.file };
        let line = |(setting, nodes): (_, Vec<_>)| format!("\n  {setting}: {}", nodes.join(", "));
        let lines = String::from_iter(change.restarts().into_iter().map(line));
        let restarts = (!lines.is_empty()).then(|| {
            format!(
                "These settings are read only at a start. Give each of these nodes its new \
                 cluster.toml, and restart them one at a time:{lines}"
            )
        });
        let renamed = pki::with_new_hosts(&committed, &self.file).join(" ");
        let certificates = (!renamed.is_empty()).then(|| {
            format!(
                "Clients refuse a keeper whose certificate lacks the host that they dial. Run \
                 `blindlog cert issue {renamed}`, and give each its new certificate with that file."
            )
        });
        restarts.into_iter().chain(certificates).reduce(|first, second| first + "\n" + &second)
    }

    /// A copy to edit, and then to [commit](Self::commit).
    pub fn draft(&self) -> Result<ClusterFile> {
        ClusterFile::new(self.file.text(), self.file.path().to_owned())
    }

    /// Fails unless the administrator agrees to any harm that the edits in the file could do.
    pub fn confirm_edits(&mut self) -> Result<()> {
        let committed = self.committed.cluster(self.file.path());
        ensure!(
            self.file.protocol == committed.protocol,
            "nothing was changed: put `protocol = {}` back. Only `blindlog upgrade` changes that",
            committed.protocol
        );
        let change = Change { old: &committed, new: &self.file };
        change.check().context("nothing was changed")?;
        self.consent.obtain(&change.dangers())
    }

    /// Asks before the command's own edits, which are to end in `outcome`, as well as the file's.
    pub fn confirm_outcome(&mut self, outcome: &Cluster) -> Result<()> {
        let committed = self.committed.cluster(self.file.path());
        self.consent.obtain(&Change { old: &committed, new: outcome }.dangers())
    }

    /// Checks the file as the leader would, and commits nothing.
    pub async fn rehearse(&self) -> Result<()> {
        let mut draft = self.draft()?;
        self.complete(&mut draft).await?;
        let census = Census::of_keepers(&self.file).await;
        let shards = self.file.shards().iter();
        let memberships = shards.map(|it| (it.id, census.membership(it.id).clone())).collect();
        let proposal = Proposal { text: draft.document.to_string(), origin: 0, nonce: 0 };
        self.committed.change(&proposal, &memberships).context("it would be refused")?;
        Ok(())
    }

    /// Adds what follows from the edits, and returns the draft as it was before.
    async fn complete(&self, draft: &mut ClusterFile) -> Result<Cluster> {
        let edited = draft.parse().context("nothing was changed")?;
        self.revoke_removed(draft, &edited).await?;
        self.note_former_stale_readers(draft, &edited).await;
        check_no_lockout(&draft.parse()?)?;
        // This makes their replacements final.
        for node in edited.nodes().iter().filter(|it| it.former_generation.is_some()) {
            draft.entry("node", &node.name)?.remove(FORMER_GENERATION);
        }
        Ok(edited)
    }

    /// Returns once shard 0 has `draft`, and it is saved. See [`Self::await_shards`] for the rest.
    pub async fn commit(&mut self, mut draft: ClusterFile) -> Result<()> {
        self.confirm_edits()?;
        let (edited, path) = (self.complete(&mut draft).await?, self.file.path());
        ensure!(
            fs::read_to_string(path)? == self.file.text(),
            "{path:?} was edited while this command ran; run it again"
        );
        let text = draft.document.to_string();
        let former_key = self.committed.cluster(path).site_key_check;
        let (restarts, has_edits) = (self.notice_of_restarts(), self.has_edits());
        let before = self.committed.cluster(path);
        let leaves =
            |old: &&Node| edited.node(&old.name).is_none_or(|it| it.generation != old.generation);
        let flush = |keeper| transfer::flush_trail_of_leaver(&before, keeper, say);
        join_all(before.keepers().filter(leaves).map(flush)).await;
        self.committed = match announce_wait(admin::propose(&self.file, &text, self.patience)).await
        {
            Err(unknown @ admin::Error::Unknown(_)) => {
                let latest = admin::fetch(&self.file, self.patience).await.ok();
                latest.filter(|it| admin::is_own_proposal(&self.file, &text, it)).ok_or(unknown)?
            }
            outcome => outcome?,
        };
        // The file asked for it, and not the command. One that was put back names an earlier key.
        if edited.site_key_check != former_key && edited.site_key_check == self.file.site_key_check
        {
            say("This version changes the site key. Destroy no key, whatever was said before, \
                 until `blindlog site-key wait` or `blindlog site-key cancel` says which may go.");
        }
        self.has_committed_edits |= has_edits;
        let added = edited.keepers().filter(|it| before.node(&it.name).is_none());
        self.added_keepers.extend(added.map(|it| it.name.clone()));
        self.awaits_restarts |= restarts.is_some();
        restarts.into_iter().for_each(say);
        self.file = save(path, &self.committed)?;
        Ok(())
    }

    /// Returns once every shard's log has the latest version, and so no keeper serves by an earlier.
    pub async fn await_shards(&self) -> Result<()> {
        self.await_in_force(self.has_committed_edits).await
    }

    /// Like [`Self::await_shards`], for a command that is about rights.
    pub async fn await_rights(&self) -> Result<()> {
        self.await_in_force(true).await
    }

    async fn await_in_force(&self, concerns_rights: bool) -> Result<()> {
        self.census().await?;
        if concerns_rights && self.file.stale_readers().may_exist() {
            let change = cut_off::Change::Version(self.committed.version);
            let all =
                cut_off::await_keepers(&self.file, change, &self.added_keepers, self.patience);
            announce_wait(all).await?;
        }
        let exception = if self.awaits_restarts { ", except for those settings" } else { "" };
        say(format!("Version {} is in force in every shard{exception}.", self.committed.version));
        Ok(())
    }

    /// A census in which each shard is reported on by a keeper that has the latest version.
    pub async fn census(&self) -> Result<Census<'_>> {
        let (version, began) = (self.committed.version, Instant::now());
        let poll = async {
            loop {
                let census = Census::of_keepers(&self.file).await;
                let shards = self.file.shards().iter().map(|shard| shard.id);
                let behind = shards.filter(|&id| census.version_in(id) < Some(version));
                let behind = Vec::from_iter(behind.map(|id| format!("shard {id}")));
                if behind.is_empty() {
                    return Ok(census);
                }
                ensure!(
                    began.elapsed() < self.patience,
                    "version {version} is committed, but is not yet in force in {}. It takes effect \
                     there by itself, as soon as there is a leader; see `blindlog status`",
                    behind.join(", ")
                );
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        announce_wait(poll).await
    }

    /// A keeper that is cut off does not know that the last client has lost `stale_reads`. So the file
    /// remembers it for later commands, until every keeper has applied that.
    async fn note_former_stale_readers(&self, draft: &mut ClusterFile, edited: &Cluster) {
        let before = self.committed.cluster(edited.path()).stale_readers();
        let change = cut_off::Change::Version(self.committed.version);
        let is_everywhere =
            before.former && cut_off::keepers_behind(&self.file, change).await.is_empty();
        match before.next(edited.stale_readers().present, is_everywhere).former {
            true => file::set(&mut draft.document, FORMER_STALE_READS, true),
            false => _ = draft.document.remove(FORMER_STALE_READS),
        }
    }

    /// Otherwise their certificates would count again if the names were ever reused.
    async fn revoke_removed(&self, draft: &mut ClusterFile, edited: &Cluster) -> Result<()> {
        let (before, mut keys) = (self.committed.cluster(edited.path()), Vec::new());
        for name in pki::holders(&before).filter(|&it| pki::holders(edited).all(|kept| kept != it))
        {
            let Some(node) = before.node(name) else {
                draft.revoke_subject(&before, name, None)?;
                continue;
            };
            // A shard may need its votes until its successor has caught up, and revocation is
            // final. Its key gives it nothing after that, since no generation is used twice.
            let may_vote = node.role == Role::Acceptor
                && !Census::of_keepers(&self.file).await.against(&before).can_do_without(name);
            if !may_vote {
                keys.extend(pki::issued_keys(edited, name)?);
            }
        }
        keys.retain(|key| !edited.revoked_keys.contains(key));
        draft.revoke(&keys)
    }
}

/// This folder could then neither see the change through nor undo it.
fn check_no_lockout(new: &Cluster) -> Result<()> {
    let own = pki::identity_of(new, pki::CLIENT)?;
    let name = own.bearer.name();
    ensure!(
        new.client(name).is_some_and(|it| it.admin) && !own.is_revoked(new),
        "nothing was changed, since that would lock this folder out. Its certificate is that of \
         {name}: keep that client and its `admin`, or make this change in another administrator's folder"
    );
    Ok(())
}

/// Keeps other commands out of this folder, until the result is dropped.
pub fn lock(config: &Path) -> Result<File> {
    let pki_dir = Cluster::load(config)?.pki_dir();
    let lock = File::open(&pki_dir).with_context(|| pki_dir.display().to_string())?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!("another command is changing this cluster; let it finish, or interrupt it")
        }
        locked => locked?,
    }
    Ok(lock)
}

fn save(config: &Path, committed: &Configuration) -> Result<Cluster> {
    let cluster =
        ClusterFile::new(&committed.text, config.to_owned())?.save().with_context(|| {
            format!("version {} is committed, but could not be saved", committed.version)
        })?;
    bundle::refresh_existing(&cluster)
        .with_context(|| format!("version {} is committed", committed.version))?;
    Ok(cluster)
}

async fn announce_wait<T>(work: impl Future<Output = T>) -> T {
    let mut work = std::pin::pin!(work);
    if let Ok(outcome) = tokio::time::timeout(QUIET, &mut work).await {
        return outcome;
    }
    say("Waiting for the cluster; `blindlog status` says why...");
    work.await
}
