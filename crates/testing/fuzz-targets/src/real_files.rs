//! Folders on a real disk, for the readers that take no other. As an input, a folder is a path, its
//! file's content, another path, and so on.

use std::fs;
use std::path::{Component, Path};

use tempfile::TempDir;

use crate::{join, split};

pub fn pack(folder: &Path) -> Vec<u8> {
    join(pieces(folder, Path::new("")))
}

fn pieces(root: &Path, name: &Path) -> Vec<Vec<u8>> {
    let Ok(entries) = fs::read_dir(root.join(name)) else {
        return vec![name.to_str().unwrap().into(), fs::read(root.join(name)).unwrap()];
    };
    let mut names = Vec::from_iter(entries.map(|it| name.join(it.unwrap().file_name())));
    names.sort();
    names.iter().flat_map(|name| pieces(root, name)).collect()
}

/// Leaves out the paths that would lead out of `folder`, and those that the file system refuses.
pub fn unpack(input: &[u8], folder: &Path) {
    for [name, content] in split(input).as_chunks().0 {
        let Ok(name) = str::from_utf8(name).map(Path::new) else { continue };
        if let Some(parent) = name.parent()
            && name.components().all(|it| matches!(it, Component::Normal(_)))
        {
            _ = fs::create_dir_all(folder.join(parent));
            _ = fs::write(folder.join(name), content);
        }
    }
}

/// In memory where that can be had, since the readers sync what they mend.
pub fn scratch() -> TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}
