//! What a later release wrote is refused, and left as it is. The protocol's version is tested in
//! `net`, and the hard state's, the segments' and the batches' own versions in their crates.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use rustix::process::Signal;

use crate::harness::{Site, assert_refused};

#[test]
fn a_folder_of_a_later_format_is_refused_and_not_taken_for_damaged() {
    let site = Site::new();
    let mut dev = site.dev("");
    site.etcdctl("put patient/7 penicillin").unwrap();
    dev.stop(Signal::TERM);

    for node in ["keeper-a1", "acceptor-3"] {
        let folder = site.path(&format!("data/{node}"));
        for (path, bytes) in contents(&folder) {
            // As unreadable as a later format may be.
            fs::write(&path, bytes.iter().map(|byte| !byte).collect::<Vec<u8>>()).unwrap();
            let name = path.file_name().unwrap().to_str().unwrap();
            if let Some(rest) = name.strip_prefix("v4.").filter(|_| name.ends_with(".stamp")) {
                fs::rename(&path, folder.join(format!("v99.{rest}"))).unwrap();
            }
        }
        let before = contents(&folder);
        assert_refused(site.run(&format!("serve --node {node}")), "is in data format v99");
        assert!(contents(&folder) == before, "{node} changed its folder");
    }
    let recover = "recover --into new data/acceptor-3 data/acceptor-4 data/acceptor-5";
    assert_refused(site.run(recover), "is in data format v99");

    fs::write(site.path("cluster.toml"), site.config().replace("= \"ssms\"", "= \"shamir\""))
        .unwrap();
    assert_refused(site.run("serve --node keeper-a2"), "was written as ssms");
}

#[test]
fn a_configuration_of_a_later_format_says_so_before_any_other_complaint() {
    let site = Site::new();
    site.configure(|text| text.replace("format = 2", "format = 3\nnovelty = true"));
    assert_refused(site.run("serve --node keeper-a1"), "has format = 3");
    assert!(!site.path("data").exists());
}

fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let each = |path: PathBuf| match fs::read(&path) {
        Ok(bytes) => BTreeMap::from([(path, bytes)]),
        Err(_) => contents(&path),
    };
    paths.flat_map(each).collect()
}
