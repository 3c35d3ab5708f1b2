//! `blindlog put` and `blindlog get`: one record, for a machine that has no etcd client.

use std::ffi::OsString;
use std::io::{Write, stdout};
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use bytes::Bytes;
use config::Cluster;
use transfer::Source;

use crate::output::say;

#[derive(clap::Args)]
pub struct Record {
    /// The administrator's cluster.toml, with pki/ beside it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The record's key, such as patient/7/allergy
    key: OsString,
}

#[derive(clap::Args)]
#[command(after_help = "Other users of this machine can see a command's arguments. \
                        Save real records with an etcd client.")]
pub struct Put {
    #[command(flatten)]
    record: Record,
    /// What to save under that key
    #[arg(allow_negative_numbers = true)]
    value: OsString,
}

pub async fn put(Put { record, value }: Put) -> Result<()> {
    let revision = record.cluster()?.put(record.key(), value.into_vec().into()).await?;
    say(format!("Saved at revision {revision}."));
    Ok(())
}

pub async fn get(record: Record) -> Result<()> {
    let found = record.cluster()?.get(record.key()).await?;
    let found = found.with_context(|| format!("there is no record {:?}", record.key))?;
    Ok(stdout().write_all(&[&found.value[..], b"\n"].concat())?)
}

impl Record {
    fn cluster(&self) -> Result<Source> {
        Source::of_cluster(&Cluster::load(&self.config)?)
    }

    fn key(&self) -> Bytes {
        self.key.clone().into_vec().into()
    }
}
