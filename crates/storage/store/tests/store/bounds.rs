//! Commands that are small, and write, return or read a great deal.

use store::{COMMAND_BYTES_MAX, Options, TooLarge};

use crate::rig::{Rig, in_memory, options};
use crate::script::{Step, put};

const MIB: usize = 1 << 20;

fn rig() -> Rig {
    let options = Options { batch_bytes_max: 2 * MIB, ..options(64 << 20, 32) };
    let mut rig = Rig::new(in_memory(&options).0, options);
    rig.write(vec![put("large", MIB)]);
    rig.run_bytes_max = 4 * MIB;
    rig
}

fn get(key: &str) -> Step {
    Step::Get(key.into())
}

#[test]
fn a_run_ends_with_the_command_whose_rows_fill_it() {
    let mut rig = rig();
    let replies = rig.run((0..100).map(|row| vec![put(row, MIB)]).collect(), None);
    assert_eq!(replies.len(), 4);
    rig.commit(usize::MAX);
    rig.check();
}

#[test]
fn a_run_ends_with_the_command_whose_reply_fills_it() {
    assert_eq!(rig().run(vec![vec![get("large")]; 100], None).len(), 4);
}

#[test]
fn a_run_ends_once_it_has_read_enough() {
    let mut rig = rig();
    rig.run_bytes_max = usize::MAX;
    for _ in 0..2 {
        assert_eq!(rig.run(vec![vec![get("large")]; 100], None).len(), 64);
    }
}

#[test]
fn the_first_command_runs_however_little_room_there_is() {
    let mut rig = rig();
    rig.run_bytes_max = 0;
    assert_eq!(rig.run(vec![vec![put("first", MIB)], vec![put("second", 1)]], None).len(), 1);
}

#[test]
fn a_command_too_large_for_a_slot_is_undone_and_harms_no_other() {
    let mut rig = rig();
    let count = COMMAND_BYTES_MAX / MIB + 1;
    let rows = (0..count).map(|row| put(row, MIB));
    for huge in [rows.collect(), vec![get("large"); count]] {
        let huge = [vec![put("shared", 20)], huge].concat();
        let replies = rig.run(vec![vec![put("shared", 10)], huge], None);
        assert!(replies[0].is_ok() && replies[1] == Err(TooLarge));
        rig.write(vec![get("shared"), put("later", 10)]);
        rig.check();
    }
    assert!(rig.reader.usage().log_bytes < 2 * MIB as u64);
}
