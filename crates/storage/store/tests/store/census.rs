//! The count after an opening, while rows change on both sides of it.

use paxos::Address;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use store::Options;

use crate::rig::{Rig, in_memory};
use crate::script::{delete, put};
use crate::values::scaled;

#[test]
fn a_census_keeps_no_old_snapshot_and_counts_what_changed_behind_it() {
    for seed in 0..8 {
        let (options, mut rng) =
            (Options { census_step_rows: 16, ..scaled() }, StdRng::seed_from_u64(seed));
        let mut leader = Rig::new(in_memory(&options).0, options.clone());
        let (folder, _, _) = in_memory(&options);
        let mut standby = folder.open().unwrap();
        let mut write = |leader: &mut Rig, keys: &mut dyn Iterator<Item = usize>| {
            let step = |key| match rng.random_range(0..4) {
                0 => delete(key),
                1 => put(key, 10),
                _ => put(key, rng.random_range(1024..1100)),
            };
            leader.write(keys.map(step).collect());
        };
        (0..40).for_each(|it| write(&mut leader, &mut (it * 25..it * 25 + 25)));
        crate::values::follow(&mut standby, &leader);

        let (mut standby, mut steps) = (folder.open().unwrap(), 0);
        let began = standby.reader.applied();
        while standby.reader.snapshot().live().is_none() {
            write(&mut leader, &mut [steps * 37 % 1000, steps * 611 % 1100].into_iter());
            let new = leader.log.iter().filter(|it| it.tag.slot >= standby.reader.applied());
            standby.applier.apply(new.cloned().collect()).unwrap();
            standby.flusher.work().unwrap();
            standby.maintainer.work().unwrap();
            steps += 1;
        }
        // Its count is of one moment, and that is near its end.
        let live = standby.reader.snapshot().live().unwrap().clone();
        assert!(steps > 40 && live.as_of() > began + steps as u64 / 2, "{steps} steps");
        let mut rows = std::collections::BTreeMap::new();
        let mut expected = std::collections::BTreeSet::new();
        for entry in leader.log.iter().filter(|it| it.tag.slot < live.end()) {
            for (key, value) in store::references(entry).unwrap() {
                let new = value.map(|it| it.address);
                let old = rows.insert(key.to_vec(), new).flatten();
                old.filter(|_| entry.tag.slot < live.as_of()).map(|it| expected.remove(&it));
                expected.extend(new);
            }
        }
        assert!(live.iter_from(Address::default()).eq(expected));
    }
}
