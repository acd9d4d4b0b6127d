//! Parts that travel with their posts, and those that are fetched.

use bytes::Bytes;
use tangle_core::{COMMON_PART, ExtraParts, PostId, PostParts, TangleId};
use tangle_store::Source;
use tangle_sync::pair::{End, Pair};

use crate::support::*;

/// Returns envelopes of 80 bytes for `reader` and `other_count` other identities.
fn create_rotation(reader: &Person, other_count: u32) -> PostParts {
    let others = (0..other_count).map(|index| (PostId(blake3::hash(&index.to_le_bytes()).into()), vec![1; 80].into()));
    let envelopes = others.chain([(reader.get_identity(), vec![7; 80].into())]);
    PostParts::build(Bytes::new(), ExtraParts::Addressed(envelopes.collect())).unwrap()
}

fn create_file(part_count: u8) -> PostParts {
    let parts = (0..part_count).map(|index| vec![index; 16 << 10].into());
    PostParts::build("name".into(), ExtraParts::OnDemand(parts.collect())).unwrap()
}

/// Returns a device of `reader` as the opener, and a home as the acceptor.
fn create_device_and_home(owner: &mut Person, reader: &Person) -> (Pair, TangleId) {
    let (mut pair, feed) = create_shared_feed(owner, reader, 1);
    pair.opener.engine.get_store_mut().set_own_identity(&reader.get_identity());
    (pair.acceptor.is_home, pair.acceptor.peer) = (true, reader.to_reader());
    (pair, feed)
}

fn has_envelope(end: &mut End, (feed, index): (TangleId, u32), parts: &PostParts, reader: &Person) -> bool {
    let part_index = parts.root.get_addressed_index(&reader.get_identity()).unwrap();
    let part = end.engine.get_store_mut().read_part(&feed, index, part_index).unwrap();
    part.is_some_and(|part| part.chunks(80).any(|envelope| envelope == [7; 80]))
}

fn count_parts(end: &mut End, feed: TangleId, index: u32) -> usize {
    end.engine.get_store_mut().count_parts(&feed, index, 1..u32::MAX).unwrap()
}

#[test]
fn a_reader_gets_only_its_own_envelope_in_the_flight_of_the_post() {
    for is_live in [false, true] {
        let (mut owner, reader) = (Person::new(1), Person::new(2));
        let ((mut pair, feed), parts) = (create_device_and_home(&mut owner, &reader), create_rotation(&reader, 1999));
        if is_live {
            connect(&mut pair, feed);
        }
        let previous_bytes = get_received_bytes(&pair.opener);
        let index = owner.publish_parts(&mut pair.acceptor, feed, &parts);
        if !is_live {
            pair.opener.open_channel(pair.opener.create_open_options(feed));
        }
        pair.run_round_trip();
        assert!(has_envelope(&mut pair.opener, (feed, index), &parts, &reader));
        assert!(find_last_status(&pair.opener).unwrap().is_current);
        pair.run_until_idle();
        assert!(get_received_bytes(&pair.opener) - previous_bytes < 1000);
    }
}

#[test]
fn a_home_fetches_the_envelopes_that_one_chunk_does_not_hold_before_the_post_is_delivered() {
    let (mut owner, mut writer) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_device_and_home(&mut owner, &writer);
    let parts = create_rotation(&writer, 12_000);
    let channel = connect(&mut pair, feed);
    let index = writer.publish_parts(&mut pair.opener, feed, &parts);
    while !pair.opener.engine.is_delivered(channel) {
        assert!(pair.run_round_trip());
    }
    assert!(pair.acceptor.engine.get_store_mut().has_all_parts(&feed, index).unwrap());
}

#[test]
fn a_home_serves_no_envelope_until_it_has_all_of_them() {
    let (mut owner, reader) = (Person::new(1), Person::new(2));
    let ((mut pair, feed), parts) = (create_device_and_home(&mut owner, &reader), create_rotation(&reader, 500));
    let own_group = parts.root.get_group(parts.root.get_addressed_index(&reader.get_identity()).unwrap());
    let slices = parts.slices.iter().filter(|slice| slice.id() == own_group).cloned().collect();
    let index = owner.publish_parts(&mut pair.acceptor, feed, &PostParts { root: parts.root, slices });
    connect(&mut pair, feed);
    assert!(find_last_status(&pair.opener).unwrap().is_current);
    assert!(!has_envelope(&mut pair.opener, (feed, index), &parts, &reader));

    pair.acceptor.engine.get_store_mut().put_parts(&feed, index, &parts.slices, Source(0)).unwrap();
    pair.run_until_idle();
    assert!(has_envelope(&mut pair.opener, (feed, index), &parts, &reader));
}

#[test]
fn on_demand_parts_come_only_when_requested_delay_no_status_and_resume() {
    let (mut owner, reader) = (Person::new(1), Person::new(2));
    let (mut pair, feed) = create_device_and_home(&mut owner, &reader);
    let index = owner.publish_parts(&mut pair.acceptor, feed, &create_file(200));
    connect(&mut pair, feed);
    assert_eq!(pair.opener.engine.get_store_mut().read_part(&feed, index, COMMON_PART).unwrap().unwrap(), "name");
    assert_eq!(count_parts(&mut pair.opener, feed, index), 0);

    pair.opener.engine.get_store_mut().request_parts(&feed, index, 51..201).unwrap();
    while count_parts(&mut pair.opener, feed, index) < 20 {
        assert!(pair.run_round_trip());
    }
    disconnect(&mut pair);
    let remaining_count = 150 - count_parts(&mut pair.opener, feed, index);
    pair.opener.open_channel(pair.opener.create_open_options(feed));
    pair.run_round_trip();
    assert!(remaining_count > 0 && find_last_status(&pair.opener).unwrap().is_current);
    pair.run_until_idle();
    assert_eq!(count_parts(&mut pair.opener, feed, index), 150);
    assert!(get_received_bytes(&pair.opener) < remaining_count * 16_800);
    assert_eq!(pair.opener.engine.get_store_mut().read_part(&feed, index, 51).unwrap().unwrap(), vec![50; 16 << 10]);
}

#[test]
fn withheld_parts_cost_few_requests_and_a_stranger_gets_none() {
    let (mut owner, reader, stranger) = (Person::new(1), Person::new(2), Person::new(3));
    let ((mut pair, feed), parts) = (create_device_and_home(&mut owner, &reader), create_file(200));
    let slices = vec![parts.slices[0].clone(), parts.slices[190].clone()];
    let index = owner.publish_parts(&mut pair.acceptor, feed, &PostParts { root: parts.root, slices });
    connect(&mut pair, feed);
    disconnect(&mut pair);
    pair.opener.engine.get_store_mut().request_parts(&feed, index, 1..201).unwrap();
    for (peer, expected_count) in [(&stranger, 0), (&reader, 1)] {
        pair.acceptor.peer = peer.to_reader();
        connect(&mut pair, feed);
        assert_eq!(count_parts(&mut pair.opener, feed, index), expected_count);
        assert!(pair.acceptor.received.len() < 30, "{}", pair.acceptor.received.len());
        disconnect(&mut pair);
    }
}
