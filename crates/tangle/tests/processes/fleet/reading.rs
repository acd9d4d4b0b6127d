//! Who may read a members-only feed through a relay, and the grace period.

use tangle_core::{Graph, Header, Post, PostEncoder, PostId, encode_posts};
use tangle_harness::Result;
use tangle_sync::message::shorten_digest;
use tangle_sync::{
    ChannelId, ChannelMessage, ControlMessage, Features, Frame, KeyStatus, Open, Reader, RefusalCode,
    send_channel_message,
};

use super::Scenario;
use crate::modified_client::connection::{Connection, Credentials};
use crate::modified_client::{copy_credentials, find_post, sign_child};
use crate::support::CONVERGENCE_TIMEOUT;

fn list_ids(posts: &[tangle_core::Post]) -> Vec<String> {
    posts.iter().map(|post| post.id().to_string()).collect()
}

/// Asks for `post` by its ID, and tells whether any post of the feed arrived ahead of a later request's answer.
fn fetch_post(connection: &mut Connection, feed: PostId, post: PostId) -> bool {
    let channel = connection.open_channel(feed, None);
    connection.wait_for_message(channel, |message| matches!(message, ChannelMessage::Synced(_)).then_some(()));
    connection.run_io(move |io, _| send_channel_message(io, channel, &ChannelMessage::Fetch(vec![post])));
    let later_channel = connection.open_channel(feed, None);
    let read_frame = |frame| match frame {
        Frame::Channel { channel: found, body } => match ChannelMessage::decode(&body).unwrap() {
            ChannelMessage::Posts { .. } if found == channel => Some(true),
            ChannelMessage::Synced(_) if found == later_channel => Some(false),
            _ => None,
        },
        _ => None,
    };
    connection.wait_for_frame(read_frame).unwrap()
}

/// Opens a channel, checks that the peer disconnects without answering it, and returns the code of its refusal.
fn wait_for_disconnection(mut connection: Connection, feed: PostId) -> RefusalCode {
    let (channel, mut code) = (connection.open_channel(feed, None), None);
    let answer = connection.wait_for_frame(|frame| match frame {
        Frame::Control(ControlMessage::Refused(refusal)) => code.replace(refusal.code).and(None),
        Frame::Channel { channel: other, body } if other == channel => Some(body),
        _ => None,
    });
    assert_eq!(answer, None);
    code.expect("the peer states its reason")
}

/// Opens a channel right behind the `Hello`, and checks that it is closed before anything else is sent on it.
fn assert_not_served(mut connection: Connection, feed: PostId) {
    let channel = connection.open_channel(feed, None);
    assert_eq!(
        connection.wait_for_message(channel, |message| Some(matches!(message, ChannelMessage::Close(_)))),
        Some(true)
    );
}

/// ```text
/// root ── grant ── before ── revoke(member) ── after
/// ```
#[test]
fn strangers_read_nothing_and_a_removed_member_only_its_revocation_on_every_relay() -> Result<()> {
    let scenario = Scenario::start_proxied(5)?;
    let Scenario { fleet, owner, member, feed } = &scenario;
    // Slow links keep each authentication outstanding while a gateway that is the feed's home already has the posts.
    fleet.set_link_round_trip(std::time::Duration::from_millis(40));
    let stranger = fleet.harness.start_person("Li Na", Some(&fleet.network))?;
    fleet.harness.wait_until_saved(&stranger, CONVERGENCE_TIMEOUT)?;
    let before = owner.api.publish_saved(feed, "before")?.id;
    let revocation = owner.api.revoke_members(feed, &[&member.account.identity])?;
    let after = owner.api.publish_saved(feed, "after")?.id;
    let [owner_keys, member_keys, stranger_keys] =
        [owner, member, &stranger].map(|device| copy_credentials(device, &scenario.get_endpoint(0)).unwrap());
    let (feed_id, after_id) = (feed.parse().unwrap(), after.parse().unwrap());
    for endpoint in (0..5).map(|index| scenario.get_endpoint(index)) {
        scenario.wait_until("the relay serves the last post", || {
            Ok(list_ids(&Connection::open(&endpoint, &owner_keys).download(feed_id)).contains(&after))
        })?;
        assert!(Connection::open(&endpoint, &stranger_keys).download(feed_id).is_empty());
        let ids = list_ids(&Connection::open(&endpoint, &member_keys).download(feed_id));
        assert!(ids.contains(&before) && ids.last() == Some(&revocation) && !ids.contains(&after), "{ids:?}");
        for (keys, expected) in [(&owner_keys, true), (&member_keys, false), (&stranger_keys, false)] {
            assert_eq!(fetch_post(&mut Connection::open(&endpoint, keys), feed_id, after_id), expected);
        }

        // A stranger's key that presents the owner's identity log is not the owner.
        let mut forged_keys = Credentials { secret_key: stranger_keys.secret_key.clone(), ..owner_keys.clone() };
        let connection = Connection::open(&endpoint, &forged_keys);
        assert_eq!(wait_for_disconnection(connection, feed_id), RefusalCode::InvalidIdentity);

        // A feed is no identity.
        let feed_keys = Credentials { identity: feed_id, identity_log: Vec::new(), ..owner_keys.clone() };
        let expected = if endpoint.token.is_some() { RefusalCode::UnknownKey } else { RefusalCode::InvalidIdentity };
        assert_eq!(wait_for_disconnection(Connection::open(&endpoint, &feed_keys), feed_id), expected);

        // Nor is one that adds itself to that log with a bad signature, although a gateway opens its channels early.
        let template = owner_keys.identity_log.last().unwrap();
        let kind = stranger_keys.identity_log[1].kind().clone();
        assert!(matches!(kind, tangle_core::Kind::AddKey { .. }));
        let header = Header { kind, ..template.header().clone() };
        forged_keys.identity_log.push(Post::new(header, template.body().clone(), template.signature()).unwrap());
        assert_not_served(Connection::open(&endpoint, &forged_keys), feed_id);

        // Only a gateway may name the reader of a channel.
        let connection = Connection::open(&endpoint, &stranger_keys);
        connection.run_io(move |io, connection| {
            let digest = shorten_digest(&Graph::new(feed_id).get_checkpoint(0).digest, &[0; 32]);
            let open = Open {
                tangle: feed_id,
                count: 0,
                digest,
                window_log2: 20,
                will_send_synced: false,
                features: Features::NONE,
                hint: &[],
            };
            let message = ChannelMessage::ProxiedOpen {
                open,
                reader: Reader::Relay,
                salt: [0; 32],
                gateway_features: Features::NONE,
            };
            send_channel_message(io, ChannelId { connection, is_opener: true, number: 0 }, &message);
        });
        assert_eq!(connection.wait_for_frame(|frame| matches!(frame, Frame::Channel { .. }).then_some(())), None);
    }
    assert!(member.api.get_post(&after).is_err());
    Ok(())
}

#[test]
fn revoking_a_key_ends_its_reading_on_open_connections() -> Result<()> {
    let scenario = Scenario::start(5)?;
    let Scenario { fleet, owner, feed, .. } = &scenario;
    let mut laptop = fleet.harness.link_device("laptop", owner, "standard")?;
    scenario.wait_until_saved()?;
    laptop.process.kill();
    let (keys, feed_id) = (copy_credentials(&laptop, &scenario.get_endpoint(0))?, feed.parse().unwrap());
    let mut connections: Vec<_> = (0..5).map(|index| Connection::open(&scenario.get_endpoint(index), &keys)).collect();
    assert!(connections.iter_mut().all(|connection| !connection.download(feed_id).is_empty()));
    let revocation = owner.api.revoke_device(&laptop.account.key)?;
    for connection in &mut connections {
        let is_revoked =
            |frame| matches!(frame, Frame::Control(ControlMessage::Welcome { status: KeyStatus::Revoked, .. }));
        connection.wait_for_frame(|frame| is_revoked(frame).then_some(())).unwrap();
        assert!(connection.download(feed_id).is_empty());
        assert!(list_ids(&connection.download(keys.identity)).contains(&revocation));
    }
    Ok(())
}

/// ```text
/// before ─┬─ key_notice
///         ├─ first                    uploaded inside the window
///         ├─ second                   after it: refused from the laptop's key, taken from a member
///         └─ chain[0] ── … chain[n]   after it: taken with a receipt for the last post
/// ```
#[test]
fn a_revoked_key_uploads_only_in_its_grace_period_or_with_a_receipt() -> Result<()> {
    let mut scenario = Scenario::start_configured("[limits]\ndrain_window_seconds = 1")?;
    let (relay, feed_id) = (scenario.get_endpoint(0), scenario.feed.parse().unwrap());
    let mut laptop = scenario.fleet.harness.link_device("laptop", &scenario.owner, "standard")?;
    scenario.fleet.harness.wait_until_converged(&scenario.feed, &[&scenario.owner, &laptop], CONVERGENCE_TIMEOUT)?;
    let before = laptop.api.publish_saved(&scenario.feed, "before")?.id;
    laptop.process.kill();
    let (thief, member) = (copy_credentials(&laptop, &relay)?, copy_credentials(&scenario.member, &relay)?);
    scenario.owner.api.revoke_device(&laptop.account.key)?;
    scenario.exchange_posts()?;
    let posts = Connection::open(&relay, &member).download(feed_id);
    let template = find_post(&posts, &before);
    let first = sign_child(template, template.id(), &thief);
    let second = sign_child(template, first.id(), &thief);
    let encode = |post: &tangle_core::Post| encode_posts(std::slice::from_ref(post));

    // The window starts with the first upload, however long after the revocation, and survives a restart.
    std::thread::sleep(std::time::Duration::from_millis(1100));
    assert!(Connection::open(&relay, &thief).upload(feed_id, encode(&first)));
    std::thread::sleep(std::time::Duration::from_millis(1100));
    scenario.fleet.network.relays[0].start()?;
    scenario.fleet.wait_until_replicated(super::REPAIR_TIMEOUT)?;
    assert!(!Connection::open(&relay, &thief).upload(feed_id, encode(&second)));
    assert!(Connection::open(&relay, &member).upload(feed_id, encode(&second)));

    let chain: Vec<_> = std::iter::successors(Some(second), |post| Some(sign_child(template, post.id(), &thief)))
        .skip(1)
        .take(4)
        .collect();
    let relay_key = tangle_relay::RelayConfig::load(&scenario.fleet.network.relays[1].config_path).unwrap().secret_key;
    for (signer, expected_count) in [(&thief.secret_key, 0), (&relay_key, 3)] {
        let mut connection = Connection::open(&relay, &thief);
        connection.send_control(ControlMessage::Receipt(tangle_core::Receipt::sign(vec![chain[2].id()], signer)));
        // Each chunk comes before the one that shows it to be in the receipt's past. The last is beyond the receipt.
        let (channel, posts) = (connection.open_channel(feed_id, None), chain.clone());
        connection.run_io(move |io, _| {
            let mut encoder = PostEncoder::new();
            for (index, post) in posts.iter().enumerate() {
                let mut data = Vec::new();
                encoder.encode(post, &mut data);
                send_channel_message(io, channel, &ChannelMessage::Posts { is_last: index == 3, data: &data });
            }
        });
        connection
            .wait_for_message(channel, |message| matches!(message, ChannelMessage::Refuse(_)).then_some(()))
            .unwrap();
        // The acknowledgement of a later upload shows that the earlier ones are durable.
        assert!(Connection::open(&relay, &member).upload(feed_id, encode(&first)));
        let stored = Connection::open(&relay, &member).download(feed_id);
        assert_eq!(stored.iter().filter(|post| chain.iter().any(|own| own.id() == post.id())).count(), expected_count);
    }
    Ok(())
}
