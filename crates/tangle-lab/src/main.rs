//! Simulator, fault harness, history checker and benchmarks.

fn main() {}
