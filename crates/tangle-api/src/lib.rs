//! The HTTP API and web page of a device. `docs/api.md` describes the API for its users.
//!
//! A request passes the guards in `access`, and then a handler in `routes`, which calls the
//! [`Device`](tangle_device::Device) and converts the result to one of [`types`].

mod access;
mod caller;
mod convert;
mod error;
mod extract;
pub mod limits;
mod openapi;
mod parameters;
mod routes;
mod server;
pub mod types;
mod warnings;
mod web;

pub use access::generate_token;
pub use server::{create_router, serve};
