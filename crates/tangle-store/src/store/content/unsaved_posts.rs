//! Keeps each unsaved own post in both the log and the file `copies`, and restores either from the other.

use std::collections::BTreeSet;
use std::task::Poll;

use bytes::Bytes;
use tangle_core::{Graph, Post, PostId, SliceId, TangleId};

use super::state::EntryState;
use crate::copies::file::{Key, decode_payload};
use crate::copies::index::{get_id_range, truncate_id};
use crate::copies::plan::{Item, Transfer, plan_transfers};
use crate::copies::{encode_header, has_erasable_body, read_posts};
use crate::disk::{FileName, is_data_loss};
use crate::job::Task;
use crate::{Result, Source, Store};

/// The posts that one turn compares, and the items of one post that it transfers.
const MAX_STEP_POSTS: usize = 256;
const MAX_STEP_ITEMS: usize = 8;
/// A turn ends once it has queued this much.
const MAX_STEP_BYTES: usize = 1 << 20;

/// Lists the identity posts that entered the log together with entry `index`.
fn list_linked_posts(graph: &Graph, index: u32) -> Vec<Post> {
    let earlier_posts = (0..index).rev().map_while(|index| graph.get_control_post(index));
    earlier_posts.take_while(|post| post.tangle() != graph.tangle()).map(|post| Post::clone(post)).collect()
}

/// Returns the whole ID and the log index of `post`, which may be truncated.
fn find_post(graph: &Graph, post: PostId) -> Option<(PostId, u32)> {
    let post = if post == truncate_id(post) { *graph.list_known_ids(&get_id_range(post)).first()? } else { post };
    Some((post, graph.get_index(&post)?))
}

impl Store {
    /// Gives `posts` of `tangle` a second copy until they are released. The commit of a new one waits for its copy.
    pub fn add_unsaved_posts(&mut self, tangle: TangleId, posts: impl IntoIterator<Item = PostId>) {
        self.copies.add_unsaved_posts(tangle, posts);
    }

    /// Like [`add_unsaved_posts`](Self::add_unsaved_posts), and releases the copies of all other posts of `tangle`.
    pub fn set_unsaved_posts(&mut self, tangle: TangleId, posts: &BTreeSet<PostId>) {
        self.copies.set_unsaved_posts(tangle, posts);
    }

    /// Zeroes the second copy of `post`, which others have now.
    pub fn release_saved_post(&mut self, tangle: &TangleId, post: PostId) {
        self.copies.release_post(tangle, post);
        self.remove_unsaved_restore(tangle, &post);
    }

    /// Lists the tangles with copies. A crash can leave those of saved posts.
    pub fn list_copied_tangles(&self) -> Vec<TangleId> {
        self.copies.list_tangles()
    }

    /// Inserts the copied posts of the tangles that damage has taken whole.
    pub(in crate::store) fn restore_lost_tangles(&mut self) -> Result<()> {
        for tangle in self.copies.list_tangles() {
            if self.get_indexed(&tangle).is_none() {
                let posts = read_posts(&*self.disk, &self.copies.list_post_records(&tangle))?;
                let pending_bytes = self.commits.get_pending_bytes();
                self.insert_prefetched(tangle, posts, Source::NONE)?;
                self.commits.reset_pending_bytes(pending_bytes);
                self.copies.request_part_check(&tangle);
            }
        }
        Ok(())
    }

    /// Transfers the items that the log or the copy of a due post lacks, as far as that needs no waiting.
    pub(in crate::store) fn advance_copies(&mut self) {
        let mut byte_count = 0;
        for step in 0.. {
            let is_ready = |tangle: &TangleId| {
                self.tangles.get(tangle).is_none_or(|state| self.commits.is_durable(state.last_commit))
                    && !self.is_damaged(tangle)
                    && (step > 0 || !self.copies.has_unwritten_items())
            };
            let Some((tangle, post)) = self.copies.find_due_post(is_ready) else { return };
            if step >= MAX_STEP_POSTS || byte_count >= MAX_STEP_BYTES {
                return self.ready_tasks.extend(self.ready_tasks.is_empty().then_some(Task::Resume(tangle)));
            }
            match self.try_read(|store| store.transfer_items(tangle, post, &mut byte_count)) {
                Poll::Pending => return,
                Poll::Ready(Ok(true)) => self.copies.finish_due_post(&tangle, post),
                // The write or the commit of these items comes first.
                Poll::Ready(Ok(false)) => return,
                Poll::Ready(Err(_)) => self.copies.pause_tangle(tangle),
            }
        }
    }

    /// Takes one step for `post`, and adds what it transfers to `byte_count`. Returns true if none is left.
    fn transfer_items(&mut self, tangle: TangleId, post: PostId, byte_count: &mut usize) -> Result<bool> {
        // A held post is due again when it enters the log.
        let Some((post, index)) = self.read_graph(&tangle, |graph| find_post(graph, post))? else { return Ok(true) };
        let Some(state) = self.read_state(&tangle, index)? else { return Ok(true) };
        let Some(stored) = self.read_posts(&tangle, index..index + 1, usize::MAX)?.pop() else { return Ok(true) };
        let mut logged = BTreeSet::from_iter(state.slice_ids.iter().copied().map(Item::Slice).chain([Item::Header]));
        logged.extend(has_erasable_body(&stored).then_some(Item::Body));
        let mut transfer_count = 0;
        for transfer in plan_transfers(&logged, &self.copies.list_items(&tangle, post), state.is_withheld) {
            if transfer_count == MAX_STEP_ITEMS {
                return Ok(false);
            }
            let transferred_bytes = match transfer {
                Transfer::ToCopy(item) => self.copy_item(&stored, &state, item, logged.len())?,
                Transfer::ToLog(item) => self.restore_item(Key { tangle, post, item }, index)?,
            };
            transfer_count += usize::from(transferred_bytes > 0);
            *byte_count += transferred_bytes;
        }
        Ok(true)
    }

    /// Returns the size of `item`, or 0 if the log has lost it.
    fn copy_item(&mut self, post: &Post, state: &EntryState, item: Item, item_count: usize) -> Result<usize> {
        let (tangle, id) = (post.tangle(), post.id());
        let payload = match (item, state.root) {
            (Item::Header, _) => {
                Some(encode_header(self.read_graph(&tangle, |graph| list_linked_posts(graph, state.index))?, post))
            }
            (Item::Slice(slice_id), Some(root)) => self
                .read_content(&tangle, move |reader| {
                    reader.read_slice((&id, &root), SliceId(slice_id), &mut Vec::new())
                })?
                .map(|slice| slice.encoded().clone()),
            _ => post.body().bytes().cloned(),
        };
        let Some(payload) = payload else { return Ok(0) };
        self.copies.queue_item(Key { tangle, post: id, item }, item_count, payload.clone());
        Ok(payload.len())
    }

    /// Supplies the copy `key` to entry `index`. Returns its size, or 0 if it is damaged or not needed.
    fn restore_item(&mut self, key: Key, index: u32) -> Result<usize> {
        let Some(payload) = self.read_copy(key)? else { return Ok(0) };
        let supply = match key.item {
            Item::Slice(_) => self.prepare_slices(&key.tangle, index, vec![payload])?,
            _ => self.prepare_bodies(&key.tangle, vec![(index, payload)])?,
        };
        let byte_count = supply.count_bytes() as usize;
        self.put_supply(supply, Source::NONE);
        Ok(byte_count)
    }

    /// Returns `None` if the copy is absent or damaged.
    pub(super) fn read_copy(&mut self, key: Key) -> Result<Option<Bytes>> {
        let Some(range) = self.copies.find_range(key) else { return Ok(None) };
        self.read_content(&key.tangle, move |reader| {
            match reader.tree.get_disk().read_bytes(FileName::Copies, range.start, (range.end - range.start) as usize) {
                Err(error) if is_data_loss(&error) => Ok(None),
                record => Ok(decode_payload(&record?, range.start, key)),
            }
        })
    }
}
