//! `blindlog upgrade`: commits this release's [protocol](config::PROTOCOLS), once the nodes speak it.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use config::{Cluster, PROTOCOLS, Role};
use paxos::{Membership, ShardId};

use crate::admin::consent::Consent;
use crate::admin::editor::{Editor, Timeout};
use crate::admin::file;
use crate::commands::find_node;
use crate::health::census::Census;
use crate::output::say;

#[derive(clap::Args)]
pub struct Args {
    /// The administrator's cluster.toml, with pki/ beside it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Do not wait for these nodes. They are shut out until they run this release
    #[arg(long, value_name = "NAME", num_args = 1.., value_delimiter = ',')]
    without: Vec<String>,
    #[command(flatten)]
    timeout: Timeout,
    #[command(flatten)]
    consent: Consent,
}

pub async fn run(args: Args) -> Result<()> {
    let mut editor = Editor::begin(&args.config, args.timeout.get(), args.consent).await?;
    let (cluster, newest) = (editor.committed().cluster(&args.config), *PROTOCOLS.end());
    let census = Census::take(&cluster).await;
    check_dispensable(&cluster, |shard| census.membership(shard).clone(), &args.without)?;
    if cluster.protocol >= newest {
        say(format!(
            "Protocol {} is in force, and this release has no later one.",
            cluster.protocol
        ));
        editor.warning_of_edits().into_iter().for_each(say);
        // An interrupted run may have committed it in shard 0 alone.
        return editor.census().await.map(drop);
    }
    let obstacles = obstacles(&census, &args.without, newest);
    ensure!(
        obstacles.is_empty(),
        "nothing was changed, because\n  - {}\nStart this release there, or go on --without them",
        obstacles.join("\n  - ")
    );
    let mut draft = editor.draft()?;
    file::set(&mut draft.document, "protocol", i64::from(newest));
    editor.commit(draft).await?;
    say(format!(
        "The cluster speaks protocol {newest}. No node can go back to a release without it."
    ));
    editor.await_shards().await
}

/// For a node that is about to open its folder.
pub fn check_spoken(protocol: u32) -> Result<()> {
    let newest = *PROTOCOLS.end();
    ensure!(
        protocol <= newest,
        "the cluster has gone on to protocol {protocol}, and this release speaks none after {newest}. \
         Nothing was changed; run the release that the other nodes do"
    );
    Ok(())
}

/// During a move, a shard needs both those that its table names and those that it still has.
fn check_dispensable(
    cluster: &Cluster,
    membership_of: impl Fn(ShardId) -> Membership,
    names: &[String],
) -> Result<()> {
    names.iter().try_for_each(|name| find_node(cluster, name).map(drop))?;
    let (quorums, is_named) = (cluster.quorums(), |it: &&str| names.iter().any(|name| name == it));
    let spare = quorums.acceptors() - quorums.prepare().max(quorums.accept());
    for shard in cluster.shards() {
        let now = membership_of(shard.id);
        let present = now.positions().map(|it| it.1).chain(now.places().map(|it| it.1));
        let members = BTreeSet::from_iter(shard.members().chain(present.map(|it| &*it.name)));
        ensure!(
            members.into_iter().filter(is_named).count() <= spare,
            "nothing was changed: shard {} can do without at most {spare} of its nodes",
            shard.id
        );
    }
    Ok(())
}

fn obstacles(census: &Census, left_out: &[String], protocol: u32) -> Vec<String> {
    let obstacles = census.answers.iter().filter_map(|answer| {
        let (name, role) = (&answer.node.name, answer.node.role);
        match (answer.release(), left_out.contains(name)) {
            (Some(release), _) if release.protocol >= protocol => None,
            (Some(release), false) => Some(format!("{name} runs {release}")),
            (None, false) => Some(format!("{name} does not say which release it runs")),
            // Its clients would stay with it, and be answered no more.
            (Some(release), true) if role == Role::Keeper => {
                Some(format!("{name} runs {release}, and a keeper must be stopped to be left out"))
            }
            (_, true) => None,
        }
    });
    obstacles.collect()
}

#[cfg(test)]
mod tests {
    use config::DevCluster;
    use paxos::{ClusterId, Sharing};
    use serde_json::json;

    use super::*;

    fn cluster() -> Cluster {
        let dev =
            DevCluster { id: ClusterId(1), base_port: 4000, sharing: Sharing::Ssms, wan: false };
        Cluster::parse(&dev.to_toml(), "").unwrap()
    }

    /// All but `odd` speak protocol 2.
    fn obstacles_with(odd: &str, speaks: Option<u32>, is_left_out: bool) -> Vec<String> {
        let cluster = cluster();
        let answers = cluster.nodes().iter().map(|node| {
            let protocol = if node.name == odd { speaks.ok_or(net::Error::Silent)? } else { 2 };
            Ok(json!({ "shards": {}, "release": { "number": [0, protocol, 0], "protocol": protocol } }))
        });
        let left_out = Vec::from_iter(is_left_out.then(|| odd.to_owned()));
        obstacles(&Census::of(&cluster, answers.collect()), &left_out, 2)
    }

    #[test]
    fn a_node_holds_an_upgrade_back_until_it_is_left_out() {
        assert!(obstacles_with("acceptor-3", Some(2), false).is_empty());
        assert_eq!(obstacles_with("acceptor-3", Some(1), false), ["acceptor-3 runs 0.1.0"]);
        for (name, speaks) in [("acceptor-3", Some(1)), ("acceptor-3", None), ("keeper-b1", None)] {
            assert_eq!(obstacles_with(name, speaks, false).len(), 1);
            assert!(obstacles_with(name, speaks, true).is_empty());
        }
        assert!(obstacles_with("keeper-b1", Some(1), true)[0].contains("must be stopped"));
    }

    /// TJ8.
    #[test]
    fn an_acceptor_that_a_shard_is_leaving_counts_among_those_left_out() {
        let before =
            Cluster::parse(&config::with_shards(cluster().text(), 2).unwrap(), "").unwrap();
        let spare = "[[node]]\nname = 'spare'\nrole = 'acceptor'\nzone = 'site-a'\nshare = 1\n\
                     machine = 'spare'\naddress = '127.0.0.1:4040'\n";
        let (nodes, tables) = before.text().split_once("[[shard]]").unwrap();
        let text = format!("{nodes}{spare}[[shard]]{}", tables.replace("acceptor-1", "spare"));
        let after = Cluster::parse(&text, "").unwrap();
        let names = ["acceptor-1", "acceptor-2", "acceptor-3"].map(String::from);
        check_dispensable(&after, |shard| after.membership(shard), &names).unwrap();
        check_dispensable(&after, |shard| before.membership(shard), &names).unwrap_err();
    }

    #[test]
    fn a_new_cluster_begins_at_the_newest_protocol() {
        assert_eq!(cluster().protocol, *PROTOCOLS.end());
    }
}
