//! Remembers how far the newest backup reaches, so that any keeper can tell when it has gone stale.
//! Once upgraded, each backup also has a row of its own, so that no other can hide that it has gone back.

use bytes::Bytes;
use etcd_proto::{BackupNote, LoadResponse};
use prost::Message;
use store::{Error, Row, Transaction, View};

use crate::rows::inconsistent;
use crate::{Failure, Rejection, load, rejection};

/// Opens the command, and is the row's key.
pub(crate) const BACKUP: u8 = b'n';

/// It changes no record and takes no revision. The reply holds a [`LoadResponse`], with that
/// backup's own last note if there is one.
pub fn note_backup(note: &BackupNote, to: &mut Vec<u8>) {
    to.push(BACKUP);
    note.encode_raw(to);
}

/// A full disk must not stop a backup, so the note is then only read.
pub(crate) fn execute(command: Bytes, tx: &mut Transaction) -> Result<Bytes, Failure> {
    let news = BackupNote::decode(command.slice(1..)).or(Err(Rejection::Malformed))?;
    let mut note = decode(tx.get(&[BACKUP])?)?;
    let log_id = if note.log_id == 0 { news.log_id } else { note.log_id };
    let next = BackupNote { log_id, count: 0, ..if news.through_ms == 0 { note } else { news } };
    if next != note && !tx.is_held() {
        note = next;
        tx.put(&[BACKUP], &note.encode_to_vec(), Bytes::new());
    }
    let (key, own) = own_row(tx, log_id, news.backup_id)?;
    let count = own.map_or(0, |it| it.count) + 1;
    // A count that has gone back stays there, so that no number of tries can make it up.
    if (1..=count).contains(&news.count) && !tx.is_held() {
        note = BackupNote { count, ..own.filter(|_| news.through_ms == 0).unwrap_or(note) };
        tx.put(&key, &note.encode_to_vec(), Bytes::new());
    } else {
        note = own.unwrap_or(note);
    }
    Ok(rejection::accept(&LoadResponse { backup: Some(note), ..Default::default() }))
}

/// The last of that backup if it has any, or else of all. All zero if no backup has ever begun.
pub fn backup_note(view: &impl View, backup_id: Option<u64>) -> Result<BackupNote, Error> {
    let newest = decode(view.get(&[BACKUP])?)?;
    let own = backup_id.map(|id| own_row(view, newest.log_id, id)).transpose()?;
    let loaded_revision = load::loaded_revision(view)?;
    Ok(BackupNote { loaded_revision, ..own.and_then(|it| it.1).unwrap_or(newest) })
}

/// A salvaged store still has the rows of the lost cluster, under another id.
fn own_row(
    view: &impl View,
    log_id: u64,
    backup_id: u64,
) -> Result<(Vec<u8>, Option<BackupNote>), Error> {
    let key = [&[BACKUP][..], &log_id.to_be_bytes(), &backup_id.to_be_bytes()].concat();
    let own = view.get(&key)?.map(|row| decode(Some(row))).transpose()?;
    Ok((key, own))
}

fn decode(row: Option<Row>) -> Result<BackupNote, Error> {
    BackupNote::decode(row.as_ref().map_or(&[][..], Row::head)).map_err(|_| inconsistent())
}
