//! Composes the posts of a conversion, and the copies that keep the roles of its two tangles equal.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::format_2::Sequence;
use super::membership::build_identity_logs;
use super::{ComposeError, Composer, Composition, RequiredAncestors};
use crate::{
    ControlField, Format2Fields, GrantCopy, Graph, Kind, PostFormat, PostId, RemovalCopy, TangleId, VerifiedPost,
};

impl Composer<'_> {
    /// Composes a `key_notice` in `feed`. One by the owner converts the feed to the first of `successors`, or upholds that
    /// conversion. The others are superseded.
    pub fn compose_key_notice(&mut self, feed: &Graph, successors: &[TangleId]) -> Result<Composition, ComposeError> {
        let append_id = |body: Bytes, id| ControlField::Successor.append_id(&body, id);
        let body = successors.iter().try_fold(Bytes::new(), append_id).expect("a body of fields takes another");
        self.compose_feed_post(feed, Kind::KeyNotice, body)
    }

    /// Composes a grant for each of `copies`, which links the valid ones of `subject_posts`, the subjects' identity logs.
    pub fn compose_grant_copies(
        &mut self,
        feed: &Graph,
        copies: &[GrantCopy],
        subject_posts: &[VerifiedPost],
    ) -> Result<Composition, ComposeError> {
        let logs = build_identity_logs(copies.iter().map(|copy| &copy.identity), subject_posts);
        let required = RequiredAncestors { identity_logs: &logs, ..Default::default() };
        let drafts = Vec::from_iter(copies.iter().map(|copy| {
            (
                Kind::Grant { identities: vec![copy.identity], role: copy.role },
                ControlField::Source.encode_id(&copy.source),
            )
        }));
        self.compose_copies(feed, drafts, required, |sequence, position, (kind, body)| {
            sequence.sign_grant(
                kind,
                Format2Fields { seniors: copies[position].seniors.clone(), ..Default::default() },
                body,
            )
        })
    }

    /// Composes a `revoke` for each of `copies`. In format 2 all copies of one revocation share an operation, and they have seen
    /// neither the subjects' messages nor their grants and revocations `dropped_ids`.
    pub fn compose_removal_copies(
        &mut self,
        feed: &Graph,
        copies: &[RemovalCopy],
        dropped_ids: &BTreeSet<PostId>,
    ) -> Result<Composition, ComposeError> {
        let drafts = Vec::from_iter(copies.iter().map(|copy| {
            let kind = Kind::Revoke { identities: vec![copy.identity], kept_role: copy.kept_role };
            let body = ControlField::Source.encode_id(&copy.source);
            let marked_body = ControlField::Departure.append_id(&body, &copy.source).filter(|_| copy.is_departure);
            (kind, marked_body.unwrap_or(body))
        }));
        self.compose_copies(feed, drafts, RequiredAncestors::default(), |sequence, position, (kind, body)| {
            sequence.sign_revocation(kind, Some(copies[position].source.0), body, Some(dropped_ids))
        })
    }

    /// In format 2, `sign_draft` signs each of `drafts`, given with its position.
    fn compose_copies(
        &mut self,
        feed: &Graph,
        drafts: Vec<(Kind, Bytes)>,
        required: RequiredAncestors,
        sign_draft: impl Fn(&mut Sequence, usize, (Kind, Bytes)) -> Result<PostId, ComposeError>,
    ) -> Result<Composition, ComposeError> {
        let identity_log = feed.merge_identity_log(self.identity_log);
        let signer = self.authorize_drafts(feed, &identity_log, &drafts)?;
        let Some(mut signer) = signer.filter(|_| feed.format() == PostFormat::V2) else {
            return self.compose_sequence(feed, drafts, required);
        };
        signer.order = feed.compute_next_order(self.timestamp);
        let mut sequence = Sequence::new(feed, &identity_log, signer, required);
        let ids = drafts.into_iter().enumerate().map(|(position, draft)| sign_draft(&mut sequence, position, draft));
        let ids = ids.collect::<Result<_, _>>()?;
        Ok(Composition { ids, ..sequence.finish()? })
    }
}
