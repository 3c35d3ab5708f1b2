//! [`next_step`] moves one shard's membership toward the configuration.
//!
//! It looks only at where things stand, so whoever leads carries on with a change, and a change is
//! cancelled by wanting the old holder again.

use std::ops::Range;

use paxos::{AcceptorId, Incoming, KeeperId, KeyCheck, Member, Membership, Slot};

/// What the configuration wants of one shard.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Desired {
    /// The latest version of the configuration in which any share number left a place.
    pub version: u64,
    /// By share number.
    pub acceptors: Vec<Member>,
    pub keepers: Vec<Member>,
    pub site_key: Option<KeyCheck>,
    /// Whether the leader is to name [witnesses](paxos::witness).
    pub keepers_confirm_reads: bool,
}

/// What the leader sees.
pub struct Observed<'a> {
    pub incoming: Health,
    /// By place.
    pub keepers: &'a [Health],
    /// From the oldest slot of which a share or a fragment is still needed, to the end of what has been proposed.
    pub log: Range<Slot>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Health {
    Silent,
    CatchingUp,
    /// An incoming acceptor that is still catching up at the end of its turn, or a keeper that has
    /// had time to retire and has not.
    Overdue,
    Current,
    /// A keeper that has stopped leading and relaying, and that no other would miss.
    Retired,
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "there is only ever one, on the stack")]
pub enum Step {
    Change(Membership),
    /// Says what for.
    Wait(String),
    Done,
}

pub fn next_step(current: &Membership, desired: &Desired, observed: &Observed) -> Step {
    let mut next = current.clone();
    let waits = [
        move_acceptors(&mut next, desired, observed.incoming),
        move_keepers(&mut next, desired, observed.keepers),
    ];
    refresh_addresses(&mut next, desired);
    settle(&mut next, desired, &observed.log);
    if next != *current {
        next.version += 1;
        return Step::Change(next);
    }
    waits.into_iter().flatten().reduce(|a, b| format!("{a}; {b}")).map_or(Step::Done, Step::Wait)
}

/// The keeper that the shard is to do without next, if it can now.
///
/// A keeper leaves only in favour of a newcomer that is current, and the newcomer itself may always
/// leave. So the shard is never worse off than before the move, and no third keeper has a say.
pub fn next_leaver(
    current: &Membership,
    desired: &Desired,
    keepers: &[Health],
) -> Option<KeeperId> {
    let is_current = |place: KeeperId| keepers[usize::from(place.0)] == Health::Current;
    let newcomer = current.newcomer?;
    let may_leave = |&place: &KeeperId| place == newcomer || is_current(newcomer);
    let leavers = unwanted_keepers(current, desired).filter(may_leave);
    leavers.min_by_key(|&place| (is_current(place), place != newcomer))
}

/// The keeper that should retire now: the [next to leave](next_leaver), if another could lead.
pub fn surplus_keeper(
    current: &Membership,
    desired: &Desired,
    keepers: &[Health],
) -> Option<KeeperId> {
    let is_current = |place: KeeperId| keepers[usize::from(place.0)] == Health::Current;
    next_leaver(current, desired, keepers)
        .filter(|&leaver| current.places().any(|(place, _)| place != leaver && is_current(place)))
}

/// Returns what it waits for, if anything.
fn move_acceptors(next: &mut Membership, desired: &Desired, health: Health) -> Option<String> {
    let pairs = next.acceptors.iter().zip(&desired.acceptors).enumerate();
    let misplaced = pairs.filter(|(_, (holder, wanted))| holder.id != wanted.id);
    let misplaced = Vec::from_iter(misplaced.map(|(index, _)| AcceptorId::from_index(index)));
    let learner = |number: &AcceptorId| {
        let member = desired.acceptors[number.index()].clone();
        Incoming { number: *number, member, is_joint: false }
    };
    let Some(incoming) = &mut next.incoming else {
        next.incoming = misplaced.first().map(learner);
        return None;
    };
    let Incoming { number, member, is_joint } = incoming.clone();
    let wait = format!("{} to catch up, and take over share {number}", member.name);
    let turn = misplaced.iter().find(|&&it| it > number).or(misplaced.first());
    match (is_joint, health) {
        _ if member.id != desired.acceptors[number.index()].id => next.incoming = None,
        (false, Health::Current) => incoming.is_joint = true,
        (true, Health::Current) => (next.acceptors[number.index()], next.incoming) = (member, None),
        // Its vote would only make the quorum harder to reach.
        (true, Health::Silent) => incoming.is_joint = false,
        // A machine that has not been started must not hold up the other moves.
        (false, Health::Silent) => {
            next.incoming = turn.map(learner);
            return Some(format!("{} (generation {}) to answer", member.name, member.generation));
        }
        // Nor must one that lies, or has a thin link or a full disk.
        (_, Health::Overdue) if turn != Some(&number) => next.incoming = turn.map(learner),
        (_, Health::CatchingUp | Health::Overdue | Health::Retired) => {}
    }
    Some(wait)
}

fn move_keepers(next: &mut Membership, desired: &Desired, health: &[Health]) -> Option<String> {
    let missing = desired.keepers.iter().find(|wanted| next.place_of(&wanted.name).is_none());
    if let (Some(missing), Some(vacant)) = (missing, next.keepers.iter().position(Option::is_none))
    {
        next.keepers[vacant] = Some(missing.clone());
        next.newcomer = next.place_of(&missing.name);
        return None;
    }
    let Some(leaver) = next_leaver(next, desired, health) else {
        let leaver = next.keeper(unwanted_keepers(next, desired).next()?)?;
        let newcomer = next.keeper(next.newcomer?)?;
        return Some(format!("{} to catch up, before {} leaves", newcomer.name, leaver.name));
    };
    match health[usize::from(leaver.0)] {
        Health::Retired | Health::Silent | Health::Overdue => {
            (next.keepers[usize::from(leaver.0)], next.newcomer) = (None, None);
            None
        }
        Health::CatchingUp | Health::Current => {
            Some(format!("{} to retire", next.keeper(leaver)?.name))
        }
    }
}

fn unwanted_keepers(current: &Membership, desired: &Desired) -> impl Iterator<Item = KeeperId> {
    let is_wanted = |keeper: &Member| desired.keepers.iter().any(|it| it.name == keeper.name);
    current.places().filter(move |(_, keeper)| !is_wanted(keeper)).map(|(place, _)| place)
}

fn refresh_addresses(next: &mut Membership, desired: &Desired) {
    let incoming = next.incoming.iter_mut().map(|incoming| &mut incoming.member);
    for member in next.acceptors.iter_mut().chain(incoming) {
        if let Some(wanted) = desired.acceptors.iter().find(|it| it.id == member.id) {
            member.clone_from(wanted);
        }
    }
    for keeper in next.keepers.iter_mut().flatten() {
        if let Some(wanted) = desired.keepers.iter().find(|it| it.name == keeper.name) {
            keeper.clone_from(wanted);
        }
    }
}

/// Notes the slot from which former holders get nothing more, and when the log has been trimmed to
/// there. The opening that says so also carries that trim point, so no later leader can miss it.
fn settle(next: &mut Membership, desired: &Desired, log: &Range<Slot>) {
    if let Some((version, _)) = next.settled.take_if(|&mut (_, slot)| slot <= log.start) {
        next.clean_since = version;
    }
    let noted = next.settled.map_or(next.clean_since, |(version, _)| version);
    if noted < desired.version && next.incoming.is_none() && next.acceptors == desired.acceptors {
        next.settled = Some((desired.version, log.end));
    }
}

#[cfg(test)]
mod tests {
    use super::Health::*;
    use super::*;

    fn members(names: &str) -> Vec<Member> {
        names.chars().map(|name| Member::new(name, 0, "")).collect()
    }

    /// Takes steps until there is none. A learner is shown after `+`, and a joint one after `*`.
    fn trace(
        current: &mut Membership,
        wanted: [&str; 2],
        incoming: Health,
        keepers: &[Health],
    ) -> Vec<String> {
        let [acceptors, wanted_keepers] = wanted.map(members);
        let desired = Desired {
            version: 1,
            acceptors,
            keepers: wanted_keepers,
            site_key: None,
            keepers_confirm_reads: true,
        };
        let (observed, mut steps) =
            (Observed { incoming, keepers, log: Slot(0)..Slot(9) }, Vec::new());
        while let Step::Change(next) = next_step(current, &desired, &observed)
            && steps.len() < 6
        {
            assert!(current.is_next_to(&next));
            *current = next;
            let mut text = String::from_iter(current.acceptors.iter().map(|it| it.name.as_str()));
            if let Some(Incoming { member, is_joint, .. }) = &current.incoming {
                text += &format!("{}{}", if *is_joint { '*' } else { '+' }, member.name);
            }
            let keepers = current.keepers.iter().map(|it| it.as_ref().map_or("-", |it| &it.name));
            steps.push(format!("{text} {}", String::from_iter(keepers)));
        }
        steps
    }

    fn founders() -> Membership {
        Membership::founders(members("123"), members("abc"))
    }

    const WELL: &[Health] = &[Current, Current, Current, Silent];

    #[test]
    fn an_acceptor_moves_by_learner_and_joint_steps() {
        let current = &mut founders();
        assert_eq!(trace(current, ["1x3", "abc"], CatchingUp, WELL), ["123+x abc-"]);
        assert_eq!(current.settled, None);
        assert_eq!(trace(current, ["1x3", "abc"], Current, WELL), ["123*x abc-", "1x3 abc-"]);
        assert_eq!((current.settled, current.clean_since), (Some((1, Slot(9))), 0));
    }

    #[test]
    fn a_move_is_cancelled_by_wanting_the_old_holder() {
        let current = &mut founders();
        trace(current, ["1x3", "abc"], CatchingUp, WELL);
        assert_eq!(trace(current, ["123", "abc"], Current, WELL), ["123 abc-"]);
    }

    #[test]
    fn learners_that_do_not_answer_take_turns() {
        let steps = trace(&mut founders(), ["xy3", "abc"], Silent, WELL);
        assert_eq!(steps[..3], ["123+x abc-", "123+y abc-", "123+x abc-"]);
    }

    #[test]
    fn a_learner_that_is_overdue_gives_way_only_to_another() {
        assert_eq!(trace(&mut founders(), ["x23", "abc"], Overdue, WELL), ["123+x abc-"]);
        let steps = trace(&mut founders(), ["xy3", "abc"], Overdue, WELL);
        assert_eq!(steps[..3], ["123+x abc-", "123+y abc-", "123+x abc-"]);
    }

    #[test]
    fn a_keeper_leaves_only_once_its_successor_is_there() {
        let (current, wanted) = (&mut founders(), ["123", "abd"]);
        assert_eq!(trace(current, wanted, Silent, WELL), ["123 abcd"]);
        assert!(trace(current, wanted, Silent, &[Current, Current, Silent, Silent]).is_empty());
        assert!(
            trace(current, wanted, Silent, &[Current, Current, Retired, CatchingUp]).is_empty()
        );
        assert_eq!(
            trace(current, wanted, Silent, &[Current, Current, Retired, Current]),
            ["123 ab-d"]
        );
    }

    /// The keeper d has joined, to take over from c.
    fn joined() -> Membership {
        let mut current = founders();
        trace(&mut current, ["123", "abd"], Silent, WELL);
        current
    }

    #[test]
    fn a_keeper_that_is_down_stays_until_its_successor_is_current() {
        for wanted in ["abd", "ade"] {
            let health = [Current, Silent, Silent, CatchingUp];
            assert!(trace(&mut joined(), ["123", wanted], Silent, &health).is_empty());
        }
    }

    #[test]
    fn a_move_waits_for_no_third_keeper() {
        for leaver in [Retired, Silent, Overdue] {
            let health = [Silent, Silent, leaver, Current];
            assert_eq!(trace(&mut joined(), ["123", "abd"], Silent, &health), ["123 ab-d"]);
        }
    }

    #[test]
    fn a_newcomer_that_is_not_wanted_makes_way() {
        for newcomer in [Retired, Silent, Overdue] {
            let health = [Current, Silent, Silent, newcomer];
            assert_eq!(trace(&mut joined(), ["123", "abc"], Silent, &health), ["123 abc-"]);
            let steps = trace(&mut joined(), ["123", "abe"], Silent, &health);
            assert_eq!(steps, ["123 abc-", "123 abce"]);
        }
    }

    #[test]
    fn a_newcomer_that_is_not_wanted_outstays_a_dead_keeper() {
        let steps =
            trace(&mut joined(), ["123", "abe"], Silent, &[Current, Current, Silent, Current]);
        assert_eq!(steps, ["123 ab-d", "123 abed"]);
    }

    #[test]
    fn the_only_keeper_that_is_current_does_not_retire() {
        let (acceptors, keepers) = (members("123"), members("abc"));
        let desired =
            Desired { version: 1, acceptors, keepers, site_key: None, keepers_confirm_reads: true };
        let surplus =
            |first| surplus_keeper(&joined(), &desired, &[first, Silent, Silent, Current]);
        assert_eq!([Current, CatchingUp].map(surplus), [Some(KeeperId(3)), None]);
    }

    #[test]
    fn former_holders_stop_counting_when_their_slots_are_trimmed() {
        let mut current = Membership { settled: Some((4, Slot(9))), ..founders() };
        let desired = Desired {
            version: 4,
            acceptors: members("123"),
            keepers: members("abc"),
            site_key: None,
            keepers_confirm_reads: true,
        };
        for (trim, clean_since) in [(8, 0), (9, 4)] {
            settle(&mut current, &desired, &(Slot(trim)..Slot(20)));
            assert_eq!(current.clean_since, clean_since);
        }
    }
}
