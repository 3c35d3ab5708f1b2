//! The administrator's folder: its `cluster.toml`, each edition of that, and the bundles.

pub mod bundle;
pub mod file;
pub mod publisher;
