//! The requests to this person. A request names no recipient, so every member's device tries to open each one, once.

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::{PostId, Role, SecretKey, TangleId};
use tangle_sync::Time;

use super::{ContactRequest, PURPOSE, RequestKind};
use crate::error::ConversationError;
use crate::view::annotations::{Annotation, Subject, Summary};
use crate::view::index::Table;
use crate::view::limits::{MAX_ANSWERED_REQUESTS, MAX_LISTED_REQUESTS, MAX_REQUEST_ENVELOPES};
use crate::view::reader::FeedReader;
use crate::{DeviceNode, Result};

#[derive(Default)]
struct FeedRequests {
    /// The length of the log, if all of its annotations were readable.
    entry_count: Option<u32>,
    request_count: u32,
    key_count: usize,
    /// The log indexes of the requests that those keys open.
    requests: Vec<(u32, RequestKind)>,
}

/// What the last list of requests has found in each feed.
#[derive(Default)]
pub(crate) struct Inbox(BTreeMap<TangleId, FeedRequests>);

impl Inbox {
    /// Forgets the log indexes of `feed`, which has lost entries.
    pub fn forget_feed(&mut self, feed: &TangleId) {
        self.0.remove(feed);
    }
}

impl FeedReader<'_> {
    fn open_requests(&mut self, keys: &[SecretKey]) -> Result<Vec<(u32, RequestKind)>> {
        let mut requests = Vec::new();
        for index in self.list_annotations(Subject::Requests)?.into_iter().map(|entry| entry.index) {
            let kind =
                match self.get_row::<(usize, Option<RequestKind>)>(Table::OpenedRequests, &index.to_be_bytes())? {
                    Some((key_count, kind)) if kind.is_some() || key_count == keys.len() => kind,
                    _ => {
                        let context = (PURPOSE, self.feed, self.read_graph(|graph| graph.get_author(index).0)?);
                        let Some(Annotation::Request(sealed)) = self.read_annotation(index)? else { continue };
                        let kind = sealed.open(context, keys, MAX_REQUEST_ENVELOPES);
                        self.put_row(Table::OpenedRequests, &index.to_be_bytes(), Some(&(keys.len(), kind)));
                        kind
                    }
                };
            requests.extend(kind.map(|kind| (index, kind)));
        }
        Ok(requests)
    }

    /// Returns `None` if the sender has no role any more, or a revocation of the signing key had not seen the request.
    fn describe_request(&mut self, index: u32, kind: RequestKind) -> Result<Option<ContactRequest>> {
        let header = self.read_graph(|graph| {
            let sender = graph.get_author(index).0;
            let is_valid = graph.get_role(&sender).is_some()
                && graph.get_proven_rights(index).0 > tangle_core::KeyLevel::App
                && !graph.is_concurrent_with_loss_of_role(index, Role::Reader);
            is_valid.then(|| (graph.get_id(index), sender, graph.get_timestamp(index)))
        })?;
        let Some((id, sender, timestamp)) = header else { return Ok(None) };
        Ok(Some(ContactRequest { id, kind, sender, sender_name: self.get_name(&sender)?, feed: self.feed, timestamp }))
    }
}

impl DeviceNode {
    /// Lists the requests that wait for this person's answer, the latest first, with one of each kind for each sender.
    pub fn list_requests(&mut self) -> Result<Vec<ContactRequest>> {
        let (mut requests, mut groups) = (self.list_open_requests()?, BTreeSet::new());
        requests.retain(|request| groups.insert(request.get_group()));
        requests.truncate(MAX_LISTED_REQUESTS);
        Ok(requests)
    }

    /// Returns the open request `id`, and after it the sender's other ones of that kind, which its answer covers too.
    pub fn find_requests(&mut self, id: PostId) -> Result<Vec<ContactRequest>> {
        let mut requests = self.list_open_requests()?;
        let request = requests.iter().find(|request| request.id == id);
        let group = request.ok_or(ConversationError::UnknownRequest { id })?.get_group();
        requests.retain(|request| request.get_group() == group);
        requests.sort_by_key(|request| request.id != id);
        requests.truncate(MAX_ANSWERED_REQUESTS);
        Ok(requests)
    }

    /// Closes `requests` on all of the person's devices. Their sender is not told.
    pub fn dismiss_requests(&mut self, now: Time, requests: &[ContactRequest]) -> Result<()> {
        let dismissals =
            Vec::from_iter(requests.iter().map(|request| Annotation::Dismissal(request.get_dismissed_id())));
        self.publish_annotations(now, self.select_feed_list()?, (&dismissals, &[]), None).map(drop)
    }

    fn list_open_requests(&mut self) -> Result<Vec<ContactRequest>> {
        let mut requests = Vec::new();
        for request in self.list_distinct_requests()? {
            if !self.is_request_answered(&request)? {
                requests.push(request);
            }
        }
        Ok(requests)
    }

    /// Lists the requests of the people who are not blocked, answered or not, the latest first and without repetitions.
    pub(super) fn list_distinct_requests(&mut self) -> Result<Vec<ContactRequest>> {
        let (mut requests, mut subjects) = (Vec::new(), BTreeSet::new());
        let feeds = if self.context.identity.is_live_device() { self.list_followed_feeds() } else { Vec::new() };
        let keys = self.context.list_decryption_keys();
        for feed in feeds {
            for (index, kind) in self.refresh_inbox(feed, &keys)? {
                requests.extend(self.read_feed(feed, |reader| reader.describe_request(index, kind))?);
            }
        }
        let blocked = if requests.is_empty() { BTreeMap::new() } else { self.list_blocked_people()? };
        requests.sort_by_key(|request| std::cmp::Reverse((request.timestamp, request.id)));
        requests.retain(|request| {
            !blocked.contains_key(&request.sender) && subjects.insert((request.sender, request.kind))
        });
        Ok(requests)
    }

    fn refresh_inbox(&mut self, feed: TangleId, keys: &[SecretKey]) -> Result<Vec<(u32, RequestKind)>> {
        let entry_count = self.get_store().get_committed_log(&feed).len();
        let known = self.inbox.0.entry(feed).or_default();
        if entry_count == 0 || (known.entry_count, known.key_count) == (Some(entry_count), keys.len()) {
            return Ok(known.requests.clone());
        }
        let known_counts = (known.request_count, known.key_count);
        let (Summary { request_count, is_partial, .. }, requests) = self.read_feed(feed, |reader| {
            let summary = reader.index_annotations()?;
            Ok((
                summary,
                ((summary.request_count, keys.len()) != known_counts)
                    .then(|| reader.open_requests(keys))
                    .transpose()?,
            ))
        })?;
        let known = self.inbox.0.entry(feed).or_default();
        let requests = requests.unwrap_or_else(|| std::mem::take(&mut known.requests));
        *known = FeedRequests {
            entry_count: (!is_partial).then_some(entry_count),
            request_count,
            key_count: keys.len(),
            requests,
        };
        Ok(known.requests.clone())
    }

    fn is_request_answered(&mut self, request: &ContactRequest) -> Result<bool> {
        let is_granted = match (request.kind, self.context.identity.personal_feed) {
            (RequestKind::Conversation(feed), _) => {
                self.is_feed_followed(&feed) || self.list_unfollowed_feeds().contains(&feed)
            }
            (RequestKind::Resumption { feed, .. }, _) => self.is_feed_followed(&feed) || self.is_feed_left(&feed),
            (RequestKind::Follow, None) => true,
            (RequestKind::Follow, Some(feed)) => {
                self.get_store_mut().read_graph(&feed, |graph| graph.get_role(&request.sender).is_some())?
            }
        };
        Ok(is_granted || self.is_dismissed(request.get_dismissed_id())?)
    }

    pub(super) fn is_dismissed(&mut self, id: PostId) -> Result<bool> {
        for list in self.list_stored_feed_lists() {
            if !self.read_feed(list, |reader| reader.list_unlabelled_annotations(Subject::Dismissals(id)))?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
