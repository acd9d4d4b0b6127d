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
    /// The post format. The remaining fields are those of format 2, as `models/format2/posts.py` defines them.
    pub version: Option<u8>,
    pub order: u128,
    pub target: Option<String>,
    pub predecessor: Option<String>,
    pub operation: Option<String>,
    pub seniors: Vec<String>,
    pub kept: Vec<String>,
    pub spans: Vec<(String, u32)>,
    pub adopted: Option<String>,
    pub sequence: u32,
    pub previous: Option<String>,
    pub skip: Option<String>,
    pub epoch: Option<String>,
}

impl SymbolicPost {
    /// Returns the kind of the change and its target.
    pub fn get_change(&self) -> Option<(ChangeKind, &String)> {
        match self.change.as_ref()? {
            SymbolicChange::WithTarget { kind, target } => Some((*kind, target)),
            SymbolicChange::Kind(kind) => Some((*kind, self.target.as_ref()?)),
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(untagged)]
pub enum SymbolicChange {
    WithTarget {
        #[serde(rename = "type")]
        kind: ChangeKind,
        target: String,
    },
    /// In format 2, where the target is a field of the header.
    Kind(ChangeKind),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdicts {
    /// In input order.
    pub rejected: Vec<String>,
    /// For format 2: the posts that lack an ancestor, in input order. Format 1's vectors count them as rejected.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held: Option<Vec<String>>,
    /// For format 2: the rank of the role of each identity that has ever had one, or 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub roles: Option<BTreeMap<String, u8>>,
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
