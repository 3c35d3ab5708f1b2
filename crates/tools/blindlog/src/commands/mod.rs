//! One module for each command, with its arguments and its `run`.

pub mod apply;
pub mod audit;
pub mod backup;
pub mod cert;
pub mod declare_lost;
pub mod dev;
pub mod disk_key;
pub mod erase;
pub mod fetch;
pub mod import;
pub mod init;
pub mod inspect;
pub mod plan;
pub mod rebalance;
pub mod record;
pub mod recover;
pub mod redeal;
pub mod replace;
pub mod restore;
pub mod serve;
pub mod site_key;
pub mod status;
pub mod upgrade;

use anyhow::{Context, Result};
use config::{Cluster, Node};

fn find_node<'a>(cluster: &'a Cluster, name: &str) -> Result<&'a Node> {
    cluster.node(name).with_context(|| {
        let names: Vec<_> = cluster.nodes().iter().map(|node| node.name.as_str()).collect();
        format!("there is no node named {name}; choose one of {}", names.join(", "))
    })
}
