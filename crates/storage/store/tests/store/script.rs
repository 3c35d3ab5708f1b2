//! A state machine whose commands are lists of steps, and a plain map that follows them too.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use store::{Pass, Result, Row, StateMachine, Transaction, View};

/// Key to head and body.
pub type Map = BTreeMap<Vec<u8>, (Vec<u8>, Vec<u8>)>;

#[derive(Clone, Serialize, Deserialize)]
pub enum Step {
    /// The body is the head, over and over.
    Put {
        key: Vec<u8>,
        head: Vec<u8>,
        body_len: usize,
    },
    Delete(Vec<u8>),
    Get(Vec<u8>),
    Scan(Vec<u8>, Option<Vec<u8>>),
    Discard,
    BeginPass(Pass),
}

/// Replies with what each of its reads saw.
pub struct Script;

impl StateMachine for Script {
    fn execute(&self, command: Bytes, tx: &mut Transaction) -> Result<Bytes> {
        let mut seen = Vec::<Map>::new();
        for step in postcard::from_bytes::<Vec<Step>>(&command).unwrap() {
            match step {
                Step::Put { key, head, body_len } => {
                    tx.put(&key, &head, body(&head, body_len).into());
                }
                Step::Delete(key) => tx.delete(&key),
                Step::Get(key) => {
                    let row = tx.get(&key)?.map(|row| Ok((key.into(), row)));
                    seen.push(collect(tx, row.into_iter())?);
                }
                Step::Scan(from, to) => seen.push(collect(tx, tx.scan(&from, to.as_deref()))?),
                Step::Discard => tx.discard(),
                Step::BeginPass(pass) => tx.begin_pass(pass),
            }
        }
        Ok(encode(&seen))
    }

    fn prepare(&self, commands: &[Bytes], tx: &mut Transaction) -> Result<()> {
        let Some(last) = commands.last() else { return Ok(()) };
        let steps = postcard::from_bytes::<Vec<Step>>(last).unwrap();
        for step in &steps {
            if let Step::Scan(from, Some(to)) = step {
                tx.prefetch_range(from, to)?;
            }
        }
        let keys = steps.iter().filter_map(|step| match step {
            Step::Get(key) | Step::Delete(key) | Step::Put { key, .. } => Some(&key[..]),
            Step::Scan(..) | Step::Discard | Step::BeginPass(_) => None,
        });
        tx.prefetch(&keys.collect::<Vec<_>>())
    }
}

/// Does to `map` what [`Script`] should do, and returns the reply that it should give.
pub fn follow(map: &mut Map, steps: &[Step]) -> Bytes {
    let before = steps.iter().any(|step| matches!(step, Step::Discard)).then(|| map.clone());
    let only = |map: &Map, wanted: &dyn Fn(&Vec<u8>) -> bool| -> Map {
        map.iter().filter(|(key, _)| wanted(key)).map(|(k, v)| (k.clone(), v.clone())).collect()
    };
    let mut seen = Vec::new();
    for step in steps {
        match step {
            Step::Put { key, head, body_len } => {
                map.insert(key.clone(), (head.clone(), body(head, *body_len)));
            }
            Step::Delete(key) => drop(map.remove(key)),
            Step::Get(wanted) => seen.push(only(map, &|key| key == wanted)),
            Step::Scan(from, to) => {
                seen.push(only(map, &|key| key >= from && to.as_ref().is_none_or(|to| key < to)));
            }
            Step::Discard => map.clone_from(before.as_ref().unwrap()),
            Step::BeginPass(_) => {}
        }
    }
    encode(&seen)
}

pub fn put(key: impl ToString, body_len: usize) -> Step {
    let key = key.to_string().into_bytes();
    Step::Put { head: key.clone(), key, body_len }
}

pub fn delete(key: impl ToString) -> Step {
    Step::Delete(key.to_string().into_bytes())
}

pub fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).unwrap().into()
}

/// Everything in `view`, after checking that lookups agree with the scan.
pub fn contents(view: &impl View) -> Result<Map> {
    let map = collect(view, view.scan(b"", None))?;
    for (key, (head, _)) in &map {
        assert!(view.get(key)?.is_some_and(|row| row.head() == head));
    }
    Ok(map)
}

fn collect(view: &impl View, rows: impl Iterator<Item = Result<(Bytes, Row)>>) -> Result<Map> {
    let mut map = Map::new();
    for row in rows {
        let (key, row) = row?;
        assert!(map.last_key_value().is_none_or(|(last, _)| **last < *key), "out of order");
        map.insert(key.to_vec(), (row.head().to_vec(), view.body(&row)?.to_vec()));
    }
    Ok(map)
}

fn body(head: &[u8], len: usize) -> Vec<u8> {
    head.iter().copied().chain([b'.']).cycle().take(len).collect()
}
