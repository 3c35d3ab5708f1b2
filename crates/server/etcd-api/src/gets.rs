//! Plain [`Get`]s are answered a turn at a time. All that a thread has read for one certificate and
//! shard share a task, a confirmation, a snapshot and a wait for the audit file. None has a task, a
//! future, a channel or a timer of its own.
//!
//! A turn only ever gives successful answers. A get that is refused, must wait, or finds much is
//! handed to [`Connection::serve_unary`] with its message unread and nothing recorded.
//! See `journal/turns-for-gets.md`.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keeper_server::Confirmation;
use parking_lot::Mutex;
use paxos::ShardId;
use records::{Budget, Request};
use store::{ClientId, Snapshot};

use crate::answer::Answer;
use crate::connection::{Connection, Unary};
use crate::head::KvMethod;
use crate::metadata::NamedShard;
use crate::rights::Need;
use crate::{audit, grpc, thread_share, turns};

/// Two keys of the usual kind. A get has no task, so the room for its call covers its message.
const MESSAGE_BYTES_MAX: usize = 2 << 10;
/// Some sixteen records. A response of this size leaves without waiting for the client.
const BUDGET: Budget = Budget { keys: 128, response_bytes: grpc::UNPACED_BYTES_MAX - (4 << 10) };
/// A turn runs without a break, and this many gets take about a millisecond.
const TURN_GETS_MAX: usize = 128;
/// A connection with more calls than this runs the rest in its own task, where they cannot keep
/// other connections waiting. It is enough for 40,000 a second of 10 ms each.
const CONNECTION_GETS_MAX: usize = 400;
/// After this long without a confirmation, each get goes on alone. Only then is it noticed that a
/// client has given one up.
const PATIENCE: Duration = Duration::from_millis(100);

thread_local! {
    /// Turns whose task has not begun, oldest first.
    static OPEN: RefCell<Vec<(Group, Vec<Get>)>> = const { RefCell::new(Vec::new()) };
}

/// What the gets of a turn have in common.
#[derive(Clone, Copy, PartialEq)]
struct Group {
    shard: ShardId,
    client: ClientId,
    /// The address of their certificate's [`trail::Book`].
    book: usize,
}

struct Get {
    connection: Arc<Connection>,
    request: Request,
    call: Unary,
}

/// Adds a call of `Range` to this thread's turn, or gives it back if it is not plain.
pub fn join_turn(connection: &Arc<Connection>, mut call: Unary) -> Option<Unary> {
    let Some((request, shard)) = plain_request(connection, &mut call) else { return Some(call) };
    let Connection { quota, book, gets, .. } = &**connection;
    let group = Group { shard, client: quota.client, book: Arc::as_ptr(book).addr() };
    gets.fetch_add(1, Relaxed);
    let get = Get { connection: connection.clone(), request, call };
    OPEN.with_borrow_mut(|open| match open.iter_mut().rfind(|it| it.0 == group) {
        Some((_, gets)) if gets.len() < TURN_GETS_MAX => gets.push(get),
        _ => {
            let mut gets = Vec::with_capacity(TURN_GETS_MAX / 8);
            gets.push(get);
            open.push((group, gets));
            // As a new task, it runs after the connections that are ready on this thread.
            tokio::spawn(thread_share::in_turns(group.client, run_turn(group)));
        }
    });
    None
}

fn plain_request(connection: &Connection, call: &mut Unary) -> Option<(Request, ShardId)> {
    let Connection { api, gets, .. } = connection;
    if gets.load(Relaxed) >= CONNECTION_GETS_MAX
        || !matches!(call.asked.metadata.shard, NamedShard::None)
    {
        return None;
    }
    let message = grpc::peek_message(&mut call.body, MESSAGE_BYTES_MAX)?;
    call.meter.note_message(message.len());
    let request = KvMethod::Range.decode(message).ok()?;
    if matches!(&request, Request::Range(range) if range.serializable) {
        return None;
    }
    request.validate(|| api.txn_limits()).ok()?;
    let shard = api.shard_of(&request).ok()?;
    call.meter.note_dispatch();
    Some((request, shard))
}

async fn run_turn(group @ Group { shard, .. }: Group) {
    let gets = OPEN.with_borrow_mut(|open| {
        open.remove(open.iter().position(|it| it.0 == group).expect("each has a task")).1
    });
    let first = gets[0].connection.clone();
    let (confirmation, answers) = read_all(shard, &gets).await;
    let mut answered = Vec::with_capacity(gets.len());
    let mut answers = answers.into_iter();
    for Get { connection, mut call, .. } in gets {
        connection.gets.fetch_sub(1, Relaxed);
        match answers.next().flatten() {
            Some(answer) => answered.push((connection, call.meter.elapsed(), call, answer)),
            None => {
                call.asked.confirmation = Mutex::new(confirmation.clone());
                connection.start(Box::pin(connection.clone().serve_unary(call)));
            }
        }
    }
    let Some(&(_, took, ..)) = answered.first() else { return };
    turns::note_calls(answered.len() as u32, took);
    first.await_mark_in_trail(took, false).await;
    let header = first.api.header(shard);
    for (connection, took, Unary { to, mut meter, room, .. }, answer) in answered {
        meter.note_answer(answer.response.len(), took);
        meter.route(shard.0, meters::Kind::Read);
        meter.end(meters::Outcome::Ok);
        grpc::respond_at_once(to, &header, answer.into_response(room), &connection.tables);
    }
}

/// The answers are in the order of the gets, as far as there are any.
async fn read_all(shard: ShardId, gets: &[Get]) -> (Option<Confirmation>, Vec<Option<Answer>>) {
    let Connection { api, book, .. } = &*gets[0].connection;
    if api.host.recorder().is_crowded_by(book) {
        return (None, Vec::new());
    }
    let admission = &api.quota.reads[usize::from(shard.0)];
    let admitted = Vec::from_iter(gets.iter().map(|it| admission.enter(&it.connection.quota.load)));
    if admitted.iter().all(Option::is_none) {
        return (None, Vec::new());
    }
    let confirmation = Confirmation::begin(&api.host, shard);
    let confirmed = tokio::time::timeout(PATIENCE, confirmation.snapshot(&api.host)).await;
    let Ok(Some(snapshot)) = confirmed else { return (Some(confirmation), Vec::new()) };
    let answers = gets.iter().zip(admitted).map(|(get, admitted)| {
        let admitted = admitted?;
        let answer = get.read(shard, &snapshot)?;
        admitted.answered();
        Some(answer)
    });
    (Some(confirmation), answers.collect())
}

impl Get {
    /// Rights are checked after the confirmation, and so under a version no older than `snapshot`.
    fn read(&self, shard: ShardId, snapshot: &Snapshot) -> Option<Answer> {
        let Self { connection, request, call } = self;
        let Connection { api, caller, quota, .. } = &**connection;
        if !api.gate.allows(caller, Need::Request(request)) {
            return None;
        }
        let response = records::read(&snapshot.in_memory(), request, BUDGET).ok()?;
        let room = quota.instant_reads.try_take(response.len())?;
        let answer = Ok(Answer { shard, response, room: Some(room) });
        let (method, mut entry) = connection.audit_kv(request, &call.asked.metadata.user);
        entry.end(audit::ending_of_kv(method, &answer));
        answer.ok()
    }
}
