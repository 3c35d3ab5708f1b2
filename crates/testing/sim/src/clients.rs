//! Clients call any keeper at any time, whether or not their last call was answered.

use rand::RngExt;

use crate::context::Event;
use crate::oracle::{Operation, Try};
use crate::world::World;

/// No delete reaches this far.
const FIRST_ARCHIVED_KEY: u8 = 32;

impl World {
    pub fn let_clients_call(&mut self) {
        let workload = self.cx.scenario.workload;
        let at = self.cx.now + self.cx.dice.up_to(workload.pause_max);
        self.cx.schedule(at, Event::Clients);
        if self.are_clients_away {
            return;
        }
        for _ in 0..self.cx.dice.random_range(1..=workload.burst_max) {
            let keeper = self.cx.dice.random_range(0..self.keepers.len());
            let is_write = !self.cx.dice.random_bool(workload.read_share);
            if is_write && self.cx.scenario.ids && self.calls.is_multiple_of(2) {
                self.write_with_id(keeper);
            } else {
                self.call(keeper, is_write);
            }
        }
    }

    /// Half the time, the next keeper also gets a try of this write or of an earlier one, whatever
    /// has become of that. Recent ones are the likeliest.
    fn write_with_id(&mut self, keeper: usize) {
        self.calls += 1;
        let operation = self.draw_operation();
        self.keepers[keeper].call_with_id(Try::First(operation), &mut self.cx);
        let reach = 1 << self.cx.dice.random_range(0..12);
        let earlier = self.cx.oracle.history.ids.earlier(self.cx.dice.random_range(0..reach));
        if let Some(first) = earlier.filter(|_| self.cx.dice.random_bool(0.5)) {
            let next = (keeper + 1) % self.keepers.len();
            self.keepers[next].call_with_id(Try::Later(first), &mut self.cx);
        }
    }

    pub fn call(&mut self, keeper: usize, is_write: bool) {
        self.calls += 1;
        let operation = is_write.then(|| self.draw_operation());
        self.keepers[keeper].call(operation, &mut self.cx);
    }

    fn draw_operation(&mut self) -> Operation {
        let is_stormy = self.cx.is_stormy();
        let (dice, workload) = (&mut self.cx.dice, self.cx.scenario.workload);
        // A hot few over a cold many, so that cleaning has live rows to move.
        let (any, hot) = (dice.random_range(0..workload.keys), dice.random_range(0..2));
        let key = dice.pick(&[any, hot]) as u8;
        let bytes = dice.random_range(0..workload.value_bytes_max);
        if is_stormy && workload.archived_keys > 0 && dice.random_bool(0.25) {
            let key = FIRST_ARCHIVED_KEY + dice.random_range(0..workload.archived_keys);
            return Operation::Put { key, bytes };
        }
        let latest = self.cx.oracle.history.latest();
        match dice.random_range(0..20) {
            0 => Operation::Compact { revision: latest.revision() },
            1 => Operation::Delete { keys: any as u8..any as u8 + 3 },
            2..5 => Operation::Delete { keys: any as u8..any as u8 + 1 },
            5..9 => Operation::Swap { key, bytes, if_revision: latest.revision_of(key) },
            _ => Operation::Put { key, bytes },
        }
    }
}
