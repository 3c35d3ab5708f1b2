//! `blindlog restore --print`: shows records as they were, from a backup alone.

use std::io::{self, BufWriter, ErrorKind, Write};

use anyhow::{Result, ensure};
use backup::Plan;
use bytes::Bytes;
use futures_util::TryStreamExt;
use serde::Serialize;
use transfer::{KeyValue, one_by_one};

use crate::output::counted;

/// More than this is printed in several runs, each in the order of its keys.
const SORTED_BYTES_MAX: usize = 256 << 20;

/// Bytes that are not UTF-8 come in the field with `_hex`.
#[derive(Serialize)]
struct Line<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key_hex: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value_hex: Option<String>,
    create_revision: i64,
    mod_revision: i64,
    version: i64,
}

pub async fn records(plan: &Plan, prefix: &str) -> Result<()> {
    let mut records = one_by_one(plan.records(&Bytes::copy_from_slice(prefix.as_bytes())));
    let (mut lines, mut bytes, mut count) = (Vec::new(), 0, 0);
    loop {
        let record = records.try_next().await?;
        if let Some(record) = &record {
            // A slice would keep its whole pack in memory.
            let (key, line) = (record.key.to_vec(), line(record));
            (bytes, count) = (bytes + key.len() + line.len(), count + 1);
            lines.push((key, line));
        }
        if record.is_none() || bytes > SORTED_BYTES_MAX {
            match print_sorted(std::mem::take(&mut lines)) {
                // The reader has gone, as it does after `| head`.
                Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(()),
                printed => printed?,
            }
            bytes = 0;
        }
        if record.is_none() {
            break;
        }
    }
    let (time, cluster) = (plan.time, plan.cluster);
    ensure!(
        count > 0,
        "the backup has no record under {prefix:?} as of {time}. Check the prefix, or give an earlier --at"
    );
    eprintln!("Printed {} of cluster {cluster} as of {time}.", counted(count, "record"));
    Ok(())
}

fn line(record: &KeyValue) -> String {
    let [key, value] = [&record.key, &record.value].map(|it| str::from_utf8(it).ok());
    let line = Line {
        key,
        key_hex: key.is_none().then(|| hex::encode(&record.key)),
        value,
        value_hex: value.is_none().then(|| hex::encode(&record.value)),
        create_revision: record.create_revision,
        mod_revision: record.mod_revision,
        version: record.version,
    };
    serde_json::to_string(&line).expect("it has only text and numbers")
}

fn print_sorted(mut lines: Vec<(Vec<u8>, String)>) -> io::Result<()> {
    lines.sort_unstable();
    let mut out = BufWriter::new(io::stdout().lock());
    lines.iter().try_for_each(|(_, line)| writeln!(out, "{line}"))?;
    out.flush()
}
