//! Integration tests of tangle-core.

mod authorization;
mod format;
