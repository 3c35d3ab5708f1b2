//! What a cluster that has healed must do about its values.

use std::time::Duration;

use store::Pass;

use super::Story;
use crate::scenario::Seating;
use crate::world::World;

impl Story {
    /// Afterwards no older value lives, and no share number counts where it used to be.
    pub(super) fn deal_all_afresh(&mut self) {
        tracing::info!("story: every value is dealt afresh");
        let (end, timeout) = (self.world.cx.oracle.votes.end(), self.world.cx.scenario.timeout());
        // It may need a second lap, and clients may halve its pace.
        let (do_clients_leave, laps) = self.world.cx.dice.pick(&[(true, 2.0), (false, 4.0)]);
        if do_clients_leave {
            self.world.ask_for_a_pass(Pass::Values);
            self.wait(timeout * 5);
            self.world.are_clients_away = true;
            self.wait(timeout * 2);
        }

        let is_clean = |world: &World| {
            world.cx.scenario.seating == Seating::Fixed
                || world.cx.oracle.memberships.latest().clean_since
                    == world.cx.pool.wanted().version
        };
        let mut asks_at = self.world.cx.now;
        let log_bytes =
            self.world.seated_keepers().filter_map(|host| Some(host.usage()?.log_bytes));
        let lap = log_bytes.max().unwrap_or(0) as f64
            / self.world.cx.scenario.store.redeal_bytes_per_second as f64;
        self.require_paced(
            "a pass over the values",
            Duration::from_secs_f64(laps * lap),
            |world| {
                let Some(usage) =
                    world.leader().and_then(|it| world.keepers[usize::from(it.0)].usage())
                else {
                    return false;
                };
                let is_done = usage.dealt_from >= end && is_clean(world);
                if !is_done
                    && usage.pass.is_none_or(|it| it.kind != Pass::Values)
                    && world.cx.now >= asks_at
                {
                    asks_at = world.cx.now + timeout / 2;
                    world.ask_for_a_pass(Pass::Values);
                }
                is_done
            },
        );
        self.world.are_clients_away = false;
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
                    |it| it.body.len(),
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
