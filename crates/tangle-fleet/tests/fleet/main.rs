//! Searches over the rule.

mod model;
mod search;
