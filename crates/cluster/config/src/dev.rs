//! Writes the `cluster.toml` of `blindlog dev`: Larkspur's ten nodes, on this machine.

use paxos::{ClusterId, Sharing};

const KEEPERS: [(&str, &str); 3] =
    [("keeper-a1", "site-a"), ("keeper-a2", "site-a"), ("keeper-b1", "site-b")];

/// By share number.
const ACCEPTOR_ZONES: [&str; 7] =
    ["site-a", "site-b", "provider-a", "provider-a", "provider-b", "provider-b", "provider-c"];

#[derive(Clone, Copy, Debug)]
pub struct DevCluster {
    pub id: ClusterId,
    /// Clients use this port and the next two, keepers those from 10 above it, and acceptors
    /// the rest, up to 19 above it. Each node's `monitor` is 10 above its own port.
    pub base_port: u16,
    pub sharing: Sharing,
    /// Whether to inject the round trips of the `larkspur` profile.
    pub wan: bool,
}

impl DevCluster {
    /// The file's text, comments and all. A base port too near 65535 gives one that is refused.
    pub fn to_toml(&self) -> String {
        let Self { id, sharing, .. } = *self;
        let base = u32::from(self.base_port);
        let mut text = format!(include_str!("dev/head.toml"), id = id, sharing = sharing);
        for (client, (name, zone)) in (base..).zip(KEEPERS) {
            text += &node(name, "keeper", zone, client + 10);
            text += &format!("client = \"127.0.0.1:{client}\"\n");
        }
        for (share, zone) in (1..).zip(ACCEPTOR_ZONES) {
            text += &node(&format!("acceptor-{share}"), "acceptor", zone, base + 12 + share);
            text += &format!("share = {share}\n");
        }
        text += include_str!("dev/clients.toml");
        if self.wan {
            text += include_str!("dev/wan.toml");
        }
        text + include_str!("dev/tuning.toml")
    }

    /// The same, with all that an application would notice of a cluster from `blindlog init`.
    pub fn to_toml_as_init(&self) -> String {
        const QUORUMS: &str = "\n# prepare + accept";
        let spread = crate::Spread::default().to_toml() + QUORUMS;
        self.to_toml().replacen(QUORUMS, &spread, 1) + crate::description::LIMITS
    }
}

fn node(name: &str, role: &str, zone: &str, port: u32) -> String {
    let monitor = port + 10;
    format!(
        r#"
[[node]]
name = "{name}"
role = "{role}"
zone = "{zone}"
machine = "pretend-{name}"
address = "127.0.0.1:{port}"
monitor = "127.0.0.1:{monitor}"
"#
    )
}
