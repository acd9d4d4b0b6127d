//! A conversation is a members-only feed whose first name starts with [`NAME_PREFIX`], and in which only two people have ever had a role.
//! A name that a user has chosen is escaped, so that it never starts so.

use std::borrow::Cow;
use std::collections::BTreeSet;

use tangle_core::{Graph, IdentityId, Kind, Role, RootTerms, TangleId};
use tangle_sync::Time;

use super::{PURPOSE, RequestKind};
use crate::error::ConversationError;
use crate::limits::MAX_NAME_BYTES;
use crate::node::values::{Table, encode_record};
use crate::view::annotations::{Annotation, SealedValue, list_person_keys};
use crate::view::limits::{MAX_ANSWERED_REQUESTS, MAX_REQUEST_ENVELOPES};
use crate::view::select_unique_match;
use crate::{Contact, DeviceNode, Result};

/// The names of both people follow it, which is what earlier releases show.
const NAME_PREFIX: &str = "✉ ";
const NAME_SEPARATOR: &str = ", ";
/// A word joiner, which earlier releases show as nothing.
const NAME_ESCAPE: char = '\u{2060}';
/// The requests that this device has sent, by the hash of the conversation or closure, the shared feed and the key.
/// The request of a key that a recovery has revoked may not count.
const SENT_REQUESTS: Table<()> = Table::new("conversation-request/1/");
/// The owners of the personal feeds that this device has asked for. They name those feeds until a grant arrives.
const REQUESTED_FEED_NAMES: Table<String> = Table::new("requested-feed-name/1/");

/// Earlier releases did not escape names, so the separator counts too, unless the name may have been cut before it.
fn is_conversation_name(name: &str) -> bool {
    name.starts_with(NAME_PREFIX) && (name.contains(NAME_SEPARATOR) || name.len() + char::MAX_LEN_UTF8 > MAX_NAME_BYTES)
}

fn needs_escape(name: &str) -> bool {
    name.trim_start_matches(NAME_ESCAPE).starts_with(NAME_PREFIX)
}

/// Returns the first name to store for a feed that a user has called `name`.
pub(crate) fn escape_feed_name(name: &str) -> Cow<'_, str> {
    if needs_escape(name) { format!("{NAME_ESCAPE}{name}").into() } else { name.into() }
}

pub(crate) fn unescape_feed_name(name: String) -> String {
    name.strip_prefix(NAME_ESCAPE).filter(|rest| needs_escape(rest)).map(str::to_owned).unwrap_or(name)
}

fn find_other_member(graph: &Graph, own_identity: IdentityId) -> Option<IdentityId> {
    let owner = graph.get_root().filter(|_| !graph.is_public() && graph.get_granted_identity_count() == 2)?.identity();
    let guest = graph.iterate_control_posts(0..graph.len()).find_map(|post| match post.kind() {
        Kind::Grant { identities, .. } => identities.iter().copied().find(|identity| *identity != owner),
        _ => None,
    })?;
    [(owner, guest), (guest, owner)].into_iter().find(|(own, _)| *own == own_identity).map(|(_, peer)| peer)
}

impl DeviceNode {
    /// Returns the other person if `feed` is a conversation, followed or not.
    pub fn find_peer(&mut self, feed: TangleId) -> Result<Option<IdentityId>> {
        if !self.read_escaped_name(self.get_first_tangle(feed))?.is_some_and(|name| is_conversation_name(&name)) {
            return Ok(None);
        }
        let identity = self.get_identity();
        Ok(self.get_store_mut().read_uncommitted_graph(&feed, |graph| find_other_member(graph, identity))?)
    }

    /// Tells, without reading the disk, whether `feed` is known to have the name of a conversation.
    pub(crate) fn has_conversation_name(&self, feed: &TangleId) -> bool {
        self.get_stored_feed_name(&self.get_first_tangle(*feed)).is_some_and(|name| is_conversation_name(&name))
    }

    /// A conversion takes the present name, so only its predecessor tells whether a feed is a conversation.
    fn get_first_tangle(&self, feed: TangleId) -> TangleId {
        self.get_successors().find_predecessor(&feed).unwrap_or(feed)
    }

    pub(super) fn has_both_members(&mut self, feed: TangleId, peer: IdentityId) -> Result<bool> {
        let members = [self.get_identity(), peer];
        let has_both = |graph: &Graph| members.iter().all(|member| graph.get_role(member).is_some());
        Ok(self.get_store_mut().read_uncommitted_graph(&feed, has_both)?)
    }

    /// Returns the name that users see: for a conversation, the other person's.
    pub fn get_feed_title(&mut self, feed: TangleId) -> Result<Option<String>> {
        match self.find_peer(feed)? {
            Some(peer) => self.read_feed(feed, |reader| reader.get_name(&peer)).map(Some),
            None => Ok(self.get_feed_name(feed)?.or_else(|| REQUESTED_FEED_NAMES.get(self.get_store(), &feed.0))),
        }
    }

    /// Lists the followed conversations with `peer`, by ID. There are several if they were started concurrently.
    pub fn list_conversations(&mut self, peer: IdentityId) -> Result<Vec<TangleId>> {
        let mut feeds = Vec::new();
        for feed in self.list_followed_feeds() {
            feeds.extend((self.find_peer(feed)? == Some(peer)).then_some(feed));
        }
        Ok(feeds)
    }

    /// Lists the conversations with `peer` that have been accepted, and of which no post has arrived.
    pub fn list_unloaded_conversations(&mut self, peer: IdentityId) -> Result<Vec<TangleId>> {
        let mut feeds = self.list_requested_conversations(peer)?;
        feeds.retain(|feed| self.is_feed_followed(feed) && self.get_store().get_committed_log(feed).is_empty());
        Ok(feeds)
    }

    /// Lists the conversations with `peer` that this person has unfollowed, and not left. Those that this device lacks are
    /// known by their requests.
    pub fn list_suspended_conversations(&mut self, peer: IdentityId) -> Result<Vec<TangleId>> {
        let (requested_feeds, mut feeds) = (self.list_requested_conversations(peer)?, Vec::new());
        for feed in self.list_unfollowed_feeds() {
            let is_suspended = match self.get_store().contains_tangle(&feed) {
                _ if self.is_feed_left(&feed) => false,
                true => match self.read_escaped_name(feed)? {
                    Some(_) => self.find_peer(feed)? == Some(peer),
                    None => requested_feeds.contains(&feed),
                },
                false => requested_feeds.contains(&feed),
            };
            feeds.extend(is_suspended.then_some(feed));
        }
        Ok(feeds)
    }

    /// Lists the feeds that writing to `peer` follows: the suspended conversations, and those requested, declined or not.
    pub fn list_conversations_to_follow(&mut self, peer: IdentityId) -> Result<Vec<TangleId>> {
        self.check_reachable(peer)?;
        let (mut feeds, unfollowed_feeds) = (self.list_requested_conversations(peer)?, self.list_unfollowed_feeds());
        feeds.retain(|feed| !self.is_feed_followed(feed) && !unfollowed_feeds.contains(feed));
        feeds.truncate(MAX_ANSWERED_REQUESTS);
        Ok([feeds, self.list_suspended_conversations(peer)?].concat())
    }

    /// Lists the feeds that the requests of `peer` name, the latest first.
    fn list_requested_conversations(&mut self, peer: IdentityId) -> Result<Vec<TangleId>> {
        let (requests, mut listed_feeds) = (self.list_distinct_requests()?.into_iter(), BTreeSet::new());
        let feeds =
            requests.filter(|request| request.sender == peer).filter_map(|request| request.kind.get_conversation());
        Ok(feeds.filter(|feed| listed_feeds.insert(*feed)).collect())
    }

    /// Returns the person whom `query` names in the followed feeds or among the blocked people.
    pub fn find_known_person(&mut self, query: &str) -> Result<IdentityId> {
        if let Ok(identity) = query.trim().parse() {
            return Ok(identity);
        }
        let is_match = |(identity, name): &(IdentityId, String)| {
            name == query.trim() || crate::view::matches_prefix(identity, query.trim())
        };
        let mut matches =
            BTreeSet::from_iter(self.list_blocked_people()?.into_iter().filter(is_match).map(|(identity, _)| identity));
        for feed in self.list_followed_feeds() {
            if self.get_store().contains_tangle(&feed) {
                matches.extend(self.read_feed(feed, |reader| reader.find_identities(query.trim()))?);
            }
        }
        select_unique_match("person", query, matches.into_iter().collect())
    }

    /// Returns a followed conversation with `peer`. A requested feed counts only once its posts show who can read it.
    /// Without one it creates the feed, which needs `shared_feed` or any other feed of both.
    /// [`grant_conversation`](Self::grant_conversation) and [`request_conversation`](Self::request_conversation) must follow,
    /// each in a step of its own.
    pub fn open_conversation(
        &mut self,
        now: Time,
        peer: IdentityId,
        shared_feed: Option<TangleId>,
    ) -> Result<TangleId> {
        self.check_reachable(peer)?;
        let mut candidates = Vec::new();
        for tangle in self.list_conversations(peer)? {
            let feed = self.get_successors().resolve_feed(tangle);
            if self.find_peer(feed)? == Some(peer) && self.has_both_members(feed, peer)? {
                candidates.push((self.has_conversation_ended(feed)?, self.get_first_tangle(feed), feed));
            }
        }
        if let Some((.., feed)) = candidates.into_iter().min() {
            return Ok(feed);
        }
        let shared_feed = self.select_shared_feed(peer, shared_feed)?;
        let peer_name = self.list_names(shared_feed, &[peer])?.remove(0);
        let name = format!("{NAME_PREFIX}{}{NAME_SEPARATOR}{peer_name}", self.get_display_name().unwrap_or_default());
        self.create_followed_feed(now, &name[..name.floor_char_boundary(MAX_NAME_BYTES)], RootTerms::default())
    }

    /// Grants `peer` the role `writer` in `conversation`, if this person owns it and nobody else has had a role.
    pub fn grant_conversation(&mut self, now: Time, conversation: TangleId, peer: IdentityId) -> Result<()> {
        let identity = self.get_identity();
        let is_new =
            |graph: &Graph| graph.get_role(&identity) == Some(Role::Owner) && graph.get_granted_identity_count() == 1;
        if self.get_store_mut().read_uncommitted_graph(&conversation, is_new)? {
            let shared_feed = self.select_shared_feed(peer, None)?;
            let contact = self.read_contact(shared_feed, peer)?;
            self.grant_role(now, conversation, vec![contact], Role::Writer)?;
        }
        Ok(())
    }

    /// Tells the other person of the own `conversation`, unless they have written there, or this device has told them in that feed.
    pub fn request_conversation(
        &mut self,
        now: Time,
        conversation: TangleId,
        shared_feed: Option<TangleId>,
    ) -> Result<()> {
        let Some(peer) = self.find_peer(conversation)? else { return Ok(()) };
        let is_known =
            |graph: &Graph| graph.get_role(&peer) == Some(Role::Owner) || !graph.list_content_by(&peer, 0).is_empty();
        for tangle in self.get_successors().resolve_tangles(conversation) {
            if self.get_store_mut().read_uncommitted_graph(&tangle, is_known)? {
                return Ok(());
            }
        }
        self.send_request_once(now, peer, RequestKind::Conversation(self.get_first_tangle(conversation)), shared_feed)
    }

    /// Does nothing without a shared feed, or if this device has sent the request in that feed.
    pub(super) fn send_request_once(
        &mut self,
        now: Time,
        peer: IdentityId,
        kind: RequestKind,
        shared_feed: Option<TangleId>,
    ) -> Result<()> {
        let (RequestKind::Conversation(id) | RequestKind::Resumption { closure: id, .. }) = kind else { return Ok(()) };
        let shared_feed = match self.select_shared_feed(peer, shared_feed) {
            Err(crate::Error::Conversation(_)) => return Ok(()),
            result => result?,
        };
        let name = blake3::hash(&encode_record(&(id, shared_feed, self.get_key()))).into();
        if SENT_REQUESTS.get(self.get_store(), &name).is_none() {
            self.send_request(now, shared_feed, peer, kind)?;
            SENT_REQUESTS.put(self.get_store_mut(), &name, &());
        }
        Ok(())
    }

    /// Asks `peer` for a role in their personal feed, unless this person has one. Returns that feed, which is yet to be followed.
    pub fn request_following(
        &mut self,
        now: Time,
        peer: IdentityId,
        shared_feed: Option<TangleId>,
    ) -> Result<TangleId> {
        self.check_reachable(peer)?;
        let shared_feed = self.select_shared_feed(peer, shared_feed)?;
        let feed =
            self.get_store_mut().read_graph(&shared_feed, |graph| crate::profile::find_personal_feed(graph, &peer))?;
        let (feed, name) = (
            feed.ok_or(ConversationError::NoPersonalFeed { identity: peer })?,
            self.list_names(shared_feed, &[peer])?.remove(0),
        );
        if self.context.find_role(feed)?.is_none() {
            self.send_request(now, shared_feed, peer, RequestKind::Follow)?;
            REQUESTED_FEED_NAMES.put(self.get_store_mut(), &feed.0, &name);
        }
        Ok(feed)
    }

    /// Returns `peer` with the identity log that `feed` has, so that a grant works offline.
    pub fn read_contact(&mut self, feed: TangleId, peer: IdentityId) -> Result<Contact> {
        let posts = self.get_store_mut().read_graph(&feed, |graph| graph.list_identity_posts(&peer))?;
        Ok(Contact { identity: peer, posts })
    }

    /// Lists the followed feeds in which `peer` has a role. Those in which they have written come first, and then the smaller ones.
    pub(super) fn list_feeds_of(&mut self, peer: IdentityId) -> Result<Vec<TangleId>> {
        let mut feeds = Vec::new();
        for feed in self.list_followed_feeds() {
            feeds.extend(self.get_store_mut().read_graph(&feed, |graph| {
                graph.get_role(&peer)?;
                let has_posted =
                    graph.list_keys(&peer).iter().any(|info| graph.get_latest_post(&peer, &info.key).is_some());
                Some((!has_posted, graph.get_granted_identity_count(), feed))
            })?);
        }
        feeds.sort_unstable();
        Ok(feeds.into_iter().map(|(.., feed)| feed).collect())
    }

    fn check_reachable(&mut self, peer: IdentityId) -> Result<()> {
        self.select_feed_list()?;
        if peer == self.get_identity() {
            return Err(ConversationError::OwnIdentity.into());
        }
        match self.list_blocked_people()?.contains_key(&peer) {
            true => Err(ConversationError::Blocked { identity: peer }.into()),
            false => Ok(()),
        }
    }

    pub(super) fn has_shared_feed(&mut self, peer: IdentityId) -> Result<bool> {
        match self.select_shared_feed(peer, None) {
            Err(crate::Error::Conversation(_)) => Ok(false),
            result => result.map(|_| true),
        }
    }

    fn select_shared_feed(&mut self, peer: IdentityId, named_feed: Option<TangleId>) -> Result<TangleId> {
        for feed in self.list_feeds_of(peer)?.into_iter().filter(|feed| named_feed.is_none_or(|named| named == *feed)) {
            if self.context.find_role(feed)?.is_some() && self.find_peer(feed)?.is_none() {
                return Ok(feed);
            }
        }
        Err(ConversationError::NoSharedFeed { identity: peer }.into())
    }

    fn send_request(&mut self, now: Time, feed: TangleId, peer: IdentityId, kind: RequestKind) -> Result<()> {
        let mut keys = self.get_store_mut().read_uncommitted_graph(&feed, |graph| list_person_keys(graph, &peer))?;
        keys.truncate(MAX_REQUEST_ENVELOPES);
        let sealed =
            SealedValue::seal((PURPOSE, feed, self.get_identity()), (&keys, false), &kind, &mut self.context.rng);
        let ids = self.publish_annotations(now, feed, (&[Annotation::Request(sealed)], &[]), None)?;
        self.wakes.add_post(&mut self.context, now, (feed, ids[0]), Some(peer));
        Ok(())
    }
}
