//! Fleets of relays on a virtual network, for the rules that need exact timing or long periods.

mod authentication;
mod churn;
mod connections;
mod content;
mod currentness;
mod devices;
mod disks;
mod first_start;
mod fleet;
mod lost_rosters;
mod lost_stores;
mod mailboxes;
mod policy;
mod reads;
mod removal;
mod repair;
mod repair_cost;
mod restores;
mod retained_copies;
mod roster_log;
mod rosters;
mod run_file;
mod saves;
mod search;
mod shards;
mod slow_relays;
