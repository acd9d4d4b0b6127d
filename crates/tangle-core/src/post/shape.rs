//! The well-formedness rules that need neither other posts nor curve arithmetic.

use super::{ContentReferences, Format2Fields, Header, KeyLevel, Kind, Order, Role, SeenLists};
use crate::PublicKey;
use crate::limits::{
    MAX_BODY_BYTES, MAX_KEPT_IDS, MAX_LINKS, MAX_LISTING_BODY_BYTES, MAX_PARENTS, MAX_SCOPE_FEEDS, MAX_SENIORS,
    MAX_SPANS, MAX_SUBJECTS,
};

/// Up to this length, comparing all pairs of a list is cheaper than sorting a copy.
const MAX_PAIRWISE_LENGTH: usize = 16;

/// The reason that a post is not well formed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("the body has {size} bytes; the limit is {MAX_BODY_BYTES}")]
    BodyTooLarge { size: usize },
    #[error("a part or a group of parts has {size} bytes; the limit is {limit}")]
    PartTooLarge { size: usize, limit: usize },
    #[error("`{field}` has {count} entries; the limit is {limit}")]
    TooManyEntries { field: &'static str, count: usize, limit: usize },
    #[error("`{field}` repeats an entry")]
    RepeatedEntry { field: &'static str },
    #[error("a post of kind `{kind}` requires `{field}`")]
    MissingField { kind: &'static str, field: &'static str },
    #[error("a post of kind `{kind}` must not have `{field}`")]
    UnexpectedField { kind: &'static str, field: &'static str },
    #[error("a post of kind `{kind}` cannot name the level `{level}`")]
    ForbiddenLevel { kind: &'static str, level: String },
    #[error("only a key of level `app` can have a scope")]
    UnexpectedScope,
    #[error("`tangle` and `identity` must be equal in an identity log")]
    ForeignIdentityLog,
    #[error("key {0} is of small order or is not a curve point")]
    UnusableKey(PublicKey),
    #[error("`consent` is not a valid signature by the added key {0}")]
    InvalidConsent(PublicKey),
    #[error("the header names key {expected}, but the signing key is {actual}")]
    WrongSigningKey { expected: PublicKey, actual: PublicKey },
    #[error("post format {version} has no kind `{kind}`")]
    UnexpectedKind { kind: &'static str, version: u8 },
    #[error("only the recovery key can sign an `add_key` of format 2")]
    GenerationWithoutRecoveryKey,
    #[error("the body of a post with `kept` or `spans` has {size} bytes; the limit is {MAX_LISTING_BODY_BYTES}")]
    ListingBodyTooLarge { size: usize },
}

pub(super) fn check_shape(header: &Header, body_size: usize) -> Result<(), FormatError> {
    if body_size > MAX_BODY_BYTES {
        return Err(FormatError::BodyTooLarge { size: body_size });
    }
    let kind = &header.kind;
    let (is_root, is_in_identity_log) = (kind.is_root(), kind.is_in_identity_log());
    let has_author = !matches!(kind, Kind::IdentityRoot);
    check_presence(kind, "tangle", header.tangle.is_some(), !is_root)?;
    check_presence(kind, "parents", !header.parents.is_empty(), !is_root)?;
    check_presence(kind, "identity", header.identity.is_some(), has_author)?;
    check_presence(kind, "key_proof", header.key_proof.is_some(), has_author)?;
    let has_role = !is_root && !is_in_identity_log;
    check_presence(kind, "role_proof", header.role_proof.is_some(), has_role)?;
    if is_in_identity_log {
        check_presence(kind, "links", !header.links.is_empty(), false)?;
        if header.tangle != header.identity {
            return Err(FormatError::ForeignIdentityLog);
        }
    }
    check_list("parents", &header.parents, MAX_PARENTS)?;
    check_list("links", &header.links, MAX_LINKS)?;
    check_kind_fields(kind)?;
    match &header.format_2 {
        Some(fields) => check_format_2_fields(header, fields, body_size),
        None if matches!(kind, Kind::ControlMerge) => {
            Err(FormatError::UnexpectedKind { kind: kind.name(), version: 1 })
        }
        None => Ok(()),
    }
}

fn check_format_2_fields(header: &Header, fields: &Format2Fields, body_size: usize) -> Result<(), FormatError> {
    let (kind, Format2Fields { order, predecessor, seniors, operation, seen, references }) = (&header.kind, fields);
    let check_permitted =
        |field, is_present: bool, is_permitted: bool| check_presence(kind, field, is_present && !is_permitted, false);
    match kind {
        Kind::AddKey { .. } if header.key_proof != header.tangle => {
            return Err(FormatError::GenerationWithoutRecoveryKey);
        }
        Kind::AddKey { .. } => check_permitted("order", *order != Order::default(), false)?,
        Kind::Grant { identities, .. } | Kind::Revoke { identities, .. } => check_list("identities", identities, 1)?,
        _ if kind.is_in_identity_log() => return Err(FormatError::UnexpectedKind { kind: kind.name(), version: 2 }),
        _ => {}
    }
    check_permitted("predecessor", predecessor.is_some(), kind.is_root())?;
    let is_appointment_by_owner =
        matches!(kind, Kind::Grant { role: Role::Admin, .. }) && header.role_proof == header.tangle;
    check_permitted("seniors", !seniors.is_empty(), is_appointment_by_owner)?;
    check_list("seniors", seniors, MAX_SENIORS)?;
    check_presence(kind, "operation", operation.is_some(), matches!(kind, Kind::Revoke { .. }))?;
    check_permitted("seen", *seen != SeenLists::default(), kind.has_seen_lists())?;
    check_list("kept", &seen.kept, MAX_KEPT_IDS)?;
    check_list("spans", &seen.spans, MAX_SPANS)?;
    if body_size > MAX_LISTING_BODY_BYTES && !(seen.kept.is_empty() && seen.spans.is_empty()) {
        return Err(FormatError::ListingBodyTooLarge { size: body_size });
    }
    check_presence(kind, "sequence", references.is_some_and(|chain| chain.sequence > 0), !kind.is_control())?;
    references.map_or(Ok(()), |ContentReferences { sequence, previous, skip, has_target, .. }| {
        check_permitted("sequence", true, !kind.is_control())?;
        check_presence(kind, "previous", previous.is_some(), sequence > 1)?;
        check_presence(kind, "skip", skip.is_some(), ContentReferences::has_skip_field(sequence))?;
        check_permitted("has_target", has_target, *kind == Kind::Merge)
    })
}

fn check_kind_fields(kind: &Kind) -> Result<(), FormatError> {
    let reject_level = |level: String| Err(FormatError::ForbiddenLevel { kind: kind.name(), level });
    match kind {
        Kind::AddKey { level: level @ KeyLevel::Recovery, .. } => reject_level(level.to_string()),
        Kind::Grant { role: role @ Role::Owner, .. }
        | Kind::Revoke { kept_role: Some(role @ (Role::Admin | Role::Owner)), .. } => reject_level(role.to_string()),
        Kind::AddKey { level, scope, .. } if *level != KeyLevel::App && !scope.is_empty() => {
            Err(FormatError::UnexpectedScope)
        }
        Kind::AddKey { scope, .. } => check_list("scope", scope, MAX_SCOPE_FEEDS),
        Kind::RevokeKey { keys } => check_subjects(kind, "keys", keys),
        Kind::Grant { identities, .. } | Kind::Revoke { identities, .. } => {
            check_subjects(kind, "identities", identities)
        }
        _ => Ok(()),
    }
}

fn check_presence(kind: &Kind, field: &'static str, is_present: bool, is_required: bool) -> Result<(), FormatError> {
    match (is_present, is_required) {
        (false, true) => Err(FormatError::MissingField { kind: kind.name(), field }),
        (true, false) => Err(FormatError::UnexpectedField { kind: kind.name(), field }),
        _ => Ok(()),
    }
}

fn check_subjects<T: Ord>(kind: &Kind, field: &'static str, list: &[T]) -> Result<(), FormatError> {
    check_presence(kind, field, !list.is_empty(), true)?;
    check_list(field, list, MAX_SUBJECTS)
}

fn check_list<T: Ord>(field: &'static str, list: &[T], limit: usize) -> Result<(), FormatError> {
    if list.len() > limit {
        return Err(FormatError::TooManyEntries { field, count: list.len(), limit });
    }
    let has_duplicate = if list.len() <= MAX_PAIRWISE_LENGTH {
        (1..list.len()).any(|index| list[..index].contains(&list[index]))
    } else {
        let mut sorted: Vec<&T> = list.iter().collect();
        sorted.sort_unstable();
        sorted.windows(2).any(|pair| pair[0] == pair[1])
    };
    if has_duplicate { Err(FormatError::RepeatedEntry { field }) } else { Ok(()) }
}
