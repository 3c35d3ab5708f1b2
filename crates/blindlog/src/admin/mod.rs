//! The administrator's folder: its `cluster.toml`, each edition of that, certificates and bundles.

pub mod bundle;
pub mod file;
pub mod issuer;
pub mod publisher;
