//! The [`Reader`] is everyone's way to the committed log and map.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use dealing::Entry;
use parking_lot::Mutex;
use paxos::{Chain, Slot};

use crate::entries::Entries;
use crate::snapshot::State;
use crate::{Error, Options, Result, Snapshot};

#[derive(Clone)]
pub struct Reader {
    pub(crate) shared: Arc<Shared>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The entries from the trim point on.
    pub log_bytes: u64,
    /// The part of the log that holds the map's present rows.
    pub live_bytes: u64,
    /// How far the disk is behind. It is all in memory, so apply no more while it is large.
    pub unwritten_bytes: u64,
    pub low_on_space: bool,
    /// It would take a good deal more to be low on space.
    pub has_room: bool,
}

/// What the parts of one store have in common.
pub(crate) struct Shared {
    pub options: Options,
    pub entries: Entries,
    pub low_on_space: AtomicBool,
    pub has_room: AtomicBool,
    /// Held while the maintainer works, so that closing the store can wait for it.
    pub maintenance: Mutex<()>,
    state: Mutex<Arc<State>>,
    /// Held from reading a state to publishing its successor.
    turn: Mutex<()>,
    /// The trim points of the states that may still be in use, lowest first.
    pins: Mutex<VecDeque<Weak<Slot>>>,
    fault: OnceLock<Error>,
}

impl Reader {
    /// Starts at the committed trim point, and ends at the first slot not yet applied.
    pub fn chain(&self) -> Chain {
        self.shared.state().mark.chain.clone()
    }

    /// False from starting over at a trim point until the batch that set it has been applied:
    /// rows written before that point are missing until their rewriting has been replayed.
    pub fn is_whole(&self) -> bool {
        let mark = &self.shared.state().mark;
        mark.totals.trim >= mark.chain.start()
    }

    pub fn applied(&self) -> Slot {
        self.shared.state().mark.chain.end()
    }

    pub fn snapshot(&self) -> Snapshot {
        Snapshot { state: self.shared.state(), shared: self.shared.clone() }
    }

    /// Consecutive entries of about `bytes_max` in all, and at least one if `from` was applied.
    pub fn entries(&self, from: Slot, bytes_max: usize) -> Result<Vec<Entry>> {
        self.snapshot().entries(from, bytes_max)
    }

    pub fn usage(&self) -> Usage {
        let state = self.shared.state();
        // One checkpoint may be gathering while another is saved. More means the index lags.
        let overdue = state.replay_cost.saturating_sub(2 * self.shared.options.checkpoint_bytes);
        Usage {
            log_bytes: state.mark.totals.log_bytes,
            live_bytes: state.mark.totals.live_bytes,
            unwritten_bytes: self.shared.entries.unwritten_bytes() + overdue,
            low_on_space: self.shared.low_on_space.load(Ordering::Relaxed),
            has_room: self.shared.has_room.load(Ordering::Relaxed),
        }
    }

    /// The log's files. [`Usage::log_bytes`] is what they would hold if the store were whole.
    pub fn bytes_on_disk(&self) -> u64 {
        self.shared.entries.bytes_on_disk()
    }

    /// The first failure that anyone met. After one, the store takes no more entries.
    pub fn fault(&self) -> Option<Error> {
        self.shared.check().err()
    }
}

impl Shared {
    pub fn new(options: Options, entries: Entries, state: State) -> Self {
        Self {
            options,
            entries,
            low_on_space: AtomicBool::new(false),
            has_room: AtomicBool::new(false),
            pins: Mutex::new([Arc::downgrade(&state.pin)].into()),
            state: Mutex::new(Arc::new(state)),
            maintenance: Mutex::new(()),
            turn: Mutex::new(()),
            fault: OnceLock::new(),
        }
    }

    pub fn state(&self) -> Arc<State> {
        self.state.lock().clone()
    }

    /// Publishes a changed copy of the state, unless `change` fails.
    pub fn update(&self, change: impl FnOnce(&mut State) -> Result<()>) -> Result<Arc<State>> {
        // Declared first so that it is freed last, when no lock is held.
        let before;
        let _turn = self.turn.lock();
        before = self.state();
        let mut state = State::clone(&before);
        change(&mut state)?;
        if state.mark.chain.start() > *state.pin {
            state.pin = Arc::new(state.mark.chain.start());
            self.pins.lock().push_back(Arc::downgrade(&state.pin));
        }
        let state = Arc::new(state);
        *self.state.lock() = state.clone();
        Ok(state)
    }

    /// The lowest slot that any snapshot may still read.
    pub fn lowest_pin(&self) -> Slot {
        let mut pins = self.pins.lock();
        loop {
            match pins.front().expect("the present state holds a pin").upgrade() {
                Some(pin) => return *pin,
                None => pins.pop_front(),
            };
        }
    }

    pub fn check(&self) -> Result<()> {
        self.fault.get().cloned().map_or(Ok(()), Err)
    }

    /// Passes `result` on, and remembers it if it is the first fault.
    pub fn watch<T>(&self, result: Result<T>) -> Result<T> {
        result.inspect_err(|error| self.fail(error))
    }

    pub fn fail(&self, error: &Error) {
        if !matches!(error, Error::Trimmed) {
            self.fault.get_or_init(|| error.clone());
        }
    }
}
