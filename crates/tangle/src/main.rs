//! Peer-to-peer shared feeds: the command line.

fn main() {}
