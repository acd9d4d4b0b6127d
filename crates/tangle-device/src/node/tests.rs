//! Single components on a context, without a node.

use std::time::Duration;

use bytes::Bytes;
use tangle_core::{NetworkTicket, PostId, PublicKey, SecretKey, TangleId};
use tangle_sync::pair::{CONNECTION, RecordingIo};
use tangle_sync::{
    Access, ClockBounds, ConnectionId, ConnectionInfo, DisconnectReason, EngineEvent, Io, Keepalive, SyncStatus, Time,
};

use super::Context;
use super::clock::Clock;
use super::feed_list::FeedList;
use super::gateway::Gateway;
use super::idempotency::{IdempotencyKeys, IdempotentRequest};
use super::outbox::Outbox;
use super::peer::{Peers, Scope};
use super::subscriptions::{Purpose, Subscriptions};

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

/// Returns the times in a minute at which a device dials one of `relay_count` relays, if each attempt ends with `reason`.
fn list_attempt_times(seed: u8, relay_count: usize, is_background: bool, reason: &DisconnectReason) -> Vec<Duration> {
    let (mut context, mut io) = (Context::create_for_test(seed), AttemptCounter(0));
    let mut gateway = Gateway::load(&mut context, true);
    let operator_key = SecretKey::from_bytes([2; 32]).public_key();
    let addresses = (0..relay_count).map(|index| format!("relay:{index}")).collect();
    gateway.set_network(&mut context, NetworkTicket { operator_key, addresses }).unwrap();
    gateway.set_background(is_background);
    let is_attempt_time = |&monotonic: &Duration| {
        let now = Time { monotonic, unix_ms: 0 };
        gateway.flush(&mut context, now, &mut io, true);
        gateway.handle_closed(&mut context, now, ConnectionId(io.0), reason)
    };
    (0..6000).map(|step| Duration::from_millis(10) * step).filter(is_attempt_time).collect()
}

#[test]
fn gateway_backs_off_with_jitter_after_every_kind_of_failed_attempt() {
    let [refused, full] = ["Connection refused", "the peer is at its connection limit; retry in a few seconds"]
        .map(|text| DisconnectReason::Failed(text.into()));
    // Each case has the bounds of the time between two attempts, in milliseconds.
    let cases = [
        (false, &refused, 500..=1010),
        (false, &DisconnectReason::TimedOut, 500..=1010),
        (true, &refused, 1800..=2210),
        (false, &full, 2000..=4010),
        (false, &DisconnectReason::Reset, 2000..=4010),
        (true, &DisconnectReason::ClosedByPeer, 2000..=4010),
    ];
    for ((is_background, reason, expected), relay_count) in cases.iter().flat_map(|case| [(case, 1), (case, 40)]) {
        let [times, other_times] = [1, 2].map(|seed| list_attempt_times(seed, relay_count, *is_background, reason));
        // With 40 stopped relays, each address has its own backoff, and a pass over all takes under 10 s.
        let is_pass = relay_count == 40 && !is_background && reason.is_refusal();
        let expected = if is_pass { &(150..=310) } else { expected };
        assert!(!is_pass || times.windows(40).all(|pass| pass[39] - pass[0] < Duration::from_secs(10)));
        let intervals = Vec::from_iter(times.windows(2).map(|pair| (pair[1] - pair[0]).as_millis()));
        assert!(
            intervals.len() > 14 && intervals[8..].iter().all(|ms| expected.contains(ms)),
            "{reason}: {intervals:?}"
        );
        assert!(relay_count == 1 || intervals[0] <= 20, "the second relay was dialled after {} ms", intervals[0]);
        assert_ne!(times[10..14], other_times[10..14], "two devices dial in step");
    }
}

#[test]
fn subscriptions_are_current_without_the_temporary_ones_and_only_on_one_connection() {
    let (context, io, now) = (&mut Context::create_for_test(1), &mut RecordingIo::default(), Time::default());
    let (mut subscriptions, mut outbox, tangle) =
        (Subscriptions::default(), Outbox::load(context), context.identity.id);
    subscriptions.set_purpose(tangle, Some(Purpose::Account));
    subscriptions.set_purpose(TangleId::from_bytes([1; 32]), Some(Purpose::Temporary));
    subscriptions.flush(context, now, io, Some((CONNECTION, [0; 32])), &mut outbox);
    let channel = context.engine.list_channels(&tangle)[0];
    let report_synced = |subscriptions: &mut Subscriptions, is_current| {
        let status = SyncStatus { access: Access::Full, is_current };
        subscriptions.handle_event(context.get_store(), now, &EngineEvent::Synced { channel, tangle, status });
        subscriptions.are_all_current()
    };
    assert_eq!([false, true].map(|is_current| report_synced(&mut subscriptions, is_current)), [false, true]);
    subscriptions.handle_disconnect(now.monotonic);
    assert!(!report_synced(&mut subscriptions, true));
}

#[test]
fn peers_tell_a_silent_stranger_nothing_and_then_forget_it() {
    let (context, io) = (&mut Context::create_for_test(1), &mut RecordingIo::default());
    let mut peers = Peers::load(context, vec!["device:1".into()]);
    let (feed_list, subscriptions) = (&FeedList::load(context.get_store()), &Subscriptions::default());
    let (gateway, outbox) = (&Gateway::load(context, false), &Outbox::load(context));
    let scope = &mut Scope {
        context,
        feed_list,
        subscriptions,
        gateway,
        outbox,
        has_write_failure: false,
        now: Time::default(),
        io,
    };
    let peer_key = SecretKey::from_bytes([2; 32]).public_key();
    let info = ConnectionInfo {
        peer_key,
        is_outbound: false,
        remote_ip: [192, 0, 2, 1].into(),
        salt: [0; 32],
        handshake_time: Default::default(),
    };
    peers.handle_connected(scope, CONNECTION, &info);
    peers.flush(scope);
    scope.now.monotonic = peers.get_next_timeout().unwrap();
    peers.flush(scope);
    assert_eq!((peers.get_next_timeout(), peers.list_live_connections().count(), io.frames.len()), (None, 0, 0));
}

#[test]
fn clock_keeps_its_correction_across_a_reload_and_confirms_no_expiry_with_it() {
    const DAY_MS: u64 = 86_400_000;
    let mut context = Context::create_for_test(1);
    let (store, get_time) = (context.get_store_mut(), |day| Time { monotonic: Duration::ZERO, unix_ms: day * DAY_MS });
    let (mut clock, true_ms) = (Clock::load(store), 100 * DAY_MS);
    clock.record_relay_time(
        store,
        get_time(70),
        Duration::ZERO,
        ClockBounds { earliest_ms: true_ms, latest_ms: true_ms },
    );
    assert!(clock.has_passed(get_time(70), true_ms));
    let clock = Clock::load(store);
    assert_eq!([71, 101].map(|day| clock.get_time_ms(get_time(day))), [101 * DAY_MS; 2]);
    assert!(!clock.has_passed(get_time(101), true_ms));
}

#[test]
fn idempotency_keys_refuse_other_content_and_evict_the_oldest_result() {
    let mut context = Context::create_for_test(1);
    let (feed, store) = (context.identity.id, context.get_store_mut());
    let create_request = |key: &str, body: &'static [u8]| {
        let request = crate::PublishRequest {
            bodies: vec![body.into()],
            idempotency_key: Some(key.into()),
            ..Default::default()
        };
        IdempotentRequest::new(&feed, &request).unwrap()
    };
    let ids = vec![feed; crate::limits::MAX_PUBLISH_POSTS];
    for index in 0..=crate::limits::MAX_IDEMPOTENT_POSTS / ids.len() {
        IdempotencyKeys::default().record_result(store, create_request(&index.to_string(), b"text"), &ids);
    }
    assert_eq!(["0", "1"].map(|key| create_request(key, b"text").find_result(store).unwrap()), [None, Some(ids)]);
    assert!(create_request("1", b"other").find_result(store).is_err());
}
