//! `blindlog apply`: has the cluster check and commit an edited `cluster.toml`.

use std::path::PathBuf;

use anyhow::Result;

use crate::admin::editor::{Editor, Timeout};
use crate::admin::room::RoomCheck;

#[derive(clap::Args)]
pub struct Args {
    /// The edited cluster.toml, with an administrator's certificate in pki/ beside it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    room: RoomCheck,
}

pub async fn run(args: Args) -> Result<()> {
    let mut editor = Editor::begin(&args.config, args.timeout.get()).await?;
    args.room.run(&editor, editor.cluster().shards()).await?;
    editor.commit(editor.draft()?).await?;
    editor.await_shards().await
}
