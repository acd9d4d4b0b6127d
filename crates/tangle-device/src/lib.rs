//! Identity, publishing, outbox and subscriptions: the library that an application embeds.

pub mod body;
