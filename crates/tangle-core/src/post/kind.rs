//! Post kinds, key levels and roles.

use std::fmt;

use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};

use crate::{IdentityId, PublicKey, Signature, TangleId};

/// What a key may do for its identity, in ascending order of authority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyLevel {
    App = 1,
    Standard = 2,
    Manage = 3,
    Recovery = 4,
}

/// What an identity may do in a feed, in ascending order of authority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Reader = 1,
    Writer = 2,
    Admin = 3,
    Owner = 4,
}

/// Implements `Display` and `FromStr` with an enum's serde names.
macro_rules! implement_text_form {
    ($name:ident) => {
        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.serialize(formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = serde::de::value::Error;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                Self::deserialize(text.trim().to_ascii_lowercase().into_deserializer())
            }
        }
    };
}
implement_text_form!(KeyLevel);
implement_text_form!(Role);

/// The kind of a post, with the fields that only this kind has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kind {
    IdentityRoot,
    /// `consent` is the result of [`sign_consent`](crate::sign_consent) with the added key.
    AddKey {
        key: PublicKey,
        level: KeyLevel,
        scope: Vec<TangleId>,
        consent: Signature,
    },
    RevokeKey {
        keys: Vec<PublicKey>,
    },
    IdentityMerge,
    FeedRoot {
        is_public: bool,
        nonce: [u8; 16],
    },
    Grant {
        identities: Vec<IdentityId>,
        role: Role,
    },
    Revoke {
        identities: Vec<IdentityId>,
        kept_role: Option<Role>,
    },
    KeyNotice,
    Content,
    Merge,
    /// Only in format 2: a control post that needs what a `merge` needs, and grants and cancels nothing.
    ControlMerge,
}

impl Kind {
    /// Returns the name that the specification and the API use, such as `add_key`.
    pub fn name(&self) -> &'static str {
        match self {
            Self::IdentityRoot => "identity_root",
            Self::AddKey { .. } => "add_key",
            Self::RevokeKey { .. } => "revoke_key",
            Self::IdentityMerge => "identity_merge",
            Self::FeedRoot { .. } => "feed_root",
            Self::Grant { .. } => "grant",
            Self::Revoke { .. } => "revoke",
            Self::KeyNotice => "key_notice",
            Self::Content => "content",
            Self::Merge => "merge",
            Self::ControlMerge => "control_merge",
        }
    }

    /// Returns the length of the kind's list of identities, keys or feeds.
    pub(super) fn get_subject_count(&self) -> usize {
        match self {
            Self::AddKey { scope: ids, .. }
            | Self::Grant { identities: ids, .. }
            | Self::Revoke { identities: ids, .. } => ids.len(),
            Self::RevokeKey { keys } => keys.len(),
            _ => 0,
        }
    }

    pub fn is_root(&self) -> bool {
        matches!(self, Self::IdentityRoot | Self::FeedRoot { .. })
    }

    pub fn is_in_identity_log(&self) -> bool {
        matches!(self, Self::IdentityRoot | Self::AddKey { .. } | Self::RevokeKey { .. } | Self::IdentityMerge)
    }

    pub fn is_control(&self) -> bool {
        !matches!(self, Self::Content | Self::Merge)
    }

    pub fn is_revocation(&self) -> bool {
        matches!(self, Self::RevokeKey { .. } | Self::Revoke { .. } | Self::KeyNotice)
    }

    /// Tells whether a post of this kind has [`SeenLists`](crate::SeenLists) in format 2.
    pub(crate) fn has_seen_lists(&self) -> bool {
        matches!(self, Self::Revoke { .. } | Self::KeyNotice | Self::ControlMerge)
    }

    /// Returns the kind's number in the canonical header and in the stream codec.
    pub(crate) fn tag(&self) -> u8 {
        match self {
            Self::IdentityRoot => 0,
            Self::AddKey { .. } => 1,
            Self::RevokeKey { .. } => 2,
            Self::IdentityMerge => 3,
            Self::FeedRoot { .. } => 4,
            Self::Grant { .. } => 5,
            Self::Revoke { .. } => 6,
            Self::KeyNotice => 7,
            Self::Content => 8,
            Self::Merge => 9,
            Self::ControlMerge => 10,
        }
    }
}
