//! The commands that `dev` offers a newcomer. Each can be pasted into a shell in any folder.

use std::path::Path;

use config::Role;
use net::pki;

use super::{Folder, client_addresses};

const KEY: &str = "patient/7/allergy";
const VALUE: &str = "penicillin";

/// What each step is for, and its commands. Only the last needs another program installed.
pub fn steps(folder: &Folder) -> [(&'static str, Vec<String>); 5] {
    let cluster = &folder.cluster;
    let keeper = &cluster.keepers().next().expect("there are keepers").name;
    let acceptors = cluster.nodes().iter().filter(|node| node.role == Role::Acceptor);
    let rented = acceptors.min_by_key(|node| super::is_trusted(cluster, node));
    let rented = &rented.expect("there are acceptors").name;
    let shares = cluster.data_dir(rented);
    let data = quoted(shares.parent().expect("it is in data/"));
    let pids = [keeper, rented].map(|name| quoted(&folder.pid_path(name))).join(" ");
    let endpoints = Vec::from_iter(client_addresses(cluster).map(|at| format!("https://{at}")));
    [
        ("Save a record", vec![format!("{} {KEY} {VALUE}", command(folder, "put"))]),
        (
            "See that no acceptor holds it, and what one does hold",
            vec![
                search(&format!("{data}/acceptor-*")),
                format!("{} inspect {}", program(), quoted(&shares)),
            ],
        ),
        (
            "Kill two machines, these or any others, and read it back",
            vec![format!("kill -9 $(cat {pids})"), format!("{} {KEY}", command(folder, "get"))],
        ),
        ("See how the nodes are", vec![command(folder, "status")]),
        (
            "Any etcd client works too",
            vec![format!(
                "etcdctl --endpoints {} --cacert {} --cert {} --key {} put {KEY} {VALUE}",
                endpoints.join(","),
                quoted(&pki::certificate_path(cluster, pki::AUTHORITY)),
                quoted(&pki::certificate_path(cluster, pki::CLIENT)),
                quoted(&pki::key_path(cluster, pki::CLIENT)),
            )],
        ),
    ]
}

/// One of this program's commands, for this cluster.
pub fn command(folder: &Folder, name: &str) -> String {
    format!("{} {name} --config {}", program(), quoted(folder.cluster.path()))
}

pub fn quoted(path: &Path) -> String {
    shlex::try_quote(&path.to_string_lossy()).expect("a path has no zero byte").into_owned()
}

/// Running nodes delete files, and `grep` then fails whatever it found. So its output decides, not its
/// status, and `ls` shows first that there are folders to read.
fn search(folders: &str) -> String {
    let grep = format!("grep -Rls {VALUE} {folders} | grep . || echo no acceptor has it");
    format!("ls {folders} >/dev/null && ({grep})")
}

fn program() -> String {
    quoted(&std::env::current_exe().unwrap_or_else(|_| "blindlog".into()))
}
