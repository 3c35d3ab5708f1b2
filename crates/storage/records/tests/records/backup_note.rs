//! A backup's note is no record: it takes no revision, and outlives a restart.

use etcd_proto::{BackupNote, LoadResponse};
use prost::Message;

use crate::rig::*;

fn note(rig: &mut Rig, [log_id, through_ms, stale_ms]: [u64; 3]) -> [u64; 3] {
    let mut command = Vec::new();
    records::note_backup(
        &BackupNote { log_id, through_ms, stale_ms, backup_id: 1, count: 0 },
        &mut command,
    );
    let reply = rig.execute(vec![command.into()]).remove(0).unwrap();
    rig.commit();
    let note = LoadResponse::decode(reply).unwrap().backup.unwrap();
    [note.log_id, note.through_ms, note.stale_ms]
}

#[test]
fn the_first_log_id_and_the_last_times_are_kept() {
    let mut rig = Rig::new(FOREVER);
    assert_eq!(note(&mut rig, [7, 0, 0]), [7, 0, 0]);
    assert_eq!(note(&mut rig, [8, 100, 900]), [7, 100, 900]);
    assert_eq!(note(&mut rig, [9, 200, 300]), [7, 200, 300]);
    rig.save();
    let mut rig = rig.restart(FOREVER, crate::counts::options(8));
    assert_eq!(note(&mut rig, [10, 0, 0]), [7, 200, 300]);
    assert_eq!(rig.revision(), 1);
}

#[test]
fn a_salvaged_store_has_no_backup() {
    let mut rig = Rig::new(FOREVER);
    note(&mut rig, [7, 100, 900]);
    rig.execute(vec![records::leap_over(2..records::LEAP_END_MIN)]).remove(0).unwrap();
    assert_eq!(note(&mut rig, [8, 0, 0]), [8, 0, 0]);
}
