//! Finds the lines of `cluster.toml` that a [`Violation`] is about.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use itertools::Itertools;
use serde::Deserialize;
use toml::{Spanned, Value};

use crate::{Spelling, Violation};

/// A broken rule, and where to repair it. Something that is missing may have no line.
#[derive(Debug)]
pub struct Finding {
    pub violation: Violation,
    pub lines: BTreeSet<usize>,
}

type Table = Spanned<BTreeMap<String, Spanned<Value>>>;

#[derive(Deserialize)]
struct Tables {
    quorums: Table,
    zone: Vec<Table>,
    node: Vec<Table>,
    #[serde(default)]
    client: Vec<Table>,
    #[serde(default)]
    shard: Vec<Table>,
    wan: Option<Table>,
    tuning: Option<Table>,
    spread: Option<Spanned<Value>>,
    inherited_slots: Option<Spanned<Value>>,
}

/// `text` must have been read as a layout.
pub fn locate(violations: Vec<Violation>, text: &str) -> Vec<Finding> {
    let tables = toml::from_str::<Tables>(text).ok();
    let findings = violations.into_iter().dedup().map(|violation| {
        let offsets = tables.iter().flat_map(|tables| tables.offsets(&violation));
        Finding { lines: offsets.map(|offset| line_at(text, offset)).collect(), violation }
    });
    findings.collect()
}

pub fn line_at(text: &str, offset: usize) -> usize {
    1 + text[..offset].matches('\n').count()
}

impl Tables {
    fn offsets(&self, violation: &Violation) -> Vec<usize> {
        use Violation::*;
        let all = || self.zone.iter().chain(&self.node).chain(&self.client);
        let named = |name: &str, keys| at(all().filter(|it| has(it, "name", name)), keys);
        let run_by = |provider: &str| {
            let key = |zone: &Table| {
                if zone.get_ref().contains_key("provider") { "provider" } else { "name" }
            };
            let company = |it: &str| Spelling::Canonical.company(it);
            let of = |zone: &Table| zone.get_ref().get(key(zone))?.get_ref().as_str().map(company);
            self.zone.iter().filter(|zone| of(zone) == Some(company(provider))).collect_vec()
        };
        match violation {
            Arithmetic(_) | ShareUnheld(_) => at([&self.quorums], &[]),
            Duplicate { what: "the link between", .. } => at(&self.wan, &["links"]),
            Duplicate { value, .. } | ReservedName(value) => {
                let with = |key| at(all().filter(|it| has(it, key, value)), &[key]);
                ["name", "address", "client", "share"].into_iter().flat_map(with).collect()
            }
            UnknownZone { user, .. } if user == "[wan]" => at(&self.wan, &["links"]),
            UnknownZone { user: node, .. } | KeeperUntrusted { keeper: node, .. } => {
                named(node, &["zone"])
            }
            TxnLimits => at(&self.tuning, &["txn_operations_max", "txn_bytes_max"]),
            SpreadAndDepth => self.spread.iter().map(|it| it.span().start).collect(),
            MissingKey { node, .. } => named(node, &[]),
            StrayKey { node, key, .. } | ColdStorage { node, key, .. } => {
                named(node, std::slice::from_ref(key))
            }
            NoSuchShare { user, .. } => named(user, &["share"]),
            MixedTrust { provider } => at(run_by(provider), &["trusted"]),
            ProviderCanRead { provider, .. } => {
                let zones = run_by(provider);
                let is_there = |node: &&Table| {
                    zones
                        .iter()
                        .any(|zone| zone.get_ref().get("name") == node.get_ref().get("zone"))
                };
                at(self.node.iter().filter(is_there), &["zone"])
            }
            TooFewKeepers { .. } => {
                at(self.node.iter().filter(|it| has(it, "role", "keeper")), &[])
            }
            SharedMachine { nodes, .. } => {
                nodes.iter().flat_map(|node| named(node, &["machine", "address"])).collect()
            }
            Unmeant { owner, key, .. } if owner == "[tuning]" => at(&self.tuning, &[key]),
            Unmeant { owner, key, .. } => at(all().filter(|it| has(it, "name", owner)), &[key]),
            Pattern { client, key, .. } | Widened { client, key } => {
                named(client, std::slice::from_ref(key))
            }
            NeedsUpgrade(key) => {
                let tables = self.node.iter().chain(&self.tuning);
                at(tables.filter(|it| it.get_ref().contains_key(*key)), &[key])
            }
            NoProvider(zone) => named(zone, &["provider"]),
            NoAdministrator => at(self.client.first(), &[]),
            BadTable { shard, .. } => at(self.shard.get(usize::from(shard.0)), &[]),
            InheritedSlots { .. } => {
                self.inherited_slots.iter().map(|it| it.span().start).collect()
            }
            TooManyKeepers(_)
            | TooManyKeepersBeforeUpgrade(_)
            | TooManyKeepersInAShard(_)
            | TooManyShards(_)
            | NoCompany(_) => Vec::new(),
        }
    }
}

fn has(table: &Table, key: &str, wanted: &str) -> bool {
    table.get_ref().get(key).is_some_and(|value| match value.get_ref() {
        Value::String(text) => Spelling::Canonical.address(text).eq_ignore_ascii_case(wanted),
        other => other.as_integer().is_some_and(|number| wanted.parse() == Ok(number)),
    })
}

/// In each table, the first of `keys` that it has, or else its heading.
fn at<'a>(tables: impl IntoIterator<Item = &'a Table>, keys: &[&str]) -> Vec<usize> {
    let offset = |table: &Table| {
        let value = keys.iter().find_map(|&key| table.get_ref().get(key));
        value.map_or(table.span(), Spanned::span).start
    };
    tables.into_iter().map(offset).collect()
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.lines.len() {
            0 => {}
            1 => write!(f, "line {}: ", self.lines.iter().format(""))?,
            _ => write!(f, "lines {}: ", self.lines.iter().format(", "))?,
        }
        self.violation.fmt(f)
    }
}
