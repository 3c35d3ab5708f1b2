//! The record store on the real store: its index, segments, executor and cleaning.

mod audit_trail;
mod backup_note;
mod branches;
mod claims;
mod costs;
mod counts;
mod deletion;
mod erasure;
mod erasure_mix;
mod history;
mod ids;
mod leases;
mod leases_in_shards;
mod limits;
mod load;
mod model;
mod rig;
mod sealing;
mod watch;
mod witnesses;
mod work;
