//! The references of generated messages in post format 2.

use tangle_core::{ContentReferences, Format2Fields, Order, PostId};

/// The IDs of one key's messages, in order.
#[derive(Clone, Default)]
pub struct Chain(pub Vec<PostId>);

impl Chain {
    /// Returns the fields of the next message.
    pub fn create_fields(&self, timestamp: u64) -> Format2Fields {
        let sequence = self.0.len() as u32 + 1;
        let get_skip = || self.0[ContentReferences::get_skip_sequence(sequence) as usize - 1];
        let (previous, skip) = (self.0.last().copied(), ContentReferences::has_skip_field(sequence).then(get_skip));
        Format2Fields {
            references: Some(ContentReferences { sequence, previous, skip, ..ContentReferences::FIRST }),
            ..create_fields(timestamp)
        }
    }
}

/// Returns the fields of a root or a grant.
pub fn create_fields(timestamp: u64) -> Format2Fields {
    Format2Fields { order: Order { era: 0, time: timestamp }, ..Default::default() }
}
