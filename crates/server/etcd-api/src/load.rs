//! An administrator's steps in filling an empty cluster. `records/load.rs` has the rules.

use etcd_proto::load_request::Step;
use etcd_proto::{BackupNote, LoadRequest, LoadResponse, LoadRows, RangeRequest};
use prost::Message;
use records::{Chunk, Rejection};
use tonic::Status;

use crate::administration::Administration;
use crate::answer::{Answer, CHUNK};
use crate::errors;

impl Administration<'_> {
    pub async fn load(
        self,
        request: LoadRequest,
        witness: &trail::Witness,
    ) -> Result<Answer, Status> {
        match &request.step {
            Some(Step::Records(it) | Step::Changes(it)) if !self.holds_all(it) => {
                Err(errors::rejected(Rejection::SpansShards))
            }
            Some(Step::Read(range)) => self.read_loaded(range.clone()).await,
            // A log that takes no command must not stop a backup.
            &Some(Step::Backup(BackupNote { through_ms: 0, count: 0, backup_id, .. })) => {
                self.read(move |view| {
                    let backup = Some(records::backup_note(view, Some(backup_id))?);
                    Ok(LoadResponse { backup, ..Default::default() }.encode_to_vec())
                })
                .await
            }
            Some(Step::Backup(note)) => {
                self.execute(witness, |to| records::note_backup(note, to)).await
            }
            _ => self.execute(witness, |to| records::load_command(&request, to)).await,
        }
    }

    fn holds_all(&self, rows: &LoadRows) -> bool {
        let keys = rows.rows.iter().flat_map(|row| &row.kv).map(|kv| &kv.key);
        keys.chain(&rows.branches).all(|key| self.api.shard_map.shard_of(key) == self.shard)
    }

    async fn read_loaded(self, range: RangeRequest) -> Result<Answer, Status> {
        self.read(move |view| {
            let Chunk { kvs, next, .. } = Chunk::open(records::read_loaded(view, &range, CHUNK)?)?;
            let rest = LoadResponse { next: next.unwrap_or_default(), ..Default::default() };
            Ok([&kvs[..], &rest.encode_to_vec()].concat())
        })
        .await
    }
}
