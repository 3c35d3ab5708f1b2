//! A leader is judged by its progress, and gives way to a standby that would make more.
//!
//! Two things must both hold: the leader's work is slow, and a standby does *the same work* far
//! better. The first alone is overload, or slow acceptors, and another leader would not help.
//!
//! | trouble | the leader | the standby |
//! |---|---|---|
//! | disk | a job has hung, or jobs are slow | writes, applies and scrubs eight times as fast |
//! | space | is low on it | has a good deal more than the reserve |
//! | link | its pings are slow | passes a test at twice the leader's load |
//! | link | loses packets | passes that test, and loses next to none |

mod comparison;
mod disk;
mod examinee;
mod examiner;
mod gauges;
mod limits;
mod link;
mod loss;
mod monitor;
mod throughput;
mod witnesses;

pub(crate) use comparison::is_far_slower;
pub(crate) use limits::Limits;
pub(crate) use monitor::{Monitor, Scene};
