//! A node's [`View`] as it stands now. It follows `cluster.toml`, which it never writes, and keeps
//! the directory and the [life](crate::lives) in the data folder.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use config::{Cluster, Role};
use membership::{Directory, Replacement, View};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::stamp::Stamp;
use crate::{Error, Result, lives};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The name of the directory's file, in a node's data folder.
pub const DIRECTORY_FILE: &str = "directory";

/// That of `cluster.toml`, or why it could not be read.
type Text = std::result::Result<String, String>;

#[derive(Clone)]
pub(crate) struct SharedView {
    publisher: Arc<Publisher>,
    receiver: watch::Receiver<Arc<View>>,
    /// Held while a life is taken, so that only one is ever noted.
    taking_life: Arc<Mutex<()>>,
    name: Arc<str>,
}

/// Shows no view whose protocol the folder's stamp does not cover.
struct Publisher {
    sender: watch::Sender<Arc<View>>,
    stamp: Stamp,
    /// What was heard while the stamp could not be written. [`poll`] tries again.
    withheld: Mutex<Option<Directory>>,
}

/// What the node called `name` knew when it last ran. A damaged directory counts as none.
/// A node that went on after a failed read would forget its life and the revocations, and write over them.
pub fn load_view(file: &Cluster, name: &str) -> Result<View> {
    let (role, path) = (role_of(file, name), directory_path(file, name));
    let bytes = folders::if_present(fs::read(&path)).map_err(|error| Error::file(&path, error))?;
    let view = View::new(file.clone()).of_role(role).with_life(lives::noted(file, name)?);
    let stored = bytes.and_then(|it| intact_directory(file, role, &it));
    Ok(stored.and_then(|it| view.merged(&it)).unwrap_or(view))
}

/// Reads a directory's file, unless it is damaged, or another cluster's, or the other role's.
pub fn intact_directory(cluster: &Cluster, role: Role, file: &[u8]) -> Option<Directory> {
    let (sum, body) = file.split_first_chunk()?;
    (*sum == checksum(cluster, role, body)).then(|| decode_directory(file))?
}

/// Reads a directory's file without regard to its checksum, for which the cluster's id is needed.
pub fn decode_directory(file: &[u8]) -> Option<Directory> {
    let (_sum, body) = file.split_first_chunk::<8>()?;
    wire::decode(Bytes::copy_from_slice(body)).ok()
}

impl SharedView {
    /// Watches from a thread that ends with the last clone and subscriber.
    pub fn follow(file: &Cluster, name: &str) -> crate::Result<Self> {
        let view = load_view(file, name)?;
        let stamp = Stamp::new(&view, name, role_of(file, name));
        let (sender, receiver) = watch::channel(Arc::new(view));
        let publisher = Arc::new(Publisher { sender, stamp, withheld: Mutex::default() });
        let (polled, own_name) = (publisher.clone(), name.to_owned());
        resources::threads::spawn("view", move || poll(&polled, &own_name))?;
        Ok(Self { publisher, receiver, taking_life: Arc::default(), name: name.into() })
    }

    pub fn now(&self) -> Arc<View> {
        self.receiver.borrow().clone()
    }

    pub fn subscribe(&self) -> watch::Receiver<Arc<View>> {
        self.publisher.sender.subscribe()
    }

    /// May wait for the disk, if this is the first that the node hears of a life or an upgrade.
    pub fn learn(&self, heard: &Directory) {
        // Only a keeper hears of it here first, and its store names it too. `poll` tries again.
        _ = heard.life().map(|life| self.note_if_first(life));
        self.publisher.learn(heard);
    }

    /// See [`Stamp::cover`].
    pub fn stamp_for(&self, protocol: u32) -> Result<()> {
        self.publisher.stamp.cover(protocol)
    }

    /// Returns once this node belongs to `life`, also after a crash. Fails if it has another.
    pub async fn take_life(&self, life: u64) -> Result<()> {
        if self.now().life().is_none() {
            let own = self.clone();
            let noting = tokio::task::spawn_blocking(move || own.note_if_first(life));
            noting.await.map_err(|_| Error::Closed)??;
        }
        lives::check(&self.now(), Some(life))
    }

    fn note_if_first(&self, life: u64) -> Result<()> {
        let _taking = self.taking_life.lock();
        let view = self.now();
        if view.life().is_none() {
            lives::note(view.file(), &self.name, life)?;
            self.publisher.sender.send_modify(|view| *view = view.with_life(Some(life)).into());
        }
        Ok(())
    }

    /// See [`View::with_caller`].
    pub fn note_caller(&self, name: &str, generation: u32) {
        self.publisher.sender.send_if_modified(|view| {
            view.with_caller(name, generation).map(|new| *view = new.into()).is_some()
        });
    }

    /// See [`crate::cancellations`].
    pub fn note_cancelled(&self, replacement: Replacement) {
        self.publisher.sender.send_modify(|view| *view = view.with_cancelled(replacement).into());
    }

    /// Returns once the view fails `check`.
    pub async fn until_broken(&self, check: impl Fn(&View) -> Result<()>) -> Error {
        let mut receiver = self.subscribe();
        loop {
            if let Err(error) = check(&receiver.borrow_and_update()) {
                return error;
            }
            receiver.changed().await.expect("we hold a sender");
        }
    }
}

impl Publisher {
    fn learn(&self, heard: &Directory) {
        let withheld = &mut *self.withheld.lock();
        let view = self.sender.borrow().clone();
        let view = withheld.as_ref().and_then(|it| view.merged(it)).map_or(view, Arc::new);
        let view = view.merged(heard).map_or(view, Arc::new);
        if let Err(error) = self.stamp.cover(view.protocol()) {
            if withheld.replace(view.directory().clone()).is_none() {
                tracing::warn!("the upgrade waits until the data folder can be stamped: {error}");
            }
            return;
        }
        for heard in withheld.take().iter().chain([heard]) {
            self.sender.send_if_modified(|view| {
                view.merged(heard).map(|new| *view = new.into()).is_some()
            });
        }
    }
}

fn poll(publisher: &Publisher, name: &str) {
    let Publisher { sender, withheld, .. } = publisher;
    let first = sender.borrow().clone();
    let directory_path = directory_path(first.file(), name);
    let (mut seen, mut saved, mut has_complained) = (None, first.directory().clone(), false);
    let mut is_life_noted = matches!(lives::noted(first.file(), name), Ok(Some(_)));
    while !sender.is_closed() {
        let text = fs::read_to_string(first.file().path()).map_err(|error| error.to_string());
        if seen.as_ref() != Some(&text) && reload(publisher, first.file(), &text).is_ok() {
            seen = Some(text);
        }
        let unshown = withheld.lock().clone();
        unshown.inspect(|it| publisher.learn(it));
        let directory = sender.borrow().directory().clone();
        // Each of the two files restores the other.
        if !is_life_noted && let Some(life) = directory.life() {
            is_life_noted = lives::note(first.file(), name, life).is_ok();
        }
        if !directory.since(&saved).is_empty() {
            match save(first.file(), name, directory.clone()) {
                Ok(()) => (saved, has_complained) = (directory, false),
                Err(_) if std::mem::replace(&mut has_complained, true) => {}
                Err(error) => tracing::warn!("cannot write {}: {error}", directory_path.display()),
            }
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn reload(publisher: &Publisher, first: &Cluster, text: &Text) -> Result<()> {
    let unread = |error| format!("cannot read {}: {error}", first.path().display());
    let parse = |text: &String| Cluster::parse(text, first.path()).map_err(|it| it.to_string());
    match text.as_ref().map_err(unread).and_then(parse) {
        Ok(file) if (file.id, file.charter()) == (first.id, first.charter()) => {
            // The file's protocol counts until the node has heard of a committed one.
            let protocol = publisher.sender.borrow().with_file(file.clone()).protocol();
            publisher.stamp.cover(protocol)?;
            publisher.sender.send_modify(|view| *view = view.with_file(file).into());
        }
        Ok(_) => tracing::warn!("ignoring {}: it is of another cluster", first.path().display()),
        Err(error) => tracing::warn!("keeping the file as it was: {error}"),
    }
    Ok(())
}

fn role_of(cluster: &Cluster, name: &str) -> Role {
    cluster.node(name).map_or(Role::Acceptor, |node| node.role)
}

fn directory_path(cluster: &Cluster, name: &str) -> PathBuf {
    cluster.data_dir(name).join(DIRECTORY_FILE)
}

/// Covers the cluster's id and the node's role, so that another cluster's directory counts as
/// damaged. So does an acceptor's at a keeper, which would take it to mean that no client has rights.
fn checksum(cluster: &Cluster, role: Role, body: &[u8]) -> [u8; 8] {
    let is_keeper = role == Role::Keeper;
    xxhash_rust::xxh3::xxh3_64_with_seed(body, cluster.id.0 ^ u64::from(is_keeper)).to_le_bytes()
}

fn save(cluster: &Cluster, name: &str, directory: Directory) -> io::Result<()> {
    let path = directory_path(cluster, name);
    let (body, unfinished) = (wire::encode(directory).concat(), path.with_extension("new"));
    folders::create(path.parent().expect("it is in the data folder"), folders::PRIVATE)?;
    // A keeper's holds the clients' prefixes.
    let mut file =
        OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&unfinished)?;
    file.write_all(&[&checksum(cluster, role_of(cluster, name), &body), &body[..]].concat())?;
    file.sync_all()?;
    fs::rename(unfinished, path)
}
