//! Describes the device's access warnings, with the names of their feeds, keys and members.

use tangle_core::{IdentityId, TangleId};
use tangle_device::{AccessWarning as Warning, DeviceNode, Subjects};

use crate::convert::convert_all;
use crate::types::{AccessWarning, AccessWarningCode as Code, DeviceKey, Person};

/// The most names in a warning's `detail`.
const MAX_DETAIL_NAMES: usize = 5;
const ID_PREFIX_LENGTH: usize = 8;

pub(crate) fn describe_warning(node: &mut DeviceNode, warning: Warning) -> AccessWarning {
    let mut warning = match warning {
        Warning::PendingKeyRevocation { keys, feed_count, pending_notice_count } => AccessWarning {
            count: keys.count as u64,
            keys: convert_all(node.list_keys().into_iter().filter(|info| keys.listed.contains(&info.key))),
            feed_count: feed_count as u64,
            pending_notice_count: pending_notice_count as u64,
            ..create_warning(Code::PendingKeyRevocation)
        },
        Warning::PendingRemoval { feed, members } => describe_members(node, Code::PendingRemoval, feed, &members),
        Warning::LapsedMembers { feed, members } => describe_members(node, Code::LapsedMembers, feed, &members),
        Warning::SuspectMembers { feed, members } => describe_members(node, Code::SuspectMembers, feed, &members),
        Warning::UnverifiedEpoch { feed, members } => describe_members(node, Code::UnverifiedEpoch, feed, &members),
        Warning::UnconvertedMembers { feed, members } => {
            describe_members(node, Code::UnconvertedMembers, feed, &members)
        }
        Warning::IncompleteRecovery => create_warning(Code::IncompleteRecovery),
    };
    warning.detail = format_detail(&warning);
    warning
}

fn create_warning(code: Code) -> AccessWarning {
    AccessWarning {
        code,
        detail: String::new(),
        feed: None,
        feed_name: String::new(),
        count: 0,
        keys: Vec::new(),
        members: Vec::new(),
        feed_count: 0,
        pending_notice_count: 0,
    }
}

/// Uses IDs for the names that cannot be read, so that the status works on a failing disk.
fn describe_members(
    node: &mut DeviceNode,
    code: Code,
    feed: TangleId,
    members: &Subjects<IdentityId>,
) -> AccessWarning {
    let mut names = node.list_feed_names(feed, &members.listed).unwrap_or_default().into_iter();
    let describe_person = |identity: &IdentityId| Person {
        identity: identity.to_string(),
        name: names.next().unwrap_or_else(|| shorten_id(identity)),
    };
    AccessWarning {
        feed: Some(feed.to_string()),
        feed_name: node.get_feed_name(feed).ok().flatten().unwrap_or_else(|| shorten_id(&feed)),
        count: members.count as u64,
        members: members.listed.iter().map(describe_person).collect(),
        ..create_warning(code)
    }
}

fn format_detail(warning: &AccessWarning) -> String {
    let AccessWarning { feed_name, feed_count, count, .. } = warning;
    let get_key_name = |key: &DeviceKey| key.name.clone().unwrap_or_else(|| shorten_id(&key.key));
    let names = warning.keys.iter().map(get_key_name).chain(warning.members.iter().map(|member| member.name.clone()));
    let mut names = names.take(MAX_DETAIL_NAMES).collect::<Vec<_>>().join(", ");
    if *count > MAX_DETAIL_NAMES as u64 {
        names += &format!(" and others, {count} in all");
    }
    match warning.code {
        Code::PendingKeyRevocation => {
            let feeds = if *feed_count == 1 { "feed" } else { "feeds" };
            format!(
                "The revocation of {names} has not reached the relays. A revoked key still works in {feed_count} \
                 {feeds}: it reads new posts and can post as you."
            )
        }
        Code::PendingRemoval => format!(
            "The removal or demotion of {names} has not reached the relays. They still have their former access to \
             {feed_name}."
        ),
        Code::LapsedMembers => format!("A revocation also ended the roles of these members of {feed_name}: {names}."),
        Code::SuspectMembers => format!("A revoked device of yours gave roles in {feed_name} to {names}."),
        Code::UnverifiedEpoch => format!(
            "Nobody else can read your new posts in {feed_name} yet. You have read posts by {names} whose key the relays \
             do not confirm, so this device may lack a member's removal."
        ),
        Code::UnconvertedMembers => {
            format!("A device that lacks the conversion of {feed_name} has changed the roles of {names}. That has no effect yet.")
        }
        Code::IncompleteRecovery => {
            "The recovery is incomplete: the recovery phrase was not used on all that the relays have. A stolen `manage` \
             device may be able to revoke this one, and some texts may stay encrypted."
                .to_owned()
        }
    }
}

fn shorten_id(id: &impl ToString) -> String {
    id.to_string().chars().take(ID_PREFIX_LENGTH).collect()
}
