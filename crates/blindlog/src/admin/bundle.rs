//! A bundle is all that one machine or one client needs, and no secret of any other.
//!
//! Bundles are copies of files in the administrator's folder, and are rewritten when those change.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use config::{Cluster, Role};
use keeper_server::{shard_key, signing_key, site_key};
use net::pki;

use crate::output::say;

pub fn path(cluster: &Cluster, holder: &str) -> PathBuf {
    cluster.path().with_file_name("bundles").join(holder)
}

/// Makes an administrator's folder, or closes an empty one to others.
pub fn create_private_folder(path: &Path) -> Result<()> {
    let create = || {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        fs::set_permissions(path, fs::Permissions::from_mode(0o700))
    };
    create().with_context(|| format!("cannot make {} a private folder", path.display()))
}

/// The secrets that every keeper needs, and no acceptor or client may have.
pub fn keepers_keys(cluster: &Cluster) -> Vec<PathBuf> {
    let shard_key = cluster.shard_key_check.map(|_| shard_key::path(cluster));
    // During a change, they need the former site key too.
    let site_keys = site_key::KeyFiles::of(cluster);
    let site_keys = site_keys.paths().map(|(_, path)| path.to_owned());
    [signing_key::path(cluster)].into_iter().chain(shard_key).chain(site_keys).collect()
}

/// Writes a bundle for everyone who has a certificate.
pub fn refresh(cluster: &Cluster) -> Result<()> {
    for holder in pki::holders(cluster).filter(|it| pki::key_path(cluster, it).exists()) {
        write(cluster, holder).with_context(|| format!("the bundle of {holder}"))?;
    }
    Ok(())
}

fn write(cluster: &Cluster, holder: &str) -> Result<()> {
    let folder = path(cluster, holder);
    DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    let node = cluster.node(holder);
    let role = node.map(|node| node.role);
    let administers = cluster.client(holder).is_some_and(|client| client.admin);
    // Every client finds its files under the same names.
    let names = pki::files_of(cluster, if node.is_some() { holder } else { pki::CLIENT });
    // It may have had another role, or more rights, when its bundle was last written.
    if role != Some(Role::Keeper) {
        let is_wanted = |path: &Path| names.iter().any(|it| it.file_name() == path.file_name());
        let is_pki = |path: &Path| path.extension().is_some_and(|it| it == "key" || it == "pem");
        remove_where(&folder.join("pki"), |path| is_pki(path) && !is_wanted(path))?;
    }
    if role.is_none() && !administers {
        remove_where(&folder, |path| path.ends_with("cluster.toml"))?;
    }
    if pki::identity_of(cluster, holder)?.bearer.role() != role {
        say(format!(
            "{holder} has a certificate for another role; run `blindlog cert issue {holder}`."
        ));
        return remove_where(&folder.join("pki"), |_| true);
    }
    for (from, name) in pki::files_of(cluster, holder).iter().zip(names) {
        copy(from, &folder.join("pki").join(name.file_name().expect("it is a file")))?;
    }

    if role == Some(Role::Keeper) {
        for from in keepers_keys(cluster).iter().filter(|path| path.exists()) {
            copy(from, &folder.join("pki").join(from.file_name().expect("it is a file")))?;
        }
    }

    if let Some(role) = role.or(administers.then_some(Role::Keeper)) {
        put(&folder.join("cluster.toml"), &cluster.text_for(role), 0o644)?;
    }
    if node.is_some() {
        let unit = format!(include_str!("blindlog.service"), node = holder);
        put(&folder.join("blindlog.service"), &unit, 0o644)?;
    }
    Ok(())
}

fn remove_where(folder: &Path, is_unwanted: impl Fn(&Path) -> bool) -> Result<()> {
    if !folder.exists() {
        return Ok(());
    }
    for file in fs::read_dir(folder)? {
        let path = file?.path();
        if path.is_file() && is_unwanted(&path) {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    put(to, &fs::read_to_string(from)?, fs::metadata(from)?.permissions().mode())
}

/// Leaves alone what has not changed, so that tools which copy bundles can too.
fn put(path: &Path, text: &str, mode: u32) -> Result<()> {
    if !fs::read(path).is_ok_and(|old| old == text.as_bytes()) {
        pki::write_whole(path, text, mode)?;
    }
    Ok(())
}
