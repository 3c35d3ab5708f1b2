use rustix::process::Signal;

use crate::harness::{Site, eventually};

/// Nothing else writes, so the pass must end and trim by itself, also in a shard without records.
#[test]
fn an_idle_cluster_is_dealt_afresh_each_time_that_is_asked() {
    let site = Site::new();
    let _dev = site.dev("--shards 2");
    let value = "penicillin".repeat(1000);
    site.etcdctl(&format!("put patient/7 {value}")).unwrap();
    let figures = |name: &str| {
        let shards = &site.status_without(&[])["nodes"][0]["details"]["shards"];
        ["0", "1"].map(|shard| shards[shard][name].as_u64().unwrap())
    };
    for _ in 0..2 {
        let ends = figures("applied");
        assert!(site.run("redeal").unwrap().contains("Every record has been dealt afresh"));
        eventually("the first keeper to hear of it", || {
            figures("dealt_from").into_iter().zip(ends).all(|(from, end)| from >= end)
        });
    }
    assert_eq!(site.etcdctl("get patient/7 --print-value-only").unwrap().trim(), value);
}

/// The pass ends while the replacement is away, so the acceptor that leaves has been dealt all of it.
#[test]
fn a_move_that_outlasts_the_pass_takes_another() {
    let site = Site::new();
    site.configure(|text| text + "redeal_bytes_per_second = '32KiB'\n");
    let _dev = site.dev("");
    let value = "penicillin".repeat(1000);
    (0..30).for_each(|it| drop(site.etcdctl(&format!("put patient/{it} {value}")).unwrap()));
    let mut redeal = site.spawn("redeal");
    eventually("it to ask for the pass", || site.config().contains("redeals = 1"));
    let replace = format!("replace --node acceptor-3 --address 127.0.0.1:{}", site.base_port + 30);
    // It is paused once it has let go of the file, so that it cannot end before the move begins.
    eventually("the replacement to be committed", || {
        redeal.signal(Signal::STOP);
        let is_committed = site.run(&replace).is_ok();
        redeal.signal(Signal::CONT);
        is_committed
    });
    eventually("the pass to end", || {
        let shard = &site.status()["shards"][0];
        shard["leader"].is_string() && shard["pass"].is_null()
    });
    let _replacement = site.serve_bundle("acceptor-3", "new");
    eventually("the command to end", || !redeal.is_alive());
    assert!(redeal.stop(Signal::TERM).success());
    assert!(site.config().contains("redeals = 2"), "one pass was taken to be enough");
}
