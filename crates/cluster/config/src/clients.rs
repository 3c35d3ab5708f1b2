//! Who may do what: the `[[client]]` tables, and the keys whose certificates no longer count.

use std::fmt;

use serde::de::{Deserializer, Error};
use serde::{Deserialize, Serialize};

use crate::revocations::is_node_subject;
use crate::units;
use crate::wildcard::Wildcard;

pub const WITHOUT_RIGHTS: &str =
    "# Made for an acceptor, so the comments and the clients' rights were left out.";

/// The holder of `pki/client.pem`, with which blindlog's own commands call.
pub const ADMINISTRATOR: &str = "client";

/// The rights of whoever shows a certificate in this name.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Client {
    #[serde(deserialize_with = "units::name")]
    pub name: String,
    #[serde(default)]
    pub read: Prefixes,
    /// To put and to delete.
    #[serde(default)]
    pub write: Prefixes,
    /// To put, without a lease.
    #[serde(default)]
    pub put: Prefixes,
    /// Status, compaction and changing this file. It opens no record by itself.
    #[serde(default)]
    pub admin: bool,
    /// To search, follow and verify the audit trail, which `admin` may too.
    pub(crate) audit: Option<bool>,
    /// In an outage, its `serializable` reads are answered from what the keeper has.
    pub(crate) stale_reads: Option<bool>,
}

/// All keys that begin with one of some prefixes.
#[derive(Clone, Default, Deserialize)]
#[serde(from = "Vec<Prefix>")]
pub struct Prefixes {
    /// They are in order, and do not touch.
    spans: Vec<Span>,
    wildcards: Vec<Wildcard>,
    patterns: Vec<Pattern>,
}

/// One member of `read` or `write`.
#[derive(Deserialize, Serialize)]
#[serde(untagged, deny_unknown_fields, expecting = r#"write a prefix of keys, such as "patient/""#)]
pub enum Prefix {
    Plain(String),
    /// For one that would look like a [`Pattern`].
    Literal {
        literal: String,
    },
}

/// A prefix that seems to have a wildcard, a placeholder, an exclusion or several prefixes in it.
#[derive(Clone, PartialEq, Eq)]
pub struct Pattern {
    prefix: String,
    /// What gives it away. Unlike the prefix, this may be logged.
    pub sign: &'static str,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Span {
    start: Vec<u8>,
    end: Vec<u8>,
}

/// Sorts after the start of every other span, since UTF-8 has no such byte.
const NO_END: &[u8] = &[0xff];

/// The start of a public key's SHA-256.
///
/// Revocation goes by key, because whoever holds a certificate can alter its ECDSA signature, and
/// with that its fingerprint, and leave it valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyId(pub u64);

/// The text of a valid `cluster.toml`, less what acceptors must not learn. Prefixes are parts of
/// keys, and a comment may quote them; all that an acceptor needs of clients is who administers.
pub fn without_rights(text: &str) -> String {
    let mut file: toml::Table = text.parse().expect("it is a valid cluster.toml");
    file.remove("spread");
    let mut administrators = vec![toml::Value::from(ADMINISTRATOR)];
    if let Some(clients) = file.get_mut("client").and_then(toml::Value::as_array_mut) {
        clients.retain(|client| client.get("admin") == Some(&true.into()));
        for client in clients.iter_mut().filter_map(toml::Value::as_table_mut) {
            client.retain(|key, _| ["name", "admin"].contains(&key));
            administrators.extend(client.get("name").cloned());
        }
    }
    if let Some(revocations) = file.get_mut("revocations").and_then(toml::Value::as_table_mut) {
        revocations.retain(|it, _| is_node_subject(it) || administrators.contains(&it.into()));
    }
    format!("{WITHOUT_RIGHTS}\n\n{file}")
}

/// Whether `text` says that it was made for an acceptor.
pub fn is_without_rights(text: &str) -> bool {
    text.contains(WITHOUT_RIGHTS)
}

impl Client {
    /// What a file without any `[[client]]` means.
    pub(crate) fn administrator_alone() -> Vec<Self> {
        let all = Prefixes::from(vec![Prefix::Plain(String::new())]);
        let (name, put) = (ADMINISTRATOR.into(), Prefixes::default());
        vec![Self {
            name,
            read: all.clone(),
            write: all,
            put,
            admin: true,
            audit: None,
            stale_reads: None,
        }]
    }

    pub fn may_read_stale(&self) -> bool {
        self.stale_reads == Some(true)
    }

    pub fn may_audit(&self) -> bool {
        self.admin || self.audit == Some(true)
    }

    /// With their keys in the file.
    pub(crate) fn rights(&self) -> [(&'static str, &Prefixes); 3] {
        [("read", &self.read), ("write", &self.write), ("put", &self.put)]
    }

    /// Not for a file of format 2, where a `*` has always stood for itself.
    pub(crate) fn take_wildcards(&mut self) {
        for Prefixes { wildcards, patterns, .. } in [&mut self.read, &mut self.write, &mut self.put]
        {
            wildcards.extend(patterns.iter().filter_map(Pattern::as_wildcard));
            patterns.retain(|it| it.as_wildcard().is_none());
        }
    }
}

impl Prefixes {
    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    pub(crate) fn patterns(&self) -> &[Pattern] {
        &self.patterns
    }

    /// Whether one of these wildcards was a plain prefix there.
    pub(crate) fn reinterpret(&self, earlier: &Self) -> bool {
        earlier
            .patterns
            .iter()
            .filter_map(Pattern::as_wildcard)
            .any(|it| self.wildcards.contains(&it))
    }

    /// `range_end` is as in etcd: empty for `key` alone, and a zero byte for no end.
    pub fn cover(&self, key: &[u8], range_end: &[u8]) -> bool {
        let begun = self.spans.partition_point(|span| span.start[..] <= *key);
        self.spans[..begun].last().is_some_and(|Span { end, .. }| {
            end == NO_END || *key < end[..] && range_end != [0] && *range_end <= end[..]
        }) || self.wildcards.iter().any(|it| it.covers(key, range_end))
    }
}

impl From<Vec<Prefix>> for Prefixes {
    fn from(prefixes: Vec<Prefix>) -> Self {
        let patterns = prefixes.iter().filter_map(Pattern::of).collect();
        let span = |(Prefix::Plain(it) | Prefix::Literal { literal: it })| Span::of_prefix(it);
        let mut spans: Vec<_> = prefixes.into_iter().map(span).collect();
        spans.sort();
        spans.dedup_by(|next, merged| {
            let touches = next.start <= merged.end;
            if touches && next.end > merged.end {
                merged.end.clone_from(&next.end);
            }
            touches
        });
        Self { spans, wildcards: Vec::new(), patterns }
    }
}

impl Pattern {
    fn of(prefix: &Prefix) -> Option<Self> {
        let Prefix::Plain(it) = prefix else { return None };
        let encloses = |open, close| it.split_once(open).is_some_and(|(_, it)| it.contains(close));
        let signs = [
            ("`*`", it.contains('*')),
            ("`?`", it.contains('?')),
            ("`{...}`", encloses('{', '}')),
            ("`<...>`", encloses('<', '>')),
            ("`[...]`", encloses('[', ']')),
            ("`/:`", it.contains("/:")),
            ("`/+/`", it.contains("/+/")),
            ("`!` or `-` in front", it.starts_with(['!', '-'])),
            ("`.+`", it.contains(".+")),
            ("`\\d` or `\\w`", it.contains("\\d") || it.contains("\\w")),
            ("`^`", it.starts_with('^')),
            ("`$`", it.ends_with('$') || it.contains("/$")),
            ("`%`", it.ends_with('%') || it.contains("/%/")),
            ("`#`", it.ends_with("/#")),
            ("`...`", it.ends_with("...")),
            ("`|`", it.contains("/|") || encloses('(', '|')),
            ("a comma", it.contains("/,") || it.contains(", ")),
            ("a space at one end", it.trim() != it),
        ];
        let (sign, _) = signs.into_iter().find(|&(_, is_there)| is_there)?;
        Some(Self { prefix: it.clone(), sign })
    }

    fn as_wildcard(&self) -> Option<Wildcard> {
        let other = Self::of(&Prefix::Plain(self.prefix.replace('*', "x")));
        Wildcard::parse(&self.prefix).filter(|_| other.is_none())
    }
}

impl fmt::Debug for Pattern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a prefix with {}", self.sign)
    }
}

impl Span {
    fn of_prefix(prefix: String) -> Self {
        let start = prefix.into_bytes();
        let end = match start.split_last() {
            Some((last, rest)) => [rest, &[last + 1]].concat(),
            None => NO_END.to_vec(),
        };
        Self { start, end }
    }
}

/// Prefixes are parts of keys, which are as secret as values.
impl fmt::Debug for Prefixes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} spans", self.spans.len())
    }
}

impl fmt::Display for KeyId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl Serialize for KeyId {
    fn serialize<S: serde::Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        output.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for KeyId {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let digits = String::deserialize(input)?;
        match u64::from_str_radix(&digits, 16) {
            Ok(id) if digits.len() == 16 => Ok(Self(id)),
            _ => Err(Error::custom("write the 16 digits that `blindlog cert list` shows")),
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use itertools::Itertools;

    use super::*;

    /// All strings of up to `length` of these bytes.
    pub fn words(bytes: &[u8], length: usize) -> Vec<Vec<u8>> {
        let of_length = |n| vec![bytes.iter().copied(); n].into_iter().multi_cartesian_product();
        (1..=length).flat_map(of_length).collect()
    }

    #[test]
    fn a_range_is_covered_only_if_every_key_in_it_is() {
        const BYTES: &[u8] = b"\0abc\xff";
        let (bounds, keys) = (words(BYTES, 2), words(b"\0abcd\xff", 3));
        for prefixes in ["", "a", "aa", "ab", "b", "bb", "c"].into_iter().powerset() {
            let rights =
                Prefixes::from(prefixes.iter().map(|&p| Prefix::Plain(p.into())).collect_vec());
            let is_granted = |key: &Vec<u8>| prefixes.iter().any(|p| key.starts_with(p.as_bytes()));
            for start in &bounds {
                assert_eq!(rights.cover(start, b""), is_granted(start));
                for end in &bounds {
                    let inside =
                        keys.iter().filter(|&key| start <= key && (key < end || *end == [0]));
                    let expected = inside.chain([start]).all(is_granted);
                    assert_eq!(
                        rights.cover(start, end),
                        expected,
                        "{prefixes:?} {start:?} {end:?}"
                    );
                }
            }
        }
    }
}
