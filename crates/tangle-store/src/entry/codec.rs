//! Encodes the entries of one record.
//!
//! A commit writes each entry by itself. In a pack, a content entry that follows another is relative to it.

use smallvec::SmallVec;
use tangle_core::{ContentExtension, PostId, append_serialized};

use super::{ContentEntry, ContentFields, Entry, Hint, get_hint};
use crate::serialization::take_value;

/// An entry's first byte is 0 for a control post, and otherwise 1 plus these flags.
const IS_MERGE: u8 = 1;
const IS_DETACHED: u8 = 2;
const IS_RELATIVE: u8 = 4;
const HAS_SAME_PROOFS: u8 = 8;
const HAS_SAME_COUNTS: u8 = 16;
const HAS_EXTENSION: u8 = 32;

const PROOF_COUNT: usize = 2;

/// The previous entry.
#[derive(Default)]
struct Context {
    /// `None` unless it is a content entry.
    fields: Option<ContentFields>,
    ancestors: SmallVec<[u32; 16]>,
    hints: SmallVec<[Hint; 16]>,
    /// Only a decoder sets it.
    extension: Option<ContentExtension>,
}

impl Entry<'_> {
    /// Appends an encoding that does not depend on the previous entry.
    pub fn encode(&self, index: u32, output: &mut Vec<u8>) {
        EntryEncoder::default().encode_entry(index, self, output);
    }
}

#[derive(Default)]
pub(crate) struct EntryEncoder(Context);

impl EntryEncoder {
    /// Appends `entry`, whose log `index` follows that of the previous one.
    pub fn encode_entry(&mut self, index: u32, entry: &Entry, output: &mut Vec<u8>) {
        let previous = self.0.fields.take();
        let entry = match entry {
            Entry::Control(encoded) => {
                append_serialized(&(0u8, encoded.len()), output);
                return output.extend_from_slice(encoded);
            }
            Entry::Content(entry) => entry,
        };
        let fields @ ContentFields { key_proof, role_proof, parent_count, link_count, .. } = entry.fields;
        let has_same_proofs =
            previous.is_some_and(|other| (other.key_proof, other.role_proof) == (key_proof, role_proof));
        let has_same_counts =
            previous.is_some_and(|other| (other.parent_count, other.link_count) == (parent_count, link_count));
        let flags = [
            (entry.is_merge, IS_MERGE),
            (entry.is_detached, IS_DETACHED),
            (previous.is_some(), IS_RELATIVE),
            (has_same_proofs, HAS_SAME_PROOFS),
            (has_same_counts, HAS_SAME_COUNTS),
            (entry.extension.is_some(), HAS_EXTENSION),
        ];
        output.push(1 + flags.into_iter().map(|(is_set, flag)| u8::from(is_set) * flag).sum::<u8>());
        output.extend_from_slice(&fields.id.0);
        match previous {
            Some(previous) => append_serialized(&(fields.timestamp.wrapping_sub(previous.timestamp) as i64), output),
            None => append_serialized(&fields.timestamp, output),
        }
        if !has_same_proofs {
            append_serialized(&(key_proof, role_proof), output);
        }
        if !has_same_counts {
            append_serialized(&(parent_count, link_count), output);
        }
        let ancestors: SmallVec<_> = entry.parents.iter().chain(entry.links).copied().collect();
        for (position, ancestor) in ancestors.iter().enumerate() {
            match has_same_counts {
                true => append_serialized(&(u32::wrapping_sub(*ancestor, self.0.ancestors[position]) as i32), output),
                false => append_serialized(&(index - ancestor), output),
            }
        }
        for (reference, hint) in
            entry.iterate_references().zip(entry.hints).skip(PROOF_COUNT * usize::from(has_same_proofs))
        {
            if previous.is_none() || reference != index - 1 {
                output.extend_from_slice(hint);
            }
        }
        if let Some(extension) = entry.extension {
            append_serialized(extension, output);
        }
        (self.0.fields, self.0.ancestors) = (Some(fields), ancestors);
    }
}

/// Decodes the entries of one record, one by one.
pub(crate) struct EntryDecoder<'a> {
    input: &'a [u8],
    slot_count: usize,
    context: Context,
}

impl<'a> EntryDecoder<'a> {
    pub fn new(input: &'a [u8]) -> Self {
        Self { input, slot_count: 0, context: Context::default() }
    }

    /// Decodes the next entry, whose log index is `index`. Returns `None` if it is malformed.
    pub fn decode_entry(&mut self, index: u32) -> Option<Entry<'_>> {
        let (input, Context { fields: last_fields, ancestors, hints, extension }) =
            (&mut self.input, &mut self.context);
        let previous = last_fields.take();
        let Some(flags) = input.split_off_first()?.checked_sub(1) else { return take_value(input).map(Entry::Control) };
        let has_flag = |flag| flags & flag != 0;
        let previous = if has_flag(IS_RELATIVE) { Some(previous?) } else { None };
        let id = PostId(input.split_off(..size_of::<PostId>())?.try_into().ok()?);
        let timestamp = match previous {
            Some(previous) => previous.timestamp.wrapping_add_signed(take_value(input)?),
            None => take_value(input)?,
        };
        let (key_proof, role_proof) =
            if has_flag(HAS_SAME_PROOFS) { (previous?.key_proof, previous?.role_proof) } else { take_value(input)? };
        let (parent_count, link_count) =
            if has_flag(HAS_SAME_COUNTS) { (previous?.parent_count, previous?.link_count) } else { take_value(input)? };
        ancestors.resize(usize::from(parent_count) + usize::from(link_count), 0);
        for ancestor in ancestors.iter_mut() {
            *ancestor = match has_flag(HAS_SAME_COUNTS) {
                true => Some(ancestor.wrapping_add_signed(take_value(input)?)).filter(|ancestor| *ancestor <= index)?,
                false => index.checked_sub(take_value(input)?)?,
            };
        }
        hints.truncate(PROOF_COUNT * usize::from(has_flag(HAS_SAME_PROOFS)));
        for reference in [key_proof, role_proof].iter().chain(ancestors.iter()).skip(hints.len()) {
            hints.push(match previous.filter(|_| *reference == index - 1) {
                Some(previous) => get_hint(&previous.id),
                None => input.split_off(..size_of::<Hint>())?.try_into().ok()?,
            });
        }
        let fields =
            *last_fields.insert(ContentFields { id, timestamp, key_proof, role_proof, parent_count, link_count });
        let ((parents, links), slot_index) = (ancestors.split_at(parent_count.into()), self.slot_count);
        self.slot_count += 1;
        let (is_merge, is_detached) = (has_flag(IS_MERGE), has_flag(IS_DETACHED));
        let extension = if has_flag(HAS_EXTENSION) { Some(&*extension.insert(take_value(input)?)) } else { None };
        Some(Entry::Content(ContentEntry {
            fields,
            is_merge,
            is_detached,
            parents,
            links,
            hints,
            slot_index,
            extension,
        }))
    }
}
