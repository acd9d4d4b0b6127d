//! Integration tests of tangle-core.

mod authorization;
mod encryption;
mod format;
