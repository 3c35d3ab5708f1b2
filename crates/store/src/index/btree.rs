//! The index as a copy-on-write B-tree, to measure against the merge trees.

use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use paxos::Slot;
use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition};

use super::{Changes, Checkpoint, Index, Mark, tables::encode_row};
use crate::merge::{KeyRange, Layer};
use crate::row::Body;
use crate::{Error, Result, Row};

const ROWS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");
const MARK: TableDefinition<(), &[u8]> = TableDefinition::new("mark");

pub struct BTreeIndex {
    database: Arc<Database>,
    latest: Arc<Mutex<Result<Arc<Saved>>>>,
    saver: Arc<Mutex<Option<std::thread::JoinHandle<()>>>>,
}

struct Saved {
    rows: ReadOnlyTable<&'static [u8], &'static [u8]>,
    mark: Mark,
}

impl BTreeIndex {
    pub fn new(path: &Path, cache_bytes: u64) -> Result<Self> {
        let database = Database::builder().set_cache_size(cache_bytes as usize).create(path);
        let database = Arc::new(database.map_err(Error::damaged)?);
        Ok(Self {
            database,
            latest: Arc::new(Mutex::new(Err(Error::Replaced))),
            saver: Arc::default(),
        })
    }

    fn write(&self, changes: &Changes, mark: &Mark) -> Result<(), redb::Error> {
        let start = Instant::now();
        let transaction = self.database.begin_write()?;
        let mut rows = transaction.open_table(ROWS)?;
        for (key, row) in changes {
            match row {
                Some(row) => rows.insert(&**key, &*encode_row(row))?,
                None => rows.remove(&**key)?,
            };
        }
        drop(rows);
        transaction.open_table(MARK)?.insert((), &*postcard::to_stdvec(mark).unwrap())?;
        transaction.commit()?;
        eprintln!("saved {} rows in {:?}", changes.len(), start.elapsed());
        self.read()
    }

    fn read(&self) -> Result<(), redb::Error> {
        let transaction = self.database.begin_read()?;
        let marks = transaction.open_table(MARK)?;
        let mark = marks.get(())?.unwrap();
        let mark = postcard::from_bytes(mark.value()).unwrap();
        *self.latest.lock() = Ok(Arc::new(Saved { rows: transaction.open_table(ROWS)?, mark }));
        Ok(())
    }
}

impl Index for BTreeIndex {
    fn load(&self) -> Result<Option<Arc<dyn Checkpoint>>> {
        Ok(self.read().ok().and_then(|()| self.latest().ok()))
    }

    fn erase(&self) -> Result<()> {
        Ok(())
    }

    fn create(&self, mark: Mark) -> Result<Arc<dyn Checkpoint>> {
        self.write(&Changes::new(), &mark).map_err(Error::damaged)?;
        self.latest()
    }

    fn save(&self, changes: Changes, mark: Mark) {
        let index = Self {
            saver: Arc::default(),
            database: self.database.clone(),
            latest: self.latest.clone(),
        };
        *self.saver.lock() =
            Some(std::thread::spawn(move || index.write(&changes, &mark).unwrap()));
    }

    fn latest(&self) -> Result<Arc<dyn Checkpoint>> {
        self.latest.lock().clone().map(|saved| saved as _)
    }
}

impl Drop for BTreeIndex {
    fn drop(&mut self) {
        self.saver.lock().take().map(|saver| saver.join());
    }
}

impl Checkpoint for Saved {
    fn mark(&self) -> &Mark {
        &self.mark
    }

    /// Not true: freed pages keep their bytes.
    fn forgotten_below(&self) -> Slot {
        self.mark.chain.end()
    }

    fn get(&self, key: &[u8]) -> Result<Option<Row>> {
        Ok(self.rows.get(key).map_err(Error::damaged)?.map(|value| decode(value.value())))
    }

    fn layers(&self, range: KeyRange<'_>) -> Vec<Layer<'_>> {
        let range: (Bound<&[u8]>, Bound<&[u8]>) = range;
        vec![Box::new(self.rows.range(range).unwrap().map(|found| {
            let (key, value) = found.map_err(Error::damaged)?;
            Ok((key.value().into(), Some(decode(value.value()))))
        }))]
    }
}

fn decode(value: &[u8]) -> Row {
    let (place, head) = postcard::take_from_bytes(value).unwrap();
    Row { head: head.into(), body: Body::Logged(place) }
}
