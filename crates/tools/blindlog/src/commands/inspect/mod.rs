//! `blindlog inspect`: shows an auditor what an acceptor's disk reveals.
//!
//! It needs no configuration and no key, since a provider would not either. Given the public key,
//! it also checks the keepers' signatures. It takes no lock and writes nothing.

mod fragments;
mod noise;
mod report;
mod signatures;
mod tally;

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::{fs, io};

use acceptor::Exhibit;
use anyhow::{Context, Result, ensure};
use config::Cluster;
use dealing::VerifyingKey;
use indicatif::ProgressIterator;
use paxos::Fragment;

use self::signatures::Signatures;
use self::tally::Tally;
use crate::commands::recover::untrusted_disk::FILE_BYTES_MAX;
use crate::output::{counted, say};

#[derive(clap::Args)]
pub struct Args {
    /// An acceptor's data/NAME/, or a copy of it. The acceptor may be running
    folder: PathBuf,
    /// Instead of the summary, list every share's and fragment's label and size as CSV
    #[arg(long)]
    csv: bool,
    /// Check the signatures in the folder with the public key in this cluster.toml
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let cannot_read = |path: &Path| format!("cannot read {path:?}");
    let paths = files_under(&args.folder).with_context(|| cannot_read(&args.folder))?;
    let key = args.config.map(|path| Cluster::load(path)?.public_key()).transpose()?;
    let mut signatures = key.map(|key| Signatures::new(VerifyingKey(key.0)));
    if args.csv {
        say("file,offset,cluster,shard,slot,dealing,previous,share,committed,synced,value,bytes");
    }
    let mut tally = Tally::default();
    for path in paths.iter().progress() {
        let name = path.strip_prefix(&args.folder)?;
        let metadata = match fs::symlink_metadata(path) {
            Ok(metadata) if metadata.is_file() && metadata.len() <= FILE_BYTES_MAX => metadata,
            Err(error) if error.kind() == ErrorKind::NotFound => {
                tally.vanished_files += 1;
                continue;
            }
            _ => {
                tally.alarms.push(format!("{name:?} was not read: no acceptor makes such a file."));
                continue;
            }
        };
        match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => tally.vanished_files += 1,
            read => {
                let bytes = read.with_context(|| cannot_read(path))?;
                if tally.add_directory(name, metadata.modified()?, &bytes) {
                    continue;
                }
                tally.fragments.add_file(name, &bytes);
                let exhibits =
                    acceptor::exhibits(bytes.into()).with_context(|| cannot_read(path))?;
                if args.csv {
                    list(name, &exhibits);
                }
                tally
                    .alarms
                    .extend(signatures.as_mut().and_then(|it| it.check_file(name, &exhibits)));
                tally.add_file(name, metadata.modified()?, exhibits);
            }
        }
    }
    ensure!(
        !tally.seats.is_empty(),
        "{} holds no hard state and no share, so it is not an acceptor's folder. If it is a keeper's, \
         it holds all that it takes to read the records",
        args.folder.display()
    );
    tally.conclude();
    if !args.csv {
        say(report::write(&tally, key.is_some()));
    }
    let alarms = &tally.alarms;
    ensure!(
        alarms.is_empty(),
        "found {} that should not be on an acceptor's disk:\n  - {}",
        counted(alarms.len(), "thing"),
        alarms.join("\n  - ")
    );
    Ok(())
}

/// Sorted, and without following links.
fn files_under(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            files.extend(files_under(&entry.path())?);
        } else {
            files.push(entry.path());
        }
    }
    files.sort();
    Ok(files)
}

fn list(name: &Path, exhibits: &[(usize, Exhibit)]) {
    let mut offset = 0;
    for (length, exhibit) in exhibits {
        if let Exhibit::Share { entry, synced } = exhibit {
            let paxos::Tag { cluster, shard, slot, dealing, previous } = entry.share.tag;
            say(format!(
                "{name:?},{offset},{cluster},{shard},{slot},{dealing},{previous},{},{},{synced},,{}",
                entry.share.number,
                entry.watermarks.unverified().committed,
                entry.share.body.len()
            ));
        } else if let Exhibit::Fragment(Fragment { address, body, .. }) = exhibit {
            say(format!(
                "{name:?},{offset},,,{},,,,,,{},{}",
                address.slot,
                address.index,
                body.len()
            ));
        }
        offset += length;
    }
}
