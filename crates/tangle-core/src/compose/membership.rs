//! Composes grants and removals for any number of people, all or none.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use super::{ComposeError, Composer, Composition, RequiredAncestors};
use crate::limits::MAX_SUBJECTS;
use crate::{ControlField, Graph, IdentityId, Kind, Member, PostFormat, PostId, RemovalCause, Role, VerifiedPost};

/// One subject of a `revoke`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Removal {
    pub identity: IdentityId,
    /// The highest role whose grants stay.
    pub kept_role: Option<Role>,
    pub cause: Option<RemovalCause>,
    /// The `revoke` that it copies from the other tangle of a converted feed.
    pub source: Option<PostId>,
}

impl Removal {
    /// Returns a removal that keeps no role and belongs to no cascade.
    pub fn new(identity: IdentityId) -> Self {
        Self { identity, kept_role: None, cause: None, source: None }
    }
}

impl From<(IdentityId, Option<Role>)> for Removal {
    fn from((identity, kept_role): (IdentityId, Option<Role>)) -> Self {
        Self { kept_role, ..Self::new(identity) }
    }
}

impl Composer<'_> {
    /// Composes a `grant` (`ids[0]`), and a `revoke` for the subjects that it demotes. The grant links
    /// the valid ones of `subject_posts`, the subjects' identity logs.
    pub fn compose_grant(
        &mut self,
        feed: &Graph,
        identities: Vec<IdentityId>,
        role: Role,
        subject_posts: &[VerifiedPost],
        body: Bytes,
    ) -> Result<Composition, ComposeError> {
        self.compose_grant_after(feed, identities, role, subject_posts, &|_| body.clone(), &[])
    }

    /// Like [`Composer::compose_grant`], with the distinct entries `required_parents` in the grant's past. In format 2 each
    /// subject gets a grant of its own, so `create_body` is called with the range of `identities` that a grant names.
    pub fn compose_grant_after(
        &mut self,
        feed: &Graph,
        identities: Vec<IdentityId>,
        role: Role,
        subject_posts: &[VerifiedPost],
        create_body: &dyn Fn(Range<usize>) -> Bytes,
        required_parents: &[u32],
    ) -> Result<Composition, ComposeError> {
        let subject_logs = build_identity_logs(identities.iter(), subject_posts);
        let required = RequiredAncestors { epochs: &[], parents: required_parents, identity_logs: &subject_logs };
        let drafts = match feed.format() {
            PostFormat::V2 if identities.len() > 1 => {
                let draft_single =
                    |(index, identity)| draft_grant(feed, vec![identity], role, create_body(index..index + 1));
                identities.into_iter().enumerate().flat_map(draft_single).collect()
            }
            _ => draft_grant(feed, identities.clone(), role, create_body(0..identities.len())),
        };
        self.compose_sequence(feed, drafts, required)
    }

    /// Like [`Composer::compose_grant`], with as many posts as the roles and the limit on subjects require.
    pub fn compose_grants(
        &mut self,
        feed: &Graph,
        members: &[Member],
        subject_posts: &[VerifiedPost],
    ) -> Result<Composition, ComposeError> {
        self.compose_grants_with(feed, members, subject_posts, true)
    }

    /// Like [`Composer::compose_grants`], which it equals if `has_demotions`. Otherwise it omits the `revoke` posts.
    pub fn compose_grants_with(
        &mut self,
        feed: &Graph,
        members: &[Member],
        subject_posts: &[VerifiedPost],
        has_demotions: bool,
    ) -> Result<Composition, ComposeError> {
        let mut drafts = Vec::new();
        for role in [Role::Owner, Role::Admin, Role::Writer, Role::Reader] {
            let identities: Vec<_> =
                members.iter().filter(|member| member.role == role).map(|member| member.identity).collect();
            drafts.extend(
                identities.chunks(MAX_SUBJECTS).flat_map(|chunk| draft_grant(feed, chunk.to_vec(), role, Bytes::new())),
            );
        }
        drafts.retain(|(kind, _)| has_demotions || !kind.is_revocation());
        let subject_logs = build_identity_logs(members.iter().map(|member| &member.identity), subject_posts);
        self.compose_sequence(feed, drafts, RequiredAncestors { identity_logs: &subject_logs, ..Default::default() })
    }

    /// Composes as many `revoke` posts as the limit on subjects requires.
    pub fn compose_removals(&mut self, feed: &Graph, identities: &[IdentityId]) -> Result<Composition, ComposeError> {
        self.compose_revocations(feed, &Vec::from_iter(identities.iter().copied().map(Removal::new)))
    }

    /// Like [`Composer::compose_removals`], with a kept role and a cause for each of `subjects`.
    pub fn compose_revocations(&mut self, feed: &Graph, subjects: &[Removal]) -> Result<Composition, ComposeError> {
        if subjects.len() > 1 && subjects.iter().any(|subject| subject.identity == self.identity_log.tangle()) {
            return Err(crate::Rejection::SelfRevocationWithOthers.into());
        }
        let mut identities_by_terms = BTreeMap::<_, Vec<_>>::new();
        for &Removal { identity, kept_role, cause, source } in subjects {
            identities_by_terms.entry((cause, kept_role, source)).or_default().push(identity);
        }
        let drafts = identities_by_terms.iter().flat_map(|(&(cause, kept_role, source), identities)| {
            let body = cause.map(RemovalCause::encode).unwrap_or_default();
            let body = source.and_then(|source| ControlField::Source.append_id(&body, &source)).unwrap_or(body);
            let chunks = identities.chunks(MAX_SUBJECTS);
            chunks.map(move |chunk| (Kind::Revoke { identities: chunk.to_vec(), kept_role }, body.clone()))
        });
        self.compose_sequence(feed, drafts.collect(), RequiredAncestors::default())
    }
}

fn draft_grant(feed: &Graph, identities: Vec<IdentityId>, role: Role, body: Bytes) -> Vec<(Kind, Bytes)> {
    let demoted: Vec<_> = identities.iter().copied().filter(|identity| feed.get_role(identity) > Some(role)).collect();
    let mut drafts = vec![(Kind::Grant { identities, role }, body)];
    if !demoted.is_empty() {
        drafts.push((Kind::Revoke { identities: demoted, kept_role: Some(role) }, Bytes::new()));
    }
    drafts
}

pub(super) fn build_identity_logs<'a>(
    identities: impl Iterator<Item = &'a IdentityId>,
    posts: &[VerifiedPost],
) -> Vec<Graph> {
    let mut posts_by_identity: BTreeMap<IdentityId, Vec<VerifiedPost>> = BTreeMap::new();
    for post in posts.iter().filter(|post| post.kind().is_in_identity_log()) {
        posts_by_identity.entry(post.tangle()).or_default().push(post.clone());
    }
    let create_log = |identity: &IdentityId| {
        let mut log = Graph::new(*identity);
        log.insert(posts_by_identity.remove(identity)?);
        Some(log)
    };
    identities.filter_map(create_log).collect()
}
