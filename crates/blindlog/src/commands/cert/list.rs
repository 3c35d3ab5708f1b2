//! Compares the certificates in the administrator's folder with those that the nodes show.

use std::collections::BTreeMap;
use std::io::ErrorKind;

use anyhow::Result;
use config::Cluster;
use net::pki::{self, Summary};

use crate::health::census::Census;
use crate::output::{say, table};

pub async fn show(cluster: &Cluster) -> Result<()> {
    let (in_use, authority) = (in_use(cluster).await, pki::issuing_authority(cluster)?);
    let rows = pki::holders(cluster).map(|holder| {
        let latest = match Summary::of_holder(cluster, holder) {
            Ok(latest) => latest,
            Err(error) => return [holder.into(), "-".into(), "-".into(), error.to_string()],
        };
        let said = in_use.get(holder).and_then(Option::as_ref);
        let shown = said.unwrap_or(&latest);
        let notes = [
            (cluster.node(holder).is_some() && said.is_none(), "does not answer"),
            (cluster.revoked_keys.contains(&shown.key), "REVOKED"),
            (shown.expires_soon(), "EXPIRES SOON"),
            (shown.key != latest.key, "lacks its latest certificate"),
            (shown.trusts != latest.trusts, "lacks the latest ca.pem"),
            (shown.authority != authority, "from an earlier authority"),
        ];
        let notes: Vec<_> = notes.into_iter().filter_map(|(is, note)| is.then_some(note)).collect();
        [holder.into(), shown.key.to_string(), shown.expiry_date(), notes.join("; ")]
    });
    say(table(["HOLDER", "KEY", "EXPIRES", ""], rows));
    Ok(())
}

/// By name, for each node that is running. `None` if it will not say, as it will not to an
/// administrator whose authority it does not trust yet.
pub async fn in_use(cluster: &Cluster) -> BTreeMap<&str, Option<Summary>> {
    let running = Census::take(cluster).await.answers.into_iter().filter_map(|answer| {
        let summary = match answer.said {
            Ok(mut said) => serde_json::from_value(said["certificate"].take()).ok(),
            Err(net::Error::Silent) => return None,
            Err(net::Error::Io(error)) if error.kind() != ErrorKind::InvalidData => return None,
            Err(_) => None,
        };
        Some((answer.node.name.as_str(), summary))
    });
    running.collect()
}
