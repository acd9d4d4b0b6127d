//! Post streams that refer to the posts which both ends have.

use bytes::Bytes;
use rand::Rng;
use tangle_core::*;

use super::random_history::Scenario;

/// Returns the chunks of the entries from `shared_count` on, five posts to a chunk.
fn encode_suffix(graph: &Graph, log: &[Post], shared_count: u32) -> Vec<Bytes> {
    let mut encoder = PostEncoder::new();
    let encode_chunk = |indexes: &[u32]| {
        let mut chunk = Vec::new();
        encoder.encode_references(graph, indexes.iter().copied(), |index| index < shared_count, &mut chunk);
        for (&index, post) in indexes.iter().zip(&log[indexes[0] as usize..]) {
            encoder.encode_entry(graph, index, &post.signature(), post.body(), &mut chunk);
        }
        chunk.into()
    };
    Vec::from_iter(shared_count..graph.len()).chunks(5).map(encode_chunk).collect()
}

fn decode_chunks(graph: &Graph, shared_count: u32, chunks: Vec<Bytes>) -> Result<Vec<Post>, DecodeError> {
    let (mut decoder, mut posts) = (PostDecoder::new(), Vec::new());
    for mut chunk in chunks {
        decoder.add_dictionary(Dictionary::resolve_references(&mut chunk, graph, |index| index < shared_count)?);
        posts.extend(decoder.decode(chunk)?);
    }
    Ok(posts)
}

#[test]
fn suffix_decodes_against_the_same_prefix_in_another_order_and_against_no_other() {
    for seed in 0..30 {
        let mut scenario = Scenario::new(seed);
        (0..200).for_each(|_| drop(scenario.add_attacker_post()));
        let mut sender = Graph::new(scenario.peer.feed.tangle());
        let log = sender.insert(scenario.peer.posts.clone()).appended;
        let shared_count = scenario.peer.rng.random_range(log.len() / 3..log.len() * 2 / 3);
        let mut receiver = Graph::new(sender.tangle());
        log[..shared_count].iter().rev().for_each(|post| drop(receiver.insert(vec![post.clone()])));
        // Identity posts enter a log only with a post that links them, so the prefix may end before those.
        let (log, shared_count): (Vec<Post>, _) = (log.into_iter().map(Post::from).collect(), receiver.len());
        assert_eq!(receiver.get_checkpoint(shared_count), sender.get_checkpoint(shared_count));

        let (chunks, suffix) = (encode_suffix(&sender, &log, shared_count), &log[shared_count as usize..]);
        assert!(chunks.iter().map(Bytes::len).sum::<usize>() < encode_posts(suffix).len(), "seed {seed}");
        assert_eq!(decode_chunks(&receiver, 0, chunks.clone()), Err(DecodeError::UnknownReference), "seed {seed}");
        assert_eq!(decode_chunks(&receiver, shared_count, chunks).as_deref(), Ok(suffix), "seed {seed}");
    }
}
