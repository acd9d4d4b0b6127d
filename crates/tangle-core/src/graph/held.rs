//! The posts that wait for an ancestor, or for a valid post that links them.
//!
//! An ancestor is *available* when it is valid, or when it is a held identity post whose own ancestors
//! are available. Such identity posts are authorized only when a feed post needs them, so that a stranger
//! cannot add to a feed's permanent state.

use std::collections::{BTreeSet, VecDeque};

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;

use super::Graph;
use super::append::iterate_ancestors;
use crate::authorization::estimate_post_bytes;
use crate::{Post, PostId, VerifiedPost};

/// The pool's own memory for each post and for each of its ancestors.
const INDEX_BYTES: usize = 96;

fn estimate_held_bytes(post: &Post) -> usize {
    estimate_post_bytes(post)
        + post.count_slice_bytes()
        + INDEX_BYTES * (1 + post.header().parents.len() + post.header().links.len())
}

#[derive(Clone)]
pub(super) struct HeldPost {
    pub post: VerifiedPost,
    /// Whether the post is an identity post of another tangle than the graph's.
    pub is_linked: bool,
    /// The number of parents and links that are not available.
    pub unavailable_count: u32,
}

pub(super) type SlotList = SmallVec<[u32; 4]>;

/// Counts one more ancestor of the post in `slot` as available, and returns whether it was the last.
fn decrement_unavailable(slots: &mut [Option<HeldPost>], slot: u32) -> bool {
    slots[slot as usize].as_mut().is_some_and(|held| {
        held.unavailable_count -= 1;
        held.unavailable_count == 0
    })
}

#[derive(Clone, Default)]
pub(super) struct HeldPool {
    /// In arrival order. A slot is never reused, so `dependents` may name vacant ones.
    slots: Vec<Option<HeldPost>>,
    slot_by_id: HashMap<PostId, u32>,
    /// For each ancestor that has no verdict, the slots of the posts that name it.
    dependents: HashMap<PostId, SlotList>,
    /// The keys of `dependents` that are not held.
    missing: HashSet<PostId>,
    /// The slots of the graph's own posts whose ancestors are all available.
    ready_slots: VecDeque<u32>,
    /// The stack of the available identity posts that are being authorized. It is empty unless an insertion is paused.
    pub pending_identity_slots: Vec<u32>,
    byte_count: usize,
}

impl HeldPool {
    pub fn find_slot(&self, id: &PostId) -> Option<u32> {
        self.slot_by_id.get(id).copied()
    }

    pub fn get_slot(&self, slot: u32) -> Option<&HeldPost> {
        self.slots[slot as usize].as_ref()
    }

    pub fn find_post(&self, id: &PostId) -> Option<&HeldPost> {
        self.get_slot(self.find_slot(id)?)
    }

    /// Returns the held parents of the post in `slot` that belong to its tangle.
    pub fn list_parents_in_same_log(&self, slot: u32) -> SlotList {
        let Some(HeldPost { post, .. }) = self.get_slot(slot) else { return SlotList::new() };
        let is_same_log = |&parent: &u32| self.get_slot(parent).is_some_and(|held| held.post.tangle() == post.tangle());
        post.header().parents.iter().filter_map(|parent| self.find_slot(parent)).filter(is_same_log).collect()
    }

    /// Holds `post`, whose ancestors `awaited` have no verdict yet.
    pub fn insert_post(&mut self, post: HeldPost, awaited: &[PostId]) {
        let (slot, id) = (self.slots.len() as u32, post.post.id());
        for ancestor in awaited {
            self.dependents.entry(*ancestor).or_default().push(slot);
            if !self.slot_by_id.contains_key(ancestor) {
                self.missing.insert(*ancestor);
            }
        }
        self.missing.remove(&id);
        self.slot_by_id.insert(id, slot);
        self.byte_count += estimate_held_bytes(&post.post);
        let is_complete = post.unavailable_count == 0;
        self.slots.push(Some(post));
        if is_complete {
            self.propagate_completion(SlotList::from_slice(&[slot]));
        }
    }

    pub fn remove_post(&mut self, slot: u32) -> Option<VerifiedPost> {
        let post = self.slots[slot as usize].take()?.post;
        self.slot_by_id.remove(&post.id());
        self.byte_count -= estimate_held_bytes(&post);
        Some(post)
    }

    /// Makes a held post own its body, so that it does not keep a whole network chunk allocated.
    pub fn detach_post(&mut self, id: &PostId) {
        if let Some(held) = self.find_slot(id).and_then(|slot| self.slots[slot as usize].as_mut()) {
            held.post = held.post.detach();
        }
    }

    /// Forgets the dependents of a post that now has a verdict, and returns them.
    pub fn take_dependents(&mut self, id: &PostId) -> SlotList {
        self.missing.remove(id);
        self.dependents.remove(id).unwrap_or_default()
    }

    /// Counts `id`, which has become valid, as available to its dependents.
    pub fn release_dependents(&mut self, id: &PostId) {
        if !self.dependents.is_empty() {
            let mut dependents = self.take_dependents(id);
            dependents.retain(|slot| decrement_unavailable(&mut self.slots, *slot));
            self.propagate_completion(dependents);
        }
    }

    /// Handles posts whose ancestors are all available: an own post is ready to be authorized, and a
    /// linked one becomes available itself.
    fn propagate_completion(&mut self, mut complete_slots: SlotList) {
        while let Some(slot) = complete_slots.pop() {
            match self.get_slot(slot) {
                Some(held) if held.is_linked => {
                    let dependents = self.dependents.get(&held.post.id()).into_iter().flatten().copied();
                    complete_slots.extend(dependents.filter(|&slot| decrement_unavailable(&mut self.slots, slot)));
                }
                _ => self.ready_slots.push_back(slot),
            }
        }
    }

    pub fn has_ready_posts(&self) -> bool {
        !self.ready_slots.is_empty()
    }

    /// Returns the next own post whose ancestors are all available. It stays the next one until it is removed.
    pub fn find_ready_post(&mut self) -> Option<VerifiedPost> {
        loop {
            if let Some(held) = self.get_slot(*self.ready_slots.front()?) {
                return Some(held.post.clone());
            }
            self.ready_slots.pop_front();
        }
    }

    /// Tells whether `id` has no verdict, given that a held post names it.
    pub fn is_awaited(&self, id: &PostId) -> bool {
        self.dependents.contains_key(id)
    }

    pub fn is_mostly_vacant(&self) -> bool {
        self.slots.len() > 2 * self.slot_by_id.len()
    }

    pub fn iterate_posts(&self) -> impl Iterator<Item = &VerifiedPost> {
        self.slots.iter().flatten().map(|held| &held.post)
    }
}

impl Graph {
    /// Tells whether an insertion has stopped before held posts that can get their verdicts. The next one continues.
    pub fn has_interrupted_insertion(&self) -> bool {
        self.held.has_ready_posts()
    }

    pub fn get_held_count(&self) -> usize {
        self.held.slot_by_id.len() + self.unlinked_controls.len()
    }

    /// Returns about the memory of the held posts that can be discarded.
    pub fn get_held_bytes(&self) -> usize {
        self.held.byte_count
    }

    pub fn get_held_post(&self, id: &PostId) -> Option<&VerifiedPost> {
        let held = self.held.find_post(id).map(|held| &held.post);
        let hidden = self.released_posts.iter().rev().take_while(|(index, _)| *index >= self.visible_count);
        held.or_else(|| self.unlinked_controls.get(id).map(|(_, post)| post))
            .or_else(|| hidden.map(|(_, post)| post).find(|post| post.id() == *id))
    }

    pub(super) fn find_unlinked_control(&self, id: &PostId) -> Option<u32> {
        self.unlinked_controls.get(id).map(|(control, _)| *control)
    }

    /// Returns every held post. Inserting them into the restored graph holds them again.
    pub fn list_held_posts(&self) -> Vec<VerifiedPost> {
        let unlinked = self.unlinked_controls.values().map(|(_, post)| post);
        unlinked.chain(self.held.iterate_posts()).cloned().collect()
    }

    /// Returns the sorted heads of the identity posts that wait only for a post that links them.
    pub fn list_held_link_heads(&self) -> Vec<PostId> {
        let available = self.held.iterate_posts().filter(|post| self.is_available_identity_post(&post.id()));
        let posts = Vec::from_iter(available.chain(self.unlinked_controls.values().map(|(_, post)| post)));
        let mut heads = BTreeSet::from_iter(posts.iter().map(|post| post.id()));
        posts.iter().flat_map(|post| &post.header().parents).for_each(|parent| _ = heads.remove(parent));
        heads.into_iter().collect()
    }

    /// Returns the sorted IDs that held posts name as parents or links and that have not arrived.
    pub fn list_missing_ancestors(&self) -> Vec<PostId> {
        let is_needed = |id: &&PostId| self.held.dependents[*id].iter().any(|&slot| self.held.get_slot(slot).is_some());
        let mut missing: Vec<PostId> = self.held.missing.iter().filter(is_needed).copied().collect();
        missing.sort_unstable();
        missing
    }

    /// Returns the sorted IDs of the missing posts in the causal past of the held post `id`.
    pub(super) fn list_missing_ancestors_of(&self, id: &PostId) -> Vec<PostId> {
        let (mut visited, mut stack) = (BTreeSet::new(), vec![*id]);
        while let Some(id) = stack.pop() {
            if let Some(held) = self.held.find_post(&id) {
                stack.extend(iterate_ancestors(&held.post).filter(|&ancestor| visited.insert(*ancestor)));
            }
        }
        visited.into_iter().filter(|id| self.held.missing.contains(id)).collect()
    }

    /// Forgets held posts, in time linear in the number of all held posts. This is not a verdict.
    /// An identity post that has already been authorized stays.
    pub fn discard_held(&mut self, ids: &[PostId]) {
        let slots: Vec<u32> = ids.iter().filter_map(|id| self.held.find_slot(id)).collect();
        if !slots.is_empty() {
            slots.into_iter().for_each(|slot| drop(self.held.remove_post(slot)));
            self.rebuild_held_pool();
        }
    }

    /// Returns the IDs of those of the newly held `posts` that exceed their author's share. The caller discards them.
    ///
    /// Each identity has a share for the keys that the log knows, and all other keys have one together. A share is
    /// `max_share_bytes`, less half of what the other shares hold. So no author can use up the room of the others, and
    /// all shares together stay below twice `max_share_bytes`.
    pub fn list_excess_held_posts(&self, posts: &[VerifiedPost], max_share_bytes: usize) -> Vec<PostId> {
        if posts.is_empty() || self.held.byte_count <= max_share_bytes {
            return Vec::new();
        }
        let mut share_by_author = HashMap::default();
        let mut find_share = |post: &Post| {
            let (identity, key) = (post.identity(), post.header().key);
            let find_identity = || self.authority.find_subject(&identity, &key.0).map(|_| identity);
            *share_by_author.entry((identity, key)).or_insert_with(find_identity)
        };
        let new_ids = HashSet::from_iter(posts.iter().map(|post| post.id()));
        let (new_posts, earlier_posts): (Vec<_>, Vec<_>) =
            self.held.iterate_posts().partition(|post| new_ids.contains(&post.id()));
        let mut bytes_by_share: HashMap<_, usize> = HashMap::default();
        for post in earlier_posts {
            *bytes_by_share.entry(find_share(post)).or_default() += estimate_held_bytes(post);
        }
        // A repair or a lower limit can leave a share above `max_share_bytes`.
        let mut total_bytes: usize = bytes_by_share.values().map(|bytes| max_share_bytes.min(*bytes)).sum();
        let is_excess = |post: &&VerifiedPost| {
            let (share_bytes, post_bytes) =
                (bytes_by_share.entry(find_share(post)).or_default(), estimate_held_bytes(post));
            let other_bytes = total_bytes - max_share_bytes.min(*share_bytes);
            let has_room = *share_bytes + post_bytes + other_bytes / 2 <= max_share_bytes;
            if has_room {
                (*share_bytes, total_bytes) = (*share_bytes + post_bytes, total_bytes + post_bytes);
            }
            !has_room
        };
        new_posts.into_iter().filter(is_excess).map(|post| post.id()).collect()
    }
}
