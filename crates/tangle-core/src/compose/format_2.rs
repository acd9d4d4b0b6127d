//! Turns the drafts of a [`Composer`] into posts of format 2, with dense parents: every post has all control posts of the
//! feed in its past.

use bytes::Bytes;
use rand::Rng;

use super::ancestors::Ancestors;
use super::signer::Signer;
use super::{ComposeError, Composer, Composition, RequiredAncestors};
use crate::graph::Run;
use crate::limits::{MAX_LINKS, MAX_PARENTS};
use crate::{
    ChangeBody, ClearBody, ContentReferences, Format2Fields, Graph, IdentityId, Kind, PostBody, PostId, RepetitionBody,
    SeenLists,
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

/// The state between the posts of one composition.
struct Sequence<'a> {
    feed: &'a Graph,
    identity_log: &'a Graph,
    required: RequiredAncestors<'a>,
    signer: Signer<'a>,
    /// The last control post of the composition.
    last_control: Option<PostId>,
    /// The parents and links of content while there is no `last_control`.
    content_ancestors: Option<(Vec<PostId>, Vec<PostId>)>,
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
        let (last_control, content_ancestors, run, changes) = Default::default();
        let mut sequence =
            Sequence { feed, identity_log, required, signer, last_control, content_ancestors, run, changes };
        for (position, (kind, body)) in drafts.into_iter().enumerate() {
            let parents = post_parents.get(position).map_or(&[][..], Vec::as_slice);
            for kind in split_subjects(kind) {
                let (kind, target) = match kind {
                    Kind::Merge => match classify_merge(feed, &body)? {
                        MergeForm::Change(target) => (Kind::Merge, Some(target)),
                        MergeForm::Control => (Kind::ControlMerge, None),
                        MergeForm::Plain => (Kind::Merge, None),
                    },
                    kind => (kind, None),
                };
                let id = if kind.is_control() {
                    let operation = matches!(kind, Kind::Revoke { .. }).then(|| self.rng.random());
                    let fields =
                        Format2Fields { operation, seen: sequence.list_seen_posts(&kind), ..Default::default() };
                    sequence.sign_control(kind, fields, body.clone())?
                } else {
                    let leading_parents =
                        target.map(|target| sequence.list_change_parents(target, parents)).transpose()?;
                    sequence.sign_content(kind, body.clone(), target.zip(leading_parents))?
                };
                sequence.signer.composition.ids.push(id);
            }
        }
        Ok(sequence.signer.composition)
    }
}

impl Sequence<'_> {
    /// A dense post has the control posts in its past, and so keeps none.
    fn list_seen_posts(&self, kind: &Kind) -> SeenLists {
        let identity: &IdentityId = &self.signer.identity;
        let spans = match kind {
            Kind::Revoke { identities, .. } => {
                identities.iter().flat_map(|subject| self.feed.list_spans(subject, |_| true)).collect()
            }
            Kind::KeyNotice => self.feed.list_spans(identity, |key| self.identity_log.get_principal(key).is_err()),
            _ => Vec::new(),
        };
        SeenLists { spans, ..SeenLists::default() }
    }

    /// Adds the identity posts that `ancestors` newly link to the composition, and returns the parents and the links.
    fn link_identity_logs(&mut self, mut ancestors: Ancestors, logs: &[Graph]) -> (Vec<PostId>, Vec<PostId>) {
        logs.iter().chain([self.identity_log]).for_each(|log| ancestors.link_identity_log(self.feed, log));
        let posts = &mut self.signer.composition.posts;
        let known_ids = foldhash::HashSet::from_iter(posts.iter().map(|post| post.id()));
        posts.extend(ancestors.identity_posts.into_iter().filter(|post| !known_ids.contains(&post.id())));
        (ancestors.parents, ancestors.links)
    }

    fn sign_control(&mut self, kind: Kind, fields: Format2Fields, body: Bytes) -> Result<PostId, ComposeError> {
        let (feed, required) = (self.feed, self.required);
        let epochs = Vec::from_iter(
            required.epochs.iter().filter(|&&epoch| feed.is_control(epoch)).map(|&epoch| feed.get_id(epoch)),
        );
        let (mut parents, links) = match self.last_control {
            Some(last_control) => (vec![last_control], Vec::new()),
            None => self.link_identity_logs(Ancestors::new(feed, &feed.list_heads()), required.identity_logs),
        };
        parents.retain(|parent| !epochs.contains(parent));
        Ok(*self.last_control.insert(self.signer.sign_with_fields((kind, fields), body, &epochs, parents, links)?))
    }

    /// Returns the control heads, and the heads of the signer's identity log that those lack.
    fn select_content_ancestors(&mut self) -> Result<(Vec<PostId>, Vec<PostId>), ComposeError> {
        if self.last_control.is_none() && self.content_ancestors.is_none() {
            let mut ancestors = Ancestors::from_parents(self.feed, &self.feed.list_heads());
            ancestors.link_known_heads(self.feed, self.identity_log);
            let (parents, links) = self.link_identity_logs(ancestors, &[]);
            if parents.len() > MAX_PARENTS_OF_ONE_CLASS || links.len() > MAX_LINKS {
                self.sign_control(Kind::ControlMerge, Format2Fields::default(), Bytes::new())?;
            }
            self.content_ancestors = Some((parents, links));
        }
        Ok(self
            .last_control
            .map_or_else(|| self.content_ancestors.clone().unwrap_or_default(), |id| (vec![id], Vec::new())))
    }

    /// Returns `target` and its changes among `parents` and in this composition. It merges those that exceed the limit.
    fn list_change_parents(&mut self, target: u32, parents: &[u32]) -> Result<Vec<PostId>, ComposeError> {
        let (feed, target_id) = (self.feed, self.feed.get_id(target));
        let earlier =
            parents.iter().chain(self.required.parents).filter(|&&parent| feed.get_target(parent) == Some(target));
        let mut ids = Vec::from_iter(
            std::collections::BTreeSet::from_iter(earlier).into_iter().map(|&parent| feed.get_id(parent)),
        );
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
        let key = self.signer.secret_key.public_key();
        let run = self.run.get_or_insert_with(|| feed.load_last_run(&self.signer.identity, &key));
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
