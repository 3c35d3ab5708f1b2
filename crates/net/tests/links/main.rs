//! Links on real sockets.

mod delivery;
mod fixture;
mod raw;
mod renewal;
mod roles;
