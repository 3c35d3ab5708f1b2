//! Reads every byte of a backup, without a cluster, and names all that is missing or damaged.

use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use futures_util::future::ready;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::pack::Pack;
use crate::selection::PACKS_AT_ONCE;
use crate::{Archive, Plan, Refusal, Say, Spans, Time, spawn};

const REPORT_INTERVAL: Duration = Duration::from_secs(5);
const FLAWS_NAMED_MAX: usize = 100;

pub struct Verified {
    pub cluster: paxos::ClusterId,
    pub bytes: u64,
    /// At the newest time.
    pub records: usize,
    pub spans: Spans,
}

pub async fn verify(archive: Archive, say: Say) -> Result<Verified> {
    let newest = archive.newest().await?;
    let read = |pack: Pack| {
        let archive = archive.clone();
        spawn(async move { pack.read(&archive).await.map(|_| pack.bytes) })
    };
    let entries = archive.back_from(&newest, newest.oldest());
    let packs = entries.map_ok(|it| stream::iter(it.packs).map(anyhow::Ok)).try_flatten();
    let mut sizes = pin!(packs.map_ok(read).try_buffer_unordered(PACKS_AT_ONCE));
    let (mut bytes, mut flaws, mut reported) = (0, Vec::new(), Instant::now());
    while let Some(size) = sizes.next().await.filter(|_| flaws.len() < FLAWS_NAMED_MAX) {
        match size {
            Err(error) if error.is::<Refusal>() => flaws.push(error.to_string()),
            size => bytes += size?,
        }
        if reported.elapsed() >= REPORT_INTERVAL {
            say(format!("Read {} so far.", ByteSize(bytes)));
            reported = Instant::now();
        }
    }
    match archive.listed_erasures(&newest).await {
        Err(error) if error.is::<Refusal>() => flaws.push(error.to_string()),
        listed => drop(listed?),
    }
    ensure!(flaws.is_empty(), "{}", flaws.join("\n"));

    let choices = Plan::make(archive.clone(), None).await?.choices(&Bytes::new());
    let counts = choices.map_ok(|it| it.chosen.into_iter().filter(|&it| it).count());
    let records = counts.try_fold(0, |sum, count| ready(Ok(sum + count))).await?;
    Ok(Verified {
        cluster: paxos::ClusterId(newest.cluster),
        bytes,
        records,
        spans: newest.times(Time::now()),
    })
}
