//! Searches over the rule and over the Raft group.

mod group;
mod model;
mod search;
