//! Puts a [`Tally`] into words. Samples are printed field by field from the stored types, so that
//! a field added to those cannot be left out here.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use bytesize::ByteSize;
use humantime::format_rfc3339_seconds;

use super::noise::Noise;
use super::tally::Tally;
use crate::output::{counted, table};

const BAR_WIDTH: u64 = 40;
/// The end of the year 9999. A later time cannot be formatted.
const LATEST_TIME: Duration = Duration::from_secs(253_402_300_799);

pub fn write(tally: &Tally, has_checked_signatures: bool) -> String {
    let credit = match (has_checked_signatures, tally.alarms.is_empty()) {
        (false, _) => "The slots are only the folder's word; --config checks its signatures.",
        (true, true) => "Every signature in it is a keeper's, though it may be an old one.",
        (true, false) => "Something is wrong with it, so the slots are only the folder's word.",
    };
    let mut sections =
        vec![format!("{}\n  {credit}", holdings(tally)), accounts(tally), fields(tally)];
    if tally.shares.bytes() > 0 {
        sections.extend([sizes_and_times(tally), statistics("shares", &tally.shares)]);
    } else {
        sections[0] += "\n  There are no shares: it has been retired, or has only just begun.";
    }
    if tally.fragments.bytes > 0 {
        sections.extend([values(tally), statistics("fragments", &tally.fragments.noise)]);
    }
    if let absent @ 1.. = tally.stubs.saturating_sub(tally.objects) {
        sections[0] += &format!(
            "\n\n  It also has {} in cold storage, which this does not cover. Copy the node's objects \
             into a copy\n  of this folder, and inspect that.",
            counted(absent, "file")
        );
    }
    if tally.alarms.is_empty() {
        sections.push(ABSENT.to_owned());
    }
    sections.join("\n\n")
}

const ABSENT: &str = "\
What is not here

  No record's key or value, no hash of one, no revision, no client's name, and no key to decrypt
  with. There is one share number, and a record takes a threshold of them, by default three.
  This covers the folder only, not the machine's memory, its traffic, or blocks that were freed.";

fn holdings(tally: &Tally) -> String {
    let rows = tally.seats.iter().map(|((cluster, shard, number), held)| {
        [
            cluster.to_string(),
            shard.to_string(),
            number.to_string(),
            held.shares.to_string(),
            held.slots.map(|(low, high)| format!("{low} to {high}")).unwrap_or_default(),
            held.hard_state
                .as_ref()
                .map_or("no hard state".into(), |it| it.chain().start().to_string()),
            held.dealings.len().to_string(),
        ]
    });
    let header = ["CLUSTER", "SHARD", "SHARE NUMBER", "SHARES", "SLOTS", "TRIM POINT", "LEADERS"];
    format!(
        "What is here\n\n{}\n\n  Shares count even if they are below the trim point, and only wait \
         to be erased.",
        table(header, rows)
    )
}

fn accounts(tally: &Tally) -> String {
    let parts = [
        (tally.shares.bytes() + tally.copied_share_bytes, "shares"),
        (tally.fragments.bytes, "fragments of large values"),
        (tally.label_bytes, "their labels, lengths, offsets and checksums"),
        (tally.hard_state_bytes, "hard states, two copies of each"),
        (tally.zero_bytes, "zeros"),
        (tally.scrap_bytes, "scraps: the rest of what was partly overwritten, torn or damaged"),
    ];
    let total = parts.iter().map(|(bytes, _)| bytes).sum();
    let all = format!("in all, in {}", counted(tally.file_times.len(), "file"));
    let rows = parts.into_iter().chain([(total, all.as_str())]).map(|(bytes, what)| {
        format!("  {bytes:>15}  {:>6.2}%  {what}", 100.0 * bytes as f64 / total as f64)
    });
    let mut text = format!("Every byte\n\n{}", rows.collect::<Vec<_>>().join("\n"));
    if tally.vanished_files > 0 {
        let files = counted(tally.vanished_files, "file");
        text += &format!("\n\n  The acceptor is running, and moved {files} out of this count.");
    }
    text
}

fn fields(tally: &Tally) -> String {
    let mut text = "Every field".to_owned();
    if let Some(entry) = &tally.last_entry {
        let body = &entry.share.body;
        let start = first_bytes(body);
        text += &format!(
            "\n\n  A share's label gives its slot in the log, random ids of the leaders that dealt \
             that slot and\n  the one before, its number, a checksum of itself, and a keeper's signed\n  \
             word on how many slots were committed and trimmed. It counts the fragments that came with it.\n  One of them:\n\n    {}\n    and then {} bytes: {start}...",
            json(entry),
            body.len()
        );
    }
    if let Some(fragment) = &tally.fragments.last {
        text += &format!(
            "\n\n  A fragment's label gives the slot that created its value, its place in that slot, and \
             checksums of\n  itself. One of them:\n\n    {}\n    and then {} bytes: {}...",
            json(fragment),
            fragment.body.len(),
            first_bytes(&fragment.body)
        );
    }
    if let Some(hard_state) = tally.seats.values().find_map(|held| held.hard_state.as_ref()) {
        text += &format!(
            "\n\n  A hard state gives the cluster, shard and share number, the last ballot promised, \
             the slots from\n  which each leader dealt, those whose values it still awaits, and a bit for each\n  acceptor that has ever \
             voted, with keepers' signatures:\n\n    {}",
            json(hard_state)
        );
    }
    if !tally.stamps.is_empty() {
        let stamps = tally.stamps.join("\n    ");
        text += &format!("\n\n  A stamp's name gives the cluster's settings:\n\n    {stamps}");
    }
    if let Some(version) = tally.directory {
        text += &format!(
            "\n\n  The directory has each shard's members, and version {version} of cluster.toml \
             without comments or clients' rights."
        );
    }
    text
}

fn sizes_and_times(tally: &Tally) -> String {
    let [oldest, newest] =
        [tally.file_times.iter().min(), tally.file_times.iter().max()].map(|time| {
            format_rfc3339_seconds(
                (*time.expect("there are files")).clamp(UNIX_EPOCH, UNIX_EPOCH + LATEST_TIME),
            )
        });
    format!(
        "What leaks: sizes and times\n\n{}\n\n  A share's size gives that of its batch of writes, to \
         within three bytes. Under light load a\n  batch is one request, so this is the length of \
         one key, and of its value if that is small.\n  --csv lists them all.\n  No clock is stored, but the order is, and \
         which shares arrived together: these took {} flushes.\n  The files were last written \
         between {oldest} and {newest}.\n  Whoever watches the machine sees the time of every \
         write and read.",
        histogram("SHARES", &tally.sizes),
        tally.flushes,
    )
}

fn values(tally: &Tally) -> String {
    let (fragments, mut powers) = (&tally.fragments, BTreeMap::new());
    for (length, count) in &fragments.sizes {
        *powers.entry(length.max(&1).ilog2()).or_default() += count;
    }
    format!(
        "What leaks: large values\n\n{}\n\n  There are {} of {}. Each gives its value's slot, and its length \
         as padded.\n  Those that are gone from a slot have been overwritten or deleted. The running acceptor \
         is told\n  that in batches, and stores only the slot at which the last batch ended.",
        histogram("FRAGMENTS", &powers),
        counted(fragments.count() as usize, "fragment"),
        counted(fragments.sizes.len(), "size"),
    )
}

/// `counts` are by the logarithm of the size.
fn histogram(what: &str, counts: &BTreeMap<u32, u64>) -> String {
    let most = counts.values().max().expect("there are some");
    let rows = counts.iter().map(|(&power, &count)| {
        let bar = "#".repeat((count * BAR_WIDTH).div_ceil(*most) as usize);
        [format!("under {}", ByteSize(2 << power)), count.to_string(), bar]
    });
    table(["SIZE", what, ""], rows)
}

fn first_bytes(body: &[u8]) -> String {
    body.iter().take(24).map(|byte| format!("{byte:02x}")).collect()
}

fn statistics(what: &str, noise: &Noise) -> String {
    let rows = [
        [
            "entropy, in bits a byte".to_owned(),
            format!("{:.5}", noise.entropy()),
            format!("about {:.5}", noise.entropy_if_random()),
        ],
        [
            "chi-square of byte values".to_owned(),
            format!("{:.0}", noise.chi_square()),
            "200 to 320".to_owned(),
        ],
        [
            "longest run of printable text".to_owned(),
            noise.longest_text_run.to_string(),
            format!("about {:.0}", noise.longest_text_run_if_random()),
        ],
    ];
    format!(
        "What the {what} look like\n\n{}\n\n  This would show records stored in the clear. It is no \
         proof of secrecy: the threat model has that.",
        table(["", "FOUND", "IF RANDOM"], rows.into_iter())
    )
}

/// Not through a `serde_json::Value`, which cannot hold a label's numbers of 128 bits.
fn json(value: &impl serde::Serialize) -> String {
    serde_json::to_string(value).expect("every key is a string or a number")
}
