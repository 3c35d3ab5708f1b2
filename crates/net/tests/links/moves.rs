//! Links between nodes that have different tables, while a seat moves.

use std::time::Duration;

use config::Role;
use net::{Event, pki};
use tokio::time::timeout;

use crate::fixture::{Fixture, parcel};
use crate::raw::{self, LINK};

const PATIENCE: Duration = Duration::from_secs(30);
const AWAY: (&str, &str) = ("acceptor-7", "spare");

/// The edition and epoch, the holder of the seventh share, and the move.
type Table<'a> = (u64, &'a str, Option<(&'a str, &'a str)>);

fn table((epoch, seventh, moving): Table) -> impl FnOnce(String) -> String {
    move |text| {
        let host = &text[text.find("\"127.").unwrap() + 1..].split(':').next().unwrap();
        let spares = [("other", "provider-b", 6), ("spare", "provider-c", 7)]
            .map(|(name, zone, share)| {
                let place = format!(
                    "zone = {zone:?}\naddress = \"{host}:2203{share}\"\nmachine = {name:?}"
                );
                format!(
                    "[[node]]\nname = {name:?}\nrole = \"acceptor\"\nshare = {share}\n{place}\n"
                )
            })
            .concat();
        let keepers = r#"keepers = ["keeper-a1", "keeper-a2", "keeper-b1"]"#;
        let six = String::from_iter((1..7).map(|number| format!("\"acceptor-{number}\", ")));
        let moving =
            moving.map(|(from, to)| format!("moving = {{ from = {from:?}, to = {to:?} }}"));
        let table = format!("{keepers}\nacceptors = [{six}{seventh:?}]\nepoch = {epoch}");
        format!(
            "edition = {epoch}\n{text}\n{spares}[[shard]]\n{table}\n{}",
            moving.unwrap_or_default()
        )
    }
}

#[tokio::test]
async fn a_keeper_that_missed_the_handover_gives_up_the_old_holder_for_the_others() {
    let fixture = Fixture::new();
    let unaware = fixture.copy(table((1, "acceptor-7", Some(AWAY))));
    let aware = fixture.copy(table((2, "spare", Some(AWAY))));
    let _echoes = (unaware.echo("acceptor-7").await, aware.echo("acceptor-1").await);
    let keeper = unaware.identity("keeper-a1");
    let (to_old, mut of_old) = unaware.dial_as(&keeper, "acceptor-7");
    assert_eq!(of_old.recv().await, Some(Event::Connected));

    let (to_other, mut of_other) = unaware.dial_as(&keeper, "acceptor-1");
    assert_eq!(of_other.recv().await, Some(Event::Connected));
    to_old.send(parcel(1, 10));
    assert_eq!(of_old.recv().await, Some(Event::Disconnected));
    to_other.send(parcel(2, 10));
    assert_eq!(of_other.recv().await, Some(Event::Message(parcel(2, 10))));

    // Many times the pause between two calls.
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert!(of_old.is_empty());
}

#[tokio::test]
async fn an_older_caller_is_admitted_unless_it_would_count_a_former_holder() {
    const NEXT: (&str, &str) = ("acceptor-6", "other");
    const BACK: (&str, &str) = ("spare", "acceptor-7");
    let [settled, begun] = [(0, "acceptor-7", None), (1, "acceptor-7", Some(AWAY))];
    let handed_over = (2, "spare", Some(AWAY));
    for (caller, listener, must_let_go) in [
        (settled, begun, Some(false)),
        (settled, handed_over, None),
        (begun, handed_over, Some(true)),
        (begun, (3, "spare", None), Some(true)),
        (handed_over, (3, "spare", None), Some(false)),
        (handed_over, begun, None),
        (handed_over, handed_over, Some(false)),
        // Somebody has ended one move and begun the next in a single edit.
        (begun, (3, "spare", Some(NEXT)), Some(true)),
        (settled, (3, "spare", Some(NEXT)), None),
        (settled, (5, "acceptor-7", Some(BACK)), None),
    ] {
        let fixture = Fixture::new();
        let [ours, theirs] = [caller, listener].map(|it| fixture.copy(table(it)));
        let _echo = theirs.echo("acceptor-1").await;
        let roll = serde_json::json!(ours.cluster.shards()[0].roll());
        let hello = LINK.replace("[0,0]", &format!(r#"[0,{}],"roll":{roll}"#, caller.0));
        let answer = raw::call(&ours, "keeper-a1", "acceptor-1", &hello).await;
        assert_eq!(
            answer.ok().and_then(|it| it.1["must_let_go"].as_bool()),
            must_let_go,
            "{caller:?} to {listener:?}"
        );
    }
}

/// The seat has been away and come back. The keeper then hears only of the first half.
#[tokio::test]
async fn a_link_ends_if_its_caller_goes_on_to_count_a_former_holder() {
    let fixture = Fixture::new();
    let mut behind = fixture.copy(table((0, "acceptor-7", None)));
    let ahead = fixture.copy(table((6, "acceptor-7", None)));
    let _echo = ahead.echo("acceptor-1").await;
    let (_sender, mut events) = behind.connect("keeper-a1", "acceptor-1").await;
    let between = fixture.copy(table((3, "spare", None))).cluster;
    let (id, text) = (between.new_edition_id(0), between.text_for(Role::Keeper));
    behind.rewrite(|_| format!("edition_id = {id}\n{text}"));
    assert_eq!(timeout(PATIENCE, events.recv()).await, Ok(Some(Event::Disconnected)));
}

#[tokio::test]
async fn a_keeper_that_missed_the_end_of_a_move_still_reaches_the_new_holder() {
    let fixture = Fixture::new();
    let behind = fixture.copy(table((2, "spare", Some(AWAY))));
    let ahead = fixture.copy(table((3, "spare", None)));
    let authority = pki::Authority::load(&ahead.cluster).unwrap();
    authority.issue(&ahead.cluster, "spare", pki::LIFETIME).unwrap();
    let mut echoes = Vec::new();
    for name in &ahead.cluster.shards()[0].acceptors {
        echoes.push(ahead.echo(name).await);
    }
    let keeper = behind.identity("keeper-a1");
    let (_sender, mut events) = behind.dial_as(&keeper, "spare");
    tokio::select! {
        never = keeper.spread_layout() => match never {},
        event = timeout(PATIENCE, events.recv()) => assert_eq!(event, Ok(Some(Event::Connected))),
    }
}
