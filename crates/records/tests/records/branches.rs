//! A key proves the marks above it, and no others.

use records::find_below;

use crate::rig::*;

#[test]
fn only_a_key_below_a_branch_is_found() {
    let mut rig = Rig::new(FOREVER);
    let finds = |rig: &mut Rig, branch: &str| {
        let outcome = rig.execute(vec![find_below(branch.as_bytes())]).remove(0);
        !outcome.unwrap().is_empty()
    };
    assert!(!finds(&mut rig, ""));
    rig.write_all(["a/b/c", "b", "c0/d/e"].map(|key| put(key, "")));
    let revision = rig.revision();
    for (branch, is_found) in
        [("", true), ("a/", true), ("a/a/", false), ("b/", false), ("c/", false)]
    {
        assert_eq!(finds(&mut rig, branch), is_found, "{branch}");
    }
    rig.commit();
    assert_eq!(rig.revision(), revision);
}
