//! Checking a peer's key, and deciding whether to sync its identity log.
//!
//! A stored log makes a revocation that was seen once apply for good. Identities cost nothing, so a new log is stored
//! only for a member of a common feed, or in a sync that this device started. Any other key reads only what is public.

use tangle_core::{IdentityId, KeyProof, PublicKey, ReadAccess, TangleId};
use tangle_store::{Store, StoreError};
use tangle_sync::{ConnectionId, Hello, Reader, Refusal, RefusalCode, decode_key_proof};

use super::{Mode, Peers, Scope, create_refusal};
use crate::error::log_failure;

/// The result of a peer's `Hello`.
pub(super) struct Authentication {
    pub identity: IdentityId,
    pub reader: Reader,
    key_proof: Option<KeyProof>,
    /// Whether this device stores the peer's identity log, and so takes a channel for it.
    pub is_log_synced: bool,
}

impl Peers {
    pub(super) fn authenticate(
        &mut self,
        scope: &mut Scope,
        connection: ConnectionId,
        hello: &Hello,
    ) -> Result<(), Refusal> {
        let Some(peer) = self.connections.get_mut(&connection) else { return Ok(()) };
        let identity =
            hello.identity.ok_or_else(|| create_refusal(RefusalCode::InvalidIdentity, "`Hello` names no identity"))?;
        let key_proof = decode_key_proof(&hello.key_proof, &identity, &peer.key)
            .map_err(|error| create_refusal(RefusalCode::InvalidIdentity, error))?;
        let store = scope.context.get_store_mut();
        let reader = find_reader(store, identity, peer.key, key_proof.as_ref())?;
        let is_log_synced =
            matches!(peer.mode, Mode::DirectOpener(_)) || !store.get_committed_log(&identity).is_empty();
        if matches!(peer.mode, Mode::Live(_)) {
            self.overlay.neighbors.handle_connection(scope.now.monotonic, peer.key, reader.clone());
        }
        peer.authentication = Some(Authentication { identity, reader, key_proof, is_log_synced: false });
        peer.handshake_deadline = None;
        if let Mode::Live(live) = &mut peer.mode {
            live.refresh_time = Some(scope.now.monotonic);
        }
        if is_log_synced {
            self.start_syncing_log(scope, connection);
        }
        scope.context.record_change();
        Ok(())
    }

    /// Starts to sync the peer's identity log if the peer has a role in `tangle`. Returns false if the read is parked.
    pub(super) fn check_membership(&mut self, scope: &mut Scope, connection: ConnectionId, tangle: &TangleId) -> bool {
        let authentication = self.connections.get(&connection).and_then(|peer| peer.authentication.as_ref());
        let Some(Authentication { identity, is_log_synced: false, .. }) = authentication else { return true };
        let role = scope.context.get_store_mut().read_graph(tangle, |graph| graph.get_role(identity));
        let is_parked = matches!(role, Err(StoreError::Loading { .. }));
        if check_read("read a peer's role", role).flatten().is_some() {
            self.start_syncing_log(scope, connection);
        }
        !is_parked
    }

    fn start_syncing_log(&mut self, scope: &mut Scope, connection: ConnectionId) {
        let Some(peer) = self.connections.get_mut(&connection) else { return };
        let Some(authentication) = &mut peer.authentication else { return };
        authentication.is_log_synced = true;
        peer.blinded_names = None;
        if let Mode::Live(live) = &mut peer.mode {
            live.invalidate_tags(scope.now);
        }
    }

    /// Lists the tangles that this device syncs on `connection`.
    pub(super) fn list_tangles(&self, scope: &Scope, connection: ConnectionId) -> Vec<TangleId> {
        let authentication = self.connections.get(&connection).and_then(|peer| peer.authentication.as_ref());
        let other_person =
            authentication.filter(|peer| peer.is_log_synced && peer.identity != scope.context.identity.id);
        scope.feed_list.list_tangles(scope.context).into_iter().chain(other_person.map(|peer| peer.identity)).collect()
    }

    /// Applies a commit to `tangle`, a feed or a peer's identity log, to the peers' rights and reports. `is_local` says
    /// that this device signed the posts.
    pub fn handle_commit(&mut self, scope: &mut Scope, tangle: &TangleId, is_local: bool) {
        self.handle_overlay_commit(scope, tangle);
        if self.connections.is_empty() {
            return;
        }
        for channel in scope.context.engine.list_channels(tangle) {
            // The commit may have granted the peer a role.
            self.require_key_check(scope, channel.connection, [tangle]);
        }
        let mut refusals = Vec::new();
        for (&connection, peer) in &mut self.connections {
            let Some(state) = peer.authentication.as_mut().filter(|state| state.identity == *tangle) else { continue };
            let find = |store: &mut Store| find_reader(store, *tangle, peer.key, state.key_proof.as_ref());
            let Some(result) = Store::try_step(scope.context.get_store_mut(), find) else {
                self.parking.tangles.insert(*tangle);
                continue;
            };
            match result {
                Ok(reader) if reader == state.reader => {}
                Ok(reader) => {
                    self.overlay.neighbors.set_reader(peer.key, &reader);
                    self.overlay.schedule_update(scope.now.monotonic);
                    state.reader = reader;
                    peer.update_channel_readers(scope, connection);
                }
                Err(refusal) => refusals.push((connection, refusal)),
            }
        }
        refusals.into_iter().for_each(|(connection, refusal)| self.refuse(scope, connection, refusal));
        for peer in self.connections.values_mut() {
            let (Mode::Live(live), Some(Authentication { identity, reader, .. })) =
                (&mut peer.mode, &peer.authentication)
            else {
                continue;
            };
            live.standby.handle_commit(scope.now, tangle);
            if live.check_reader(scope.context.get_store_mut(), reader, (identity != tangle).then_some(tangle)) {
                self.overlay.schedule_update(scope.now.monotonic);
            }
        }
        self.report_commit(scope, tangle, is_local);
    }
}

/// Tells whether `reader` may read all of `tangle`. An empty graph lets everyone read, and so proves nothing.
pub(super) fn is_reader(store: &mut Store, reader: &Reader, tangle: &TangleId) -> bool {
    check_access(store, reader, tangle) == Some(true)
}

/// Like `is_reader`, but returns `None` if the read is parked.
pub(super) fn check_access(store: &mut Store, reader: &Reader, tangle: &TangleId) -> Option<bool> {
    let Reader::Key(principal) = reader else { return Some(false) };
    match store.read_graph(tangle, |graph| !graph.is_empty() && graph.get_read_access(principal) == ReadAccess::Full) {
        Err(StoreError::Loading { .. }) => None,
        result => Some(check_read("read a peer's access", result) == Some(true)),
    }
}

/// Returns `None` if the read has failed, or is parked until `Peers::handle_load`.
pub(super) fn check_read<T>(action: &str, result: Result<T, StoreError>) -> Option<T> {
    if matches!(result, Err(StoreError::Loading { .. })) {
        None
    } else {
        log_failure(action, result.map_err(Into::into))
    }
}

/// Returns false while what the authentication of `hello` needs is being loaded.
pub(super) fn load_identity(scope: &mut Scope, key: PublicKey, hello: &Hello) -> bool {
    let store = scope.context.get_store_mut();
    let Some(identity) = hello.identity.filter(|identity| store.contains_tangle(identity)) else { return true };
    // A short log has no pages.
    let prefetch = |log: &tangle_core::Graph| {
        (log.get_stored_count() > 0).then(|| {
            let key_proof = decode_key_proof(&hello.key_proof, &identity, &key).ok().flatten();
            Reader::authenticate(identity, key, log, key_proof.as_ref())
        })
    };
    !matches!(store.read_uncommitted_graph(&identity, prefetch), Err(StoreError::Loading { .. }))
}

fn find_reader(
    store: &mut Store,
    identity: IdentityId,
    key: PublicKey,
    key_proof: Option<&KeyProof>,
) -> Result<Reader, Refusal> {
    // A revocation applies before it is on disk.
    store
        .read_uncommitted_graph(&identity, |log| Reader::authenticate(identity, key, log, key_proof))
        .map_err(|error| create_refusal(RefusalCode::StoreUnavailable, error))?
        .ok_or_else(|| {
            create_refusal(RefusalCode::UnknownKey, format!("key {key} is not a key of identity {identity}"))
        })
}
