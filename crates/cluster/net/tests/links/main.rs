//! Links on real sockets.

mod chains;
mod delivery;
mod directory;
mod fixture;
mod growth;
mod raw;
mod renewal;
mod roles;
