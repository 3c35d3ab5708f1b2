//! etcd's transactions. Every comparison, however deeply nested, sees the records as they were
//! before the transaction, so all branches are decided first, as a [`Plan`], and then carried out.

use std::cmp::Ordering;

use etcd_proto::compare::{CompareResult, CompareTarget, TargetUnion};
use etcd_proto::request_op::Request as Operation;
use etcd_proto::{Compare, DeleteRangeRequest, PutRequest, RangeRequest, TxnRequest};
use store::View;

use crate::counts::present_records;
use crate::erasure::Queue;
use crate::range::Reading;
use crate::response::{Response, ResponseOp, TxnResponse, header};
use crate::rows::{Latest, Record};
use crate::stalled::Readable;
use crate::{Failure, Rejection};

/// The branches that a transaction takes.
pub struct Plan<'a> {
    succeeded: bool,
    steps: Vec<Step<'a>>,
}

enum Step<'a> {
    Act(Action<'a>),
    Nest(Plan<'a>),
}

#[derive(Clone, Copy)]
pub enum Action<'a> {
    Range(&'a RangeRequest),
    Put(&'a PutRequest),
    DeleteRange(&'a DeleteRangeRequest),
}

impl<'a> Plan<'a> {
    /// Visits the actions in order, until one is rejected.
    pub fn check(
        &self,
        check: &mut impl FnMut(Action<'a>) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        self.steps.iter().try_for_each(|step| match step {
            Step::Act(action) => check(*action),
            Step::Nest(inner) => inner.check(check),
        })
    }

    /// The caller fills in the header. As in etcd, those of nested transactions stay blank.
    pub fn run(
        &self,
        act: &mut impl FnMut(Action<'a>) -> Result<Response, Failure>,
    ) -> Result<TxnResponse, Failure> {
        let responses = self.steps.iter().map(|step| {
            let response = match step {
                Step::Act(action) => act(*action)?,
                Step::Nest(inner) => Response::Txn(inner.run(act)?),
            };
            Ok(ResponseOp { response: Some(response) })
        });
        let responses = responses.collect::<Result<_, Failure>>()?;
        Ok(TxnResponse { header: header(0), succeeded: self.succeeded, responses })
    }
}

impl<V: View> Reading<'_, V> {
    /// For a transaction that only reads.
    pub fn txn(&mut self, txn: &TxnRequest) -> Result<TxnResponse, Failure> {
        let plan = self.plan(txn)?;
        self.check_revisions(&plan)?;
        let response = plan.run(&mut |action| match action {
            Action::Range(range) => self.range(range).map(Response::Range),
            Action::Put(_) | Action::DeleteRange(_) => Err(Rejection::Malformed.into()),
        })?;
        Ok(TxnResponse { header: header(self.counters.revision), ..response })
    }

    pub fn plan<'a>(&mut self, txn: &'a TxnRequest) -> Result<Plan<'a>, Failure> {
        let mut succeeded = true;
        for compare in &txn.compare {
            succeeded = succeeded && self.holds(compare)?;
        }
        let branch = if succeeded { &txn.success } else { &txn.failure };
        let steps = branch.iter().map(|operation| {
            Ok(match operation.request.as_ref().ok_or(Rejection::Malformed)? {
                Operation::RequestRange(range) => Step::Act(Action::Range(range)),
                Operation::RequestPut(put) => Step::Act(Action::Put(put)),
                Operation::RequestDeleteRange(delete) => Step::Act(Action::DeleteRange(delete)),
                Operation::RequestTxn(inner) => Step::Nest(self.plan(inner)?),
            })
        });
        Ok(Plan { succeeded, steps: steps.collect::<Result<_, Failure>>()? })
    }

    /// A transaction cannot ask for the revision that it is about to create.
    pub fn check_revisions(&self, plan: &Plan) -> Result<(), Failure> {
        plan.check(&mut |action| match action {
            Action::Range(range) if range.revision != 0 => Ok(self.check_revision(range.revision)?),
            _ => Ok(()),
        })
    }

    /// A comparison must hold for every record in its range. If there is none, its numbers count
    /// as zero, and no comparison of its value holds.
    fn holds(&mut self, compare: &Compare) -> Result<bool, Failure> {
        if compare.erasures_below != 0 && Queue::load(self.view)?.begun >= compare.erasures_below {
            return Ok(false);
        }
        // A Compact may have removed every trace of a later delete.
        if compare.unchanged_since != 0 && compare.unchanged_since < self.counters.compacted {
            return Ok(false);
        }
        if compare.unchanged_since != 0
            && let Some(last) =
                Latest::load(self.view, &compare.key)?.and_then(|it| it.trail.newest())
            && last.revision > compare.unchanged_since
        {
            return Ok(false);
        }
        let (mut is_empty, uncounted) = (true, self.uncounted);
        let (counters, key, range_end) =
            (self.counters, compare.key.clone(), compare.range_end.clone());
        let range = RangeRequest { key, range_end, ..Default::default() };
        let view = Readable::by(&range, self.view, &counters)?;
        for found in present_records(&view, &counters, uncounted, &compare.key, &compare.range_end)
        {
            is_empty = false;
            if !self.holds_for(compare, &found?.2)? {
                return Ok(false);
            }
        }
        let is_of_value = compare.target == CompareTarget::Value as i32;
        Ok(!is_empty || (!is_of_value && self.holds_for(compare, &Record::default())?))
    }

    /// As in etcd, an operand of the wrong kind counts as zero or empty, an unknown target as
    /// equal, and an unknown operator as true.
    fn holds_for(&mut self, compare: &Compare, record: &Record) -> Result<bool, Failure> {
        use {CompareTarget as Target, TargetUnion as Operand};
        let Ok(operator) = CompareResult::try_from(compare.result) else { return Ok(true) };
        let (number, value) = match (compare.target(), &compare.target_union) {
            (Target::Version, Some(Operand::Version(number)))
            | (Target::Create, Some(Operand::CreateRevision(number)))
            | (Target::Mod, Some(Operand::ModRevision(number)))
            | (Target::Lease, Some(Operand::Lease(number))) => (*number, &[][..]),
            (Target::Value, Some(Operand::Value(value))) => (0, &value[..]),
            _ => (0, &[][..]),
        };
        let ordering = match Target::try_from(compare.target) {
            Ok(Target::Version) => record.facts.version.cmp(&number),
            Ok(Target::Create) => record.facts.create_revision.cmp(&number),
            Ok(Target::Mod) => record.stamp.revision.cmp(&number),
            Ok(Target::Lease) => record.facts.lease.cmp(&number),
            Ok(Target::Value) => record.value(self.view)?[..].cmp(value),
            Err(_) => Ordering::Equal,
        };
        Ok(match operator {
            CompareResult::Equal => ordering.is_eq(),
            CompareResult::NotEqual => ordering.is_ne(),
            CompareResult::Greater => ordering.is_gt(),
            CompareResult::Less => ordering.is_lt(),
        })
    }
}
