//! Simulator, fault harness, history checker and benchmarks.
//!
//! Each command is a module with a clap `Args` type and `run(Args, Output)`.

pub mod bench;
pub mod correctness;
pub mod histogram;
pub mod history;
pub mod load;
pub mod mobile_link;
pub mod output;
pub mod process_usage;
pub mod processes;
pub mod statistics;
