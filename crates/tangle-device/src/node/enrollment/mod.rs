//! Becoming a device of an existing identity, by pairing or by recovery.
//!
//! Every driver takes the same steps for both:
//!
//! 1. Store the new device key.
//! 2. Run an [`EnrollmentNode`], authenticated with its connection key, until it has a result.
//! 3. Run [`Enrollment::into_device`]'s node, authenticated with the device key, until
//!    [`DeviceNode::is_first_sync_complete`].

mod first_sync;
mod recovery;

use std::time::Duration;

use tangle_core::{NetworkTicket, SecretKey};
use tangle_store::Store;
use tangle_sync::{Event, Io, Node, Time};

pub(super) use self::first_sync::FirstSync;
use self::first_sync::Goal;
pub use self::recovery::RecoveryRequest;
use self::recovery::{LogFetch, RecoveryPlan};
use super::invite::{AppRequest, ApprovalWait, PairingRequest};
use super::{DeviceNode, NodeOptions, PairingGrant};
use crate::Result;

/// Gets from the inviter or the relays what a new device needs before it has an identity.
pub struct EnrollmentNode {
    method: Method,
    /// `None` once the result has been taken.
    store: Option<Store>,
    secret_key: SecretKey,
}

enum Method {
    Pairing(Box<PairingRequest>),
    App(Box<ApprovalWait>),
    Recovery(Box<LogFetch>),
}

/// The successful result of an [`EnrollmentNode`].
pub struct Enrollment {
    authorization: Authorization,
    store: Store,
    secret_key: SecretKey,
}

enum Authorization {
    Pairing(PairingGrant),
    Recovery(RecoveryPlan),
}

impl EnrollmentNode {
    /// Asks the issuer of the device invite `ticket` to add `secret_key`. `store` must be empty.
    pub fn start_pairing(
        now: Time,
        store: Store,
        secret_key: SecretKey,
        ticket: &str,
        rng_seed: [u8; 32],
    ) -> Result<Self> {
        DeviceNode::check_uninitialized(&store)?;
        let method = Method::Pairing(PairingRequest::new(now, ticket, &secret_key, rng_seed)?.into());
        Ok(Self { method, store: Some(store), secret_key })
    }

    /// Waits in the network until a person approves the request, which must be that of `secret_key`, or until the
    /// monotonic time `deadline`. `store` must be empty.
    pub fn start_app_request(
        deadline: Duration,
        store: Store,
        secret_key: SecretKey,
        request: (AppRequest, NetworkTicket),
        rng_seed: [u8; 32],
    ) -> Result<Self> {
        DeviceNode::check_uninitialized(&store)?;
        let method = Method::App(ApprovalWait::new(deadline, request, secret_key.clone(), rng_seed).into());
        Ok(Self { method, store: Some(store), secret_key })
    }

    /// Fetches the identity log, so that the recovery key can revoke the earlier keys and add `secret_key`.
    ///
    /// `store` is empty, or belongs to a device of the identity that is revoked or whose recovery is incomplete. The new
    /// device then replaces that one, and keeps its posts.
    pub fn start_recovery(
        now: Time,
        store: Store,
        secret_key: SecretKey,
        mut request: RecoveryRequest,
        rng_seed: [u8; 32],
    ) -> Result<Self> {
        let store = request.adopt_store(store, rng_seed)?;
        let method = Method::Recovery(LogFetch::start(now, request, rng_seed)?.into());
        Ok(Self { method, store: Some(store), secret_key })
    }

    /// Returns the key with which the driver must authenticate this node's connections.
    pub fn get_connection_key(&self) -> &SecretKey {
        match &self.method {
            Method::Pairing(_) | Method::App(_) => &self.secret_key,
            Method::Recovery(fetch) => &fetch.node.context.secret_key,
        }
    }

    pub fn has_ended(&self) -> bool {
        match &self.method {
            Method::Pairing(request) => request.get_result().is_some(),
            Method::App(wait) => wait.get_result().is_some(),
            Method::Recovery(fetch) => fetch.has_ended(),
        }
    }

    /// Returns the result once, when the node has ended.
    pub fn take_result(&mut self) -> Option<Result<Enrollment>> {
        let authorization = match &self.method {
            Method::Pairing(request) => request.get_result()?.clone().map(Authorization::Pairing),
            Method::App(wait) => wait.get_result()?.clone().map(Authorization::Pairing),
            Method::Recovery(fetch) => fetch.has_ended().then(|| fetch.create_plan())?.map(Authorization::Recovery),
        };
        let (store, secret_key) = (self.store.take()?, self.secret_key.clone());
        Some(authorization.map(|authorization| Enrollment { authorization, store, secret_key }))
    }

    fn get_inner_node(&mut self) -> &mut dyn Node {
        match &mut self.method {
            Method::Pairing(request) => request.as_mut(),
            Method::App(wait) => wait.as_mut(),
            Method::Recovery(fetch) => fetch.as_mut(),
        }
    }
}

impl Node for EnrollmentNode {
    fn handle_event(&mut self, now: Time, event: Event, io: &mut dyn Io) {
        self.get_inner_node().handle_event(now, event, io);
    }

    fn flush(&mut self, now: Time, io: &mut dyn Io) {
        self.get_inner_node().flush(now, io);
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        match &self.method {
            Method::Pairing(request) => request.get_next_timeout(),
            Method::App(wait) => wait.get_next_timeout(),
            Method::Recovery(fetch) => fetch.get_next_timeout(),
        }
    }
}

impl Enrollment {
    /// Commits the device to the store, on the calling thread. The device is online for its first sync, and
    /// `options.is_online` applies afterwards.
    pub fn into_device(self, now: Time, options: NodeOptions) -> Result<DeviceNode> {
        let Self { authorization, store, secret_key } = self;
        let (stays_online, options) = (options.is_online, NodeOptions { is_online: true, ..options });
        let (mut node, goal) = match authorization {
            Authorization::Pairing(mut grant) => {
                let peer_ticket = grant.peer_ticket.take();
                let mut node = DeviceNode::create_paired(now, store, secret_key, grant, options)?;
                let sync = peer_ticket.and_then(|ticket| node.start_sync(&ticket).ok());
                sync.iter().for_each(|&sync| node.peers.take_history_from_sync(now.monotonic, sync));
                (node, sync.map_or(Goal::Current, Goal::DirectSync))
            }
            Authorization::Recovery(plan) => {
                (plan.create_device(now, store, secret_key, options)?, Goal::RecoveryDelivered)
            }
        };
        node.first_sync = Some(FirstSync::new(now, goal, stays_online));
        Ok(node)
    }
}
