//! All that two shards have in common: their machines, and so the faults that strike those. And an
//! acceptor that holds both can pass off the messages of one as the other's.

use std::time::Duration;

use rand::RngExt;

use super::Fault;
use crate::context::{Event, Node};
use crate::network::Packet;
use crate::world::World;

const STRAYING: f64 = 0.02;

pub enum Spill {
    Fault(Node, Fault, Duration),
    Stray(Box<Packet>),
}

impl World {
    pub fn let_stray(&mut self, packet: &Packet) {
        let is_an_acceptors = matches!(packet, Packet::Request(..) | Packet::Reply(..));
        if self.spills.is_some() && is_an_acceptors && self.cx.dice.random_bool(STRAYING) {
            self.spill(|| Spill::Stray(packet.clone().into()));
        }
    }

    pub fn feel(&mut self, spill: Spill) {
        use Fault::{Isolation, Kill, Pause, PowerLoss, RollBack, StalledDisk, Wipe};
        match spill {
            _ if !self.cx.is_stormy() => {}
            Spill::Fault(
                victim,
                fault @ (Kill | PowerLoss | Pause | StalledDisk | Isolation | Wipe | RollBack),
                until,
            ) => {
                tracing::info!(%victim, "a fault struck both shards of a machine");
                let fault = if self.may_suffer(victim, fault) { fault } else { Kill };
                self.suffer(victim, fault, until.max(self.cx.now));
            }
            Spill::Fault(..) => {}
            Spill::Stray(packet) => {
                tracing::info!("a message went to the wrong shard");
                self.cx.schedule(self.cx.now, Event::Arrival(*packet));
            }
        }
    }

    pub(super) fn spill(&mut self, spill: impl FnOnce() -> Spill) {
        if let Some(spills) = &mut self.spills {
            spills.push(spill());
        }
    }
}
