//! The most recent rejections of a graph.

use std::collections::{BTreeMap, VecDeque};

use crate::limits::MAX_REMEMBERED_REJECTIONS;
use crate::{PostId, Rejection};

#[derive(Clone, Default)]
pub(super) struct RejectedPosts {
    rejections: BTreeMap<PostId, Rejection>,
    order: VecDeque<PostId>,
}

impl RejectedPosts {
    pub fn get_rejection(&self, id: &PostId) -> Option<&Rejection> {
        self.rejections.get(id)
    }

    pub fn insert_rejection(&mut self, id: PostId, rejection: Rejection) {
        if self.rejections.insert(id, rejection).is_some() {
            return;
        }
        if self.order.len() == MAX_REMEMBERED_REJECTIONS
            && let Some(oldest) = self.order.pop_front()
        {
            self.rejections.remove(&oldest);
        }
        self.order.push_back(id);
    }

    pub fn list_rejections(&self) -> Vec<(PostId, Rejection)> {
        self.order.iter().map(|id| (*id, self.rejections[id].clone())).collect()
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        2 * self.rejections.len() * size_of::<(PostId, Rejection)>() + self.order.capacity() * size_of::<PostId>()
    }
}
