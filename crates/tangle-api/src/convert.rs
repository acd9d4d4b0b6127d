//! Conversions between the device's types and the API's, which stay stable when the former change.

use tangle_device::view::{self, CopyHolder as ViewCopyHolder, TextState};

use crate::types::*;

pub(crate) fn format_ids(ids: &[impl ToString]) -> Vec<String> {
    ids.iter().map(ToString::to_string).collect()
}

pub(crate) fn convert_all<T: Into<U>, U>(items: impl IntoIterator<Item = T>) -> Vec<U> {
    items.into_iter().map(Into::into).collect()
}

/// Implements `From` between two enums with the same variants.
macro_rules! convert_enum {
    ($source:ty => $target:ty: $($variant:ident),*) => {
        impl From<$source> for $target {
            fn from(value: $source) -> Self {
                match value {
                    $(<$source>::$variant => Self::$variant,)*
                }
            }
        }
    };
}
convert_enum!(tangle_core::Role => Role: Reader, Writer, Admin, Owner);
convert_enum!(Role => tangle_core::Role: Reader, Writer, Admin, Owner);
convert_enum!(tangle_core::KeyLevel => KeyLevel: App, Standard, Manage, Recovery);
convert_enum!(tangle_core::LapseCause => LapseCause: IssuerRevoked, RevokerRevoked, RemovedEarlier, RemovedByCascade);
convert_enum!(KeyLevel => tangle_core::KeyLevel: App, Standard, Manage, Recovery);
convert_enum!(tangle_device::body::ChangeKind => ChangeKind: Edit, Restore, Delete, Show, Hide, Remove);
convert_enum!(ViewCopyHolder => CopyHolder: Relays, AuthorDevices, OfflineDevices, EarlierExports);
convert_enum!(view::NotificationKind => NotificationKind: Reply, Mention, Message);
convert_enum!(TextState => PostState: Original, Edited, Deleted, Hidden, Removed, Unsupported, Missing, AwaitingKey);

impl From<tangle_core::PostId> for IdResponse {
    fn from(id: tangle_core::PostId) -> Self {
        Self { id: id.to_string() }
    }
}

impl From<tangle_core::Verdict> for Verdict {
    fn from(verdict: tangle_core::Verdict) -> Self {
        match verdict {
            tangle_core::Verdict::Valid => Self::Valid,
            tangle_core::Verdict::Held => Self::Held,
            tangle_core::Verdict::Rejected(_) => Self::Rejected,
        }
    }
}

impl From<view::RenderedPost> for Post {
    fn from(post: view::RenderedPost) -> Self {
        let (data_type, data) = post.data.map(tangle_device::TypedData::into_parts).unzip();
        Self {
            app_name: post.app_name,
            data_type,
            data,
            id: post.id.to_string(),
            feed: post.feed.to_string(),
            identity: post.identity.to_string(),
            key: post.key.to_string(),
            timestamp: post.timestamp,
            text: post.text,
            concurrent_with_revocation: post.is_concurrent_with_revocation,
            author_name: post.author_name,
            state: post.state.into(),
            pending_edit: post.pending_edit.map(Into::into),
            is_original_missing: post.is_original_missing.then_some(true),
            attachments: convert_all(post.attachments),
            reactions: convert_all(post.reactions),
            reply_to: post.reply_to.map(|id| id.to_string()),
            receipt_count: post.own_state.map(|state| state.receipt_count),
            has_peer_copy: post.own_state.filter(|state| !state.is_saved).map(|state| state.has_peer_copy),
            is_saved: post.own_state.map(|state| state.is_saved),
        }
    }
}

impl From<view::Reaction> for Reaction {
    fn from(view::Reaction { emoji, count, is_own }: view::Reaction) -> Self {
        Self { emoji, count, is_own }
    }
}

impl From<tangle_core::Attachment> for Attachment {
    fn from(tangle_core::Attachment { name, media_type, byte_count }: tangle_core::Attachment) -> Self {
        Self { name, media_type, byte_count }
    }
}

impl From<view::PostDetail> for PostDetail {
    fn from(detail: view::PostDetail) -> Self {
        let verdict = detail.verdict.into();
        let Some((post, summary)) = detail.stored else {
            let post = Post { id: detail.id.to_string(), feed: detail.tangle.to_string(), ..Post::default() };
            return Self { post, kind: String::new(), parents: Vec::new(), links: Vec::new(), verdict };
        };
        let (parents, links) = (format_ids(&summary.parents), format_ids(&summary.links));
        Self { post: post.into(), kind: summary.kind.to_owned(), parents, links, verdict }
    }
}

impl From<view::PostSummary> for PostSummary {
    fn from(summary: view::PostSummary) -> Self {
        Self {
            id: summary.id.to_string(),
            kind: summary.kind.to_owned(),
            identity: summary.identity.to_string(),
            author_name: summary.author_name,
            key: summary.key.to_string(),
            timestamp: summary.timestamp,
            parents: format_ids(&summary.parents),
            subjects: summary.subjects,
            level: summary.level,
            description: summary.description,
        }
    }
}

impl From<tangle_device::TransferProgress> for Transfer {
    fn from(progress: tangle_device::TransferProgress) -> Self {
        let tangle_device::TransferProgress { round, step_count, is_idle, extends_target } = progress;
        Self { round, step_count, is_idle, extends_target }
    }
}

impl From<tangle_device::Status> for Status {
    fn from(status: tangle_device::Status) -> Self {
        Self {
            identity: status.identity.to_string(),
            key: status.key.to_string(),
            level: status.level.map(Into::into),
            name: status.name.unwrap_or_default(),
            contact: status.contact,
            peer_ticket: status.peer_ticket,
            has_network: status.network.is_some(),
            network: status.network,
            is_revoked: status.is_revoked,
            is_online: status.is_online,
            is_connected: status.is_connected,
            is_relay_expected: status.is_relay_expected,
            relay_address: status.relay_address,
            is_relay_provisional: status.is_relay_provisional,
            relay_refusal: status.relay_refusal,
            is_background: status.is_background,
            peer_copy_count: status.peer_copy_count,
            local_peer_count: status.local_peer_count as u64,
            personal_feed: status.personal_feed.map(|id| id.to_string()),
            is_current: status.is_current,
            unsaved_count: status.unsaved_count,
            is_uploading: false,
            is_syncing_with_peers: false,
            peer_interruption_number: 0,
            peer_version_error: None,
            bytes_sent: status.bytes_sent,
            bytes_received: status.bytes_received,
            feed_count: status.feed_count as u64,
            current_feed_count: status.current_feed_count as u64,
            received_post_count: status.received_post_count,
            progress_count: status.progress_count,
            transfers: Transfers::default(),
            access_warnings: Vec::new(),
            delivery_problem: status.delivery_problem.map(|problem| DeliveryProblem {
                code: serde_json::json!(problem.cause).as_str().unwrap_or_default().to_owned(),
                since: problem.since_ms,
                detail: problem.message,
            }),
        }
    }
}

impl From<tangle_device::SyncReport> for SyncResponse {
    fn from(report: tangle_device::SyncReport) -> Self {
        Self {
            posts_sent: report.posts_sent,
            posts_received: report.posts_received,
            bytes_sent: report.bytes_sent,
            bytes_received: report.bytes_received,
            round_trips: report.round_trips.into(),
        }
    }
}

impl From<tangle_device::Check> for DoctorCheck {
    fn from(check: tangle_device::Check) -> Self {
        let severity = if check.is_ok { Severity::Ok } else { Severity::Error };
        Self { name: check.name, severity, detail: check.detail, cause: check.cause, fix: check.fix }
    }
}

impl From<tangle_device::ImportReport> for ImportResponse {
    fn from(report: tangle_device::ImportReport) -> Self {
        Self {
            feeds: format_ids(&report.feeds),
            accepted_count: report.accepted_count,
            duplicate_count: report.duplicate_count,
            held_count: report.held_count,
            rejected_count: report.rejected_count,
        }
    }
}

impl<Ticket: Into<Option<String>>> From<tangle_device::FeedInvite<Ticket>> for Invite {
    fn from(invite: tangle_device::FeedInvite<Ticket>) -> Self {
        Self {
            id: invite.id,
            feed: invite.feed.to_string(),
            ticket: invite.ticket.into(),
            issuer: invite.issuer.to_string(),
            role: invite.role.into(),
            use_count: invite.use_count,
            max_use_count: invite.max_use_count,
            expires_at: invite.expires_ms,
            is_withdrawn: invite.is_withdrawn,
            needs_approval: invite.needs_approval,
            unconfirmed_identities: invite.unconfirmed_identities.iter().map(ToString::to_string).collect(),
            state: match invite.state {
                tangle_device::InviteState::Open => InviteState::Open,
                tangle_device::InviteState::Expired => InviteState::Expired,
                tangle_device::InviteState::UsedUp => InviteState::UsedUp,
                tangle_device::InviteState::IssuerRevoked => InviteState::IssuerRevoked,
                tangle_device::InviteState::Withdrawn => InviteState::Withdrawn,
            },
        }
    }
}

impl From<tangle_device::JoinStatus> for Join {
    fn from(join: tangle_device::JoinStatus) -> Self {
        let (state, reason) = match join.state {
            tangle_device::JoinState::Pending => (JoinState::Pending, None),
            tangle_device::JoinState::Joined { .. } => (JoinState::Joined, None),
            tangle_device::JoinState::Refused { reason } => (JoinState::Refused, Some(reason)),
        };
        Self {
            feed: join.feed.to_string(),
            feed_name: join.feed_name,
            state,
            detail: reason.map(|reason| reason.to_string()),
            cause: reason.map(|reason| tangle_device::Error::from(reason).get_cause().to_owned()),
            is_downloading: join.is_downloading,
            awaits_approval: join.awaits_approval,
            relay_error: join.relay_error,
            relay_refusal: join.relay_refusal,
        }
    }
}

impl From<tangle_device::KeyInfo> for DeviceKey {
    fn from(info: tangle_device::KeyInfo) -> Self {
        Self {
            key: info.key.to_string(),
            level: info.level.into(),
            is_revoked: info.is_revoked,
            is_this_device: info.is_this_device,
            name: info.name,
            added_at: info.added_ms,
            added_by: info.added_by.to_string(),
        }
    }
}

impl From<tangle_device::KeyInfo> for App {
    fn from(info: tangle_device::KeyInfo) -> Self {
        let (key, name) = (info.key.to_string(), info.name.unwrap_or_default());
        Self { key, name, feeds: format_ids(&info.scope), is_revoked: info.is_revoked }
    }
}
