//! Moves records between clusters with their revisions and versions.
//!
//! A [`Source`] reads a snapshot and follows changes through etcd's API, so it may be etcd or any
//! blindlog. A [`Target`] is an empty blindlog, which a [`Load`] fills. Both are clients: they try
//! each call again while machines fail, and they see keys and values.
//!
//! A row is a [`KeyValue`], in which version 0 stands for a delete.

mod account;
mod changes;
mod deletes;
mod endpoints;
mod erasures;
mod landmark;
mod leases;
mod listing;
mod load;
mod rows;
mod source;
mod target;
mod trail;
mod writes;

pub use self::trail::{flush_trail, flush_trail_of_leaver};
pub use account::{Erased, Erasure, Erasures};
pub use changes::changes_a_record;
pub use endpoints::{Tls, may_recover};
pub use etcd_proto::load_state::Phase;
pub use etcd_proto::{KeyValue, LoadState};
pub use landmark::{Landmark, OtherHistory};
pub use leases::Leases;
pub use load::{Load, unused_revision};
pub use rows::{Rows, bytes_of, one_by_one, read_ahead};
pub use source::{Source, is_compacted, is_out_of_space};
pub use target::Target;
