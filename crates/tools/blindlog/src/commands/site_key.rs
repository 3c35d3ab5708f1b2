//! `blindlog site-key`: adds, changes or removes the site key, while the cluster runs.
//!
//! It commits only the check of the key that is wanted. The key itself reaches keepers as a file,
//! like their others, and each shard's leader does the rest once all its keepers have it.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use config::Cluster;
use dealing::SiteKey;
use keeper_server::site_key::{self, KeyFiles};
use paxos::{KeyCheck, SiteKeys};

use crate::admin::bundle;
use crate::admin::consent::Consent;
use crate::admin::editor::{Editor, Timeout};
use crate::admin::issuer::warn_of_missing_site_key;
use crate::admin::progress::await_leaders;
use crate::output::say;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a new key and move to it, from the present one or from none
    #[command(visible_alias = "add")]
    Change(Args),
    /// Do without a key. Any two providers can then read the records by pooling their shares
    Remove(Args),
    /// Give up a change that still waits for some keeper to get the key
    Cancel(Args),
    /// Wait for a change to end, and say which keys may be destroyed
    Wait(Args),
}

#[derive(clap::Args)]
pub struct Args {
    /// The administrator's cluster.toml, with pki/ beside it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    consent: Consent,
}

pub async fn run(command: Command) -> Result<()> {
    let (Command::Change(args)
    | Command::Remove(args)
    | Command::Cancel(args)
    | Command::Wait(args)) = &command;
    let mut editor = Editor::begin(&args.config, args.timeout.get(), args.consent).await?;
    let committed = editor.committed().cluster(&args.config).site_key_check;
    let census = editor.census().await?;
    let shards = editor.cluster().shards().iter();
    let in_use = Vec::from_iter(shards.map(|it| census.membership(it.id).site_keys));
    let is_changing = in_use.iter().any(|&keys| keys != SiteKeys::only(committed));

    let wanted = match command {
        Command::Change(_) if is_changing && committed.is_some() => {
            say("A change is under way already, so this waits for that one.");
            committed
        }
        Command::Change(_) => {
            editor.confirm_edits()?;
            Some(create(editor.cluster())?)
        }
        Command::Remove(_) => None,
        // A shard that is still on its way back looks like one that a change has yet to reach.
        Command::Cancel(_) if editor.committed().text.contains(&cancellation_note(committed)) => {
            committed
        }
        Command::Cancel(_) => {
            let waiting = in_use.iter().map(|keys| keys.target()).find(|&key| key != committed);
            waiting.context("no change waits for a key; one that has begun must finish")?
        }
        Command::Wait(_) => committed,
    };
    if wanted != committed {
        let mut draft = editor.draft()?;
        draft.name_site_key(wanted);
        if let (Command::Cancel(_), Some(line)) =
            (&command, draft.document["site_key_check"].as_value_mut())
        {
            line.decor_mut().set_suffix(cancellation_note(wanted));
        }
        editor.commit(draft).await?;
        say("The change goes on if you interrupt this; `blindlog site-key wait` watches it again.");
    } else {
        editor.warning_of_edits().into_iter().for_each(say);
        // An earlier try may have ended before every keeper's bundle had the key. A command that
        // only watches must not hand out edits that nobody has applied.
        if matches!(command, Command::Change(_)) || !editor.has_edits() {
            bundle::refresh_existing(editor.cluster())?;
        }
    }
    let cluster = editor.cluster().clone();
    // Under the lock, so that a key which a later command makes is not taken for a former one.
    let files = KeyFiles::of(&cluster);
    drop(editor);
    let is_missing = warn_of_missing_site_key(&cluster);
    if let (Command::Change(_), Some(key), false) = (&command, wanted, is_missing) {
        explain_handing_out(&cluster, key);
    }
    await_change(&cluster, wanted).await?;
    explain_end(&cluster, wanted, &files);
    Ok(())
}

/// The next change replaces it, along with its line.
fn cancellation_note(key: Option<KeyCheck>) -> String {
    format!("  # `site-key cancel` went back to {}", key.map_or("none".into(), |it| it.to_string()))
}

/// The file comes before the commit, so that the cluster never waits for a key that nobody has.
fn create(cluster: &Cluster) -> Result<KeyCheck> {
    let key = SiteKey::random(&mut rand::rng());
    site_key::create(&site_key::later_path(cluster, KeyCheck(key.check())), &key)
}

async fn await_change(cluster: &Cluster, wanted: Option<KeyCheck>) -> Result<()> {
    let leaders = await_leaders(cluster.path(), |survey, leader| {
        ensure!(
            survey.desired.version < cluster.version || survey.desired.site_key_check == wanted,
            "another command has changed the site key meanwhile; destroy no key yet"
        );
        let is_done = leader.site_key_is_settled && leader.membership.site_keys.current == wanted;
        let work = survey.describe_key_change().into_iter().chain(survey.describe_pass());
        let work = work.reduce(|a, b| format!("{a}; {b}"));
        Ok((!is_done).then(|| work.unwrap_or("waiting for the leader's next step".into())))
    });
    leaders.await.map(drop)
}

fn explain_handing_out(cluster: &Cluster, key: KeyCheck) {
    say(format!(
        "\nThe new site key is {}.\n\n\
         1. Put a copy in escrow FIRST. Once it is in use, no record can be recovered without it.\n\
         2. Copy it into pki/ on every keeper, and on no acceptor. None needs a restart.\n\
         3. Keep any earlier key until this command says that it may go.\n",
        site_key::later_path(cluster, key).display()
    ));
}

fn explain_end(cluster: &Cluster, wanted: Option<KeyCheck>, files: &KeyFiles) {
    say(match wanted {
        Some(key) => format!("Every shard is under the site key {key}, and needs no other."),
        None => "No shard has a site key.".to_owned(),
    });
    for (key, path) in files.paths().filter(|&(key, _)| Some(key) != wanted) {
        let bundles = if bundle::path(cluster, "").exists() { " in bundles/," } else { "" };
        say(format!(
            "The key {key} may now be destroyed: {}, and its copies{bundles} on the keepers and in \
             escrow. Only acceptors' disks or backups from before the change still need it.",
            path.display()
        ));
    }
}
