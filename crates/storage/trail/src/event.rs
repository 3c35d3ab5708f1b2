//! An [`Event`] is one call, and how it ended. These types are part of the data format.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A longer key is recorded as the prefix of this length, so that long keys cannot flood the trail.
const KEY_BYTES_MAX: usize = 256;

#[derive(Serialize, Deserialize)]
pub struct Event<'a> {
    #[serde(borrow)]
    pub call: Call<'a>,
    pub ending: Ending<'a>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Call<'a> {
    pub method: &'a str,
    pub address: Option<IpAddr>,
    /// As the client said, or empty.
    pub user: &'a [u8],
    pub touches: Touches<'a>,
}

pub type Touches<'a> = SmallVec<[Touch<'a>; 2]>;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Ending<'a> {
    /// Since 1970, by the keeper's clock.
    pub time_ms: u64,
    pub outcome: Outcome,
    /// Of the answer, or zero.
    pub revision: i64,
    pub tally: Tally,
    /// The greatest key that was returned, if a limit cut the range short.
    pub last_key: Option<&'a [u8]>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Tally {
    #[default]
    None,
    /// How many records a range returned.
    Count(u64),
    /// Tells apart a keeper's [witnessed](crate::Witness) calls of one millisecond. Since protocol 13.
    Serial(u16),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Outcome {
    /// It timed out, or its client gave it up. It may have had its effect.
    #[default]
    Unknown,
    Ok,
    /// A transaction took its second branch.
    CompareFailed,
    Denied,
    Failed,
    /// A read that no leader confirmed was answered from what its keeper had. Since protocol 14.
    Stale,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Touch<'a> {
    pub action: Action,
    pub branch: Branch,
    #[serde(borrow)]
    pub keys: Keys<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    Read,
    Write,
    Delete,
    Watch,
    Administer,
}

/// Of a transaction. Both branches of one that is nested count as run.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Branch {
    Either,
    Success,
    Failure,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Keys<'a> {
    One(&'a [u8]),
    Prefix(&'a [u8]),
    /// Without an end, all later keys.
    Range(&'a [u8], Option<&'a [u8]>),
}

/// The end of etcd's range of the keys that begin with `prefix`.
pub fn prefix_end(prefix: &[u8]) -> bytes::Bytes {
    match prefix.iter().rposition(|&byte| byte < u8::MAX) {
        Some(last) => [&prefix[..last], &[prefix[last] + 1]].concat().into(),
        None => bytes::Bytes::from_static(&[0]),
    }
}

impl<'a> Event<'a> {
    /// Those that lie end to end in `encoded`. A malformed one is the last.
    pub fn all(mut encoded: &'a [u8]) -> impl Iterator<Item = postcard::Result<Self>> {
        std::iter::from_fn(move || {
            let rest = Some(std::mem::take(&mut encoded)).filter(|it| !it.is_empty())?;
            Some(postcard::take_from_bytes(rest).map(|(event, rest)| {
                encoded = rest;
                event
            }))
        })
    }

    /// Drops the touches that were not run, or have no key that begins with `prefix`.
    pub(crate) fn narrow_to(&mut self, prefix: &[u8]) {
        let Ending { outcome, last_key, .. } = self.ending;
        self.call.touches.retain(|it| {
            let is_skipped = matches!(
                (it.branch, outcome),
                (Branch::Success, Outcome::CompareFailed) | (Branch::Failure, Outcome::Ok)
            );
            !is_skipped && it.keys.meet(prefix) && last_key.is_none_or(|last| prefix <= last)
        });
    }
}

impl<'a> Call<'a> {
    /// For keys that are known only from the answer.
    pub fn touching(self, action: Action, keys: &'a [bytes::Bytes]) -> Self {
        let touches = keys.iter().map(|key| Touch::new(action, Keys::of(key, &[]))).collect();
        Self { touches, ..self }
    }
}

impl<'a> Ending<'a> {
    pub fn of(outcome: Outcome) -> Self {
        Self { outcome, ..Self::default() }
    }

    pub fn cut_at(self, last_key: &'a [u8]) -> Self {
        Self { last_key: Some(last_key).filter(|it| it.len() <= KEY_BYTES_MAX), ..self }
    }
}

impl Tally {
    pub fn count(self) -> Option<u64> {
        if let Self::Count(count) = self { Some(count) } else { None }
    }
}

impl<'a> Touch<'a> {
    pub fn new(action: Action, keys: Keys<'a>) -> Self {
        Self { action, branch: Branch::Either, keys }
    }
}

impl<'a> Keys<'a> {
    /// All of etcd's range, and more if its bounds are too long.
    pub fn of(key: &'a [u8], range_end: &'a [u8]) -> Self {
        let start = &key[..key.len().min(KEY_BYTES_MAX)];
        match range_end {
            [] if start.len() == key.len() => Self::One(key),
            [] => Self::Prefix(start),
            [0] => Self::Range(start, None),
            end if end == prefix_end(key) => Self::Prefix(start),
            end if end.len() <= KEY_BYTES_MAX => Self::Range(start, Some(end)),
            end if end.starts_with(start) => Self::Prefix(start),
            _ => Self::Range(start, None),
        }
    }

    pub fn under(prefix: &'a [u8]) -> Self {
        Self::Prefix(&prefix[..prefix.len().min(KEY_BYTES_MAX)])
    }

    /// Whether any begins with `prefix`.
    pub(crate) fn meet(self, prefix: &[u8]) -> bool {
        match self {
            Self::One(key) => key.starts_with(prefix),
            Self::Prefix(own) => own.starts_with(prefix) || prefix.starts_with(own),
            Self::Range(start, end) => {
                (start <= prefix || start.starts_with(prefix))
                    && end.is_none_or(|end| start.max(prefix) < end)
            }
        }
    }

    /// All of them begin with this.
    pub(crate) fn stem(self) -> &'a [u8] {
        match self {
            Self::One(key) | Self::Prefix(key) => key,
            Self::Range(_, None) => &[],
            Self::Range(start, Some(end)) => {
                let common = start.iter().zip(end).take_while(|(a, b)| a == b).count();
                let longer = start.get(..=common).filter(|it| prefix_end(it) == end);
                longer.unwrap_or(&start[..common])
            }
        }
    }
}
