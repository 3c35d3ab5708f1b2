//! Plants, in a copy of the real recordings, each leak that a check is meant to catch.

use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use config::Role;
use dealing::Entry;
use membership::{Configuration, Directory};
use paxos::{AcceptorId, Ballot, Incarnation, Request, Session, Share, Slot, Tag};
use serde_json::json;

use crate::checks::*;
use crate::tap::{forge, with_purpose};
use crate::values;

pub fn each_is_caught(clean: &Evidence) {
    let catches = |check: Check, leak: &str, plant: &dyn Fn(&mut Evidence)| {
        let mut evidence = clean.clone();
        plant(&mut evidence);
        assert!(check(&evidence).is_err(), "the audit missed {leak}");
    };
    let entries = clean.pool_headers(&clean.recordings);
    let whole = clean.pool(&clean.recordings);
    let (twin, _) = whole.iter().find(|(entry, _)| holds(entry, &clean.twin)).unwrap();
    let (entry, _) = entries.iter().find(|(entry, _)| entry.tag == twin.tag).unwrap();
    let dealt = clean.dealer.deal(entry);
    let own = dealt[clean.recordings[0].number.index()].clone();
    let other = dealt[0].clone();

    catches(only_requests_arrive, "a byte after a request", &|evidence| {
        let frame = &mut evidence.recordings[0].messages[0];
        *frame = [&frame[..], b"!"].concat().into();
    });
    catches(only_its_own_share_number, "another's share", &|it| send(it, 0, other.clone()));
    catches(only_its_own_share_number, "another's share, relabelled", &|evidence| {
        send(evidence, 0, Share::new(own.tag, own.number, other.body.clone()));
    });
    catches(resent_shares_are_identical, "a second version of a share", &|evidence| {
        let mut share = evidence.recordings[0].shares().next().unwrap();
        forge(&mut share);
        send(evidence, 0, share);
    });
    let (key, value) = &clean.saved[0];
    for (leak, bytes) in [
        ("a key", key.as_bytes()),
        ("15 bytes of a value", &value.as_bytes()[1001..1016]),
        ("the hash of a value", digest(&SHA256, value.as_bytes()).as_ref()),
        ("a seed", &seed_of(entry)),
    ] {
        let share = Share::new(own.tag, own.number, Bytes::copy_from_slice(bytes));
        catches(no_secret_appears, leak, &|evidence| send(evidence, 0, share.clone()));
    }
    catches(no_secret_appears, "the keepers' copy of the file", &|evidence| {
        let (machine, text) = (&mut evidence.recordings[0], clean.cluster.text_for(Role::Keeper));
        machine.hellos.push(with_purpose(&machine.hellos[0], json!({ "request": text })));
    });
    for check in [no_secret_appears, only_the_public_directory_arrives] {
        catches(check, "the keepers' directory", &|evidence| {
            let whole = Directory::from(Configuration::first(&clean.cluster));
            evidence.recordings[0].directories.push(wire::encode(whole).concat().into());
        });
    }
    catches(only_the_public_directory_arrives, "eight bytes that pass for a life", &|evidence| {
        let lives = &mut evidence.recordings[0].lives;
        lives.push(!lives[0]);
    });
    catches(no_pair_or_provider_rebuilds, "a replacement that is sent old slots", &|evidence| {
        let newest = evidence.recordings.len() - 1;
        let number = evidence.recordings[newest].number;
        evidence.recordings[newest].zone = "provider-a".into();
        for (entry, _) in &entries {
            send(evidence, newest, clean.dealer.deal_one(entry, number));
        }
    });
    catches(no_pair_determines_a_seed, "the seed in place of its shares", &|evidence| {
        let again = Entry { tag: Tag { slot: Slot(1 << 40), ..entry.tag }, ..entry.clone() };
        let seed = seed_of(entry);
        for share in clean.dealer.deal(&again).into_iter().take(3) {
            let body = [&share.body[..share.body.len() - seed.len()], &seed].concat();
            send(evidence, 0, Share::new(share.tag, share.number, body.into()));
        }
    });
    catches(any_three_rebuild, "a tap that recorded nothing", &|evidence| {
        evidence.recordings.last_mut().unwrap().messages.clear();
    });
    catches(the_same_record_gives_unrelated_shares, "bytes that come round again", &|evidence| {
        send(evidence, 0, Share::new(own.tag, AcceptorId(1), own.body.slice(..64)));
    });
    values::each_leak_is_caught(clean);
}

pub fn each_of_the_keepers_keys_is_caught(clean: &Evidence) {
    let (entry, _) = clean.pool_headers(&clean.recordings).remove(0);
    assert_eq!(clean.keepers_keys.len(), 4, "a signing key and a shard key, in two spellings");
    for spelling in &clean.keepers_keys {
        let mut evidence = clean.clone();
        send(&mut evidence, 0, Share::new(entry.tag, AcceptorId(1), spelling.clone().into()));
        assert!(no_secret_appears(&evidence).is_err(), "the audit missed a keeper's key");
    }
}

pub fn each_of_a_site_key_is_caught(clean: &Evidence) {
    let (entry, _) = clean.pool_headers(&clean.recordings).remove(0);
    let unkeyed = clean.keyless_dealer.deal(&crate::checks::under(None, &entry));
    // Three of them can be rebuilt, and one is enough to test a guess against.
    for count in [3, 1] {
        let mut evidence = clean.clone();
        unkeyed[..count].iter().for_each(|share| send(&mut evidence, 0, share.clone()));
        let missed = all_shares_together_reveal_nothing(&evidence).is_ok();
        assert!(!missed, "the audit missed {count} shares dealt without the key");
    }
    assert!(!clean.site_key.is_empty());
    for spelling in &clean.site_key {
        let mut evidence = clean.clone();
        send(&mut evidence, 0, Share::new(entry.tag, AcceptorId(1), spelling.clone().into()));
        assert!(no_secret_appears(&evidence).is_err(), "the audit missed the site key");
    }
}

pub fn send(evidence: &mut Evidence, machine: usize, share: Share) {
    send_request(evidence, machine, Request::Repair(any_session(), vec![share]));
}

pub fn send_request(evidence: &mut Evidence, machine: usize, request: Request) {
    evidence.recordings[machine].messages.push(wire::encode(request).concat().into());
}

pub fn any_session() -> Session {
    Session { ballot: Ballot::default(), incarnation: Incarnation(0) }
}
