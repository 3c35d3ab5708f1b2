//! Each data folder has a stamp: an empty file whose name says how all else in it is to be read.
//!
//! ```text
//! v11.acceptor.ssms.3-of-7.quorums-5-5.shards-1.public-key-3d40...7ebc.stamp
//! ```
//!
//! A node takes bytes that it cannot decode for damage, and replaces them. So it must learn that a
//! folder is merely not for it before it opens anything, and from something that rot cannot
//! change. Nothing else tells one format from the next, so a folder that holds data and has lost
//! its stamp is refused too.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use config::{Cluster, Role};
use net::stamp::{EXTENSION, FORMATS, name, raise, written_under};

/// Checks the folder, and stamps it if it holds no data yet or has a format from before `protocol`.
/// This must come before anything is written.
pub fn claim(folder: &Path, cluster: &Cluster, role: Role, protocol: u32) -> Result<()> {
    if check(folder, cluster, role)? {
        return raise(folder, cluster, role, protocol)
            .with_context(|| format!("cannot write to {}", folder.display()));
    }
    check_names(folder)?;
    let writers = roles_by_files(folder, cluster)?;
    if let Some(writer) = writers.iter().find(|&&it| it != role) {
        return check_role(folder, &writer.to_string(), role);
    }
    ensure!(
        writers.is_empty(),
        "{} holds data and has no stamp, so its format is unknown. Nothing was changed. Put its \
         stamp back, or move the folder away. Only if this release wrote it, for this cluster, is \
         the stamp an empty file called {}",
        folder.display(),
        name(written_under(protocol).0, cluster, role)
    );
    create(folder, cluster, role, protocol)
}

/// Stamps a folder in which this process has written all that there is.
pub fn create(folder: &Path, cluster: &Cluster, role: Role, protocol: u32) -> Result<()> {
    let stamp = || {
        folders::create(folder, folders::PRIVATE)?;
        File::create(folder.join(name(written_under(protocol).0, cluster, role)))?;
        folders::sync(folder)
    };
    stamp().with_context(|| format!("cannot write to {}", folder.display()))
}

/// Fails if the folder's stamp is not one that we read. Returns whether it has one, and changes nothing.
pub fn check(folder: &Path, cluster: &Cluster, role: Role) -> Result<bool> {
    let (shown, charter) = (folder.display(), cluster.charter());
    let files = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        files => files.with_context(|| format!("cannot read {shown}"))?,
    };
    let mut is_stamped = false;
    for file in files {
        let name = file?.file_name();
        let stamp = name.to_str().and_then(|name| name.strip_suffix(EXTENSION)?.split_once('.'));
        let Some((format, found)) = stamp else { continue };
        ensure!(
            FORMATS.contains(&format),
            "{shown} is in data format {format}, and this blindlog reads only {}. Nothing was \
             changed; run the release that wrote it",
            FORMATS.join(", ")
        );
        let (writer, found) = found.split_once('.').unwrap_or((found, ""));
        check_role(folder, writer, role)?;
        ensure!(
            found == charter,
            "{shown} was written as {found}, but {} now says {charter}. All of that is \
             fixed for a cluster's life. Nothing was changed; put the file \
             back as it was",
            cluster.path().display()
        );
        is_stamped = true;
    }
    Ok(is_stamped)
}

/// Fails if a segment or a file of values, at any depth, has the name of another format.
fn check_names(folder: &Path) -> Result<()> {
    let shown = folder.display();
    let files = match fs::read_dir(folder) {
        // Such as `lost+found`. A folder that the node needs is reported when it is opened.
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => {
            return Ok(());
        }
        files => files.with_context(|| format!("cannot read {shown}"))?,
    };
    for file in files {
        let file = file?;
        if file.file_type()?.is_dir() {
            check_names(&file.path())?;
        } else if let Some(name) = file.file_name().to_str()
            && let Err(error) = segments::check_name(name).and(values::check_name(name))
        {
            bail!("in {shown}, {error}. Nothing was changed; run the release that wrote it");
        }
    }
    Ok(())
}

fn check_role(folder: &Path, writer: &str, role: Role) -> Result<()> {
    ensure!(
        writer == role.to_string(),
        "{} was written in the role of {writer}, and not of {role}. Nothing was changed; move it \
         away, or put the right folder there",
        folder.display()
    );
    Ok(())
}

/// A keeper has a shard's log in a folder of its own, and an acceptor has its files beside each other.
fn roles_by_files(folder: &Path, cluster: &Cluster) -> Result<Vec<Role>> {
    let mut files = Vec::new();
    for shard in cluster.shards().iter().map(|shard| config::shard_folder(folder, shard.id)) {
        files.extend(folders::entries(&shard).with_context(|| format!("cannot read {shard:?}"))?);
    }
    let roles = files.iter().filter_map(|file| match file.path() {
        path if path.ends_with("log") => Some(Role::Keeper),
        path => acceptor::is_own_file(&path).then_some(Role::Acceptor),
    });
    Ok(roles.collect())
}
