//! Which posts make which relays send push notifications.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tangle_core::push::Subscription;
use tangle_core::{KeyLevel, PostFormat, PostId, TangleId};
use tangle_device::PublishRequest;
use tangle_device::view::limits::MAX_NOTIFICATION_COUNT;
use tangle_device::view::{NotificationKind, encode_message};
use tangle_relay::{RelayNode, RelayOptions};
use tangle_virtual::{HostId, Stop};

use crate::support::{TIMEOUT, World};

const ORIGIN: &str = "https://push.test";
/// Longer than the interval between notifications, with all turns of the homes.
const QUIET_PERIOD: Duration = Duration::from_secs(40);

/// The relay and the endpoint of each notification.
#[derive(Clone, Default)]
struct PushLog(Arc<Mutex<Vec<(HostId, String)>>>);

impl PushLog {
    fn attach(world: &mut World) -> Self {
        let log = Self::default();
        for relay in world.relays.clone() {
            let log = log.clone();
            world.network.call_node(relay, |node: &mut RelayNode, now, io| {
                node.set_options(now, io, RelayOptions { push_origins: vec![ORIGIN.into()], ..Default::default() });
                node.set_push_sender(move |subscription| log.0.lock().unwrap().push((relay, subscription.endpoint)));
            });
        }
        log
    }

    /// Returns the paths of the notifications since the last call.
    fn take_paths(&self, world: &mut World) -> Vec<String> {
        world.network.run_for(QUIET_PERIOD);
        self.0.lock().unwrap().drain(..).map(|(_, endpoint)| endpoint.trim_start_matches(ORIGIN).to_owned()).collect()
    }
}

fn subscribe(world: &mut World, host: HostId, endpoint: &str) {
    let (public_key, vapid_public_key) = (vec![4; 65], vec![4; 65]);
    let subscription = Subscription {
        endpoint: endpoint.into(),
        public_key,
        authentication_secret: [1; 16],
        vapid_public_key,
        vapid_private_key: [2; 32],
    };
    world.call(host, |node, now| node.set_push_subscription(now, Some(subscription))).unwrap();
    world.network.run_for(TIMEOUT);
}

fn send_reply(world: &mut World, host: HostId, feed: TangleId, target: PostId) {
    let request =
        PublishRequest { bodies: vec![encode_message("yes".into(), Some(target)).unwrap()], ..Default::default() };
    world.call(host, |node, now| node.publish(now, feed, request)).unwrap();
}

fn list_kinds(world: &mut World, host: HostId) -> Vec<NotificationKind> {
    world.get_node(host).list_notifications(0).unwrap().iter().map(|notification| notification.kind).collect()
}

#[test]
fn replies_and_mentions_notify_a_closed_phone_unless_another_device_mutes_or_blocks() {
    for format in [PostFormat::V1, PostFormat::V2] {
        let (mut world, feed, [author, laptop, namesake]) = World::start_with_feed(format);
        let (log, phone) = (PushLog::attach(&mut world), world.link_device(laptop));
        for (host, name) in [(laptop, "吴林"), (namesake, "吴")] {
            world.call(host, |node, now| node.set_display_name(now, name)).unwrap();
        }
        let question = world.send_text(laptop, feed, "question");
        subscribe(&mut world, phone, "https://push.test/phone");
        subscribe(&mut world, namesake, "https://push.test/namesake");
        subscribe(&mut world, laptop, "https://unlisted.test/laptop");
        world.set_online(phone, false);
        world.send_text(author, feed, "no one, not even a@吴林.cn");
        assert_eq!(log.take_paths(&mut world), [""; 0]);
        world.send_text(author, feed, "＠吴林你好");
        assert_eq!(log.take_paths(&mut world), ["/phone"], "{format:?}");

        // One notification is sent at once, and one for all the rest.
        for _ in 0..20 {
            send_reply(&mut world, author, feed, question);
            world.network.run_for(Duration::from_millis(500));
        }
        assert_eq!(log.take_paths(&mut world), ["/phone"; 2]);
        let kinds = list_kinds(&mut world, laptop);
        assert_eq!(kinds, [&[NotificationKind::Reply; 20][..], &[NotificationKind::Mention]].concat());

        let identity = world.get_node(author).get_identity();
        for (is_muted, is_blocked, expected_count) in [(true, false, 0), (false, true, 0), (false, false, 1)] {
            world
                .call(laptop, |node, now| {
                    node.set_muted(feed, is_muted).and(node.set_blocked(now, identity, is_blocked))
                })
                .unwrap();
            world.network.run_for(QUIET_PERIOD);
            send_reply(&mut world, author, feed, question);
            assert_eq!(log.take_paths(&mut world).len(), expected_count, "muted {is_muted}, blocked {is_blocked}");
            assert_eq!(world.get_node(laptop).list_notifications(0).unwrap().is_empty(), expected_count == 0);
        }
    }
}

#[test]
fn a_conversion_keeps_the_notifications_and_the_muting_of_a_feed() {
    let (mut world, feed, [owner, phone, muter]) = World::start_with_feed(PostFormat::V1);
    let log = PushLog::attach(&mut world);
    let question = world.send_text(phone, feed, "question");
    for (host, name) in [(phone, "phone"), (muter, "muter")] {
        world.call(host, |node, now| node.set_display_name(now, name)).unwrap();
        subscribe(&mut world, host, &format!("{ORIGIN}/{name}"));
    }
    world.call(muter, |node, _| node.set_muted(feed, true)).unwrap();
    world.set_online(phone, false);
    let successor = crate::invites::conversion::convert_feed(&mut world, owner, feed);
    world.send_text(owner, successor, "@phone @muter");
    assert_eq!(log.take_paths(&mut world), ["/phone"]);
    assert_eq!(world.get_node(muter).list_notifications(0), Ok(Vec::new()));

    world.set_online(phone, true);
    world.network.run_for(TIMEOUT);
    send_reply(&mut world, owner, successor, question);
    assert_eq!(log.take_paths(&mut world), ["/phone"]);
    assert_eq!(list_kinds(&mut world, phone), [NotificationKind::Reply, NotificationKind::Mention]);
}

#[test]
fn the_list_has_an_unread_reply_and_mention_however_many_posts_follow() {
    for format in [PostFormat::V1, PostFormat::V2] {
        let (mut world, feed, [author, member]) = World::start_with_feed(format);
        world.call(member, |node, now| node.set_display_name(now, "Wu")).unwrap();
        let question = world.send_text(member, feed, "question");
        world.set_online(member, false);
        let mention = world.send_text(author, feed, "@wu hello");
        world.send_text(author, feed, "@wuhan hello");
        send_reply(&mut world, author, feed, question);
        for _ in 0..2 {
            world.publish(author, feed, 2 * MAX_NOTIFICATION_COUNT).unwrap();
            world.restart_device(member, true);
            world.network.run_for(TIMEOUT);
            assert_eq!(list_kinds(&mut world, member), [NotificationKind::Reply, NotificationKind::Mention]);
        }
        world.call(member, |node, _| node.mark_read_through(feed, mention)).unwrap();
        assert!(!list_kinds(&mut world, member).contains(&NotificationKind::Mention));
    }
}

#[test]
fn an_offline_post_notifies_after_a_restart_through_any_home() {
    let (mut world, feed, [author, phone]) = World::start_with_feed(PostFormat::V1);
    let (log, question) = (PushLog::attach(&mut world), world.send_text(phone, feed, "question"));
    subscribe(&mut world, phone, "https://push.test/phone");
    send_reply(&mut world, author, feed, question);
    world.network.run_for(QUIET_PERIOD);
    let first_home = log.0.lock().unwrap().remove(0).0;
    world.network.stop_node(first_home, Stop::Kill);
    world.set_online(author, false);
    send_reply(&mut world, author, feed, question);
    assert_eq!(log.take_paths(&mut world), [""; 0]);
    world.restart_device(author, true);
    assert_eq!(log.take_paths(&mut world), ["/phone"]);
}

#[test]
fn a_conversation_notifies_of_its_request_and_once_accepted_and_never_a_revoked_device() {
    let (mut world, _, [sender, laptop]) = World::start_with_feed(PostFormat::V1);
    let log = PushLog::attach(&mut world);
    let [phone, stolen] = [(); 2].map(|()| world.link_device_with(laptop, KeyLevel::Standard));
    world.network.run_for(TIMEOUT);
    subscribe(&mut world, phone, "https://push.test/phone");
    subscribe(&mut world, stolen, "https://push.test/stolen");
    world.set_online(phone, false);
    world.revoke_device(laptop, stolen);
    world.network.run_for(TIMEOUT);
    let peer = world.get_node(laptop).get_identity();
    let feed = world.call(sender, |node, now| node.open_conversation(now, peer, None)).unwrap();
    world.call(sender, |node, now| node.grant_conversation(now, feed, peer)).unwrap();
    world.call(sender, |node, now| node.request_conversation(now, feed, None)).unwrap();
    assert_eq!(log.take_paths(&mut world), ["/phone"]);
    world.send_text(sender, feed, "before the acceptance");
    assert_eq!(log.take_paths(&mut world), [""; 0]);
    world.call(laptop, |node, now| node.follow_feed(now, feed)).unwrap();
    world.network.run_for(TIMEOUT);
    world.send_text(sender, feed, "afterwards");
    assert_eq!(log.take_paths(&mut world), ["/phone"]);

    world.set_online(phone, true);
    world.call(phone, |node, now| node.set_push_subscription(now, None)).unwrap();
    world.network.run_for(TIMEOUT);
    world.send_text(sender, feed, "after the end of the subscription");
    assert_eq!(log.take_paths(&mut world), [""; 0]);
}

#[test]
fn a_subscription_is_registered_once_the_disk_can_be_read_again() {
    let (mut world, feed, [author, phone]) = World::start_with_feed(PostFormat::V1);
    let (log, question) = (PushLog::attach(&mut world), world.send_text(phone, feed, "question"));
    world.devices[&phone].1.set_failing_reads(0..u64::MAX);
    subscribe(&mut world, phone, "https://push.test/phone");
    world.devices[&phone].1.set_failing_reads(0..0);
    world.network.run_for(TIMEOUT);
    send_reply(&mut world, author, feed, question);
    assert_eq!(log.take_paths(&mut world), ["/phone"]);
}
