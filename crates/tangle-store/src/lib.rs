//! Durable storage, group commit and the ingest path of devices and relays.
