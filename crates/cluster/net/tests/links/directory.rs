//! Whom a node admits and where it dials, as its directory changes.

use std::path::PathBuf;
use std::time::Duration;

use config::Role;
use membership::{Configuration, Directory, Memberships, Proposal};
use net::{Event, Identity, Peer, Topic, pki};

use crate::fixture::{Fixture, parcel};
use crate::raw::{self, LINK};

/// What `edit` makes of the fixture's file, committed as version 1.
fn committed(fixture: &Fixture, edit: impl FnOnce(&str) -> String) -> Directory {
    let proposal = Proposal { text: edit(fixture.cluster.text()), origin: 0, nonce: 1 };
    Configuration::first(&fixture.cluster).change(&proposal, &Memberships::new()).unwrap().into()
}

/// A machine with a certificate for what `edit` makes of `name`.
fn successor(fixture: &Fixture, name: &str, edit: impl FnOnce(&str) -> String) -> Fixture {
    let copy = fixture.copy(|text| edit(&text));
    pki::Authority::load(&copy.cluster).unwrap().issue(&copy.cluster, name, pki::LIFETIME).unwrap();
    copy
}

fn replace_keeper(text: &str) -> String {
    text.replace("\"keeper-a2\"", "\"keeper-a2\"\ngeneration = 1")
}

fn replace_acceptor(text: &str) -> String {
    text.replace("share = 7", "share = 7\ngeneration = 1").replace(":22019", ":22040")
}

#[tokio::test]
async fn both_generations_of_an_acceptor_are_dialled_and_never_mistaken_for_each_other() {
    let fixture = Fixture::new();
    let (keeper, new_machine) =
        (fixture.identity("keeper-a1"), successor(&fixture, "acceptor-7", replace_acceptor));
    let (_old, mut old_heard) = fixture.echo("acceptor-7").await;
    let (_new, mut new_heard) = new_machine.echo("acceptor-7").await;
    let (to_old, mut old_events) = fixture.dial_as(&keeper, "acceptor-7");
    assert_eq!(old_events.recv().await, Some(Event::Connected));

    keeper.learn(&committed(&fixture, replace_acceptor));
    let (to_new, mut new_events) = new_machine.dial_as(&keeper, "acceptor-7");
    assert_eq!(new_events.recv().await, Some(Event::Connected));
    to_old.send(parcel(0, 10));
    to_new.send(parcel(1, 10));
    assert_eq!([old_heard.recv().await.unwrap().1, new_heard.recv().await.unwrap().1], [0, 1]);
    assert_eq!(old_events.recv().await, Some(Event::Message(parcel(0, 10))));

    for (asked, found) in [(&fixture, &new_machine), (&new_machine, &fixture)] {
        let mut node = asked.node("acceptor-7").clone();
        node.address = found.node("acceptor-7").address.clone();
        let answer = net::ask_status(&fixture.cluster, &node).await;
        assert!(matches!(answer, Err(net::Error::Generation { .. })), "{answer:?}");
    }
}

#[tokio::test]
async fn a_keeper_is_cut_off_once_it_is_known_to_be_replaced_or_removed() {
    let remove = |text: &str| text.replace("keeper-a2", "keeper-a3");
    for (edit, complaint) in [(replace_keeper as fn(&str) -> _, "replaced"), (remove, "removed")] {
        let fixture = Fixture::new();
        let acceptor = fixture.identity("acceptor-1");
        let _echo = Fixture::echo_as(&acceptor).await;
        let (_sender, mut events) = fixture.connect("keeper-a2", "acceptor-1").await;

        acceptor.learn(&committed(&fixture, edit).public());
        let answer = raw::call(&fixture, "keeper-a2", "acceptor-1", LINK).await;
        assert!(answer.unwrap_err().contains(complaint));
        assert_eq!(events.recv().await, Some(Event::Disconnected));
    }
}

#[tokio::test]
async fn a_keeper_that_has_called_shuts_nobody_out_once_a_commit_has_abandoned_it() {
    let fixture = Fixture::new();
    let acceptor = fixture.identity("acceptor-1");
    let _echo = Fixture::echo_as(&acceptor).await;
    successor(&fixture, "keeper-a2", replace_keeper).connect("keeper-a2", "acceptor-1").await;
    assert!(acceptor.view().check_keeper("keeper-a2", 0).is_err());

    let line = "\n[revocations]\n\"keeper-a2/1\" = { below_series = 1 }\n";
    acceptor.learn(&committed(&fixture, |text| text.to_owned() + line).public());
    assert_eq!(acceptor.view().check_keeper("keeper-a2", 0), Ok(()));
}

fn take_keeper_for_dead(text: &str) -> String {
    replace_keeper(text).replace("generation = 1", "generation = 1\nformer_generation = 0")
}

fn cancel_that(text: &str) -> String {
    text.to_owned() + "\n[revocations]\n\"keeper-a2/1\" = { below_series = 1 }\n"
}

#[tokio::test]
async fn a_keeper_shuts_out_one_that_its_file_takes_for_dead_until_that_is_cancelled() {
    let fixture = Fixture::new();
    let keeper = fixture.copy(|text| take_keeper_for_dead(&text));
    let identity = keeper.identity("keeper-a1");
    let _echo = Fixture::echo_as(&identity).await;
    // The file need not be the latest.
    for known in [Directory::default(), committed(&fixture, |text| text.to_owned() + "# later\n")] {
        identity.learn(&known);
        let answer = raw::call(&fixture, "keeper-a2", "keeper-a1", LINK).await;
        assert!(answer.unwrap_err().contains("replaced"));
    }

    let identity = keeper.identity("keeper-b1");
    let _echo = Fixture::echo_as(&identity).await;
    identity.learn(&committed(&fixture, cancel_that));
    fixture.connect("keeper-a2", "keeper-b1").await;
}

#[tokio::test]
async fn a_commit_that_has_one_replacement_has_the_last_word_on_the_others() {
    let fixture = Fixture::new();
    let give = |text: &str, name: &str, lines: &str| {
        text.replace(&format!("name = \"{name}\"\n"), &format!("name = \"{name}\"\n{lines}\n"))
    };
    let machine = fixture.copy(|text| {
        let dead = "generation = 9\nformer_generation = 0";
        give(&give(&text, "keeper-a2", dead), "keeper-b1", dead)
    });
    for (a2, b1, is_admitted) in [(1, 0, false), (0, 9, false), (1, 9, true)] {
        let known = committed(&fixture, |text| {
            let text = give(text, "keeper-a2", &format!("generation = {a2}"));
            give(&text, "keeper-b1", &format!("generation = {b1}"))
        });
        let view = net::load_view(&machine.cluster, "keeper-a1").unwrap().merged(&known).unwrap();
        assert_eq!(view.check_peer_keeper("keeper-a2", a2).is_ok(), is_admitted, "{a2}, {b1}");
    }
}

#[tokio::test]
async fn only_three_acceptors_convince_a_keeper_of_a_cancellation() {
    let fixture = Fixture::new();
    let machine = fixture.copy(|text| take_keeper_for_dead(&text));
    let (keeper, mut acceptors) = (machine.identity("keeper-a1"), Vec::new());
    for number in 1..=7 {
        let acceptor = fixture.identity(&format!("acceptor-{number}"));
        acceptors.push((Fixture::echo_as(&acceptor).await, acceptor));
    }
    let is_convinced_within = async |patience| {
        let mut views = keeper.views();
        let convinced = views.wait_for(|view| view.check_peer_keeper("keeper-a2", 0).is_ok());
        tokio::select! {
            never = keeper.follow_cancellations() => match never {},
            outcome = tokio::time::timeout(patience, convinced) => outcome.is_ok(),
        }
    };
    let cancellation = committed(&fixture, cancel_that).public();
    acceptors[..2].iter().for_each(|(_, it)| it.learn(&cancellation));
    assert!(!is_convinced_within(Duration::from_millis(1500)).await);
    acceptors[6].1.learn(&cancellation);
    assert!(is_convinced_within(Duration::from_secs(20)).await);
}

#[tokio::test]
async fn only_the_refusals_of_a_quorum_of_acceptors_dismiss_a_keeper() {
    let fixture = Fixture::new();
    let (keeper, mut kept) = (fixture.identity("keeper-a2"), Vec::new());
    for number in 1..=5 {
        let patience = Duration::from_millis(if number == 5 { 500 } else { 0 });
        assert!(tokio::time::timeout(patience, keeper.dismissed()).await.is_err());
        let name = format!("acceptor-{number}");
        let acceptor = fixture.identity(&name);
        acceptor.learn(&committed(&fixture, replace_keeper).public());
        kept.push((Fixture::echo_as(&acceptor).await, fixture.dial_as(&keeper, &name)));
    }
    let dismissal = tokio::time::timeout(Duration::from_secs(20), keeper.dismissed()).await;
    assert!(dismissal.unwrap().to_string().ends_with("replaced by generation 1"));
}

#[tokio::test]
async fn a_keeper_of_a_later_generation_or_a_new_name_needs_no_committed_change() {
    let fixture = Fixture::new();
    let acceptor = fixture.identity("acceptor-1");
    acceptor.learn(&Directory::from(Configuration::first(&fixture.cluster)).public());
    let _echo = Fixture::echo_as(&acceptor).await;
    let later = successor(&fixture, "keeper-a2", replace_keeper);
    later.connect("keeper-a2", "acceptor-1").await;
    let renamed = successor(&fixture, "keeper-a3", |text| text.replace("keeper-a2", "keeper-a3"));
    renamed.connect("keeper-a3", "acceptor-1").await;

    let _later = later.echo("keeper-a2").await;
    fixture.connect("keeper-a1", "keeper-a2").await;
}

#[tokio::test]
async fn a_link_follows_the_committed_address_unless_the_file_is_as_recent() {
    let mut fixture = Fixture::new();
    let moved = |port: &'static str| move |text: &str| text.replace(":22019", port);
    let [first, second] = [":22040", ":22041"].map(|port| fixture.copy(|text| moved(port)(&text)));
    let _echoes = (first.echo("acceptor-7").await, second.echo("acceptor-7").await);
    let keeper = fixture.identity("keeper-a1");
    let (sender, mut events) = fixture.dial_as(&keeper, "acceptor-7");
    keeper.learn(&committed(&fixture, moved(":22040")));
    assert_eq!(events.recv().await, Some(Event::Connected));

    fixture.rewrite(|text| config::with_version(&moved(":22041")(&text), 1));
    assert_eq!(events.recv().await, Some(Event::Disconnected));
    assert_eq!(events.recv().await, Some(Event::Connected));
    sender.send(parcel(5, 10));
    let (_, (_echo, mut heard)) = _echoes;
    assert_eq!(heard.recv().await.unwrap().1, 5);
}

#[tokio::test]
async fn a_directory_that_a_keeper_sent_outlives_a_restart_unless_it_is_damaged() {
    let fixture = Fixture::new();
    let (node, text) = (fixture.node("acceptor-1"), fixture.cluster.text());
    let _echo = fixture.echo("acceptor-1").await;
    let (keeper, peer) = (fixture.identity("keeper-a1"), Peer::new(Role::Acceptor, node.member()));
    let link = net::dial(&keeper, &peer, Topic::Directory, |_: Event<Directory>| {});
    let stored =
        || Identity::load(&fixture.cluster, &node.name).unwrap().view().directory().version();
    while stored() != Some(1) {
        link.send(committed(&fixture, replace_keeper).public());
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert_eq!(std::fs::read_to_string(fixture.cluster.path()).unwrap(), text);

    let path = fixture.cluster.data_dir(&node.name).join(net::DIRECTORY_FILE);
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[100] ^= 1;
    std::fs::write(path, bytes).unwrap();
    assert_eq!(stored(), None);
}

/// Every call on a link to itself fails, `stat` too.
#[tokio::test]
async fn a_node_does_not_start_without_a_directory_that_may_be_there() {
    let fixture = Fixture::new();
    let path = fixture.cluster.data_dir("acceptor-1").join(net::DIRECTORY_FILE);
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert!(Identity::load(&fixture.cluster, "acceptor-1").is_err());
}

/// A cluster before the upgrade, with the stamps that `node` has before and after it.
fn before_the_upgrade(node: &str) -> (Fixture, [PathBuf; 2]) {
    let fixture = Fixture::with(|text| text.replace("protocol = 14", "protocol = 13"));
    let (folder, role) = (fixture.cluster.data_dir(node), fixture.node(node).role);
    let stamps = ["v10", "v11"].map(|it| folder.join(net::stamp::name(it, &fixture.cluster, role)));
    std::fs::create_dir_all(folder).unwrap();
    std::fs::write(&stamps[0], "").unwrap();
    (fixture, stamps)
}

fn upgrade(text: &str) -> String {
    text.replace("protocol = 13", "protocol = 14")
}

#[tokio::test]
async fn a_node_acts_on_an_upgrade_only_once_its_folder_is_stamped() {
    let (fixture, [old, new]) = before_the_upgrade("keeper-a1");
    let keeper = fixture.identity("keeper-a1");
    // No file can be renamed over a folder.
    std::fs::create_dir(&new).unwrap();
    keeper.learn(&committed(&fixture, upgrade));
    assert_eq!(keeper.view().protocol(), 13);

    std::fs::remove_dir(&new).unwrap();
    keeper.views().wait_for(|view| view.protocol() == 14).await.unwrap();
    assert!(new.is_file() && !old.exists());
}

#[tokio::test]
async fn a_folder_is_stamped_before_an_upgraded_keeper_is_heard() {
    let (fixture, [old, new]) = before_the_upgrade("acceptor-1");
    let _echo = fixture.echo("acceptor-1").await;
    let _link = fixture.connect("keeper-a2", "acceptor-1").await;
    assert!(old.exists());

    let keeper = fixture.identity("keeper-a1");
    keeper.learn(&committed(&fixture, upgrade));
    let (_sender, mut events) = fixture.dial_as(&keeper, "acceptor-1");
    assert_eq!(events.recv().await, Some(Event::Connected));
    assert!(new.exists() && !old.exists());
}

fn of_life(fixture: &Fixture, life: u64) -> Directory {
    let mut first = Configuration::first(&fixture.cluster);
    first.life = life;
    first.into()
}

#[tokio::test]
async fn a_link_ends_once_either_end_turns_out_to_be_of_another_life() {
    for is_listeners_in_the_hello in [true, false] {
        let fixture = Fixture::new();
        let (keeper, acceptor) = (fixture.identity("keeper-a1"), fixture.identity("acceptor-1"));
        if is_listeners_in_the_hello {
            acceptor.learn(&of_life(&fixture, 1));
        }
        let (_echo, mut heard) = Fixture::echo_as(&acceptor).await;
        let (sender, mut events) = fixture.dial_as(&keeper, "acceptor-1");
        assert_eq!(events.recv().await, Some(Event::Connected));

        acceptor.learn(&of_life(&fixture, 1));
        keeper.learn(&of_life(&fixture, 2));
        sender.send(parcel(0, 10));
        let next = tokio::time::timeout(Duration::from_secs(20), events.recv()).await;
        assert_eq!(next, Ok(Some(Event::Disconnected)));
        assert!(tokio::time::timeout(Duration::from_millis(300), events.recv()).await.is_err());
        assert!(heard.try_recv().is_err());
    }
}

#[tokio::test]
async fn a_node_belongs_to_a_life_for_good_before_it_hears_a_message_of_it() {
    for (listener, is_callers_in_the_hello) in
        [("acceptor-1", true), ("acceptor-1", false), ("keeper-a2", false)]
    {
        let fixture = Fixture::new();
        let (keeper, node) = (fixture.identity("keeper-a1"), fixture.identity(listener));
        if is_callers_in_the_hello {
            keeper.learn(&of_life(&fixture, 1));
        }
        let _echo = Fixture::echo_as(&node).await;
        let (sender, mut events) = fixture.dial_as(&keeper, listener);
        assert_eq!(events.recv().await, Some(Event::Connected));

        keeper.learn(&of_life(&fixture, 1));
        sender.send(parcel(0, 10));
        assert_eq!(events.recv().await, Some(Event::Message(parcel(0, 10))));
        // It has been sent no directory.
        for node in [node, fixture.identity(listener)] {
            node.learn(&of_life(&fixture, 2));
            assert_eq!((node.view().life(), node.view().directory().life()), (Some(1), None));
        }
    }
}

#[tokio::test]
async fn a_keeper_that_asks_about_its_life_passes_it_on_to_nobody() {
    let fixture = Fixture::new();
    let (keeper, acceptor) = (fixture.identity("keeper-a1"), fixture.identity("acceptor-1"));
    keeper.learn(&of_life(&fixture, 1));
    let _echo = Fixture::echo_as(&acceptor).await;
    keeper.check_life().await.unwrap();
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert_eq!(acceptor.view().life(), None);
}

#[tokio::test]
async fn a_later_version_of_another_life_is_not_taken() {
    let fixture = Fixture::new();
    let keeper = fixture.identity("keeper-a1");
    keeper.learn(&of_life(&fixture, 1));
    keeper.learn(&committed(&fixture, replace_keeper));
    assert_eq!(keeper.view().directory().version(), Some(0));
}

#[tokio::test]
async fn only_a_quorum_of_acceptors_disowns_a_keeper() {
    let fixture = Fixture::new();
    let (keeper, mut echoes) = (fixture.identity("keeper-a1"), Vec::new());
    keeper.learn(&of_life(&fixture, 1));
    for number in 1..=5 {
        keeper.check_life().await.unwrap();
        let acceptor = fixture.identity(&format!("acceptor-{number}"));
        acceptor.learn(&of_life(&fixture, 2));
        echoes.push(Fixture::echo_as(&acceptor).await);
    }
    // A start does not wait for acceptors that are slow.
    let refused = async { while keeper.check_life().await.is_ok() {} };
    tokio::time::timeout(Duration::from_secs(20), refused).await.unwrap();
    assert!(matches!(keeper.disowned().await, net::Error::Disowned(_)));
}

#[tokio::test]
async fn a_keeper_is_not_disowned_while_one_shard_may_have_saved_its_writes() {
    let fixture = Fixture::with(|text| {
        let first = text.split("[[node]]").filter(|it| it.contains("role = \"acceptor\""));
        let second = first.map(|it| {
            let node = it.split("\n\n").next().unwrap();
            format!("\n[[node]]{}\n", node.replace("acceptor-", "other-").replace(":220", ":221"))
        });
        config::with_shards(&(text.clone() + &String::from_iter(second)), 2).unwrap()
    });
    let (keeper, mut echoes) = (fixture.identity("keeper-a1"), Vec::new());
    keeper.learn(&of_life(&fixture, 1));
    for shard in fixture.cluster.shards() {
        keeper.check_life().await.unwrap();
        for name in &shard.acceptors {
            let acceptor = fixture.identity(name);
            acceptor.learn(&of_life(&fixture, 2));
            echoes.push(Fixture::echo_as(&acceptor).await);
        }
    }
    let refused = async { while keeper.check_life().await.is_ok() {} };
    tokio::time::timeout(Duration::from_secs(20), refused).await.unwrap();
}
