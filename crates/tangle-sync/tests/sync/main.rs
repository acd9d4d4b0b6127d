//! Two engines on an in-memory connection.

mod access;
mod bodies;
mod broadcast;
mod compatibility;
mod download_order;
mod faults;
mod format_2;
mod frame_size;
mod inbox;
mod parts;
mod readers;
mod reconciliation;
mod support;
mod transfer;
mod vectors;
