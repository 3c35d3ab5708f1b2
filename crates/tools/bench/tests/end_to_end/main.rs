//! The whole benchmark over real sockets, against a store with planted bugs, stalls and deaths.

mod store;

use std::net::{SocketAddr, TcpListener};
use std::thread;
use std::time::Duration;

use bench::Report;
use clap::{Args as _, FromArgMatches};
use etcd_proto::kv_server::KvServer;
use etcd_proto::watch_server::WatchServer;
use store::{Bug, Store};
use tokio::runtime::Runtime;
use tonic::service::Routes;
use tonic::transport::server::TcpIncoming;

const EVERY_KIND: &str = "--mix=overwrite=4,insert,cas=2,txn,replace,delete,read=2,recent,cold,patient,scan --scan-records=15 --watchers=3";

/// Dropping it closes its sockets, as a kill would.
struct Server {
    address: SocketAddr,
    _runtime: Runtime,
}

impl Server {
    fn start(store: &Store) -> Self {
        Self::start_at(store, TcpListener::bind("127.0.0.1:0").unwrap())
    }

    fn start_at(store: &Store, listener: TcpListener) -> Self {
        Self::built_by(tonic::transport::Server::builder(), store, listener)
    }

    fn built_by(builder: tonic::transport::Server, store: &Store, listener: TcpListener) -> Self {
        let address = listener.local_addr().unwrap();
        listener.set_nonblocking(true).unwrap();
        let routes =
            Routes::new(KvServer::new(store.clone())).add_service(WatchServer::new(store.clone()));
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        runtime.spawn(async {
            let incoming = TcpIncoming::from(tokio::net::TcpListener::from_std(listener).unwrap());
            let incoming = incoming.with_nodelay(Some(true));
            builder.serve_with_incoming(routes, incoming).await
        });
        Self { address, _runtime: runtime }
    }
}

fn args(addresses: &[SocketAddr], options: &str) -> bench::Args {
    let endpoints = addresses.iter().map(|address| format!("--endpoints={address}"));
    let defaults = "bench --connections=6 --warm-up=0s --duration=1s --value-size=16..2000 \
                    --records=50 --hot-keys=2";
    let words = defaults.split_whitespace().chain(options.split_whitespace()).map(String::from);
    let command = bench::Args::augment_args(clap::Command::new("bench")).args_override_self(true);
    bench::Args::from_arg_matches(&command.get_matches_from(words.chain(endpoints))).unwrap()
}

fn measure(addresses: &[SocketAddr], options: &str) -> Report {
    bench::measure(&args(addresses, options)).unwrap()
}

fn buggy(bug: Bug) -> Server {
    let store = Store::default();
    store.state.lock().unwrap().bug = Some(bug);
    Server::start(&store)
}

#[track_caller]
fn assert_caught(report: &Report, finding: &str) {
    let found = &report.first_wrong_answers;
    assert!(found.iter().any(|wrong| wrong.contains(finding)), "{found:?}");
}

fn wait_for_puts(store: &Store, more: u64) {
    let puts = || store.state.lock().unwrap().puts;
    let goal = puts() + more;
    while puts() < goal {
        thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn a_correct_store_passes_twice_over_the_same_keys() {
    let server = Server::start(&Store::default());
    for _ in 0..2 {
        let report = measure(&[server.address], &format!("{EVERY_KIND} --read-back"));
        assert_eq!(report.first_wrong_answers, [""; 0]);
        assert!(report.sweeps[0].records > 50);
        let run = report.run.unwrap();
        assert!(run.failures.is_empty() && run.writes.requests > 400 && run.reads.requests > 200);
        assert!(run.watches.events > 50 && run.watches.broken == 0);
    }
}

#[test]
fn planted_bugs_are_caught() {
    for (bug, options, finding) in [
        (Bug::StaleRead, "--mix=overwrite,read --records=10", "was replaced at"),
        (Bug::CorruptByte, "--mix=overwrite,patient", "is corrupt"),
        (Bug::LostWrite, "--mix=insert --read-back", "nobody deleted it"),
        (Bug::StaleCompare, "--mix=cas --rate=5000 --hot-keys=1", "was replaced at"),
        (Bug::FalseRefusal, "--mix=insert --read-back", "a write that was refused"),
        (Bug::ShortScan, "--mix=overwrite,scan", "nobody deleted it"),
        (Bug::IdleRangeDelete, "--mix=replace,patient", "was replaced at"),
        (Bug::LostEvent, "--mix=overwrite --watchers=5 --timeout=2s", "never heard"),
    ] {
        let server = buggy(bug);
        assert_caught(&measure(&[server.address], options), finding);
    }
}

#[test]
fn large_requests_are_measured_apart() {
    let server = Server::start(&Store::default());
    let options = "--mix=overwrite,cold --value-size=32KiB..512KiB --rate=200 --load=50";
    let run = measure(&[server.address], options).run.unwrap();
    for part in [run.small_writes, run.large_writes, run.small_reads, run.large_reads] {
        assert!(part.requests > 5 && part.failed == 0);
    }
}

#[test]
fn a_wrong_answer_fails_the_command() {
    let server = buggy(Bug::CorruptByte);
    let result = Runtime::new().unwrap().block_on(bench::run(args(&[server.address], "")));
    assert!(result.unwrap_err().to_string().ends_with("wrong answers"));
}

#[test]
fn a_later_run_verifies_a_load() {
    let store = Store::default();
    let server = Server::start(&store);
    let run = |options| measure(&[server.address], &format!("--duration=0s {options}"));
    assert_eq!(run("--load=2000").sweeps[0].records, 2000);
    let intact = run("--verify=2000");
    assert_eq!((intact.sweeps[0].records, intact.wrong_answers), (2000, 0));

    store.state.lock().unwrap().rows.pop_last();
    assert_caught(&run("--verify=2000"), "was loaded, and is missing");
}

#[test]
fn parts_add_up_to_the_load_and_can_run_at_once() {
    let store = Store::default();
    let server = Server::start(&store);
    let addresses = &[server.address];
    let run = |options: &str| measure(addresses, &format!("--duration=0s {options}"));
    assert_eq!(run("--load=3000 --part=0/3").sweeps[0].records, 1000);
    assert_caught(&run("--count=3000"), "and 1000 were counted");
    run("--load=3000 --part=1/3");
    run("--load=3000 --part=2/3");
    let whole = run("--verify=3000 --sample=500 --count=3000");
    assert_eq!((whole.sweeps[0].records, whole.sweeps[1].records), (500, 3000));
    assert_eq!(whole.wrong_answers, 0);
    // So many are counted in several slices.
    assert_eq!(run("--count=1000000").sweeps[0].records, 3000);

    let options = "--mix=overwrite,insert,cas,delete,recent,cold --read-back";
    thread::scope(|scope| {
        for part in 0..3 {
            scope.spawn(move || {
                let report = measure(addresses, &format!("{options} --part={part}/3"));
                assert_eq!(report.first_wrong_answers, [""; 0]);
            });
        }
    });
}

#[test]
fn a_load_goes_on_from_its_bookmark() {
    let (server, folder) = (Server::start(&Store::default()), tempfile::tempdir().unwrap());
    let path = folder.path().join("bookmark");
    let load = |records: u32| {
        let options = format!("--duration=0s --load={records} --resume={}", path.display());
        bench::measure(&args(&[server.address], &options)).map(|it| it.sweeps[0].records)
    };
    assert_eq!([load(2000).unwrap(), load(2000).unwrap()], [2000, 0]);
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, text.replace(r#""done":200"#, r#""done":150"#)).unwrap();
    assert_eq!(load(2000).unwrap(), 500);
    assert!(load(3000).unwrap_err().to_string().contains("is of another load"));
}

/// A keeper does this in an overload. The watches keep the old connections open.
#[test]
fn a_connection_that_is_asked_to_make_way_is_replaced() {
    let builder = tonic::transport::Server::builder().max_connection_age(Duration::from_secs(1));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let server = Server::built_by(builder, &Store::default(), listener);
    let options = "--mix=overwrite --duration=3s --watchers=5 --connections=2 --read-back";
    let report = measure(&[server.address], options);
    assert_eq!((report.sweeps[0].unanswered, report.wrong_answers), (0, 0));
    let writes = report.run.unwrap().writes;
    assert!(writes.failed < writes.requests / 2);
}

/// A closed loop would have sent six requests into the stall, and shown it at p99.9 at best.
#[test]
fn a_stall_shows_in_the_percentiles() {
    let store = Store::default();
    let server = Server::start(&store);
    let report = thread::scope(|scope| {
        scope.spawn(|| {
            wait_for_puts(&store, 1);
            let _stall = store.gate.blocking_write();
            thread::sleep(Duration::from_secs(1));
        });
        measure(&[server.address], "--mix=overwrite --duration=3s --keepalive=1m")
    });
    let run = report.run.unwrap();
    assert!(run.writes.p90_ms > 500.0 && run.longest_write_gap_ms > 500.0);
    assert_eq!((run.writes.failed, report.wrong_answers), (0, 0));
}

#[test]
fn a_stall_past_the_memory_limit_fails_requests_instead_of_queueing_them() {
    let store = Store::default();
    let server = Server::start(&store);
    let options = "--mix=overwrite --duration=2s --memory=100KB --timeout=3s --keepalive=1m";
    let report = thread::scope(|scope| {
        let run = scope.spawn(|| measure(&[server.address], options));
        wait_for_puts(&store, 1);
        let _stall = store.gate.blocking_write();
        run.join().unwrap()
    });
    let run = report.run.unwrap();
    assert!((1..=50).contains(&run.failures["timed out (outcome unknown)"]));
    assert!(run.failures["not sent: unanswered requests fill --memory"] > 500);
    assert_eq!(run.writes.p90_ms, f64::INFINITY);
}

/// TV2.
#[test]
fn the_watches_of_a_frozen_endpoint_count_as_broken() {
    let first = Store::default();
    let second = Store { state: first.state.clone(), gate: Default::default() };
    let servers = [Server::start(&first), Server::start(&second)];
    let addresses = servers.each_ref().map(|it| it.address);
    let options = "--mix=overwrite --rate=500 --duration=4s --watchers=4 --timeout=3s";
    let report = thread::scope(|scope| {
        let run = scope.spawn(|| measure(&addresses, options));
        wait_for_puts(&first, 100);
        let _frozen = second.gate.blocking_write();
        run.join().unwrap()
    });
    assert_eq!(report.first_wrong_answers, [""; 0]);
    assert!(report.run.unwrap().watches.broken > 0, "the freeze went unnoticed");
}

/// UH4.
#[test]
fn the_watches_of_an_endpoint_that_is_cut_off_count_as_broken() {
    let server = buggy(Bug::CutOff);
    let report = measure(&[server.address], "--mix=overwrite --watchers=5 --timeout=2s");
    assert_eq!(report.first_wrong_answers, [""; 0]);
    assert!(report.run.unwrap().watches.broken > 0);
}

/// Each endpoint in turn is the only one left, so progress needs connections to leave and return.
#[test]
fn connections_leave_a_dead_or_frozen_endpoint_and_come_back() {
    let first = Store::default();
    let second = Store { state: first.state.clone(), gate: Default::default() };
    let (dying, freezing) = (Server::start(&first), Server::start(&second));
    let addresses = [dying.address, freezing.address];
    let options = "--mix=overwrite --rate=500 --duration=6s --keepalive=500ms --read-back";
    let (report, _revived) = thread::scope(|scope| {
        let run = scope.spawn(|| measure(&addresses, &format!("{options} --timeout=1s")));
        wait_for_puts(&first, 100);
        drop(dying);
        wait_for_puts(&first, 100);
        let revived = Server::start_at(&first, TcpListener::bind(addresses[0]).unwrap());
        let _frozen = second.gate.blocking_write();
        (run.join().unwrap(), revived)
    });
    assert_eq!(report.first_wrong_answers, [""; 0]);
    let run = report.run.unwrap();
    assert!(run.writes.failed > 0, "the freeze went unnoticed");
    assert!(run.writes.failed < run.writes.requests / 3, "connections stayed: {:?}", run.failures);
}
