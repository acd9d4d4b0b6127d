//! Devices and relays on a virtual network, where times are exact and cost nothing.

mod support;

mod access;
mod attachments;
mod background;
mod backlog;
mod bodies;
mod carried_files;
mod clocks;
mod connection;
mod damage;
mod encryption;
mod erasure;
mod events;
mod eviction;
mod feed_list;
mod full_disk;
mod grace_periods;
mod invites;
mod keys;
mod long_identity_log;
mod outages;
mod outbox;
mod overlay;
mod pairing;
mod peer_limits;
mod peers;
mod progress;
mod reactions;
mod restores;
mod revocations;
mod shared_uplink;
mod slow_links;
mod stolen_keys;
mod undo;
mod unlisted_feeds;
