//! How a cluster is, as far as its nodes will say.
//!
//! ```text
//! Census ─▶ Survey ─▶ Overview ─▶ Report
//! answers   a shard   all shards  for people and scripts
//! ```

pub mod backups;
pub mod census;
pub mod forecast;
pub mod history;
pub mod moves;
pub mod overview;
pub mod passes;
pub mod remains;
pub mod report;
pub mod survey;
#[cfg(test)]
mod tests;
