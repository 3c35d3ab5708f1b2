//! Makes the target's records equal to the source's at one revision, and checks that they are.

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream, try_join};
use tokio::sync::mpsc;
use transfer::{KeyValue, Load, one_by_one};

use super::Import;
use super::progress::Progress;

pub const STAYS_CLOSED: &str =
    "The new cluster stays closed. Empty it with --abandon, and import again";

const RUN_KEYS_MAX: usize = 4096;
const BATCHES_AT_ONCE: usize = 12;

impl Import {
    /// It compares the two lists of keys, and fetches only the records that differ. So it also resumes
    /// an interrupted copy, and carries one forward to a later revision.
    pub(super) async fn copy_records(&self, load: &Load, revision: i64) -> Result<()> {
        let total = self.source.count(revision).await?;
        let (runs, mut to_fetch) = mpsc::channel(4);
        let to_fetch = stream::poll_fn(move |context| to_fetch.poll_recv(context));
        let mut progress = Progress::new("records copied");
        let records = self.source.fetch(to_fetch.map(Ok).boxed(), revision);
        let copying = records.try_for_each_concurrent(BATCHES_AT_ONCE, |records| {
            progress.count(&records);
            progress.report_if_due(|| format!("; the source has {total}"));
            async { load.set_records(self.copies_of(records)).await }
        });
        try_join!(self.compare_keys(load, revision, runs), copying)?;
        progress.report("");
        Ok(())
    }

    /// Removes the records that only the target has, and sends the runs of adjacent keys to fetch.
    async fn compare_keys(
        &self,
        load: &Load,
        revision: i64,
        runs: mpsc::Sender<Vec<KeyValue>>,
    ) -> Result<()> {
        let mut theirs = one_by_one(self.source.keys(Bytes::new(), revision));
        let mut ours = load.read_all(Bytes::new(), 0, true);
        let (mut run, mut removed, mut held) = (Vec::new(), Vec::new(), ours.try_next().await?);
        loop {
            let wanted = theirs.try_next().await?;
            let mut is_in_place = false;
            while let Some(old) =
                held.take_if(|it| wanted.as_ref().is_none_or(|new| it.key <= new.key))
            {
                match wanted.as_ref().filter(|new| new.key == old.key) {
                    Some(new) => is_in_place = self.is_same(new, &old),
                    None => removed.push(KeyValue { key: old.key, ..Default::default() }),
                }
                if removed.len() == RUN_KEYS_MAX {
                    load.set_records(std::mem::take(&mut removed)).await?;
                }
                held = ours.try_next().await?;
            }
            if !run.is_empty() && (is_in_place || wanted.is_none() || run.len() == RUN_KEYS_MAX) {
                // If the copying has failed, its error is the one to show.
                _ = runs.send(std::mem::take(&mut run)).await;
            }
            match wanted {
                Some(_) if is_in_place => {}
                Some(new) => run.push(new),
                None => return load.set_records(removed).await,
            }
        }
    }

    /// Reads both sides again, and compares every record from the key `from` on, which it moves along.
    /// It stops early once it has compared `enough`.
    pub(super) async fn check_records(
        &self,
        revision: i64,
        from: &mut Bytes,
        mut enough: usize,
    ) -> Result<()> {
        // Each batch covers the keys since the one before, and an empty one covers the rest.
        let batches =
            self.source.records(from.clone(), revision).chain(stream::iter([Ok(Vec::new())]));
        let mut covered = from.clone();
        let pairs =
            batches.map_ok(|theirs| {
                let end = Bytes::from([theirs.last().map_or(&[][..], |it| &it.key), &[0]].concat());
                let start = std::mem::replace(&mut covered, end.clone());
                async move {
                    Ok((theirs, self.target.read_range(start, end.clone(), revision).await?, end))
                }
            });
        let (mut pairs, mut progress) =
            (pairs.try_buffered(BATCHES_AT_ONCE), Progress::new("records checked"));
        while enough > 0
            && let Some((theirs, ours, end)) = pairs.try_next().await?
        {
            let alike = theirs.iter().zip(&ours).take_while(|(a, b)| self.is_same(a, b)).count();
            let describe = |records: &[KeyValue]| match records.get(alike) {
                Some(record) => format!("one of revision {}", record.mod_revision),
                None => "none".into(),
            };
            ensure!(
                alike == theirs.len().max(ours.len()),
                "the records differ: where the source has {}, the new cluster has {}. {STAYS_CLOSED}",
                describe(&theirs),
                describe(&ours)
            );
            progress.count(&ours);
            progress.report_if_due(String::new);
            (*from, enough) = (end, enough.saturating_sub(alike));
        }
        progress.report("");
        Ok(())
    }
}
