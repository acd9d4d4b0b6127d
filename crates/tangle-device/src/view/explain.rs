//! One post of any kind: its header, the evidence for its verdict, and the posts around it.

use std::collections::{BTreeSet, BinaryHeap};

use tangle_core::{ChangedValue, Explanation, Graph, Kind, Post, PostId, PrincipalError, Rejection, TangleId, Verdict};

use super::limits::{NEIGHBOR_COUNT, NEIGHBOR_SEARCH_LENGTH};
use super::reader::FeedReader;
use super::{PostDetail, PostExplanation, PostSummary};
use crate::error::ViewError;
use crate::{DeviceNode, Result};

impl DeviceNode {
    /// Returns the post `id` of `tangle`. A valid post is unknown until it is on disk.
    pub fn get_post(&mut self, tangle: TangleId, id: PostId) -> Result<PostDetail> {
        self.read_feed(tangle, |reader| {
            let verdict = reader.get_verdict(&id)?;
            let stored = if let Some(index) = reader.read_graph(|graph| graph.get_index(&id))? {
                let post = reader.read_posts(&[index])?.remove(0);
                Some((reader.render_posts(&[index])?.remove(0), reader.summarize_post(&post)?))
            } else if let Some(post) =
                reader.read_graph(|graph| graph.get_held_post(&id).map(|post| Post::clone(post)))?
            {
                Some((reader.render_header(&post)?, reader.summarize_post(&post)?))
            } else {
                None
            };
            Ok(PostDetail { id, tangle, verdict, stored })
        })
    }

    /// Returns the grants that make the post valid, the revocation that rejects it, or the ancestors that it lacks.
    pub fn explain_post(&mut self, tangle: TangleId, id: PostId) -> Result<PostExplanation> {
        self.read_feed(tangle, |reader| reader.explain_post(&id))
    }

    /// Tells whether the key that signed the message `id`, or its winning edit, has been revoked since.
    pub fn has_revoked_key(&mut self, feed: TangleId, id: PostId) -> Result<bool> {
        self.read_feed(feed, |reader| {
            let index = reader.read_graph(|graph| graph.get_index(&id).filter(|&index| graph.is_content(index)))?;
            let Some(index) = index else { return Ok(false) };
            let edit = reader.get_outcome(index)?.get_winner(ChangedValue::Text);
            let (is_cancelled, (identity, key)) = reader.read_graph(|graph| {
                (graph.get_cancelled_proofs(index, None).is_key_cancelled, graph.get_author(index))
            })?;
            // Until a key notice is posted, only the identity log knows that an own key is revoked.
            let own = &reader.context.identity;
            Ok(is_cancelled
                || (identity == own.id && own.log.get_principal(&key) == Err(PrincipalError::Revoked))
                || edit.map_or(Ok(false), |edit| reader.is_signer_revoked(edit))?)
        })
    }

    /// Tells whether this device's key signed the deletion that is in effect for the message `id`.
    pub fn is_deleted_by_this_device(&mut self, feed: TangleId, id: PostId) -> Result<bool> {
        self.read_feed(feed, |reader| {
            let index = reader.read_graph(|graph| graph.get_index(&id).filter(|&index| graph.is_content(index)))?;
            let Some(index) = index else { return Ok(false) };
            let winner = reader.get_outcome(index)?.get_winner(ChangedValue::Deletion);
            let Some(deletion) = winner.filter(|change| change.kind.is_erasing()) else { return Ok(false) };
            let (_, key) = reader.read_graph(|graph| graph.get_author(deletion.index))?;
            Ok(key == reader.context.key)
        })
    }

    /// Lists the valid post `id` with its nearest ancestors, descendants and concurrent posts, parents first.
    pub fn list_neighbors(&mut self, tangle: TangleId, id: PostId) -> Result<Vec<PostSummary>> {
        self.read_feed(tangle, |reader| {
            reader.get_verdict(&id)?;
            let indexes = reader.read_graph(|graph| graph.get_index(&id).map(|index| list_neighbors(graph, index)))?;
            reader.read_posts(&indexes.unwrap_or_default())?.iter().map(|post| reader.summarize_post(post)).collect()
        })
    }
}

impl FeedReader<'_> {
    fn get_verdict(&mut self, id: &PostId) -> Result<Verdict> {
        // The graph also calls a valid post held until it is committed.
        let verdict = self.read_graph(|graph| {
            graph.get_verdict(id).filter(|verdict| *verdict != Verdict::Held || graph.get_held_post(id).is_some())
        })?;
        Ok(verdict.ok_or(ViewError::UnknownPost { id: *id })?)
    }

    fn summarize_control_posts(&mut self, ids: impl IntoIterator<Item = PostId>) -> Result<Vec<PostSummary>> {
        let indexes: Vec<u32> =
            self.read_graph(|graph| ids.into_iter().filter_map(|id| graph.get_index(&id)).collect())?;
        self.read_posts(&indexes)?.iter().map(|post| self.summarize_post(post)).collect()
    }

    fn explain_post(&mut self, id: &PostId) -> Result<PostExplanation> {
        let mut explanation = PostExplanation {
            verdict: self.get_verdict(id)?,
            reason: String::new(),
            key_chain: Vec::new(),
            role_chain: Vec::new(),
            revocation: None,
            missing: Vec::new(),
        };
        explanation.reason = match self.read_graph(|graph| graph.explain_post(id))? {
            Some(Explanation::Valid { key_chain, role_chain, concurrent_revocation }) => {
                explanation.key_chain = self.summarize_control_posts(key_chain.iter().map(|step| step.grant))?;
                explanation.role_chain = self.summarize_control_posts(role_chain.iter().map(|step| step.grant))?;
                explanation.revocation = self.summarize_control_posts(concurrent_revocation)?.pop();
                match concurrent_revocation {
                    None => "the author was authorized in the post's causal past".to_owned(),
                    Some(revocation) => format!(
                        "the author was authorized in the post's causal past; revocation {revocation} is concurrent with it"
                    ),
                }
            }
            Some(Explanation::Held { missing }) if !missing.is_empty() => {
                explanation.missing = missing;
                format!("the post waits for missing ancestors ({})", explanation.missing.len())
            }
            Some(Explanation::Held { .. }) | None => {
                "no valid post of the feed links this identity post yet".to_owned()
            }
            Some(Explanation::Rejected(rejection)) => {
                if let Rejection::RevokedKey { revocation, .. } | Rejection::RevokedRole { revocation, .. } = rejection
                {
                    explanation.revocation = self.summarize_control_posts([revocation])?.pop();
                }
                rejection.to_string()
            }
        };
        Ok(explanation)
    }

    fn summarize_post(&mut self, post: &Post) -> Result<PostSummary> {
        let mut list_names =
            |identities: &[_]| identities.iter().map(|identity| self.get_name(identity)).collect::<Result<_>>();
        let (subjects, level): (Vec<String>, _) = match post.kind() {
            Kind::AddKey { key, level, .. } => (vec![key.to_string()], Some(level.to_string())),
            Kind::RevokeKey { keys } => (keys.iter().map(ToString::to_string).collect(), None),
            Kind::Grant { identities, role } => (list_names(identities)?, Some(role.to_string())),
            Kind::Revoke { identities, kept_role } => (list_names(identities)?, kept_role.map(|role| role.to_string())),
            _ => (Vec::new(), None),
        };
        let header = post.header();
        Ok(PostSummary {
            id: post.id(),
            kind: post.kind().name(),
            identity: post.identity(),
            author_name: self.get_name(&post.identity())?,
            key: header.key,
            timestamp: header.timestamp,
            parents: header.parents.clone(),
            links: header.links.clone(),
            description: describe_post(post.kind(), &subjects.join(", ")),
            subjects,
            level,
        })
    }
}

/// Returns ascending log indexes.
fn list_neighbors(graph: &Graph, center: u32) -> Vec<u32> {
    let mut ancestors = BTreeSet::new();
    let mut frontier = BinaryHeap::from([center]);
    while let Some(index) = frontier.pop().filter(|_| ancestors.len() <= NEIGHBOR_COUNT) {
        if ancestors.insert(index) {
            frontier.extend(graph.get_parents(index));
        }
    }
    let (mut descendants, mut concurrent_posts) = (vec![center], Vec::new());
    let first_index = ancestors.first().copied().unwrap_or(center);
    let search_range = first_index.max(center.saturating_sub(NEIGHBOR_SEARCH_LENGTH))
        ..graph.len().min(center.saturating_add(NEIGHBOR_SEARCH_LENGTH));
    for index in search_range.filter(|index| !ancestors.contains(index)) {
        let parents = graph.get_parents(index);
        if parents.iter().any(|parent| descendants.contains(parent)) {
            descendants.push(index);
            if descendants.len() > NEIGHBOR_COUNT {
                break;
            }
        } else if concurrent_posts.len() < NEIGHBOR_COUNT
            && parents.iter().any(|parent| ancestors.contains(parent) || concurrent_posts.contains(parent))
        {
            concurrent_posts.push(index);
        }
    }
    ancestors.extend(descendants.into_iter().chain(concurrent_posts));
    ancestors.into_iter().collect()
}

fn describe_post(kind: &Kind, subjects: &str) -> String {
    match kind {
        Kind::IdentityRoot => "creates the identity".to_owned(),
        Kind::AddKey { level, .. } => format!("adds the {level} key {subjects}"),
        Kind::RevokeKey { .. } => format!("revokes the key {subjects}"),
        Kind::IdentityMerge => "updates the identity log".to_owned(),
        Kind::FeedRoot { .. } => "creates the feed".to_owned(),
        Kind::Grant { role, .. } => format!("grants {role} to {subjects}"),
        Kind::Revoke { kept_role: Some(role), .. } => format!("demotes {subjects} to {role}"),
        Kind::Revoke { .. } => format!("removes {subjects}"),
        Kind::KeyNotice => "announces a revoked key".to_owned(),
        Kind::Content => "posts a message".to_owned(),
        Kind::ControlMerge => "merges branches, or distributes keys or invites".to_owned(),
        Kind::Merge => "merges branches or changes a message".to_owned(),
    }
}
