//! Checks the stored parts of a post, for a scrub or a check of the store.

use std::io;

use tangle_core::{PartSlice, PartsRoot, Post, PostId, SliceId};

use super::parts::PostWithParts;
use super::state::{contains_slice, list_needed_slices};
use crate::Store;
use crate::index::schema::Table;
use crate::log::record::TangleNumber;
use crate::reader::TangleReader;

impl Store {
    /// Returns a reader whose checks tell lost parts from evicted ones.
    pub(in crate::store) fn create_checking_reader(&self, number: TangleNumber) -> Option<TangleReader> {
        let reader = self.create_reader(number)?;
        Some(TangleReader { may_have_evicted_texts: self.may_have_evicted_texts(&reader.id), ..reader })
    }
}

impl TangleReader {
    /// Reads the durable slice `id` of `post`, and corrects one damaged byte. Returns `None` if that fails.
    pub(super) fn read_corrected_slice(
        &self,
        (post, root): (&PostId, &PartsRoot),
        id: SliceId,
    ) -> io::Result<Option<PartSlice>> {
        let _pin = self.tree.pin_version();
        let Some(blob) = self.find_blob(Table::Parts(*post), id.0)? else { return Ok(None) };
        let bytes = self
            .read_blob_bytes(&blob, |bytes| root.verify_slice(bytes.clone()).is_some_and(|slice| slice.id() == id))?;
        Ok(bytes.map(|bytes| PartSlice::from_trusted_storage(id, bytes)))
    }

    /// Checks all parts of `post`, which is entry `index`, and adds what it finds to `faults`.
    pub(crate) fn check_parts(&self, index: u32, post: &Post) -> io::Result<()> {
        let Some(root) = post.body().get_parts_root().filter(|_| post.tangle() == self.id) else { return Ok(()) };
        self.check_slices(&PostWithParts { index, id: post.id(), root }, SliceId::COMMON, |_| true).map(drop)
    }

    /// Checks the slices of `post` from `first_id` on, and adds what it finds to `faults`. It passes the size of each to
    /// `may_continue`, and returns the next slice if that ends the check.
    pub(crate) fn check_slices(
        &self,
        post: &PostWithParts,
        first_id: SliceId,
        mut may_continue: impl FnMut(usize) -> bool,
    ) -> io::Result<Option<SliceId>> {
        let (stored_ids, root) = (self.list_slices(&post.id)?, &post.root);
        // A store has each slice that it needs, unless it has evicted it, is fetching it or withholds it.
        if first_id == SliceId::COMMON && (root.is_addressed || !self.may_have_evicted_texts) {
            let needed_ids = list_needed_slices(root, self.own_identity, None);
            if let Some(absent_id) = needed_ids.into_iter().find(|&id| !contains_slice(&stored_ids, root, id))
                && self.read_latest_blob(Table::Demands, post.index)?.is_none()
                && !self.list_withheld(&[post.index])?.contains(&post.index)
            {
                self.report_lost_blob(post.index, Some(absent_id));
            }
        }
        let mut ids = stored_ids.range(first_id.0..).copied().map(SliceId);
        for id in ids.by_ref() {
            let mut damaged_ids = Vec::new();
            let slice = self.read_slice((&post.id, root), id, &mut damaged_ids)?;
            damaged_ids.into_iter().for_each(|id| self.report_lost_blob(post.index, Some(SliceId(id))));
            if !may_continue(slice.map_or(0, |slice| slice.encoded().len())) {
                break;
            }
        }
        Ok(ids.next())
    }
}
