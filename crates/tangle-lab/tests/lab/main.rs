//! Integration tests of tangle-lab.

mod aged;
mod city;
mod history;
mod links;
mod names;
mod replay;
mod support;
