//! What a cluster that has healed must do about its values.

use std::time::Duration;

use store::{Pass, Usage};

use super::Story;
use crate::scenario::Seating;
use crate::world::World;

/// A pass may need a second lap, for values that it passed over.
const LAPS: u32 = 2;

impl Story {
    /// Afterwards no older value lives, and no share number counts where it used to be.
    pub(super) fn deal_all_afresh(&mut self) {
        tracing::info!("story: every value is dealt afresh");
        let (end, timeout) = (self.world.cx.oracle.votes.end(), self.world.cx.scenario.timeout());
        let do_clients_leave = self.world.cx.dice.pick(&[true, false]);
        if do_clients_leave {
            self.world.ask_for_a_pass(Pass::Values);
            self.wait(timeout * 5);
            self.world.are_clients_away = true;
            self.wait(timeout * 2);
        } else {
            // The log grows meanwhile, so the next lap can be timed only afterwards.
            self.require_paced("an earlier pass over the values", self.lap() * LAPS, |world| {
                leaders_usage(world).is_some_and(|usage| !is_dealing_afresh(&usage))
            });
        }

        let is_clean = |world: &World| {
            world.cx.scenario.seating == Seating::Fixed
                || world.cx.oracle.memberships.latest().clean_since
                    == world.cx.pool.wanted().version
        };
        let mut asks_at = self.world.cx.now;
        self.require_paced("a pass over the values", self.lap() * LAPS, |world| {
            let Some(usage) = leaders_usage(world) else { return false };
            let is_done = usage.dealt_from >= end && is_clean(world);
            if !is_done && !is_dealing_afresh(&usage) && world.cx.now >= asks_at {
                asks_at = world.cx.now + timeout / 2;
                world.ask_for_a_pass(Pass::Values);
            }
            is_done
        });
        self.world.are_clients_away = false;
    }

    /// The time to go over the log once, at the pace of a pass.
    fn lap(&self) -> Duration {
        let log_bytes =
            self.world.seated_keepers().filter_map(|host| Some(host.usage()?.log_bytes));
        let pace = self.world.cx.scenario.store.redeal_pace.bytes_per_second(0);
        Duration::from_secs_f64(log_bytes.max().unwrap_or(0) as f64 / pace as f64)
    }

    pub(super) fn require_compaction(&mut self) {
        self.require("the value files to come within their bound", |world| {
            let usages = world.seated_keepers().filter_map(|host| host.usage());
            let live_bytes = usages.map(|usage| usage.live_bytes).max().unwrap_or_default();
            let (values, scenario) = (&world.cx.oracle.values, &world.cx.scenario);
            world.seated_keepers().all(|host| {
                values.fit_their_bound(
                    &*host.machine.disk,
                    live_bytes,
                    |it| it.body.as_bytes().len(),
                    scenario,
                )
            }) && world.seated_acceptors().filter(|host| !host.has_plot()).all(|host| {
                values.fit_their_bound(
                    &*host.machine.disk,
                    live_bytes,
                    |it| it.fragments[0].body.len(),
                    scenario,
                )
            })
        });
    }
}

fn leaders_usage(world: &World) -> Option<Usage> {
    world.keepers[usize::from(world.leader()?.0)].usage()
}

fn is_dealing_afresh(usage: &Usage) -> bool {
    usage.pass.is_some_and(|it| it.kind == Pass::Values)
}
