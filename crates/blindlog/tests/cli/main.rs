//! The commands, run as a user would run them, on real processes. Needs `etcdctl`.

mod dev;
mod harness;
mod recover;
mod replace;
