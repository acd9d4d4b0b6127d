//! The HTTP API and web page of a device. `docs/guide/api.md` describes the API for its users.
//!
//! A request passes the guards in `access`, and then a handler in `routes`, which calls the
//! [`Device`](tangle_device::Device) and converts the result to one of [`types`].

// Some internal items serve only the routes that need a file system or a socket.
#![cfg_attr(not(unix), allow(dead_code, unused_imports))]

mod access;
#[cfg(not(unix))]
mod browser;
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
#[cfg(unix)]
mod web;

pub use access::generate_token;
#[cfg(not(unix))]
pub use browser::BrowserApi;
pub use server::create_router;
#[cfg(unix)]
pub use server::{serve, serve_with_renewal_key};
