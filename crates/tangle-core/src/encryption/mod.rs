//! The formats and rules of end-to-end encryption. `docs/specification/encryption.md` specifies them. Validity depends
//! on none.

mod body;
mod escrow;
mod feed_post;
mod identity_record;
mod page_keys;
mod past;
mod secret;

pub(crate) use body::get_epoch_reference;
pub use body::{BodyKey, ENCRYPTION_OVERHEAD_BYTES, EncryptedBody};
pub use escrow::EpochEscrow;
pub use feed_post::{KeyPost, build_key_parts};
pub use identity_record::{IdentityEpoch, KeyRecord};
pub use past::{Audience, CausalPast};
pub use secret::{Epoch, EpochOrigin, EpochSecret, LINK_BYTES, list_envelopes};
