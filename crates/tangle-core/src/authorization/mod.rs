//! The validity rules.

mod rejection;

pub use rejection::{Action, Rejection};
