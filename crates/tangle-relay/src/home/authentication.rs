//! Deciding whether a device's key is live, and telling its gateway when that changes.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;

use bytes::Bytes;
use foldhash::HashMap;
use tangle_core::{Graph, IdentityId, KeyProof, PrincipalError, PublicKey};
use tangle_sync::{ConnectionId, Reader, Readiness, RefusalCode, decode_key_proof};

use super::live_keys::LiveKeyCache;
use super::{Client, list_clients_on};
use crate::context::Context;
use crate::limits::{OVERLOAD_RETRY_DELAY, POLICY_RETRY_DELAY};
use crate::message::SessionResponse;
use crate::replication::Replication;
use crate::revoked_keys::{is_filter_complete, may_be_revoked};

struct Watch {
    identity: IdentityId,
    key: PublicKey,
    /// Kept until the identity log has the key, in the encoding that takes a quarter of the memory.
    key_proof: Box<[u8]>,
    /// The last answer, if one was sent.
    answer: Option<Option<Reader>>,
}

impl Watch {
    /// Sends `reader` unless that was the last answer.
    fn send_answer(&mut self, context: &mut Context, client: Client, reader: Option<Reader>) {
        if self.answer.replace(reader.clone()).as_ref() != Some(&reader) {
            client.send_response(context, SessionResponse::Authenticated(reader));
        }
    }
}

#[derive(Default)]
pub(super) struct Authenticator {
    watches: BTreeMap<Client, Watch>,
    clients: HashMap<IdentityId, Vec<Client>>,
    /// The clients whose last answer was [`Reader::UnconfirmedKey`].
    unconfirmed_clients: BTreeSet<Client>,
    live_keys: LiveKeyCache,
}

impl Authenticator {
    pub fn add_client(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        client: Client,
        (identity, key, key_proof): (IdentityId, PublicKey, Bytes),
    ) {
        self.remove_client(replication, client);
        if let Err(error) = decode_key_proof(&key_proof, &identity, &key) {
            return fail_authentication(context, client, RefusalCode::InvalidIdentity, error);
        }
        self.watches.insert(client, Watch { identity, key, key_proof: key_proof[..].into(), answer: None });
        self.clients.entry(identity).or_default().push(client);
        replication.add_watcher(context, &identity);
        self.answer_client(context, replication, client);
    }

    pub fn remove_client(&mut self, replication: &mut Replication, client: Client) {
        let Some(watch) = self.watches.remove(&client) else { return };
        replication.remove_watcher(&watch.identity);
        if let Some(clients) = self.clients.get_mut(&watch.identity) {
            clients.retain(|other| *other != client);
            if clients.is_empty() {
                self.clients.remove(&watch.identity);
            }
        }
    }

    pub fn remove_gateway(&mut self, replication: &mut Replication, peer_connection: ConnectionId) {
        for client in list_clients_on(&self.watches, peer_connection) {
            self.remove_client(replication, client);
        }
    }

    /// Sends the answers for `identity` that are due or have changed.
    pub fn answer_clients(&mut self, context: &mut Context, replication: &mut Replication, identity: &IdentityId) {
        for client in self.clients.get(identity).cloned().unwrap_or_default() {
            self.answer_client(context, replication, client);
        }
    }

    /// Runs once a tick.
    pub fn retry_confirmations(&mut self, context: &mut Context, replication: &mut Replication) {
        for client in std::mem::take(&mut self.unconfirmed_clients) {
            self.answer_client(context, replication, client);
        }
    }

    fn answer_client(&mut self, context: &mut Context, replication: &mut Replication, client: Client) {
        let Some(watch) = self.watches.get_mut(&client) else { return };
        let is_confirmed = matches!(watch.answer, Some(Some(Reader::Key(_))))
            // Like a device on the local network, it knows only the revocations that devices bring.
            || context.mesh.is_provisional()
            || replication.is_copy_current(context.mesh, &watch.identity);
        // Another home may hold a revocation of this key that this one is still fetching.
        if !is_confirmed
            && watch.answer.is_none()
            && replication.get_reported_readiness(&watch.identity) == Readiness::Syncing
        {
            return;
        }
        let Watch { identity, key, .. } = *watch;
        let checkpoint = context.engine.get_store_mut().refresh_checkpoint(&identity).filter(|_| is_confirmed);
        if let Some(principal) =
            checkpoint.and_then(|found| self.live_keys.find_principal(identity, &found.digest, key))
        {
            watch.key_proof = Box::default();
            return watch.send_answer(context, client, Some(Reader::Key(principal.into())));
        }
        let key_proof = decode_key_proof(&watch.key_proof, &identity, &key).ok().flatten();
        let authenticate = |log: &Graph| {
            let (is_key_logged, proof) = (log.get_principal(&key) != Err(PrincipalError::Unknown), key_proof.as_ref());
            let issuers = if is_confirmed { Vec::new() } else { list_issuers(log, key, proof) };
            self.live_keys.add_log(log);
            (!log.is_feed()).then(|| (Reader::authenticate(identity, key, log, proof), is_key_logged, issuers))
        };
        // The end of the load answers the identity's clients again.
        let Poll::Ready(result) =
            context.engine.get_store_mut().try_read(|store| store.read_graph(&identity, authenticate))
        else {
            return;
        };
        match result {
            Ok(Some((mut reader, is_key_logged, issuers))) => {
                if let Some(Reader::Key(principal)) = &reader
                    && !is_confirmed
                    && !can_confirm_by_filter(context, replication, (identity, key), &issuers)
                {
                    self.unconfirmed_clients.insert(client);
                    reader = Some(Reader::UnconfirmedKey(principal.clone()));
                }
                if is_key_logged {
                    watch.key_proof = Box::default();
                }
                watch.send_answer(context, client, reader);
            }
            Ok(None) => {
                let reason = format!("{identity} is a feed, not an identity");
                fail_authentication(context, client, RefusalCode::InvalidIdentity, reason);
            }
            Err(error) => {
                // Otherwise the end of each failed load would start the next.
                self.remove_client(replication, client);
                fail_authentication(context, client, RefusalCode::StoreUnavailable, error);
            }
        }
    }
}

/// Lists the keys whose revocation could cancel `key`. The part of `proof` that `log` has is unverified, so that part
/// comes from `log` too.
fn list_issuers(log: &Graph, key: PublicKey, proof: Option<&KeyProof>) -> Vec<PublicKey> {
    // The recovery key signs the first two posts, and cannot be revoked.
    let list_signers = |proof: &KeyProof| Vec::from_iter(proof.posts().iter().skip(2).map(|post| post.header().key));
    let mut issuers = proof.map(list_signers).unwrap_or_default();
    let logged_proof = [key].iter().chain(issuers.iter().rev()).find_map(|key| KeyProof::from_log(log, key));
    issuers.extend(logged_proof.iter().flat_map(list_signers));
    issuers
}

/// Decides about a key that is live by a copy of its identity log that is not current. Only the whole log tells whether
/// the revocation of an issuer has cancelled the key.
fn can_confirm_by_filter(
    context: &Context,
    replication: &mut Replication,
    (identity, key): (IdentityId, PublicKey),
    issuers: &[PublicKey],
) -> bool {
    let store = context.engine.get_store();
    let is_match = |key: &PublicKey| may_be_revoked(store, &identity, key);
    !is_match(&key)
        && ((is_filter_complete(store) && !issuers.iter().any(is_match))
            || replication.is_complete_home(context.mesh, &identity))
}

fn fail_authentication(context: &mut Context, client: Client, code: RefusalCode, reason: impl ToString) {
    let retry_after = if code == RefusalCode::StoreUnavailable { OVERLOAD_RETRY_DELAY } else { POLICY_RETRY_DELAY };
    let refusal = context.create_refusal(code, reason.to_string(), retry_after);
    client.send_response(context, SessionResponse::AuthenticationFailed(refusal));
}
