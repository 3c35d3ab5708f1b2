//! A [`LogQueue`] stands between a node and whatever reads its stderr, which may stall. Lines that
//! find it full are counted and dropped, so no thread ever waits to log.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, Sender};
use std::time::{Duration, Instant};

const BYTES_MAX: usize = 4 << 20;
/// How long a process that is ending waits for its last lines to be read.
const FLUSH_PATIENCE: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct LogQueue {
    lines: Sender<Vec<u8>>,
    tally: Arc<Tally>,
}

#[derive(Default)]
struct Tally {
    unwritten_bytes: AtomicUsize,
    dropped_lines: AtomicU64,
}

impl LogQueue {
    pub fn start(mut reader: impl Write + Send + 'static) -> Self {
        let (lines, queue) = mpsc::channel::<Vec<u8>>();
        let own = Self { lines, tally: Arc::default() };
        let tally = own.tally.clone();
        let write = move || {
            for line in queue {
                // A full or closed stderr is no reason to stop, and there is nowhere to say so.
                _ = reader.write_all(&line);
                if tally.unwritten_bytes.fetch_sub(line.len(), Relaxed) == line.len()
                    && let lost @ 1.. = tally.dropped_lines.swap(0, Relaxed)
                {
                    tracing::warn!("{lost} lines of this log were dropped while nothing read it");
                }
            }
        };
        resources::threads::spawn("log", write).expect("threads can be had");
        own
    }

    pub fn await_written(&self) {
        let began = Instant::now();
        while self.tally.unwritten_bytes.load(Relaxed) > 0 && began.elapsed() < FLUSH_PATIENCE {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

/// Each call is one whole line.
impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let Tally { unwritten_bytes, dropped_lines } = &*self.tally;
        if unwritten_bytes.load(Relaxed) < BYTES_MAX {
            unwritten_bytes.fetch_add(line.len(), Relaxed);
            _ = self.lines.send(line.to_vec());
        } else {
            dropped_lines.fetch_add(1, Relaxed);
            meters::DROPPED_LOG_LINES.inc();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn a_stalled_reader_holds_up_nobody_and_then_gets_whole_lines() {
        let (mut reader, writer) = io::pipe().unwrap();
        let (mut queue, line) = (LogQueue::start(writer), [b'x'; 1000]);
        (0..10_000).for_each(|_| queue.write_all(&line).unwrap());
        let dropped = queue.tally.dropped_lines.load(Relaxed) as usize;
        assert!(dropped > 5000, "{dropped}");
        drop(queue);
        assert_eq!(reader.read_to_end(&mut Vec::new()).unwrap(), (10_000 - dropped) * line.len());
    }
}
