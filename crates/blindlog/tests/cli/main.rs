//! The commands, run as a user would run them, on real processes. Needs `etcdctl`.

mod declare_lost;
mod dev;
mod editions;
mod formats;
mod harness;
mod inspect;
mod lying_folders;
mod monitor;
mod production;
mod recover;
mod replace;
mod shard_key;
mod signing_key;
mod site_key;
