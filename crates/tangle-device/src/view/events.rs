//! Messages in arrival order.

use tangle_core::encryption::KeyPost;
use tangle_core::{Change, Kind, TangleId};
use tangle_store::{Arrival, BarrierId};

use super::annotations::Annotation;
use super::limits::{MAX_EVENT_BATCH_TEXT_BYTES, MAX_TEXT_BYTES, READ_CHUNK_POST_COUNT};
use super::reader::FeedReader;
use super::{EventBatch, EventCursor, EventKind, PostEvent, TextState};
use crate::{DeviceNode, Result};

impl DeviceNode {
    /// Runs `read`. If it returns a barrier too, the output must not be delivered before that is reached, or a crash could
    /// lose an event that follows from it.
    pub fn read_with_barrier<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, Option<BarrierId>)> {
        self.context.has_uncommitted_read = false;
        Ok((read(self)?, self.context.has_uncommitted_read.then(|| self.request_barrier())))
    }

    /// Lists the next events after `cursor`, in `feeds` or else in all feeds. 0 is the start of the history.
    /// Call it within [`read_with_barrier`](Self::read_with_barrier), as [`Device::call`](crate::Device::call) does.
    pub fn list_events(&mut self, cursor: impl Into<EventCursor>, feeds: Option<&[TangleId]>) -> Result<EventBatch> {
        self.list_limited_events(cursor.into(), feeds, MAX_EVENT_BATCH_TEXT_BYTES)
    }

    /// The batch ends once its text reaches `max_text_bytes`.
    pub(super) fn list_limited_events(
        &mut self,
        mut cursor: EventCursor,
        feeds: Option<&[TangleId]>,
        max_text_bytes: usize,
    ) -> Result<EventBatch> {
        self.renumber_lost_messages(cursor.sequence);
        self.record_deletions(&mut cursor, feeds);
        let mut batch = self.collect_events(&cursor, feeds, max_text_bytes)?;
        // The read may have renumbered a deferred message.
        self.record_deletions(&mut cursor, feeds);
        batch.events.iter_mut().for_each(|event| event.cursor = cursor.advance_to(event.sequence));
        batch.cursor = cursor.advance_to(batch.sequence);
        self.record_read_events(&batch.events);
        Ok(batch)
    }

    fn collect_events(
        &mut self,
        cursor: &EventCursor,
        feeds: Option<&[TangleId]>,
        max_text_bytes: usize,
    ) -> Result<EventBatch> {
        let after_sequence = cursor.sequence;
        let mut batch = EventBatch { sequence: after_sequence, ..EventBatch::default() };
        let mut remaining_count = READ_CHUNK_POST_COUNT;
        let count_text_bytes =
            |batch: &EventBatch| batch.events.iter().map(|event| event.post.text.len()).sum::<usize>();
        self.context.has_uncommitted_read |= self.get_store_mut().repeat_discarded_arrivals(after_sequence);
        while remaining_count > 0
            && count_text_bytes(&batch) < max_text_bytes
            && let Some((mut arrival, is_body_arrival)) = self.find_next_arrival(batch.sequence)?
        {
            if feeds.is_none_or(|feeds| feeds.contains(&arrival.tangle)) && self.has_messages(&arrival.tangle)? {
                // The texts' sizes are unknown before a read, so the reads start small.
                let read_count = remaining_count.min(max_text_bytes.div_ceil(MAX_TEXT_BYTES) + 3 * batch.events.len());
                arrival.range.end = arrival.range.end.min(arrival.range.start + read_count as u32);
                remaining_count -= arrival.range.len();
                let mut events = Vec::new();
                let expects_bodies = self.may_wait_for_texts(&arrival.tangle, batch.sequence, feeds);
                let signature_prefixes = self.read_feed(arrival.tangle, |reader| {
                    reader.waits_for_bodies = expects_bodies;
                    reader.append_events(&arrival, is_body_arrival, &mut events)
                })?;
                let is_awaited = |event: &&PostEvent| {
                    expects_bodies
                        && matches!(event.post.get_newest_state(), TextState::Missing | TextState::AwaitingKey)
                };
                let awaited_sequence = events.iter().find(is_awaited).map(|event| event.sequence);
                if let Some(sequence) = awaited_sequence {
                    events.retain(|event| event.sequence < sequence);
                    arrival.range.end = arrival.range.start + (sequence - arrival.first_sequence) as u32;
                }
                self.apply_deferrals(arrival.tangle, &mut events)?;
                self.convert_repeated_events(&arrival.tangle, cursor, &signature_prefixes, &mut events);
                batch.events.append(&mut events);
                if let Some(sequence) = awaited_sequence.map(|sequence| sequence - 1) {
                    self.text_waits.start_wait(arrival.tangle);
                    return Ok(EventBatch { sequence, has_more: false, awaited_feed: Some(arrival.tangle), ..batch });
                }
            } else {
                // A whole run is skipped in one step, so that a backlog does not delay another feed's events.
                remaining_count -= 1;
            }
            batch.sequence = arrival.first_sequence + arrival.range.len() as u64 - 1;
            batch.has_more = batch.sequence < self.get_store().get_last_sequence();
        }
        Ok(batch)
    }

    /// Returns the next run of entries, and whether only their bodies or parts arrived then.
    fn find_next_arrival(&mut self, after_sequence: u64) -> Result<Option<(Arrival, bool)>> {
        let late_arrival = self.get_store().find_next_late_arrival(after_sequence).map(|arrival| (arrival, true));
        let arrival = self.get_store_mut().find_next_arrival(after_sequence)?.map(|arrival| (arrival, false));
        let next = arrival.into_iter().chain(late_arrival).min_by_key(|(arrival, _)| arrival.first_sequence);
        let max_sequence =
            next.as_ref().map_or(self.get_store().get_last_sequence(), |(next, _)| next.first_sequence - 1);
        Ok(self.find_released_arrival(after_sequence, max_sequence)?.map(|arrival| (arrival, true)).or(next))
    }

    fn has_messages(&mut self, tangle: &TangleId) -> Result<bool> {
        Ok(!self.context.identity.feed_lists.contains(tangle)
            && self.get_store_mut().read_graph(tangle, |graph| graph.is_feed())?)
    }
}

impl FeedReader<'_> {
    /// Returns the sequence number of each new event, with the signature prefix of its post.
    fn append_events(
        &mut self,
        arrival: &Arrival,
        is_body_arrival: bool,
        events: &mut Vec<PostEvent>,
    ) -> Result<Vec<(u64, [u8; 8])>> {
        let mut entries = Vec::new();
        let mut subject_indexes = Vec::new();
        for (sequence, index) in (arrival.first_sequence..).zip(arrival.range.clone()) {
            if let Some((kind, subject_index)) = self.classify_entry(index, is_body_arrival)? {
                entries.push((
                    sequence,
                    if is_body_arrival && kind == EventKind::Post { EventKind::Update } else { kind },
                ));
                subject_indexes.push(subject_index);
            }
        }
        let posts = self.read_posts(&subject_indexes)?;
        let prefixes = posts.iter().map(|post| post.signature().0.as_chunks().0[0]);
        let signature_prefixes = entries.iter().map(|(sequence, _)| *sequence).zip(prefixes).collect();
        let posts = self.render_loaded_posts(&posts, &subject_indexes)?;
        events.extend(entries.into_iter().zip(posts).map(|((sequence, kind), post)| PostEvent {
            sequence,
            cursor: sequence.into(),
            kind,
            post,
        }));
        Ok(signature_prefixes)
    }

    /// Returns the event of the entry at `index`, if it has one, with the index of the post that the event carries.
    fn classify_entry(&mut self, index: u32, is_late: bool) -> Result<Option<(EventKind, u32)>> {
        let (is_content, is_revocation) = self.read_graph(|graph| {
            let is_revocation = graph
                .get_control_post(index)
                .filter(|_| !graph.is_merge(index))
                .map(|post| matches!(post.kind(), Kind::Revoke { .. } | Kind::KeyNotice));
            (graph.is_content(index), is_revocation)
        })?;
        if is_content {
            return Ok(Some((EventKind::Post, index)));
        }
        if let Some(is_revocation) = is_revocation {
            return Ok((is_revocation && !is_late).then_some((EventKind::Revocation, index)));
        }
        let post = self.read_posts(&[index])?.remove(0);
        let mut target = Change::decode(index, post.body().bytes_or_empty()).map(|(_, target)| target);
        if target.is_none()
            && self.index_annotations()?.has_reactions
            && let Some(Annotation::Reaction { target: id, .. }) = self.read_annotation(index)?
        {
            target = Some(id);
        }
        let Some(target) = target else {
            let is_key_post = KeyPost::decode(post.body().bytes_or_empty()).is_some();
            let is_awaited = is_key_post && (is_late || self.context.is_awaited_key_post(self.feed, index)?);
            return Ok(is_awaited.then_some((EventKind::Key, index)));
        };
        let target_index = self.read_graph(|graph| {
            graph.get_index(&target).filter(|&target| target < index && graph.is_content(target))
        })?;
        Ok(target_index.map(|target| (EventKind::Update, target)))
    }
}
