//! Resolves names on threads, and answers from the previous result meanwhile, so that a reconnect never waits for DNS.

use std::net::{SocketAddr, ToSocketAddrs};

use foldhash::HashMap;
use tangle_sync::ConnectionId;

use crate::handle::{LoopSender, Notification};
use crate::limits::{MAX_CACHED_NAMES, MAX_RESOLVER_THREADS};
use crate::pool::{Priority, ThreadPool};

#[derive(Default)]
struct Entry {
    /// The one that last accepted a connection is first.
    addresses: Vec<SocketAddr>,
    /// The connections that await the running lookup, or `None` if none runs.
    waiters: Option<Vec<ConnectionId>>,
}

pub(crate) struct Resolver {
    pool: ThreadPool,
    notifier: LoopSender<Notification>,
    entries: HashMap<String, Entry>,
}

impl Resolver {
    pub fn new(notifier: LoopSender<Notification>) -> Self {
        Self {
            pool: ThreadPool::new("tangle-resolver", MAX_RESOLVER_THREADS, 0),
            notifier,
            entries: HashMap::default(),
        }
    }

    /// Returns the known addresses of `name`, which is `HOST:PORT`. If there are none, `id` awaits the lookup.
    pub fn resolve_name(&mut self, name: &str, id: ConnectionId) -> Option<Vec<SocketAddr>> {
        if let Ok(address) = name.parse() {
            return Some(vec![address]);
        }
        if self.entries.len() >= MAX_CACHED_NAMES {
            self.entries.retain(|_, entry| entry.waiters.is_some());
        }
        let entry = self.entries.entry(name.to_owned()).or_default();
        let waiters = entry.waiters.get_or_insert_with(|| {
            let (name, notifier) = (name.to_owned(), self.notifier.clone());
            self.pool.spawn_task(Priority::Normal, move || {
                let result = name.to_socket_addrs().map(Iterator::collect);
                let result = result.map_err(|error| format!("cannot resolve {name:?} as HOST:PORT: {error}"));
                // The send fails only after the event loop has stopped.
                let _ = notifier.send(Notification::Resolved(name, result));
            });
            Vec::new()
        });
        waiters.extend(entry.addresses.is_empty().then_some(id));
        Some(entry.addresses.clone()).filter(|addresses| !addresses.is_empty())
    }

    /// Records the result of a lookup, and returns the connections that await it. A failure keeps the old addresses.
    pub fn finish_lookup(&mut self, name: &str, addresses: Option<&[SocketAddr]>) -> Vec<ConnectionId> {
        let Some(entry) = self.entries.get_mut(name) else { return Vec::new() };
        let (waiters, preferred) = (entry.waiters.take().unwrap_or_default(), entry.addresses.first().copied());
        if let Some(addresses) = addresses {
            entry.addresses = addresses.to_vec();
            preferred.into_iter().for_each(|address| self.prefer_address(name, address));
        }
        waiters
    }

    pub fn prefer_address(&mut self, name: &str, address: SocketAddr) {
        if let Some(entry) = self.entries.get_mut(name) {
            entry.addresses.sort_by_key(|other| *other != address);
        }
    }
}
