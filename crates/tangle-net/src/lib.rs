//! Authenticated transport, the event loop and LAN discovery.
