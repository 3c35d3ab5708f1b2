//! Edits `cluster.toml` in place, keeping its comments and its order.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use config::{Cluster, KeyId, Revocation, Shard};
use dealing::{ShardKey, SiteKey};
use keeper_server::{shard_key, signing_key, site_key};
use paxos::{KeyCheck, ShardId, Slot};
use toml_edit::{Array, DocumentMut, InlineTable, Item, Table, Value};

/// Starts the comment in which a command notes what it changed, so that `--cancel` can go back.
const NOTE: &str = "# before its last move: ";

/// All of a `[[node]]` that a replacement may change.
pub const PLACEMENT: [&str; 8] =
    ["generation", "zone", "machine", "address", "listen", "client", "client_listen", "monitor"];

/// See [`config::Node::former_generation`].
pub const FORMER_GENERATION: &str = "former_generation";

pub struct ClusterFile {
    pub document: DocumentMut,
    path: PathBuf,
}

impl ClusterFile {
    pub fn new(text: &str, path: PathBuf) -> Result<Self> {
        Ok(Self { document: text.parse()?, path })
    }

    pub fn read(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).with_context(|| path.display().to_string())?;
        Self::new(&text, path.to_owned())
    }

    /// The `[[node]]` or `[[zone]]` of this name.
    pub fn entry(&mut self, kind: &str, name: &str) -> Result<&mut Table> {
        let tables = self.document.get_mut(kind).and_then(|item| item.as_array_of_tables_mut());
        let is_named =
            |table: &&mut Table| table.get("name").and_then(|n| n.as_str()) == Some(name);
        tables
            .and_then(|tables| tables.iter_mut().find(is_named))
            .with_context(|| format!("{} has no [[{kind}]] named {name}", self.path.display()))
    }

    /// Adds a `[[node]]` or `[[zone]]` of another file, after the last of its kind.
    pub fn append(&mut self, kind: &str, entry: &Table) -> Result<()> {
        let tables = self.document.get_mut(kind).and_then(|item| item.as_array_of_tables_mut());
        let tables =
            tables.with_context(|| format!("{} has no [[{kind}]]", self.path.display()))?;
        tables.push(entry.clone().into_iter().collect());
        Ok(())
    }

    /// Replaces the `[[client]]` tables with those of `other`.
    pub fn take_clients(&mut self, other: &Self) {
        self.document.remove("client");
        if let Some(clients) = other.document.get("client") {
            // Tables that are built anew have no position, and so do not scatter over this file.
            let anew = |table: &Table| Table::from_iter(table.clone());
            let tables = clients.as_array_of_tables().map(|it| it.iter().map(anew).collect());
            self.document["client"] = tables.map_or_else(|| clients.clone(), Item::ArrayOfTables);
        }
    }

    /// With each node's own quota.
    pub fn take_tuning(&mut self, other: &Self) {
        let tuning = other.document.get("tuning").and_then(|it| it.clone().into_table().ok());
        self.document["tuning"] = Item::Table(Table::from_iter(tuning.unwrap_or_default()));
        let nodes = other.document.get("node").and_then(Item::as_array_of_tables);
        for theirs in nodes.into_iter().flatten() {
            let name = theirs.get("name").and_then(Item::as_str).unwrap_or_default();
            if let Ok(ours) = self.entry("node", name) {
                ours["quota_bytes"] = theirs.get("quota_bytes").cloned().unwrap_or_default();
            }
        }
    }

    /// The format decides what a `*` in the clients' rights means. A later one also asks more of
    /// zones, so that comes with it.
    pub fn take_format(&mut self, other: &Self) {
        let format = |it: &Self| it.document.get("format").and_then(Item::as_integer);
        let Some(later) = format(other).filter(|&it| Some(it) > format(self)) else { return };
        set(&mut self.document, "format", later);
        for zone in
            other.document.get("zone").and_then(Item::as_array_of_tables).into_iter().flatten()
        {
            if let Some(Ok(ours)) = zone["name"].as_str().map(|name| self.entry("zone", name)) {
                ours.extend(zone.clone());
            }
        }
    }

    pub fn shard(&mut self, id: ShardId) -> Result<&mut Table> {
        let tables = self.document.get_mut("shard").and_then(|item| item.as_array_of_tables_mut());
        let table = tables.and_then(|tables| tables.get_mut(id.0.into()));
        table.with_context(|| format!("shard {id} has no [[shard]] table"))
    }

    pub fn set_shard(&mut self, shard: &Shard) -> Result<()> {
        let table = self.shard(shard.id)?;
        set(table, "keepers", Array::from_iter(&shard.keepers));
        set(table, "acceptors", Array::from_iter(&shard.acceptors));
        Ok(())
    }

    /// Puts a new cluster's site key in `pki/`, and names it in the file. It must come before
    /// [`Self::create_keys`], which signs that.
    pub fn create_site_key(&mut self, key: &SiteKey) -> Result<()> {
        let check = site_key::create(&site_key::first_path(&self.parse()?), key)?;
        self.name_site_key(Some(check));
        Ok(())
    }

    pub fn name_site_key(&mut self, check: Option<KeyCheck>) {
        match check {
            Some(check) => self.name_key("site_key_check", check, "site*.key"),
            None => self.document["site_key_check"] = "none".into(),
        }
    }

    /// Makes the signing key and, with several shards, the shard key. That is `inherited` if there
    /// are records already.
    pub fn create_keys(&mut self, inherited: Option<ShardKey>) -> Result<()> {
        let cluster = self.parse()?;
        let (public, founders) = signing_key::create(&cluster)?;
        self.name_key("public_key", public, "signing.key");
        let mut founders = Value::from(founders.to_string());
        founders.decor_mut().set_suffix("  # signs the nodes that the cluster first starts with");
        self.document["founders"] = founders.into();
        if cluster.shards().len() > 1 {
            let key = inherited.unwrap_or_else(|| ShardKey::random(&mut rand::rng()));
            let check = shard_key::create(
                &shard_key::path(&cluster),
                &key,
                cluster.partitioning.spread.as_ref(),
            )?;
            self.name_key("shard_key_check", check, "shard.key");
        }
        Ok(())
    }

    fn name_key(&mut self, field: &str, public: impl ToString, file: &str) {
        let mut value = Value::from(public.to_string());
        let comment = format!("  # of pki/{file}: keepers need that, and escrow a copy");
        value.decor_mut().set_suffix(comment);
        self.document[field] = value.into();
    }

    /// Ends every series of `subject` that any folder can have issued in, but for one key. One that
    /// no keeper confirms belongs to no later version than its file, so the next starts above those too.
    pub fn revoke_subject(
        &mut self,
        committed: &Cluster,
        subject: &str,
        except_key: Option<KeyId>,
    ) -> Result<()> {
        let line = self.document.get("revocations").and_then(|table| table.get(subject));
        let own = line.and_then(|line| line.get("below_series")?.as_integer());
        let latest = u64::try_from(own.unwrap_or(0))?.max(committed.series_of(subject));
        let next = Revocation::series_after(latest, committed.version, rand::random());
        let below_series = next.filter(|&it| i64::try_from(it).is_ok()).with_context(|| {
            format!("{subject} has no series left; give it another name, and remove this one")
        })?;
        self.set_revocation(subject, Revocation { below_series, except_key })
    }

    pub fn set_revocation(&mut self, subject: &str, revocation: Revocation) -> Result<()> {
        let table = self.document.entry("revocations").or_insert(Table::new().into());
        let table = table.as_table_like_mut().context("revocations is not a table")?;
        let Revocation { below_series, except_key } = revocation;
        let mut line = InlineTable::from_iter([("below_series", i64::try_from(below_series)?)]);
        line.extend(except_key.map(|key| ("except_key", key.to_string())));
        table.insert(subject, toml_edit::value(line));
        Ok(())
    }

    /// For a new cluster, whose versions start at 0 again, and in which no old certificate counts.
    pub fn restart_series(&mut self) {
        let table = self.document.get_mut("revocations").and_then(|it| it.as_table_like_mut());
        for (_, line) in table.into_iter().flat_map(|it| it.iter_mut()) {
            *line = toml_edit::value(InlineTable::from_iter([("below_series", 0)]));
        }
    }

    pub fn revoke(&mut self, keys: &[KeyId]) -> Result<()> {
        for key in keys {
            let revoked = self.document.entry("revoked_keys").or_insert(Array::new().into());
            let revoked = revoked.as_array_mut().context("revoked_keys is not an array")?;
            revoked.push_formatted(Value::from(key.to_string()).decorated("\n    ", ""));
            revoked.set_trailing_comma(true);
            revoked.set_trailing("\n");
        }
        Ok(())
    }

    /// Notes where `keeper` is in this version of the file, before a replacement that no leader can
    /// commit. A second such replacement keeps the note of the first.
    pub fn remember_keeper(&mut self, keeper: &str, version: u64) -> Result<()> {
        let entry = self.entry("node", keeper)?;
        if recall_in(entry, version).is_none() {
            let mut values = values_of(entry, &PLACEMENT);
            values.insert("version", i64::try_from(version)?.into());
            note(entry, values);
            let generation = entry.get("generation").and_then(Item::as_integer);
            set(entry, FORMER_GENERATION, generation.unwrap_or(0));
        }
        Ok(())
    }

    /// Puts a [remembered](Self::remember_keeper) keeper back. Returns false if this version has no
    /// such note: that of an earlier one is about a replacement which has been committed since.
    pub fn restore_keeper(&mut self, keeper: &str, version: u64) -> Result<bool> {
        let entry = self.entry("node", keeper)?;
        if recall_in(entry, version).is_none() {
            return Ok(false);
        }
        restore(entry, &PLACEMENT);
        self.forget_keeper(keeper)?;
        Ok(true)
    }

    /// Drops the note of a [remembered](Self::remember_keeper) keeper.
    pub fn forget_keeper(&mut self, keeper: &str) -> Result<()> {
        let entry = self.entry("node", keeper)?;
        let others = other_comments(entry);
        entry.decor_mut().set_prefix(others);
        entry.remove(FORMER_GENERATION);
        Ok(())
    }

    pub fn moved_to(self, path: PathBuf) -> Self {
        Self { path, ..self }
    }

    pub fn parse(&self) -> Result<Cluster> {
        Ok(Cluster::parse(&self.document.to_string(), &self.path)?)
    }

    /// Leaves the file as it was if the edits break a rule.
    pub fn save(&self) -> Result<Cluster> {
        let (cluster, text) = (self.parse()?, self.document.to_string());
        let mode = fs::metadata(&self.path)?.permissions().mode();
        net::pki::write_whole(&self.path.canonicalize()?, &text, mode)?;
        Ok(cluster)
    }
}

/// One slot for each shard, in a list unless there is only one.
pub fn slots(slots: &[Slot]) -> Result<Value> {
    let numbers = slots.iter().map(|slot| i64::try_from(slot.0)).collect::<Result<Vec<_>, _>>()?;
    Ok(if let [only] = numbers[..] { only.into() } else { Array::from_iter(numbers).into() })
}

/// Notes the values of `keys` in a comment above `table`. That is committed with the rest of the
/// file, so any administrator can [`restore`] them.
pub fn remember(table: &mut Table, keys: &[&str]) {
    note(table, values_of(table, keys));
}

fn values_of(table: &Table, keys: &[&str]) -> InlineTable {
    keys.iter().filter_map(|&key| Some((key, table.get(key)?.as_value()?.clone()))).collect()
}

fn note(table: &mut Table, mut values: InlineTable) {
    values.fmt();
    let others = other_comments(table);
    table.decor_mut().set_prefix(format!("{}{NOTE}{values}\n", others.trim_end_matches(' ')));
}

fn other_comments(table: &Table) -> String {
    comments(table).split_inclusive('\n').filter(|line| !line.starts_with(NOTE)).collect()
}

fn recall_in(table: &Table, version: u64) -> Option<InlineTable> {
    let made_in = |note: &InlineTable| u64::try_from(note.get("version")?.as_integer()?).ok();
    recall(table).filter(|note| made_in(note) == Some(version))
}

fn recall(table: &Table) -> Option<InlineTable> {
    let note = comments(table).lines().find_map(|line| line.strip_prefix(NOTE))?;
    note.trim().parse::<Value>().ok()?.as_inline_table().cloned()
}

/// Puts `keys` back as they were [remembered](remember). `None` if they were not.
pub fn restore(table: &mut Table, keys: &[&str]) -> Option<()> {
    let before = recall(table)?;
    for &key in keys {
        match before.get(key) {
            Some(value) => set(table, key, value.clone().decorated(" ", "")),
            None => drop(table.remove(key)),
        }
    }
    Some(())
}

fn comments(table: &Table) -> &str {
    table.decor().prefix().and_then(|prefix| prefix.as_str()).unwrap_or("\n")
}

/// Sets a key, and keeps the comments around it.
pub fn set(table: &mut Table, key: &str, value: impl Into<Value>) {
    let mut value = value.into();
    if let Some(old) = table.get(key).and_then(|item| item.as_value()) {
        *value.decor_mut() = old.decor().clone();
    }
    table[key] = value.into();
}
