//! Reads and erases the parts of own posts that damage has taken out of the log.

use std::collections::BTreeSet;

use tangle_core::{PartSlice, PartsRoot, Post, PostId, SliceId, TangleId, decode_posts};

use super::state::{EntryState, list_needed_slices};
use crate::copies::file::Key;
use crate::copies::plan::Item;
use crate::index::schema::REPLACEMENT_PREFIX;
use crate::limits::MAX_CARRIED_SLICE_BYTES;
use crate::maintenance::erasure::Erasure;
use crate::{Result, Store};

/// The value of a discarded post is the ID of the message that has its text now.
fn build_key(tangle: &TangleId, post: &PostId) -> Vec<u8> {
    [REPLACEMENT_PREFIX, &tangle.0, &post.0].concat()
}

impl Store {
    /// Reads the slices of the stranded `post` up to `last_id`, each from the log or else from its copy.
    pub fn read_stranded_slices(
        &mut self,
        tangle: &TangleId,
        post: PostId,
        root: PartsRoot,
        last_id: SliceId,
    ) -> Result<Vec<PartSlice>> {
        let mut slices: Vec<PartSlice> = self.read_content(tangle, move |reader| {
            let read_slice = |&id| reader.read_slice((&post, &root), SliceId(id), &mut Vec::new()).transpose();
            reader.list_slices(&post)?.range(..=last_id.0).filter_map(read_slice).collect()
        })?;
        let logged = BTreeSet::from_iter(slices.iter().map(|slice| Item::Slice(slice.id().0)));
        for &item in self.copies.list_items(tangle, post).range(Item::Slice(0)..=Item::Slice(last_id.0)) {
            if !logged.contains(&item) {
                slices
                    .extend(self.read_copy(Key { tangle: *tangle, post, item })?.and_then(|it| root.verify_slice(it)));
            }
        }
        Ok(slices)
    }

    /// Reads the stranded post `id` from its copy, which has the IDs of all parents, with the slices that fit in a chunk.
    /// The identity posts that it links precede it. The result is empty if the copy is lost.
    pub fn read_stranded_copy(&mut self, tangle: &TangleId, id: PostId) -> Result<Vec<Post>> {
        let build_key = |item| Key { tangle: *tangle, post: id, item };
        let header = self.read_copy(build_key(Item::Header))?;
        let mut posts = header.and_then(|header| decode_posts(header).ok()).unwrap_or_default();
        let Some(mut post) = posts.pop().filter(|post| post.id() == id) else { return Ok(Vec::new()) };
        if let Some(body) = self.read_copy(build_key(Item::Body))? {
            post = post.with_body(body).unwrap_or(post);
        }
        if let Some(root) = post.body().get_parts_root() {
            let (mut last_id, mut byte_count) = (SliceId::COMMON, 0);
            for slice_id in list_needed_slices(&root, None, None) {
                byte_count += root.get_max_slice_bytes(slice_id);
                last_id = if byte_count <= MAX_CARRIED_SLICE_BYTES as u64 { slice_id } else { break };
            }
            post = post.with_slices(self.read_stranded_slices(tangle, id, root, last_id)?);
        }
        posts.push(post);
        Ok(posts)
    }

    /// Forgets the held or incomplete `posts` in the next commit. Each may come with the message that replaces it. Its
    /// parts then stay until that message is erased, since a peer may still return the post without them.
    /// Returns those that were still stranded. It reads no page, so it may follow the insertion of the replacements.
    pub fn discard_stranded_posts(
        &mut self,
        tangle: &TangleId,
        posts: &[(PostId, Option<PostId>)],
    ) -> Result<Vec<PostId>> {
        let incomplete_ids = BTreeSet::from_iter(self.list_incomplete_posts(tangle).iter().map(|post| post.id()));
        let posts: Vec<_> = self.read_uncommitted_graph(tangle, |graph| {
            posts
                .iter()
                .filter(|(post, _)| graph.get_held_post(post).is_some() || incomplete_ids.contains(post))
                .collect()
        })?;
        let ids = Vec::from_iter(posts.iter().map(|(post, _)| *post));
        self.discard_held_posts(tangle, &ids)?;
        for &(post, replacement) in posts {
            self.copies.erase_content(tangle, post);
            self.copies.release_post(tangle, post);
            match replacement {
                Some(replacement) => self.put_value(&build_key(tangle, &post), replacement.0.to_vec()),
                None => self.queue_erasure(tangle, Erasure::Parts { post }),
            }
        }
        Ok(ids)
    }

    /// Returns the message that replaces the discarded `post`, until that is erased or `post` returns.
    pub fn find_replacement(&self, tangle: &TangleId, post: &PostId) -> Option<PostId> {
        self.get_value(&build_key(tangle, post))?.try_into().ok().map(PostId)
    }

    /// Takes note of `post`, which is entering the log. Only its own deletion erases its parts from now on.
    pub(in crate::store) fn forget_replacement(&mut self, tangle: &TangleId, post: &PostId) {
        if self.find_replacement(tangle, post).is_some() {
            self.delete_value(&build_key(tangle, post));
        }
    }

    /// Erases the parts of the discarded posts that the entries `states` replace.
    pub(super) fn erase_replaced_posts(&mut self, tangle: &TangleId, states: &[EntryState]) {
        let values = self.list_values(&[REPLACEMENT_PREFIX, &tangle.0].concat()).into_iter();
        let erased = values.filter(|(_, replacement)| states.iter().any(|state| state.id.0 == **replacement));
        for post in Vec::from_iter(erased.filter_map(|(key, _)| key.last_chunk().copied().map(PostId))) {
            self.delete_value(&build_key(tangle, &post));
            self.queue_erasure(tangle, Erasure::Parts { post });
        }
    }
}
