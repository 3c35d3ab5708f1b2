//! Divides the process's limit on open files, so that no use can take those of another.
//!
//! First come the descriptors that a node cannot do without: its threads, links and logs, which
//! follow from its [`Layout`], and the tables of its indexes, which are [`Held`] as they come.
//! The rest is spare, and each [`Use`] has a [`share`] of it. The limit is read afresh each time,
//! so a change to it needs no restart.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};

/// A node starts only with so many to spare.
const SPARE_AT_START: usize = 256;
/// With fewer to spare than this, the indexes must stop growing.
const SPARE_MIN: usize = 128;
/// Of each folder. More would save little: opening a file takes microseconds.
pub const CACHED_FILES_MAX: usize = 128;
/// At each port. So many take about a second.
const HANDSHAKES_MAX: usize = 4096;
const GUESTS_MAX: usize = 64;
const MONITOR_CALLS_MAX: usize = 256;

const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// A tool has no layout. `recover` has the most folders open: two for each acceptor and its own.
const TOOL: Layout = Layout { needed: 128, folders: 16, has_clients: true };

static STATE: Mutex<(Option<Layout>, usize)> = Mutex::new((None, 0));

#[derive(Clone, Copy, Debug)]
pub struct Layout {
    /// For threads, links, and the files that are being written.
    pub needed: usize,
    /// How many folders keep files open for reading.
    pub folders: usize,
    pub has_clients: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Use {
    /// Files that one folder keeps open for reading.
    CachedFiles,
    /// Callers of the client port that have not yet shown a certificate.
    ClientHandshakes,
    /// The same at the peer port.
    PeerHandshakes,
    /// Callers of the peer port that have a certificate, but not a keeper's.
    Guests,
    MonitorCalls,
    /// Attempts at a call, beyond the first.
    Hedges,
    /// Connections of clients that have shown a certificate.
    Clients,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the limit on open files is {limit}, and this node needs at least {needed}; \
     raise the hard limit with `ulimit -n`, or with LimitNOFILE in its unit file"
)]
pub struct TooFew {
    limit: usize,
    needed: usize,
}

/// Descriptors that data needs. They are not spare until this is dropped.
pub struct Held(usize);

/// The layout counts even if the limit is too low for it.
pub fn plan(layout: Layout) -> Result<(), TooFew> {
    STATE.lock().0 = Some(layout);
    layout.fits(limit())
}

/// How many descriptors `purpose` may have open now. At least two.
pub fn share(purpose: Use) -> usize {
    let (layout, held) = *STATE.lock();
    let layout = layout.unwrap_or(TOOL);
    layout.share(limit().saturating_sub(layout.needed + held), purpose)
}

/// Whether data has taken so many that no more should be let in.
pub fn are_short() -> bool {
    let (layout, held) = *STATE.lock();
    layout.is_some_and(|layout| limit() < layout.needed + held + SPARE_MIN)
}

/// Whether the process or the machine had no descriptor left.
pub fn is_lack(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}

/// In a node, calls `open` until there is a descriptor for it. The shares leave one, unless the
/// limit was lowered or the whole machine has run out. To the node that is then a slow disk.
pub fn wait_for<T>(mut open: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let mut has_complained = false;
    loop {
        match open() {
            Err(error) if is_lack(&error) && STATE.lock().0.is_some() => {
                if !std::mem::replace(&mut has_complained, true) {
                    tracing::warn!("waiting to open a file: {error}");
                }
                std::thread::sleep(RETRY_PAUSE);
            }
            outcome => return outcome,
        }
    }
}

impl Layout {
    /// Fails if a node with this layout would not start under `limit`.
    pub fn fits(&self, limit: usize) -> Result<(), TooFew> {
        let needed = self.needed + SPARE_AT_START;
        if limit < needed { Err(TooFew { limit, needed }) } else { Ok(()) }
    }

    /// In 32nds. Two are nobody's: they cover files that are open for a moment.
    fn share(&self, spare: usize, purpose: Use) -> usize {
        let parts = |count| spare.max(SPARE_MIN) / 32 * count;
        let share = |purpose| self.share(spare, purpose);
        match purpose {
            Use::CachedFiles => (parts(4) / self.folders.max(1)).clamp(2, CACHED_FILES_MAX),
            Use::ClientHandshakes => parts(6).min(HANDSHAKES_MAX),
            Use::PeerHandshakes => parts(if self.has_clients { 2 } else { 16 }).min(HANDSHAKES_MAX),
            Use::Guests => parts(1).min(GUESTS_MAX),
            Use::MonitorCalls => parts(1).min(MONITOR_CALLS_MAX),
            Use::Hedges => parts(1),
            Use::Clients => {
                use Use::*;
                let others = [ClientHandshakes, PeerHandshakes, Guests, MonitorCalls, Hedges];
                let files = parts(4).min(self.folders * CACHED_FILES_MAX);
                parts(30) - files - others.map(share).iter().sum::<usize>()
            }
        }
    }
}

impl Held {
    pub fn new(count: usize) -> Self {
        STATE.lock().1 += count;
        Self(count)
    }

    /// For what only adds speed. None unless half of the limit would still be spare.
    pub fn if_plenty(count: usize) -> Option<Self> {
        let new = Self::new(count);
        let (layout, held) = *STATE.lock();
        (layout.unwrap_or(TOOL).needed + held <= limit() / 2).then_some(new)
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        STATE.lock().1 -= self.0;
    }
}

pub fn limit() -> usize {
    // Linux allows no more than this.
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 31) as usize
}

#[cfg(test)]
mod tests {
    use super::Use::*;
    use super::*;

    #[test]
    fn the_shares_never_add_up_to_more_than_is_spare() {
        for spare in [128, 300, 4000, 20_000, 1 << 20] {
            for (folders, has_clients) in [(2, true), (8, true), (2, false), (12, false)] {
                let share = |it| Layout { needed: 0, folders, has_clients }.share(spare, it);
                let mut uses = vec![PeerHandshakes, Guests, MonitorCalls, Hedges];
                uses.extend([ClientHandshakes, Clients].into_iter().filter(|_| has_clients));
                assert!(uses.iter().all(|&it| share(it) >= 2));
                let sum = folders * share(CachedFiles) + uses.into_iter().map(share).sum::<usize>();
                assert!(sum <= spare - spare / 16, "{sum} of {spare}");
            }
        }
    }
}
