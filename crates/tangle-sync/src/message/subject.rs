//! What a frame concerns, at a fraction of the cost of decoding it. Only [prefetching](crate::Node::prefetch_events)
//! uses this, so a wrong result for a malformed frame costs nothing but time.

use tangle_core::{IdentityId, TangleId};

use super::ChannelId;
use super::frame::{ACCEPTOR_TAG, BROADCAST_TAG, BULK_BROADCAST_TAG, OPENER_TAG};
use crate::node::{ConnectionId, Salt};

/// The variant indexes of `ChannelMessage` and `Reader`.
const OPEN_VARIANT: u8 = 0;
const PROXIED_OPEN_VARIANT: u8 = 1;
const CLOSE_VARIANT: u8 = 10;
const KEY_READER_VARIANT: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameSubject {
    Open(TangleId),
    /// With the identity of its reader, whose key has no scope.
    ProxiedOpen(TangleId, IdentityId),
    Broadcast(TangleId),
    Close(ChannelId),
    /// Any other message on a channel.
    Channel(ChannelId),
}

impl FrameSubject {
    pub fn from_frame(connection: ConnectionId, frame: &[u8]) -> Option<Self> {
        let (&tag, payload) = frame.split_first()?;
        let (number, body) = match tag {
            BROADCAST_TAG | BULK_BROADCAST_TAG => return read_id(payload).map(Self::Broadcast),
            OPENER_TAG | ACCEPTOR_TAG => postcard::take_from_bytes(payload).ok()?,
            _ => return None,
        };
        let channel = ChannelId { connection, is_opener: tag == ACCEPTOR_TAG, number };
        match body {
            [OPEN_VARIANT, open @ ..] => read_id(open).map(Self::Open),
            [PROXIED_OPEN_VARIANT, KEY_READER_VARIANT, principal @ ..] => {
                // The identity and the key precede the level, the length of the scope and a flag.
                let [_, 0, _, rest @ ..] = principal.get(2 * size_of::<IdentityId>()..)? else { return None };
                let (_features, open) = postcard::take_from_bytes::<u64>(rest.get(size_of::<Salt>()..)?).ok()?;
                Some(Self::ProxiedOpen(read_id(open)?, read_id(principal)?))
            }
            [CLOSE_VARIANT, ..] => Some(Self::Close(channel)),
            _ => Some(Self::Channel(channel)),
        }
    }
}

fn read_id(bytes: &[u8]) -> Option<TangleId> {
    bytes.first_chunk().copied().map(TangleId::from_bytes)
}

#[cfg(test)]
mod tests {
    use tangle_core::{KeyLevel, Principal, PublicKey};

    use super::*;
    use crate::message::{ChannelMessage, CloseReason, Features, Open, Reader, encode_value};

    #[test]
    fn subjects_follow_the_encoding_of_the_messages() {
        let ([tangle, identity], connection) = ([1, 2].map(|byte| TangleId::from([byte; 32])), ConnectionId(7));
        let (features, key, level) = (Features::SUPPORTED, PublicKey([3; 32]), KeyLevel::App);
        let open =
            Open { tangle, count: 0, digest: [0; 8], window_log2: 0, will_send_synced: false, features, hint: &[] };
        let reader =
            Reader::Key(Principal { identity, key, level, scope: Vec::new(), is_added_by_recovery_key: true }.into());
        let proxied_open = ChannelMessage::ProxiedOpen { reader, salt: [4; 32], gateway_features: features, open };
        let channel = ChannelId { connection, is_opener: false, number: 300 };
        for (frame, expected) in [
            (encode_value(&(OPENER_TAG, channel.number, ChannelMessage::Open(open))), FrameSubject::Open(tangle)),
            (encode_value(&(OPENER_TAG, channel.number, proxied_open)), FrameSubject::ProxiedOpen(tangle, identity)),
            (encode_value(&(OPENER_TAG, channel.number, ChannelMessage::Live)), FrameSubject::Channel(channel)),
            (
                encode_value(&(OPENER_TAG, channel.number, ChannelMessage::Close(CloseReason::Finished))),
                FrameSubject::Close(channel),
            ),
            (encode_value(&(BROADCAST_TAG, tangle)), FrameSubject::Broadcast(tangle)),
        ] {
            assert_eq!(FrameSubject::from_frame(connection, &frame), Some(expected));
            let find_subject = |length| FrameSubject::from_frame(connection, &frame[..length]);
            let mut subjects = (0..frame.len()).filter_map(find_subject);
            assert!(subjects.all(|subject| subject == expected || matches!(subject, FrameSubject::Channel(_))));
        }
    }
}
