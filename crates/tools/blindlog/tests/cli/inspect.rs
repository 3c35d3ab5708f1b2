use std::fs;
use std::path::PathBuf;

use rustix::process::Signal;

use crate::harness::{Site, assert_refused, eventually};

#[test]
fn inspect_accounts_for_every_byte_and_notices_what_is_planted() {
    let site = Site::new();
    site.configure(|text| text.replace("[tuning]", "[tuning]\nsegment_bytes = \"128KiB\""));
    let mut dev = site.dev("");
    let record = "allergic-to-penicillin,".repeat(1000);
    site.etcdctl(&format!("put patient/7 {record}")).unwrap();
    eventually("the running acceptors to show the share", || {
        let shows =
            |name| site.run(&format!("inspect data/{name}")).unwrap().contains("under 8.0 KiB");
        shows("acceptor-3") && shows("acceptor-4")
    });
    // More than one block of a table, and enough to fill a file.
    site.run("bench --load 400 --value-size 2000 --duration 0s --connections 3").unwrap();
    eventually("every acceptor to have them all", || {
        site.status()["nodes"].as_array().unwrap()[3..].iter().all(|it| it["slots_behind"] == 0)
    });
    dev.stop(Signal::TERM);
    // Starting again seals the segments, so that there are offset tables to account for.
    site.dev("").stop(Signal::TERM);

    let files = |name: &str| -> Vec<PathBuf> {
        let log = if name.starts_with("keeper") { "log" } else { "" };
        let folder = site.path(&format!("data/{name}/shard-0/{log}"));
        fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
    };
    let contents =
        |name| files(name).iter().map(|path| fs::read(path).unwrap()).collect::<Vec<_>>();
    let before = contents("acceptor-3");
    let report = site.run("inspect data/acceptor-3").unwrap();
    let figure = |what: &str| {
        let line = report.lines().find(|line| line.contains(&format!("%  {what}"))).unwrap();
        line.split_whitespace().next().unwrap().parse::<usize>().unwrap()
    };
    // A node that is stopped while it saves its directory leaves two.
    let beside = fs::read_dir(site.path("data/acceptor-3")).unwrap().map(|it| it.unwrap().path());
    let directories = beside.filter(|path| path.file_stem().is_some_and(|it| it == "directory"));
    let all =
        before.concat().len() + directories.map(|it| fs::read(it).unwrap().len()).sum::<usize>();
    assert_eq!((figure("in all"), figure("scraps")), (all, 0), "{report}");
    assert!(report.contains("What is not here"), "{report}");
    let listed = site.run("inspect data/acceptor-3 --csv").unwrap();
    let sizes =
        listed.lines().skip(1).map(|line| line.rsplit(',').next().unwrap().parse::<usize>());
    assert_eq!(sizes.sum::<Result<usize, _>>(), Ok(figure("shares") + figure("fragments")));
    // Each is a third of its value as padded, to 23,552 or 2,048 bytes, and a seal.
    let fragments = |bytes: usize| listed.matches(&format!(",{bytes}\n")).count();
    assert!(fragments(7851 + 16) >= 1 && fragments(683 + 16) >= 400, "{listed}");
    assert!(report.contains(" fragments of 2 sizes"), "{report}");
    assert_eq!(contents("acceptor-3"), before);

    let inspect_with = |name: &str, bytes: &[u8]| {
        let planted = site.path(&format!("data/acceptor-3/shard-0/{name}"));
        fs::write(&planted, bytes).unwrap();
        let outcome = site.run("inspect data/acceptor-3");
        fs::remove_file(planted).unwrap();
        outcome
    };
    let segments = |name| {
        contents(name).into_iter().filter(|it| it.len() != 64 << 10).collect::<Vec<_>>().concat()
    };
    assert_refused(inspect_with("1.spare", &segments("acceptor-4")), "numbered 3, 4");
    assert_refused(inspect_with("1.spare", record.as_bytes()), "readable text");
    let closed = |name| {
        let is_closed = |path: &PathBuf| path.extension().is_some_and(|it| it == "values");
        files(name).into_iter().filter(is_closed).min().unwrap()
    };
    let inspect_with_file_of = |name| {
        let path = closed(name);
        let (_, serial) = path.file_name().unwrap().to_str().unwrap().split_once('.').unwrap();
        let name = format!("0000000000000000-0000000000009999.{serial}");
        inspect_with(&name, &fs::read(&path).unwrap())
    };
    assert_refused(inspect_with_file_of("acceptor-4"), "numbered 3, 4");
    assert_refused(inspect_with_file_of("keeper-a1"), "whole values from a keeper's disk");
    // Well-formed frames, with values in the clear where fragments should be.
    let disk =
        std::sync::Arc::new(segments::RealDisk::open(site.path("data/clear/shard-0")).unwrap());
    let clear = values::Values::open(disk, values::Options { file_bytes: 1 << 20, owner: 0 });
    let mut appender = clear.unwrap().appender();
    appender.append(Default::default(), &[record.repeat(10).as_bytes()]).unwrap();
    appender.close().unwrap();
    assert_refused(inspect_with_file_of("clear"), "fragments do not look random");
    let keepers_directory = fs::read(site.path("data/keeper-a1/directory")).unwrap();
    assert_refused(inspect_with("../directory.new", &keepers_directory), "readable text");
    assert_refused(inspect_with("core", &[1, 2, 3]), "not a file that an acceptor makes");
    assert_refused(site.run("inspect data/keeper-a1"), "not an acceptor's folder");
}
