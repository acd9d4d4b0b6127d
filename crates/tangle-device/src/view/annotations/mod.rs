//! Annotations: `merge` posts that say something about a feed, a message or a person, and are no messages themselves.
//!
//! They are encrypted like messages. Their index is in the feed's rows, and each read first extends it to the end of the log.

mod body;
mod registers;
mod sealed;

use serde::{Deserialize, Serialize};
use tangle_core::{KeyLevel, Kind, PostId, PublicKey, RequiredAncestors, Role, TangleId};
use tangle_sync::Time;

pub(crate) use self::body::Annotation;
pub(super) use self::registers::Register;
pub(crate) use self::sealed::{SealedValue, list_person_keys};
use super::index::Table;
use super::limits::{MAX_UNREADABLE_RETRY_COUNT, READ_CHUNK_POST_COUNT};
use super::reader::FeedReader;
use crate::error::AppError;
use crate::{DeviceNode, Plaintext, Result};

/// The key of the progress row. A release that indexes further variants takes a new one.
const INDEX_VERSION: u8 = 4;

/// What the annotations in one range of the index are about.
#[derive(Clone, Copy)]
pub(super) enum Subject {
    Reports,
    Dismissals(PostId),
    Requests,
    Blocks,
    Subscriptions,
    Reactions(PostId),
    /// The pins, the name and the description.
    Profile,
}

impl Subject {
    fn build_prefix(self) -> Vec<u8> {
        match self {
            Self::Reports => vec![0],
            Self::Dismissals(id) => [&[1], &id.0[..]].concat(),
            Self::Requests => vec![2],
            Self::Blocks => vec![3],
            Self::Subscriptions => vec![4],
            Self::Reactions(target) => [&[5], &target.0[..]].concat(),
            Self::Profile => vec![6],
        }
    }
}

/// An annotation in the index.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Entry {
    /// Its log index.
    pub index: u32,
    /// Present for an annotation that sets a register, with the hash of that one's name.
    register: Option<([u8; 16], Annotation)>,
}

/// What the index has, so that a read looks for nothing else.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Summary {
    /// Grows whenever a request is indexed.
    pub request_count: u32,
    pub has_reactions: bool,
    /// Whether the body or the key of some `merge` post has not arrived.
    pub is_partial: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    scanned_count: u32,
    summary: Summary,
    /// The `merge` posts that are unreadable so far, ascending.
    unreadable_indexes: Vec<u32>,
}

impl FeedReader<'_> {
    /// Lists the annotations of `subject`, whatever their signers' roles. Those of app keys count only as reactions.
    pub(super) fn list_annotations(&mut self, subject: Subject) -> Result<Vec<Entry>> {
        self.index_annotations()?;
        let mut entries: Vec<Entry> = self.scan_rows(Table::Annotations, &subject.build_prefix())?;
        if !entries.is_empty() && !matches!(subject, Subject::Reactions(_)) {
            self.read_graph(|graph| entries.retain(|entry| graph.get_proven_rights(entry.index).0 > KeyLevel::App))?;
        }
        Ok(entries)
    }

    /// Lists the annotations of `subject` that are not concurrent with the revocation of their key.
    pub(super) fn list_unlabelled_annotations(&mut self, subject: Subject) -> Result<Vec<Entry>> {
        let mut entries = self.list_annotations(subject)?;
        if !entries.is_empty() {
            self.read_graph(|graph| {
                entries.retain(|entry| !graph.is_concurrent_with_loss_of_role(entry.index, Role::Reader))
            })?;
        }
        Ok(entries)
    }

    /// Returns the annotation of the `merge` post at `index`, if it has one and is readable.
    pub(super) fn read_annotation(&mut self, index: u32) -> Result<Option<Annotation>> {
        let post = self.read_posts(&[index])?.remove(0);
        let plaintext = self.context.decrypt_body(&post, post.body().bytes_or_empty().clone())?;
        Ok(plaintext.into_bytes().and_then(|bytes| Annotation::decode(&bytes)))
    }

    /// Each step can be repeated, so one that is parked or lost in a crash leaves the rows usable.
    pub(super) fn index_annotations(&mut self) -> Result<Summary> {
        if let Some(summary) = self.cache.annotations {
            return Ok(summary);
        }
        let mut progress: Progress = self.get_row(Table::AnnotationProgress, &[INDEX_VERSION])?.unwrap_or_default();
        // Bodies arrive newest first, so the retries end where many in a row have failed.
        let (mut end, mut failure_count) = (progress.unreadable_indexes.len(), 0);
        while end > 0 && failure_count < MAX_UNREADABLE_RETRY_COUNT {
            let range = end.saturating_sub(READ_CHUNK_POST_COUNT)..end;
            let remaining = self.index_merges(&progress.unreadable_indexes[range.clone()], &mut progress.summary)?;
            end = range.start;
            if remaining.len() == range.len() {
                failure_count += range.len();
            } else {
                failure_count = 0;
                progress.unreadable_indexes.splice(range, remaining);
                self.put_row(Table::AnnotationProgress, &[INDEX_VERSION], Some(&progress));
            }
        }
        loop {
            let (merges, last_index) = self.read_graph(|graph| {
                let indexes = graph.iterate_non_content_indexes(progress.scanned_count.min(graph.len())..graph.len());
                let indexes = Vec::from_iter(indexes.take(READ_CHUNK_POST_COUNT));
                (
                    Vec::from_iter(indexes.iter().copied().filter(|&index| !graph.is_control(index))),
                    indexes.last().copied(),
                )
            })?;
            let Some(last_index) = last_index else { break };
            progress.unreadable_indexes.extend(self.index_merges(&merges, &mut progress.summary)?);
            progress.scanned_count = last_index + 1;
            self.put_row(Table::AnnotationProgress, &[INDEX_VERSION], Some(&progress));
        }
        Ok(*self
            .cache
            .annotations
            .insert(Summary { is_partial: !progress.unreadable_indexes.is_empty(), ..progress.summary }))
    }

    /// Returns those of the `merge` posts at `indexes` that are unreadable so far.
    fn index_merges(&mut self, indexes: &[u32], summary: &mut Summary) -> Result<Vec<u32>> {
        let mut unreadable_indexes = Vec::new();
        for (post, &index) in self.read_posts(indexes)?.iter().zip(indexes) {
            match post.body().bytes().map(|body| self.context.decrypt_body(post, body.clone())).transpose()? {
                None | Some(Plaintext::AwaitingKey) => unreadable_indexes.push(index),
                Some(plaintext) => {
                    if let Some(annotation) = plaintext.into_bytes().and_then(|bytes| Annotation::decode(&bytes)) {
                        summary.request_count += u32::from(matches!(annotation, Annotation::Request(_)));
                        summary.has_reactions |= matches!(annotation, Annotation::Reaction { .. });
                        self.insert_annotation(index, annotation)?;
                    }
                }
            }
        }
        Ok(unreadable_indexes)
    }

    fn insert_annotation(&mut self, index: u32, annotation: Annotation) -> Result<()> {
        let subject = match annotation {
            Annotation::Report(_) => Subject::Reports,
            Annotation::Dismissal(id) => Subject::Dismissals(id),
            Annotation::Request(_) => Subject::Requests,
            Annotation::Reaction { target, ref emoji, .. } => {
                let Some(emoji) = super::reactions::normalize_emoji(emoji) else { return Ok(()) };
                let name = [&self.read_graph(|graph| graph.get_author(index).0)?.0[..], emoji.as_bytes()].concat();
                return self.set_register((Subject::Reactions(target), &name), index, annotation);
            }
            Annotation::Pin { .. } | Annotation::Name(_) | Annotation::Description(_) => {
                let (level, role) = self.read_graph(|graph| graph.get_proven_rights(index))?;
                let name = super::feed_profile::get_register_name(&annotation)
                    .filter(|_| level > KeyLevel::App && role >= Role::Admin);
                return name.map_or(Ok(()), |name| self.set_register((Subject::Profile, &name), index, annotation));
            }
            Annotation::Subscription(_) => {
                let key = self.read_graph(|graph| graph.get_author(index).1)?;
                return self.set_register((Subject::Subscriptions, &key.0), index, annotation);
            }
            Annotation::Block { identity, .. } => {
                return self.set_register((Subject::Blocks, &identity.0), index, annotation);
            }
        };
        let key = [&subject.build_prefix()[..], &index.to_be_bytes()].concat();
        self.put_row(Table::Annotations, &key, Some(&Entry { index, register: None }));
        Ok(())
    }
}

impl DeviceNode {
    /// Returns whether `app_key`, or else the device's key, is an app's.
    pub(super) fn is_app_signer(&self, app_key: Option<PublicKey>) -> bool {
        app_key.is_some() || self.context.identity.get_level() == Some(KeyLevel::App)
    }

    /// Signs `annotations` with `app_key` or else the device's key. In post format 1 they follow the entries `parents`.
    pub(super) fn publish_annotations(
        &mut self,
        now: Time,
        feed: TangleId,
        (annotations, parents): (&[Annotation], &[u32]),
        app_key: Option<PublicKey>,
    ) -> Result<Vec<PostId>> {
        if self.is_app_signer(app_key) && !annotations.iter().all(|value| matches!(value, Annotation::Reaction { .. }))
        {
            return Err(AppError::OperationNotAllowed.into());
        }
        let signer = self.select_signer(app_key)?;
        let mut bodies = Vec::from_iter(annotations.iter().map(Annotation::encode));
        let epoch = self.context.encrypt_bodies(now, feed, signer.as_ref(), &Kind::Merge, &mut bodies)?;
        let required = RequiredAncestors { epochs: epoch.as_slice(), parents, ..Default::default() };
        let drafts = bodies.into_iter().map(|body| (Kind::Merge, body)).collect();
        let result = self.context.sign_posts(now, feed, signer.as_ref(), |composer, graph| {
            composer.compose_sequence(graph, drafts, required)
        });
        self.propagate_changes(now);
        result
    }
}
