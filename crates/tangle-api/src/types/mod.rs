//! The request and response bodies of every route.
//!
//! In a path, `{feed}` is a feed's ID, a unique ID prefix or its name; `{id}` and `{key}` are an ID
//! or a unique prefix. Every error is a [`Problem`].

mod access;
mod attachment;
mod change;
mod common;
mod contact;
mod device;
mod feed;
mod invite;
mod moderation;
mod notification;
mod post;
mod search;
mod status;
mod storage;

pub use access::*;
pub use attachment::*;
pub use change::*;
pub use common::*;
pub use contact::*;
pub use device::*;
pub use feed::*;
pub use invite::*;
pub use moderation::*;
pub use notification::*;
pub use post::*;
pub use search::*;
pub use status::*;
pub use storage::*;
