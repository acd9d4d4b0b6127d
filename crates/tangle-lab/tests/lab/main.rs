//! Integration tests of tangle-lab.

mod history;
mod replay;
