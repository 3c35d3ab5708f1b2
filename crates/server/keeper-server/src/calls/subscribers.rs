//! The other keepers that have asked what this one leads, and what each was last told.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;

use super::messages::{Return, Standings};

/// Standings are looked up under the lock, so that no older ones follow newer ones on a link.
#[derive(Default)]
pub struct Subscribers(Mutex<HashMap<Arc<str>, Subscriber>>);

struct Subscriber {
    back: net::Sender<Return>,
    told: Standings,
}

impl Subscribers {
    pub fn answer(
        &self,
        to: &Arc<str>,
        back: &net::Sender<Return>,
        look: impl FnOnce() -> Standings,
    ) {
        let (mut all, standings) = (self.0.lock(), look());
        back.send(Return::Standings(standings.clone()));
        all.insert(to.clone(), Subscriber { back: back.clone(), told: standings });
    }

    pub fn names(&self) -> Vec<Arc<str>> {
        let all = self.0.lock();
        all.iter().filter(|(_, it)| it.back.is_connected()).map(|(name, _)| name.clone()).collect()
    }

    pub fn tell_changes(&self, look: impl FnOnce() -> Standings) {
        let (mut all, standings) = (self.0.lock(), look());
        all.retain(|_, it| it.back.is_connected());
        for Subscriber { back, told } in all.values_mut().filter(|it| it.told != standings) {
            back.send(Return::Standings(standings.clone()));
            told.clone_from(&standings);
        }
    }
}
