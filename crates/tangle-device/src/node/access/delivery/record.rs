//! The stored state of a tangle's unconfirmed revocations.

use serde::{Deserialize, Serialize};
use tangle_core::{Graph, IdentityId, Kind, PostId, PublicKey, VerifiedPost};

use crate::node::Context;
use crate::node::access::Subjects;

#[derive(Serialize, Deserialize)]
pub(super) struct Record {
    /// It has the others in its causal past, except `forked_posts`.
    pub last_post: PostId,
    /// They take their turn after it. The revocations of format 2 are concurrent, and a device that was restored from a backup
    /// can have forked its own posts.
    pub forked_posts: Vec<PostId>,
    pub keys: Subjects<PublicKey>,
    pub members: Subjects<IdentityId>,
    pub has_notice: bool,
}

impl Record {
    pub fn new(last_post: PostId) -> Self {
        let (keys, members) = Default::default();
        Self { last_post, forked_posts: Vec::new(), keys, members, has_notice: false }
    }

    /// Adds a revocation, or a post that follows some.
    pub fn add_post(&mut self, context: &mut Context, post: &VerifiedPost) {
        let (id, previous_post) = (post.id(), self.last_post);
        let mut is_in_past = |earlier: &PostId, later: &PostId| {
            let compare = |graph: &Graph| Some(graph.is_in_past(graph.get_index(earlier)?, graph.get_index(later)?));
            matches!(context.get_store_mut().read_uncommitted_graph(&post.tangle(), compare), Ok(Some(true)))
        };
        // A step that is repeated after an error or a crash brings posts that the record covers.
        if previous_post != id && !self.forked_posts.contains(&id) && !is_in_past(&id, &previous_post) {
            self.last_post = id;
            self.forked_posts.extend((!is_in_past(&previous_post, &id)).then_some(previous_post));
            if *post.kind() == Kind::ControlMerge {
                self.forked_posts.retain(|forked_post| !is_in_past(forked_post, &id));
            }
        }
        match post.kind() {
            Kind::RevokeKey { keys } => self.keys.add_subjects(keys),
            Kind::Revoke { identities, .. } if identities[..] != [context.identity.id] => {
                self.members.add_subjects(identities)
            }
            kind => self.has_notice |= *kind == Kind::KeyNotice,
        }
    }
}
