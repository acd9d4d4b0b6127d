//! The state of the device, its connections and its archives.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The query of `GET /v1/status`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct StatusQuery {
    /// `current` delays the response until `is_current` is true, unless the device is offline or has no network.
    #[param(inline)]
    pub wait: Option<StatusCondition>,
    /// The timeout of `wait`, in seconds; the default is 60. After it the response is the present status.
    pub timeout_s: Option<u32>,
}

/// The condition that `GET /v1/status` waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StatusCondition {
    Current,
}

/// The response of `GET /v1/status`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub identity: String,
    /// The key that signs this caller's posts.
    pub key: String,
    pub level: Option<super::KeyLevel>,
    pub name: String,
    /// A ticket with the identity log, for `POST /v1/feeds/{feed}/grants`.
    pub contact: String,
    /// A ticket for another device's `POST /v1/sync`.
    pub peer_ticket: Option<String>,
    /// The network ticket, if the device has one. An app does not get it.
    pub network: Option<String>,
    #[serde(default)]
    pub has_network: bool,
    pub is_revoked: bool,
    /// Whether relay connections are switched on.
    pub is_online: bool,
    /// Whether a relay has answered on the present connection.
    pub is_connected: bool,
    /// Whether the device is connected to a relay, or is connecting and has not yet found them unreachable.
    pub is_relay_expected: bool,
    pub relay_address: Option<String>,
    /// Whether the connected relay is in no roster yet. It forwards posts, and makes none saved or current.
    #[serde(default)]
    pub is_relay_provisional: bool,
    /// Why the relays decline to serve this device, or why its relay withholds new members-only posts, if so.
    pub relay_refusal: Option<String>,
    pub is_background: bool,
    /// The number of connected devices on the local network.
    pub local_peer_count: u64,
    pub personal_feed: Option<String>,
    pub is_current: bool,
    /// The number of own posts with fewer than two receipts.
    pub unsaved_count: u64,
    /// Whether posts, files, revocations or a new name are on their way to the relays, other people's posts included.
    #[serde(default)]
    pub is_uploading: bool,
    /// Whether an exchange of posts with a device on the local network is unfinished.
    #[serde(default)]
    pub is_syncing_with_peers: bool,
    /// The sequence number of the latest such exchange that lost its connection and has not resumed, or 0.
    #[serde(default)]
    pub peer_interruption_number: u64,
    /// Set for a minute after a connection to another device has failed for its protocol version.
    #[serde(default)]
    pub peer_version_error: Option<String>,
    /// The number of unsaved posts of which another device has reported a copy.
    #[serde(default)]
    pub peer_copy_count: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// The number of followed feeds.
    pub feed_count: u64,
    /// The number of followed feeds that are current.
    pub current_feed_count: u64,
    /// The posts committed from peers since the start. Its growth is the progress of a long transfer.
    pub received_post_count: u64,
    /// Grows when a catch-up or the saving of the oldest unsaved posts advances. Live posts and retries do not count.
    #[serde(default)]
    pub progress_count: u64,
    #[serde(default)]
    pub transfers: Transfers,
    /// Present while own posts do not get saved.
    pub delivery_problem: Option<DeliveryProblem>,
    /// Revocations that are not in effect yet, and their side effects.
    #[serde(default)]
    pub access_warnings: Vec<super::AccessWarning>,
}

/// The progress of the device's transfers, by which a program can tell a slow one from a stalled one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Transfers {
    /// The catch-up with the relays.
    pub download: Transfer,
    /// The saving of own posts, and the upload of other people's.
    pub upload: Transfer,
    /// The exchange with the devices on the local network.
    pub local: Transfer,
    /// Once this has grown by 2, the relays have saved the own posts that the device had, and have taken the others.
    #[serde(default)]
    pub completed_upload_count: u64,
}

/// A transfer runs in rounds, each toward a target that is fixed at its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Transfer {
    /// The number of the round that is under way, or of the next one.
    pub round: u64,
    /// Grows when the receiver acknowledges a part of a round's target.
    pub step_count: u64,
    /// Whether the receiver has acknowledged all that there is.
    pub is_idle: bool,
    /// Whether a wait that began before this round includes it.
    pub extends_target: bool,
}

/// Why own posts do not get saved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DeliveryProblem {
    /// A stable identifier, such as `no_network`, `offline` or `relays_unreachable`.
    pub code: String,
    /// The start of the condition, in Unix milliseconds.
    pub since: u64,
    /// The cause and the next step.
    pub detail: String,
}

/// The body of `PUT /v1/network`, which returns [`Status`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NetworkRequest {
    pub is_online: bool,
    /// Lets the radio sleep: live posts arrive in batches within 5 s, and a dead relay is noticed within 120 s. It is
    /// false after a start, and stays as it is if absent.
    #[serde(default)]
    pub is_background: Option<bool>,
    /// A network ticket, for a device that was initialized without one.
    #[serde(default)]
    pub ticket: Option<String>,
}

/// The body of `POST /v1/sync`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SyncRequest {
    /// The other device's `peer_ticket`.
    pub peer: String,
    /// The 24 words, for a sync that has failed with the cause `recovery_phrase_required`. They are not stored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovery_phrase: Option<String>,
}

/// The response of `POST /v1/sync`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SyncResponse {
    pub posts_sent: u64,
    pub posts_received: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub round_trips: u64,
}

/// The response of `GET /v1/doctor`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DoctorReport {
    pub checks: Vec<DoctorCheck>,
}

/// The result of one diagnostic check.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DoctorCheck {
    /// `keys`, `disk`, `clock`, `relays` or `outbox`.
    pub name: String,
    pub severity: Severity,
    pub detail: String,
    pub fix: Option<String>,
    /// A stable identifier of some failures, such as `no_network`.
    pub cause: Option<String>,
}

/// The outcome of a diagnostic check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    Ok,
    Error,
}

/// The trailer of `GET /v1/export`. Its value is a [`tangle_device::ExportReport`] as JSON.
pub const EXPORT_REPORT_TRAILER: &str = "tangle-export-report";

/// The query of `GET /v1/export`, which streams an archive as `application/octet-stream`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ExportQuery {
    /// The feed to export. The default is every followed feed.
    pub feed: Option<String>,
}

/// The response of `POST /v1/import`, whose body is an archive as `application/octet-stream`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ImportResponse {
    pub feeds: Vec<String>,
    pub accepted_count: u64,
    pub duplicate_count: u64,
    pub held_count: u64,
    pub rejected_count: u64,
}

/// The response of `POST /v1/web-logins`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WebLogin {
    /// The path and fragment to append to the API's URL. It holds a single-use code, not the token.
    pub path: String,
    pub expires_in_s: u64,
}

/// The body of `POST /v1/web-logins/redemptions`, the only call that needs no token.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WebLoginRedemption {
    pub code: String,
}

/// The response of `POST /v1/web-logins/redemptions`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TokenResponse {
    pub token: String,
}

/// The body of `POST /v1/repairs`. Each list has post IDs from an earlier response, or `"all"`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RepairRequest {
    /// The drafts to publish. `"all"` leaves out the edits, which would replace the present texts of their messages.
    #[serde(deserialize_with = "crate::extract::deserialize_list")]
    pub resend: Vec<String>,
    /// The drafts to erase, and the lost actions to forget. `"all"` leaves out the drafts that `resend` selects.
    #[serde(deserialize_with = "crate::extract::deserialize_list")]
    pub discard: Vec<String>,
}

/// The response of `POST /v1/repairs`. The repair is complete if it has no drafts and no lost actions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RepairResponse {
    pub drafts: Vec<Draft>,
    pub lost_actions: Vec<LostAction>,
    pub resent_drafts: Vec<ResentDraft>,
    /// The stored feeds that the feed list had lost.
    pub followed_feeds: Vec<String>,
}

/// The text of an unsaved post that cannot enter its feed, because damage took an ancestor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Draft {
    pub id: String,
    pub feed: String,
    pub text: String,
    pub reply_to: Option<String>,
    /// The message whose text this one was to replace.
    pub edited_post: Option<String>,
    pub file_names: Vec<String>,
    /// Why this request could not publish it.
    pub error: Option<String>,
}

/// Any other such post, for example a `grant` or a `delete`. It has no effect unless the user repeats it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LostAction {
    pub id: String,
    pub feed: String,
    pub kind: String,
    /// The IDs of the message, the people or the keys that it concerns.
    pub targets: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ResentDraft {
    pub id: String,
    /// The message that has the draft's text.
    pub post: String,
}
