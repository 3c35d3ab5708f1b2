//! How far a shard has come with dealing its records afresh, and with a change of its site key.

use config::Role;
use paxos::{KeyCheck, SiteKeys};
use serde::Deserialize;
use store::Pass;

use crate::health::census::Answer;
use crate::health::survey::Survey;

impl Survey<'_> {
    pub fn describe_pass(&self) -> Option<String> {
        let pass = self.leader()?.1.pass?;
        let percent = (pass.slots_done * 100).checked_div(pass.slots_total).unwrap_or(0);
        let what = match pass.kind {
            Pass::Headers => "header",
            Pass::Values => "record",
        };
        Some(format!("dealing every {what} afresh, {percent}% done"))
    }

    pub fn describe_key_change(&self) -> Option<String> {
        let (keys, wanted) = (self.membership.site_keys, self.desired.site_key_check);
        let target = if keys.change.is_some() { keys.target() } else { wanted };
        let change = match target {
            _ if keys == SiteKeys::only(wanted) => return None,
            Some(key) => format!("changing to the site key {key}"),
            None => "removing the site key".to_owned(),
        };
        let lacking = self.of_role(Role::Keeper).filter(|seen| {
            keys.change.is_none() && target.is_some_and(|key| !seen.answer.has_key_file(key))
        });
        let names = Vec::from_iter(lacking.map(|seen| seen.node.name.as_str()));
        Some(match names.is_empty() {
            true => change,
            false => format!("{change}, once it is at {}", names.join(", ")),
        })
    }
}

impl Answer {
    /// False for a keeper that is silent.
    pub fn has_key_file(&self, key: KeyCheck) -> bool {
        let files = self.said.iter().flat_map(|said| Vec::deserialize(&said["site_key_files"]));
        files.flatten().any(|it: KeyCheck| it == key)
    }
}
