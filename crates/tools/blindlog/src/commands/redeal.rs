//! `blindlog redeal`: has every record dealt afresh, while the cluster runs.
//!
//! It commits a higher `redeals` in `cluster.toml`, and each shard begins a pass when its log takes
//! that version. The leaders do the rest, so the command only watches.

use std::path::PathBuf;

use anyhow::Result;
use paxos::Slot;
use store::Pass;

use crate::admin::consent::Consent;
use crate::admin::editor::{Editor, Timeout};
use crate::admin::file;
use crate::admin::progress::await_leaders;
use crate::health::survey::Survey;
use crate::output::say;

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

pub async fn run(args: Args) -> Result<()> {
    // A pass that has been asked for is then in every shard's log.
    let editor = Editor::begin(&args.config, args.timeout.get(), args.consent).await?;
    editor.census().await?;
    let unapplied = editor.warning_of_edits();
    drop(editor);
    let leaders = await_leaders(&args.config, |_, _| Ok(None)).await?;
    let mut ends = if leaders.iter().any(is_redealing) {
        say("A pass is under way already, so this waits for that one.");
        unapplied.into_iter().for_each(say);
        vec![Slot::default(); leaders.len()]
    } else {
        request(&args).await?
    };
    while await_pass(&args, &ends).await?.iter().any(|it| it.membership.settled.is_some()) {
        say("An acceptor left after that pass began, so it takes another.");
        ends = request(&args).await?;
    }
    say(
        "Every record has been dealt afresh. Shares that former acceptors were given count no more.",
    );
    Ok(())
}

/// Returns where each shard's log ended before it was asked.
async fn request(args: &Args) -> Result<Vec<Slot>> {
    let leaders = await_leaders(&args.config, |survey, _| Ok(awaited_move(survey)));
    let ends = leaders.await?.iter().map(|leader| leader.applied).collect();
    let mut editor = Editor::begin(&args.config, args.timeout.get(), args.consent).await?;
    let mut draft = editor.draft()?;
    file::set(&mut draft.document, "redeals", i64::from(editor.cluster().redeals.wrapping_add(1)));
    editor.commit(draft).await?;
    say("Dealing every record afresh. That goes on if you interrupt this; run it again to watch.");
    Ok(ends)
}

/// Also waits for any move, and for the opening which says that former acceptors no longer count.
async fn await_pass(args: &Args, ends: &[Slot]) -> Result<Vec<keeper::Status>> {
    let leaders = await_leaders(&args.config, |survey, leader| {
        let is_passing =
            is_redealing(leader) || leader.dealt_from < ends[usize::from(survey.shard.id.0)];
        let is_settling = leader.membership.settled.is_some_and(|(_, at)| at <= leader.dealt_from)
            || leader.moving.is_some() && survey.moves().is_empty();
        let describe =
            || survey.describe_pass().unwrap_or("waiting for the leader's next step".into());
        Ok((is_passing || is_settling).then(describe).or_else(|| awaited_move(survey)))
    });
    leaders.await
}

/// An acceptor that is leaving is given the new shares too, and counts as former only once it has left.
fn awaited_move(survey: &Survey) -> Option<String> {
    let is_still = survey.moves().is_empty() && survey.has_arrived();
    (!is_still).then(|| format!("first {}", survey.describe_move()))
}

fn is_redealing(leader: &keeper::Status) -> bool {
    leader.pass.is_some_and(|pass| pass.kind == Pass::Values)
}
