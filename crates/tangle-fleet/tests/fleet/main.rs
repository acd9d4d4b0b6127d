//! Searches over the rule and over the Raft group.

mod delays;
mod group;
mod model;
mod network;
mod search;
