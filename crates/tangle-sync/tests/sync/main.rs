//! Two engines on an in-memory connection.

mod access;
mod bodies;
mod broadcast;
mod compatibility;
mod faults;
mod frame_size;
mod inbox;
mod parts;
mod reconciliation;
mod support;
mod transfer;
mod vectors;
