//! Key-value state and barriers.

use tangle_store::StoreEvent;

use crate::support::*;

#[test]
fn listing_merges_durable_and_pending_values() {
    let disk = create_disk();
    let mut store = open_store(&disk);
    for key in ["a", "b/1", "b/2", "b/3", "c"] {
        store.put_value(key.as_bytes(), b"old".to_vec());
    }
    store.run_until_idle().unwrap();
    store.delete_value(b"b/1");
    store.put_value(b"b/2", b"new".to_vec());
    store.put_value(b"b/0", Vec::new());
    let expected: [(&[u8], &[u8]); 3] = [(b"b/0", b""), (b"b/2", b"new"), (b"b/3", b"old")];
    assert_eq!(store.list_values(b"b/"), expected);
    assert_eq!(open_store(&disk).get_value(b"b/1"), Some(&b"old"[..]));
    store.close().unwrap();
    assert_eq!(open_store(&disk).list_values(b"b/"), expected);
}

#[test]
fn a_deferred_value_is_visible_at_once_and_durable_with_the_next_commit() {
    let disk = create_disk();
    let mut store = open_store(&disk);
    store.run_until_idle().unwrap();
    store.put_value_deferred(b"deferred", vec![1]);
    store.run_until_idle().unwrap();
    assert_eq!(store.get_value(b"deferred"), Some(&[1][..]));
    assert!(store.is_value_uncommitted(b"deferred"));
    store.put_value(b"other", vec![2]);
    store.run_until_idle().unwrap();
    drop(store);
    assert_eq!(open_store(&disk).get_value(b"deferred"), Some(&[1][..]));
}

#[test]
fn barrier_waits_for_exactly_the_earlier_writes() {
    let mut store = open_store(&create_disk());
    let barrier = store.request_barrier();
    assert_eq!(take_events(&mut store), [StoreEvent::BarrierReached { barrier }]);

    store.put_value(b"key", vec![1]);
    let commit = store.poll_job().unwrap();
    let first_barrier = store.request_barrier();
    store.put_value(b"key", vec![2]);
    let second_barrier = store.request_barrier();
    assert_eq!(store.poll_event(), None);
    store.complete_job(commit.run());
    assert_eq!(take_events(&mut store), [StoreEvent::BarrierReached { barrier: first_barrier }]);
    assert_eq!(store.get_value(b"key"), Some(&[2][..]));
    assert_eq!(store.run_until_idle().unwrap(), [StoreEvent::BarrierReached { barrier: second_barrier }]);
}

#[test]
fn appends_are_reported_before_their_commit_starts() {
    let (feed, mut store) = (Feed::new(1, 2, 10), open_store(&create_disk()));
    store.track_appends();
    store.submit(feed.id, feed.get_posts(..), SOURCE).unwrap();
    let verification = store.poll_job().unwrap();
    store.complete_job(verification.run());
    assert_eq!((store.take_appends(), store.get_committed_log(&feed.id).len()), (vec![(feed.id, 0..5)], 0));
    assert_eq!(store.take_appends(), []);
}
