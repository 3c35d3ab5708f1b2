//! A batch's receipts name the commands that it executed. By them a keeper can tell, after its
//! leader has died, which of its writes were applied.
//!
//! ```text
//! origin length | step reply | step reply | ...        once for each origin
//! ```
//!
//! A step is the distance from the number before, so a put's receipt takes about eleven bytes.
//! Replies are not compressed: a header's length would then tell how alike two of them are.

use std::ops::Range;

/// Enough for a transaction of five puts. A longer reply is left out.
const REPLY_BYTES_MAX: usize = 64;

/// The run of a keeper that submitted a command, and the command's number there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CommandId {
    pub origin: u64,
    pub number: u64,
}

pub struct Receipt<'a> {
    pub number: u64,
    /// None if it was too long, or empty.
    pub reply: Option<&'a [u8]>,
}

/// Those of the open batch.
#[derive(Default)]
pub(crate) struct Receipts {
    /// Each with where its reply lies.
    commands: Vec<(CommandId, Range<usize>)>,
    replies: Vec<u8>,
}

impl Receipts {
    pub fn add(&mut self, id: CommandId, reply: &[u8]) {
        let start = self.replies.len();
        if reply.len() <= REPLY_BYTES_MAX {
            self.replies.extend_from_slice(reply);
        }
        self.commands.push((id, start..self.replies.len()));
    }

    pub fn take_encoded(&mut self) -> Vec<u8> {
        let Self { mut commands, replies } = std::mem::take(self);
        commands.sort_by_key(|&(id, _)| id);
        let (mut encoded, mut section) = (Vec::new(), Vec::new());
        for of_origin in commands.chunk_by(|(one, _), (other, _)| one.origin == other.origin) {
            let mut last = 0;
            section.clear();
            for (id, reply) in of_origin {
                section = append(section, id.number - last, &replies[reply.clone()]);
                last = id.number;
            }
            encoded = append(encoded, of_origin[0].0.origin, &section);
        }
        encoded
    }
}

/// Those of one origin's commands. None if the bytes are not receipts.
pub(crate) fn decode(mut receipts: &[u8], origin: u64) -> Option<Vec<Receipt<'_>>> {
    let mut found = Vec::new();
    while !receipts.is_empty() {
        let (owner, mut section, mut number): (u64, &[u8], u64);
        ((owner, section), receipts) = postcard::take_from_bytes(receipts).ok()?;
        number = 0;
        while owner == origin && !section.is_empty() {
            let (step, reply): (u64, &[u8]);
            ((step, reply), section) = postcard::take_from_bytes(section).ok()?;
            number = number.checked_add(step)?;
            found.push(Receipt { number, reply: Some(reply).filter(|it| !it.is_empty()) });
        }
    }
    Some(found)
}

/// As postcard spells the pair, without going byte by byte.
fn append(to: Vec<u8>, number: u64, bytes: &[u8]) -> Vec<u8> {
    let mut to = postcard::to_extend(&(number, bytes.len()), to).expect("a Vec has room");
    to.extend_from_slice(bytes);
    to
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    fn encode<'a>(executed: impl Iterator<Item = (CommandId, &'a Bytes)>) -> Vec<u8> {
        let mut receipts = Receipts::default();
        executed.for_each(|(id, reply)| receipts.add(id, reply));
        receipts.take_encoded()
    }

    #[test]
    fn a_keeper_finds_its_own_commands_and_their_short_replies() {
        let (short, long) = (Bytes::from("short"), Bytes::from(vec![7; REPLY_BYTES_MAX + 1]));
        let executed = [(1, 9, &short), (0, 8, &short), (1, 7, &long), (2, 9, &long)];
        let id = |(origin, number, reply)| (CommandId { origin, number }, reply);
        let receipts = encode(executed.into_iter().map(id));
        let found = decode(&receipts, 1).unwrap().into_iter().map(|it| (it.number, it.reply));
        assert_eq!(Vec::from_iter(found), [(7, None), (9, Some(&short[..]))]);
        assert!(decode(&receipts[..receipts.len() - 1], 1).is_none());
    }

    #[test]
    fn a_receipt_costs_two_bytes_beyond_its_reply() {
        let reply = Bytes::from_static(&[0; 9]);
        let ids = (0..100).map(|n| CommandId { origin: 0, number: (1 << 62) + 4 * n });
        assert_eq!(encode(ids.map(|id| (id, &reply))).len(), 11 + 100 * 11);
    }
}
