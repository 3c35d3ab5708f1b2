//! The acceptor's rules and its storage together, on a disk in memory.

mod crashes;
mod failed_reads;
mod faults;
mod fragment_crashes;
mod fragment_faults;
mod history;
mod node;
mod retirement;
mod secured;
