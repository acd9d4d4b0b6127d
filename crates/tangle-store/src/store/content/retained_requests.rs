//! Fetches the bytes of a banned message without lifting its ban.
//!
//! A device does that before it signs a restore. A home does it when such a device asks for bytes that it lacks, and when it
//! takes over a tangle from a relay that cannot commit the deletion. The fetched bytes stay withheld.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::{IdentityId, PostId, SliceId, TangleId};

use super::bans::MessageState;
use super::markers::Cause;
use super::parts::PostWithParts;
use super::state::{Demand, EntryState};
use crate::index::schema::RETAINED_REQUEST_PREFIX;
use crate::{Result, Store, StoreEvent};

/// The requests of a tangle end once nothing has been supplied or requested in it for this long.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// The messages whose requests one background step ends.
const MAX_STEP_MESSAGES: usize = 64;
/// The slices that are checked in one read.
const MAX_STEP_SLICES: usize = 16;

/// How far the requests of one tangle have come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RetainedProgress {
    /// Whether one of the selected messages, or an edit of one, still lacks requested bytes.
    pub is_pending: bool,
    /// Increases whenever requested bytes arrive. It covers all messages, since their transfers share a queue.
    pub supply_count: u64,
}

#[derive(Default)]
struct TangleRequests {
    /// Each message with its `erasure_count` at the request. A further deletion or removal voids the request.
    messages: BTreeMap<PostId, u32>,
    /// The log index of each entry that lacks bytes, with its message.
    pending_entries: BTreeMap<u32, PostId>,
    /// The authors of `messages`, whose devices may retain them.
    authors: BTreeSet<IdentityId>,
    supply_count: u64,
    /// `None` until the next `expire_requests`, which restarts the timeout.
    deadline: Option<Duration>,
}

/// A device stores an empty value under this key while a request may have left bytes that it must not retain.
fn build_request_key(tangle: &TangleId, message: &PostId) -> Vec<u8> {
    [RETAINED_REQUEST_PREFIX, &tangle.0, &message.0].concat()
}

/// A restart ends all requests. What one has left on a relay expires like any retained copy.
#[derive(Default)]
pub(super) struct RetainedRequests {
    tangles: BTreeMap<TangleId, TangleRequests>,
    /// The messages whose demands, and whose bytes unless they are retained, are yet to be removed.
    cancelled_messages: BTreeSet<(TangleId, PostId)>,
    /// The post of a parked `remove_damaged_slices`, with the slice ID below which it has read all.
    check_cursor: Option<(PostId, u32)>,
    /// What a relay has newly requested for a device, until it has told the other relays.
    device_requests: BTreeMap<TangleId, Vec<PostId>>,
}

impl RetainedRequests {
    pub fn contains(&self, tangle: &TangleId, message: &MessageState) -> bool {
        self.tangles.get(tangle).and_then(|requests| requests.messages.get(&message.id)) == Some(&message.erasure_count)
    }

    pub fn is_pending(&self, tangle: &TangleId, index: u32) -> bool {
        self.tangles.get(tangle).is_some_and(|requests| requests.pending_entries.contains_key(&index))
    }

    pub fn record_supply(&mut self, tangle: &TangleId, index: u32, is_complete: bool) {
        let Some(requests) = self.tangles.get_mut(tangle) else { return };
        requests.deadline = None;
        requests.supply_count += u64::from(requests.pending_entries.contains_key(&index));
        if is_complete {
            requests.pending_entries.remove(&index);
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.tangles.values().map(|requests| requests.deadline.unwrap_or_default()).min()
    }

    /// Cancels the requests that time out at the monotonic time `now`, and returns their tangles.
    pub fn expire_requests(&mut self, now: Duration) -> Vec<TangleId> {
        let mut expired = Vec::new();
        for (tangle, requests) in &mut self.tangles {
            if *requests.deadline.get_or_insert(now + REQUEST_TIMEOUT) <= now {
                expired.push((*tangle, BTreeSet::from_iter(requests.messages.keys().copied())));
            }
        }
        expired.iter().filter_map(|(tangle, ids)| self.cancel_requests(tangle, ids).then_some(*tangle)).collect()
    }

    fn contains_id(&self, tangle: &TangleId, id: &PostId) -> bool {
        self.tangles.get(tangle).is_some_and(|requests| requests.messages.contains_key(id))
    }

    /// Returns whether any of the messages `ids` was requested.
    fn cancel_requests(&mut self, tangle: &TangleId, ids: &BTreeSet<PostId>) -> bool {
        let open = Vec::from_iter(ids.iter().filter(|id| self.contains_id(tangle, id)));
        self.cancelled_messages.extend(open.iter().map(|id| (*tangle, **id)));
        self.remove_messages(tangle, ids);
        !open.is_empty()
    }

    fn remove_messages(&mut self, tangle: &TangleId, ids: &BTreeSet<PostId>) {
        let Some(requests) = self.tangles.get_mut(tangle) else { return };
        requests.messages.retain(|id, _| !ids.contains(id));
        requests.pending_entries.retain(|_, id| !ids.contains(id));
        if requests.messages.is_empty() {
            self.tangles.remove(tangle);
        }
    }
}

impl Store {
    /// Tells whether the store has the body and all parts of entry `index`, served or withheld.
    pub fn has_all_bytes(&mut self, tangle: &TangleId, index: u32) -> Result<bool> {
        Ok(self.read_state(tangle, index)?.is_some_and(|state| state.has_all_bytes()))
    }

    /// Like [`has_all_bytes`](Self::has_all_bytes), without the files.
    pub fn has_text_bytes(&mut self, tangle: &TangleId, index: u32) -> Result<bool> {
        Ok(self.read_state(tangle, index)?.is_some_and(|state| state.has_text_bytes()))
    }

    /// Requests what the store lacks of the message at `index` and of its edits, including the copies that others retain.
    pub fn request_retained_copy(&mut self, tangle: &TangleId, index: u32) -> Result<()> {
        self.apply_changes(tangle)?;
        self.index_changes(tangle)?;
        let message = self.read_message_state(tangle, index)?;
        let is_new = !self.content.retained_requests.contains(tangle, &message);
        if is_new && self.own_identity.is_some() {
            self.remove_damaged_slices(tangle, index)?;
        }
        let mut states = self.read_states(tangle, message.indexes.iter().copied(), usize::MAX)?;
        states.retain(|state| !state.has_all_bytes());

        let requests = self.content.retained_requests.tangles.entry(*tangle).or_default();
        requests.messages.insert(message.id, message.erasure_count);
        requests.authors.insert(message.author);
        requests.deadline = None;
        if !is_new || states.is_empty() {
            return Ok(());
        }
        requests.pending_entries.extend(states.iter().map(|state| (state.index, message.id)));
        let is_device = self.own_identity.is_some();
        if is_device {
            self.put_value(&build_request_key(tangle, &message.id), Vec::new());
        }
        let create_demand = |state: &EntryState| match state.is_banned() {
            true => Demand::for_retained_copy(),
            false if is_device => Demand {
                requested_parts: Vec::from_iter(state.root.map(|root| root.get_on_demand_indexes())),
                is_restored_here: true,
            },
            false => Demand::default(),
        };
        self.put_demands(tangle, states.iter().map(|state| (state.index, create_demand(state))));
        self.start_retention(tangle, &message.iterate_deciding_changes().map(|change| change.index).collect());
        let indexes = BTreeSet::from_iter(states.iter().map(|state| state.index));
        self.events.push_back(StoreEvent::BodiesNeeded { tangle: *tangle, indexes: Vec::from_iter(indexes) });
        // The other relays then offer their retained copies again.
        let is_same = |event: &StoreEvent| *event == StoreEvent::RetainedBytesLost { tangle: *tangle };
        if !is_device && !self.events.iter().any(is_same) {
            self.events.push_back(StoreEvent::RetainedBytesLost { tangle: *tangle });
        }
        Ok(())
    }

    /// Reads the stored slices of entry `index`, so that a damaged one is absent. A parked call keeps its progress.
    fn remove_damaged_slices(&mut self, tangle: &TangleId, index: u32) -> Result<()> {
        let Some(EntryState { id, root: Some(root), slice_ids, .. }) = self.read_state(tangle, index)? else {
            return Ok(());
        };
        let checked = self.content.retained_requests.check_cursor.filter(|(post, _)| *post == id);
        let ids = Vec::from_iter(slice_ids.range(checked.map_or(0, |(_, end_id)| end_id)..).copied().map(SliceId));
        for ids in ids.chunks(MAX_STEP_SLICES).map(<[_]>::to_vec) {
            let (post, end_id) = (PostWithParts { index, id, root }, ids[ids.len() - 1].0 + 1);
            let found = self.read_content(tangle, move |reader| reader.read_slices(&post, &ids, usize::MAX))?;
            self.replace_lost_slices(tangle, &post, found.damaged_ids, None);
            self.content.retained_requests.check_cursor = Some((id, end_id));
        }
        self.content.retained_requests.check_cursor = None;
        Ok(())
    }

    /// Requests `message` for a device that has asked this relay for bytes that it lacks.
    pub(super) fn request_for_device(&mut self, tangle: &TangleId, message: &MessageState) -> Result<()> {
        let is_new = !self.content.retained_requests.contains(tangle, message);
        self.request_retained_copy(tangle, message.indexes[0])?;
        if is_new {
            self.content.retained_requests.device_requests.entry(*tangle).or_default().push(message.id);
        }
        Ok(())
    }

    /// Returns the messages that this relay has requested for its devices since the last call.
    pub fn take_device_requests(&mut self) -> BTreeMap<TangleId, Vec<PostId>> {
        std::mem::take(&mut self.content.retained_requests.device_requests)
    }

    /// Requests the message `id` if this store has its header, and bans it.
    pub fn request_banned_message(&mut self, tangle: &TangleId, id: &PostId) -> Result<()> {
        if self.may_have_changes(tangle)
            && let Some(index) = self.find_messages(tangle, &[*id])?.pop_first()
            && self.read_state(tangle, index)?.is_some_and(|state| state.is_banned())
        {
            self.request_retained_copy(tangle, index)?;
        }
        Ok(())
    }

    /// Requests each banned message of `tangle` that lacks bytes, unless this relay's retention period for it has ended.
    pub fn request_all_retained_copies(&mut self, tangle: &TangleId) -> Result<()> {
        self.apply_changes(tangle)?;
        for index in self.list_changed_messages(tangle)? {
            let message = self.read_message_state(tangle, index)?;
            if message.is_banned() && !self.has_retention_ended(tangle, &message)? {
                self.request_retained_copy(tangle, index)?;
            }
        }
        Ok(())
    }

    /// Tells whether `request_retained_copy` has been called for `message`, and that request has not ended.
    pub fn has_retained_request(&self, tangle: &TangleId, message: &PostId) -> bool {
        self.content.retained_requests.contains_id(tangle, message)
    }

    /// Tells whether a message by `identity` is requested, so that even the idle channels of its devices are to be asked.
    pub fn is_requested_author(&self, tangle: &TangleId, identity: &IdentityId) -> bool {
        self.content.retained_requests.tangles.get(tangle).is_some_and(|requests| requests.authors.contains(identity))
    }

    pub fn get_retained_progress(&self, tangle: &TangleId, is_selected: impl Fn(&PostId) -> bool) -> RetainedProgress {
        self.content.retained_requests.tangles.get(tangle).map_or_else(Default::default, |requests| RetainedProgress {
            is_pending: requests.pending_entries.values().any(is_selected),
            supply_count: requests.supply_count,
        })
    }

    /// Ends the requests for `messages` and keeps their bytes. The caller has just signed their restores.
    pub fn finish_retained_requests(&mut self, tangle: &TangleId, messages: &BTreeSet<PostId>) {
        self.content.retained_requests.remove_messages(tangle, messages);
        messages.iter().for_each(|id| self.delete_value(&build_request_key(tangle, id)));
    }

    /// Cancels the requests that were open when the store was last closed.
    pub(in crate::store) fn cancel_interrupted_requests(&mut self) {
        let decode_key = |(key, _): (&[u8], &[u8])| {
            let (tangle, message) = key[RETAINED_REQUEST_PREFIX.len()..].split_first_chunk()?;
            Some((TangleId::from(*tangle), PostId(message.try_into().ok()?)))
        };
        let messages =
            BTreeSet::from_iter(self.list_values(RETAINED_REQUEST_PREFIX).into_iter().filter_map(decode_key));
        self.content.bans.due_tangles.extend(BTreeSet::from_iter(messages.iter().map(|(tangle, _)| *tangle)));
        self.content.retained_requests.cancelled_messages = messages;
    }

    /// Ends the open requests among `messages`, and erases the fetched bytes that this store would not have retained.
    pub fn cancel_retained_requests(&mut self, tangle: &TangleId, messages: &BTreeSet<PostId>) {
        let has_cancelled = self.content.retained_requests.cancel_requests(tangle, messages);
        self.content.bans.due_tangles.extend(has_cancelled.then_some(*tangle));
    }

    /// Takes one step in the tangle's cancelled requests, after all changes are applied. Returns true if none was left.
    pub(super) fn clean_next_requests(&mut self, tangle: &TangleId) -> Result<bool> {
        let range = (*tangle, PostId([0; 32]))..=(*tangle, PostId([u8::MAX; 32]));
        let cancelled = self.content.retained_requests.cancelled_messages.range(range);
        let ids = Vec::from_iter(cancelled.take(MAX_STEP_MESSAGES).map(|(_, id)| *id));
        if !ids.is_empty() && self.contains_tangle(tangle) {
            // A crash may have taken the rows of changes that are applied.
            if self.index_next_changes(tangle)?.is_none() {
                return Ok(false);
            }
            let indexes = Vec::from_iter(self.find_messages(tangle, &ids)?);
            self.update_markers(tangle, &indexes, &Cause::NONE)?;
        }
        for id in &ids {
            self.content.retained_requests.cancelled_messages.remove(&(*tangle, *id));
            if !self.has_retained_request(tangle, id) {
                self.delete_value(&build_request_key(tangle, id));
            }
        }
        Ok(ids.is_empty())
    }
}
