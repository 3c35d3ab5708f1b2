//! Runs that take their turns in another order than they were made in.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use store::gc::Scanner;
use store::{Error, Executor, Pass, Pipeline, Ran, Result, StateMachine, Transaction, View, Work};

use crate::rig::{Rig, in_memory, options};
use crate::script::{Map, Script, Step, delete, encode, follow, put};

/// Replies with the time, and fails if it is given an empty command.
struct Timekeeper;

impl StateMachine for Timekeeper {
    fn execute(&self, command: Bytes, tx: &mut Transaction) -> Result<Bytes> {
        tx.put(b"half done", b"", Bytes::new());
        if command.is_empty() {
            return Err(Error::Trimmed);
        }
        Ok(encode(&(tx.now(), tx.since_last_run())))
    }
}

/// Its look-ahead finds a block of the index that is not in memory.
struct ColdStart;

impl StateMachine for ColdStart {
    fn execute(&self, command: Bytes, _: &mut Transaction) -> Result<Bytes> {
        Ok(command)
    }

    fn prepare(&self, _: &[Bytes], _: &mut Transaction) -> Result<()> {
        Err(Error::WouldBlock)
    }
}

/// Adds its command to one row, undoes that if it ends with `!`, and replies with the row.
struct Diarist;

impl StateMachine for Diarist {
    fn execute(&self, command: Bytes, tx: &mut Transaction) -> Result<Bytes> {
        let key = tx.slot().0.to_be_bytes();
        if !tx.extend_inline(&key, &command, |row| row.body_len() < 200) {
            tx.insert_inline(&key, b"", command.clone());
        }
        assert!(tx.written_bytes() >= command.len());
        if command.ends_with(b"!") {
            tx.discard();
        }
        tx.body(&tx.get(&key)?.expect("the first command is kept"))
    }
}

fn start(machine: impl StateMachine) -> (Rig, Pipeline) {
    let options = options(1 << 20, 1000);
    let rig = Rig::new(in_memory(&options).0, options.clone());
    let executor = Executor::new(rig.reader.clone(), Arc::new(machine), options, rand::make_rng());
    (rig, Pipeline::new(executor))
}

fn replies(ran: &Ran) -> Vec<Bytes> {
    ran.batches.iter().flat_map(|it| it.replies.clone()).map(Result::unwrap).collect()
}

#[test]
fn a_body_that_grows_keeps_nothing_of_a_command_that_was_undone() {
    let (rig, mut pipeline) = start(Diarist);
    let commands = ["a".to_owned(), "b".into(), "x".repeat(150) + "!", "c".into()];
    let work = rig.work(commands.map(Bytes::from).into());
    // Encoding the batch checks that its bytes were counted rightly.
    let ran = pipeline.job(work, u64::MAX).run().unwrap();
    assert_eq!(replies(&ran), ["a", "ab", "ab", "abc"]);
}

/// CO1.
#[test]
fn a_look_ahead_that_would_wait_for_the_disk_fails_no_run() {
    let (rig, mut pipeline) = start(ColdStart);
    let ran = pipeline.job(rig.work(vec!["command".into()]), u64::MAX).run().unwrap();
    assert_eq!(replies(&ran), ["command"]);
}

#[test]
fn a_run_sees_all_earlier_turns_whatever_snapshot_it_looked_its_rows_up_in() {
    let ((mut rig, mut pipeline), mut rng) = (start(Script), StdRng::seed_from_u64(0));
    let (mut out, mut model) = (VecDeque::new(), Map::new());
    for turn in 0..2000 {
        while out.len() < 3 {
            let [read, written] = [(); 2].map(|()| rng.random_range(0..6).to_string());
            let write = if rng.random_bool(0.8) { put(written, turn) } else { delete(written) };
            let scans =
                [None, Some(b"4"), Some(b"5")].map(|to| Step::Scan(b"2".into(), to.map(Vec::from)));
            let steps = [&[Step::Get(read.into()), write][..], &scans].concat();
            out.push_back((pipeline.job(rig.work(vec![encode(&steps)]), u64::MAX), steps));
        }
        let (job, steps) = out.remove(rng.random_range(0..3)).unwrap();
        let mut ran = job.run().unwrap();
        assert_eq!(ran.turn, turn as u64);
        assert!(replies(&ran) == [follow(&mut model, &steps)], "turn {turn} read wrongly");
        rig.propose(ran.batches.remove(0).proposal, vec![steps]);
        rig.commit(rng.random_range(0..3));
    }
    rig.commit(usize::MAX);
    rig.check();
}

#[test]
fn chunks_that_overtake_each_other_lose_no_row_and_undo_no_write() {
    let most_out = [0, 1, usize::MAX].map(pass_beside_writes);
    assert_eq!(most_out, [1, 1, 3]);
}

/// Returns the most chunks that were out at once.
fn pass_beside_writes(overlap_bytes: usize) -> usize {
    const KEYS: usize = 60_000;
    let (options, mut rng) = (options(16 << 20, 1000), StdRng::seed_from_u64(0));
    let mut rig = Rig::new(in_memory(&options).0, options.clone());
    for first in (0..KEYS).step_by(500) {
        rig.write((first..first + 500).map(|key| put(key, 1)).collect());
    }
    rig.execute(vec![vec![Step::BeginPass(Pass::Headers)]], None);
    rig.commit(usize::MAX);
    let executor = Executor::new(rig.reader.clone(), Arc::new(Script), options, rand::make_rng());
    let (mut scanner, mut pipeline) = (Scanner::new(&executor), Pipeline::new(executor));
    let (end, mut out, mut most_out) = (rig.reader.applied(), Vec::new(), 0);
    scanner.overlap_within(overlap_bytes);
    for turn in 0..200 {
        while let Some(job) = scanner.next_job() {
            scanner.finish(job.run().unwrap());
        }
        while out.len() < 3 {
            let mut key = || rng.random_range(0..KEYS);
            let steps = Vec::from_iter((0..50).flat_map(|_| [put(key(), turn), delete(key())]));
            rig.pass(Duration::from_millis(100));
            let work = Work { chunk: scanner.take_chunk(), ..rig.work(vec![encode(&steps)]) };
            out.push((work.chunk.is_some(), pipeline.job(work, u64::MAX), vec![steps]));
        }
        most_out = most_out.max(out.iter().filter(|it| it.0).count());
        let (_, job, mut commands) = out.remove(rng.random_range(0..3));
        let ran = job.run().unwrap();
        scanner.consult(&ran.standing);
        for batch in ran.batches {
            rig.propose(batch.proposal, std::mem::take(&mut commands));
        }
        rig.commit(rng.random_range(0..6));
    }
    rig.commit(usize::MAX);
    assert!(rig.reader.snapshot().trim() >= end, "the pass did not end");
    rig.check();
    most_out
}

#[test]
fn runs_that_are_out_together_share_one_credit() {
    let (rig, mut pipeline) = start(Script);
    let work =
        |first| rig.work((first..first + 4).map(|key| encode(&vec![put(key, 1000)])).collect());
    let jobs = [0, 4, 8].map(|first| pipeline.job(work(first), 5500));
    assert_eq!(jobs.map(|job| replies(&job.run().unwrap()).len()), [4, 2, 0]);
}

#[test]
fn an_overtaken_run_neither_turns_the_clock_back_nor_counts_time_twice() {
    let (rig, mut pipeline) = start(Timekeeper);
    let (seconds, epoch) = (Duration::from_secs, SystemTime::UNIX_EPOCH);
    let times = [(10, None), (12, Some(2)), (15, Some(3)), (19, Some(4))];
    let [a, b, c, d] = times.map(|(at, since)| {
        let (now, since_last_run) = (epoch + seconds(at), since.map(seconds));
        pipeline.job(Work { now, since_last_run, ..rig.work(vec!["time".into()]) }, u64::MAX)
    });
    for (job, at, since) in [(b, 12, None), (a, 12, Some(0)), (d, 19, Some(7)), (c, 19, Some(0))] {
        let expected = encode(&(epoch + seconds(at), since.map(seconds)));
        assert_eq!(replies(&job.run().unwrap()), [expected]);
    }
}

#[test]
fn no_run_follows_one_that_failed() {
    let (rig, mut pipeline) = start(Timekeeper);
    let jobs = ["", "time"].map(|it| pipeline.job(rig.work(vec![it.into()]), u64::MAX));
    assert_eq!(jobs.map(|job| matches!(job.run(), Err(Error::Trimmed))), [true; 2]);
}
