//! Compares the certificates in the administrator's folder with those that the nodes show.

use anyhow::Result;
use config::{Cluster, Node};
use net::pki::{self, Summary};
use serde::Deserialize;
use serde_json::Value;

use crate::health::census::Census;
use crate::output::{say, table};

pub async fn show(file: &Cluster) -> Result<()> {
    let census = Census::take(file).await;
    // As `status` does, since this too must work in an outage.
    match census.later_guide().await {
        Some(later) => {
            eprintln!("Going by version {}; `blindlog fetch` saves it here.", later.version);
            print(&Census::take(&later).await)
        }
        None => print(&census),
    }
}

fn print(census: &Census) -> Result<()> {
    let cluster = census.cluster;
    let (in_use, authority) = (in_use(census), pki::issuing_authority(cluster)?);
    let rows = pki::holders(cluster).map(|holder| {
        let latest = match Summary::of_holder(cluster, holder) {
            Ok(latest) => latest,
            Err(error) => return [holder.into(), "-".into(), "-".into(), error.to_string()],
        };
        let running = in_use.iter().find(|(node, _)| Some(*node) == cluster.node(holder));
        let said = running.and_then(|(_, said)| said.as_ref());
        let shown = said.unwrap_or(&latest);
        let keeper = cluster.keepers().find(|it| it.name == holder);
        let lacks_a_host = keeper.is_some_and(|it| pki::lacks_a_host(cluster, it).unwrap_or(true));
        let notes = [
            (lacks_a_host, "LACKS A HOST that clients dial, so issue it again"),
            (cluster.node(holder).is_some() && said.is_none(), "does not answer"),
            (shown.is_revoked(cluster, holder), "REVOKED"),
            (shown.expires_soon(), "EXPIRES SOON"),
            (shown.key != latest.key, "lacks its latest certificate"),
            (shown.trusts != latest.trusts, "lacks the latest ca.pem"),
            (!shown.is_from(authority), "from an earlier authority"),
        ];
        let notes: Vec<_> = notes.into_iter().filter_map(|(is, note)| is.then_some(note)).collect();
        [holder.into(), shown.key.to_string(), shown.expiry_date(), notes.join("; ")]
    });
    let leaving = in_use.iter().filter(|(node, _)| cluster.node(&node.name) != Some(node));
    let leaving = leaving.filter_map(|(node, said)| {
        let (said, note) = (said.as_ref()?, "replaced or removed, and still a member");
        let holder = format!("{} (generation {})", node.name, node.generation);
        Some([holder, said.key.to_string(), said.expiry_date(), note.into()])
    });
    say(table(["HOLDER", "KEY", "EXPIRES", ""], rows.chain(leaving)));
    Ok(())
}

/// For each node or member that may be running. `None` if it is out of our reach, or will not say,
/// as it will not to an administrator whose authority it does not trust yet.
pub fn in_use<'a>(census: &'a Census) -> Vec<(&'a Node, Option<Summary>)> {
    let running = census.answers.iter().filter(|it| !it.is_silent() || census.may_use(&it.node));
    let shown = |said: &Value| Summary::deserialize(&said["certificate"]).ok();
    running.map(|it| (&it.node, it.said.as_ref().ok().and_then(shown))).collect()
}
