//! Links on real sockets.

mod chains;
mod delivery;
mod directory;
mod fixture;
mod raw;
mod renewal;
mod roles;
