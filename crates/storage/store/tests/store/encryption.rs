//! A store whose keyring is lost is a damaged one.

use dealing::Sealer;
use paxos::{Quorums, Sharing};
use store::{Error, Folder, Keyring, Options, Pass};

use crate::rig::Rig;
use crate::script::Step;
use crate::values::{overwrite, scaled};

#[test]
fn no_value_is_kept_whose_key_was_lost_with_the_keyring() {
    let sealer = Sealer::new(Sharing::Shamir, Quorums::new(7, 3, 5, 5).unwrap());
    let (path, options) = (tempfile::tempdir().unwrap(), Options { sealer, ..scaled() });
    let mut rig = Rig::new(Folder::lock(path.path(), options.clone()).unwrap(), options.clone());
    overwrite(&mut rig, 0..20);
    rig.write(vec![Step::BeginPass(Pass::Headers)]);
    rig.idle();
    rig.resume(rig.folder.open().unwrap());

    let other = tempfile::tempdir().unwrap();
    let log = crate::damage::copy(&path.path().join("log"));
    std::fs::rename(log.path(), other.path().join("log")).unwrap();
    let options = Options { keyring: Keyring::new([&[9; 32]]), ..options };
    let folder = Folder::lock(other.path(), options).unwrap();
    assert!(matches!(folder.open(), Err(Error::Damaged(_))));
    rig.resume(folder.start_over(rig.reader.chain().start()).unwrap());
    rig.supply_missing();
    rig.check();
}
