//! The optional parts of the protocol.

use serde::{Deserialize, Serialize};

/// A set of protocol features. A peer uses one only if every party announced it, and ignores bits that it does not know.
///
/// It is sent as a varint, so a bit above 6 in an `Open` costs a reconnect one more byte for each feed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Features(u64);

impl Features {
    pub const NONE: Self = Self(0);
    /// A chunk may name posts that both ends have by short references.
    pub const REFERENCES: Self = Self(1);
    /// A home may send a long backlog without its older bodies, which the device then fetches.
    pub const HEADERS_FIRST: Self = Self(1 << 1);
    /// A device that restores a post uploads each of its parts. Only the homes of release 90e0eba8 read it.
    pub const RESTORED_PARTS: Self = Self(1 << 2);
    /// The opener names its final heads when a home asks for them, so no upload without them starts its grace period.
    pub const FINAL_HEADS: Self = Self(1 << 3);
    /// The opener acknowledges every commit, as an acceptor does, and both ends answer `SyncedRequest`. Only an `Open`
    /// between devices offers it.
    pub const COMMIT_ACKS: Self = Self(1 << 4);
    /// The opener sends only the causal past of a revocation, to which a relay applies separate quotas. It is set in
    /// that channel's `Open` alone, and needs no answer.
    pub const REVOCATION_UPLOAD: Self = Self(1 << 6);
    /// A relay confirms the mailbox messages that another one offers. It is set in `PeerHello` alone.
    pub const MAILBOX_CONFIRMATIONS: Self = Self(1 << 8);
    /// A relay answers offers of the retained copies of deleted posts. It is set in `PeerHello` alone.
    pub const RETAINED_COPIES: Self = Self(1 << 10);
    /// A relay compares its roster with another one of the same version. It is set in `PeerHello` alone.
    pub const ROSTER_SIGNATURES: Self = Self(1 << 13);
    /// A relay answers in which feeds an identity has posted. It is set in `Welcome` and `PeerHello` alone.
    pub const AUTHOR_FEEDS: Self = Self(1 << 26);
    /// A relay takes part in the fleet log. It is set in `PeerHello` alone. Bits 12 and 17 are those of what it replaced.
    pub const FLEET_LOG: Self = Self(1 << 28);
    /// A device answers `ProbeRelays`. It is set in `Hello` alone.
    pub const RELAY_PROBES: Self = Self(1 << 29);
    /// The sender reads rosters of format 2. It is set in `Hello` and `PeerHello` alone.
    pub const ROSTER_FORMAT_2: Self = Self(1 << 31);
    /// A relay dials another one that asks whether it can be dialled. It is set in `PeerHello` alone.
    pub const DIAL_CHECKS: Self = Self(1 << 34);
    /// A relay exchanges the operator's decisions and the identities' sponsors. It is set in `PeerHello` alone.
    pub const NETWORK_POLICY: Self = Self(1 << 35);
    /// The peer reads post format 2. Only an end that compares an empty log sets it, in its `Open` or in `Features`, since any
    /// other has the feed's root. A gateway need not have it.
    pub const POST_FORMAT_2: Self = Self(1 << 39);
    /// A relay paces the replica channels that the other end calls background. It is set in `PeerHello` alone.
    pub const BACKGROUND_CHANNELS: Self = Self(1 << 44);
    /// A relay grants leases for the answers to requests for epochs. It is set in `Welcome` and `PeerHello` alone.
    pub const ANSWER_LEASES: Self = Self(1 << 45);
    /// A relay takes `WatchReceipts`, and answers or refuses each. It is set in `PeerHello` alone.
    pub const RECEIPT_WATCHES: Self = Self(1 << 47);
    /// A relay answers or refuses each request for a vote. It is set in `PeerHello` alone.
    pub const RELIABLE_VOTES: Self = Self(1 << 49);
    /// A relay votes with a tangle's complete view. It is set in `PeerHello` alone.
    pub const COMPLETE_VIEWS: Self = Self(1 << 52);
    /// A relay takes `Impairment`. It is set in `PeerHello` alone.
    pub const IMPAIRMENTS: Self = Self(1 << 55);
    /// The opener, a device, takes a long backlog of post format 2 with the newest page first. A gateway need not have it.
    pub const PAGES: Self = Self(1 << 58);
    /// That page has more messages.
    pub const LARGE_PAGE: Self = Self(1 << 59);
    /// A gateway answers `Stalled`. It is set in `Welcome` alone.
    pub const STALL_ADVICE: Self = Self(1 << 40);
    /// The features of an `Open` that concern no gateway.
    pub const END_TO_END: Self = Self::POST_FORMAT_2.union(Self::PAGES).union(Self::LARGE_PAGE);
    /// A relay is told when another home has sent a person's push notifications. It is set in `PeerHello` alone.
    pub const PUSH_NOTICES: Self = Self(1 << 61);
    /// The features of this release.
    pub const SUPPORTED: Self =
        Self::REFERENCES.union(Self::HEADERS_FIRST).union(Self::RESTORED_PARTS).union(Self::FINAL_HEADS);
    /// The features of a peer connection between relays of this release.
    pub const SUPPORTED_BY_RELAYS: Self = Self::SUPPORTED
        .union(Self::ANSWER_LEASES)
        .union(Self::AUTHOR_FEEDS)
        .union(Self::BACKGROUND_CHANNELS)
        .union(Self::COMPLETE_VIEWS)
        .union(Self::DIAL_CHECKS)
        .union(Self::IMPAIRMENTS)
        .union(Self::NETWORK_POLICY)
        .union(Self::PUSH_NOTICES)
        .union(Self::MAILBOX_CONFIRMATIONS)
        .union(Self::RECEIPT_WATCHES)
        .union(Self::RELIABLE_VOTES)
        .union(Self::RETAINED_COPIES)
        .union(Self::FLEET_LOG)
        .union(Self::ROSTER_FORMAT_2)
        .union(Self::ROSTER_SIGNATURES);

    pub const fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    #[must_use]
    pub const fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    #[must_use]
    pub const fn intersection(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    #[must_use]
    pub const fn difference(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}
