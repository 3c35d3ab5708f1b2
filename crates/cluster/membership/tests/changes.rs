//! The check of a change, on the layout of `blindlog dev`: provider-a has shares 3 and 4,
//! provider-b has 5 and 6, and provider-c has 7.

use std::path::Path;

use config::{Cluster, DevCluster};
use membership::{Configuration, Directory, Memberships, Proposal, Refusal};
use paxos::{Ballot, ClusterId, Opening, ShardId, Sharing, TestKey};

/// Two shards' memberships, which stand still unless a test moves them, and the configuration.
struct Log {
    configuration: Configuration,
    memberships: Memberships,
}

/// A node, zone or client by name, a key of its table, and the key's new value in TOML.
type Edit<'a> = (&'a str, &'a str, &'a str);

impl Log {
    fn new() -> Self {
        let dev =
            DevCluster { id: ClusterId(1), base_port: 4000, sharing: Sharing::Ssms, wan: false };
        let file = Cluster::parse(&config::with_shards(&dev.to_toml(), 2).unwrap(), "").unwrap();
        let memberships = file.shards().iter().map(|it| (it.id, file.membership(it.id))).collect();
        Self { configuration: Configuration::first(&file), memberships }
    }

    fn edited(&self, edits: &[Edit]) -> String {
        let mut file: toml_edit::DocumentMut = self.configuration.text.parse().unwrap();
        for (name, key, value) in edits {
            let lists = file.iter_mut().filter_map(|(_, item)| item.as_array_of_tables_mut());
            let mut tables = lists.flat_map(|list| list.iter_mut());
            let table = tables.find(|it| it.get("name").and_then(|it| it.as_str()) == Some(name));
            table.unwrap()[key] = toml_edit::value(value.parse::<toml_edit::Value>().unwrap());
        }
        file.to_string()
    }

    fn propose(&mut self, text: String) -> Result<(), Refusal> {
        let proposal = Proposal { text, origin: 0, nonce: self.configuration.version + 1 };
        self.configuration = self.configuration.change(&proposal, &self.memberships)?;
        Ok(())
    }

    fn edit(&mut self, edits: &[Edit]) -> Result<(), Refusal> {
        self.propose(self.edited(edits))
    }

    fn substitute(&mut self, old: &str, new: &str) -> Result<(), Refusal> {
        assert!(self.configuration.text.contains(old));
        self.propose(self.configuration.text.replace(old, new))
    }

    /// Onto a fresh machine in `zone`.
    fn replace(&mut self, name: &str, zone: &str) -> Result<(), Refusal> {
        let next = self.configuration.next_generation(name);
        let (zone, machine) = (format!("{zone:?}"), format!("\"{name}-{next}\""));
        let address = format!("\"{name}-{next}:1\"");
        self.edit(&[
            (name, "generation", &next.to_string()),
            (name, "zone", &zone),
            (name, "machine", &machine),
            (name, "address", &address),
        ])
    }

    /// The shard has finished its moves, and trimmed all that was dealt before.
    fn trim(&mut self, shard: u16) {
        let (shard, cluster) = (ShardId(shard), self.configuration.cluster(Path::new("")));
        let clean_since = self.configuration.desired(shard).version;
        self.memberships
            .insert(shard, paxos::Membership { clean_since, ..cluster.membership(shard) });
    }
}

#[track_caller]
fn assert_refused(verdict: Result<(), Refusal>, phrase: &str) {
    let refusal = verdict.expect_err("it was committed").to_string();
    assert!(refusal.contains(phrase), "{refusal}");
}

#[test]
fn of_two_changes_to_one_version_only_the_first_is_committed() {
    let log = Log::new();
    let proposal = |generation, nonce| Proposal {
        text: log.edited(&[("acceptor-7", "generation", generation)]),
        origin: 0,
        nonce,
    };
    let next = log.configuration.change(&proposal("1", 1), &log.memberships).unwrap();
    assert_eq!((next.version, next.cluster(Path::new("")).version), (1, 1));
    let again = |proposal| next.change(&proposal, &log.memberships).map(|it| it.version);
    assert_eq!(again(proposal("1", 1)), Ok(1), "a retry is told that it succeeded");
    for rival in [proposal("1", 2), proposal("2", 2)] {
        assert_eq!(again(rival), Err(Refusal::Conflict { base: 0, current: 1 }));
    }
    assert_eq!(again(Proposal { text: next.text.clone(), origin: 0, nonce: 3 }), Ok(1));
}

#[test]
fn what_shares_depend_on_is_fixed_and_the_layout_must_be_sound() {
    let log = &mut Log::new();
    assert_refused(log.substitute("0000000000000001", "0000000000000002"), "the id is fixed");
    assert_refused(log.substitute("= \"ssms\"", "= \"shamir\""), "the sharing is fixed");
    assert_refused(log.substitute("accept = 5", "accept = 6"), "[quorums] is fixed");
    assert_refused(log.substitute("format = 3", "format = 3\npartition_depth = 2"), "is fixed");
    assert_refused(
        log.substitute("format = 3", "format = 3\ninherited_slots = [0, 9]"),
        "is fixed",
    );
    assert_refused(log.edit(&[("keeper-a1", "zone", "'provider-c'")]), "readable records");
    assert_refused(log.substitute("format = 3", "format = 1"), "reads only formats 2 and 3");
}

#[test]
fn a_revocation_is_final() {
    let log = &mut Log::new();
    log.substitute("format = 3", "format = 3\nrevoked_keys = ['00000000000000aa']").unwrap();
    assert_refused(log.substitute("00aa", "00bb"), "00000000000000aa was revoked");

    let line = "revocations.ward = { below_series = 2, except_key = '00000000000000cc' }";
    log.substitute("format = 3", &format!("format = 3\n{line}")).unwrap();
    for (old, new) in [(line, ""), ("series = 2", "series = 1"), ("00cc", "00dd")] {
        assert_refused(log.substitute(old, new), "certificates of ward were revoked");
    }
    log.substitute(line, &line.replace("2,", "3,").replace("cc'", "dd'")).unwrap();
    let public = Directory::from(log.configuration.clone()).public();
    assert!(public.is_public() && !public.configuration().unwrap().text.contains("ward"));
}

#[test]
fn a_full_configuration_can_only_revoke_replace_and_shrink() {
    let log = &mut Log::new();
    // JSON takes two bytes for each of these.
    let pad = |log: &mut Log, quotes| {
        log.propose(format!("{}#{}\n", log.configuration.text, "\"".repeat(quotes)))
    };
    let Err(Refusal::TooLarge { bytes, bytes_max }) = pad(log, 600_000) else { panic!("it fits") };
    pad(log, 600_000 - (bytes - bytes_max).div_ceil(2)).unwrap();
    assert_refused(pad(log, 0), "may take 1048576");

    let revocation = "format = 3\nrevocations.ward = { below_series = 1 }";
    log.substitute("format = 3", revocation).unwrap();
    log.replace("acceptor-5", "provider-b").unwrap();
    assert_refused(pad(log, 0), "fewer and shorter prefixes");
    let padded = format!("below_series = 2 }} # {}", "x".repeat(1000));
    assert_refused(log.substitute("below_series = 1 }", &padded), "fewer and shorter prefixes");
    log.substitute("#\"\"", "#\"").unwrap();

    let text = log.configuration.text.replace("revocations.", "#");
    let first = Cluster::parse(&config::with_version(&text, 0), "").unwrap();
    assert_refused(Configuration::check_size_of_first(&first), "may take 1048576");
    Configuration::check_size_of_first(&log.configuration.cluster(Path::new(""))).unwrap();
}

#[test]
fn a_name_keeps_its_number_and_its_generations_even_after_it_was_removed() {
    let log = &mut Log::new();
    log.substitute("acceptor-2", "acceptor-8").unwrap();
    (0..2).for_each(|shard| log.trim(shard));
    assert_refused(log.substitute("acceptor-1", "acceptor-2"), "cannot change its role or share");
    assert_refused(log.substitute("keeper-a2", "acceptor-2"), "cannot change its role or share");
    assert_refused(log.substitute("acceptor-8", "acceptor-2"), "with generation 1 or later");
    let back = log.edited(&[("acceptor-8", "generation", "1")]);
    log.propose(back.replace("acceptor-8", "acceptor-2")).unwrap();
}

#[test]
fn a_generation_goes_back_only_to_cancel_the_replacement_of_an_acceptor() {
    let log = &mut Log::new();
    log.edit(&[("keeper-a1", "generation", "1"), ("acceptor-7", "generation", "1")]).unwrap();
    assert_refused(log.edit(&[("keeper-a1", "generation", "0")]), "with generation 2 or later");
    log.edit(&[("acceptor-7", "generation", "0")]).unwrap();
    // A certificate of generation 1 is out there.
    assert_refused(log.edit(&[("acceptor-7", "generation", "1")]), "with generation 2 or later");
    log.replace("acceptor-7", "provider-c").unwrap();
    (0..2).for_each(|shard| log.trim(shard));
    assert_refused(log.edit(&[("acceptor-7", "generation", "0")]), "with generation 3 or later");
}

#[test]
fn some_keeper_of_each_shard_must_stay_to_hand_over() {
    let log = &mut Log::new();
    log.substitute("keeper-a", "keeper-c").unwrap();
    assert_refused(log.substitute("keeper-b", "keeper-d"), "every keeper of shard 0");
    (0..2).for_each(|shard| log.trim(shard));
    log.substitute("keeper-b", "keeper-d").unwrap();
}

#[test]
fn a_share_counts_against_its_provider_until_every_shard_has_trimmed_it() {
    let log = &mut Log::new();
    log.replace("acceptor-3", "provider-c").unwrap();
    let phrase = "share 3 (acceptor-3 in provider-a, until version 1)";
    for shard in 0..2 {
        assert_refused(log.replace("acceptor-5", "provider-a"), phrase);
        log.trim(shard);
    }
    let known = std::mem::take(&mut log.memberships);
    assert_refused(log.replace("acceptor-5", "provider-a"), phrase);
    log.memberships = known;
    log.replace("acceptor-5", "provider-a").unwrap();
}

#[test]
fn a_cancelled_newcomer_counts_too() {
    let log = &mut Log::new();
    let before = log.configuration.text.clone();
    log.replace("acceptor-3", "provider-c").unwrap();
    log.propose(config::with_version(&before, 1)).unwrap();
    assert_refused(log.replace("acceptor-5", "provider-c"), "provider-c is untrusted");
    (0..2).for_each(|shard| log.trim(shard));
    // The old holder has stayed, so no trimming frees its place.
    assert_refused(log.replace("acceptor-5", "provider-a"), "provider-a is untrusted");
    log.replace("acceptor-5", "provider-c").unwrap();
}

#[test]
fn an_edit_of_its_zone_does_not_move_an_acceptor() {
    let log = &mut Log::new();
    let swap = [("acceptor-3", "zone", "'provider-b'"), ("acceptor-5", "zone", "'provider-a'")];
    assert_refused(log.edit(&swap), "provider-a is untrusted");

    log.edit(&[("acceptor-3", "zone", "'provider-c'")]).unwrap();
    log.replace("acceptor-1", "site-a").unwrap();
    (0..2).for_each(|shard| log.trim(shard));
    assert_refused(log.replace("acceptor-5", "provider-a"), "share 3 (acceptor-3 in provider-a)");
    log.replace("acceptor-3", "provider-c").unwrap();
    (0..2).for_each(|shard| log.trim(shard));
    log.replace("acceptor-5", "provider-a").unwrap();
}

#[test]
fn a_change_of_a_zones_trust_or_provider_forgets_nothing() {
    let log = &mut Log::new();
    log.edit(&[("provider-a", "trusted", "true")]).unwrap();
    assert_refused(log.replace("acceptor-5", "provider-a"), "provider-a is untrusted");

    // Zone provider-c has had share 7, and has share 3 now. Then provider-a buys it.
    let log = &mut Log::new();
    log.replace("acceptor-7", "site-a").unwrap();
    log.replace("acceptor-3", "provider-c").unwrap();
    let sale = [("provider-c", "provider", "'provider-a'")];
    assert_refused(log.edit(&sale), "share 7 (acceptor-7 in provider-c, until version 1)");
    (0..2).for_each(|shard| log.trim(shard));
    log.edit(&sale).unwrap();
}

#[test]
fn a_zone_keeps_its_former_shares_under_a_new_name() {
    let log = &mut Log::new();
    log.replace("acceptor-3", "provider-c").unwrap();
    log.substitute("provider-a", "cloud-a").unwrap();
    assert_refused(log.replace("acceptor-5", "cloud-a"), "share 3 (acceptor-3 in cloud-a");
}

#[test]
fn an_untrusted_machine_never_gets_a_second_number() {
    for (key, value) in [("machine", "'pretend-acceptor-3'"), ("address", "'127.0.0.1:4015'")] {
        let log = &mut Log::new();
        log.replace("acceptor-3", "provider-a").unwrap();
        for generation in ["0", "1"] {
            let edits = [("acceptor-4", key, value), ("acceptor-4", "generation", generation)];
            assert_refused(log.edit(&edits), "has been given share 3");
        }
        (0..2).for_each(|shard| log.trim(shard));
        log.edit(&[("acceptor-4", key, value), ("acceptor-4", "generation", "1")]).unwrap();
    }
}

#[test]
fn an_acceptor_is_told_no_rights_and_no_comments() {
    let log = &mut Log::new();
    let client = "\n# about oncology\n[[client]]\nname = 'ward'\nread = ['/oncology/']\n";
    log.propose(log.configuration.text.clone() + client).unwrap();
    let directory = Directory::from(log.configuration.clone());
    let mentions = |it: Directory| wire::encode(it).concat().windows(8).any(|it| it == b"oncology");
    assert_eq!(directory.public().version(), Some(1));
    assert_eq!([mentions(directory.public()), mentions(directory)], [false, true]);
}

#[test]
fn a_directory_only_moves_forward() {
    let log = &mut Log::new();
    let opening = |number, version| {
        let membership = paxos::Membership { version, ..Default::default() };
        let opening =
            Opening { ballot: Ballot { number, nonce: 0 }, membership, ..Default::default() };
        Directory::from(TestKey(1).signer(ShardId(1)).sign(opening))
    };
    let first = Directory::from(log.configuration.clone());
    log.replace("acceptor-7", "provider-c").unwrap();
    let mut directory = Directory::from(log.configuration.clone());
    for heard in [opening(1, 5), opening(2, 3), first, opening(2, 4), opening(1, 9)] {
        directory.merge(&heard);
    }
    assert_eq!(directory.version(), Some(1));
    assert_eq!(directory.membership(ShardId(1)).unwrap().version, 4);
}

#[test]
fn a_machine_that_had_one_share_gets_no_other_under_another_spelling() {
    let mut log = Log::new();
    log.edit(&[("acceptor-5", "machine", "'b1.example.net'")]).unwrap();
    log.replace("acceptor-5", "provider-b").unwrap();
    assert_refused(log.edit(&[("acceptor-6", "machine", "'B1.example.net.'")]), "must not get");
}

#[test]
fn the_protocol_never_falls_and_never_passes_the_leaders() {
    let newest = config::PROTOCOLS.end();
    for other in [newest - 1, newest + 1] {
        let [old, new] = [*newest, other].map(|it| format!("protocol = {it}"));
        assert_refused(Log::new().substitute(&old, &new), "it only rises");
    }
}

#[test]
fn the_last_acceptors_to_leave_are_told_so_even_once_they_no_longer_count() {
    let mut log = Log::new();
    for _ in 0..10 {
        log.replace("acceptor-7", "provider-c").unwrap();
        (0..2).for_each(|shard| log.trim(shard));
    }
    log.propose(log.configuration.text.clone() + "# Edited.\n").unwrap();
    let view = membership::View::new(log.configuration.cluster(Path::new("")));
    let told = view.merged(&Directory::from(log.configuration)).unwrap().acceptors().into_iter();
    let generations = told.filter(|it| it.name == "acceptor-7").map(|it| it.generation);
    assert_eq!(Vec::from_iter(generations), Vec::from_iter((2..=10).rev()));
}

#[test]
fn keepers_confirm_reads_from_the_upgrade_on_unless_that_is_turned_off() {
    let confirm = |protocol: u32, tuning: &str| {
        let mut file: toml_edit::DocumentMut = Log::new().configuration.text.parse().unwrap();
        file["protocol"] = toml_edit::value(i64::from(protocol));
        file["tuning"] = tuning.parse::<toml_edit::DocumentMut>().unwrap().into_item();
        let cluster = Cluster::parse(&file.to_string(), "").map_err(|it| it.to_string())?;
        Ok::<_, String>(Configuration::first(&cluster).desired(ShardId(0)).keepers_confirm_reads)
    };
    let (keepers, acceptors) = ("confirm_reads = 'keepers'", "confirm_reads = 'acceptors'");
    assert_eq!([confirm(14, ""), confirm(14, keepers)], [Ok(true), Ok(true)]);
    assert_eq!([confirm(13, ""), confirm(14, acceptors)], [Ok(false), Ok(false)]);
    assert!(confirm(13, acceptors).unwrap_err().contains("blindlog upgrade"));
    assert!(confirm(14, "confirm_reads = 'leader'").unwrap_err().contains("`acceptors`"));
}
