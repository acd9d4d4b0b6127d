//! The read check.

use tangle_sync::{Access, ChannelMessage, send_channel_message};

use crate::support::*;

#[test]
fn stranger_gets_nothing_until_a_grant_and_then_everything() {
    let (mut pair, mut owner, stranger) = (create_pair(), Person::new(1), Person::new(2));
    let feed = owner.create_feed(&mut pair.acceptor);
    let ids = owner.publish(&mut pair.acceptor, feed, 5).iter().map(|post| post.id()).collect();
    pair.acceptor.peer = stranger.to_reader();
    let channel = connect(&mut pair, feed);
    owner.publish(&mut pair.acceptor, feed, 5);
    send_channel_message(&mut pair.opener.io, channel, &ChannelMessage::Fetch(ids));
    pair.run_until_idle();
    assert_eq!(get_received_post_count(&pair.opener), 0);
    assert_eq!(find_last_status(&pair.opener).unwrap().access, Access::None);

    owner.grant(&mut pair.acceptor, feed, &stranger);
    pair.run_until_idle();
    assert_converged(&mut pair, feed);
    assert_eq!(find_last_status(&pair.opener).unwrap().access, Access::Full);
}

#[test]
fn stranger_that_opens_an_unknown_feed_gets_nothing_when_it_appears() {
    let (mut pair, mut elsewhere, mut owner) = (create_pair(), create_pair(), Person::new(1));
    let feed = owner.create_feed(&mut elsewhere.acceptor);
    pair.acceptor.peer = Person::new(2).to_reader();
    connect(&mut pair, feed);

    assert_eq!(Person::new(1).create_feed(&mut pair.acceptor), feed);
    pair.run_until_idle();
    assert_eq!(get_received_post_count(&pair.opener), 0);
    assert_eq!(find_last_status(&pair.opener).unwrap().access, Access::None);
}

/// ```text
/// grant ── 3 posts ── revoke ── 4 posts
/// ```
#[test]
fn removed_member_gets_the_revocation_and_its_past_only() {
    for is_connected in [true, false] {
        let (mut owner, member) = (Person::new(1), Person::new(2));
        let (mut pair, feed) = create_shared_feed(&mut owner, &member, 1);
        pair.acceptor.peer = member.to_reader();
        if is_connected {
            connect(&mut pair, feed);
        }
        owner.publish(&mut pair.acceptor, feed, 3);
        owner.revoke(&mut pair.acceptor, feed, &member);
        let expected_count = get_count(&pair.acceptor, feed);
        owner.publish(&mut pair.acceptor, feed, 4);
        if !is_connected {
            connect(&mut pair, feed);
        }
        pair.run_until_idle();
        assert_eq!(get_count(&pair.opener, feed), expected_count);
        assert_eq!(find_last_status(&pair.opener).unwrap().access, Access::Removed);
    }
}

#[test]
fn opener_withholds_its_posts_from_a_stranger() {
    let (mut pair, mut owner) = (create_pair(), Person::new(1));
    let feed = owner.create_feed(&mut pair.opener);
    pair.opener.peer = Person::new(2).to_reader();
    connect(&mut pair, feed);
    owner.publish(&mut pair.opener, feed, 2);
    pair.run_until_idle();
    assert_eq!(get_received_post_count(&pair.acceptor), 0);
    assert_eq!(find_last_status(&pair.acceptor).unwrap().access, Access::None);
}

/// The graph runs ahead of the disk, and a crash could still undo the grant.
#[test]
fn channel_that_opens_before_the_grant_is_durable_gets_nothing_until_then() {
    let (mut pair, mut elsewhere, mut owner, member) = (create_pair(), create_pair(), Person::new(1), Person::new(2));
    let feed = owner.create_feed(&mut elsewhere.acceptor);
    owner.grant(&mut elsewhere.acceptor, feed, &member);
    let posts = elsewhere.acceptor.engine.get_store_mut().read_posts(&feed, 0..u32::MAX, usize::MAX).unwrap();
    assert_eq!(Person::new(1).create_feed(&mut pair.acceptor), feed);
    let (posts, _) = tangle_core::verify_posts(posts);
    pair.acceptor.engine.get_store_mut().insert_verified(feed, posts, tangle_store::Source(0)).unwrap();

    pair.acceptor.peer = member.to_reader();
    pair.opener.open_channel(pair.opener.create_open_options(feed));
    std::mem::take(&mut pair.opener.io.frames).into_iter().for_each(|frame| pair.acceptor.receive_frame(frame));
    pair.acceptor.engine.flush(pair.acceptor.now, &mut pair.acceptor.io);
    std::mem::take(&mut pair.acceptor.io.frames).into_iter().for_each(|frame| pair.opener.receive_frame(frame));
    pair.opener.run_until_idle();
    assert_eq!(get_received_post_count(&pair.opener), 0);
    assert_eq!(find_last_status(&pair.opener).unwrap().access, Access::None);
    pair.acceptor.run_until_idle();
    pair.run_until_idle();
    assert_converged(&mut pair, feed);
}
