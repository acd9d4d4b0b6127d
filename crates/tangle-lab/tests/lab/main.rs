//! Integration tests of tangle-lab.

mod city;
mod history;
mod replay;
