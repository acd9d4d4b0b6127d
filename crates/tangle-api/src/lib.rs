//! The HTTP API and web page of a device.

pub mod types;
