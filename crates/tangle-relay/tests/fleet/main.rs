//! Fleets of relays on a virtual network, for the rules that need exact timing or long periods.

mod currentness;
mod disks;
mod fleet;
mod links;
mod repair;
mod rosters;
