//! The tickets and stored records of version 0.1.

use tangle_core::{IdentityId, NetworkTicket, PostId, encode_ticket};

use super::*;

/// The secret, the expiry, the network, the inviter's addresses, the feed, its name and the role.
type OldTicket = ([u8; 16], u64, Option<NetworkTicket>, Vec<String>, TangleId, String, Role);

fn put_record(world: &mut World, host: HostId, key: &[&[u8]], record: &impl serde::Serialize) {
    world.call(host, |node, _| {
        node.get_store_mut().put_value(&key.concat(), postcard::to_stdvec(record).unwrap());
        node.request_barrier();
    });
    world.network.run_for(Duration::from_secs(1));
}

/// Stores an invite for two people, one of whom has used it.
fn put_old_invite(world: &mut World, host: HostId, feed: TangleId, is_withdrawn: bool) -> (OldTicket, PostId) {
    let (secret, expires_ms) = ([u8::from(is_withdrawn); 16], world.network.get_time(host).unix_ms + 3_600_000);
    let ticket = (secret, expires_ms, Some(world.ticket.clone()), Vec::new(), feed, "feed".into(), Role::Writer);
    let mailbox = blake3::derive_key("tangle v1 invite request mailbox", &secret);
    let record = (1_u8, &ticket, 2_u32, 1_u32, is_withdrawn, vec![IdentityId::from_bytes([9; 32])]);
    put_record(world, host, &[b"invite/1/", &mailbox], &record);
    (ticket, PostId(mailbox))
}

#[test]
fn stored_invites_become_shared_and_keep_their_ids_uses_expiry_and_withdrawal() {
    let (mut world, issuer, feed) = start_feed();
    let admin = add_synced_member(&mut world, issuer, feed, Role::Admin);
    let removed = add_synced_member(&mut world, issuer, feed, Role::Writer);
    remove_member(&mut world, issuer, feed, removed);
    let [(open, mailbox), (withdrawn, _)] = [false, true].map(|flag| put_old_invite(&mut world, issuer, feed, flag));
    let [open_text, withdrawn_text] = [&open, &withdrawn].map(|ticket| encode_ticket("invite", ticket));
    world.restart_device(issuer, true);
    world.network.run_for(TIMEOUT);
    world.restart_device(issuer, false);
    let invites = world.call(issuer, |node, now| node.list_feed_invites(now, feed)).unwrap();
    let actual: Vec<_> = invites.into_iter().map(|invite| (invite.ticket.unwrap(), invite.is_withdrawn)).collect();
    assert_eq!(actual, [(open_text.clone(), false), (withdrawn_text.clone(), true)]);
    let invite = world.call(admin, |node, now| node.list_feed_invites(now, feed)).unwrap().remove(0);
    assert_eq!((invite.id, invite.use_count, invite.expires_ms), (format!("{mailbox:.10}"), 1, open.1));

    assert_eq!(add_newcomer(&mut world, &withdrawn_text).1, create_refusal(JoinRefusal::Withdrawn));
    assert_eq!(use_invite(&mut world, removed, &open_text), Ok(create_refusal(JoinRefusal::Removed)));
    let waiting = world.add_person();
    world.call(waiting, |node, now| node.follow_feed(now, feed)).unwrap();
    put_record(&mut world, waiting, &[b"join/1/", feed.as_bytes()], &(&open, true, None::<()>));
    world.restart_device(waiting, true);
    world.network.run_for(TIMEOUT);
    assert_eq!(get_join_state(&mut world, waiting), JOINED);
    assert_eq!(add_newcomer(&mut world, &open_text).1, create_refusal(JoinRefusal::UsedUp));
}
