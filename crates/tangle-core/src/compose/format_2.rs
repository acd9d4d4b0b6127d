//! Turns the drafts of a [`Composer`] into posts of format 2.
//!
//! A **dense** post has all control posts of the feed in its past, and a **sparse** one those that concern it. A message is
//! sparse, and a `control_merge` is dense. A grant or revocation becomes a dense post, and a sparse one that names it as its
//! context. Other sparse posts cite only the latter.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::Rng;

use super::ancestors::Ancestors;
use super::signer::Signer;
use super::sparse::{Citation, Listing, NeededPosts, create_listing, find_dense_proof, select_sparse_proof};
use super::{ComposeError, Composer, Composition, RequiredAncestors};
use crate::graph::Run;
use crate::limits::{MAX_KEPT_IDS, MAX_LINKS, MAX_PARENTS};
use crate::{
    ChangeBody, ClearBody, ContentReferences, ControlField, Format2Fields, Graph, IdentityId, Kind, PostBody,
    PostFormat, PostId, PublicKey, RepetitionBody, SeenLists, VerifiedPost,
};

/// The parents of a change are divided evenly between control posts, and its target with the earlier changes.
const MAX_PARENTS_OF_ONE_CLASS: usize = MAX_PARENTS / 2;

/// What a `merge` draft becomes.
enum MergeForm {
    /// It is about the `content` entry with this index.
    Change(u32),
    /// Later control posts may need it in their pasts, as they do an epoch or an invite.
    Control,
    Plain,
}

fn classify_merge(feed: &Graph, body: &[u8]) -> Result<MergeForm, ComposeError> {
    let target = match (ChangeBody::decode(body), RepetitionBody::decode(body)) {
        (Some(ChangeBody { legacy_text: Some(_), .. }), _) => return Err(ComposeError::LegacyChange),
        (Some(change), _) => feed.get_index(&change.target),
        (_, Some(record)) => feed.get_index(&record.original_id).and_then(|original| feed.get_target(original)),
        _ if body.is_empty() || ClearBody::decode(body).is_some() => return Ok(MergeForm::Control),
        _ => None,
    };
    Ok(target.filter(|&target| feed.is_content(target)).map_or(MergeForm::Plain, MergeForm::Change))
}

/// Returns one kind for each subject of a `grant` or `revoke`.
fn split_subjects(kind: Kind) -> Vec<Kind> {
    match kind {
        Kind::Grant { identities, role } if identities.len() > 1 => {
            identities.into_iter().map(|subject| Kind::Grant { identities: vec![subject], role }).collect()
        }
        Kind::Revoke { identities, kept_role } if identities.len() > 1 => {
            identities.into_iter().map(|subject| Kind::Revoke { identities: vec![subject], kept_role }).collect()
        }
        kind => vec![kind],
    }
}

/// Reads the pages of `feed` that a message by `key` needs.
pub(super) fn prefetch_message(feed: &Graph, identity_log: &Graph, key: &PublicKey) {
    let (identity, own_posts) = (identity_log.tangle(), NeededPosts::select(identity_log, Some(key)).with_settings());
    let cite = |grant| Citation::for_message(feed, grant, &own_posts).into_parents_and_links();
    let steps: [&dyn Fn(); 2] =
        [&|| _ = feed.load_last_run(&identity, key), &|| _ = select_sparse_proof(feed, &identity).map(cite)];
    crate::visit_past_faults(steps, |step| step());
}

/// The parents and the links of a post.
type Edges = (Vec<PostId>, Vec<PostId>);

/// The state between the posts of one composition.
pub(super) struct Sequence<'a> {
    feed: &'a Graph,
    identity_log: &'a Graph,
    key: PublicKey,
    required: RequiredAncestors<'a>,
    signer: Signer<'a>,
    /// The grant that `signer` has as its role proof.
    role_grant: u32,
    /// The last dense post of the composition, and the sparse control posts after it.
    control_heads: Vec<PostId>,
    /// The context of the revocations since the last other control post.
    revocation_context: Option<PostId>,
    revocations: Vec<PostId>,
    /// By subject: its last sparse grant.
    sparse_grants: foldhash::HashMap<IdentityId, PostId>,
    /// The ancestors of content while `control_heads` is empty.
    content_ancestors: Option<Edges>,
    run: Option<Run>,
    /// The target and the ID of each change of the composition.
    changes: Vec<(u32, PostId)>,
}

impl<'a> Composer<'a> {
    /// `signer` has the proofs, which permit all `drafts`.
    pub(super) fn compose_format_2(
        &mut self,
        (feed, identity_log): (&Graph, &Graph),
        signer: Signer<'a>,
        drafts: Vec<(Kind, Bytes)>,
        post_parents: &[Vec<u32>],
        required: RequiredAncestors,
    ) -> Result<Composition, ComposeError> {
        let mut sequence = Sequence::new(feed, identity_log, signer, required);
        for (position, (kind, body)) in drafts.into_iter().enumerate() {
            let parents = post_parents.get(position).map_or(&[][..], Vec::as_slice);
            for kind in split_subjects(kind) {
                let body = body.clone();
                let id = match kind {
                    Kind::Merge => match classify_merge(feed, &body)? {
                        MergeForm::Change(target) => {
                            let leading_parents = sequence.list_change_parents(target, parents)?;
                            sequence.sign_content(kind, body, Some((target, leading_parents)))?
                        }
                        MergeForm::Control => sequence.sign_dense(Kind::ControlMerge, Default::default(), body)?,
                        MergeForm::Plain => sequence.sign_content(kind, body, None)?,
                    },
                    Kind::Content => sequence.sign_content(kind, body, None)?,
                    Kind::Grant { .. } => sequence.sign_grant(kind, Format2Fields::default(), body)?,
                    Kind::Revoke { .. } => sequence.sign_revocation(kind, Some(self.rng.random()), body, None)?,
                    Kind::KeyNotice => sequence.sign_revocation(kind, None, body, None)?,
                    kind => sequence.sign_dense(kind, Default::default(), body)?,
                };
                sequence.signer.composition.ids.push(id);
            }
        }
        sequence.finish()
    }

    /// Composes a `control_merge` that messages can cite in place of the revocations about admins. The result is empty unless
    /// that shortens them, so an admin's device calls this after each of its revocations.
    pub fn compose_summary(&mut self, feed: &Graph) -> Result<Composition, ComposeError> {
        let identity_log = feed.merge_identity_log(self.identity_log);
        let proof = select_sparse_proof(feed, &identity_log.tangle()).filter(|_| feed.format() == PostFormat::V2);
        let citation = proof.and_then(|proof| Citation::for_summary(feed, proof));
        let drafts = Vec::from_iter(citation.as_ref().map(|_| (Kind::ControlMerge, Bytes::new())));
        let Some((mut signer, citation)) = self.authorize_drafts(feed, &identity_log, &drafts)?.zip(citation) else {
            return Ok(Composition { tangle: feed.tangle(), posts: Vec::new(), ids: Vec::new() });
        };
        signer.order = feed.compute_next_order(self.timestamp);
        let own_posts = NeededPosts::select(&identity_log, Some(&self.secret_key.public_key()));
        signer.composition.posts = own_posts.list_missing_posts(feed);
        let (parents, links) = citation.with_links(own_posts.list_heads()).into_parents_and_links();
        signer.sign_with_merges(Kind::ControlMerge, ControlField::Summary.encode_mark(), &[], parents, links)?;
        Ok(signer.composition)
    }
}

impl<'a> Sequence<'a> {
    pub fn new(feed: &'a Graph, identity_log: &'a Graph, signer: Signer<'a>, required: RequiredAncestors<'a>) -> Self {
        let role_grant = signer.role_proof.and_then(|proof| feed.authority.find_role_grant(&proof, &signer.identity));
        Self {
            feed,
            identity_log,
            key: signer.secret_key.public_key(),
            required,
            signer,
            role_grant: role_grant.expect("the signer of a feed post has a role proof"),
            control_heads: Vec::new(),
            revocation_context: None,
            revocations: Vec::new(),
            sparse_grants: foldhash::HashMap::default(),
            content_ancestors: None,
            run: None,
            changes: Vec::new(),
        }
    }

    /// Joins several revocations in one post, whose receipt then covers them all.
    pub fn finish(mut self) -> Result<Composition, ComposeError> {
        if self.revocations.len() > 1 {
            let (kind, body) = ((Kind::ControlMerge, Format2Fields::default()), ControlField::Batch.encode_mark());
            self.signer.sign_with_fields(kind, body, &[], self.revocations, Vec::new())?;
        }
        Ok(self.signer.composition)
    }

    fn add_identity_posts(&mut self, identity_posts: Vec<VerifiedPost>) {
        let posts = &mut self.signer.composition.posts;
        let known_ids = foldhash::HashSet::from_iter(posts.iter().map(|post| post.id()));
        posts.extend(identity_posts.into_iter().filter(|post| !known_ids.contains(&post.id())));
    }

    /// Adds the identity posts that `ancestors` newly link to the composition, and returns the parents and the links.
    fn link_identity_logs(&mut self, mut ancestors: Ancestors, logs: &[Graph]) -> Edges {
        logs.iter().chain([self.identity_log]).for_each(|log| ancestors.link_identity_log(self.feed, log));
        self.add_identity_posts(ancestors.identity_posts);
        (ancestors.parents, ancestors.links)
    }

    fn sign_dense(&mut self, kind: Kind, fields: Format2Fields, body: Bytes) -> Result<PostId, ComposeError> {
        let (feed, required) = (self.feed, self.required);
        let epochs = Vec::from_iter(
            required.epochs.iter().filter(|&&epoch| feed.is_control(epoch)).map(|&epoch| feed.get_id(epoch)),
        );
        let (mut parents, links) = match self.control_heads.is_empty() {
            true => self.link_identity_logs(Ancestors::new(feed, &feed.list_heads()), required.identity_logs),
            false => (std::mem::take(&mut self.control_heads), Vec::new()),
        };
        parents.retain(|parent| !epochs.contains(parent));
        let dense_proof = feed.authority.get_grant_control(find_dense_proof(feed, self.role_grant)).id;
        let sparse_proof = self.signer.role_proof.replace(dense_proof);
        let id = self.signer.sign_with_fields((kind, fields), body, &epochs, parents, links)?;
        (self.signer.role_proof, self.control_heads, self.revocation_context) = (sparse_proof, vec![id], None);
        Ok(id)
    }

    /// Returns the dense grant, which only the revocations that format 1 would honor can cancel. The sparse one is the subject's
    /// role proof.
    pub fn sign_grant(&mut self, kind: Kind, fields: Format2Fields, body: Bytes) -> Result<PostId, ComposeError> {
        let dense_id = self.sign_dense(kind.clone(), fields.clone(), body)?;
        let Kind::Grant { identities, .. } = &kind else { unreachable!("`kind` is a grant") };
        let (subject, empty_log) = (identities[0], Graph::new(identities[0]));
        let known_log = self.required.identity_logs.iter().find(|log| log.tangle() == subject);
        let subject_log = self.feed.merge_identity_log(known_log.unwrap_or(&empty_log));
        let own_posts = NeededPosts::select_for_grant(self.identity_log, Some(&self.key));
        let citation = Citation::for_grant(self.feed, self.role_grant, &own_posts, &subject_log);
        let (parents, links) = citation.into_parents_and_links();
        let body = ControlField::DenseContext.encode_id(&dense_id);
        let id = self.signer.sign_with_fields((kind, fields), body, &[], parents, links)?;
        self.control_heads.push(id);
        self.sparse_grants.insert(subject, id);
        Ok(dense_id)
    }

    /// Signs a sparse `revoke` with `operation`, or a sparse `key_notice`. A `body` that cannot name a context stays as it is.
    /// The copy of another tangle's removal has `dropped_ids`, as [`create_listing`] describes.
    pub fn sign_revocation(
        &mut self,
        kind: Kind,
        operation: Option<[u8; 32]>,
        body: Bytes,
        dropped_ids: Option<&BTreeSet<PostId>>,
    ) -> Result<PostId, ComposeError> {
        let context = match self.revocation_context {
            Some(context) => context,
            None => self.sign_dense(Kind::ControlMerge, Format2Fields::default(), Bytes::new())?,
        };
        self.revocation_context = Some(context);
        let (feed, identity) = (self.feed, self.signer.identity);
        let (listing, citation, new_grant) = match &kind {
            Kind::Revoke { identities, .. } => (
                create_listing(feed, &identities[0], |_| true, dropped_ids),
                Citation::for_removal(feed, self.role_grant, &identities[0]).with_links([self.signer.key_proof]),
                // The grant of a demotion must not arrive after its `revoke`.
                self.sparse_grants.get(&identities[0]).copied(),
            ),
            _ => (
                create_listing(feed, &identity, |key| self.identity_log.get_principal(key).is_err(), dropped_ids),
                Citation::new(feed, self.role_grant)
                    .with_links(NeededPosts::select(self.identity_log, Some(&self.key)).list_heads()),
                None,
            ),
        };
        let (mut parents, links) = citation.into_parents_and_links();
        parents.extend(new_grant);
        let body = ControlField::DenseContext.append_id(&body, &context).unwrap_or(body);
        let id = self.sign_listing((kind, operation), body, listing, (parents, links))?;
        self.control_heads.push(id);
        self.revocations.push(id);
        Ok(id)
    }

    /// Moves the kept entries that exceed the limit into a chain of `control_merge` posts, each of which adopts the last.
    fn sign_listing(
        &mut self,
        (kind, operation): (Kind, Option<[u8; 32]>),
        body: Bytes,
        Listing { mut kept, spans, mut adopted }: Listing,
        (mut parents, links): Edges,
    ) -> Result<PostId, ComposeError> {
        parents.retain(|parent| Some(*parent) != adopted);
        while kept.len() > MAX_KEPT_IDS {
            let listing = Listing { kept: kept.split_off(kept.len() - MAX_KEPT_IDS), spans: Vec::new(), adopted };
            let edges = (Vec::from_iter(self.signer.role_proof), vec![self.signer.key_proof]);
            adopted = Some(self.sign_listing((Kind::ControlMerge, None), Bytes::new(), listing, edges)?);
        }
        let seen = SeenLists { has_adopted: adopted.is_some(), kept, spans };
        let fields = Format2Fields { operation, seen, ..Default::default() };
        Ok(self.signer.sign_with_fields((kind, fields), body, adopted.as_slice(), parents, links)?)
    }

    /// Returns the control posts that a message cites. It merges them first if they leave no room for the parents of a change.
    fn select_content_ancestors(&mut self) -> Result<Edges, ComposeError> {
        let (parents, links) = match &self.content_ancestors {
            _ if !self.control_heads.is_empty() => (self.control_heads.clone(), Vec::new()),
            Some(edges) => return Ok(edges.clone()),
            None => {
                let own_posts = NeededPosts::select(self.identity_log, Some(&self.key)).with_settings();
                self.add_identity_posts(own_posts.list_missing_posts(self.feed));
                Citation::for_message(self.feed, self.role_grant, &own_posts).into_parents_and_links()
            }
        };
        let edges = if parents.len() > MAX_PARENTS_OF_ONE_CLASS || links.len() > MAX_LINKS {
            let kind = (Kind::ControlMerge, Format2Fields::default());
            (vec![self.signer.sign_with_fields(kind, Bytes::new(), &[], parents, links)?], Vec::new())
        } else {
            (parents, links)
        };
        Ok(self.content_ancestors.insert(edges).clone())
    }

    /// Returns `target` and its changes among `parents` and in this composition. It merges those that exceed the limit.
    fn list_change_parents(&mut self, target: u32, parents: &[u32]) -> Result<Vec<PostId>, ComposeError> {
        let (feed, target_id) = (self.feed, self.feed.get_id(target));
        let earlier =
            parents.iter().chain(self.required.parents).filter(|&&parent| feed.get_target(parent) == Some(target));
        let mut ids = Vec::from_iter(BTreeSet::from_iter(earlier).into_iter().map(|&parent| feed.get_id(parent)));
        ids.extend(self.changes.iter().rfind(|change| change.0 == target).map(|change| change.1));
        while ids.len() >= MAX_PARENTS_OF_ONE_CLASS {
            let merged = [target_id].into_iter().chain(ids.drain(..MAX_PARENTS_OF_ONE_CLASS - 1)).collect();
            ids.push(self.sign_content(Kind::Merge, Bytes::new(), Some((target, merged)))?);
        }
        ids.insert(0, target_id);
        Ok(ids)
    }

    /// `change` has the entry of the target, and the parents that start with it.
    fn sign_content(
        &mut self,
        kind: Kind,
        body: Bytes,
        change: Option<(u32, Vec<PostId>)>,
    ) -> Result<PostId, ComposeError> {
        let ((parents, links), feed, (target, leading_parents)) =
            (self.select_content_ancestors()?, self.feed, change.unzip());
        let run = self.run.get_or_insert_with(|| feed.load_last_run(&self.signer.identity, &self.key));
        let epoch =
            PostBody::from(body.clone()).get_epoch_position().and_then(|position| self.required.epochs.get(position));
        let references = ContentReferences {
            epoch: epoch.map(|&epoch| feed.get_id(epoch)),
            has_target: target.is_some(),
            ..run.create_next_references()
        };
        let fields = Format2Fields { references: Some(references), ..Default::default() };
        let id =
            self.signer.sign_with_fields((kind, fields), body, &leading_parents.unwrap_or_default(), parents, links)?;
        run.push_post(references.sequence, id);
        self.changes.extend(target.map(|target| (target, id)));
        Ok(id)
    }
}
