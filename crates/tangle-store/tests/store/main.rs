//! Tests of the store through its public API.

mod crash;
mod damage;
mod files;
mod held;
mod ingest;
mod loading;
mod rows;
mod space;
mod support;
mod unsynced;
mod values;
