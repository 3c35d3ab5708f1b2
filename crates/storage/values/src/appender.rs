//! An [`Appender`] adds values to the folder. A node has one for new slots, and one for old values
//! that it lacks. After any error it must be dropped, and the folder opened again.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use paxos::{Address, Slot};
use segments::{Companion, FileWriter, Log, Result, Salt};

use crate::Values;
use crate::file::ValueFile;
use crate::format::{self, Cell, Frame};
use crate::name::{End, Name};

/// An open file is closed early for dead values that take this part of a full one.
const WASTE_DIVISOR: u64 = 256;

pub struct Appender {
    values: Values,
    /// Made along with the first file, since many stores never have one.
    writer: Option<FileWriter>,
    output: Option<Output>,
}

/// The file that is being written.
struct Output {
    file: Arc<ValueFile>,
    name: String,
    cells: Vec<Cell>,
    /// How many of them readers can see.
    synced: usize,
    /// Where the next file begins. Files that reached past each other would slow every lookup.
    limit: Slot,
    /// How long it was when it was recycled.
    recycled_bytes: u64,
}

impl Values {
    pub fn appender(&self) -> Appender {
        Appender { values: self.clone(), writer: None, output: None }
    }
}

impl Output {
    /// A recycled file is closed just short of its old length. Growing it would add a write of
    /// metadata to every commit, and cutting it holds up the device.
    fn has_room(&self, writer: &FileWriter, file_bytes: u64) -> bool {
        let (offset, recycled_bytes) = (u64::from(writer.offset()), self.recycled_bytes);
        let is_filled = recycled_bytes >= file_bytes / 2
            && offset + format::table_bytes(self.cells.len())
                >= recycled_bytes - recycled_bytes / 100;
        offset < file_bytes && !is_filled
    }

    /// All its values have become durable.
    fn show(&mut self, writer: &FileWriter) {
        if self.synced < self.cells.len() {
            self.file.state.write().extend(&self.cells[self.synced..], writer.offset().into());
            self.synced = self.cells.len();
        }
    }
}

impl Appender {
    /// Adds one value: the concatenation of `pieces`.
    pub fn append(&mut self, address: Address, pieces: &[&[u8]]) -> Result<()> {
        self.append_all([(address, &pieces.concat()[..])])
    }

    /// It begins a new file whenever addresses fail to ascend.
    pub fn append_all<'a>(
        &mut self,
        values: impl IntoIterator<Item = (Address, &'a [u8])>,
    ) -> Result<()> {
        let frames = Vec::from_iter(values.into_iter().map(|(at, it)| Frame::new(at, it)));
        for run in frames.chunk_by(|a, b| a.address.slot == b.address.slot && a.address < b.address)
        {
            self.make_room(run[0].address)?;
            self.put(run)?;
        }
        Ok(())
    }

    /// For the value at `address`, and the later ones of its slot.
    fn make_room(&mut self, address: Address) -> Result<()> {
        let file_bytes = self.values.0.options.file_bytes;
        let fits =
            self.output.as_ref().zip(self.writer.as_ref()).is_some_and(|(output, writer)| {
                let last = output.cells.last().expect("a file begins with a value").address;
                let has_room = output.has_room(writer, file_bytes) && address.slot < output.limit;
                last < address && (last.slot == address.slot || has_room)
            });
        if !fits {
            self.close()?;
            // A file for old values is often closed soon, and would waste a recycled one.
            let is_newest = address.slot >= self.values.end();
            self.begin(address.slot, End::Open, if is_newest { file_bytes } else { 0 }, false)?;
            let file = self.output.as_ref().expect("just begun").file.clone();
            self.values.0.folder.disk.sync_names()?;
            self.values.0.add_open(file);
            self.writer.as_mut().expect("just begun").keep_checksum();
        }
        Ok(())
    }

    /// Makes all values durable, and then visible to readers.
    pub fn sync(&mut self) -> Result<()> {
        if let Some((output, writer)) = self.output.as_mut().zip(self.writer.as_mut()) {
            writer.sync()?;
            output.show(writer);
        }
        Ok(())
    }

    /// Makes all values durable, together with `entries` of `log`. See [`Log::commit`].
    pub fn commit<Piece: AsRef<[u8]>>(
        &mut self,
        log: &mut Log,
        entries: &[impl AsRef<[Piece]>],
    ) -> Result<()> {
        let Some((output, writer)) = self.output.as_mut().zip(self.writer.as_mut()) else {
            return log.commit(entries, None);
        };
        let full_bytes = self.values.0.options.file_bytes;
        let companion = Companion { name: &output.name, writer, full_bytes };
        log.commit(entries, Some(companion))?;
        let new_bytes = output.cells[output.synced..].iter().map(Cell::stored_bytes).sum();
        self.values.0.committed_bytes.fetch_add(new_bytes, Ordering::Relaxed);
        output.show(writer);
        Ok(())
    }

    /// Syncs and closes the open file, if there is one. It needs no space beyond the sync's.
    pub fn close(&mut self) -> Result<()> {
        if let Some(file) = self.finish()? {
            file.close_at(file.end(), &self.values.0.folder)?;
            self.values.0.update(&file);
        }
        Ok(())
    }

    /// For a disk that is low. Dead values are freed only from closed files, and no further value may
    /// come to fill this one.
    pub fn close_if_wasteful(&mut self) -> Result<()> {
        let worthwhile_bytes = self.values.0.options.file_bytes / WASTE_DIVISOR;
        let is_wasteful = self.output.as_ref().is_some_and(|output| {
            let state = output.file.state.read();
            state.dead_bytes > worthwhile_bytes.min(state.live_bytes)
        });
        if is_wasteful {
            self.close()?;
            self.values.0.has_new_garbage.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Returns how long the file is already.
    pub(crate) fn begin(
        &mut self,
        first: Slot,
        end: End,
        expected_bytes: u64,
        is_old: bool,
    ) -> Result<u64> {
        let shared = &self.values.0;
        let (serial, salt) = (shared.take_serial(), Salt::draw(&*shared.folder.disk)?);
        let name = Name { first, end, serial, salt, is_old };
        let text = name.to_string();
        let handle = shared.folder.disk.create(&text, expected_bytes)?;
        let (recycled_bytes, is_cached) = (handle.length()?, handle.is_cached());
        match &mut self.writer {
            Some(writer) => writer.switch_to(handle),
            None => self.writer = Some(FileWriter::new(&*shared.folder.disk, handle)?),
        }
        let file = ValueFile::new(name, shared.options.owner, 0);
        let limit = shared.next_start(first);
        let mut state = file.state.write();
        (state.recycled_bytes, state.is_cached) = (recycled_bytes, is_cached);
        drop(state);
        let (name, cells) = (text, Vec::new());
        self.output = Some(Output { file, name, cells, synced: 0, limit, recycled_bytes });
        Ok(recycled_bytes)
    }

    /// See [`FileWriter::limit_writes`]. It must have begun a file.
    pub(crate) fn limit_writes(&mut self, bytes: usize) {
        self.writer.as_mut().expect("it has begun").limit_writes(bytes);
    }

    /// Takes up to `step_bytes` off a recycled file that will be too long for `expected_bytes`.
    /// Freeing many blocks at once would hold up the device.
    pub(crate) fn cut_toward(&mut self, expected_bytes: u64, step_bytes: u64) -> Result<()> {
        let (output, writer) =
            self.output.as_mut().zip(self.writer.as_mut()).expect("it has begun");
        let length = output.recycled_bytes.saturating_sub(step_bytes);
        if length > expected_bytes.max(writer.offset().into()) {
            writer.file().shorten(length)?;
            output.recycled_bytes = length;
        }
        Ok(())
    }

    pub(crate) fn put(&mut self, frames: &[Frame]) -> Result<()> {
        let (output, writer) =
            self.output.as_mut().zip(self.writer.as_mut()).expect("it has begun");
        Ok(format::put_frames(frames, output.file.id, writer, &mut output.cells)?)
    }

    /// Syncs the file and adds its table. It keeps its name.
    pub(crate) fn finish(&mut self) -> Result<Option<Arc<ValueFile>>> {
        self.sync()?;
        let Some((Output { file, cells, .. }, writer)) =
            self.output.take().zip(self.writer.as_mut())
        else {
            return Ok(None);
        };
        let trailer = format::put_table(&cells, file.id, &*self.values.0.folder.disk, writer)?;
        let mut state = file.state.write();
        state.bytes = writer.file().length()?;
        state.use_table(trailer);
        drop(state);
        // A file that its writer still holds could not be recycled.
        writer.let_go();
        Ok(Some(file))
    }

    /// Deletes a partial file.
    pub(crate) fn abandon(&mut self) -> Result<()> {
        self.writer.iter_mut().for_each(FileWriter::let_go);
        self.output.take().map_or(Ok(()), |it| it.file.close_at(Slot(0), &self.values.0.folder))
    }
}
