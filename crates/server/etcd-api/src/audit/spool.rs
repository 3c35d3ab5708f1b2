//! The [`Spool`] keeps the events that are not in the log yet in a file, and an answer waits until its
//! event is there. So they outlive the process. The file is not synced, since no read should wait for a disk.
//!
//! ```text
//! data/NAME/calls.unstored    blocks of [`Note`]s, encrypted. It is gone while the log has all.
//! data/NAME/calls.unbroken    only between runs, after one that lost none: since when none has
//! ```

use std::cell::RefCell;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Once, Weak};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Context;
use keeper_server::Host;
use parking_lot::Mutex;
use segments::{Cipher, Keyring};
use store::Account;
use tokio::sync::{SetOnce, watch};
use tokio::time::timeout;
use trail::{Book, Note, Notes, Page, Recorder, Sheet, Unstored, Who};

const UNSTORED: &str = "calls.unstored";
const UNFINISHED: &str = "calls.unfinished";
const UNBROKEN: &str = "calls.unbroken";

/// How long an answer waits for the file,
const PATIENCE: Duration = Duration::from_millis(250);
/// unless the last write took over this long.
const SLOW_WRITE: Duration = Duration::from_millis(20);
/// How long an answer waits that is refused otherwise.
const KEEPING_PATIENCE: Duration = Duration::from_secs(2);
/// The file is written anew once it is so many times as large as what it must keep,
const GROWTH_MAX: usize = 3;
/// and this much more.
const SLACK_BYTES: usize = 64 << 10;
/// The events may take this part of `reserve_bytes`, so the files take an eighth at most.
const RESERVE_DIVISOR: usize = 32;
/// Some 300,000 reads.
const EVENT_BYTES_MAX: usize = 16 << 20;

/// Each with its id.
pub type Pages = Vec<(u128, Vec<Sheet>)>;

#[derive(Clone, Default)]
pub struct Spool {
    /// The number of the last note that has been dealt with.
    written: watch::Sender<u64>,
    /// The number of the first note that the disk has refused, or 0 while the file is up to date.
    refused_from: Arc<AtomicU64>,
    is_slow: Arc<AtomicBool>,
    /// What the events in the file may take.
    bytes_max: Arc<AtomicUsize>,
    /// The file has overflowed, and lacks the sheets up to this number.
    dropped_through: Arc<AtomicU64>,
}

/// One thread's calls that wait together.
struct Round {
    spool: Spool,
    /// `None` once the wait has begun, and no more calls may join.
    last_note: Mutex<Option<u64>>,
    has_ended: SetOnce<()>,
}

thread_local! {
    /// The latest.
    static ROUND: RefCell<Weak<Round>> = const { RefCell::new(Weak::new()) };
}

pub struct Writer {
    folder: PathBuf,
    keyring: Keyring,
    account: Account,
    bytes_max: usize,
    pub unstored: Unstored,
    file: Option<Appender>,
    /// Whether the disk has refused the file. It is tried again once a page has been stored.
    has_failed: bool,
    /// Whether it has overflowed since that was last asked.
    has_dropped: bool,
    /// The file has no sheet with a higher number.
    newest_in_file: u64,
    /// In seconds since 1970.
    unbroken_since: u64,
}

struct Appender {
    file: File,
    cipher: Cipher,
    next: (u64, u32),
    bytes: usize,
}

impl Spool {
    pub fn start(&self, mut writer: Writer, host: Host) -> io::Result<()> {
        meters::AUDIT_UNBROKEN_SINCE.set(writer.unbroken_since as i64);
        host.recorder().notes().begin(&writer.unstored, writer.bytes_max);
        self.bytes_max.store(writer.bytes_max, Relaxed);
        let spool = self.clone();
        let run = move || while spool.pass_on(host.recorder().notes(), &mut writer) {};
        resources::threads::spawn("audit-spool", run).map(drop)
    }

    /// Like [`Self::await_note`]. The calls of one turn share a timer, and a wake from the file's thread.
    pub async fn await_with_turn(&self, number: u64) {
        if self.must_await(number) {
            self.join_round(number).has_ended.wait().await;
        }
    }

    /// Whether answers on this thread wait for the file.
    pub fn is_awaited_here() -> bool {
        ROUND.with_borrow(Weak::upgrade).is_some_and(|it| !it.has_ended.initialized())
    }

    fn must_await(&self, number: u64) -> bool {
        *self.written.borrow() < number && !self.is_slow.load(Relaxed)
    }

    fn join_round(&self, number: u64) -> Arc<Round> {
        let extend = |round: &Arc<Round>| {
            let mut last = round.last_note.lock();
            round.spool.written.same_channel(&self.written)
                && last.as_mut().map(|it| *it = number.max(*it)).is_some()
        };
        ROUND.with_borrow(Weak::upgrade).filter(extend).unwrap_or_else(|| {
            let (spool, last_note) = (self.clone(), Mutex::new(Some(number)));
            let round = Arc::new(Round { spool, last_note, has_ended: SetOnce::new() });
            ROUND.set(Arc::downgrade(&round));
            tokio::spawn(round.clone().run());
            round
        })
    }

    /// Returns once the note with this number would outlive the process, unless the disk is slow.
    pub async fn await_note(&self, number: u64) {
        if self.must_await(number) {
            let mut written = self.written.subscribe();
            if Box::pin(timeout(PATIENCE, written.wait_for(|&it| it >= number))).await.is_err() {
                self.is_slow.store(true, Relaxed);
            }
        }
    }

    /// For a call that may be answered only if its event is in the file. `record` adds that to `book`,
    /// and is not run if there is no room. An overflow would also drop the events before it.
    pub async fn keep(&self, recorder: &Recorder, book: &Book, record: impl FnOnce()) -> bool {
        if recorder.held_bytes() > self.bytes_max.load(Relaxed) / 8 * 7 {
            return false;
        }
        let sheet = book.open_sheet().unwrap_or_else(|| *self.written.borrow() + 1);
        record();
        let (note, mut written) = (book.last_note(), self.written.subscribe());
        timeout(KEEPING_PATIENCE, written.wait_for(|&it| it >= note)).await.is_ok()
            && self.refused_from.load(Relaxed) == 0
            && self.dropped_through.load(Relaxed) < sheet
    }

    /// While no log takes events, clients that try in vain must not use up the room for [`Self::keep`].
    pub fn spare_room(&self, recorder: &Recorder, is_needed: bool) {
        recorder.limit_unanswered(is_needed.then(|| self.bytes_max.load(Relaxed) / 8));
    }

    /// Gives the pages ids by which a search drops whatever the next run stores again. If the file lacks a
    /// page's id, that run stores each sheet alone. So then this one does too.
    pub async fn name_pages(
        &self,
        notes: &Notes,
        keeper: &str,
        laid_out: Vec<Vec<Sheet>>,
        are_adopted: bool,
    ) -> Pages {
        let name = |sheets: Vec<Sheet>, are_adopted| {
            let page = Page::id_of(keeper, &sheets, are_adopted);
            let numbers = sheets.iter().map(|it| it.number).collect();
            (notes.add(|_| Note::Sent { page, sheets: numbers }), (page, sheets))
        };
        let named = Vec::from_iter(laid_out.into_iter().map(|it| name(it, are_adopted)));
        self.await_note(named.last().map_or(0, |it| it.0)).await;
        let (refused_from, mut pages) = (self.refused_from.load(Relaxed), Pages::new());
        for (note, (page, mut sheets)) in named {
            if sheets.len() > 1 && (1..=note).contains(&refused_from) {
                // The oldest takes the page's place. It ranks lower, so it cannot hide the others.
                sheets.sort_by_key(|it| it.number);
                pages.extend(sheets.into_iter().map(|it| name(vec![it], true).1));
            } else {
                pages.push((page, sheets));
            }
        }
        pages
    }

    pub async fn end(&self, notes: &Notes, is_all_stored: bool) {
        self.is_slow.store(false, Relaxed);
        self.await_note(notes.add(|_| Note::End { is_all_stored })).await;
    }

    /// Returns false after the last note.
    fn pass_on(&self, notes: &Notes, writer: &mut Writer) -> bool {
        let ((encoded, last), began) = (notes.take(), Instant::now());
        let goes_on = writer.write(&encoded);
        self.is_slow.store(began.elapsed() > SLOW_WRITE, Relaxed);
        if !writer.has_failed {
            self.refused_from.store(0, Relaxed);
        } else if self.refused_from.load(Relaxed) == 0 {
            self.refused_from.store(*self.written.borrow() + 1, Relaxed);
        }
        if std::mem::take(&mut writer.has_dropped) {
            self.dropped_through.store(last, Relaxed);
        }
        self.written.send_replace(last);
        goes_on
    }
}

impl Round {
    /// As a new task, it runs after the calls that are ready on its thread.
    async fn run(self: Arc<Self>) {
        let last_note = self.last_note.lock().take().expect("it runs once");
        self.spool.await_note(last_note).await;
        _ = self.has_ended.set(());
    }
}

impl Writer {
    /// With what the last run has left. If it cannot read that, it has changed nothing.
    pub fn open(
        folder: PathBuf,
        keyring: Keyring,
        account: Account,
        reserve_bytes: u64,
    ) -> anyhow::Result<Self> {
        let mark = folder.join(UNBROKEN);
        let notes = read_left(&folder.join(UNSTORED), |it| read(File::open(it)?, &keyring))?;
        let since = read_left(&mark, |it| fs::read(it))?;
        let mut since = (since.and_then(|it| str::from_utf8(&it).ok()?.parse().ok()))
            .filter(|_| fs::remove_file(mark).and_then(|()| folders::sync(&folder)).is_ok());
        let mut unstored = Unstored::default();
        match notes {
            Some(notes) if notes.is_empty() => since = None,
            Some(notes) => Note::all(&notes).for_each(|it| unstored.apply(it)),
            None => {}
        }
        // A run that had no calls leaves no trace.
        if unstored.sheets.values().all(|it| it.0 == Who::default()) {
            unstored = Unstored::default();
        }
        Ok(Self {
            folder,
            keyring,
            account,
            bytes_max: (reserve_bytes as usize / RESERVE_DIVISOR)
                .clamp(SLACK_BYTES, EVENT_BYTES_MAX),
            newest_in_file: unstored.newest(),
            unstored,
            file: None,
            has_failed: false,
            has_dropped: false,
            unbroken_since: since.unwrap_or(UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()),
        })
    }

    /// Returns false after the last note.
    fn write(&mut self, notes: &[u8]) -> bool {
        let (mut has_stored, mut end) = (false, None);
        for note in Note::all(notes) {
            match note {
                Note::Stored { .. } => has_stored = true,
                Note::Overflow => self.has_dropped = true,
                Note::End { is_all_stored } => end = Some(is_all_stored),
                _ => {}
            }
            self.unstored.apply(note);
        }
        let overflows = self.unstored.bytes > self.bytes_max;
        if overflows {
            self.has_dropped = true;
            self.unstored.apply(Note::Overflow);
        }
        let bytes_max = GROWTH_MAX * self.unstored.bytes + SLACK_BYTES;
        let is_useful = !overflows && !self.unstored.sheets.is_empty();
        let written = match self.file.as_mut().filter(|it| is_useful && it.bytes <= bytes_max) {
            Some(file) => file.append(notes),
            None if self.has_failed && !has_stored && end.is_none() => Ok(()),
            None => self.write_anew(),
        };
        if let Err(error) = written {
            static WARNING: Once = Once::new();
            WARNING.call_once(|| {
                tracing::warn!("a crash would drop the latest calls from the audit trail: {error}")
            });
            self.give_up_file();
            if has_stored && self.unstored.sheets.keys().all(|&it| it > self.newest_in_file) {
                _ = fs::remove_file(self.folder.join(UNSTORED));
            }
        } else if !self.has_failed {
            self.newest_in_file = self.unstored.newest();
        }
        if end.is_some() && self.has_failed {
            self.write_into_ballast();
        }
        if end.is_some_and(|is_all_stored| is_all_stored || self.sync()) {
            let mark = || fs::write(self.folder.join(UNBROKEN), self.unbroken_since.to_string());
            _ = self.account.ballast().spend_on(mark);
        }
        end.is_none()
    }

    /// What it has so far stays, until the log has all of that.
    fn give_up_file(&mut self) {
        (self.file, self.has_failed) = (None, true);
        _ = fs::remove_file(self.folder.join(UNFINISHED));
    }

    /// For a stop on a full disk. The next run needs the other half of the ballast to serve reads.
    fn write_into_ballast(&mut self) {
        let (account, bytes) = (self.account.clone(), self.unstored.bytes as u64);
        let (ballast, writer) = (account.ballast(), RefCell::new(self));
        if bytes <= ballast.bytes() / 2 {
            ballast.make_room(bytes, 0);
            ballast.give_inode(&writer.borrow().folder.join(UNFINISHED));
            if ballast.spend_on(|| writer.borrow_mut().write_anew()).is_err() {
                writer.borrow_mut().give_up_file();
            }
        }
    }

    fn write_anew(&mut self) -> io::Result<()> {
        let [path, unfinished] = [UNSTORED, UNFINISHED].map(|it| self.folder.join(it));
        (self.file, self.has_failed) = (None, false);
        if self.unstored.sheets.is_empty() {
            return folders::if_present(fs::remove_file(path)).map(drop);
        }
        let file = File::create(&unfinished)?;
        let (cipher, next) = (self.keyring.draw_from_system()?, first_position(&file)?);
        self.file
            .insert(Appender { file, cipher, next, bytes: 0 })
            .append(&self.unstored.encode())?;
        fs::rename(unfinished, path)
    }

    /// Returns whether the disk then has every event that the log lacks.
    fn sync(&self) -> bool {
        let sync = |it: &Appender| it.file.sync_all().and_then(|()| folders::sync(&self.folder));
        !self.unstored.has_overflowed
            && self.file.as_ref().map_or(self.unstored.sheets.is_empty(), |it| sync(it).is_ok())
    }
}

impl Appender {
    fn append(&mut self, notes: &[u8]) -> io::Result<()> {
        let mut block = Vec::new();
        self.cipher.encrypt(self.next, notes, &mut block);
        (self.next.1, self.bytes) = (self.next.1 + 1, self.bytes + block.len());
        self.file.write_all(&block)
    }
}

/// A copy of the file does not decrypt. It is from an image, and its calls have been stored since.
fn first_position(file: &File) -> io::Result<(u64, u32)> {
    let metadata = file.metadata()?;
    let born = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Ok((metadata.ino() ^ born.unwrap_or_default().as_nanos() as u64, 0))
}

/// None if the last run has left no such file. A read that fails says nothing about the bytes.
fn read_left(
    path: &Path,
    read: impl Fn(&Path) -> io::Result<Vec<u8>>,
) -> anyhow::Result<Option<Vec<u8>>> {
    match store::retry_read(|| descriptors::wait_for(|| read(path))) {
        // A folder in its place has no bytes to lose.
        Err(error) if error.kind() == io::ErrorKind::IsADirectory => Ok(Some(Vec::new())),
        bytes => folders::if_present(bytes).with_context(|| {
            format!(
                "cannot read {}. It is left as it is. If it is lost for good, delete it and any \
                 {UNBROKEN}: the audit trail may then lack this keeper's last calls",
                path.display()
            )
        }),
    }
}

/// The notes before the first block that is torn.
fn read(mut file: File, keyring: &Keyring) -> io::Result<Vec<u8>> {
    let (mut blocks, mut notes, mut next) = (Vec::new(), Vec::new(), first_position(&file)?);
    file.read_to_end(&mut blocks)?;
    if let Some(cipher) = keyring.cipher_of(&blocks) {
        let read_bytes =
            |notes: &[u8], count| notes.len() + count as usize * Cipher::OVERHEAD_BYTES;
        while cipher.decrypt(next, &blocks[read_bytes(&notes, next.1)..], &mut notes).is_some() {
            next.1 += 1;
        }
    }
    Ok(notes)
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;

    use futures_util::future::join;
    use trail::Outcome;

    use super::*;

    struct Run(Recorder, Writer);

    fn open(folder: &tempfile::TempDir) -> anyhow::Result<Writer> {
        Writer::open(folder.path().into(), Keyring::default(), Account::default(), 0)
    }

    impl Run {
        fn begin(folder: &tempfile::TempDir) -> Self {
            let writer = open(folder).unwrap();
            let recorder = Recorder::default();
            recorder.notes().begin(&writer.unstored, usize::MAX);
            Self(recorder, writer)
        }

        fn call(&mut self, method: &str) {
            self.0.book(Who { key_id: 1, ..Who::default() }).note(method, Outcome::Ok);
            self.1.write(&self.0.notes().take().0);
        }

        fn end(mut self) {
            self.0.notes().add(|_| Note::End { is_all_stored: false });
            self.1.write(&self.0.notes().take().0);
        }

        fn calls(&self) -> usize {
            self.1.unstored.sheets.values().flat_map(|it| trail::Event::all(&it.1)).count()
        }
    }

    #[test]
    fn calls_outlive_two_crashes_and_a_torn_block_but_no_copy() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(UNSTORED);
        for _ in 0..2 {
            let mut run = Run::begin(&folder);
            (0..1500).for_each(|_| run.call("patient"));
        }
        let stored = fs::read(&path).unwrap();
        assert!(!stored.windows(7).any(|it| it == b"patient"));
        assert_eq!(Run::begin(&folder).calls(), 3000);
        fs::write(&path, &stored[..stored.len() - 1]).unwrap();
        assert_eq!(Run::begin(&folder).calls(), 2999);
        fs::copy(&path, folder.path().join("copy")).unwrap();
        fs::rename(folder.path().join("copy"), &path).unwrap();
        assert_eq!(Run::begin(&folder).calls(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_is_kept_only_if_its_event_is_in_the_file() {
        let (folder, spool) = (tempfile::tempdir().unwrap(), Spool::default());
        let Run(recorder, mut writer) = Run::begin(&folder);
        spool.bytes_max.store(writer.bytes_max, Relaxed);
        let (book, bytes_max) = (recorder.book(Who::default()), writer.bytes_max);
        let mut is_kept = async |bytes, is_written: bool| {
            let record = || {
                book.note(&"x".repeat(bytes), Outcome::Stale);
                is_written.then(|| spool.pass_on(recorder.notes(), &mut writer));
            };
            spool.keep(&recorder, &book, record).await
        };
        assert!(is_kept(10, true).await && !is_kept(10, false).await, "the disk hangs");
        assert!(!is_kept(bytes_max, true).await, "it has overflowed");
        drop(recorder.take(0));
        assert!(is_kept(bytes_max / 10 * 9, true).await);
        assert!(!is_kept(10, true).await, "it is nearly full");
        drop(recorder.take(0));
        fs::remove_dir_all(folder.path()).unwrap();
        writer.file = None;
        writer.unstored = Unstored::default();
        let record = || {
            book.note("Range", Outcome::Stale);
            spool.pass_on(recorder.notes(), &mut writer);
        };
        assert!(!spool.keep(&recorder, &book, record).await, "the disk refuses it");
    }

    #[test]
    fn calls_that_got_no_answer_leave_room_for_those_that_must_be_kept() {
        let (recorder, spool) = (Recorder::default(), Spool::default());
        spool.bytes_max.store(SLACK_BYTES, Relaxed);
        spool.spare_room(&recorder, true);
        let book = recorder.book(Who::default());
        (0..SLACK_BYTES).for_each(|_| book.note("Put", Outcome::Unknown));
        let held_bytes = recorder.held_bytes();
        book.note("Range", Outcome::Stale);
        assert!(held_bytes < SLACK_BYTES / 4 && held_bytes < recorder.held_bytes());
        assert!(recorder.newly_unrecorded() > 0);
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_wait_together_go_on_only_once_each_has_its_note_in_the_file() {
        let spool = Spool::default();
        let wait = |number| {
            let spool = spool.clone();
            tokio::spawn(async move { spool.await_with_turn(number).await })
        };
        let settle = || tokio::time::sleep(Duration::from_millis(1));
        let mut calls = vec![wait(2), wait(3), wait(1)];
        settle().await;
        calls.push(wait(4));
        for written in 0..=4 {
            spool.written.send_replace(written);
            settle().await;
            let have_ended = Vec::from_iter(calls.iter().map(|it| it.is_finished()));
            assert_eq!(have_ended, [written >= 3, written >= 3, written >= 3, written == 4]);
            assert_eq!(Spool::is_awaited_here(), written < 4);
        }
        let began = tokio::time::Instant::now();
        wait(5).await.unwrap();
        assert_eq!(began.elapsed(), PATIENCE, "a disk that hangs holds no answer for longer");
    }

    /// UF1. Reading a process's memory at address 0 fails as a disk does.
    fn start_while_unreadable(name: &str) {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(UNBROKEN), "7").unwrap();
        let mut run = Run::begin(&folder);
        run.call("Range");
        run.end();
        let [path, aside] = [name, "aside"].map(|it| folder.path().join(it));
        fs::rename(&path, &aside).unwrap();
        std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
        let error = open(&folder).err().expect("it went on without the file");
        assert!(error.to_string().starts_with(&format!("cannot read {}", path.display())));
        fs::rename(aside, path).unwrap();
        let run = Run::begin(&folder);
        assert_eq!((run.calls(), run.1.unbroken_since), (1, 7));
    }

    #[test]
    fn a_start_that_cannot_read_the_calls_changes_nothing() {
        start_while_unreadable(UNSTORED);
    }

    /// A mark that stayed through a run would hide that run's crash.
    #[test]
    fn a_start_that_cannot_read_the_mark_changes_nothing() {
        start_while_unreadable(UNBROKEN);
    }

    /// TR3
    #[test]
    fn calls_that_a_copy_has_lost_break_the_record() {
        let (folder, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        fs::write(folder.path().join(UNBROKEN), "7").unwrap();
        let mut run = Run::begin(&folder);
        run.call("Range");
        run.end();
        for name in [UNSTORED, UNBROKEN] {
            fs::copy(folder.path().join(name), copy.path().join(name)).unwrap();
        }
        assert!(
            Run::begin(&folder).1.unbroken_since == 7 && Run::begin(&copy).1.unbroken_since > 7
        );
    }

    /// A folder in the new file's place has the disk refuse it.
    #[test]
    fn the_last_runs_calls_stay_while_the_disk_refuses_a_new_file() {
        let folder = tempfile::tempdir().unwrap();
        Run::begin(&folder).call("Range");
        fs::create_dir(folder.path().join(UNFINISHED)).unwrap();
        Run::begin(&folder).call("Range");
        let mut run = Run::begin(&folder);
        assert_eq!(run.calls(), 1);

        // UC1
        run.call("Range");
        let sheets = vec![*run.1.unstored.sheets.keys().next().unwrap()];
        run.0.notes().add(|_| Note::Sent { page: 1, sheets });
        run.0.notes().add(|_| Note::Stored { page: 1 });
        run.1.write(&run.0.notes().take().0);
        assert_eq!(Run::begin(&folder).calls(), 0, "a stored call came back");
    }

    /// Before the upgrade, two clients share a page. The disk refuses the file after their first calls,
    /// or else after the page has its id. Returns whose calls a search shows after a crash.
    async fn calls_after_a_crash(
        has_id: bool,
        sent_count: usize,
        confirmed_count: usize,
    ) -> String {
        let (folder, spool) = (tempfile::tempdir().unwrap(), Spool::default());
        let Run(recorder, mut writer) = Run::begin(&folder);
        let notes = recorder.notes();
        for client in ["ward", "lab"] {
            recorder.book(Who { client: client.into(), key_id: 1 }).note("Range", Outcome::Ok);
            spool.pass_on(notes, &mut writer);
        }
        let refuse = |writer: &mut Writer| {
            fs::create_dir_all(folder.path().join(UNFINISHED)).unwrap();
            let read_only = File::open(folder.path().join(UNSTORED)).unwrap();
            writer.file.as_mut().unwrap().file = read_only;
        };
        if !has_id {
            refuse(&mut writer);
        }
        spool.is_slow.store(false, Relaxed);
        let naming = spool.name_pages(notes, "k", vec![recorder.take(0)], false);
        let (mut log, _) = join(naming, async { spool.pass_on(notes, &mut writer) }).await;
        if has_id {
            assert_eq!(log.len(), 1);
            refuse(&mut writer);
        }
        log.truncate(sent_count);
        for &(page, _) in log.iter().take(confirmed_count) {
            notes.add(|_| Note::Stored { page });
            spool.pass_on(notes, &mut writer);
        }
        if confirmed_count >= 2 {
            assert!(writer.unstored.pages.is_empty() && !folder.path().join(UNSTORED).exists());
        }

        let Run(next, writer) = Run::begin(&folder);
        let (sent, unsent) = next.adopt(&writer.unstored);
        let alone = unsent.into_iter().map(|it| vec![it]);
        log.extend(sent.into_iter().chain(alone.map(|it| (Page::id_of("k", &it, true), it))));
        // The first page of each origin's highest rank counts.
        log.sort_by_key(|it| Reverse(it.0));
        log.dedup_by_key(|it| it.0 >> u32::BITS);
        let mut clients =
            Vec::from_iter(log.iter().flat_map(|it| &it.1).map(|it| &*it.who().client));
        clients.sort();
        clients.join(" ")
    }

    /// UE1
    #[tokio::test(start_paused = true)]
    async fn a_crash_on_a_full_disk_with_pages_under_way_lists_each_call_once() {
        for has_id in [true, false] {
            for (sent, confirmed) in [(0, 0), (1, 0), (2, 0), (1, 1), (2, 1), (2, 2)] {
                let calls = calls_after_a_crash(has_id, sent, confirmed).await;
                assert_eq!(
                    calls, "lab ward",
                    "has id: {has_id}, {sent} sent, {confirmed} confirmed"
                );
            }
        }
    }

    /// UE1
    #[test]
    fn a_refused_file_stays_while_the_log_lacks_one_of_its_calls() {
        let folder = tempfile::tempdir().unwrap();
        (0..2).for_each(|_| Run::begin(&folder).call("Range"));
        fs::create_dir(folder.path().join(UNFINISHED)).unwrap();
        let mut run = Run::begin(&folder);
        run.0.notes().add(|_| Note::Sent { page: 1, sheets: vec![1] });
        run.0.notes().add(|_| Note::Stored { page: 1 });
        run.1.write(&run.0.notes().take().0);
        assert_eq!(run.calls(), 1);
        assert!(Run::begin(&folder).1.unstored.sheets.contains_key(&2), "a call was dropped");
    }

    #[test]
    fn only_a_stop_that_has_kept_every_call_leaves_the_record_unbroken() {
        let folder = tempfile::tempdir().unwrap();
        let is_unbroken_after = |finish: fn(Run)| {
            fs::write(folder.path().join(UNBROKEN), "7").unwrap();
            let mut run = Run::begin(&folder);
            run.call("Range");
            finish(run);
            Run::begin(&folder).1.unbroken_since == 7
        };
        assert!(is_unbroken_after(Run::end) && !is_unbroken_after(drop));
        assert!(!is_unbroken_after(|mut run| {
            run.call(&"x".repeat(2 * SLACK_BYTES));
            run.end();
        }));
    }
}
