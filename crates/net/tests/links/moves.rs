//! Links between nodes that have different tables, while a seat moves.

use net::Event;

use crate::fixture::{Fixture, parcel};
use crate::raw::{self, LINK};

const SPARE: &str = r#"
[[node]]
name = "spare"
role = "acceptor"
zone = "provider-c"
address = "spare:1"
share = 7
"#;

fn table(epoch: u64, seventh: &str, is_moving: bool) -> impl FnOnce(String) -> String {
    let moving = if is_moving { r#"moving = { from = "acceptor-7", to = "spare" }"# } else { "" };
    let six = String::from_iter((1..7).map(|number| format!("\"acceptor-{number}\", ")));
    let keepers = r#"keepers = ["keeper-a1", "keeper-a2", "keeper-b1"]"#;
    let table = format!("{keepers}\nacceptors = [{six}{seventh:?}]\nepoch = {epoch}\n{moving}");
    move |text| format!("{text}{SPARE}\n[[shard]]\n{table}\n")
}

#[tokio::test]
async fn a_keeper_that_missed_the_handover_gives_up_the_old_holder_for_the_others() {
    let fixture = Fixture::new();
    let unaware = fixture.copy(table(1, "acceptor-7", true));
    let aware = fixture.copy(table(2, "spare", true));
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
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    assert!(of_old.is_empty());
}

#[tokio::test]
async fn an_older_caller_is_admitted_unless_it_would_count_a_former_holder() {
    for (listener, caller, expects_handover, expected) in [
        (table(1, "acceptor-7", true), 0, false, Some(false)),
        (table(2, "spare", true), 0, false, None),
        (table(2, "spare", true), 1, true, Some(true)),
        (table(2, "spare", true), 1, false, None),
        (table(3, "spare", false), 1, true, Some(true)),
        (table(3, "spare", false), 2, false, Some(false)),
        (table(3, "spare", false), 4, true, None),
        (table(5, "spare", true), 1, true, None),
    ] {
        let fixture = Fixture::new().copy(listener);
        let _echo = fixture.echo("acceptor-1").await;
        let hello = LINK
            .replace("[0,0]", &format!(r#"[0,{caller}],"expects_handover":{expects_handover}"#));
        let answer = raw::call(&fixture, "keeper-a1", "acceptor-1", &hello).await;
        assert_eq!(
            answer.ok().and_then(|(_, must_let_go)| must_let_go.as_bool()),
            expected,
            "{hello}"
        );
    }
}
