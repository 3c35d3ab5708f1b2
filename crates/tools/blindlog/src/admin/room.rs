//! Refuses moves that plainly do not fit their machines, before any is committed.
//!
//! It counts only live records, and gives a machine credit for every shard that is to leave it. A
//! node that has cold storage, or does not answer, is taken to have room: at worst its move waits, and `status` says why.

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use config::{Cluster, Node, Role, Shard};
use paxos::Sharing;

use crate::admin::editor::Editor;
use crate::health::census::{Answer, Census};
use crate::health::survey::Survey;
use crate::process::open_files;

#[derive(clap::Args)]
pub struct RoomCheck {
    // Gains a way past an acceptor that lies about its room; there is nothing to measure. Off
    // because a move onto a disk that is really full cannot finish. Turn it on if you know the
    // report to be wrong, or are about to add space. See journal/bugs/moves-onto-full-disks.md.
    /// Begin moves even onto machines that say they have no room. Those moves wait until they have
    #[arg(long)]
    ignore_room: bool,
}

impl RoomCheck {
    /// `wanted` are the tables that the command is to end with.
    pub async fn run(&self, editor: &Editor, wanted: &[Shard]) -> Result<()> {
        let file = editor.cluster();
        let committed = editor.committed().cluster(file.path());
        if self.ignore_room || committed.shards() == wanted {
            return Ok(());
        }
        let census = Census::take(file).await;
        let surveys = Vec::from_iter(file.shards().iter().map(|it| Survey::of(&census, it)));
        // Going back to a node that still has the shard needs no room.
        let gains_a_shard = |node: &Node| {
            wanted.iter().zip(committed.shards()).zip(&surveys).any(|((new, old), survey)| {
                lists(new, node)
                    && !lists(old, node)
                    && survey.nodes.iter().all(|seen| seen.node.name != node.name)
            })
        };
        let targets = census.answers.iter().filter(|it| it.is_listed && gains_a_shard(&it.node));
        for Answer { node, said, .. } in targets.clone() {
            if let Some(limit) = said.as_ref().ok().and_then(|it| it["open_files_max"].as_u64()) {
                (open_files::layout(file, wanted, node, 1).fits(limit as usize)).with_context(
                    || {
                        format!(
                            "nothing was changed, because {} cannot take these moves",
                            node.name
                        )
                    },
                )?;
            }
        }
        let targets = targets.filter(|it| it.node.cold_storage.is_none());
        let shortages = Vec::from_iter(targets.filter_map(|it| shortage(it, wanted, &surveys)));
        ensure!(
            shortages.is_empty(),
            "there is no room for these moves: {}. Add space or machines, or delete records. \
             Nothing was changed",
            shortages.join("; ")
        );
        Ok(())
    }
}

fn shortage(answer: &Answer, wanted: &[Shard], surveys: &[Survey]) -> Option<String> {
    let mut room_bytes = answer.said.as_ref().ok()?["room_to_join_bytes"].as_u64()?;
    let (node, mut needed_bytes) = (&answer.node, 0);
    for (table, survey) in wanted.iter().zip(surveys) {
        let held_bytes = answer.about(table.id).and_then(|it| it["disk_bytes"].as_u64());
        let held_bytes = held_bytes.unwrap_or(0);
        if lists(table, node) {
            needed_bytes +=
                stored_bytes(survey.live_bytes(), node, survey.cluster).saturating_sub(held_bytes);
        } else {
            room_bytes = room_bytes.saturating_add(held_bytes);
        }
    }
    (needed_bytes > room_bytes).then(|| {
        let [needed, room, short] =
            [needed_bytes, room_bytes, needed_bytes - room_bytes].map(ByteSize);
        format!(
            "{} needs {needed} and has {room} beyond its reserve, so is {short} short",
            node.name
        )
    })
}

fn stored_bytes(live_bytes: u64, node: &Node, cluster: &Cluster) -> u64 {
    match (node.role, cluster.sharing) {
        (Role::Acceptor, Sharing::Ssms) => live_bytes / cluster.quorums().threshold() as u64,
        _ => live_bytes,
    }
}

fn lists(table: &Shard, node: &Node) -> bool {
    table.members().any(|it| it == node.name)
}
