//! Writers that wake after they were replaced, places that lose things, and erasures beside both.

use super::*;
use crate::pack::{Contents, Pack, Row};
use crate::prune::prune;

async fn delete(archive: &Archive, name: &str) {
    archive.store.delete(&name.into()).await.unwrap();
}

#[tokio::test]
async fn a_writer_that_wakes_after_its_entries_were_pruned_harms_nothing() {
    let mut world = world_after(0, 40).await;
    world.catch_up().await;
    let (sleeper, archive) = (world.draft.clone(), world.archive.clone());
    let head = objects(&archive).await.into_iter().find(|it| it.0 == "head").unwrap().1;
    world.draft.writer = Some([1; 16]);
    world.commit().await;
    world.draft.begin_generation();
    world.commit().await;
    world.catch_up().await;
    assert!(world.draft.forget_before(world.now));
    world.commit().await;
    prune(&archive, world.draft.oldest()).await.unwrap();
    let right = restored(&archive, None, "").await.unwrap();

    assert!(
        archive
            .append(&sleeper)
            .await
            .is_err_and(|it| it.to_string().contains("another `blindlog"))
    );
    archive.put("head", head.into()).await.unwrap();
    verify(archive.clone(), drop).await.unwrap();
    assert!(restored(&archive, None, "").await.unwrap() == right);
}

#[tokio::test]
async fn the_writer_notices_any_loss_that_a_restore_would() {
    let mut world = world_after(1, 60).await;
    world.catch_up().await;
    let (archive, newest) = (world.archive.clone(), world.archive.newest().await.unwrap());
    let mut noticed = 0;
    for (name, bytes) in objects(&archive).await.into_iter().filter(|it| it.0 != "head") {
        delete(&archive, &name).await;
        if restored(&archive, None, "").await.is_err() {
            assert!(
                archive
                    .check_presence(&newest)
                    .await
                    .is_err_and(|it| it.to_string().contains(&name))
            );
            noticed += 1;
        }
        archive.put(&name, bytes.into()).await.unwrap();
    }
    assert!(noticed > 5 && archive.check_presence(&newest).await.is_ok());

    let (home, rows) = ((newest.generation().first, 0), vec![Row::record(Default::default())]);
    let pack =
        Pack::write(archive.clone(), home, Contents::Configuration([0; 16]), rows).await.unwrap();
    delete(&archive, &pack.name()).await;
    world.draft.add(pack);
    assert!(archive.append(&world.draft).await.is_err());
    verify(archive, drop).await.unwrap();
}

#[tokio::test]
async fn an_erasure_that_was_lost_with_the_end_is_missed() {
    let mut world = world_after(0, 40).await;
    world.catch_up().await;
    let (time, archive) = (world.now, world.archive.clone());
    let earlier = objects(&archive).await;
    let under_way =
        vec![Erasure { id: 1, shard: 0, prefix: "1/".into(), revision: i64::MAX, span: (0, 0) }];
    let erasures = Erasures { under_way, ..Default::default() };
    archive.save_erasures(&erasures, &mut world.draft).await.unwrap();
    world.commit().await;
    for (name, _) in objects(&archive).await {
        if earlier.iter().all(|it| it.0 != name) {
            delete(&archive, &name).await;
            let plan = Plan::make(archive.clone(), Some(time)).await.unwrap();
            assert!(plan.damage.is_some() && plan.may_lack_erasures() == (name == "erasures"));
        }
    }
    assert_eq!(objects(&archive).await.len(), earlier.len());
}

#[tokio::test]
async fn a_time_needs_no_pack_whose_changes_follow_a_later_one() {
    let mut world = world_after(0, 0).await;
    world.catch_up().await;
    let mut write = || {
        for _ in 0..40 {
            world.now = world.now.next();
            world.transact(0);
        }
        world.now
    };
    let (noon, _) = (write(), write());
    world.catch_up().await;
    let packs = world.archive.newest().await.unwrap().packs;
    let last = packs.iter().rfind(|it| matches!(it.contents, Contents::Changes { .. }));
    delete(&world.archive, &last.unwrap().name()).await;
    let right = expected(&world, [noon].into_iter(), "");
    assert!(restored(&world.archive, Some(noon), "").await.unwrap() == right);
}

#[tokio::test]
async fn a_prefix_within_a_large_delete_is_gone_from_its_first_piece() {
    let mut world = world_after(0, 0).await;
    (0..60).for_each(|_| world.transact(0));
    world.catch_up().await;
    let keys = Vec::from_iter(world.records_at(0, world.now).into_keys());
    world.now = world.now.next();
    world.delete_a_piece(0);
    world.catch_up().await;
    assert!(world.records_at(0, world.now).len() + 1 < keys.len());
    for key in keys.iter().map(|it| str::from_utf8(it).unwrap()) {
        let right = expected(&world, [world.now].into_iter(), key);
        assert!(restored(&world.archive, None, key).await.unwrap() == right, "{key}");
    }
}

#[tokio::test]
async fn pruning_a_folder_takes_half_written_files_too() {
    let folder = tempfile::tempdir().unwrap();
    let place = Place::Folder(folder.path().into());
    let archive = Archive::new(crate::place::connect(&place).unwrap(), place, Key::new(&[1; 32]));
    let files =
        ["packs/000000000000/a#1", "entries/00000000/000000000004#1", "packs/000000000005/a#1"];
    let files = files.map(|it| folder.path().join(it));
    for file in &files {
        std::fs::create_dir_all(file.parent().unwrap()).unwrap();
        std::fs::write(file, "x").unwrap();
    }
    prune(&archive, 5).await.unwrap();
    assert_eq!(files.map(|it| it.exists()), [false, false, true]);
}

#[test]
fn first_runs_that_begin_together_agree_on_the_key() {
    let (folder, start) = (tempfile::tempdir().unwrap(), std::sync::Barrier::new(8));
    let key_file = folder.path().join("key");
    let begin = |run: usize| {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let place = Place::Folder(folder.path().join(run.to_string()));
        start.wait();
        let archive = runtime.block_on(Archive::open_or_begin(place, &key_file, drop));
        start.wait();
        let sealed = archive.unwrap().encode("name", &0).unwrap();
        assert!(Key::read(&key_file).unwrap().unwrap().open("name", sealed.into()).is_ok());
    };
    std::thread::scope(|scope| (0..8).for_each(|run| drop(scope.spawn(move || begin(run)))));
}

#[tokio::test]
async fn an_entry_without_a_generation_is_named() {
    let archive = world_after(0, 0).await.archive;
    let mut entry = archive.newest().await.unwrap();
    entry.move_on();
    entry.generations.clear();
    archive.create(&entry).await.unwrap();
    assert!(
        verify(archive, drop)
            .await
            .is_err_and(|it| it.to_string().contains("is not what was written"))
    );
}

#[tokio::test]
async fn what_could_not_be_read_again_is_not_stored() {
    let archive = world_after(0, 0).await.archive;
    assert!(archive.encode("name", &"x".repeat(33 << 20)).is_err());
}
