//! The prefixes whose keys are [`Spread`] over the shards. Fixed for the life of a cluster.
//!
//! Under `patient/`, each next segment makes a partition: `patient/7` has that key, and all under
//! `patient/7/`. Every key outside the prefixes is in the one partition whose name is empty.

use std::fmt;
use std::sync::Arc;

use itertools::Itertools;
use serde::Deserialize;

/// In order. None begins with another.
#[derive(Clone, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Vec<String>")]
pub struct Spread(Arc<[String]>);

impl Spread {
    pub fn first(&self) -> &str {
        &self.0[0]
    }

    pub fn partition_of<'a>(&self, key: &'a [u8]) -> &'a [u8] {
        let Some(prefix) = self.0.iter().find(|it| key.starts_with(it.as_bytes())) else {
            return &[];
        };
        let segment = key[prefix.len()..].iter().take_while(|&&byte| byte != b'/').count();
        &key[..prefix.len() + segment]
    }

    /// Whether etcd's range from `key` up to `end` has only keys of one partition.
    pub fn is_within(&self, key: &[u8], end: &[u8]) -> bool {
        let first_outside = match self.partition_of(key) {
            [] => self.0.iter().map(String::as_bytes).find(|&it| it > key).map(<[u8]>::to_vec),
            // `patient/7.1` lies between `patient/7` and `patient/7/`.
            partition if partition == key => Some([key, &[0]].concat()),
            partition => Some([partition, &[b'/' + 1]].concat()),
        };
        first_outside.is_none_or(|it| end != [0] && end <= &it[..])
    }

    /// A line of `cluster.toml`, with its comment.
    pub fn to_toml(&self) -> String {
        format!(
            "# Under these prefixes, each next segment is a partition. All other keys are one partition, in \
             shard 0.\n# Fixed for life.\nspread = {}\n",
            toml::Value::from(self.0.to_vec())
        )
    }

    /// Tells it from any other, in every release.
    pub fn to_bytes(&self) -> Vec<u8> {
        // UTF-8 has no such byte.
        [0xff].into_iter().chain(self.0.iter().flat_map(|it| it.bytes().chain([0xff]))).collect()
    }
}

impl Default for Spread {
    fn default() -> Self {
        Self(["patient/".into()].into())
    }
}

impl TryFrom<Vec<String>> for Spread {
    type Error = &'static str;

    fn try_from(mut prefixes: Vec<String>) -> Result<Self, Self::Error> {
        prefixes.sort();
        if prefixes.is_empty() || prefixes.iter().any(|it| !it.ends_with('/') || it.contains('*')) {
            Err(r#"list prefixes that end in "/" and have no wildcard, such as ["patient/"]"#)
        } else if prefixes.iter().tuple_windows().any(|(a, b)| b.starts_with(a)) {
            Err("no prefix may begin with another")
        } else {
            Ok(Self(prefixes.into()))
        }
    }
}

/// Prefixes are parts of keys, which are as secret as values.
impl fmt::Debug for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} prefixes", self.0.len())
    }
}
