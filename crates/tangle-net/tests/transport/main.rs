//! The transport on real sockets. All traffic stays on loopback or in a private network namespace.

mod discovery;
mod fast_start;
mod flow;
mod handshake;
mod jobs;
mod saturation;
mod support;
mod timeouts;
