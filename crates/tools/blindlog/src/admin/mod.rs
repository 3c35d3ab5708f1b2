//! The administrator's folder: its `cluster.toml`, changes to that, certificates and bundles.

pub mod bundle;
pub mod consent;
pub mod cut_off;
pub mod editor;
pub mod file;
pub mod issuer;
pub mod latest;
pub mod prefix;
pub mod progress;
pub mod room;
