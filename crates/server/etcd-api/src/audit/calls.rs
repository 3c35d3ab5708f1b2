//! What the trail is told of a call: the keys that it names, as its rights count them, and how it ended.

use std::net::SocketAddr;

use etcd_proto::request_op::Request as Operation;
use etcd_proto::{DeleteRangeRequest, PutRequest, ResponseHeader, TxnRequest};
use http::{HeaderMap, HeaderValue};
use prost::Message;
use records::Request;
use tonic::{Code, Status};
use trail::{Action, Branch, Call, Ending, Entry, Keys, Outcome, Tally, Touch, Touches, Witness};

use crate::answer::Answer;
use crate::connection::Connection;
use crate::metadata::Fields;
use crate::operations::take_field;

/// The fields of etcd's responses.
const HEADER: u32 = 1;
const RECORD: u32 = 2;
const MORE: u32 = 3;
const SUCCEEDED: u32 = 2;

/// The person on whose behalf a client says that it calls.
#[derive(Clone)]
pub struct User(pub Option<HeaderValue>);

struct Gathering<'a> {
    touches: Touches<'a>,
    branch: Branch,
}

impl User {
    pub fn of(headers: &HeaderMap) -> Self {
        Fields::of(headers).user()
    }

    pub fn call<'a>(
        &'a self,
        method: &'a str,
        from: SocketAddr,
        touches: impl IntoIterator<Item = Touch<'a>>,
    ) -> Call<'a> {
        let user = self.0.as_ref().map_or(&[][..], HeaderValue::as_bytes);
        Call {
            method,
            address: Some(from.ip().to_canonical()),
            user,
            touches: touches.into_iter().collect(),
        }
    }
}

impl Connection {
    pub fn audit<'a>(
        &self,
        method: &'a str,
        user: &'a User,
        touches: impl IntoIterator<Item = Touch<'a>>,
    ) -> Entry<'_> {
        self.book.begin(&user.call(method, self.caller.address, touches))
    }

    /// For the commands of a call that may write.
    pub fn witness(&self, entry: &mut Entry) -> Witness {
        entry.witness(&self.api.host.identity().node().name)
    }

    /// For a call that is of interest only if it is denied.
    pub fn audit_denial<T>(
        &self,
        method: &str,
        user: &User,
        result: Result<T, Status>,
    ) -> Result<T, Status> {
        if ending(&result).outcome == Outcome::Denied {
            self.audit(method, user, None).end(ending(&result));
        }
        result
    }

    /// With the method, for [`ending_of_kv`].
    pub fn audit_kv(&self, request: &Request, user: &User) -> (&'static str, Entry<'_>) {
        let mut all = Gathering { touches: Touches::new(), branch: Branch::Either };
        let (method, ()) = match request {
            Request::Range(range) => ("Range", all.add(Action::Read, &range.key, &range.range_end)),
            Request::Put(put) => ("Put", all.put(put)),
            Request::DeleteRange(delete) => ("DeleteRange", all.delete(delete)),
            Request::Txn(txn) => ("Txn", all.txn(txn)),
            Request::Compact(_) => ("Compact", ()),
        };
        (method, self.audit(method, user, all.touches))
    }
}

pub fn ending<T>(result: &Result<T, Status>) -> Ending<'static> {
    Ending::of(match result.as_ref().err().map(Status::code) {
        None => Outcome::Ok,
        Some(Code::PermissionDenied) => Outcome::Denied,
        Some(Code::Unavailable) => Outcome::Unknown,
        Some(_) => Outcome::Failed,
    })
}

/// Passes on a step of a call, and ends its entry if that failed.
pub fn unless_failed<T>(step: Result<T, Status>, entry: &mut Entry) -> Result<T, Status> {
    if step.is_err() {
        entry.end(ending(&step));
    }
    step
}

/// It goes over the fields of the response, and decodes only its header.
pub fn ending_of_kv<'a>(method: &str, answer: &'a Result<Answer, Status>) -> Ending<'a> {
    let (Ok(answer), mut ending) = (answer, ending(answer)) else { return ending(answer) };
    let (mut rest, mut records, mut last_key) = (&answer.response[..], 0, &[][..]);
    if method == "Txn" {
        ending.outcome = Outcome::CompareFailed;
    }
    while !rest.is_empty()
        && let Some((number, mut body)) = take_field(&mut rest)
    {
        match (number, method) {
            (HEADER, _) => {
                ending.revision = ResponseHeader::decode(body).map_or(0, |it| it.revision)
            }
            (SUCCEEDED, "Txn") => ending.outcome = Outcome::Ok,
            (RECORD, "Range") => {
                records += 1;
                last_key = last_key.max(take_field(&mut body).unwrap_or_default().1);
            }
            (MORE, "Range") => ending = ending.cut_at(last_key),
            _ => {}
        }
    }
    Ending { tally: if method == "Range" { Tally::Count(records) } else { Tally::None }, ..ending }
}

impl<'a> Gathering<'a> {
    fn add(&mut self, action: Action, key: &'a [u8], range_end: &'a [u8]) {
        self.touches.push(Touch { action, branch: self.branch, keys: Keys::of(key, range_end) });
    }

    fn put(&mut self, put: &'a PutRequest) {
        self.change(Action::Write, &put.key, &[], put.prev_kv);
    }

    fn delete(&mut self, delete: &'a DeleteRangeRequest) {
        self.change(Action::Delete, &delete.key, &delete.range_end, delete.prev_kv);
    }

    fn change(&mut self, action: Action, key: &'a [u8], range_end: &'a [u8], returns_old: bool) {
        if returns_old {
            self.add(Action::Read, key, range_end);
        }
        self.add(action, key, range_end);
    }

    fn txn(&mut self, txn: &'a TxnRequest) {
        txn.compare.iter().for_each(|it| self.add(Action::Read, &it.key, &it.range_end));
        let outer = self.branch;
        for (branch, operations) in
            [(Branch::Success, &txn.success), (Branch::Failure, &txn.failure)]
        {
            self.branch = if outer == Branch::Either { branch } else { outer };
            for operation in operations.iter().flat_map(|it| &it.request) {
                match operation {
                    Operation::RequestRange(it) => self.add(Action::Read, &it.key, &it.range_end),
                    Operation::RequestPut(put) => self.put(put),
                    Operation::RequestDeleteRange(delete) => self.delete(delete),
                    Operation::RequestTxn(inner) => self.txn(inner),
                }
            }
        }
    }
}
