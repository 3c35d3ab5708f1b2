//! Values that can be read, and yet cannot be what their writer meant. A file of format 3 may have
//! none. One of format 2 may keep those that are committed, and gain no more.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytesize::{ByteSize, KIB, MIB};
use humantime::format_duration;
use toml::{Table, Value};

use super::Violation;
use crate::earlier;
use crate::layout::Layout;
use crate::spelling::{Spelling, is_odd_address};

/// A bare number below this has lost its unit. These are sizes of disks and of memory.
const ROOMS: [&str; 7] = [
    "quota_bytes",
    "hot_bytes",
    "history_bytes",
    "audit_bytes",
    "reserve_bytes",
    "log_bytes_floor",
    "cache_bytes",
];
const BARE_ROOM_MIN: u64 = MIB;
const BARE_SIZE_MIN: u64 = 4 * KIB;
/// Whatever the unit: not one record would fit.
const ROOM_MIN: u64 = KIB;

const fn millis(from: u64, to: u64) -> RangeInclusive<Duration> {
    Duration::from_millis(from)..=Duration::from_millis(to)
}

/// Wide enough for any network, and too narrow for a default's number with another unit.
const TIMES: [(&str, RangeInclusive<Duration>); 8] = [
    ("election_timeout", millis(10, 300_000)),
    ("request_timeout", millis(100, 3_600_000)),
    ("batch_interval", millis(0, 1000)),
    ("history_age", Duration::from_secs(1)..=Duration::MAX),
    ("audit_age", Duration::from_secs(1)..=Duration::MAX),
    ("repair_time", Duration::from_mins(1)..=Duration::MAX),
    ("redeal_time", Duration::from_mins(1)..=Duration::MAX),
    ("scrub_time", Duration::from_mins(1)..=Duration::MAX),
];

/// `file` has been read as `layout`, in which units and the like are no longer seen.
pub fn find(layout: &Layout, file: &Table, found: &mut Vec<Violation>) {
    let tuning = file.get("tuning").map(|table| ("[tuning]", table));
    let nodes = file.get("node").and_then(Value::as_array).into_iter().flatten();
    let nodes = layout.nodes.iter().map(|node| node.name.as_str()).zip(nodes);
    for (owner, table) in tuning.into_iter().chain(nodes) {
        for (key, value) in table.as_table().into_iter().flatten() {
            let written = value.as_str().map_or_else(|| value.to_string(), |it| it.trim().into());
            found.extend(problem(key, &written).map(|problem| Violation::Unmeant {
                owner: owner.into(),
                key: key.clone(),
                value: value.to_string(),
                problem,
            }));
        }
    }
    for client in &layout.clients {
        for (key, prefixes) in client.rights() {
            found.extend(prefixes.patterns().iter().map(|pattern| Violation::Pattern {
                client: client.name.clone(),
                key,
                pattern: pattern.clone(),
            }));
        }
    }
    for zone in &layout.zones {
        if Spelling::Canonical.company(zone.provider()).is_empty() {
            found.push(Violation::NoProvider(zone.name.clone()));
        }
    }
}

fn problem(key: &str, written: &str) -> Option<String> {
    match key {
        "address" | "client" => crate::units::host_of(written)
            .filter(|host| is_odd_address(&host.to_ascii_lowercase()))
            .map(|_| "write an IPv4 address as four decimal numbers, with no leading zeros".into()),
        "log_to_live_ratio" => {
            (!written.parse().is_ok_and(|it| (1.0..f64::INFINITY).contains(&it)))
                .then(|| "a log cannot be smaller than its live records; write 1.0 or more".into())
        }
        earlier::CACHE_BYTES => Some("it is now called `cache_bytes`".into()),
        "separate_value_bytes" => None,
        _ if key.contains("_bytes") => size_problem(key, written),
        _ => time_problem(key, written),
    }
}

fn size_problem(key: &str, written: &str) -> Option<String> {
    let (ByteSize(bytes), is_room) = (written.parse().ok()?, ROOMS.contains(&key));
    let bare_min = if is_room { BARE_ROOM_MIN } else { BARE_SIZE_MIN };
    if bytes < bare_min && !written.ends_with(char::is_alphabetic) {
        Some(format!(
            "without a unit that is {bytes} bytes; add the unit, as in \"{written}MB\" or \
             \"{written}GB\""
        ))
    } else {
        (is_room && bytes < ROOM_MIN)
            .then(|| format!("{bytes} bytes have no room for a record; check the unit"))
    }
}

fn time_problem(key: &str, written: &str) -> Option<String> {
    let (_, range) = TIMES.iter().find(|(name, _)| *name == key)?;
    let time = humantime::parse_duration(written).ok()?;
    let has = |unit| written.split(|it: char| !it.is_alphabetic()).any(|it| it == unit);
    let [read, least, most] = [time, *range.start(), *range.end()].map(format_duration);
    if key.ends_with("_age") && has("m") && !has("h") && !has("s") {
        Some(r#""m" could be minutes or months; write "min" or "months""#.into())
    } else if time < *range.start() {
        Some(format!("that is only {read}; check the unit, and write at least {least}"))
    } else {
        (time > *range.end())
            .then(|| format!("that is {read}; check the unit, and write at most {most}"))
    }
}
