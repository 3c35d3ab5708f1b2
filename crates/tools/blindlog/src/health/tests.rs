//! From made-up answers to the report that an operator would read.

use config::{Cluster, DevCluster, Role};
use keeper::{AcceptorState, AcceptorStatus};
use paxos::{AcceptorId, ClusterId, Incoming, Member, ShardId, Sharing};
use serde_json::{Value, json};

use super::census::Census;
use super::remains::Remains;
use super::report::Report;
use super::survey::{State, Survey};

/// Surveys a healthy cluster after `change` has edited its answers, where null means silence.
fn report(shards: usize, change: impl FnOnce(&mut [Value])) -> Report {
    Report::of(&census(&cluster(shards), change))
}

fn cluster(shards: usize) -> Cluster {
    let dev = DevCluster { id: ClusterId(1), base_port: 1, sharing: Sharing::Ssms, wan: false };
    let text = config::with_shards(&dev.to_toml(), shards).unwrap();
    Cluster::parse(&text, "cluster.toml").unwrap()
}

fn census(cluster: &Cluster, change: impl FnOnce(&mut [Value])) -> Census<'_> {
    let voter = acceptor::Status { state: acceptor::State::Voting, ..Default::default() };
    let membership = cluster.membership(ShardId(0));
    let standby =
        keeper::Status { state: keeper::State::Standby, membership, ..Default::default() };
    let views = (1..=7).map(|id| AcceptorStatus {
        id: AcceptorId(id),
        state: AcceptorState::Voting,
        lag: Default::default(),
        damaged_slots: 0,
    });
    let (state, acceptors) = (keeper::State::Leader, views.collect());
    let leader = keeper::Status { state, ballot: 4, acceptors, ..standby.clone() };
    let mut answers = vec![json!(leader), json!(standby), json!(standby)];
    answers.resize(10, json!(voter));
    change(&mut answers);
    let heard = |answer: Value| match answer {
        Value::Null => Err(net::Error::Silent),
        mut answer => {
            answer["configuration_version"] = json!(0);
            Ok(json!({ "shards": { "0": answer, "1": answer } }))
        }
    };
    Census::of(cluster, answers.into_iter().map(heard).collect())
}

fn survey(change: impl FnOnce(&mut [Value])) -> (Vec<State>, String) {
    let report = report(1, change);
    (report.nodes.iter().map(|node| node.state).collect(), report.verdict)
}

#[test]
fn a_candidates_reason_comes_first_and_names_the_acceptors() {
    let (_, verdict) = survey(|answers| {
        answers.swap(0, 2);
        answers[0]["waiting_for"] = json!("the new leader");
        answers[2]["state"] = json!("catching-up");
        answers[2]["waiting_for"] = json!("promises");
        answers[2]["unheard"] = json!([3, 7]);
    });
    assert!(verdict.ends_with("for promises; no answer from acceptor-3, acceptor-7."), "{verdict}");
}

#[test]
fn no_declaration_is_suggested_once_the_budget_is_spent_elsewhere() {
    let suggestion = |awaited: &[u8], node: usize, field: &str, value: Value| {
        let mut report = report(1, |answers| {
            answers[0]["state"] = json!("catching-up");
            answers[0]["waiting_for"] = json!("one more acceptor");
            answers[0]["declare_lost"] = json!(awaited);
            answers[node][field] = value;
        });
        (report.shards.remove(0).declare_lost.len(), report.verdict.contains("cannot be declared"))
    };
    let liar = |id: u8| json!([{ "acceptor": id, "offence": "missing-shares" }]);
    assert_eq!(suggestion(&[1, 2], 2, "liars", liar(5)), (0, true));
    assert_eq!(suggestion(&[1, 2], 1, "faulty", json!([5])), (0, true));
    assert_eq!(suggestion(&[1, 2], 7, "damaged_slots", json!(1)), (0, true));
    assert_eq!(suggestion(&[1, 2], 2, "liars", liar(2)), (2, false));
    assert_eq!(suggestion(&[1], 2, "liars", liar(5)), (1, false));
}

#[test]
fn a_shard_whose_leader_has_just_died_is_not_taken_for_empty() {
    let cluster = cluster(1);
    let live_bytes = |leader_answers: bool| {
        let census = census(&cluster, |answers| {
            for (answer, bytes) in answers.iter_mut().zip([500, 0, 700]) {
                answer["live_bytes"] = json!(bytes);
            }
            if !leader_answers {
                answers[0] = Value::Null;
            }
        });
        Survey::of(&census, cluster.shard(ShardId(0))).live_bytes()
    };
    assert_eq!((live_bytes(true), live_bytes(false)), (500, 700));
}

#[test]
fn only_a_serving_leader_can_say_that_a_silent_node_is_not_in_use() {
    let cluster = cluster(1);
    let may_use = |silent: usize, change: &dyn Fn(&mut Value)| {
        let census = census(&cluster, |answers| {
            change(&mut answers[0]);
            answers[silent] = Value::Null;
        });
        census.may_use(&cluster.nodes()[silent])
    };
    let miss_the_last = |leader: &mut Value| leader["acceptors"][6]["state"] = json!("down");
    assert!(may_use(9, &|_| {}));
    assert!(may_use(9, &|leader| leader["acceptors"][6]["state"] = json!("catching-up")));
    assert!(!may_use(9, &miss_the_last));
    assert!(may_use(9, &|leader| {
        miss_the_last(leader);
        leader["waiting_for"] = json!("5 voting acceptors");
    }));
    assert!(may_use(0, &|_| {}));
    let keepers = &cluster.shard(ShardId(0)).keepers;
    let place = |node: usize| keepers.iter().position(|it| *it == cluster.nodes()[node].name);
    assert!(may_use(2, &|leader| leader["heard_keepers"] = json!([place(2)])));
    assert!(!may_use(2, &|leader| leader["heard_keepers"] = json!([place(1)])));
}

/// A panic here would end the keeper whose page or metrics were asked for.
#[test]
fn nothing_that_an_acceptor_says_upsets_a_report_or_gets_into_it() {
    let honest = json!(acceptor::Status::default());
    for lie in [json!(u64::MAX), json!(-1), json!("<b>lie"), json!([[]]), json!({ "lie": 1 })] {
        for field in honest.as_object().unwrap().keys() {
            let report = report(2, |answers| {
                answers[0]["acceptors"][0]["lag"] =
                    json!({ "slots": u64::MAX, "values": u64::MAX, "seconds_left": u64::MAX });
                answers[0]["acceptors"][0]["state"] = json!("catching-up");
                answers[0]["committed"] = json!(9);
                answers[3][field] = lie.clone();
            });
            assert!(report.serving && !json!(report).to_string().contains("lie"));
        }
    }
}

#[test]
fn only_the_latest_leader_is_believed() {
    let (states, _) = survey(|answers| {
        answers[1] = answers[0].clone();
        answers[1]["ballot"] = json!(3);
        answers[1]["acceptors"][0]["state"] = json!("down");
        answers[0]["acceptors"][1]["state"] = json!("catching-up");
        answers[5]["state"] = json!("catching-up");
        answers[6] = answers[0].clone();
    });
    use State::*;
    assert_eq!(states[..7], [Leader, Standby, Standby, Voting, CatchingUp, CatchingUp, Down]);
}

#[test]
fn the_verdict_counts_the_scarcer_role() {
    let verdict =
        |down: &[usize]| survey(|answers| down.iter().for_each(|&at| answers[at] = Value::Null)).1;
    assert!(verdict(&[]).contains("can take 2 more failures"));
    assert!(verdict(&[1]).contains("can take 1 more failure (2 acceptors and 1 keeper"));
    assert!(verdict(&[8, 9]).contains("one more failure could stop it"));
    assert!(verdict(&[7, 8, 9]).contains("Waiting for 1 of acceptor-5, acceptor-6, acceptor-7"));
    assert!(verdict(&[0]).contains("Waiting for the keepers to elect"));
    assert!(verdict(&[0, 1, 2]).contains("Waiting for a keeper"));
    let (_, damaged) = survey(|answers| answers[4]["damaged_slots"] = json!(1));
    assert!(damaged.contains("can take 1 more failure"));
}

#[test]
fn only_a_node_that_could_stand_in_is_a_spare() {
    let spares = |nodes: &[usize], field: &str, value: Value| {
        let change =
            |answers: &mut [Value]| nodes.iter().for_each(|&at| answers[at][field] = value.clone());
        let report = report(1, change);
        assert!(report.serving);
        report.failures_to_spare.unwrap()
    };
    assert_eq!(spares(&[2], "unfit", json!(true)), 1);
    assert_eq!(spares(&[2], "state", json!("catching-up")), 1);
    assert_eq!(spares(&[2], "awaits_room", json!(true)), 1);
    assert_eq!(spares(&[1, 2], "low_on_space", json!(true)), 0);
    assert_eq!(spares(&[5, 6], "low_on_space", json!(true)), 0);
    assert_eq!(spares(&[2], "out_of_reach", json!([3, 4])), 2);
    assert_eq!(spares(&[2], "out_of_reach", json!([3, 4, 5])), 1);
    assert_eq!(spares(&[1, 2], "out_of_reach", json!([3, 4])), 0);
}

#[test]
fn a_liar_that_any_keeper_has_caught_is_named_and_is_no_spare() {
    let caught = |acceptor: u8, offence| json!([{ "acceptor": acceptor, "offence": offence }]);
    let one = report(1, |answers| {
        answers[0]["liars"] = caught(5, "missing-shares");
        answers[2]["liars"] = caught(5, "forged-signature");
        answers[7]["damaged_slots"] = json!(1);
    });
    assert_eq!(one.failures_to_spare, Some(1));
    assert!(
        one.verdict.ends_with("acceptor-5 cannot be relied on: replace it."),
        "{}",
        one.verdict
    );
    assert_eq!(json!(one.nodes[7].offences), json!(["forged-signature", "missing-shares"]));
    assert!(one.nodes[7].warnings.contains(&"it forged a keeper's signature".to_owned()));

    let two = report(1, |answers| {
        answers[1]["liars"] = caught(5, "forged-share");
        answers[2]["liars"] = caught(7, "forged-share");
        answers[9] = Value::Null;
    });
    assert_eq!((two.serving, two.failures_to_spare), (true, Some(0)));
    assert!(two.nodes[9].warnings.contains(&"it returned a forged share".to_owned()));
}

/// `status --json` prints the census.
#[test]
fn of_an_acceptors_answer_only_known_figures_are_kept() {
    let cluster = cluster(1);
    let text = "\u{9b}2J all is well";
    let nested = (0..100).fold(json!(vec![0; 9999]), |inner, _| json!([inner]));
    let mut shard = json!(acceptor::Status { end: paxos::Slot(9), ..Default::default() });
    shard[text] = nested.clone();
    let key = "0123456789abcdef";
    let said = json!({
        "shards": { "0": shard, text: 1, "7": shard },
        "generation": text,
        "certificate": { "key": key, "expires": 1, "authority": key, "trusts": vec![key; 9999] },
        "configuration_version": nested,
        text: text,
    });
    let census = Census::of(&cluster, (0..10).map(|_| Ok(said.clone())).collect());
    let answer = census.of_role(Role::Acceptor).nth(2).unwrap();
    let printed = format!("{:#}", answer.said.as_ref().unwrap());
    assert!(printed.len() < 2000 && !printed.contains("all is well"), "{printed:.3000}");
    assert_eq!(answer.about(ShardId(0)).unwrap()["end"], 9);
}

#[test]
fn an_acceptor_cannot_deny_the_damage_that_it_reported_to_the_leader() {
    let report = report(1, |answers| answers[0]["acceptors"][4]["damaged_slots"] = json!(3));
    assert_eq!(report.failures_to_spare, Some(1));
    assert_eq!(report.nodes[7].warnings, ["3 damaged slots"]);
}

/// The file's acceptor-3 is taking over from one that it no longer lists, and that is running.
fn replacing(is_joint: bool, change: impl FnOnce(&mut [Value])) -> Report {
    let cluster = cluster(1);
    let mut membership = cluster.membership(ShardId(0));
    let member = std::mem::replace(&mut membership.acceptors[2], Member::new("old", 0, "old:1"));
    membership.incoming = Some(Incoming { number: AcceptorId(3), member, is_joint });
    let mut census = census(&cluster, |answers| {
        answers[..3].iter_mut().for_each(|keeper| keeper["membership"] = json!(membership));
        change(answers);
    });
    census.answers[10].said = Ok(census.answers[3].said.as_ref().unwrap().clone());
    Report::of(&census)
}

#[test]
fn spares_during_a_move_are_counted_as_quorums_are() {
    let spares = |is_joint, down: &[usize]| {
        let silence = |answers: &mut [Value]| down.iter().for_each(|&at| answers[at] = Value::Null);
        replacing(is_joint, silence).failures_to_spare
    };
    let (newcomer, others) = (5, [8, 9]);
    assert_eq!([spares(false, &[]), spares(false, &[newcomer])], [Some(2); 2]);
    assert_eq!([spares(true, &[]), spares(true, &[newcomer])], [Some(2), Some(1)]);
    assert_eq!([spares(false, &others), spares(true, &others)], [Some(0); 2]);
    assert_eq!(spares(false, &[7, 8, 9]), None, "a learner has no vote");

    let report = replacing(true, |answers| {
        answers[0]["liars"] = json!([{ "acceptor": 3, "offence": "forged-share" }])
    });
    assert_eq!(
        (report.nodes[5].state, report.leaving[0].state),
        (State::CatchingUp, State::Voting)
    );
    assert!(report.nodes[5].offences.is_empty() && !report.leaving[0].offences.is_empty());
    let moving = json!(report.shards[0].moving);
    assert_eq!(moving, json!({ "from": "old", "to": "acceptor-3" }));
}

/// `rebalance` begins a shard's move, and takes it to have ended, by this alone.
#[test]
fn whether_a_shard_has_arrived_rests_on_its_leader_and_on_no_acceptor() {
    let cluster = cluster(1);
    let has_arrived = |change: &dyn Fn(&mut [Value])| {
        Survey::of(&census(&cluster, change), &cluster.shards()[0]).has_arrived()
    };
    assert!(has_arrived(&|answers| answers[1..].fill(Value::Null)));
    assert!(has_arrived(&|answers| {
        answers[0]["liars"] = json!([{ "acceptor": 3, "offence": "forged-share" }]);
        answers[5]["state"] = json!("catching-up");
        answers[6]["damaged_slots"] = json!(9);
    }));
    assert!(!has_arrived(&|answers| answers[0] = Value::Null));
    assert!(!has_arrived(&|answers| answers[0]["moving"] = json!("a quorum")));
    assert!(!has_arrived(&|answers| {
        answers[0]["membership"]["acceptors"][6] = json!(Member::new("old", 0, "old:1"))
    }));
}

#[test]
fn a_cluster_serves_only_once_its_first_configuration_is_committed() {
    let cluster = cluster(1);
    let mut census = census(&cluster, |_| ());
    assert!(Report::of(&census).serving);
    for said in census.answers.iter_mut().flat_map(|it| &mut it.said) {
        said["shards"]["0"]["configuration_version"] = Value::Null;
    }
    let report = Report::of(&census);
    assert!(!report.serving && report.verdict.contains("the first version"), "{}", report.verdict);
}

/// UP11
#[test]
fn a_cluster_that_is_closed_for_a_load_is_not_serving() {
    let report = report(1, |answers| {
        answers[0]["history"] = json!({
            "oldest_revision": 1, "revision": 1, "bytes": 0, "audit_bytes": 0, "is_loading": true
        });
    });
    assert!(report.verdict.contains("is closed"), "{}", report.verdict);
    assert!(!report.serving && !report.shards[0].serving);
    assert!(report.shards[0].waiting_for.is_some());
}

/// UJ1, UJ2
#[test]
fn a_folder_that_an_acceptor_has_not_opened_is_not_taken_for_none() {
    let cluster = cluster(1);
    let remains = |left_over: Value, room_bytes: u64| {
        let said = json!({
            "shards": {},
            "left_over_shards": left_over,
            "room_to_join_bytes": room_bytes,
        });
        let census = Census::of(&cluster, (0..10).map(|_| Ok(said.clone())).collect());
        let (mut survey, drained) = (Survey::of(&census, &cluster.shards()[0]), &census.answers[9]);
        survey.nodes.retain(|seen| *seen.node != drained.node);
        survey.remains_at(drained, paxos::Slot(1))
    };
    assert_eq!(remains(json!([0]), 1), Remains::Held);
    assert_eq!(remains(json!([0]), 0), Remains::Unknown);
    assert_eq!(remains(json!([]), 0), Remains::NoFolder);
}
