//! Links on real sockets.

mod delivery;
mod directory;
mod fixture;
mod raw;
mod renewal;
mod roles;
