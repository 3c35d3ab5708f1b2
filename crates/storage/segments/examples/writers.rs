//! Seven logs on one disk, each appending, syncing and trimming as an acceptor does.
//!
//! ```text
//! cargo run --release -p segments --example writers -- FOLDER BYTES_PER_SYNC [SYNCS_PER_SECOND]
//! ```

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, thread};

use rand::Rng;
use rustix::time::{ClockId, clock_gettime};
use segments::{Log, Options, RealDisk};

const WRITERS: usize = 7;
const RUN: Duration = Duration::from_secs(4);
const SEGMENT_BYTES: usize = 64 << 20;

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = env::args().skip(1).collect();
    let [folder, bytes, rate @ ..] = &args[..] else {
        return Err("usage: writers FOLDER BYTES_PER_SYNC [SYNCS_PER_SECOND]".into());
    };
    let folder = tempfile::tempdir_in(folder)?;
    let mut entry = vec![0; bytes.parse()?];
    rand::rng().fill_bytes(&mut entry);
    let interval = match rate.first() {
        Some(rate) => Duration::from_secs(1) / rate.parse()?,
        None => Duration::ZERO,
    };

    let mut times: Vec<Duration> = thread::scope(|scope| {
        let (folder, entry) = (folder.path(), &entry);
        let spawn =
            |i: usize| scope.spawn(move || write(&folder.join(i.to_string()), entry, interval));
        let writers: Vec<_> = (0..WRITERS).map(spawn).collect();
        writers.into_iter().flat_map(|writer| writer.join().unwrap().unwrap()).collect()
    });
    let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?;
    times.sort();
    let ms =
        |quantile: f64| times[((times.len() - 1) as f64 * quantile) as usize].as_secs_f64() * 1e3;
    println!(
        "{:.0} MB/s on {:.2} cores; ms per sync: p50 {:.2}, p99 {:.2}, p99.9 {:.1}, max {:.1}",
        (times.len() * entry.len()) as f64 / RUN.as_secs_f64() / 1e6,
        cpu.div_duration_f64(RUN),
        ms(0.5),
        ms(0.99),
        ms(0.999),
        ms(1.0),
    );
    Ok(())
}

/// Returns how long each round of append, sync and trim took.
fn write(folder: &Path, entry: &[u8], interval: Duration) -> segments::Result<Vec<Duration>> {
    let options = Options { segment_bytes: SEGMENT_BYTES as u64 };
    let mut log = Log::open(Arc::new(RealDisk::open(folder)?), options)?;
    let kept = (2 * SEGMENT_BYTES / entry.len()) as u64;
    let (started, mut times) = (Instant::now(), Vec::new());
    while started.elapsed() < RUN {
        thread::sleep((interval * times.len() as u32).saturating_sub(started.elapsed()));
        let round = Instant::now();
        log.append(&[entry])?;
        log.sync()?;
        log.trim(log.span().end.saturating_sub(kept))?;
        times.push(round.elapsed());
    }
    Ok(times)
}
