//! The components of `access` on a context, without a node.

use bytes::Bytes;
use tangle_core::{KeyLevel, Kind, Receipt, SecretKey, create_identity_root, sign_consent};

use super::*;

/// Returns the new key.
fn add_key(context: &mut Context, seed: u8, level: KeyLevel) -> SecretKey {
    let secret_key = SecretKey::from_bytes([seed; 32]);
    let consent = sign_consent(&secret_key, &context.identity.id, &context.key, level, &[]);
    let kind = Kind::AddKey { key: secret_key.public_key(), level, scope: Vec::new(), consent };
    context.post_to_identity_log(Time::default(), kind, Bytes::new()).unwrap();
    secret_key
}

fn pass_appends(access: &mut Access, context: &mut Context) {
    for (tangle, range) in context.get_store_mut().take_appends() {
        access.handle_append(context, tangle, range).unwrap();
    }
    context.commit_for_test();
}

#[test]
fn a_removal_is_pending_across_a_reload_until_each_reachable_home_has_signed_for_it() {
    let (context, now) = (&mut Context::create_for_test(1), Time::default());
    let (feed, feed_list) = (context.identity.personal_feed.unwrap(), FeedList::load(context.get_store()));
    let root = create_identity_root(&SecretKey::from_bytes([2; 32]));
    let contact = Contact { identity: root.id(), posts: vec![root.clone()] };
    members::grant_roles(context, now, (&feed_list, feed), &Default::default(), vec![(contact, Role::Writer)]).unwrap();
    let removal = removals::remove_members(
        context,
        now,
        (&Default::default(), FeedTangles { id: feed, predecessor: None }),
        &[root.id()],
        false,
    )
    .unwrap()
    .id;
    pass_appends(&mut Access::load(context.get_store()), context);

    let mut access = Access::load(context.get_store());
    let homes = [10, 11, 12].map(|seed| SecretKey::from_bytes([seed; 32]));
    access.deliveries.handle_homes(vec![(feed, homes.iter().map(SecretKey::public_key).collect())]);
    for (home, expected_tangles) in homes.iter().zip([vec![], vec![], vec![feed]]) {
        assert!(matches!(access.list_warnings(context, &feed_list)[..], [AccessWarning::PendingRemoval { .. }]));
        access.deliveries.handle_receipt(&Receipt::sign(vec![removal], home));
        assert_eq!(access.deliveries.take_confirmed_tangles(context, &access.notices, 3), expected_tangles);
    }
    assert_eq!(Access::load(context.get_store()).list_warnings(context, &feed_list), []);
}

#[test]
fn a_recovery_revokes_all_but_the_kept_keys_and_is_incomplete_until_the_log_is_current() {
    let (context, now) = (&mut Context::create_for_test(1), Time::default());
    let [kept_key, lost_key] = [2, 3].map(|seed| add_key(context, seed, KeyLevel::Standard).public_key());
    let (mut recovery, kept_keys) = (recovery::Recovery::load(context.get_store()), [context.key, kept_key]);
    recovery.revoke_earlier_keys(context, now, &DeviceNode::derive_recovery_key(&[1; 32]), &kept_keys, false).unwrap();
    let revoked_keys = keys::list_keys(context).into_iter().filter(|info| info.is_revoked).map(|info| info.key);
    assert_eq!(Vec::from_iter(revoked_keys), [lost_key]);
    assert!(recovery::Recovery::load(context.get_store()).is_incomplete());
    recovery.handle_synced_log(context, now, true).unwrap();
    assert!(!recovery::Recovery::load(context.get_store()).is_incomplete());
}
