//! Which uploads a device takes: all but those by which another person grows their identity log past a limit.

use std::time::Duration;

use tangle_core::{IdentityId, KeyLevel};
use tangle_store::Store;
use tangle_sync::{Reader, Refusal, RefusalCode, Upload};

use crate::limits::{MAX_PEER_IDENTITY_BYTES, MAX_PEER_IDENTITY_BYTES_FROM_MANAGER};

const RETRY_DELAY: Duration = Duration::from_secs(3600);

pub fn create_admission(own_identity: IdentityId) -> impl FnMut(&mut Store, &mut Upload) -> Result<(), Refusal> {
    move |store, upload| {
        let (identity, max_bytes) = match upload.uploader {
            Reader::Relay => return Ok(()),
            Reader::Key(peer) if peer.level > KeyLevel::Standard => {
                (peer.identity, MAX_PEER_IDENTITY_BYTES_FROM_MANAGER)
            }
            Reader::Key(peer) | Reader::UnconfirmedKey(peer) => (peer.identity, MAX_PEER_IDENTITY_BYTES),
            Reader::RevokedKey { identity, .. } => (*identity, MAX_PEER_IDENTITY_BYTES),
        };
        if *upload.tangle != identity || identity == own_identity || store.get_stored_bytes(&identity) < max_bytes {
            return Ok(());
        }
        let reason = format!("this device takes at most {max_bytes} bytes of a peer's identity log");
        Err(Refusal::new(RefusalCode::IdentityStorage, reason, RETRY_DELAY))
    }
}
