//! The disk key lies outside a keeper's data folder, and opens the keyring inside it.
//!
//! ```text
//! disk-keys/NAME.key        the disk key, unless another Source gives it
//! data/NAME/ID.keyring      the keys of the files, newest first, encrypted under the disk key with this id
//! ```
//!
//! The id is in the name, where rot cannot change it. So a wrong key, which stops the start, is told
//! from a damaged keyring, which costs a refill like any other damage. A missing one stops the start
//! too: it was most likely left out of a copy, and can be put back. So does one that cannot be read.

mod source;

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use config::Cluster;
use store::Keyring;
use zeroize::Zeroizing;

pub use self::source::Source;
use crate::shard::await_space;

/// Opens the name of a file that is being written.
const UNFINISHED: &str = ".tmp";
const EXTENSION: &str = "keyring";

type Key = [u8; 32];

/// Newest first.
type Keys = Zeroizing<Vec<Key>>;

/// A data folder whose keyring no other process is changing.
struct Folder<'a> {
    path: &'a Path,
    _lock: File,
}

/// Opens the folder's keyring, or makes it. If a former key opens it, it moves to the present one.
pub fn unlock(cluster: &Cluster, keeper: &str, source: &Source) -> Result<Keyring> {
    let salvage_key = Source::OwnFile(salvage_path(cluster)).read()?;
    Ok(Folder::lock(&cluster.data_dir(keeper))?.open(source, &salvage_key)?.0)
}

/// For a folder that `recover` writes. Its key travels in the bundle, and the keeper then takes its own.
pub fn unlock_salvage(cluster: &Cluster, keeper: &str) -> Result<Keyring> {
    unlock(cluster, keeper, &Source::OwnFile(salvage_path(cluster)))
}

pub fn salvage_path(cluster: &Cluster) -> PathBuf {
    cluster.pki_dir().join("salvage.key")
}

/// Gives a file a new key. A command must give one already, before the former. The keeper may be
/// running, and each step leaves a key that opens the folder.
pub fn rotate(cluster: &Cluster, keeper: &str, source: &Source) -> Result<()> {
    let path = cluster.data_dir(keeper);
    let folder = path.is_dir().then(|| Folder::lock(&path)).transpose()?;
    let Some(folder) = folder.filter(|it| it.keyrings().is_ok_and(|all| !all.is_empty())) else {
        bail!("{} has no keyring. Run this where {keeper} runs", path.display());
    };
    for key in source.read()?.iter() {
        let keyring = folder.keyring_under(key);
        ensure!(
            !folders::exists(&keyring)? || !read_keyring(&keyring, key)?.is_empty(),
            "{} is damaged. Nothing was changed. Restart {keeper}, which then refills its folder",
            keyring.display()
        );
    }
    let (_, has_moved) = folder.open(source, &[])?;
    let Some(file) = source.path() else {
        ensure!(has_moved, "{source} must give the new key, and the present one on a second line");
        return Ok(());
    };
    let (file, keys) = (file.canonicalize()?, Keys::new(vec![rand::random(), source.read()?[0]]));
    folder.write_keys(&file, &keys)?;
    folder.open(source, &[])?;
    folder.write_keys(&file, &keys[..1])
}

impl<'a> Folder<'a> {
    fn lock(path: &'a Path) -> Result<Self> {
        let lock = || {
            folders::create(path, folders::PRIVATE)?;
            File::open(path).and_then(|folder| folder.lock().map(|()| folder))
        };
        Ok(Self { path, _lock: lock().with_context(|| format!("cannot open {}", path.display()))? })
    }

    /// Also returns whether it wrote a keyring.
    fn open(&self, source: &Source, former: &[Key]) -> Result<(Keyring, bool)> {
        let (shown, mut given) = (self.path.display(), source.read()?);
        let real = |path: &Path| path.canonicalize().ok();
        let places = source.path().and_then(|it| real(it)).zip(real(self.path));
        ensure!(
            places.is_none_or(|(key, folder)| !key.starts_with(folder)),
            "{source} lies in {shown}, and so protects nothing. Move it out"
        );
        // There are several only after a crash, or if one folder was copied over another.
        let (all, mut opened, mut keys) = (self.keyrings()?, Vec::new(), Keys::default());
        ensure!(
            !all.is_empty() || !self.has_encrypted_store()?,
            "{shown} is encrypted, and its *.{EXTENSION} file is missing. Nothing was changed. Put \
             that back or, if it is lost for good, empty the folder: it is then refilled from the \
             other nodes"
        );
        for disk_key in given.iter().chain(former) {
            let path = self.keyring_under(disk_key);
            if all.contains(&path) && !opened.contains(&path) {
                let mut more = read_keyring(&path, disk_key)?;
                more.retain(|key| !keys.contains(key));
                keys.extend_from_slice(&more);
                opened.push(path);
            }
        }
        ensure!(
            all.is_empty() || !opened.is_empty(),
            "{shown} is encrypted, and {source} {}. Nothing was changed. Give it the right key or, if \
             that is lost for good, empty the folder: it is then refilled from the other nodes",
            if given.is_empty() { "is missing" } else { "gives another key" }
        );
        if let Some(file) = source.path().filter(|_| given.is_empty()) {
            given.push(rand::random());
            self.write_keys(file, &given)?;
            tracing::info!(
                "made {source}. It guards against theft only on another disk than {shown}"
            );
        }
        let present = self.keyring_under(&given[0]);
        let is_new = keys.is_empty() || opened != [present.clone()];
        if is_new {
            // Whoever has a former disk key may have read the others.
            keys.insert(0, rand::random());
            let cipher = Keyring::new([&given[0]]).draw_from_system()?;
            self.write(&present, &cipher.encrypt_whole(keys.as_flattened()))?;
            // A write that was interrupted may have left a keyring under a former key.
            let is_former = |it: &PathBuf| {
                opened.contains(it) && *it != present
                    || it.file_name().is_some_and(|it| it.to_string_lossy().starts_with(UNFINISHED))
            };
            (self
                .paths()?
                .into_iter()
                .filter(|it| is_former(it) && !it.is_dir())
                .try_for_each(fs::remove_file))
            .and_then(|()| folders::sync(self.path))
            .with_context(|| format!("cannot write to {shown}"))?;
        }
        Ok((Keyring::new(&*keys), is_new))
    }

    fn paths(&self) -> Result<Vec<PathBuf>> {
        let list = || -> io::Result<Vec<_>> {
            fs::read_dir(self.path)?.map(|it| Ok(it?.path())).collect()
        };
        list().with_context(|| format!("cannot read {}", self.path.display()))
    }

    fn has_encrypted_store(&self) -> Result<bool> {
        for path in self.paths()? {
            match store::Folder::is_encrypted(&path) {
                Ok(false) => {}
                // Such as `lost+found`. A store that the keeper may not read is reported when it is opened.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
                found => return found.with_context(|| format!("cannot read {}", path.display())),
            }
        }
        Ok(false)
    }

    fn keyrings(&self) -> Result<Vec<PathBuf>> {
        let mut paths = self.paths()?;
        paths.retain(|path| path.extension().is_some_and(|it| it == EXTENSION));
        Ok(paths)
    }

    fn keyring_under(&self, disk_key: &Key) -> PathBuf {
        self.path.join(format!("{:08x}.{EXTENSION}", Keyring::new([disk_key]).id()))
    }

    fn write_keys(&self, path: &Path, keys: &[Key]) -> Result<()> {
        let lines = keys.iter().map(|key| hex::encode(key) + "\n");
        self.write(path, Zeroizing::new(String::from_iter(lines)).as_bytes())
    }

    /// Durably and in one step. The file is the data folder's owner's alone, even if root writes it.
    fn write(&self, path: &Path, bytes: &[u8]) -> Result<()> {
        let write = || {
            let path = std::path::absolute(path)?;
            let (parent, owner) = (path.parent().unwrap_or(&path), self.path.metadata()?.uid());
            folders::create(parent, folders::PRIVATE)?;
            // An interrupted write may have left a key that is about to become a former one.
            let prefix =
                format!("{UNFINISHED}-{}-", path.file_name().unwrap_or_default().display());
            let is_left = |it: &fs::DirEntry| it.file_name().to_string_lossy().starts_with(&prefix);
            let mut left = folders::entries(parent)?.into_iter().filter(is_left);
            left.try_for_each(|it| fs::remove_file(it.path()))?;
            let mut file = tempfile::NamedTempFile::with_prefix_in(&prefix, parent)?;
            // Only root may give a file away, and anyone else is the keeper's own user.
            _ = fchown(&file, Some(owner), None);
            file.as_file_mut().write_all(bytes)?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            folders::sync(parent)
        };
        // A keeper that is upgraded on a full disk must still come to serve reads.
        let account = store::Account::with_ballast(self.path, 0);
        await_space(|| Ok(account.ballast().spend_on(write)?))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Empty if it is damaged.
fn read_keyring(path: &Path, disk_key: &Key) -> Result<Keys> {
    let stored = store::retry_read(|| fs::read(path)).with_context(|| {
        format!(
            "cannot read {}. Nothing was changed. If it is lost for good, empty the folder: it is \
             then refilled from the other nodes",
            path.display()
        )
    })?;
    let keys = Zeroizing::new(Keyring::new([disk_key]).decrypt_whole(&stored).unwrap_or_default());
    if keys.is_empty() {
        tracing::warn!("{} is damaged, so its files will be refilled", path.display());
    }
    Ok(keys.as_chunks().0.to_vec().into())
}
