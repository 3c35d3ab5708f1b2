//! A key proves the marks above it, and no others.

use records::{Rejection, ResponseLimit, find_below};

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

/// The marks would have the range rejected at the second try, and stay although nothing was put.
#[test]
fn a_put_that_would_make_a_branch_of_its_own_range_asks_for_no_marks() {
    let mut rig = Rig::new(FOREVER);
    for (from, to, key, spans_shards) in [
        ("a/", "a0", "a/b/c", true),
        ("a/x", "a/y", "a/b/c/d", true),
        ("x", "y", "a/b", true),
        ("a/x", "a/y", "a/b", false),
        ("a/b/x", "a/b/y", "a/c/d", false),
        ("a/x", "", "a/b/c", false),
    ] {
        let mut command = Vec::new();
        records::guard(&[true], &mut command);
        txn([delete(from, to), put(key, "")]).encode_within(ResponseLimit::Full, &mut command);
        let reply = rig.replies(vec![command.into()]).remove(0);
        if spans_shards {
            assert_eq!(records::decode_reply(reply), Some(Err(Rejection::SpansShards)), "{key}");
        } else {
            assert_eq!(records::puts_to_mark(&reply), Some(vec![true]), "{key}");
        }
    }
}
