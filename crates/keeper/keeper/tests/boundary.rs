//! The keeper's core has no runtime, and its files can be read one after another.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::process::Command;

/// A module's path below the crate's root.
type Module = Vec<String>;

#[test]
fn the_core_links_no_runtime_and_no_sockets() {
    let tree = Command::new(env!("CARGO"))
        .args(["tree", "--offline", "--package=keeper", "--edges=normal", "--all-features"])
        .args(["--prefix=none", "--format={p}"])
        .output()
        .unwrap();
    assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
    let tree = String::from_utf8(tree.stdout).unwrap();
    let crates: Vec<_> = tree.lines().filter_map(|line| line.split(' ').next()).collect();
    assert!(crates.contains(&"paxos"));
    for runtime in ["tokio", "mio", "net", "rustls"] {
        assert!(!crates.contains(&runtime), "the keeper's core depends on {runtime}");
    }
}

#[test]
fn no_files_import_each_other_in_a_circle() {
    let mut sources = BTreeMap::new();
    read_modules(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"), &[], &mut sources);
    assert!(sources.len() > 10);
    assert_eq!(circle(&sources), None);

    let (outbox, log) = (vec!["outbox".to_owned()], vec!["log".to_owned()]);
    sources.get_mut(&outbox).unwrap().insert_str(0, "use crate::{job::Job, log::{self, Log}};\n");
    assert!(
        circle(&sources).is_some_and(|circle| circle.contains(&log)),
        "a planted one is missed"
    );
}

/// Each file's code, less its comments and its tests.
fn read_modules(folder: &Path, parent: &[String], sources: &mut BTreeMap<Module, String>) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        let name = path.file_stem().unwrap().to_str().unwrap();
        let mut module = parent.to_vec();
        module.extend((name != "mod" && name != "lib").then(|| name.to_owned()));
        if path.is_dir() {
            read_modules(&path, &module, sources);
        } else if name != "tests" {
            let text = fs::read_to_string(&path).unwrap();
            let code = text.split("#[cfg(test)]\nmod tests {").next().unwrap().lines();
            let code = code.map(|line| line.split("//").next().unwrap());
            sources.insert(module, Vec::from_iter(code).join("\n"));
        }
    }
}

/// The files that `module` names, and those that it declares. An item that the root or a parent
/// exports again counts as that file's, so importing it from there makes a circle.
fn imports(module: &Module, sources: &BTreeMap<Module, String>) -> BTreeSet<Module> {
    let code = &sources[module];
    let starts = code.match_indices("crate::").chain(code.match_indices("super::"));
    let starts = starts.filter(|&(at, _)| !code[..at].ends_with("::"));
    let named = starts.flat_map(|(at, _)| paths(&code[at..], module)).map(|mut path| {
        while !sources.contains_key(&path) {
            path.pop();
        }
        path
    });
    let is_child = |other: &&Module| other.split_last().is_some_and(|(_, up)| up == module);
    named.chain(sources.keys().filter(is_child).cloned()).filter(|it| it != module).collect()
}

/// The absolute paths in the `a::{b, c::d}` that `code` begins with.
fn paths(code: &str, module: &Module) -> Vec<Module> {
    let (mut found, mut groups, mut path) = (Vec::new(), Vec::new(), module.clone());
    for piece in code.split_inclusive(|it: char| !it.is_alphanumeric() && it != '_') {
        let (word, end) = piece.split_at(piece.char_indices().last().unwrap().0);
        match word {
            "" | "self" => {}
            "crate" => path.clear(),
            "super" => drop(path.pop()),
            _ => path.push(word.to_owned()),
        }
        if !word.is_empty() && end != ":" {
            found.push(path.clone());
        }
        match end {
            "{" if word.is_empty() => groups.push(path.clone()),
            "," if !groups.is_empty() => path.clone_from(groups.last().unwrap()),
            "}" if groups.len() > 1 => drop(groups.pop()),
            ":" => {}
            " " | "\n" if !groups.is_empty() => {}
            _ => break,
        }
    }
    found
}

fn circle(sources: &BTreeMap<Module, String>) -> Option<Vec<Module>> {
    let mut graph = BTreeMap::from_iter(sources.keys().map(|it| (it, imports(it, sources))));
    // Once every file that imports none of the rest is gone, any walk ends in a circle.
    while let Some(&leaf) =
        graph.keys().find(|it| graph[*it].iter().all(|to| !graph.contains_key(to)))
    {
        graph.remove(leaf);
    }
    let mut walk = vec![(*graph.keys().next()?).clone()];
    loop {
        let next = graph[walk.last().unwrap()].iter().find(|to| graph.contains_key(to)).unwrap();
        match walk.iter().position(|it| it == next) {
            Some(start) => return Some(walk.split_off(start)),
            None => walk.push(next.clone()),
        }
    }
}
