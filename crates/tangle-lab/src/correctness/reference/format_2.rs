//! The rules that post format 2 adds, stated as directly as possible.

use tangle_core::{KeyLevel, Kind, Post, PostId, SeenLists, Span, TangleId};

use super::{Grant, History, ReferenceModel};

fn get_target(post: &Post) -> Option<PostId> {
    post.header().get_references().filter(|references| references.has_target).map(|_| post.header().parents[0])
}

/// Returns the dense post that the body of a sparse grant or revocation names last.
pub fn find_dense_context(post: &Post) -> Option<PostId> {
    let (prefix, id) = post.body().bytes_or_empty().split_last_chunk()?;
    let is_sparse =
        post.header().format_2.is_some() && (post.kind().is_revocation() || matches!(post.kind(), Kind::Grant { .. }));
    (is_sparse && matches!(prefix, [0, .., 3]) && prefix.len() % 33 == 2).then_some(PostId(*id))
}

pub(super) fn is_permitted_parent(parent: &Post, child: &Post) -> bool {
    match (parent.kind(), parent.header().format_2.is_some(), child.header().format_2.is_some()) {
        _ if child.kind().is_in_identity_log() => true,
        (Kind::Content, true, true) => get_target(child) == Some(parent.id()),
        (Kind::Merge, true, true) => get_target(child).is_some() && get_target(child) == get_target(parent),
        (_, is_parent_new, is_child_new) => is_parent_new == is_child_new,
    }
}

impl ReferenceModel {
    /// Lists the revocations that cancel what the post `grant` grants.
    pub fn list_grant_cancellers(&self, grant: &PostId) -> Vec<PostId> {
        self.grants
            .iter()
            .filter(|other| other.post.id() == *grant)
            .flat_map(|grant| &grant.cancelled_by)
            .copied()
            .collect()
    }

    pub(super) fn is_in_scope(&self, scope: &[TangleId], feed: TangleId) -> bool {
        let predecessor = self.get_valid_post(&feed).and_then(|root| root.header().format_2.as_ref()?.predecessor);
        scope.iter().any(|other| *other == feed || Some(*other) == predecessor)
    }

    fn get_generation<'a>(&'a self, mut grant: &'a Grant) -> &'a Post {
        while let Some(proof) = self.get_key_grant(&grant.post).filter(|proof| !proof.post.kind().is_root()) {
            grant = proof;
        }
        &grant.post
    }

    pub(super) fn may_revoke_key(&self, signer: &Grant, subject: &Grant) -> bool {
        let (own_generation, generation) = (self.get_generation(signer).id(), self.get_generation(subject));
        generation.header().format_2.is_none()
            || signer.rank == KeyLevel::Recovery as u8
            || generation.id() == own_generation
            || self.is_ancestor(&generation.id(), &own_generation)
    }

    pub(super) fn has_live_copy(&self, revocation: &Post, history: &History) -> bool {
        let get_terms = |post: &Post| {
            let is_resignation =
                matches!(post.kind(), Kind::Revoke { identities, .. } if identities.contains(&post.identity()));
            Some((post.tangle(), post.kind().clone(), post.header().format_2.as_ref()?.operation?, is_resignation))
        };
        get_terms(revocation).is_some_and(|terms| {
            let mut copies = self.revocations.iter().filter(|other| get_terms(other).as_ref() == Some(&terms));
            copies.any(|copy| history.contains(&copy.id()) && self.has_live_proofs(copy, history))
        })
    }

    /// Iterates over the lists of `revocation` and of the posts that it adopts.
    fn iterate_lists<'a>(&'a self, revocation: &'a Post) -> impl Iterator<Item = &'a SeenLists> {
        let get_lists = |post: &'a Post| Some(&post.header().format_2.as_ref()?.seen);
        let get_adopted = move |post: &&'a Post| {
            get_lists(post)
                .filter(|lists| lists.has_adopted)
                .and_then(|_| self.get_valid_post(&post.header().parents[0]))
        };
        std::iter::successors(Some(revocation), get_adopted).filter_map(get_lists)
    }

    /// Returns whether the lists of `revocation`, or those that it adopts, have a span.
    pub fn has_spans(&self, revocation: &Post) -> bool {
        self.iterate_lists(revocation).any(|lists| !lists.spans.is_empty())
    }

    /// Returns whether `revocation` has `post` in its past or in its lists.
    pub fn has_seen(&self, revocation: &Post, post: &Post) -> bool {
        self.has_seen_with(revocation, post, |_| true)
    }

    /// Like `has_seen`, for a peer that has only the posts that are `is_held`.
    pub(super) fn has_seen_with(&self, revocation: &Post, post: &Post, is_held: impl Fn(&PostId) -> bool) -> bool {
        self.is_ancestor(&post.id(), &revocation.id())
            || self.iterate_lists(revocation).any(|lists| match post.kind().is_control() {
                true => lists.kept.contains(&post.id()),
                false => lists.spans.iter().any(|span| self.is_covered(post, span, &is_held).is_some()),
            })
    }

    fn is_covered(&self, post: &Post, span: &Span, is_held: impl Fn(&PostId) -> bool) -> Option<()> {
        let target_sequence =
            post.header().get_references().filter(|target| target.sequence >= span.first_sequence)?.sequence;
        let (mut id, mut expected_sequence) = (span.head, None);
        loop {
            let current =
                self.get_valid_post(&id).filter(|current| is_held(&id) && current.tangle() == post.tangle())?;
            let references = current.header().get_references().filter(|_| current.header().key == post.header().key)?;
            let sequence =
                Some(references.sequence).filter(|own| expected_sequence.is_none_or(|other| other == *own))?;
            (id, expected_sequence) = match sequence & (sequence - 1) {
                _ if sequence <= target_sequence => return (id == post.id()).then_some(()),
                skipped if skipped >= target_sequence && skipped < sequence - 1 => (references.skip?, Some(skipped)),
                _ => (references.previous?, Some(sequence - 1)),
            };
        }
    }

    /// Returns whether a revocation in `history` that ends a proof of `post` cancels its `key_grant` with its past.
    pub(super) fn is_key_revoked_by_ending(&self, post: &Post, key_grant: &Grant, history: &History) -> bool {
        let mut endings =
            self.revocations.iter().filter(|other| history.contains(&other.id()) && self.ends_proof(other, post));
        endings.any(|ending| key_grant.is_cancelled(&self.valid[&ending.id()].control_past))
    }
}
