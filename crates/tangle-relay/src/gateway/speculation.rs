//! Opening a device's channels while its authentication is still on its way, which saves a round trip between relays.
//!
//! The gateway presumes the principal that the unverified key proof claims, and holds everything that the homes
//! answer. The device gets it only if the identity's home names the same principal. Uploads always wait.

use std::sync::Arc;

use bytes::Bytes;
use tangle_core::{IdentityId, PublicKey};
use tangle_sync::{ChannelMessage, Frame, Reader, decode_key_proof};

use super::Gateway;
use crate::context::Context;
use crate::limits::{MAX_PENDING_BYTES, MAX_RETAINED_PROOF_BYTES};

/// Returns `None` unless `key_proof` is short and well formed.
pub(super) fn presume_reader(identity: IdentityId, key: PublicKey, key_proof: &Bytes) -> Option<Reader> {
    let key_proof = Some(key_proof).filter(|bytes| bytes.len() <= MAX_RETAINED_PROOF_BYTES)?;
    let principal = decode_key_proof(key_proof, &identity, &key).ok()??.get_claimed_principal();
    Some(Reader::Key(Arc::new(principal)))
}

impl Gateway {
    /// Passes `frame` on if it is an `Open` of a speculating session, and tells whether it did.
    pub(super) fn open_speculatively(&mut self, context: &mut Context, frame: &Frame) -> bool {
        let Frame::Channel { channel, body } = frame else { return false };
        let Some(session) = self.sessions.get(&channel.connection) else { return false };
        let is_eligible = !channel.is_opener
            && self.pending_bytes < MAX_PENDING_BYTES / 4
            && self.routes.find_device_route(*channel).is_none();
        let Some(reader) = session.presumed_reader.clone().filter(|_| is_eligible) else { return false };
        let Ok(ChannelMessage::Open(open)) = ChannelMessage::decode(body) else { return false };
        self.open_route(context, *channel, open, body.len(), reader).is_ok()
    }
}
