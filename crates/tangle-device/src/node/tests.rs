//! Single components on a context, without a node.

use std::time::Duration;

use bytes::Bytes;
use tangle_core::{NetworkTicket, PostId, PublicKey, SecretKey, TangleId};
use tangle_sync::{ConnectionId, DisconnectReason, Io, Keepalive, Time};

use super::Context;
use super::feed_list::FeedList;
use super::gateway::Gateway;
use super::outbox::Outbox;

/// Publishes to the personal feed, and commits.
fn publish_posts(context: &mut Context, post_count: usize) -> (TangleId, Vec<PostId>) {
    let (feed, bodies) = (context.identity.personal_feed.unwrap(), vec![Bytes::from_static(b"text"); post_count]);
    let ids =
        context.sign_posts(Time::default(), feed, None, |composer, graph| composer.compose_content(graph, bodies));
    context.commit_for_test();
    (feed, ids.unwrap())
}

#[test]
fn outbox_finds_the_posts_after_its_stored_bounds() {
    let mut context = Context::create_for_test(1);
    let initial_count = Outbox::load(&mut context).get_unsaved_count();
    let (feed, _) = publish_posts(&mut context, 3);
    let outbox = Outbox::load(&mut context);
    assert_eq!(outbox.get_unsaved_count(), initial_count + 3);
    assert!(outbox.has_own_posts(&feed));
}

#[test]
fn feed_list_refuses_the_id_of_a_post_or_a_key() {
    let mut context = Context::create_for_test(1);
    let (feed, ids) = publish_posts(&mut context, 1);
    let mut feed_list = FeedList::load(context.get_store());
    feed_list.refresh(&mut context).unwrap();
    for id in [ids[0], context.identity.id, TangleId::from_bytes(context.key.0)] {
        assert_eq!(feed_list.follow(&mut context, Time::default(), id).unwrap_err().get_cause(), "not_a_feed");
    }
    assert_eq!(Vec::from_iter(feed_list.followed), [feed]);
}

/// Counts connection attempts.
struct AttemptCounter(u64);

impl Io for AttemptCounter {
    fn connect(&mut self, _: &str, _: Option<PublicKey>) -> ConnectionId {
        self.0 += 1;
        ConnectionId(self.0)
    }
    fn send(&mut self, _: ConnectionId, _: &[&[u8]]) {}
    fn get_queued_bytes(&self, _: ConnectionId) -> usize {
        0
    }
    fn set_keepalive(&mut self, _: ConnectionId, _: Keepalive) {}
    fn close(&mut self, _: ConnectionId) {}
    fn spawn_job(&mut self, _: tangle_store::Job) {}
}

#[test]
fn gateway_backs_off_from_unreachable_relays_only_in_the_background() {
    let count_attempts_in_a_minute = |is_background| {
        let (mut context, mut io) = (Context::create_for_test(1), AttemptCounter(0));
        let mut gateway = Gateway::load(&mut context, true);
        let operator_key = SecretKey::from_bytes([2; 32]).public_key();
        gateway.set_network(&mut context, NetworkTicket { operator_key, addresses: vec!["relay:1".into()] }).unwrap();
        gateway.set_background(is_background);
        for step in 0..600 {
            let now = Time { monotonic: Duration::from_millis(100) * step, unix_ms: 0 };
            gateway.flush(&mut context, now, &mut io, true);
            gateway.handle_closed(&mut context, now, ConnectionId(io.0), &DisconnectReason::ClosedByPeer);
        }
        io.0
    };
    assert!(count_attempts_in_a_minute(false) > 100);
    assert_eq!(count_attempts_in_a_minute(true), 1);
}
