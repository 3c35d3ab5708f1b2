//! What the machine or its container grants a process: memory and threads.

pub mod memory;
pub mod threads;
