//! `blindlog apply`: has the cluster check and commit an edited `cluster.toml`.

use std::path::PathBuf;

use anyhow::Result;
use config::Change;

use crate::admin::consent::Consent;
use crate::admin::editor::{Editor, Timeout};
use crate::admin::room::RoomCheck;
use crate::output::say;

#[derive(clap::Args)]
pub struct Args {
    /// The edited cluster.toml, with an administrator's certificate in pki/ beside it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Only show what would change, and check it
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    room: RoomCheck,
}

pub async fn run(args: Args) -> Result<()> {
    let mut editor = Editor::begin(&args.config, args.timeout.get(), args.consent).await?;
    let committed = editor.committed().cluster(&args.config);
    let change = Change { old: &committed, new: editor.cluster() };
    let (version, lines, dangers) = (committed.version, change.lines(), change.dangers());
    match lines.is_empty() {
        true => say(format!("No setting differs from version {version}.")),
        false => say(format!("Changes from version {version}:\n  {}", lines.join("\n  "))),
    }
    args.room.run(&editor, editor.cluster().shards()).await?;
    if args.dry_run {
        editor.rehearse().await?;
        dangers.iter().for_each(|danger| say(format!("Needs a confirmation: {danger}")));
        editor.notice_of_restarts().into_iter().for_each(say);
        say("This was a dry run, so nothing was changed.");
        return Ok(());
    }
    editor.commit(editor.draft()?).await?;
    editor.await_rights().await?;
    // A keeper that has just come back may have caught up only since the commit, which kept the note for it.
    if committed.stale_readers().former && editor.cluster().stale_readers().former {
        editor.commit(editor.draft()?).await?;
        editor.await_rights().await?;
    }
    Ok(())
}
