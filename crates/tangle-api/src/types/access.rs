//! The effects of revocations that need the user's attention.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{DeviceKey, Role};

/// Access that differs from what the person decided. It stays in the status until its cause ends.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AccessWarning {
    pub code: AccessWarningCode,
    /// What is exposed, in English.
    pub detail: String,
    pub feed: Option<String>,
    pub feed_name: String,
    /// The number of keys or members concerned. `keys` or `members` lists up to 20 of them.
    pub count: u64,
    pub keys: Vec<DeviceKey>,
    pub members: Vec<Person>,
    /// The number of feeds in which a revoked key still works.
    pub feed_count: u64,
    /// The number of those feeds whose key notice waits for this device to catch up.
    pub pending_notice_count: u64,
}

/// The kind of an [`AccessWarning`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AccessWarningCode {
    /// A reachable home lacks the revocation of `keys`, or a notice of it.
    PendingKeyRevocation,
    /// A reachable home lacks the removal or demotion of `members`.
    PendingRemoval,
    /// `members` lost their roles as a side effect of a revocation.
    LapsedMembers,
    /// The roles of `members` were changed in the predecessor of a converted feed, and need an admin's decision.
    UnconvertedMembers,
    /// A revoked key of the person added `members`, and this device learned of it only after the revocation.
    SuspectMembers,
    /// The recovery phrase has not revoked every earlier `manage` key, or has not opened every feed.
    IncompleteRecovery,
    /// Posts by `members` were read under an epoch that stays unverified, so the device's own are readable only by itself.
    UnverifiedEpoch,
}

/// Someone who is known in a feed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Person {
    pub identity: String,
    pub name: String,
}

/// The response of `GET /v1/feeds/{feed}/lapsed-members`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LapsedMemberList {
    pub members: Vec<LapsedMember>,
}

/// Someone who lost a role through a revoked key or admin.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LapsedMember {
    pub identity: String,
    pub name: String,
    /// The role that was lost.
    pub role: Role,
    pub cause: LapseCause,
    pub granted_by: Person,
    /// The key that signed the grant, or the invite that the grant answers.
    pub granted_by_key: String,
    /// Whether that key has been revoked, so that a thief may have signed the grant.
    pub is_granted_by_revoked_key: bool,
    /// Whether a revoked key added the member, or its admin, unseen by the revocation, or the grant derives from the
    /// subject of a cascade. It is restored only by name.
    pub is_suspect: bool,
}

/// Why a role was lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LapseCause {
    /// Its granting key or admin was revoked by someone who had not seen the grant.
    IssuerRevoked,
    /// The key or admin that took it was revoked by someone who had not seen the removal.
    RevokerRevoked,
    /// The key or admin that took it was revoked only afterwards. It is restored only by name.
    RemovedEarlier,
    /// A cascade took it without having seen the grant, which does not derive from the cascade's subjects.
    RemovedByCascade,
}

/// The body of `POST /v1/feeds/{feed}/restorations`, which returns the restored members as
/// [`MemberList`](super::MemberList).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestorationRequest {
    /// The lapsed members to grant again. The default is all but those with `is_suspect` or `removed_earlier`.
    #[serde(default)]
    pub identities: Option<Vec<String>>,
    /// The highest role to grant; a higher one is lowered to it. Without it, no `admin` role is restored.
    #[serde(default)]
    pub max_role: Option<Role>,
}

/// The body of `POST /v1/feeds/{feed}/dismissals`, which returns 204.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DismissalRequest {
    /// The people whose present roles are right. The default is all whom the feed's warnings concern.
    #[serde(default)]
    pub identities: Option<Vec<String>>,
}
