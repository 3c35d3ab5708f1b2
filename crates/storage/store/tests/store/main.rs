//! The store from outside, with a stand-in for the keeper around it.

mod bounds;
mod cache;
mod census;
mod cleaning;
mod cold;
mod damage;
mod encryption;
mod erasure;
mod failed_reads;
mod false_values;
mod index;
mod live_rows;
mod long_keys;
mod model;
mod pipeline;
mod planted;
mod probe;
mod rig;
mod script;
mod uncommitted;
mod v8;
mod values;
