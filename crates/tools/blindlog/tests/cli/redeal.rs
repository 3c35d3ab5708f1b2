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
