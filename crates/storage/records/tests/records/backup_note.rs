//! A backup's note is no record: it takes no revision, and outlives a restart.

use etcd_proto::{BackupNote, LoadResponse};
use prost::Message;

use crate::rig::*;

fn note(rig: &mut Rig, [log_id, through_ms, stale_ms]: [u64; 3]) -> [u64; 3] {
    let mut command = Vec::new();
    records::note_backup(
        &BackupNote { log_id, through_ms, stale_ms, backup_id: 1, ..Default::default() },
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

/// BK21 and K115a
#[test]
fn another_backup_changes_neither_the_count_nor_the_end_of_this_one() {
    let mut rig = Rig::new(FOREVER);
    let mut tell = |backup_id, count, through_ms| {
        let note = BackupNote { log_id: 7, through_ms, backup_id, count, ..Default::default() };
        let mut command = Vec::new();
        records::note_backup(&note, &mut command);
        let reply = rig.execute(vec![command.into()]).remove(0).unwrap();
        let note = LoadResponse::decode(reply).unwrap().backup.unwrap();
        (note.backup_id, note.count, note.through_ms)
    };
    tell(1, 1, 100);
    assert_eq!([tell(2, 1, 200), tell(2, 2, 300)], [(2, 1, 200), (2, 2, 300)]);
    assert_eq!([tell(1, 0, 0), tell(3, 0, 0)], [(1, 1, 100), (2, 0, 300)]);
    assert_eq!(tell(1, 2, 0), (1, 2, 100));
    // BK21: the shard has been put back by one note.
    assert_eq!([tell(1, 4, 400), tell(1, 4, 400)], [(1, 2, 100); 2]);
}
