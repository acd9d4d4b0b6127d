//! Signs a feed's key posts: chooses or announces the epoch for new bodies, shares an epoch, and requests one.

use std::collections::BTreeMap;

use bytes::Bytes;
use tangle_core::encryption::{Audience, BodyKey, Epoch, EpochOrigin, EpochSecret, KeyPost, build_key_parts};
use tangle_core::limits::MAX_EPOCH_LINKS;
use tangle_core::{
    ComposeError, Composer, Composition, Graph, IdentityId, Kind, PostId, PostParts, PublicKey, RequiredAncestors,
    SecretKey, TangleId, VerifiedPost,
};
use tangle_sync::Time;

use super::SealingRight;
use super::log_selection::select_posts_to_link;
use super::rows::{EpochRow, RequestRow};
use crate::Result;
use crate::limits::MAX_KEPT_OWN_EPOCHS;
use crate::node::Context;
use crate::node::values::Table;

/// By feed, the latest epochs that this device announced. If damage destroys an unsaved announcement, they still open
/// the posts that a repair signs again.
pub(super) const OWN_EPOCHS: Table<Vec<(PostId, EpochSecret)>> = Table::new("own-epochs/1/");

/// An epoch that was usable for a new post.
#[derive(Clone)]
pub(super) struct WritingEpoch {
    pub index: u32,
    pub id: PostId,
    pub secret: EpochSecret,
    /// The last entry of the feed at that time.
    last_entry: (u32, PostId),
    /// The number of revocations in the identity log at that time.
    key_revocation_count: usize,
}

/// The signer, unless that is the device's key, and the kind of the post that an epoch is announced for.
pub(super) type PlannedPost<'a> = (Option<&'a SecretKey>, &'a Kind);

/// The recipients of a key post, and the identity logs that it must link for them to follow from its past.
pub(super) struct Recipients {
    pub keys: Vec<(IdentityId, PublicKey)>,
    identity_logs: Vec<Graph>,
}

fn get_last_entry(graph: &Graph) -> (u32, PostId) {
    (graph.len() - 1, graph.get_id(graph.len() - 1))
}

impl Context {
    /// Returns a held epoch that is usable for this device's next post in the non-empty `feed`.
    pub(super) fn find_usable_epoch(&mut self, feed: TangleId) -> Result<Option<WritingEpoch>> {
        let key_revocation_count = self.identity.revocations.len();
        if let Some(epoch) = self.keyring.writing_epochs.get_mut(&feed)
            && epoch.key_revocation_count == key_revocation_count
            && let Some(last_entry) = self.engine.get_store_mut().read_uncommitted_graph(&feed, |graph| {
                let (index, id) = epoch.last_entry;
                let is_usable = index < graph.len()
                    && graph.get_id(index) == id
                    && !graph.iterate_control_posts(index + 1..graph.len()).any(|post| post.kind().is_revocation());
                is_usable.then(|| get_last_entry(graph))
            })?
        {
            epoch.last_entry = last_entry;
            return Ok(Some(epoch.clone()));
        }
        self.keyring.writing_epochs.remove(&feed);
        self.scan_key_posts(feed)?;
        let right = self.get_sealing_right(feed)?;
        let private_epoch = self.find_writable_private_epoch(&feed);
        let mut heads = self.get_key_rows(feed).list_heads()?.into_iter();
        let epoch = self.engine.get_store_mut().read_uncommitted_graph(&feed, |graph| {
            // The next post links the whole identity log.
            self.identity.revocations.keys().all(|id| graph.get_index(id).is_some()).then_some(())?;
            let is_permitted = |row: &EpochRow| match graph.is_private_epoch(row.index) {
                true => {
                    right != SealingRight::Members && row.epoch.origin.key == self.key && Some(row.id) == private_epoch
                }
                false => right != SealingRight::OwnKeys,
            };
            let EpochRow { index, id, secret, .. } = heads.rfind(|row| {
                !row.has_irregular_parts && is_permitted(row) && graph.get_next_past().is_feed_epoch_usable(row.index)
            })?;
            Some(WritingEpoch { index, id, secret: secret?, last_entry: get_last_entry(graph), key_revocation_count })
        })?;
        self.keyring.writing_epochs.extend(epoch.clone().map(|epoch| (feed, epoch)));
        Ok(epoch)
    }

    /// Announces an epoch unless this device holds a usable one. Returns whether it did.
    pub(in crate::node) fn ensure_feed_epoch(&mut self, now: Time, feed: TangleId) -> Result<bool> {
        let is_needed = self.find_usable_epoch(feed)?.is_none();
        if is_needed {
            self.announce_feed_epoch(now, feed, None)?;
        }
        Ok(is_needed)
    }

    /// Announces an epoch that is sealed to all members, and that encrypts the held epochs which no other opens.
    /// It signs nothing if the announcement would release a held revocation that forbids `planned_post`.
    pub(in crate::node) fn announce_feed_epoch(
        &mut self,
        now: Time,
        feed: TangleId,
        planned_post: Option<PlannedPost>,
    ) -> Result<()> {
        self.ensure_identity_epoch(now)?;
        let secret = EpochSecret::generate(&mut self.rng);
        let epoch =
            Epoch::from_secret(EpochOrigin { tangle: feed, identity: self.identity.id, key: self.key }, &secret);
        let mut heads = self.get_key_rows(feed).list_heads()?;
        heads.truncate(MAX_EPOCH_LINKS);
        let Recipients { keys, identity_logs } = self.list_recipients(feed, &Audience::AllMembers)?;
        let parts =
            build_key_parts((&epoch, &secret), seal_links(&heads, &secret), keys).map_err(ComposeError::from)?;
        let post = KeyPost::Epoch { commitment: epoch.commitment, parts: parts.root };
        let (index, id) = self.sign_key_post(now, feed, (post, Some(parts)), &heads, &identity_logs, planned_post)?;

        self.hold_own_epoch(EpochRow::new(index, id, epoch), &secret);
        heads.into_iter().for_each(|head| self.get_key_rows(feed).put_epoch(&EpochRow { is_linked: true, ..head }));
        self.keyring.forget_writing_epoch(&feed);
        Ok(())
    }

    /// Stores the new feed of `root` together with its first epoch, and a `merge` that has `body` encrypted.
    pub fn start_encrypted_feed(&mut self, now: Time, mut root: Composition, body: &[u8]) -> Result<TangleId> {
        let (feed, identity, secret) = (root.tangle, self.identity.id, EpochSecret::generate(&mut self.rng));
        let epoch = Epoch::from_secret(EpochOrigin { tangle: feed, identity, key: self.key }, &secret);
        let predecessor = root.posts[0].header().format_2.as_ref().and_then(|fields| fields.predecessor);
        let ids = Vec::from_iter([feed].into_iter().chain(predecessor));
        let keys = self.identity.log.get_next_past().list_recipient_keys(&ids, &identity, &Audience::AllMembers);
        let recipients = keys.into_iter().map(|key| (identity, key)).collect();
        let parts = build_key_parts((&epoch, &secret), Bytes::new(), recipients).map_err(ComposeError::from)?;
        let announcement = KeyPost::Epoch { commitment: epoch.commitment, parts: parts.root };
        let id = self.append_merge(now, &mut root, announcement.encode(), &[])?;
        let row = EpochRow::new(root.posts.len() as u32 - 1, id, epoch);
        let body = BodyKey::derive(&secret, &feed, &id, (identity, self.key)).encrypt_body(body, &mut self.rng);
        self.append_merge(now, &mut root, body, &[row.index])?;
        self.insert_composition(root.with_parts(parts))?;
        self.hold_own_epoch(row, &secret);
        Ok(feed)
    }

    /// Adds a post to `feed`, which has all posts of a new feed.
    fn append_merge(&mut self, now: Time, feed: &mut Composition, body: Bytes, epochs: &[u32]) -> Result<PostId> {
        let mut graph = Graph::new(feed.tangle);
        graph.insert(feed.posts.clone());
        let Self { secret_key, identity, clock, rng, .. } = self;
        let mut composer = Composer { secret_key, identity_log: &identity.log, timestamp: clock.get_time_ms(now), rng };
        let Composition { posts, ids, .. } = composer.compose_sequence(
            &graph,
            vec![(Kind::Merge, body)],
            RequiredAncestors { epochs, ..Default::default() },
        )?;
        feed.posts.extend(posts);
        Ok(ids[0])
    }

    pub(super) fn hold_own_epoch(&mut self, row: EpochRow, secret: &EpochSecret) {
        let feed = row.epoch.origin.tangle;
        let mut own_epochs = OWN_EPOCHS.get(self.get_store(), &feed.0).unwrap_or_default();
        own_epochs.insert(0, (row.id, secret.clone()));
        own_epochs.truncate(MAX_KEPT_OWN_EPOCHS);
        OWN_EPOCHS.put(self.get_store_mut(), &feed.0, &own_epochs);
        self.get_key_rows(feed).put_epoch(&EpochRow { secret: Some(secret.clone()), ..row });
    }

    /// Seals the held epoch `row` to `audience`, which must be that of `target`, or without one this device's key.
    /// Returns false, and signs nothing, if the audience has no member with a key.
    pub(in crate::node) fn share_epoch(
        &mut self,
        now: Time,
        row: &EpochRow,
        target: Option<PostId>,
        audience: &Audience,
    ) -> Result<bool> {
        self.ensure_identity_epoch(now)?;
        let feed = row.epoch.origin.tangle;
        let Recipients { keys, identity_logs } = self.list_recipients(feed, audience)?;
        let Some(secret) = row.secret.as_ref().filter(|_| !keys.is_empty()) else { return Ok(false) };
        let parts = build_key_parts((&row.epoch, secret), Bytes::new(), keys).map_err(ComposeError::from)?;
        let post = KeyPost::Share { target, parts: parts.root };
        let (index, _) =
            self.sign_key_post(now, feed, (post, Some(parts)), std::slice::from_ref(row), &identity_logs, None)?;
        self.get_key_rows(feed).put_source(row.index, target, index);
        target.map_or(Ok(()), |target| self.record_answer(feed, (row.index, target), self.identity.id))?;
        Ok(true)
    }

    /// Asks for the gap `row`. A repeated request asks twice as many members, because the earlier answers were wrong.
    pub(in crate::node) fn request_epoch(&mut self, now: Time, row: EpochRow) -> Result<()> {
        let feed = row.epoch.origin.tangle;
        let answer_count = row.own_request.map_or(1, |(_, count)| count.saturating_mul(2));
        let post = KeyPost::Request { answer_count };
        let (index, id) = self.sign_key_post(now, feed, (post, None), std::slice::from_ref(&row), &[], None)?;
        let mut rows = self.get_key_rows(feed);
        rows.put_request(&RequestRow { epoch_index: row.index, index, id, answer_count, answerers: Vec::new() });
        rows.put_epoch(&EpochRow { own_request: Some((id, answer_count)), ..row });
        Ok(())
    }

    /// Asks for all of `gaps` in one post, which devices of release 90e0eba8 do not answer.
    pub(in crate::node) fn request_epochs(&mut self, now: Time, feed: TangleId, gaps: &[EpochRow]) -> Result<()> {
        let post = KeyPost::BatchRequest { epoch_count: gaps.len() as u8 };
        self.sign_key_post(now, feed, (post, None), gaps, &[], None).map(drop)
    }

    /// Counts a share by `answerer`, if its target is an open request for its epoch.
    pub(super) fn record_answer(
        &mut self,
        feed: TangleId,
        (epoch_index, target): (u32, PostId),
        answerer: IdentityId,
    ) -> Result<()> {
        let mut rows = self.get_key_rows(feed);
        if let Some(mut request) = rows.get_request(epoch_index, &target)?
            && !request.answerers.contains(&answerer)
        {
            request.answerers.push(answerer);
            rows.put_request(&request);
        }
        Ok(())
    }

    pub(super) fn list_recipients(&mut self, feed: TangleId, audience: &Audience) -> Result<Recipients> {
        let (store, own_log) = (self.engine.get_store_mut(), &self.identity.log);
        let members =
            store.read_uncommitted_graph(&feed, |graph| graph.get_next_past().list_audience_members(audience))?;
        let mut identity_logs = Vec::new();
        for member in members.iter().filter(|member| **member != own_log.tangle()) {
            if !store.contains_tangle(member) {
                continue;
            }
            let list_heads = |log: &Graph| Vec::from_iter(log.list_heads().into_iter().map(|head| log.get_id(head)));
            let heads = store.read_uncommitted_graph(member, |log| log.is_identity_log().then(|| list_heads(log)))?;
            let has_new_head = |graph: &Graph| heads.iter().flatten().any(|head| graph.get_index(head).is_none());
            if store.read_uncommitted_graph(&feed, has_new_head)? {
                let log = store.read_uncommitted_graph(member, Graph::clone)?;
                let selection = store.read_uncommitted_graph(&feed, |graph| select_posts_to_link(graph, &log))?;
                identity_logs.push(selection.unwrap_or(log));
            }
        }
        let keys = store.read_uncommitted_graph(&feed, |graph| {
            let logs = identity_logs.iter().chain([own_log]);
            let logs = BTreeMap::from_iter(logs.map(|log| (log.tangle(), graph.merge_identity_log(log))));
            let ids = graph.list_scope_ids();
            let list_keys = |&member: &IdentityId| {
                let past = logs.get(&member).map_or(graph, |log| log).get_next_past();
                past.list_recipient_keys(&ids, &member, audience).into_iter().map(move |key| (member, key))
            };
            members.iter().flat_map(list_keys).collect()
        })?;
        Ok(Recipients { keys, identity_logs })
    }

    /// Fails unless the planned post would be permitted after `earlier_posts`.
    pub(super) fn check_planned_post(
        &mut self,
        now: Time,
        feed: TangleId,
        (signer, kind): PlannedPost,
        earlier_posts: &[VerifiedPost],
    ) -> Result<()> {
        self.build_composition(now, feed, signer, earlier_posts, |composer, graph| {
            composer.check_feed_post(graph, kind.clone())
        })
    }

    /// Returns the log index and the ID of the post.
    pub(super) fn sign_key_post(
        &mut self,
        now: Time,
        feed: TangleId,
        (post, parts): (KeyPost, Option<PostParts>),
        epochs: &[EpochRow],
        identity_logs: &[Graph],
        planned_post: Option<PlannedPost>,
    ) -> Result<(u32, PostId)> {
        let epochs = Vec::from_iter(epochs.iter().map(|row| row.index));
        let required = RequiredAncestors { epochs: &epochs, parents: &[], identity_logs };
        let ids = tangle_store::Store::insert_repeatably(self, |context| {
            let composition = context.compose_posts(now, feed, None, |composer, graph| {
                let composition = composer.compose_sequence(graph, vec![(Kind::Merge, post.encode())], required)?;
                Ok(parts.into_iter().fold(composition, Composition::with_parts))
            })?;
            planned_post.map_or(Ok(()), |post| context.check_planned_post(now, feed, post, &composition.posts))?;
            context.insert_composition(composition)
        })?;
        let index = self.get_store_mut().read_uncommitted_graph(&feed, |graph| graph.get_index(&ids[0]))?;
        Ok((index.ok_or(crate::error::DiskError::Repairing { tangle: feed })?, ids[0]))
    }
}

/// Returns the common part of the epoch with `secret` whose first parents are the held epochs `earlier`.
pub(super) fn seal_links(earlier: &[EpochRow], secret: &EpochSecret) -> Bytes {
    earlier.iter().filter_map(|row| Some(row.epoch.seal_link(row.secret.as_ref()?, secret))).flatten().collect()
}
