//! What a change from one `cluster.toml` to the next would do: the lines that differ, and the harm
//! that an administrator must agree to.

use std::collections::{BTreeMap, BTreeSet};

use bytesize::ByteSize;
use humantime::format_duration;
use itertools::Itertools;
use toml::{Table, Value};

use crate::{Cluster, Error, HISTORY_BYTES_MIN, Violation, lines};

pub struct Change<'a> {
    pub old: &'a Cluster,
    pub new: &'a Cluster,
}

impl Change<'_> {
    /// Refuses what only a file of an earlier format may have, unless the old one has it too.
    pub fn check(&self) -> Result<(), Error> {
        let Self { old, new } = self;
        let mut found = Vec::from_iter(new.slips().iter().cloned());
        found.retain(|slip| !old.slips().iter().any(|earlier| is_no_worse(slip, earlier)));
        // Once every provider is named, a zone must not pass for a company of its own.
        if old.unnamed_providers().next().is_none() {
            found.extend(new.unnamed_providers().map(|zone| Violation::NoProvider(zone.into())));
        }
        for (before, client) in new.clients().filter_map(|it| Some((old.client(&it.name)?, it))) {
            for ((_, earlier), (key, right)) in before.rights().into_iter().zip(client.rights()) {
                let widened = Violation::Widened { client: client.name.clone(), key };
                found.extend(right.reinterpret(earlier).then_some(widened));
            }
        }
        if found.is_empty() {
            return Ok(());
        }
        Err(Error::Refused { path: new.path().into(), findings: lines::locate(found, new.text()) })
    }

    /// Each setting that goes or comes, after `-` or `+`. Comments and layout do not count.
    pub fn lines(&self) -> Vec<String> {
        let [old, new] = [self.old, self.new].map(|it| settings(it.text()));
        let gone = old.difference(&new).map(|(name, value)| (name, '-', value));
        let come = new.difference(&old).map(|(name, value)| (name, '+', value));
        let all = gone.chain(come).sorted_by_key(|&(name, ..)| name);
        all.map(|(name, sign, value)| format!("{sign} {name} = {value}")).collect()
    }

    /// How it could discard history or refuse writes, now or once the records have grown.
    pub fn dangers(&self) -> Vec<String> {
        let (old, new, mut found) = (&self.old.tuning, &self.new.tuning, Vec::new());
        if new.history_age < old.history_age {
            let [old, new] = [old, new].map(|it| format_duration(it.history_age));
            found.push(format!(
                "History older than {new} is discarded for good; it was kept for {old}."
            ));
        }
        let is_smaller = match (old.history_bytes, new.history_bytes) {
            (None, new) => new.is_some(),
            (Some(old), new) => new.unwrap_or(HISTORY_BYTES_MIN) < old,
        };
        if is_smaller {
            let [old, new] = [old, new].map(|it| match it.history_bytes {
                Some(bytes) => ByteSize(bytes).to_string(),
                None => format!("a quarter of the live bytes or {}", ByteSize(HISTORY_BYTES_MIN)),
            });
            found.push(format!("History beyond {new} is discarded for good; it could take {old}."));
        }
        if new.audit_age < old.audit_age {
            let age = format_duration(new.audit_age);
            found.push(format!("The audit trail older than {age} is discarded for good."));
        }
        match (old.audit_bytes, new.audit_bytes) {
            (old, Some(new)) if old.is_none_or(|old| new < old) => found
                .push(format!("The audit trail beyond {} is discarded for good.", ByteSize(new))),
            (Some(_), None) => {
                found.push("The audit trail beyond its default size is discarded for good.".into())
            }
            _ => {}
        }
        let (before, limits) = (old.txn_limits(), new.txn_limits());
        if limits.operations < before.operations || limits.bytes < before.bytes {
            let (operations, bytes) = (limits.operations, ByteSize(limits.bytes as u64));
            found.push(format!(
                "Transactions of over {operations} operations or {bytes} are refused."
            ));
        }
        let mut limits = BTreeMap::<_, Vec<_>>::new();
        for node in self.new.nodes() {
            // One that is added is held against what the old file would have given it.
            let mut former = node.clone();
            former.quota_bytes = self.old.node(&node.name).and_then(|it| it.quota_bytes);
            let (old, new) = (self.old.tuning_of(&former), self.new.tuning_of(node));
            let quota = new.quota_bytes.filter(|&it| it < old.quota_bytes.unwrap_or(u64::MAX));
            let reserve = Some(new.reserve_bytes).filter(|&it| it > old.reserve_bytes);
            let quota = quota.map(|it| format!("above {} stored", ByteSize(it)));
            let reserve = reserve.map(|it| format!("below {} free", ByteSize(it)));
            for limit in quota.into_iter().chain(reserve) {
                limits.entry(limit).or_default().push(node.name.as_str());
            }
        }
        found.extend(limits.into_iter().map(|(limit, nodes)| {
            format!(
                "History is discarded for good, and writes are refused, {limit} at {}.",
                nodes.join(", ")
            )
        }));
        let floor = self.new.audit_bytes_floor();
        if old.audit_bytes.or(new.audit_bytes).is_none() && floor < self.old.audit_bytes_floor() {
            found.push(format!(
                "The audit trail beyond {}, or a quarter of the live bytes if that is more, is discarded for good.",
                ByteSize(floor)
            ));
        }
        found
    }
}

/// Shares leave a company one at a time.
fn is_no_worse(slip: &Violation, earlier: &Violation) -> bool {
    use Violation::ProviderCanRead;
    match (slip, earlier) {
        (ProviderCanRead { shares, .. }, ProviderCanRead { shares: before, .. }) => {
            shares.iter().all(|share| before.contains(share))
        }
        _ => slip == earlier,
    }
}

/// Names and values. A list of rights or of revoked keys gives one for each member.
fn settings(text: &str) -> BTreeSet<(String, String)> {
    let mut file: Table = text.parse().expect("it is a valid cluster.toml");
    file.remove("version");
    let mut all = BTreeSet::new();
    file.iter().for_each(|(name, value)| flatten(name.clone(), value, &mut all));
    all
}

fn flatten(name: String, value: &Value, all: &mut BTreeSet<(String, String)>) {
    let is_set = [".read", ".write", ".put", "revoked_keys"].iter().any(|it| name.ends_with(it));
    match value {
        Value::Table(table) => {
            table.iter().for_each(|(key, value)| flatten(format!("{name}.{key}"), value, all));
        }
        Value::Array(members) if is_set => {
            all.extend(members.iter().map(|member| (name.clone(), member.to_string())));
        }
        Value::Array(tables) if tables.iter().all(Value::is_table) => {
            for (index, table) in tables.iter().enumerate() {
                let own = table.get("name").and_then(Value::as_str).map(str::to_owned);
                flatten(format!("{name}.{}", own.unwrap_or(index.to_string())), table, all);
            }
        }
        _ => _ = all.insert((name, value.to_string())),
    }
}
