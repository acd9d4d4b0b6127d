//! The settings of a [`RelayNode`](crate::RelayNode).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::{IdentityId, ProvisionalCertificate, PublicKey};

use crate::limits::RelayLimits;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelayOptions {
    pub limits: RelayLimits,
    /// If set, the network is closed to all other identities.
    pub allowed_identities: Option<BTreeSet<IdentityId>>,
    /// Addresses at which this relay dials other relays instead of those in the roster.
    pub peer_addresses: BTreeMap<PublicKey, String>,
    /// What the relay presents to devices while no roster lists it.
    pub provisional_certificate: Option<ProvisionalCertificate>,
    /// A peer connection is lost after this long without a frame or heartbeat. Heartbeats take a quarter of it.
    pub peer_timeout: Duration,
    /// The period at which the relay compares everything that it stores with the other homes.
    pub anti_entropy_interval: Duration,
    /// All tangles of another relay get substitutes once it has been absent for this long in a day.
    pub substitute_delay: Duration,
    /// Whether the devices' connections are on the shards. By default that depends on the load.
    pub uses_shards: Option<bool>,
    /// The origins of the push services that the relay may call. None by default, since that contacts third parties.
    pub push_origins: Vec<String>,
    /// The least time between two push notifications of one person.
    pub push_interval: Duration,
}

impl Default for RelayOptions {
    fn default() -> Self {
        Self {
            limits: RelayLimits::default(),
            allowed_identities: None,
            uses_shards: None,
            push_origins: Vec::new(),
            push_interval: Duration::from_secs(30),
            peer_addresses: BTreeMap::new(),
            provisional_certificate: None,
            peer_timeout: Duration::from_secs(2),
            anti_entropy_interval: Duration::from_secs(600),
            substitute_delay: Duration::from_secs(900),
        }
    }
}
