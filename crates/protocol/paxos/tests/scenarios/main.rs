//! Runs the stories in `tests/scripts` on real leaders and seven real acceptors (t = 3, quorums
//! of 5). [`Command`] lists what a script can say, and `notation` how to read the answers.
//! Acceptor 8 is a spare, which may take over share 1, and 9 may take over share 2.
//!
//! A term is named by a letter, and so are its ballot and the dealings that it makes. `a: talk 1-5`
//! is a command to term `a`. Its messages to 6 and 7 are not lost: they wait until it talks to them.
//!
//! `UPDATE_GOLDENFILES=1 cargo test -p paxos` writes the answers into the scripts. Read the diff.

mod fifth_holder;
mod keeper;
mod liars;
mod notation;
mod values;

use std::collections::BTreeMap;
use std::error::Error;
use std::path::Path;
use std::time::Duration;

use goldenscript::Context;
use keeper::{Keeper, Until};
use liars::{Liars, Lie};
use model::{Disk, Machine};
use notation::Ids;
use paxos::acceptor::Write;
use paxos::{AcceptorId, AcceptorSet, Ballot, Chain, Election, Quorums, Reply, Request, Slot};
use values::Values;

const ELECTION_TIMEOUT: Duration = Duration::from_millis(700);

test_each_file::test_each_path! { in "crates/protocol/paxos/tests/scripts" as script => run }

fn machines() -> impl Iterator<Item = AcceptorId> {
    (1..=9).map(AcceptorId)
}

fn run(script: &Path) {
    let quorums = Quorums::new(7, 3, 5, 5).unwrap();
    let acceptors = Acceptors {
        machines: machines().map(|id| Machine::new(model::share_number(id, quorums))).collect(),
        liars: Liars::default(),
        now: Duration::ZERO,
    };
    let (keepers, values, backups) = Default::default();
    let mut stage = Stage { quorums, acceptors, keepers, values, backups };
    goldenscript::run(&mut stage, script).unwrap();
}

#[derive(goldenscript::Command)]
enum Command {
    /// Begins a term, with the next ballot number unless given one. Its keeper is empty, or has
    /// what the term named by `log` committed. It knows only the founders, or the latest opening
    /// that the term named by `knows` signed or was sent onward to.
    Campaign {
        #[arg(key)]
        log: Option<char>,
        #[arg(key)]
        number: Option<u64>,
        #[arg(key)]
        knows: Option<char>,
    },
    /// Sends a heartbeat, and exchanges messages with these acceptors until nothing more happens.
    /// With the tag `[trace]`, shows the messages too.
    Talk(Ids),
    /// The same, but stops once recovery is over, before any Accept arrives.
    Recover(Ids),
    /// Exchanges just the next message with each.
    Step(Ids),
    /// The same, but the replies are held up until `release`.
    Delay(Ids),
    Release,
    /// Delivers the Accept that carried a slot a second time.
    Repeat(Ids, #[arg(key = "slot")] u64),
    /// The next message to each is lost.
    Lose(Ids),
    /// The next two messages to each change places.
    Overtake(Ids),
    /// The replies that are held up will arrive in reverse.
    ReverseReplies,
    /// The connections break: waiting messages are lost, and the sessions end.
    Reconnect(Ids),
    Write {
        slots: Option<usize>,
        #[arg(key, optional)]
        megabytes: usize,
    },
    /// From now on no standby answers, so each slot takes two rounds.
    Alone,
    /// From now on an acceptor is told that a slot is secured once four others have it.
    FifthHolders,
    /// From now on only a standby in the leader's zone answers, so slots are locally secured.
    Neighbour,
    /// It proposes nothing as it opens its term, like a real keeper.
    Patient,
    /// Each restarts between two of the writes that its next Accept causes.
    Tear(Ids),
    /// Proposes a slot that deletes the value of this one.
    Delete(u64),
    /// Tells these acceptors which values live, as of the commit point.
    SendRelease(Ids),
    /// Asks for the fragments of all slots below this.
    FetchFragments(Ids, #[arg(key = "below")] u64),
    Read,
    Trim(u64),
    Repair(Ids, #[arg(key = "slot")] u64),
    /// Another keeper says that it has committed the slots below this.
    Hear(u64),
    /// The keeper gets a copy of every batch that the named term has proposed.
    Copy(char),
    /// The operator gives these acceptors up.
    DeclareLost(Ids),
    /// A standby that can reach only these acceptors asks whether it should campaign.
    Probe(Ids),
    /// Takes one step toward the table in which these spares, or none, have replaced founders.
    Reconfigure(Option<Ids>),
    /// These acceptors hear of the term's opening, which is established and does not list them.
    Retire(Ids),
    Status,

    Restart(Ids),
    Wipe(Ids),
    /// Their disks are full, so they answer an Accept that follows a share which they lack.
    Fill(Ids),
    BackUp(Ids),
    Restore(Ids),
    Rot(Ids, #[arg(key = "slot")] u64),
    /// From now on they tell these lies, and no others.
    Lie(Ids, Vec<Lie>),
    Wait(#[arg(key = "ms")] u64),
    /// Prints the acceptors' hard states.
    Show,
    /// Prints their fragments.
    ShowValues,
}

struct Stage {
    quorums: Quorums,
    acceptors: Acceptors,
    keepers: BTreeMap<char, Keeper>,
    values: Values,
    backups: BTreeMap<AcceptorId, Disk>,
}

struct Acceptors {
    machines: Vec<Machine>,
    liars: Liars,
    now: Duration,
}

impl goldenscript::Runner for Stage {
    type Command = Command;

    fn run(&mut self, command: &Command, context: &Context) -> Result<String, Box<dyn Error>> {
        let lines = match &context.prefix {
            Some(term) => self.direct_term(term.parse()?, command, context.tags.contains("trace")),
            None => self.direct_acceptors(command),
        };
        Ok(lines.ok_or("no such term, or a command that is not for it")?.join("\n"))
    }
}

impl Stage {
    fn direct_term(&mut self, name: char, command: &Command, trace: bool) -> Option<Vec<String>> {
        let (now, acceptors) = (self.acceptors.now, &mut self.acceptors);
        if let &Command::Campaign { log, number, knows } = command {
            let number = number.unwrap_or(self.keepers.len() as u64 + 1);
            let ballot = Ballot { number, nonce: name.into() };
            let log = log.map_or_else(Chain::default, |term| self.keepers[&term].committed_log());
            let founders = || model::founders(self.quorums);
            let known = knows.map_or_else(founders, |term| self.keepers[&term].latest_opening());
            let keeper = Keeper::new(self.quorums, ballot, known, log, self.values.clone(), now);
            self.keepers.insert(name, keeper);
        }
        if let Command::Copy(term) = command {
            let copies = self.keepers.get(term)?.proposals();
            self.keepers.get_mut(&name)?.copies.extend(copies);
        }
        let keeper = self.keepers.get_mut(&name)?;
        keeper.tracing = trace;
        match command {
            Command::Campaign { .. } | Command::Copy(_) => {}
            Command::Talk(ids) => keeper.talk(ids, Until::Quiet, acceptors),
            Command::Recover(ids) => keeper.talk(ids, Until::Recovered, acceptors),
            Command::Step(ids) => keeper.step(ids, acceptors),
            Command::Delay(ids) => keeper.delay(ids, acceptors),
            Command::Release => keeper.release(now),
            Command::Repeat(ids, slot) => keeper.repeat(ids, Slot(*slot), acceptors),
            Command::Reconnect(ids) => keeper.reconnect(ids),
            Command::Write { slots, megabytes } => {
                keeper.write(slots.unwrap_or(1), megabytes << 20)
            }
            Command::Alone => keeper.is_alone = true,
            Command::FifthHolders => keeper.leader.count_fifth_holders(),
            Command::Neighbour => keeper.has_only_neighbour = true,
            Command::Patient => keeper.is_patient = true,
            Command::Tear(ids) => keeper.tear(ids, acceptors),
            Command::Lose(ids) => keeper.lose(ids),
            Command::Overtake(ids) => keeper.overtake(ids),
            Command::ReverseReplies => keeper.reverse_replies(),
            Command::Delete(value) => keeper.delete(Slot(*value)),
            Command::SendRelease(ids) => keeper.send_release(ids),
            Command::FetchFragments(ids, end) => keeper.fetch_fragments(ids, Slot(*end)),
            Command::Read => keeper.read(),
            Command::Trim(to) => keeper.leader.trim(Slot(*to), now),
            Command::Repair(ids, slot) => keeper.repair(ids, Slot(*slot)),
            Command::Hear(committed) => keeper.leader.hear_of_commit(Slot(*committed)),
            Command::DeclareLost(ids) => keeper.leader.declare_lost(ids.iter().collect()),
            Command::Reconfigure(spares) => keeper.reconfigure(spares.as_ref(), now),
            Command::Retire(ids) => keeper.retire(ids, acceptors),
            Command::Status => return Some(keeper.status()),
            _ => return None,
        }
        keeper.poll(now);
        Some(std::mem::take(&mut keeper.diary))
    }

    fn direct_acceptors(&mut self, command: &Command) -> Option<Vec<String>> {
        match command {
            Command::Restart(ids) => self.acceptors.restart(ids, |_, disk| disk.clone()),
            Command::Wipe(ids) => self.acceptors.restart(ids, |_, _| Disk::default()),
            Command::Restore(ids) => self.acceptors.restart(ids, |id, _| self.backups[&id].clone()),
            Command::BackUp(ids) => {
                let machines = &self.acceptors.machines;
                self.backups.extend(ids.iter().map(|id| (id, machines[id.index()].disk().clone())));
            }
            Command::Fill(ids) => {
                ids.iter().for_each(|id| self.acceptors.machines[id.index()].fill_disk());
            }
            Command::Rot(ids, slot) => {
                ids.iter().for_each(|id| self.acceptors.machines[id.index()].rot(Slot(*slot)));
            }
            Command::Lie(ids, lies) => {
                ids.iter().for_each(|id| self.acceptors.liars.tell(id, lies))
            }
            Command::Wait(ms) => self.acceptors.now += Duration::from_millis(*ms),
            Command::Probe(ids) => return Some(self.probe(ids)),
            Command::Show => return Some(self.show(notation::machine)),
            Command::ShowValues => return Some(self.show(notation::values)),
            _ => return None,
        }
        Some(Vec::new())
    }

    fn show(&self, describe: fn(&Machine) -> String) -> Vec<String> {
        let used = machines().zip(&self.acceptors.machines).filter(|(id, machine)| {
            id.index() < self.quorums.acceptors() || *machine.disk() != Disk::default()
        });
        notation::grouped(used.map(|(id, machine)| (id, describe(machine))))
    }

    fn probe(&mut self, ids: &Ids) -> Vec<String> {
        let mut forgers = AcceptorSet::default();
        let now = self.acceptors.now;
        let mut election = Election::new(self.quorums, model::signer(), ELECTION_TIMEOUT / 2);
        // A standby probes all the time, and takes the first word of a ballot for a new campaign.
        for id in ids.iter().chain(ids.iter()) {
            let known = self.acceptors.machines[id.index()].acceptor().hard_state();
            let probe = Request::probe(known.opening.unverified().rank());
            let (_, reply) = self.acceptors.handle(id, &probe);
            let Some(Reply::Probed(probed)) = reply else { panic!("a probe is always answered") };
            if election.handle_probed(id, &probed, now).is_err() {
                forgers.insert(id);
            }
        }
        let verdict =
            if election.is_vacant(ELECTION_TIMEOUT, now) { "vacant" } else { "no vacancy" };
        notation::forgers(forgers).into_iter().chain([verdict.into()]).collect()
    }
}

impl Acceptors {
    fn handle(&mut self, id: AcceptorId, request: &Request) -> (Vec<Write>, Option<Reply>) {
        self.liars.handle(id, &mut self.machines[id.index()], request, self.now)
    }

    fn restart(&mut self, ids: &Ids, disk: impl Fn(AcceptorId, &Disk) -> Disk) {
        for id in ids.iter() {
            let machine = &mut self.machines[id.index()];
            machine.restart(disk(id, machine.disk()), self.now);
        }
    }
}
