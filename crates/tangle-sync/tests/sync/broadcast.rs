//! A home's live posts to a gateway.

use tangle_core::{TangleId, decode_posts};
use tangle_sync::pair::{CONNECTION, Pair};
use tangle_sync::{ChannelMessage, CloseReason, Frame};

use crate::support::*;

/// Returns the origin and post count of each broadcast that the opener received.
fn list_broadcasts(pair: &Pair) -> Vec<(Option<u64>, usize)> {
    let frames = pair.opener.received.iter().map(|frame| Frame::decode(CONNECTION, frame).unwrap());
    let summarize = |frame| {
        let Frame::Broadcast { origin, body, .. } = frame else { return None };
        let Ok(ChannelMessage::BroadcastPosts(data)) = ChannelMessage::decode(&body) else { panic!("not posts") };
        Some((origin, decode_posts(body.slice_ref(data)).unwrap().len()))
    };
    frames.filter_map(summarize).collect()
}

fn create_home(owner: &mut Person, member: &Person) -> (Pair, TangleId) {
    let (mut pair, feed) = create_shared_feed(owner, member, 1);
    pair.acceptor.is_home = true;
    pair.acceptor.peer = member.to_reader();
    (pair, feed)
}

#[test]
fn channels_on_one_link_share_one_broadcast() {
    let (mut owner, member) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_home(&mut owner, &member);
    for _ in 0..10 {
        connect(&mut pair, feed);
    }
    owner.publish(&mut pair.acceptor, feed, 3);
    pair.run_until_idle();
    assert_eq!(list_broadcasts(&pair), [(None, 3)]);
    assert_eq!(get_received_post_count(&pair.opener), 0);
}

#[test]
fn uploader_is_not_sent_its_own_posts() {
    let (mut owner, mut member) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_home(&mut owner, &member);
    let uploader = connect(&mut pair, feed);
    member.publish(&mut pair.opener, feed, 1);
    pair.run_until_idle();
    assert_eq!(list_broadcasts(&pair), []);

    connect(&mut pair, feed);
    member.publish(&mut pair.opener, feed, 2);
    pair.run_until_idle();
    assert_eq!(list_broadcasts(&pair), [(Some(uploader.number), 2)]);
}

#[test]
fn revocation_closes_the_channel_before_any_broadcast() {
    let (mut owner, member) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_home(&mut owner, &member);
    connect(&mut pair, feed);
    owner.revoke(&mut pair.acceptor, feed, &member);
    owner.publish(&mut pair.acceptor, feed, 1);
    pair.run_until_idle();
    assert_eq!(find_close_reason(&pair.opener), Some(CloseReason::Resync));
    assert_eq!(list_broadcasts(&pair), []);
}
