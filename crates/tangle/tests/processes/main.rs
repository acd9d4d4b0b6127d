//! Tests on real processes, with real sockets and disks.
//!
//! `TANGLE_HARNESS_KEEP=1` keeps each test's data directories and logs, and `TANGLE_LOG=debug` fills the logs.

mod support;

mod api;
mod attachments;
mod bad_input;
mod cluster;
mod commands;
mod device_answers;
mod device_disk;
mod device_faults;
mod encryption;
mod erasure;
mod fleet;
mod formats;
mod invites;
mod local_network;
mod main_job;
mod modified_client;
mod session;
mod stolen_device;
mod tutorial;
