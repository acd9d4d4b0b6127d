//! A register is a value that later annotations replace, such as whether someone is blocked.
//!
//! The last annotation in display order wins. As with edits, one that follows a revocation overrides all of the revoked signer's.
//! An app that clears a reaction withdraws only its own value.

use tangle_core::{Change, ChangeKind, ChangedValue, Graph, KeyLevel, select_winner};

use super::{Annotation, Entry, Subject};
use crate::Result;
use crate::view::index::Table;
use crate::view::reader::FeedReader;

/// The parents that a new value adds to those of its post.
const MAX_PARENT_COUNT: usize = 64;

/// The state of one register.
pub(in crate::view) struct Register {
    /// The log index of the winner.
    pub index: u32,
    pub annotation: Annotation,
    /// The entries that a new value must follow.
    pub parents: Vec<u32>,
}

fn select_entry<'a>(graph: &Graph, entries: &'a [Entry]) -> Option<&'a Entry> {
    let create_change = |entry: &Entry| Change { index: entry.index, kind: ChangeKind::Show, is_legacy: false };
    let mut changes = Vec::from_iter(entries.iter().map(create_change));
    loop {
        let index = match &changes[..] {
            [change] => change.index,
            _ => select_winner(graph, &changes, ChangedValue::Visibility)?.index,
        };
        let winner = entries.iter().find(|entry| entry.index == index)?;
        let is_cleared = matches!(winner.register, Some((_, Annotation::Reaction { is_set: false, .. })));
        if !is_cleared || graph.get_proven_rights(index).0 > KeyLevel::App {
            return Some(winner);
        }
        changes.retain(|change| graph.get_author(change.index).1 != graph.get_author(index).1);
        if changes.is_empty() {
            return Some(winner);
        }
    }
}

fn resolve_register(graph: &Graph, entries: &[Entry]) -> Option<Register> {
    let Entry { index, register } = select_entry(graph, entries)?.clone();
    let (_, annotation) = register?;
    let others = entries.iter().map(|entry| entry.index).filter(|other| *other != index);
    Some(Register { index, annotation, parents: others.take(MAX_PARENT_COUNT).chain([index]).collect() })
}

impl FeedReader<'_> {
    /// Indexes the annotation at `index` as a value of the register `name` of `subject`.
    pub(super) fn set_register(
        &mut self,
        (subject, name): (Subject, &[u8]),
        index: u32,
        annotation: Annotation,
    ) -> Result<()> {
        let hash: [u8; 16] = blake3::hash(name).as_bytes().as_chunks().0[0];
        // Of the values under one pair of proofs only the last can win, so the others take no row.
        let proofs = self.read_graph(|graph| graph.get_proof_indexes(index))?;
        let key = [&subject.build_prefix()[..], &hash, &proofs.0.to_be_bytes(), &proofs.1.to_be_bytes()].concat();
        let previous = self.get_row::<Entry>(Table::Annotations, &key)?;
        if self.read_graph(|graph| {
            previous.as_ref().is_none_or(|entry| graph.compare_display_order(entry.index, index).is_lt())
        })? {
            self.put_row(Table::Annotations, &key, Some(&Entry { index, register: Some((hash, annotation)) }));
        }
        Ok(())
    }

    /// Lists the registers of `subject` that have been set.
    pub(in crate::view) fn list_registers(&mut self, subject: Subject) -> Result<Vec<Register>> {
        let entries = match subject {
            Subject::Blocks => self.list_unlabelled_annotations(subject)?,
            _ => self.list_annotations(subject)?,
        };
        if entries.is_empty() {
            return Ok(Vec::new());
        }
        let get_hash = |entry: &Entry| entry.register.as_ref().map(|(hash, _)| *hash);
        self.read_graph(|graph| {
            let groups = entries.chunk_by(|first, second| get_hash(first) == get_hash(second));
            groups.filter_map(|entries| resolve_register(graph, entries)).collect()
        })
    }
}
