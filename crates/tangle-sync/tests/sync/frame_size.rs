//! Posts with large headers, whose chunks must still fit into frames.

use bytes::Bytes;
use tangle_core::limits::{MAX_ENCODED_POST_BYTES, MAX_PARENTS, MAX_SUBJECTS};
use tangle_sync::limits::MAX_FRAME_BYTES;
use tangle_sync::pair::End;
use tangle_sync::{ChannelMessage, send_channel_message};

use crate::support::*;

/// Asserts that each frame that `end` has received would also have had room for two more posts of the largest size.
#[track_caller]
fn assert_frames_have_room(end: &End) {
    let largest_bytes = end.received.iter().map(Bytes::len).max().unwrap();
    assert!(largest_bytes + 2 * MAX_ENCODED_POST_BYTES <= MAX_FRAME_BYTES, "largest_bytes = {largest_bytes}");
}

#[test]
fn scattered_grants_with_many_subjects_fit_into_frames() {
    let (mut pair, mut owner) = (create_pair(), Person::new(1));
    let feed = owner.create_feed(&mut pair.acceptor);
    for _ in 0..40 {
        owner.grant_to_unknown_identities(&mut pair.acceptor, feed, MAX_SUBJECTS);
        owner.publish(&mut pair.acceptor, feed, 1);
    }
    let channel = connect(&mut pair, feed);
    let graph = get_graph(&mut pair.opener, feed);
    let ids: Vec<_> = graph.iterate_control_posts(0..graph.len()).map(|post| post.id()).collect();
    let expected_count = get_received_post_count(&pair.opener) + ids.len() as u64;
    send_channel_message(&mut pair.opener.io, channel, &ChannelMessage::Fetch(ids));
    pair.run_until_idle();
    assert_eq!(get_received_post_count(&pair.opener), expected_count);
    assert_frames_have_room(&pair.opener);
}

#[test]
fn live_posts_with_many_old_parents_fit_into_frames() {
    for is_home in [false, true] {
        let (mut pair, mut owner) = (create_pair(), Person::new(1));
        pair.acceptor.is_home = is_home;
        let feed = owner.create_feed(&mut pair.acceptor);
        let earlier_posts = owner.publish(&mut pair.acceptor, feed, 130 * MAX_PARENTS);
        connect(&mut pair, feed);
        let posts = earlier_posts.chunks(MAX_PARENTS).map(|parents| owner.sign_child(parents)).collect();
        insert_posts(&mut pair.acceptor, feed, posts);
        pair.run_until_idle();
        assert_frames_have_room(&pair.opener);
        // A pair only records broadcasts.
        if !is_home {
            assert_converged(&mut pair, feed);
        }
    }
}
