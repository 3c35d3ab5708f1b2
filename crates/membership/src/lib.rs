//! Decides how a cluster's membership changes. It owns no socket, file or clock, so the servers,
//! the simulator and the model check drive the same code.

mod steps;

pub use steps::{Desired, Health, Observed, Step, next_step, surplus_keeper};
