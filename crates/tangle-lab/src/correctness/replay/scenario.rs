//! The test-vector format: histories in which names stand for hashes and keys.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tangle_device::body::ChangeKind;

#[derive(Clone, Debug, Deserialize)]
pub struct Scenario {
    pub name: String,
    /// The feed whose order and labels the result lists.
    pub feed: String,
    /// In a topological order.
    pub posts: Vec<SymbolicPost>,
    pub expected: Option<Verdicts>,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
pub struct SymbolicPost {
    pub id: String,
    pub kind: String,
    pub tangle: String,
    pub identity: String,
    pub key: String,
    pub timestamp: u64,
    pub parents: Vec<String>,
    pub links: Vec<String>,
    pub key_proof: Option<String>,
    pub role_proof: Option<String>,
    /// Keys in an identity log, identities in a feed.
    pub subjects: Vec<String>,
    pub level: Option<String>,
    pub scope: Vec<String>,
    pub change: Option<SymbolicChange>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct SymbolicChange {
    #[serde(rename = "type")]
    pub kind: ChangeKind,
    pub target: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdicts {
    /// In input order.
    pub rejected: Vec<String>,
    /// The feed's valid posts of every kind, in display order.
    pub order: Vec<String>,
    /// The posts of `order` that are `concurrent_with_revocation`.
    pub labelled: Vec<String>,
    /// Present for a scenario with changes.
    #[serde(flatten)]
    pub changes: Option<ChangeVerdicts>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeVerdicts {
    /// The changes that count, in input order.
    pub counted: Vec<String>,
    /// For each content post of the feed.
    pub outcomes: BTreeMap<String, ChangeOutcome>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeOutcome {
    /// The winning edit, or the post itself.
    pub text: String,
    pub is_deleted: bool,
    pub visibility: ChangeKind,
    /// In display order.
    pub labelled_changes: Vec<String>,
}
