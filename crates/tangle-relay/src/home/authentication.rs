//! Deciding whether a device's key is live, and telling its gateway when that changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use tangle_core::{IdentityId, PrincipalError, PublicKey, decode_posts};
use tangle_store::{Store, StoreError, SubmissionId};
use tangle_sync::{ConnectionId, Reader, Readiness};

use super::admission::use_drain_windows;
use super::{Client, HOME_SOURCE, list_clients_on};
use crate::context::Context;
use crate::limits::{OVERLOAD_RETRY_DELAY, POLICY_RETRY_DELAY};
use crate::message::SessionResponse;
use crate::replication::Replication;

struct Watch {
    identity: IdentityId,
    key: PublicKey,
    /// The merge of the presented identity log, while it runs.
    submission: Option<SubmissionId>,
    /// The last answer, if one was sent.
    answer: Option<Option<Reader>>,
}

#[derive(Default)]
pub(super) struct Authenticator {
    watches: BTreeMap<Client, Watch>,
    clients: HashMap<IdentityId, Vec<Client>>,
    merges: HashMap<SubmissionId, Client>,
}

impl Authenticator {
    pub fn add_client(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        client: Client,
        (identity, key, identity_log): (IdentityId, PublicKey, Bytes),
    ) {
        self.remove_client(replication, client);
        let posts = if identity_log.is_empty() { Ok(Vec::new()) } else { decode_posts(identity_log) };
        let mut posts = match posts {
            Ok(posts) => posts,
            Err(error) => {
                let refusal =
                    context.create_refusal(format!("the identity log is malformed: {error}"), POLICY_RETRY_DELAY);
                return client.send_response(context, SessionResponse::AuthenticationFailed(refusal));
            }
        };
        let store = context.engine.get_store_mut();
        // A reconnect brings no new post, so it is answered without a round through the store.
        if let Ok(Some(graph)) = store.get_graph(&identity) {
            posts.retain(|post| !graph.contains(&post.id()));
        }
        posts.retain(|post| post.tangle() == identity);
        let mut submission = None;
        if !posts.is_empty() {
            let is_live = matches!(find_reader(store, identity, key), Ok(Some(Reader::Key(_))));
            // No quota applies: anybody may present a log, and a full quota must not block a recovery. After a refusal,
            // the key is judged by the log that this relay has.
            if is_live
                || use_drain_windows(store, (context.now, &context.options.limits), &identity, &posts, None).is_ok()
            {
                match store.submit(identity, posts, HOME_SOURCE) {
                    Ok(id) => submission = Some(id),
                    Err(error) => return fail_authentication(context, client, &error),
                }
            }
        }
        self.merges.extend(submission.map(|id| (id, client)));
        self.watches.insert(client, Watch { identity, key, submission, answer: None });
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

    pub fn remove_link(&mut self, replication: &mut Replication, link: ConnectionId) {
        for client in list_clients_on(&self.watches, link) {
            self.remove_client(replication, client);
        }
    }

    pub fn finish_merge(&mut self, context: &mut Context, replication: &Replication, submission: SubmissionId) {
        if let Some(client) = self.merges.remove(&submission)
            && let Some(watch) = self.watches.get_mut(&client)
        {
            watch.submission.take_if(|pending| *pending == submission);
            let identity = watch.identity;
            self.answer_clients(context, replication, &identity);
        }
    }

    /// Sends the answers for `identity` that are due or have changed.
    pub fn answer_clients(&mut self, context: &mut Context, replication: &Replication, identity: &IdentityId) {
        for client in self.clients.get(identity).cloned().unwrap_or_default() {
            self.answer_client(context, replication, client);
        }
    }

    fn answer_client(&mut self, context: &mut Context, replication: &Replication, client: Client) {
        let Some(watch) = self.watches.get_mut(&client).filter(|watch| watch.submission.is_none()) else { return };
        // Another home may hold a revocation of this key that this one is still fetching.
        if watch.answer.is_none() && replication.get_reported_readiness(&watch.identity) == Readiness::Syncing {
            return;
        }
        match find_reader(context.engine.get_store_mut(), watch.identity, watch.key) {
            Ok(reader) if watch.answer.as_ref() == Some(&reader) => {}
            Ok(reader) => {
                watch.answer = Some(reader.clone());
                client.send_response(context, SessionResponse::Authenticated(reader));
            }
            Err(error) => fail_authentication(context, client, &error),
        }
    }
}

fn find_reader(store: &mut Store, identity: IdentityId, key: PublicKey) -> Result<Option<Reader>, StoreError> {
    let Some(graph) = store.get_graph(&identity)?.filter(|graph| !graph.is_feed()) else { return Ok(None) };
    Ok(match graph.get_principal(&key) {
        Ok(principal) => Some(Reader::Key(Arc::new(principal))),
        Err(PrincipalError::Revoked) => Some(Reader::RevokedKey { identity, key }),
        Err(PrincipalError::Unknown) => None,
    })
}

fn fail_authentication(context: &mut Context, client: Client, error: &StoreError) {
    let refusal = context.create_refusal(error.to_string(), OVERLOAD_RETRY_DELAY);
    client.send_response(context, SessionResponse::AuthenticationFailed(refusal));
}
