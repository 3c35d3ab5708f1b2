//! Which settings a node reads only when it starts.

use std::collections::BTreeMap;

use crate::{Change, Cluster, Node, Role, Tuning};

impl Change<'_> {
    /// Each changed setting that waits for a restart, with the nodes that must restart for it.
    /// A node that is added or replaced starts with the new file anyway.
    pub fn restarts(&self) -> BTreeMap<&'static str, Vec<&str>> {
        let mut restarts = BTreeMap::<_, Vec<_>>::new();
        for new in self.new.nodes() {
            let old = self.old.node(&new.name).filter(|it| it.generation == new.generation);
            let Some(old) = old else { continue };
            let tuning =
                in_tuning(&as_written(self.old, old), &as_written(self.new, new), new.role);
            for (setting, _) in tuning.into_iter().chain(in_node(old, new)).filter(|it| it.1) {
                restarts.entry(setting).or_default().push(new.name.as_str());
            }
        }
        restarts
    }
}

/// Unlike [`Cluster::tuning_of`], it does not change when shards move.
fn as_written(cluster: &Cluster, node: &Node) -> Tuning {
    Tuning { quota_bytes: cluster.tuning_of(node).quota_bytes, ..cluster.tuning.clone() }
}

/// Each setting, and whether the node must restart for it.
fn in_node(old: &Node, new: &Node) -> [(&'static str, bool); 3] {
    let for_nodes = if old.listen == new.listen { "address" } else { "listen" };
    let for_clients =
        if old.client_listen == new.client_listen { "client" } else { "client_listen" };
    [
        (for_nodes, old.listen_address() != new.listen_address()),
        (for_clients, old.client_listen_address() != new.client_listen_address()),
        ("monitor", old.monitor != new.monitor),
    ]
}

fn in_tuning(old: &Tuning, new: &Tuning, role: Role) -> Vec<(&'static str, bool)> {
    // The pattern does not compile unless every setting is listed.
    macro_rules! restart_if {
        ($($($setting:ident)|+ => $needs_restart:expr,)+) => {{
            let Tuning { $($($setting,)+)+ scrubbed_shards: _ } = new;
            vec![$($((stringify!($setting), *$setting != old.$setting && $needs_restart),)+)+]
        }};
    }
    let quota = |it: &Tuning| it.quota_bytes.unwrap_or(u64::MAX);
    restart_if! {
        history_age | history_bytes | audit_age | audit_bytes
            | txn_operations_max | txn_bytes_max | hot_bytes | confirm_reads
            | stale_reads_age | slow_request => false,
        quota_bytes => quota(new) < quota(old),
        election_timeout | reserve_bytes | segment_bytes
            | scrub_time | scrub_bytes_per_second => true,
        scrub_interval => role == Role::Acceptor,
        request_timeout | batch_interval | batch_bytes_max | batch_commands_max
            | window_slots | window_bytes | queue_bytes | streams_per_link | separate_value_bytes
            | catch_up_bytes_per_second | repair_time | redeal_bytes_per_second | redeal_time
            | log_bytes_floor | log_to_live_ratio | cache_bytes => role == Role::Keeper,
    }
}
