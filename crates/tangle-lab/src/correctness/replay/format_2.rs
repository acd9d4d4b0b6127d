//! The fields of post format 2 in symbolic posts.

use std::collections::BTreeMap;

use tangle_core::{ContentReferences, Format2Fields, Kind, PostId, SeenLists, Span};

use super::scenario::SymbolicPost;

/// Returns `None` if the format cannot express `post`.
pub fn create_fields(
    post: &SymbolicPost,
    kind: &Kind,
    mut get_id: impl FnMut(&str) -> PostId,
) -> Option<Format2Fields> {
    let first_parent = post.target.as_ref().or(post.adopted.as_ref());
    if first_parent.is_some_and(|name| post.parents.first() != Some(name)) {
        return None;
    }
    let references = (!kind.is_control()).then(|| ContentReferences {
        sequence: post.sequence,
        previous: post.previous.as_deref().map(&mut get_id),
        skip: post.skip.as_deref().filter(|_| ContentReferences::has_skip_field(post.sequence)).map(&mut get_id),
        epoch: post.epoch.as_deref().map(&mut get_id),
        has_target: post.target.is_some(),
    });
    // A `revoke` without an operation has no copy.
    let operation = format!("operation {}", post.operation.as_ref().unwrap_or(&post.id));
    let create_span =
        |(head, first_sequence): &(String, u32)| Span { head: get_id(head), first_sequence: *first_sequence };
    let spans = post.spans.iter().map(create_span).collect();
    Some(Format2Fields {
        order: post.order.into(),
        predecessor: post.predecessor.as_deref().map(&mut get_id),
        seniors: post.seniors.iter().map(|name| get_id(name)).collect(),
        operation: matches!(kind, Kind::Revoke { .. }).then(|| get_id(&operation).0),
        seen: SeenLists {
            has_adopted: post.adopted.is_some(),
            kept: post.kept.iter().map(|name| get_id(name)).collect(),
            spans,
        },
        references,
    })
}

/// The vectors break ties in the display order by name, and the product by ID. So each of the posts with one order
/// must get an ID in its own interval.
pub struct TieBreaker<'a>(BTreeMap<(&'a str, u128), Vec<&'a str>>);

impl<'a> TieBreaker<'a> {
    pub fn new(posts: &'a [SymbolicPost]) -> Self {
        let mut names = BTreeMap::<_, Vec<&str>>::new();
        for post in posts.iter().filter(|post| post.version == Some(2) && post.kind != "add_key") {
            names.entry((post.tangle.as_str(), post.order)).or_default().push(&post.id);
        }
        names.values_mut().for_each(|names| names.sort_unstable());
        Self(names)
    }

    pub fn is_in_interval(&self, post: &SymbolicPost, id: &PostId) -> bool {
        let Some(names) = self.0.get(&(post.tangle.as_str(), post.order)) else { return true };
        let rank = names.iter().position(|name| *name == post.id);
        rank.is_none_or(|rank| rank == (usize::from(u16::from_be_bytes([id.0[0], id.0[1]])) * names.len()) >> 16)
    }
}
