mod faults;
mod world;

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use transfer::{Erasure, Erasures};

use crate::key::Key;
use crate::{Archive, Moved, Place, Plan, Time, verify};
use world::{Records, World};

fn archive_in(store: Arc<dyn ObjectStore>) -> Archive {
    Archive::new(store, Place::Folder("there".into()), Key::new(&[1; 32]))
}

async fn world_after(seed: u64, steps: usize) -> World {
    let mut world = World::new(archive_in(Arc::new(InMemory::new())), seed).await;
    for _ in 0..steps {
        world.step().await;
    }
    world.commit().await;
    world
}

async fn restored(archive: &Archive, at: Option<Time>, prefix: &str) -> Result<(Records, i64)> {
    let plan = Plan::make(archive.clone(), at).await?;
    let rows = plan.records(&prefix.to_owned().into()).try_concat().await?;
    let records = Records::from_iter(rows.iter().map(|it| (it.key.clone(), it.clone())));
    assert_eq!(records.len(), rows.len(), "a key came twice");
    Ok((records, plan.revision().await?))
}

/// `times` has one for each shard.
fn expected(world: &World, times: impl Iterator<Item = Time>, prefix: &str) -> (Records, i64) {
    let times = Vec::from_iter(times.enumerate());
    let records = times.iter().flat_map(|&(shard, time)| world.records_at(shard, time));
    let revision = times.iter().map(|&(shard, time)| world.revision_at(shard, time)).max();
    (records.filter(|it| it.0.starts_with(prefix.as_bytes())).collect(), revision.unwrap())
}

async fn objects(archive: &Archive) -> Vec<(String, Bytes)> {
    let read = async |it: object_store::ObjectMeta| {
        Ok((it.location.to_string(), archive.store.get(&it.location).await?.bytes().await?))
    };
    archive.store.list(None).and_then(read).try_collect().await.unwrap()
}

#[tokio::test]
async fn every_time_is_restored_exactly_or_refused() {
    let (mut exact, mut refused, mut pruned) = (0, 0, 0);
    for seed in 0..300 {
        let world = world_after(seed, 600).await;
        let World { archive, draft, .. } = &world;
        pruned += usize::from(draft.oldest() > 0);
        for time in (0..world.now.0 + 5).step_by(3).map(Time) {
            let prefix = ["", "1/", "2/1"][time.0 as usize / 3 % 3];
            let found = restored(archive, Some(time), prefix).await;
            if draft.spans.contains(time) {
                let times = draft.shards.iter().map(|_| time);
                assert!(found.unwrap() == expected(&world, times, prefix), "seed {seed}, {time:?}");
                exact += 1;
            } else {
                assert!(found.is_err_and(|it| it.to_string().contains("cannot restore")));
                refused += 1;
            }
        }
        if draft.spans.end().is_some() {
            verify(archive.clone(), drop).await.unwrap();
        }
        let mut world = world;
        world.catch_up().await;
        let all = expected(&world, world.draft.shards.iter().map(|_| world.now), "");
        assert!(restored(&world.archive, None, "").await.unwrap() == all, "seed {seed}");
        let plan = Plan::make(world.archive.clone(), None).await.unwrap();
        let trail: Vec<_> = plan.trail(drop).try_collect().await.unwrap();
        for (shard, &pages) in world.pages.iter().enumerate() {
            let found = trail.iter().filter(|it| it.0 == shard).map(|it| it.1.clone());
            assert!(found.eq((0..pages).map(|it| format!("secret {it}"))), "seed {seed}");
        }
    }
    assert!(exact > 2000 && refused > 2000 && pruned > 10, "{exact}, {refused}, {pruned}");
}

#[tokio::test]
async fn shards_are_restored_as_they_were_at_one_moment() {
    let (mut common, mut mended) = ([0; 2], [0; 2]);
    for seed in (0..150).filter(|it| it % 3 > 0) {
        let mut world = World::new(archive_in(Arc::new(InMemory::new())), seed).await;
        world.has_real_dates = true;
        for _ in 0..300 {
            world.step().await;
        }
        world.draft.is_end_common = true;
        world.commit().await;
        let moments = Vec::from_iter((1..=world.now.0).step_by(40).map(Time));
        let states = Vec::from_iter(
            moments
                .iter()
                .map(|&time| expected(&world, world.draft.shards.iter().map(|_| time), "").0),
        );
        let times =
            (0..world.now.0).step_by(170).map(Time).filter(|&it| world.draft.spans.contains(it));
        for at in times.map(Some).chain(world.draft.spans.end().map(|_| None)) {
            let prefix = Bytes::from(["", "1/"][at.map_or(seed, |it| it.0 / 170) as usize % 2]);
            let is_a_moment = async |plan: &Plan| {
                let rows = plan.records(&prefix).try_concat().await.unwrap();
                let found = Records::from_iter(rows.into_iter().map(|it| (it.key.clone(), it)));
                let recent = moments.iter().zip(&states).filter(|it| it.0.0 + 1040 > plan.time.0);
                recent
                    .map(|it| it.1.iter().filter(|it| it.0.starts_with(&prefix)))
                    .any(|it| it.eq(&found))
            };
            let mut plan = Plan::make(world.archive.clone(), at).await.unwrap();
            let (was_a_moment, asked) = (is_a_moment(&plan).await, plan.time);
            if plan.move_to_common_moment(&prefix).await.unwrap() == Moved::Impossible {
                assert!(!world.draft.spans.contains(Time(asked.0 / 1000 * 1000)), "seed {seed}");
                assert_eq!(plan.limit, at);
                continue;
            }
            assert!(
                is_a_moment(&plan).await && plan.time.0 + 1000 > asked.0,
                "seed {seed}, {at:?}"
            );
            common[usize::from(at.is_some())] += 1;
            mended[usize::from(at.is_some())] += usize::from(!was_a_moment);
        }
    }
    assert!(
        common.iter().all(|&it| it > 30) && mended.iter().all(|&it| it > 5),
        "{common:?}, {mended:?}"
    );
}

#[tokio::test]
async fn any_object_that_is_lost_changed_or_swapped_is_named() {
    let mut world = world_after(1, 60).await;
    world.catch_up().await;
    let (archive, all) = (&world.archive, objects(&world.archive).await);
    let right = restored(archive, None, "").await.unwrap();
    let entries: Vec<_> =
        archive.back_from(&archive.newest().await.unwrap(), 0).try_collect().await.unwrap();
    let listed = Vec::from_iter(entries.iter().flat_map(|it| &it.packs).map(|it| it.name()));
    for (at, (name, bytes)) in all.iter().enumerate() {
        assert!(!bytes.windows(6).any(|it| it == b"secret"));
        if name.starts_with("packs") && !listed.contains(name) {
            continue;
        }
        let flips = (0..bytes.len()).step_by(7).map(|place| {
            let mut flipped = bytes.to_vec();
            flipped[place] ^= 1;
            flipped
        });
        let other = &all[(at + 1) % all.len()].1;
        let wrongs = [&bytes[..bytes.len() - 1], &[], other, &[bytes, &[0][..]].concat()[..]];
        for wrong in flips.chain(wrongs.map(Vec::from)).map(Some).chain([None]) {
            match wrong {
                Some(wrong) => archive.put(name, wrong).await.unwrap(),
                None => archive.store.delete(&name.as_str().into()).await.unwrap(),
            }
            let error = verify(archive.clone(), drop).await.err().expect(name).to_string();
            assert!(error.contains(&format!("there/{name}")), "{name}: {error}");
            assert!(restored(archive, None, "").await.ok().is_none_or(|it| it == right));
        }
        archive.put(name, bytes.to_vec()).await.unwrap();
    }
}

#[tokio::test]
async fn an_earlier_time_outlives_damage_at_the_end() {
    let mut world = world_after(0, 40).await;
    world.catch_up().await;
    let (time, archive) = (world.now, world.archive.clone());
    world.catch_up().await;
    let last = objects(&archive).await.into_iter().rfind(|it| it.0.starts_with("entries")).unwrap();
    for place in 0..last.1.len() {
        let mut flipped = last.1.to_vec();
        flipped[place] ^= 1;
        archive.put(&last.0, flipped).await.unwrap();
        assert!(restored(&archive, None, "").await.is_err());
        assert!(restored(&archive, Some(world.now), "").await.is_err());
        let right = expected(&world, [time].into_iter(), "");
        assert!(restored(&archive, Some(time), "").await.unwrap() == right);
    }
}

#[tokio::test]
async fn an_entry_of_another_writer_is_neither_stored_nor_believed() {
    let mut world = world_after(0, 40).await;
    let (mut rival, archive) = (world.archive.newest().await.unwrap(), world.archive.clone());
    rival.move_on();
    world.catch_up().await;
    world.catch_up().await;
    assert!(archive.append(&rival).await.unwrap_err().to_string().contains("another `blindlog"));

    let name = format!("entries/00000000/{:012}", rival.number);
    archive.store.delete(&name.as_str().into()).await.unwrap();
    assert!(archive.create(&rival).await.unwrap());
    assert!(verify(archive, drop).await.is_err_and(|it| it.to_string().contains(&name)));
}

#[tokio::test]
async fn an_erasure_holds_for_every_time_and_cannot_be_hidden() {
    let mut world = world_after(0, 300).await;
    let (archive, revision) = (world.archive.clone(), world.revision_at(0, world.now));
    let erasures = ["x", "1/"].map(|it| Erasure {
        id: 1,
        shard: 0,
        prefix: it.into(),
        revision,
        span: (0, 0),
    });
    let first = |count| Erasures { done: erasures[..count].to_vec(), ..Default::default() };
    archive.save_erasures(&first(1), &mut world.draft).await.unwrap();
    let older = objects(&archive).await.into_iter().find(|it| it.0 == "erasures").unwrap().1;
    world.commit().await;
    archive.save_erasures(&first(2), &mut world.draft).await.unwrap();
    world.commit().await;
    let (mut erased, mut spared) = (0, 0);
    for _ in 0..60 {
        world.catch_up().await;
        let (mut right, _) = expected(&world, [world.now].into_iter(), "");
        erased +=
            right.extract_if(.., |key, it| key[0] == b'1' && it.mod_revision <= revision).count();
        spared += right.keys().filter(|key| key[0] == b'1').count();
        assert!(restored(&archive, Some(world.now), "").await.unwrap().0 == right);
        world.step().await;
    }
    assert!(erased > 0 && spared > 0);

    world.catch_up().await;
    let known = async || Plan::make(archive.clone(), None).await.unwrap().erasures.done;
    archive.store.put(&"erasures".into(), older.into()).await.unwrap();
    assert!(known().await == erasures);
    verify(archive.clone(), drop).await.unwrap();
    let flaw = async || verify(archive.clone(), drop).await.err().unwrap().to_string();
    archive.put("erasures", vec![1; 99]).await.unwrap();
    assert!(known().await == erasures && flaw().await.contains("erasures is not what was written"));
    archive.store.delete(&"erasures".into()).await.unwrap();
    assert!(known().await == erasures && flaw().await.contains("erasures is missing"));
}

/// `fixtures/README.md` says how it was made. It is never made again.
#[tokio::test]
async fn a_backup_in_format_2_is_restored() {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("fixtures");
    let archive = Archive::open(Place::Folder(fixtures.join("2")), &fixtures.join("2.key")).await;
    let (records, revision) = restored(&archive.unwrap(), None, "").await.unwrap();
    let facts =
        records.values().map(|it| (&it.key[..], &it.value[..], it.mod_revision, it.version));
    let right: [(&[u8], &[u8], _, _); _] =
        [(b"a/1", b"one", 2, 1), (b"a/2", b"second", 5, 2), (b"b/4", b"four", 7, 1)];
    assert_eq!((Vec::from_iter(facts), revision), (right.to_vec(), 7));
}

#[test]
fn times_are_read_as_people_type_them() {
    for text in
        ["2027-01-08T14:30:00Z", " 2027-01-08 09:30:00.000400-05:00", "2027-01-08t14:30:00z"]
    {
        assert_eq!(text.parse::<Time>().unwrap().to_string(), "2027-01-08T14:30:00.000Z");
    }
    for text in ["2027-01-08T14:30:00", "2027-01-08", "1960-01-01T00:00:00Z", ""] {
        assert!(text.parse::<Time>().is_err());
    }
}
