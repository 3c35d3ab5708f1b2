//! Links on real sockets.

mod delivery;
mod fixture;
mod moves;
mod raw;
mod renewal;
mod roles;
