//! A home's cache of who may read each feed.

use tangle_core::TangleId;
use tangle_sync::limits::READER_SCAN_COUNT;
use tangle_sync::pair::Pair;
use tangle_sync::{Access, Reader};

use crate::support::*;

/// Opens `feed` as `reader` on a new connection, which stays open.
fn check_access(pair: &mut Pair, feed: TangleId, reader: &Reader) -> Access {
    disconnect(pair);
    (pair.acceptor.is_home, pair.acceptor.peer) = (true, reader.clone());
    connect(pair, feed);
    find_last_status(&pair.opener).unwrap().access
}

#[test]
fn a_few_read_checks_spare_all_members_of_a_large_feed_the_graph() {
    let (mut owner, members) = (Person::new(1), Vec::from_iter((2..8).map(Person::new)));
    let (mut pair, feed) = create_shared_feed(&mut owner, &members[0], 1);
    owner.grant_to_unknown_identities(&mut pair.acceptor, feed, 2 * READER_SCAN_COUNT as usize);
    members[1..].iter().for_each(|member| owner.grant(&mut pair.acceptor, feed, member));
    for member in &members[1..4] {
        assert_eq!(check_access(&mut pair, feed, &member.to_reader()), Access::Full);
    }
    // Neither a message nor a grant ends anybody's access.
    owner.publish(&mut pair.acceptor, feed, 1);
    owner.grant_to_unknown_identities(&mut pair.acceptor, feed, 1);
    check_access(&mut pair, feed, &owner.to_reader());
    pair.acceptor.engine.get_store_mut().release_caches();
    for member in &members {
        assert_eq!(check_access(&mut pair, feed, &member.to_reader()), Access::Full);
        assert!(!pair.acceptor.engine.get_store().is_graph_open(&feed));
    }
    assert_eq!(check_access(&mut pair, feed, &Person::new(9).to_reader()), Access::None);
}

#[test]
fn a_revocation_ends_the_cached_access_of_a_key_and_of_a_member() {
    let (mut owner, member, removed) = (Person::new(1), Person::new(2), Person::new(3));
    let stolen_key = owner.add_key();
    let (mut pair, feed) = create_shared_feed(&mut owner, &member, 1);
    owner.grant(&mut pair.acceptor, feed, &removed);
    assert_eq!(check_access(&mut pair, feed, &stolen_key), Access::Full);
    assert_eq!(check_access(&mut pair, feed, &member.to_reader()), Access::Full);

    owner.revoke_key(&stolen_key);
    owner.publish(&mut pair.acceptor, feed, 1);
    for (reader, expected) in [(owner.to_reader(), Access::Full), (stolen_key.clone(), Access::None)] {
        assert_eq!(check_access(&mut pair, feed, &reader), expected);
    }
    assert_eq!(check_access(&mut pair, feed, &member.to_reader()), Access::Full);
    owner.revoke(&mut pair.acceptor, feed, &removed);
    assert_eq!(check_access(&mut pair, feed, &removed.to_reader()), Access::Removed);
    assert_eq!(check_access(&mut pair, feed, &stolen_key), Access::None);
}
