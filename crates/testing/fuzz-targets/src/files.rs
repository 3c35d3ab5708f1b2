//! A folder of segments, and `cluster.toml`.

use std::sync::Arc;

use config::{Cluster, Load, Plan};
use segments::{Disk, Keyring, Log, MemoryDisk, Options, Salt};

use crate::fixture::{DEV, contents, disk_with, disk_with_log, log_on};
use crate::{Target, join, split};

const OPTIONS: Options = Options { segment_bytes: 1024 };

/// The input is a name, its file's content, another name, and so on.
pub const SEGMENTS: Target = Target {
    name: "segments",
    seeds: || {
        let disk = disk_with_log(&[&[1; 500][..], b"", &[2; 500], b"fourth", b"fifth"]);
        let files = disk.list().unwrap().into_iter();
        vec![join(files.flat_map(|(name, _)| [name.clone().into(), contents(&*disk, &name)]))]
    },
    feed: |input| {
        let pieces = split(input);
        let files = pieces.as_chunks().0.iter().filter_map(|[name, content]| {
            let name = str::from_utf8(name).ok()?;
            Some((name, with_right_checksums(name, content.to_vec())))
        });
        let files = Vec::from_iter(files);
        for (_, content) in &files {
            let Ok(exhibits) = acceptor::exhibits(content.clone().into()) else { continue };
            assert_eq!(exhibits.iter().map(|(length, _)| length).sum::<usize>(), content.len());
        }
        use_log(disk_with(files)).is_ok()
    },
};

/// The input is the payload of an entry in an encrypted segment.
pub const ENCRYPTED_ENTRY: Target = Target {
    name: "encrypted-entry",
    seeds: || {
        let disk = Arc::new(MemoryDisk::new());
        let mut log = Log::open_with(disk.clone(), OPTIONS, Some(Keyring::default())).unwrap();
        log.append(&[SECRET]).and_then(|()| log.sync()).unwrap();
        log_on(with_version(disk, ".v3.", ".v2."))
    },
    feed: |input| {
        let disk = with_version(disk_with_log(&[input]), ".v2.", ".v3.");
        let log = segments::Reader::open_with(disk, Some(Keyring::default())).unwrap();
        log.read_part(0, 2, 3).into_iter().for_each(|part| assert!(part == SECRET[2..5]));
        log.read(0).inspect(|entry| assert!(*entry == SECRET)).is_ok()
    },
};

const SECRET: &[u8] = b"a record";

fn with_version(disk: Arc<MemoryDisk>, from: &str, to: &str) -> Arc<MemoryDisk> {
    for (name, _) in disk.list().unwrap() {
        disk.rename(&name, &name.replace(from, to)).unwrap();
    }
    disk
}

pub const CONFIGURATION: Target = Target {
    name: "configuration",
    seeds: || {
        let text = DEV.to_toml();
        let (layout, tuning) = text.split_once("[tuning]").unwrap();
        let layout = layout.lines().filter(|line| !line.starts_with('#')).collect::<Vec<_>>();
        let shared = "trusted = false\nprovider = \"a\"";
        let layout = layout.join("\n").replacen("trusted = false", shared, 1);
        let tuning = tuning.replace("\n# ", "\n") + "log_to_live_ratio = 2.0\n";
        vec![format!("{layout}\n[tuning]{tuning}").into()]
    },
    feed: |input| match Cluster::parse(&String::from_utf8_lossy(input), "cluster.toml") {
        Ok(cluster) => !Plan::new(&cluster, Load::default()).to_string().is_empty(),
        Err(error) => error.to_string().is_empty(),
    },
};

/// What an operator gives to `init`. The `cluster.toml` that is made of it must load.
pub const DESCRIPTION: Target = Target {
    name: "description",
    seeds: || {
        let lines = config::EXAMPLE_DESCRIPTION.lines().filter(|line| !line.starts_with('#'));
        let example = Vec::from_iter(lines).join("\n");
        let lab = "[[client]]\nname = 'lab'\nread = ['patient/*/lab/']\nput = ['patient/*/new/']";
        vec![format!("shards = 3\nspread = ['patient/']\n{example}\n{lab}").into()]
    },
    feed: |input| {
        let folder = crate::real_files::scratch();
        let path = folder.path().join("description.toml");
        std::fs::write(&path, input).unwrap();
        let laid_out = config::lay_out(&path, DEV.id).map_err(|error| error.to_string());
        laid_out.map(|text| Cluster::parse(&text, "cluster.toml").unwrap()).is_ok()
    },
};

fn use_log(disk: Arc<dyn Disk>) -> segments::Result<()> {
    let mut log = Log::open(disk.clone(), OPTIONS)?;
    let (reader, span) = (log.reader(), log.span());
    let found = reader.scrub(span.clone(), usize::MAX)?;
    let intact = found.iter().all(|found| matches!(found, segments::Found::Intact(..)));
    _ = reader.read_part(span.start, 1, 100);
    if let Some(damaged) = log.damage_at_open().first() {
        log.repair(damaged.start, &[vec!["repaired".into()]])?;
    }
    log.append(&[b"more"])?;
    log.trim(span.start + 1)?;
    log.purge()?;
    log.truncate(span.end)?;
    Log::open(disk, OPTIONS)?.reader().salvage(log.span(), 64)?;
    if intact && !found.is_empty() { Ok(()) } else { Err(segments::Error::PastEnd) }
}

/// Those of each header and of the offset table. A payload's is left to be right or wrong.
fn with_right_checksums(name: &str, mut file: Vec<u8>) -> Vec<u8> {
    let serial: u64 = name.split('.').nth(1).and_then(|it| it.parse().ok()).unwrap_or_default();
    let Some(salt) = name.split('.').nth(2).and_then(Salt::from_hex) else { return file };
    for at in 0..file.len().saturating_sub(31) {
        if file[at..].starts_with(&[0xb1, 0x1d, 0x10, 0x96]) {
            let mac = salt.mac(&[serial, at as u64], &file[at..at + 24]);
            file[at + 24..at + 32].copy_from_slice(&mac);
        }
    }
    if let Some((first, _)) = name.split_once('-').filter(|_| !name.contains("open"))
        && let Ok(first) = first.parse::<u64>()
        && let Some((covered, mac)) = file.split_last_chunk_mut()
        && let Some((table, checksum)) = covered.split_last_chunk_mut::<4>()
        && let Some(entries) = table.last_chunk().copied().map(u32::from_le_bytes)
        && let Some(at) = table.len().checked_sub(4 * (entries as usize + 2))
    {
        *checksum = crc32fast::hash(&[&first.to_le_bytes(), &table[at..]].concat()).to_le_bytes();
        *mac = salt.mac(&[serial, u64::MAX, first], &covered[at..]);
    }
    file
}
