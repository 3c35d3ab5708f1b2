//! [`Signatures`] checks that keepers really made the statements that a folder holds.

use std::path::Path;

use acceptor::Exhibit;
use dealing::VerifyingKey;
use paxos::{ShardId, Signed, Watermarks};

pub struct Signatures {
    key: VerifyingKey,
    /// Neighbouring shares mostly have the same.
    last_verified: Option<(ShardId, Signed<Watermarks>)>,
}

impl Signatures {
    pub fn new(key: VerifyingKey) -> Self {
        Self { key, last_verified: None }
    }

    /// Returns an alarm if any of the file's is forged.
    pub fn check_file(&mut self, name: &Path, exhibits: &[(usize, Exhibit)]) -> Option<String> {
        let is_sound = exhibits.iter().all(|(_, exhibit)| self.is_sound(exhibit));
        (!is_sound).then(|| format!("{name:?} holds a statement that no keeper signed: it lies."))
    }

    fn is_sound(&mut self, exhibit: &Exhibit) -> bool {
        match exhibit {
            Exhibit::HardState(seat, it) => {
                it.promised.verify(seat.shard, &self.key).is_ok()
                    && it.opening.verify(seat.shard, &self.key).is_ok()
                    && it.watermarks.verify(seat.shard, &self.key).is_ok()
            }
            Exhibit::Share { entry, .. } => {
                let (shard, watermarks) = (entry.share.tag.shard, entry.watermarks);
                let is_sound = self.last_verified == Some((shard, watermarks))
                    || watermarks.verify(shard, &self.key).is_ok();
                self.last_verified = is_sound.then_some((shard, watermarks));
                is_sound
            }
            Exhibit::Fragment(_) | Exhibit::Framing | Exhibit::Other(_) => true,
        }
    }
}
