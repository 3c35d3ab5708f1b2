//! A [`Check`] is a size to search, and what must hold in every state of it.

use itertools::Itertools;
use paxos::{DealingId, Membership, QuorumError, Slot};
use stateright::{Model, Property};

use crate::history::Record;
use crate::machine::Disk;
use crate::members::{founders, holders};
use crate::outlook::{Event, Outlook, Outlooks};
use crate::rule::Rule;
use crate::set::Set;
use crate::size::{Role, Setup, Size};
use crate::world::{Step, World};

pub mod properties {
    pub const AGREEMENT: &str = "a committed slot never changes its dealing";
    pub const SHARES: &str = "a committed slot keeps a threshold of shares on honest disks";
    pub const VOTES: &str = "a committed slot keeps its quorum, less the liars and lost disks";
    pub const SECURED: &str = "that quorum's disks also show that the slot is secured";
    pub const FIRM: &str = "they show that it is firmly so, or else one more disk has it";
    pub const VALUES: &str = "a committed value keeps its quorum, even when its slot is trimmed";
    pub const FRAGMENTS: &str = "outside its gap, an acceptor has each trimmed slot's own fragment";
    pub const READS: &str = "no stale read is confirmed";
    pub const FENCES: &str = "a deposed leader's witnesses are fenced";
    pub const TRIMS: &str = "nobody trims or starts over past a committed trim point";
    pub const BALLOTS: &str = "no leader gives way to a ballot that no keeper had";
    pub const FORGERS: &str = "every forger of a signature is named, and nobody else";
    pub const RECOVERY: &str = "a new leader finds every committed slot, or waits";
    pub const PROGRESS: &str = "a new leader that hears everyone opens its term";
    pub const REBUILDING: &str = "within the budget, shares alone rebuild every committed slot";
    pub const DECLARATION: &str = "within the budget, declaring the awaited lost ends a wait";
    pub const COPIES: &str = "with keepers' copies and an honest quorum, recovery never waits";
    pub const BACKUPS: &str = "within the budget, recovery needs no copy that only a leader had";
    pub const ZONES: &str = "with one acceptor down, recovery needs no copy in a leader's zone";
    pub const COMMITS: &str = "an open term commits with an honest quorum";
    pub const ONE_LINE: &str = "established memberships form one line";
    pub const DEPARTED: &str = "no share goes to a holder that left before the leader's phase 1";

    // These show that the search reaches the states where the rules matter.
    pub const RECOVERED: &str = "a leader commits a slot that it recovered";
    pub const LOCAL: &str = "a slot commits that no disk shows to be firmly secured";
    pub const FIFTH: &str = "an acceptor stores that it is the fifth holder";
    pub const FREED: &str = "a share outlives a slot that was freed";
    pub const DECLARED: &str = "without copies, a leader waits until the operator helps";
    pub const READMITTED: &str = "a lost disk is admitted again";
    pub const VOUCHED: &str = "a liar or a lost disk vouches for a stale read";
    pub const FENCED: &str = "a leader is deposed while it has witnesses";
    pub const STARTED_OVER: &str = "a keeper starts over at a trim point";
    pub const BACKFILLED: &str = "an acceptor that skipped to a trim point votes again";
    pub const MOVED: &str = "an acceptor retires after a move";
    pub const RESUMED: &str = "a later leader finishes a move";
    pub const CANCELLED: &str = "a joint step is cancelled";

    /// Those that try a successor from every state, which takes most of the time.
    pub const OF_OUTLOOK: [&str; 10] = [
        RECOVERY,
        PROGRESS,
        REBUILDING,
        DECLARATION,
        COPIES,
        BACKUPS,
        ZONES,
        COMMITS,
        DECLARED,
        STARTED_OVER,
    ];
}

pub struct Check {
    setup: Setup,
    prepare_quorums: Vec<Set>,
    outlooks: Outlooks,
    /// The properties that are left out.
    skipped: Vec<&'static str>,
}

impl Check {
    pub fn new(size: Size, without: Option<Rule>) -> Result<Self, QuorumError> {
        let setup = Setup::new(size, without)?;
        let prepare_quorums = setup.prepare_quorums();
        Ok(Self { setup, prepare_quorums, outlooks: Outlooks::default(), skipped: Vec::new() })
    }

    /// Checks only the properties whose names are `wanted`.
    pub fn only(mut self, wanted: impl Fn(&str) -> bool) -> Self {
        let names = self.properties().into_iter().map(|it| it.name);
        self.skipped.extend(names.filter(|name| !wanted(name)));
        self
    }

    pub(crate) fn for_walks(mut self) -> Self {
        self.setup.is_walk = true;
        self
    }

    fn outlook(&self, world: &World) -> Outlook {
        self.outlooks.of(world, &self.setup, &self.prepare_quorums)
    }

    fn safety() -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(properties::AGREEMENT, |_, world| {
                let mut leaders = world.terms.iter().map(|term| term.leader());
                leaders.all(|leader| world.agrees_with(leader.chain(), leader.committed()))
            }),
            Property::<Self>::always(properties::SHARES, |check, world| {
                let (setup, liars) = (&check.setup, Set::of(check.setup.liars()));
                let needed = |holders: Set| (setup.quorums.threshold(), holders.less(liars));
                is_held(world, setup, world.trim, Disk::dealing, needed)
            }),
            Property::<Self>::always(properties::VOTES, |check, world| {
                let setup = &check.setup;
                is_held(world, setup, world.trim, Disk::dealing, |it| quorum(it, world, setup))
            }),
            Property::<Self>::always(properties::SECURED, |check, world| {
                let (setup, part) = (&check.setup, Disk::secured_dealing);
                is_held(world, setup, world.trim, part, |it| quorum(it, world, setup))
            }),
            Property::<Self>::always(properties::FIRM, |check, world| {
                let setup = &check.setup;
                let usual = |holders| quorum(holders, world, setup);
                let larger = |holders| (usual(holders).0 + 1, usual(holders).1);
                let firm = each_is_held(world, setup, world.trim, Disk::firm_dealing, usual);
                let local = each_is_held(world, setup, world.trim, Disk::secured_dealing, larger);
                firm.zip(local).all(|(firm, local)| firm || local)
            }),
            Property::<Self>::always(properties::VALUES, |check, world| {
                let setup = &check.setup;
                is_held(world, setup, Slot(0), Disk::value, |it| quorum(it, world, setup))
            }),
            Property::<Self>::always(properties::FRAGMENTS, |_, world| {
                world.hosts.iter().all(|host| {
                    let hard_state = host.machine.acceptor().hard_state();
                    let trimmed = (0..hard_state.span().start.0).map(Slot);
                    trimmed.zip(&world.acknowledged).all(|(slot, &dealing)| {
                        hard_state.gap.contains(&slot)
                            || host.machine.disk().value(slot) == Some(dealing)
                    })
                })
            }),
            Property::<Self>::always(properties::READS, |_, world| {
                !world.terms.iter().any(|term| term.has_confirmed_stale_read())
            }),
            Property::<Self>::always(properties::FENCES, |_, world| {
                !world.terms.iter().any(|term| term.has_unfenced_witnesses(&world.fenced))
            }),
            Property::<Self>::always(properties::TRIMS, |_, world| {
                let acceptors = world.hosts.iter().map(|host| host.machine.acceptor());
                let acceptors = acceptors.map(|it| it.hard_state().span().start);
                let keepers = world.terms.iter().map(|term| term.leader().chain().start());
                acceptors.chain(keepers).all(|start| start <= world.trim)
            }),
            Property::<Self>::always(properties::BALLOTS, |_, world| {
                !world.terms.iter().any(|term| term.is_misled())
            }),
            Property::<Self>::always(properties::FORGERS, |_, world| {
                !world.terms.iter().any(|term| term.has_misjudged())
            }),
            Property::<Self>::always(properties::RECOVERY, |check, world| {
                let is_left_to_others =
                    check.setup.size.wipes > 0 && !world.is_past_the_budget(&check.setup);
                is_left_to_others || !check.outlook(world).has(Event::LostASlot)
            }),
        ]
    }

    fn membership(&self) -> Vec<Property<Self>> {
        let mut all = vec![
            Property::<Self>::always(properties::ONE_LINE, |check, world| {
                world.history().is_one_line(&founders(check.setup.quorums).membership)
            }),
            Property::<Self>::always(properties::DEPARTED, |_, world| {
                !world.terms.iter().any(|term| term.has_leaked())
            }),
            Property::<Self>::sometimes(properties::CANCELLED, |check, world| {
                let history = world.history();
                history.0.iter().map(Record::membership).tuple_windows().any(|(one, next)| {
                    one.incoming.as_ref().is_some_and(|it| it.is_joint)
                        && next.incoming.is_none()
                        && !has_moved(next, &check.setup)
                })
            }),
        ];
        all.extend((self.setup.size.terms > 1).then(|| {
            Property::<Self>::sometimes(properties::RESUMED, |check, world| {
                let records = world.terms[1].records().collect_vec();
                let has_moved = |it: &Record| has_moved(it.membership(), &check.setup);
                !records.iter().all(has_moved) && records.iter().any(has_moved)
            })
        }));
        all.extend((self.setup.size.liar_is != Role::Leaver).then(|| {
            Property::<Self>::sometimes(properties::MOVED, |check, world| {
                let leaver = world.hosts[0].machine.acceptor();
                let membership = &leaver.hard_state().opening.unverified().membership;
                !world.acknowledged.is_empty() && has_moved(membership, &check.setup)
            })
        }));
        if self.setup.has_moves() { all } else { Vec::new() }
    }

    fn progress() -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(properties::PROGRESS, |check, world| {
                !check.outlook(world).has(Event::WaitedForNobody)
            }),
            Property::<Self>::always(properties::REBUILDING, |check, world| {
                !check.outlook(world).has(Event::CouldNotRebuild)
            }),
            Property::<Self>::always(properties::DECLARATION, |check, world| {
                !check.outlook(world).has(Event::WaitedAfterDeclaration)
            }),
            Property::<Self>::always(properties::COPIES, |check, world| {
                !check.outlook(world).has(Event::WaitedWithCopies)
            }),
            Property::<Self>::always(properties::BACKUPS, |check, world| {
                !check.outlook(world).has(Event::WaitedWithBackups)
            }),
            Property::<Self>::always(properties::ZONES, |check, world| {
                !check.outlook(world).has(Event::WaitedForAZone)
            }),
            Property::<Self>::always(properties::COMMITS, |check, world| {
                !check.outlook(world).has(Event::CouldNotCommit)
            }),
        ]
    }

    /// Only those that the size has the faults for.
    fn coverage(&self) -> Vec<Property<Self>> {
        let Size { liars, restores, trims, .. } = self.setup.size;
        let fifth = (self.setup.size.unanswered > 0).then(|| {
            Property::<Self>::sometimes(properties::FIFTH, |_, world| {
                let mut acceptors = world.hosts.iter().map(|host| host.machine.acceptor());
                acceptors.any(|it| it.hard_state().watermarks.unverified().counts_receiver)
            })
        });
        if self.setup.size.terms == 1 {
            return Vec::from_iter(fifth);
        }
        let mut all = vec![
            Property::<Self>::sometimes(properties::RECOVERED, |_, world| {
                world.terms[1].is_serving() && world.terms[1].opened_at() > Some(Slot(0))
            }),
            Property::<Self>::sometimes(properties::FREED, |_, world| {
                let disks = || world.hosts.iter().map(|host| host.machine.disk());
                let mut held = disks().filter_map(|disk| disk.dealing(Slot(0)));
                held.any(|dealing| world.acknowledged.first().is_some_and(|&it| it != dealing))
            }),
            Property::<Self>::sometimes(properties::DECLARED, |check, world| {
                check.outlook(world).has(Event::NeededDeclaration)
            }),
        ];
        all.extend(fifth);
        all.extend((self.setup.size.local_terms > 0).then(|| {
            Property::<Self>::sometimes(properties::LOCAL, |_, world| {
                let mut disks = world.hosts.iter().map(|host| host.machine.disk());
                !world.acknowledged.is_empty() && disks.all(|it| it.firm_dealing(Slot(0)).is_none())
            })
        }));
        all.extend((self.setup.size.namings > 0).then(|| {
            Property::<Self>::sometimes(properties::FENCED, |_, world| {
                world.terms[0].has_unfenced_witnesses(&Default::default())
            })
        }));
        all.extend((restores > 0).then(|| {
            Property::<Self>::sometimes(properties::READMITTED, |_, world| {
                let mut machines = world.hosts.iter().map(|host| &host.machine);
                !world.acknowledged.is_empty()
                    && machines.any(|it| it.incarnation().0 > 1 && it.acceptor().is_proven())
            })
        }));
        all.extend((liars + restores > 0).then(|| {
            Property::<Self>::sometimes(properties::VOUCHED, |check, world| {
                let mut faulty = check.setup.liars().chain(world.forgetful().ids());
                faulty.any(|id| world.terms[0].has_answered_stale_read(id))
            })
        }));
        all.extend((trims > 0).then(|| {
            Property::<Self>::sometimes(properties::STARTED_OVER, |check, world| {
                check.outlook(world).has(Event::StartedOver)
            })
        }));
        all.extend((trims > 0).then(|| {
            Property::<Self>::sometimes(properties::BACKFILLED, |check, world| {
                check.setup.honest().any(|id| {
                    let gap = &world.hosts[id.index()].machine.acceptor().hard_state().gap;
                    let view = world.terms[1].view(id);
                    gap.end > Slot(0) && view.is_some_and(|view| view.matched > gap.end)
                })
            })
        }));
        all
    }
}

impl Model for Check {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(&self.setup)]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        world.offer_steps(&self.setup, &self.prepare_quorums, steps);
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(step, &self.setup).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let all = [Self::safety(), Self::progress(), self.membership(), self.coverage()];
        let outlasts_wipes = [properties::AGREEMENT, properties::RECOVERY];
        let applies = |name| self.setup.size.wipes == 0 || outlasts_wipes.contains(&name);
        let all = all.into_iter().flatten().filter(|it| applies(it.name));
        all.filter(|it| !self.skipped.contains(&it.name)).collect()
    }
}

/// Whether a spare holds the first share.
fn has_moved(membership: &Membership, setup: &Setup) -> bool {
    setup.spares().take(1).any(|spare| holders(membership).contains(spare))
}

/// A quorum of `holders`, less the liars and lost disks: how many, and of which.
fn quorum(holders: Set, world: &World, setup: &Setup) -> (usize, Set) {
    let sound = holders.less(Set::of(setup.liars())).less(world.forgetful());
    (setup.quorums.accept() - (holders.count() - sound.count()), sound)
}

/// Whether the `part` of each acknowledged slot from `first` on is held as it must be, under some
/// membership in force. Given the holders, `needed` says how many of which must have it on their disks.
fn is_held(
    world: &World,
    setup: &Setup,
    first: Slot,
    part: fn(&Disk, Slot) -> Option<DealingId>,
    needed: impl Fn(Set) -> (usize, Set),
) -> bool {
    each_is_held(world, setup, first, part, needed).all(|is_held| is_held)
}

/// The same, slot by slot.
fn each_is_held(
    world: &World,
    setup: &Setup,
    first: Slot,
    part: fn(&Disk, Slot) -> Option<DealingId>,
    needed: impl Fn(Set) -> (usize, Set),
) -> impl Iterator<Item = bool> {
    let tables = if setup.has_moves() {
        world.history().in_force().iter().map(|record| holders(record.membership())).collect()
    } else {
        vec![Set::of(setup.machines())]
    };
    let slots = (0..).map(Slot).zip(&world.acknowledged);
    slots.filter(move |&(slot, _)| slot >= first).map(move |(slot, &dealing)| {
        tables.iter().map(|&holders| needed(holders)).any(|(count, among)| {
            let disks = among.ids().map(|id| world.hosts[id.index()].machine.disk());
            disks.filter(|disk| part(disk, slot) == Some(dealing)).count() >= count
        })
    })
}
