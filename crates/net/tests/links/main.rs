//! Links on real sockets.

mod delivery;
mod fixture;
mod roles;
