//! Devices and relays on a virtual network, where times are exact and cost nothing.

mod support;

mod connection;
mod invites;
mod keys;
mod outbox;
mod peers;
