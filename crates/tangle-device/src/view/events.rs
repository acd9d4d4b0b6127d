//! Messages in arrival order.

use tangle_core::TangleId;
use tangle_store::Arrival;

use super::changes::ChangeKind;
use super::limits::READ_CHUNK_POST_COUNT;
use super::reader::FeedReader;
use super::{EventBatch, PostEvent};
use crate::body::Body;
use crate::{DeviceNode, Result};

impl DeviceNode {
    /// Lists the next events after `after_sequence`, in `feeds` or else in all feeds. 0 is the start of the history.
    pub fn list_events(&mut self, after_sequence: u64, feeds: Option<&[TangleId]>) -> Result<EventBatch> {
        let mut batch = EventBatch { sequence: after_sequence, ..EventBatch::default() };
        for arrival in self.get_store().list_arrivals(after_sequence, READ_CHUNK_POST_COUNT) {
            if feeds.is_none_or(|feeds| feeds.contains(&arrival.tangle)) && self.has_messages(&arrival.tangle)? {
                self.read_feed(arrival.tangle, |reader| reader.append_events(&arrival, &mut batch.events))?;
            }
            batch.sequence = arrival.first_sequence + arrival.range.len() as u64 - 1;
            batch.has_more = batch.sequence < self.get_store().get_last_sequence();
        }
        Ok(batch)
    }

    fn has_messages(&mut self, tangle: &TangleId) -> Result<bool> {
        Ok(self.get_feed_list_id() != Some(*tangle)
            && self.get_store_mut().get_graph(tangle)?.is_some_and(|graph| graph.is_feed()))
    }
}

impl FeedReader<'_> {
    fn append_events(&mut self, arrival: &Arrival, events: &mut Vec<PostEvent>) -> Result<()> {
        let mut entry_indexes = Vec::new();
        let mut message_indexes = Vec::new();
        for index in arrival.range.clone() {
            if let Some(message_index) = self.find_affected_message(index)? {
                entry_indexes.push(index);
                message_indexes.push(message_index);
            }
        }
        let posts = self.render_posts(&message_indexes)?;
        for ((index, message_index), post) in entry_indexes.into_iter().zip(message_indexes).zip(posts) {
            let sequence = arrival.first_sequence + u64::from(index - arrival.range.start);
            events.push(PostEvent { sequence, is_update: index != message_index, post });
        }
        Ok(())
    }

    /// Returns the message that the entry at `index` is, or the earlier one that it asks to change.
    fn find_affected_message(&mut self, index: u32) -> Result<Option<u32>> {
        if self.get_graph().is_content(index) {
            return Ok(Some(index));
        }
        if self.get_graph().is_control(index) {
            return Ok(None);
        }
        let change = Body::decode(self.read_posts(&[index])?[0].body()).as_ref().and_then(ChangeKind::from_body);
        let target_index = change.and_then(|(_, target)| self.find_durable_index(&target));
        Ok(target_index.filter(|target_index| *target_index < index && self.get_graph().is_content(*target_index)))
    }
}
