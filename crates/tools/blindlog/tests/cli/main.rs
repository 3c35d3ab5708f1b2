//! The commands, run as a user would run them, on real processes. Needs `etcdctl`.

mod administrators;
mod backfill;
mod declare_lost;
mod dev;
mod formats;
mod harness;
mod inspect;
mod installing;
mod lying_folders;
mod lying_pool;
mod monitor;
mod production;
mod rebalance;
mod recover;
mod redeal;
mod replace;
mod shard_key;
mod signing_key;
mod site_key;
mod slips;
