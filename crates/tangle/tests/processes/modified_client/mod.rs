//! What relays and devices do with a client that holds real keys and ignores the rules.

pub mod connection;

use std::collections::BTreeSet;
use std::io::Write;

use tangle_core::limits::MAX_BODY_BYTES;
use tangle_core::{Header, Post, PostId, PublicKey, TangleId, decode_ticket, encode_posts, sign_post};
use tangle_harness::{Device, Result};
use tangle_sync::limits::MAX_FRAME_BYTES;
use tangle_sync::{ControlMessage, Frame};

use self::connection::{Connection, Credentials, Endpoint};
use crate::support::{CONVERGENCE_TIMEOUT, FeedFixture, collect_ids};

fn list_relay_endpoints(fixture: &FeedFixture) -> Vec<Endpoint> {
    fixture.network.relays.iter().map(|relay| Endpoint { address: relay.address.clone(), token: None }).collect()
}

fn get_device_endpoint(device: &Device) -> Result<Endpoint> {
    let ticket = device.api.get_status()?.peer_ticket;
    let (_, token, mut addresses): (PublicKey, [u8; 16], Vec<String>) = decode_ticket("peer", &ticket).unwrap();
    Ok(Endpoint { address: addresses.remove(0), token: Some(token) })
}

/// Copies the key from the device's disk, and fetches its identity log from `source`.
pub fn copy_credentials(device: &Device, source: &Endpoint) -> Result<Credentials> {
    let secret_key = std::fs::read_to_string(device.data_directory.join("device.key"))?.trim().parse().unwrap();
    let mut credentials =
        Credentials { secret_key, identity: device.account.identity.parse().unwrap(), identity_log: Vec::new() };
    credentials.identity_log = Connection::open(source, &credentials).download(credentials.identity);
    Ok(credentials)
}

pub fn find_post<'a>(posts: &'a [Post], id: &str) -> &'a Post {
    posts.iter().find(|post| post.id().to_string() == id).expect("the download has the post")
}

/// Signs a post with the proofs, links and body of `template`.
pub fn sign_child(template: &Post, parent: PostId, credentials: &Credentials) -> Post {
    let header = Header { parents: [parent].into_iter().collect(), ..template.header().clone() };
    sign_post(header, template.body().bytes_or_empty().clone(), &credentials.secret_key).unwrap().into_post()
}

/// No encoder produces a body above the limit, so this lengthens the encoding of a post that is just within it.
fn encode_oversized_post(template: &Post, credentials: &Credentials) -> Vec<u8> {
    const MAX_LENGTH_VARINT: [u8; 3] = [0x80, 0x80, 0x08];
    let body = vec![b'x'; MAX_BODY_BYTES].into();
    let mut data =
        encode_posts(&[sign_post(template.header().clone(), body, &credentials.secret_key).unwrap().into_post()]);
    let length_index =
        data.windows(3).position(|bytes| bytes == MAX_LENGTH_VARINT).expect("the body's length is a varint");
    data[length_index] += 1;
    data.insert(data.len() / 2, b'x');
    data
}

/// Asks all homes for receipts, until each has signed one for `expected`. Returns every post that a receipt named.
pub fn collect_receipts(
    connection: &Connection,
    feed: TangleId,
    others: &[PostId],
    expected: PostId,
) -> BTreeSet<PostId> {
    connection
        .send_control(ControlMessage::ReceiptRequest(others.iter().chain([&expected]).map(|id| (feed, *id)).collect()));
    let (mut relay_keys, mut post_ids) = (BTreeSet::new(), BTreeSet::new());
    let read_receipt = |frame| {
        if let Frame::Control(ControlMessage::Receipt(receipt)) = frame {
            relay_keys.extend(receipt.post_ids.contains(&expected).then_some(receipt.relay_key));
            post_ids.extend(receipt.post_ids);
        }
        (relay_keys.len() == 3).then_some(())
    };
    connection.wait_for_frame(read_receipt).expect("the connection stays open");
    post_ids
}

/// ```text
/// before ── key_notice ── after ── forbidden      `forbidden` has the revocation in its past: rejected
///      └─── late                                  `late` does not: valid, with a label
/// ```
/// The laptop's key signs both. `late` travels with `forbidden`, which shows that each peer processed the upload.
#[test]
fn post_after_own_revocation_is_rejected_by_every_peer() -> Result<()> {
    let fixture = FeedFixture::start(3)?;
    let FeedFixture { harness, phone, laptop, member_phone, feed, .. } = &fixture;
    let (relays, feed_id) = (list_relay_endpoints(&fixture), feed.parse().unwrap());
    let before = laptop.api.publish_saved(feed, "before")?;
    fixture.wait_until_converged()?;
    fixture.wait_until_saved()?;
    let (thief, member) = (copy_credentials(laptop, &relays[0])?, copy_credentials(member_phone, &relays[0])?);
    phone.api.revoke_device(&laptop.account.key)?;
    let after = phone.api.publish_saved(feed, "after")?;
    harness.wait_until_converged(feed, &[phone, member_phone], CONVERGENCE_TIMEOUT)?;

    let posts = Connection::open(&get_device_endpoint(phone)?, &member).download(feed_id);
    let template = find_post(&posts, &before.id);
    let forbidden = sign_child(template, find_post(&posts, &after.id).id(), &thief);
    let late = sign_child(template, template.id(), &thief);
    let data = encode_posts(&[forbidden.clone(), late.clone()]);
    let (phone_endpoint, member_phone_endpoint) = (get_device_endpoint(phone)?, get_device_endpoint(member_phone)?);
    let owner = copy_credentials(phone, &relays[0])?;
    let relay_uploads = relays.iter().map(|relay| (relay, &member));
    for (endpoint, member) in
        [(&phone_endpoint, &member), (&member_phone_endpoint, &owner)].into_iter().chain(relay_uploads)
    {
        // A peer may turn the revoked key away at once. From a member it must take the posts and authorize them.
        Connection::open(endpoint, &thief).upload(feed_id, data.clone());
        assert!(Connection::open(endpoint, member).upload(feed_id, data.clone()), "{}", endpoint.address);
    }

    let receipted_ids = collect_receipts(&Connection::open(&relays[0], &member), feed_id, &[forbidden.id()], late.id());
    assert_eq!(receipted_ids, BTreeSet::from([late.id()]));
    let tablet = harness.link_device("tablet", phone, "standard")?;
    let timeline = harness.wait_until_converged(feed, &[phone, member_phone, &tablet], CONVERGENCE_TIMEOUT)?;
    assert_eq!(collect_ids(&timeline), BTreeSet::from([before.id, after.id, late.id().to_string()]));
    let labelled: Vec<_> =
        timeline.iter().filter(|post| post.concurrent_with_revocation).map(|post| &post.id).collect();
    assert_eq!(labelled, [&late.id().to_string()]);
    for device in [phone, member_phone] {
        assert_eq!(device.run_json(&["explain", &forbidden.id().to_string()])?["verdict"], "rejected");
    }
    Ok(())
}

#[test]
fn damaged_posts_and_frames_never_block_the_good_copy() -> Result<()> {
    let mut fixture = FeedFixture::start(3)?;
    let FeedFixture { phone, member_phone, feed, .. } = &fixture;
    let (mut endpoints, feed_id) = (list_relay_endpoints(&fixture), feed.parse().unwrap());
    let first = member_phone.api.publish_saved(feed, "text")?;
    fixture.wait_until_converged()?;
    fixture.wait_until_saved()?;
    let member = copy_credentials(member_phone, &endpoints[0])?;
    endpoints.push(get_device_endpoint(phone)?);
    let posts = Connection::open(&endpoints[3], &member).download(feed_id);
    let template = find_post(&posts, &first.id);
    let good = sign_child(template, template.id(), &member);
    let forged = Post::new(good.header().clone(), good.body().clone(), template.signature()).unwrap();
    assert_eq!(forged.id(), good.id());
    let good_data = encode_posts(std::slice::from_ref(&good));

    for endpoint in &endpoints {
        let damaged_uploads = [
            encode_posts(std::slice::from_ref(&forged)),
            good_data[..good_data.len() - 1].to_vec(),
            encode_oversized_post(&good, &member),
            vec![0xff; 200_000],
        ];
        for data in damaged_uploads {
            assert!(!Connection::open(endpoint, &member).upload(feed_id, data), "{}", endpoint.address);
        }
        for frame in [vec![1; 2], vec![1, 0xff], vec![2], [&[1][..], &vec![0xee; MAX_FRAME_BYTES - 1]].concat()] {
            let connection = Connection::open(endpoint, &member);
            connection.send_frame(frame);
            assert_eq!(connection.wait_for_frame(|_| None::<()>), None, "the peer closes the connection");
        }
        let _ = std::net::TcpStream::connect(&endpoint.address)?.write_all(&vec![0xff; 1 << 22]);
    }
    assert_eq!(fixture.wait_until_converged()?.len(), 1);

    let mut connection = Connection::open(&endpoints[0], &member);
    assert!(connection.upload(feed_id, good_data));
    collect_receipts(&connection, feed_id, &[], good.id());
    fixture
        .harness
        .wait_until("the good copy is shown", CONVERGENCE_TIMEOUT, || Ok(phone.api.get_feed(feed)?.post_count == 2))?;
    assert_eq!(fixture.wait_until_converged()?[1].id, good.id().to_string());
    assert!(fixture.network.relays.iter_mut().all(|relay| relay.process.is_running()));
    Ok(())
}

/// ```text
/// root ── grant(Zhao Min) ── grant(Li Na) ── post(Li Na)      the observer gets the post first
/// ```
#[test]
fn post_is_held_across_a_restart_until_its_grant_and_key_arrive() -> Result<()> {
    let FeedFixture { harness, network, phone, member_phone: mut observer, feed, .. } = FeedFixture::start(3)?;
    observer.api.set_online(false)?;
    let newcomer = harness.start_person("Li Na", Some(&network))?;
    phone.api.add_member(&feed, &newcomer.api, "writer")?;
    harness.wait_until_converged(&feed, &[&phone, &newcomer], CONVERGENCE_TIMEOUT)?;
    let post = newcomer.api.publish_saved(&feed, "early")?;
    let relay = Endpoint { address: network.relays[0].address.clone(), token: None };
    let (owner, feed_id) = (copy_credentials(&phone, &relay)?, feed.parse().unwrap());
    let posts = Connection::open(&get_device_endpoint(&newcomer)?, &owner).download(feed_id);
    let data = encode_posts(std::slice::from_ref(find_post(&posts, &post.id)));
    assert!(Connection::open(&get_device_endpoint(&observer)?, &owner).upload(feed_id, data));

    observer.start_with(&["--offline"])?;
    let state = observer.api.get_feed(&feed)?;
    assert_eq!((state.post_count, state.held_count), (0, 1));
    let explanation = observer.run_json(&["explain", &post.id])?;
    assert_eq!(explanation["verdict"], "held");
    assert!(!explanation["missing"].as_array().unwrap().is_empty());

    observer.api.set_online(true)?;
    assert_eq!(
        collect_ids(&harness.wait_until_converged(&feed, &[&newcomer, &observer], CONVERGENCE_TIMEOUT)?),
        BTreeSet::from([post.id])
    );
    assert_eq!(observer.api.get_feed(&feed)?.held_count, 0);
    Ok(())
}
