//! Integration tests of tangle-core.

mod format;
