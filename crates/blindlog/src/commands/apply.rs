//! `blindlog apply`: has the cluster check and commit an edited `cluster.toml`.

use std::path::PathBuf;

use anyhow::{Result, ensure};

use crate::admin::editor::{Editor, Timeout};

#[derive(clap::Args)]
pub struct Args {
    /// The edited cluster.toml, with an administrator's certificate in pki/ beside it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    timeout: Timeout,
    #[arg(long, hide = true)]
    minority: bool,
}

pub async fn run(args: Args) -> Result<()> {
    ensure!(
        !args.minority,
        "--minority is gone: a change is committed like a write, so one keeper and a quorum of \
         acceptors are enough. If every keeper is lost, use `blindlog replace --old-is-dead`"
    );
    let mut editor = Editor::begin(&args.config, args.timeout.get()).await?;
    editor.commit(editor.draft()?).await?;
    editor.await_shards().await
}
