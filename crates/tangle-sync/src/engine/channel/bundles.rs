//! Reads what a page of a feed of post format 2 consists of.

use std::collections::BTreeSet;
use std::ops::Range;

use tangle_core::{Bundle, Graph, IdentityId, Order, PostId, TangleId, encode_posts, visit_past_faults};
use tangle_store::{Audience, PostWithParts, Store};

use super::Result;
use crate::limits::MAX_PAGE_KEY_BYTES;
use crate::message::Reader;

pub(super) enum PageSelection {
    /// The newest messages, the feed's name and the reader's grant.
    First {
        post_count: usize,
    },
    Requested {
        before: Option<PostId>,
        post_count: usize,
    },
    /// These new entries.
    Live(Range<u32>),
}

pub(super) struct PlannedPage {
    /// See [`Graph::list_bundle_stages`].
    pub stages: Vec<Vec<u32>>,
    /// The content of `PageKeys`.
    pub key_posts: Vec<u8>,
}

/// `reader` has all entries below `known_count`, and those that are not `is_missing`.
pub(super) fn plan_page(
    store: &mut Store,
    tangle: &TangleId,
    selection: &PageSelection,
    (reader, known_count): (&Reader, u32),
    is_missing: impl Fn(u32) -> bool,
) -> Result<PlannedPage> {
    let identity = if let Reader::Key(principal) = reader { Some(principal.identity) } else { None };
    let mut bundles = store.read_graph(tangle, |graph| select_posts(graph, selection, identity, &is_missing))?;
    for bundle in &mut bundles {
        add_changes(store, tangle, &mut bundle.posts)?;
    }
    store.read_graph(tangle, |graph| {
        visit_past_faults(&mut bundles, |bundle| {
            let sources = Vec::from_iter(bundle.posts.iter().flat_map(|&index| graph.list_label_sources(index)));
            bundle.optional_groups.extend(sources);
        })
    })?;
    for group in bundles.iter_mut().flat_map(|bundle| &mut bundle.optional_groups) {
        add_changes(store, tangle, group)?;
    }
    let stages = store.read_graph(tangle, |graph| graph.list_bundle_stages(&bundles, known_count, &is_missing))?;
    let key_posts = match identity.filter(|_| !matches!(selection, PageSelection::Live(_))) {
        Some(identity) => {
            let staged = BTreeSet::from_iter(stages.iter().flatten().copied());
            let lacks_post = |index| is_missing(index) && !staged.contains(&index);
            encode_key_posts(store, tangle, identity, &bundles, lacks_post)?
        }
        None => Vec::new(),
    };
    Ok(PlannedPage { stages, key_posts })
}

fn select_posts(
    graph: &Graph,
    selection: &PageSelection,
    reader: Option<IdentityId>,
    is_missing: impl Fn(u32) -> bool,
) -> Vec<Bundle> {
    // A channel has no clock. Only a dishonest writer causes an order between this horizon and the present one.
    let horizon = Order::compute_horizon(0);
    let create_bundle = |index| Bundle { posts: vec![index], ..Bundle::default() };
    match *selection {
        PageSelection::First { post_count } => {
            let name = graph.find_name_post().filter(|&index| is_missing(index));
            let posts = graph.list_page_messages(None, horizon, post_count).into_iter().chain(name);
            let grant = reader.and_then(|reader| graph.find_smallest_grant(&reader));
            let grant = grant.map(|index| Bundle { posts: Vec::new(), optional_groups: vec![vec![index]] });
            posts.map(create_bundle).chain(grant).collect()
        }
        PageSelection::Requested { before, post_count } => match before.map(|id| graph.get_index(&id)) {
            Some(None) => Vec::new(),
            before => {
                graph.list_page_messages(before.flatten(), horizon, post_count).into_iter().map(create_bundle).collect()
            }
        },
        PageSelection::Live(ref range) => {
            let create_bundle = |index| Bundle {
                posts: graph.get_target(index).into_iter().chain([index]).collect(),
                ..Bundle::default()
            };
            range.clone().filter(|&index| is_missing(index)).map(create_bundle).collect()
        }
    }
}

/// Adds the changes that decide how the messages among `posts` are shown.
fn add_changes(store: &mut Store, tangle: &TangleId, posts: &mut Vec<u32>) -> Result {
    let list_messages = |graph: &Graph| Vec::from_iter(posts.iter().copied().filter(|&index| graph.is_content(index)));
    for message in store.read_graph(tangle, list_messages)? {
        posts.extend(store.list_relevant_changes(tangle, message)?.into_iter().map(|change| change.index));
    }
    Ok(())
}

/// Encodes the key posts that open the epochs of `bundles` for `reader`, unless it will have them all with the page.
fn encode_key_posts(
    store: &mut Store,
    tangle: &TangleId,
    reader: IdentityId,
    bundles: &[Bundle],
    lacks_post: impl Fn(u32) -> bool,
) -> Result<Vec<u8>> {
    let audience = Audience::Reader(reader);
    let with_parts = store.read_graph(tangle, |graph| {
        let posts = bundles.iter().flat_map(|bundle| &bundle.posts);
        let ids = BTreeSet::from_iter(posts.filter_map(|&index| graph.get_references(index)?.epoch));
        let mut epochs = BTreeSet::new();
        visit_past_faults(&ids, |id| epochs.extend(graph.get_index(id)));
        let paths = graph.list_key_paths(&reader, &epochs).into_iter();
        let paths = paths.filter(|path| path.iter().any(|&index| lacks_post(index)));
        let describe = |index| {
            let root = graph.get_control_post(index)?.body().get_parts_root()?;
            Some(PostWithParts { index, id: graph.get_id(index), root })
        };
        Vec::from_iter(BTreeSet::from_iter(paths.flatten()).into_iter().filter_map(describe))
    })?;
    let slices = store.read_carried_slices(tangle, &with_parts, audience)?;
    let posts = store.read_posts_at(tangle, &Vec::from_iter(with_parts.iter().map(|post| post.index)))?;
    // The newest posts have the envelopes, and open the newest messages.
    let mut posts = Vec::from_iter(posts.into_iter().zip(slices).map(|(post, slices)| post.with_slices(slices)).rev());
    loop {
        let encoded = encode_posts(&posts);
        if encoded.len() <= MAX_PAGE_KEY_BYTES {
            return Ok(encoded);
        }
        posts.truncate(posts.len() / 2);
    }
}
