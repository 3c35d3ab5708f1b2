//! A backup, whose provider chooses every name and byte, but lacks the key.

use std::path::{Path, PathBuf};

use backup::{Archive, Place, Plan};
use bytes::Bytes;
use futures_util::TryStreamExt;

use crate::Target;
use crate::real_files::{pack, scratch, unpack};

/// What the stored backup held after each of its three runs. A provider can withhold the later ones.
const STATES: [&str; 3] =
    ["a/1=one a/2=first a/3=three", "a/1=one a/2=second", "a/1=one a/2=second b/4=four"];

/// The input is the backup's folder. It must give one of its true states or an error, and must
/// give a state if it passes `--verify`.
pub const BACKUP: Target = Target {
    name: "backup",
    seeds: || vec![pack(&stored("2"))],
    feed: |input| {
        let folder = scratch();
        unpack(input, folder.path());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        runtime.block_on(async {
            let place = Place::Folder(folder.path().into());
            let Ok(archive) = Archive::open(place, &stored("2.key")).await else { return false };
            let is_sound = backup::verify(archive.clone(), drop).await.is_ok();
            match restored(archive).await {
                Some(state) => assert!(STATES.contains(&state.as_str()), "{state}"),
                None => assert!(!is_sound),
            }
            is_sound
        })
    },
};

fn stored(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tools/backup/fixtures").join(name)
}

async fn restored(archive: Archive) -> Option<String> {
    let plan = Plan::make(archive, None).await.ok()?;
    let rows = plan.records(&Bytes::new()).try_concat().await.ok()?.into_iter();
    let mut records = Vec::from_iter(
        rows.map(|it| format!("{}={}", it.key.escape_ascii(), it.value.escape_ascii())),
    );
    records.sort();
    Some(records.join(" "))
}
