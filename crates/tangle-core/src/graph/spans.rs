//! The chains of format 2: each key's `content` and `merge` posts in a feed, and the spans that name parts of them.

use foldhash::HashMap;

use super::Graph;
use crate::authorization::ControlSet;
use crate::limits::MAX_SPANS;
use crate::{ContentExtension, ContentReferences, IdentityId, PostId, PublicKey, Span, VerifiedPost};

/// The most posts that [`Graph::list_final_posts`] returns. An honest key needs a message, a dense post and a few sparse ones.
const MAX_FINAL_POSTS: usize = 16;

/// Consecutive posts of one key whose references agree.
#[derive(Clone, Default)]
pub(crate) struct Run {
    first_sequence: u32,
    /// The last post and those that its skips reach, each with its sequence, ascending.
    skip_path: Vec<(u32, PostId)>,
}

impl Run {
    fn find_post(&self, sequence: u32) -> Option<PostId> {
        self.skip_path.iter().find(|post| post.0 == sequence).map(|post| post.1)
    }

    fn get_last_sequence(&self) -> u32 {
        self.skip_path.last().map_or(0, |post| post.0)
    }

    fn is_continued_by(&self, references: &ContentReferences) -> bool {
        let skip_sequence = ContentReferences::get_skip_sequence(references.sequence);
        self.get_last_sequence() == references.sequence - 1
            && (skip_sequence < self.first_sequence || self.find_post(skip_sequence) == references.get_skip())
    }

    pub fn push_post(&mut self, sequence: u32, id: PostId) {
        self.skip_path.retain(|post| post.0 <= ContentReferences::get_skip_sequence(sequence));
        self.skip_path.push((sequence, id));
    }

    /// Returns the chain fields of the next post. The chain starts again if the run lacks the post that it must skip to.
    pub fn create_next_references(&self) -> ContentReferences {
        let create_references = |&(last_sequence, previous): &(u32, PostId)| {
            let sequence = last_sequence.checked_add(1)?;
            let skip = match ContentReferences::has_skip_field(sequence) {
                true => Some(self.find_post(ContentReferences::get_skip_sequence(sequence))?),
                false => None,
            };
            Some(ContentReferences { sequence, previous: Some(previous), skip, ..ContentReferences::FIRST })
        };
        self.skip_path.last().and_then(create_references).unwrap_or(ContentReferences::FIRST)
    }
}

impl Graph {
    /// Returns `None` for a control post, and in format 1.
    pub fn get_references(&self, index: u32) -> Option<&ContentReferences> {
        self.log.content_index.as_ref()?.get_references(index)
    }

    /// Returns the fields of format 2 of a `content` or `merge` post.
    pub fn get_content_extension(&self, index: u32) -> Option<ContentExtension> {
        Some(ContentExtension { references: *self.get_references(index)?, order: self.get_order(index)? })
    }

    fn find_chain_post(&self, id: &PostId, key: &PublicKey, sequence: u32) -> Option<u32> {
        let has_sequence = |index: &u32| self.get_references(*index).is_some_and(|post| post.sequence == sequence);
        self.get_index(id).filter(has_sequence).filter(|&index| self.get_author(index).1 == *key)
    }

    /// Returns the entry that precedes entry `index` in its key's chain.
    pub fn find_previous_post(&self, index: u32) -> Option<u32> {
        let references = self.get_references(index)?;
        self.find_chain_post(&references.previous?, &self.get_author(index).1, references.sequence - 1)
    }

    /// Tells whether the path from the head of `span` ends at entry `index`.
    pub fn is_in_span(&self, index: u32, span: &Span) -> bool {
        self.find_span_path(index, span).is_some()
    }

    /// Returns the path from the head of `span`, if it ends at entry `index`.
    pub(super) fn find_span_path(&self, index: u32, span: &Span) -> Option<Vec<u32>> {
        let target = self.get_references(index).filter(|target| target.sequence >= span.first_sequence)?;
        let key = self.get_author(index).1;
        let get_next = |&current: &u32| {
            let references = self.get_references(current).filter(|post| post.sequence > target.sequence)?;
            match ContentReferences::get_skip_sequence(references.sequence) {
                sequence if sequence >= target.sequence => {
                    self.find_chain_post(&references.get_skip()?, &key, sequence)
                }
                _ => self.find_chain_post(&references.previous?, &key, references.sequence - 1),
            }
        };
        let head = self.get_index(&span.head).filter(|&head| self.get_author(head).1 == key);
        Some(Vec::from_iter(std::iter::successors(head, get_next))).filter(|path| path.last() == Some(&index))
    }

    /// Tells whether entry `index` is in the past of the revocation at entry `revocation` or, in format 2, in its lists.
    pub fn has_seen(&self, revocation: u32, index: u32) -> bool {
        let (Some(revocation_control), Some(_)) = (self.get_control_index(revocation), &self.log.content_index) else {
            return self.is_in_past(index, revocation);
        };
        if let Some(control) = self.get_control_index(index) {
            return index != revocation && self.authority.has_seen_control(revocation_control, control);
        }
        self.iterate_spans(revocation).any(|span| self.is_in_span(index, span))
    }

    /// Iterates over the spans of the revocation at entry `revocation`, and of the posts that it adopts.
    pub(super) fn iterate_spans(&self, revocation: u32) -> impl Iterator<Item = &Span> {
        let sources = self.authority.get_list_sources(&self.get_id(revocation));
        let sources = self.authority.sets.list_members(sources, ControlSet::EMPTY, 0).into_iter();
        let fields = sources.filter_map(|source| self.authority.get_post(source).header().format_2.as_ref());
        fields.flat_map(|fields| &fields.seen.spans)
    }

    /// Returns the key's last `content` or `merge` post of format 2.
    fn find_last_chain_post(&self, identity: &IdentityId, key: &PublicKey) -> Option<u32> {
        let latest = self.get_latest_post(identity, key).filter(|_| self.log.content_index.is_some());
        std::iter::successors(latest, |&index| self.get_chain_predecessor(index)).find(|&index| !self.is_control(index))
    }

    /// Lists the posts of an honest key from which ancestors and `previous` references lead to all of its others.
    pub fn list_final_posts(&self, identity: &IdentityId, key: &PublicKey) -> Vec<u32> {
        let last_chain_post = self.find_last_chain_post(identity, key);
        let mut indexes = Vec::from_iter(last_chain_post.or_else(|| self.get_latest_post(identity, key)));
        // In format 2 neither a message nor a sparse control post has the key's other control posts in its past.
        let controls = self.iterate_non_content_indexes(0..self.len()).rev();
        for index in controls.take_while(|_| self.log.content_index.is_some()) {
            let is_own = |post: &VerifiedPost| post.header().key == *key && post.tangle() == self.tangle;
            if indexes.len() < MAX_FINAL_POSTS
                && self.get_control_post(index).is_some_and(is_own)
                && indexes.iter().all(|&later| later != index && !self.is_in_past(index, later))
            {
                indexes.push(index);
            }
        }
        indexes
    }

    /// Returns the run that ends with the key's last `content` or `merge` post, as far as the next post needs it.
    pub(crate) fn load_last_run(&self, identity: &IdentityId, key: &PublicKey) -> Run {
        let last = self.find_last_chain_post(identity, key);
        let mut current = last.and_then(|index| Some((self.get_id(index), *self.get_references(index)?)));
        let mut skip_path = Vec::from_iter(current.map(|(id, references)| (references.sequence, id)));
        while let Some((_, references)) = current
            && let Some(id) = references.get_skip()
        {
            let sequence = ContentReferences::get_skip_sequence(references.sequence);
            skip_path.insert(0, (sequence, id));
            current =
                self.find_chain_post(&id, key, sequence).and_then(|index| Some((id, *self.get_references(index)?)));
        }
        Run { first_sequence: 1, skip_path }
    }

    /// Returns the spans of the longest runs of those keys of `identity` that are `is_selected`. It visits all of their posts.
    pub fn list_spans(&self, identity: &IdentityId, is_selected: impl Fn(&PublicKey) -> bool) -> Vec<Span> {
        let mut posts = Vec::new();
        crate::visit_past_faults(Vec::from_iter(self.iterate_posts_by(identity)), |index| {
            let key = self.get_author(index).1;
            let references = self.get_references(index).filter(|_| is_selected(&key));
            posts.extend(references.map(|references| (key, self.get_id(index), *references)));
        });
        posts.sort_unstable_by_key(|(_, id, references)| (references.sequence, *id));
        let mut runs: HashMap<(PublicKey, PostId), Run> = HashMap::default();
        for (key, id, references) in posts {
            let previous = references.previous.map(|previous| (key, previous));
            let previous = previous.filter(|last| runs.get(last).is_some_and(|run| run.is_continued_by(&references)));
            let run = previous.and_then(|last| runs.remove(&last));
            let mut run = run.unwrap_or(Run { first_sequence: references.sequence, skip_path: Vec::new() });
            run.push_post(references.sequence, id);
            runs.insert((key, id), run);
        }
        let mut spans = Vec::from_iter(runs.into_iter().map(|((_, head), run)| {
            let length = run.get_last_sequence() - run.first_sequence;
            (std::cmp::Reverse(length), Span { head, first_sequence: run.first_sequence })
        }));
        spans.sort_unstable();
        spans.into_iter().take(MAX_SPANS).map(|(_, span)| span).collect()
    }
}
