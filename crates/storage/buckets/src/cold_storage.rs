//! [`ColdStorage`] makes one folder of values follow its node's setting, a step at a time.
//!
//! | the folder is bound to | the setting names | what it does |
//! |---|---|---|
//! | Nothing | A place | Binds it, once that place has worked |
//! | A place | The same | Moves old files there |
//! | A place | Another, or none | Brings all files back, empties the place, and unbinds it |

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use config::Place;
use paxos::Slot;
use segments::{Disk, Error, Result};
use values::Values;
use values::cold::{Bucket, Fault, FolderId, Mover, Status};

use crate::{Binding, ObjectBucket, Owner};

/// How long to rest after a step that had nothing to do: with cold storage, and without.
pub const PAUSE: Duration = Duration::from_millis(50);
pub const OFF_PAUSE: Duration = Duration::from_secs(1);

/// Also the pause after a fault.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// A listing takes a request for each thousand objects.
const CHECK_INTERVAL: Duration = Duration::from_mins(10);

/// What the node wants, and how it stands.
pub struct Orders {
    pub place: Option<Place>,
    pub hot_bytes: u64,
    /// Later slots may yet be needed to elect a leader, so they stay on the disk.
    pub committed: Slot,
    /// How much may be brought back to the disk.
    pub room_bytes: u64,
    pub generation: u32,
    /// Whether it lacks no value, and no earlier folder of this node has a vote any more.
    pub is_whole: bool,
}

pub struct ColdStorage {
    values: Values,
    disk: Arc<dyn Disk>,
    owner: Owner,
    /// What the folder had at the start, until it is taken up.
    found: Option<Binding>,
    session: Option<Session>,
    status: Status,
}

/// The work with one place.
struct Session {
    place: Place,
    folder: FolderId,
    bucket: Arc<ObjectBucket>,
    mover: Mover,
    is_bound: bool,
    probe_at: Instant,
    check_at: Instant,
    retry_at: Instant,
    /// Whether the last check has deleted what no stub names.
    is_swept: bool,
}

impl ColdStorage {
    pub fn new(values: Values, disk: Arc<dyn Disk>, owner: Owner) -> Result<Self> {
        let found = Binding::find(&*disk)?;
        Ok(Self { values, disk, owner, found, session: None, status: Status::default() })
    }

    /// None for a folder that has nothing to do with cold storage.
    pub fn status(&self) -> Option<Status> {
        (self.session.is_some() || self.status.fault.is_some()).then(|| self.status.clone())
    }

    /// Does one thing, and returns whether there is more to do at once. The first checks the list of
    /// files against the bucket. `lost` is told the slots whose objects have gone. It fails only if
    /// the disk has, and the node must then stop.
    pub fn step(
        &mut self,
        orders: &Orders,
        now: Instant,
        lost: impl FnMut(Range<Slot>),
    ) -> Result<bool> {
        if self.session.is_none() {
            self.session = self.begin(orders, now)?;
        }
        let Some(session) = &mut self.session else { return Ok(false) };
        let is_leaving = orders.place.as_ref() != Some(&session.place);
        let mut has_more = false;
        if now >= session.retry_at {
            let began = Instant::now();
            let checked = session.check(&self.values, &*self.disk, orders, now, lost);
            let fault = match checked.and_then(|moves| Ok(!moves || session.work(orders)?)) {
                Ok(has_worked) => {
                    has_more = has_worked;
                    None
                }
                Err(Fault::Disk(error)) if !matches!(error, Error::Full) => return Err(error),
                Err(fault) => {
                    session.retry_at = now + began.elapsed() + PROBE_INTERVAL;
                    Some(fault.to_string())
                }
            };
            // Only the wording of a lasting fault changes.
            match (&self.status.fault, &fault) {
                (None, Some(fault)) => {
                    tracing::warn!("cold storage in {} fails: {fault}", session.place)
                }
                (Some(_), None) => tracing::info!("cold storage in {} works again", session.place),
                _ => {}
            }
            self.status.fault = fault;
        }
        self.status = Status {
            cold_bytes: session.mover.stored_bytes(),
            hot_bytes: self.values.local_bytes(),
            hot_bytes_max: orders.hot_bytes,
            is_away: self.values.is_bucket_away(),
            is_leaving,
            fault: self.status.fault.take(),
        };
        if is_leaving && !self.values.has_cold_files() {
            self.leave()?;
        }
        Ok(has_more)
    }

    fn begin(&mut self, orders: &Orders, now: Instant) -> Result<Option<Session>> {
        let bound = self.found.as_ref().and_then(|it| it.place.clone());
        let Some(place) = bound.clone().or_else(|| orders.place.clone()) else {
            if self.status.fault.is_none() && self.values.has_cold_files() {
                let fault =
                    "its folder no longer says where its cold files lie; set `cold_storage`";
                tracing::error!("{fault}");
                self.status =
                    Status { is_away: true, fault: Some(fault.into()), ..Status::default() };
            }
            return Ok(None);
        };
        let folder = match self.found.take() {
            Some(found) => found.folder,
            None => FolderId { generation: orders.generation, random: self.disk.random()? },
        };
        let bucket = Arc::new(ObjectBucket::new(place.clone(), &self.owner));
        let mover = self.values.mover(bucket.clone(), folder);
        let (probe_at, check_at, retry_at, is_bound) = (now, now, now, bound.is_some());
        let is_swept = false;
        Ok(Some(Session {
            place,
            folder,
            bucket,
            mover,
            is_bound,
            probe_at,
            check_at,
            retry_at,
            is_swept,
        }))
    }

    /// A place that is away holds nothing that is needed by now, and must not keep the node from the next.
    fn leave(&mut self) -> Result<()> {
        let Session { place, folder, mover, is_bound, .. } =
            self.session.as_mut().expect("it has one");
        let is_emptied =
            self.status.fault.is_none() && mover.stored_bytes() == 0 && mover.leave().is_ok();
        if !is_emptied && !self.status.is_away {
            return Ok(());
        } else if !is_emptied && *is_bound {
            tracing::warn!("{place} is away and no longer used; delete the node's objects there");
        }
        // A stub that a crash brought back would name an object that nobody can find.
        self.disk.sync_names()?;
        Binding::remove(&*self.disk, *folder)?;
        self.values.forget_bucket();
        (self.session, self.status) = (None, Status::default());
        Ok(())
    }
}

/// For a folder that is about to be erased, and that nothing works on: deletes its objects, and those
/// of the node's earlier folders.
pub fn delete_objects(disk: &dyn Disk, owner: &Owner) -> io::Result<()> {
    let Some(Binding { folder: own, place: Some(place) }) = Binding::find(disk)? else {
        return Ok(());
    };
    let (bucket, is_due) =
        (ObjectBucket::new(place, owner), |it: FolderId| it.generation <= own.generation);
    for (key, _) in bucket.list("")? {
        if key.split_once('/').and_then(|(id, _)| FolderId::parse(id)).is_some_and(is_due) {
            bucket.delete(&key)?;
        }
    }
    bucket.delete_half_written(is_due)
}

impl Session {
    /// Returns false after the first check, so that a start waits for nothing more.
    fn check(
        &mut self,
        values: &Values,
        disk: &dyn Disk,
        orders: &Orders,
        now: Instant,
        lost: impl FnMut(Range<Slot>),
    ) -> Result<bool, Fault> {
        let was_away = values.is_bucket_away();
        let must_sweep = orders.is_whole && (!self.is_swept || self.mover.is_check_requested());
        let mut is_due = was_away || now >= self.check_at || must_sweep;
        if !is_due && now >= self.probe_at {
            self.probe_at = now + PROBE_INTERVAL;
            is_due = !self.mover.probe()?;
        }
        if is_due {
            // With cold files, a folder that is missing has only not been mounted.
            if let Place::Folder(root) = &self.place
                && !self.is_bound
                && !values.has_cold_files()
            {
                folders::create(root, folders::PRIVATE).map_err(Fault::Bucket)?;
            }
            self.check_at = now;
            let sweeps_up_to = orders.is_whole.then_some(orders.generation);
            self.mover.check(sweeps_up_to, lost)?;
            let is_idle = |it: FolderId| it == self.folder || Some(it.generation) <= sweeps_up_to;
            self.bucket.delete_half_written(is_idle).map_err(Fault::Bucket)?;
            (self.check_at, self.is_swept) = (now + CHECK_INTERVAL, orders.is_whole);
        }
        if !self.is_bound {
            Binding::save(disk, self.folder, &self.place).map_err(Error::from)?;
            self.is_bound = true;
        }
        Ok(!was_away)
    }

    fn work(&mut self, orders: &Orders) -> Result<bool, Fault> {
        // A bucket that refuses deletes still takes files, and the other way round.
        let swept = self.mover.sweep();
        if let Err(Fault::Disk(_)) = swept {
            return swept.map(|()| false);
        }
        let has_moved = match orders.place.as_ref() == Some(&self.place) {
            true => self.mover.offload(orders.committed, orders.hot_bytes)?,
            false => self.mover.recall(orders.room_bytes)?,
        };
        if has_moved { Ok(true) } else { swept.map(|()| false) }
    }
}
