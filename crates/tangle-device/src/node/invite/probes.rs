//! How an admin's device that lacks an invite's keys tells a newcomer so.
//!
//! Such a device can neither find nor read a request. So a newcomer without an answer also leaves its reply key, as a
//! probe, in a mailbox that follows from the announcement. The device replies with the grants that made it an admin.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{
    Graph, IdentityId, KeyLevel, KeyProof, Kind, Post, PublicKey, Role, SecretKey, Signature, TangleId, decode_posts,
    encode_posts, verify_posts,
};
use tangle_sync::{ControlMessage, MailboxId, MailboxRemoval, hash_mailbox_message};

use super::mailbox::{Mailboxes, Route};
use super::message::{open_value, seal_value};
use super::record::InviteRecord;
use super::ticket::FeedTicket;
use crate::Result;
use crate::node::Context;
use crate::node::values::encode_record;

const PROBE_DOMAIN: &str = "tangle v2 join probe";
const REPLY_DOMAIN: &str = "tangle v2 join probe reply";
/// The most posts from a feed's root to an admin's grant.
const MAX_CHAIN_LENGTH: usize = 16;

#[derive(Serialize, Deserialize)]
struct Reply {
    /// The feed's root and the grants that lead from it to the sender, each with the proof of its signer's key.
    chain: Vec<(Bytes, Bytes)>,
    key_proof: Bytes,
    signature: Signature,
}

/// Returns the key that names the mailbox of an invite's probes, and signs their removal.
pub(super) fn derive_probe_key(request_key: &PublicKey) -> SecretKey {
    SecretKey::from_bytes(blake3::derive_key("tangle v2 invite probe mailbox", request_key.as_bytes()))
}

pub(super) fn create_probe(ticket: &FeedTicket, reply_key: PublicKey) -> (MailboxId, Bytes) {
    let request_key = ticket.derive_request_key();
    let signature = request_key.sign(&encode_record(&(PROBE_DOMAIN, reply_key)));
    (derive_probe_key(&request_key.public_key()).public_key().0, encode_record(&(signature, reply_key)).into())
}

/// Replies to `message` if it is a probe from a holder of the ticket, and if this device is an admin's.
pub(super) fn answer_probe(
    context: &mut Context,
    mailboxes: &mut Mailboxes,
    record: &InviteRecord,
    route: Route,
    message: &[u8],
) -> Result<()> {
    let Ok((signature, reply_key)) = postcard::from_bytes::<(Signature, PublicKey)>(message) else { return Ok(()) };
    let request_key = &record.terms.request_key;
    if !request_key.verify(&encode_record(&(PROBE_DOMAIN, reply_key)), &signature) {
        return Ok(());
    }
    if let Some(reply) = seal_reply(context, record.feed, &reply_key)? {
        mailboxes.queue_reply(context, route, reply_key.0, reply);
        let removal = MailboxRemoval::sign(&derive_probe_key(request_key), vec![hash_mailbox_message(message)]);
        mailboxes.queue_message(context, Route::Gateway, ControlMessage::MailboxRemove(removal));
    }
    Ok(())
}

pub(super) fn seal_reply(context: &mut Context, feed: TangleId, reply_key: &PublicKey) -> Result<Option<Bytes>> {
    let identity = context.identity.id;
    let chain = context.get_store_mut().read_graph(&feed, |graph| collect_chain(graph, &identity))?;
    let key_proof =
        KeyProof::from_log(&context.identity.log, &context.key).filter(|_| context.identity.is_live_device());
    Ok(chain.zip(key_proof).and_then(|(chain, key_proof)| {
        let signature = context.secret_key.sign(&encode_record(&(REPLY_DOMAIN, reply_key)));
        let reply = Reply { chain, key_proof: key_proof.encode(), signature };
        seal_value(REPLY_DOMAIN, reply_key, &context.secret_key, &reply)
    }))
}

/// Tells whether `envelope` is a reply from a device of someone who has been made an admin of `feed`.
///
/// A newcomer cannot read the feed's revocations, so a former admin passes too. A reply therefore ends no request.
pub(super) fn is_admins_reply(feed: &TangleId, reply_key: &SecretKey, envelope: &[u8]) -> bool {
    let verify_reply = |Reply { chain, key_proof, signature }| {
        let mut admins = None;
        for (post, key_proof) in Some(chain).filter(|chain| chain.len() <= MAX_CHAIN_LENGTH)? {
            let post = verify_posts(decode_posts(post).ok()?).0.pop().filter(|post| post.tangle() == *feed)?;
            authenticate_device(key_proof).filter(|signer| *signer == (post.identity(), post.header().key))?;
            admins = match (post.kind(), admins) {
                (Kind::FeedRoot { .. }, None) => Some(vec![post.identity()]),
                (Kind::Grant { identities, role: Role::Admin }, Some::<Vec<_>>(admins))
                    if admins.contains(&post.identity()) =>
                {
                    Some(identities.clone())
                }
                _ => return None,
            };
        }
        let (identity, key) = authenticate_device(key_proof)?;
        Some(
            admins?.contains(&identity)
                && key.verify(&encode_record(&(REPLY_DOMAIN, reply_key.public_key())), &signature),
        )
    };
    open_value(REPLY_DOMAIN, reply_key, envelope).and_then(verify_reply).unwrap_or(false)
}

fn authenticate_device(key_proof: Bytes) -> Option<(IdentityId, PublicKey)> {
    let principal = KeyProof::decode(key_proof).ok()?.authenticate(None).ok()?;
    (principal.level > KeyLevel::App).then_some((principal.identity, principal.key))
}

fn collect_chain(graph: &Graph, identity: &IdentityId) -> Option<Vec<(Bytes, Bytes)>> {
    let is_live_admin_grant = |index: &u32| {
        let kind = graph.get_control_post(*index).map(|post| post.kind());
        matches!(kind, Some(Kind::FeedRoot { .. } | Kind::Grant { role: Role::Admin, .. }))
            && graph.list_role_cancellers(identity, *index).is_empty()
    };
    let grant = graph.get_control_post(graph.list_role_changes(identity).into_iter().find(is_live_admin_grant)?);
    let posts =
        std::iter::successors(grant, |post| graph.get_control_post(graph.get_index(&post.header().role_proof?)?));
    let mut chain = Vec::new();
    for post in posts.take(MAX_CHAIN_LENGTH) {
        let identity_posts =
            Vec::from_iter(graph.iterate_identity_posts(&post.identity()).map(|post| Post::clone(post)));
        let key_proof = KeyProof::from_posts(&identity_posts, &post.header().key)?;
        chain.insert(0, (encode_posts(&[Post::clone(post)]).into(), key_proof.encode()));
    }
    Some(chain)
}
