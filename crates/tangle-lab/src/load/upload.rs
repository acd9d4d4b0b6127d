//! Uploads given posts in a given order, which a device cannot be made to do.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use tangle_core::{Checkpoint, PostEncoder, PostId, TangleId, VerifiedPost};
use tangle_harness::Network;
use tangle_relay::PolicyList;
use tangle_relay::operator::NetworkDirectory;

use super::population::Person;
use super::{Feed, Load, LoadOptions, Population, Progress, SessionSpec, Upload};
use crate::history;

const CHUNK_BYTES: usize = 48 << 10;

/// Sends `posts` as the first device of `person` to the first relay. The relays hold `checkpoint` of `feed` before.
/// Returns the time at which it began to connect, once every post is saved.
pub fn upload_posts(
    network: &Network,
    person: &history::Person,
    (feed, checkpoint): (TangleId, Checkpoint),
    posts: &[VerifiedPost],
) -> Result<Instant> {
    let mut feed = Feed::new(feed, 0, checkpoint);
    feed.uploads = list_uploads(posts);
    let population = Arc::new(Population { people: vec![Person::from(person)], feeds: vec![feed] });
    // Unlike the load, this takes the proxies in front of the relays.
    let mut options = LoadOptions::new(network, 1);
    options
        .relays
        .iter_mut()
        .zip(&network.relays)
        .for_each(|(target, relay)| target.address.clone_from(&relay.address));
    NetworkDirectory::open(&network.directory)?.change_list(PolicyList::VouchedIdentities, &[person.identity], true)?;
    let start = Instant::now();
    let load = Load::start(&population, &options, SessionSpec::list_uploaders(&population, 0..1, 0))?;
    load.start_schedule()?;
    load.wait_until("the upload is saved", Progress::is_complete)?;
    Ok(start)
}

/// Returns the chunks, and then a receipt request for each post that no other descends from or, in format 2, continues.
fn list_uploads(posts: &[VerifiedPost]) -> Vec<Upload> {
    let create_upload = |id, chunk| Upload::from_chunk(0, chunk, id);
    let (mut uploads, mut encoder, mut chunk) = (Vec::new(), PostEncoder::new(), Vec::new());
    let mut ancestors: BTreeSet<&PostId> =
        posts.iter().flat_map(|post| post.header().parents.iter().chain(&post.header().links)).collect();
    ancestors.extend(
        posts.iter().filter_map(|post| post.header().format_2.as_ref()?.references.as_ref()?.previous.as_ref()),
    );
    let mut heads = Vec::new();
    for (index, post) in posts.iter().enumerate() {
        encoder.encode(post, &mut chunk);
        if chunk.len() >= CHUNK_BYTES || index + 1 == posts.len() {
            uploads.push(create_upload(post.id(), std::mem::take(&mut chunk).into()));
            encoder = PostEncoder::new();
        } else if !ancestors.contains(&post.id()) {
            heads.push(create_upload(post.id(), Bytes::new()));
        }
    }
    [uploads, heads].concat()
}
