//! A bundle is all that one machine or one client needs, and no secret of any other.
//!
//! Bundles are copies of files in the administrator's folder, and are rewritten when those change.
//! A key that somebody else put into one may be the only copy, and is never replaced or removed.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use config::{Cluster, Role};
use keeper_server::{disk_key, shard_key, signing_key, site_key};
use net::pki;

use crate::output::say;

pub fn path(cluster: &Cluster, holder: &str) -> PathBuf {
    cluster.path().with_file_name("bundles").join(holder)
}

/// Makes an administrator's folder, or closes an empty one to others.
pub fn create_private_folder(path: &Path) -> Result<()> {
    let create = || {
        folders::create(path, folders::PRIVATE)?;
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

/// Prepares for [`refresh`], and fails if that would have to leave a bundle as it is. For a command
/// that has yet to act.
pub fn check(cluster: &Cluster) -> Result<()> {
    for holder in pki::holders(cluster) {
        keep_named_site_key(cluster, holder)?;
        if let Some(objection) = objection(cluster, holder)? {
            bail!("nothing was changed, because {objection}");
        }
    }
    Ok(())
}

/// Writes a bundle for everyone who has a certificate, and fails if one had to be left as it is.
pub fn refresh(cluster: &Cluster) -> Result<()> {
    let mut stale = Vec::new();
    for holder in pki::holders(cluster) {
        if !folders::exists(&pki::key_path(cluster, holder))? {
            continue;
        }
        match objection(cluster, holder)? {
            Some(objection) => {
                stale.push(format!("the bundle of {holder} is out of date: {objection}"))
            }
            None => write(cluster, holder).with_context(|| format!("the bundle of {holder}"))?,
        }
    }
    ensure!(stale.is_empty(), "{}", stale.join("\n"));
    Ok(())
}

/// A node that starts from its bundle must find the keepers where they are now.
pub fn refresh_existing(cluster: &Cluster) -> Result<()> {
    if folders::exists(&path(cluster, ""))? { refresh(cluster) } else { Ok(()) }
}

/// An old folder may be given the present site key in place of the one that its file names. A
/// keeper's bundle keeps that one too, under a name of its own.
fn keep_named_site_key(cluster: &Cluster, holder: &str) -> Result<()> {
    let is_keeper = cluster.keepers().any(|keeper| keeper.name == holder);
    let Some(named) = cluster.site_key_check.filter(|_| is_keeper) else { return Ok(()) };
    let first = site_key::first_path(cluster);
    let [in_bundle, kept] =
        [&first, &site_key::later_path(cluster, named)].map(|it| inside(cluster, holder, it));
    let files = site_key::KeyFiles::of(cluster).and(vec![in_bundle.clone()]);
    let check_of = |path: &Path| files.paths().find(|it| it.1 == path).map(|it| it.0);
    if check_of(&in_bundle) == Some(named)
        && check_of(&first).is_some_and(|it| it != named)
        && !folders::exists(&kept)?
    {
        fs::rename(&in_bundle, kept).with_context(|| in_bundle.display().to_string())?;
    }
    Ok(())
}

fn write(cluster: &Cluster, holder: &str) -> Result<()> {
    let folder = path(cluster, holder);
    folders::create(&folder, folders::PRIVATE)?;
    let role = cluster.node(holder).map(|node| node.role);
    // An auditor is told where the keepers are, and like an acceptor not what clients may do.
    let client = cluster.client(holder).filter(|client| client.may_audit());
    let file_of = role.or(client.map(|it| if it.admin { Role::Keeper } else { Role::Acceptor }));
    let (fits_role, copies) = (fits_role(cluster, holder)?, copies(cluster, holder));
    // It may have had another role, or more rights, when its bundle was last written.
    for file in managed_files(cluster, holder)? {
        if !fits_role || copies.iter().all(|(_, to)| *to != file) {
            fs::remove_file(file)?;
        }
    }
    if file_of.is_none() && folders::exists(&folder.join("cluster.toml"))? {
        fs::remove_file(folder.join("cluster.toml"))?;
    }
    if !fits_role {
        say(format!(
            "{holder} has a certificate for another role; run `blindlog cert issue {holder}`."
        ));
        return Ok(());
    }
    copies.iter().try_for_each(|(from, to)| copy(from, to))?;
    if role.is_none() {
        write_authorities_for_openssl(cluster, &folder.join("pki/ca-openssl.crt"))?;
    }

    if let Some(role) = file_of {
        put(&folder.join("cluster.toml"), &cluster.text_for(role), 0o644)?;
    }
    if role.is_some() {
        let unit = format!(include_str!("blindlog.service"), node = holder);
        put(&folder.join("blindlog.service"), &unit, 0o644)?;
    }
    Ok(())
}

/// Once a client has that file it is kept up to date, so that no retired authority stays in it.
fn write_authorities_for_openssl(cluster: &Cluster, file: &Path) -> Result<()> {
    match pki::authorities_for_openssl(cluster)? {
        Some(text) => put(file, &text, 0o644),
        None if folders::exists(file)? => {
            copy(&pki::certificate_path(cluster, pki::AUTHORITY), file)
        }
        None => Ok(()),
    }
}

/// What belongs in the bundle's `pki/`: from where, and to where.
fn copies(cluster: &Cluster, holder: &str) -> Vec<(PathBuf, PathBuf)> {
    let role = cluster.node(holder).map(|node| node.role);
    // Every client finds its files under the same names.
    let names = pki::files_of(cluster, if role.is_some() { holder } else { pki::CLIENT });
    let mut files = Vec::from_iter(pki::files_of(cluster, holder).into_iter().zip(names));
    if role == Some(Role::Keeper) {
        let keys = keepers_keys(cluster).into_iter().chain([disk_key::salvage_path(cluster)]);
        let keys = keys.filter(|path| folders::exists(path).unwrap_or(true));
        files.extend(keys.map(|path| (path.clone(), path)));
    }
    files.into_iter().map(|(from, name)| (from, inside(cluster, holder, &name))).collect()
}

fn inside(cluster: &Cluster, holder: &str, file: &Path) -> PathBuf {
    path(cluster, holder).join("pki").join(file.file_name().expect("it is a file"))
}

fn fits_role(cluster: &Cluster, holder: &str) -> Result<bool> {
    let role = cluster.node(holder).map(|node| node.role);
    Ok(pki::identity_of(cluster, holder)?.bearer.role() == role)
}

/// The files in the bundle's `pki/` that an update replaces or removes. A keeper may hold more keys
/// than this folder has.
fn managed_files(cluster: &Cluster, holder: &str) -> Result<Vec<PathBuf>> {
    let mut files = keys_and_certificates(&path(cluster, holder).join("pki"))?;
    let is_keeper = cluster.node(holder).is_some_and(|node| node.role == Role::Keeper);
    if is_keeper && fits_role(cluster, holder).unwrap_or(true) {
        let copies = copies(cluster, holder);
        files.retain(|file| copies.iter().any(|(_, to)| to == file));
    }
    Ok(files)
}

/// Names a key that an update would destroy, though this folder neither has it nor issued it.
fn objection(cluster: &Cluster, holder: &str) -> Result<Option<String>> {
    let read = |path: &Path| fs::read(path).with_context(|| path.display().to_string());
    let original = fs::read(pki::key_path(cluster, holder)).ok();
    for file in managed_files(cluster, holder)? {
        let bytes = read(&file)?;
        let text = String::from_utf8_lossy(&bytes);
        let is_secret =
            file.extension().is_some_and(|it| it == "key") || text.contains("PRIVATE KEY");
        let is_here = |path: &PathBuf| read(path).is_ok_and(|it| it == bytes);
        if is_secret
            && original.as_ref() != Some(&bytes)
            && !file.file_name().is_some_and(|name| is_here(&cluster.pki_dir().join(name)))
            && !pki::has_issued(cluster, holder, &text)?
        {
            return Ok(Some(format!(
                "{file:?} is a key that this folder does not have, and an update of the bundle \
                 would destroy it. Move it out of bundles/, or delete it, and run the command again"
            )));
        }
    }
    Ok(None)
}

fn keys_and_certificates(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::from_iter(folders::entries(folder)?.iter().map(|it| it.path()));
    paths.retain(|it| it.is_file() && it.extension().is_some_and(|it| it == "key" || it == "pem"));
    Ok(paths)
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
