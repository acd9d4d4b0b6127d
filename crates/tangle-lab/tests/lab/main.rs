//! Integration tests of tangle-lab.

mod aged;
mod city;
mod history;
mod replay;
mod support;
