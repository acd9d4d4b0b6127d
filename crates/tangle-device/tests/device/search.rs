//! Searching, with and without the index.

use std::time::Duration;

use tangle_core::{PostId, Role, TangleId};
use tangle_device::PublishRequest;
use tangle_device::view::{PostChange, Search, SearchLimits, SearchPage, encode_message};
use tangle_store::{Disk, FileName};
use tangle_virtual::HostId;

use crate::support::World;

const LIMITS: SearchLimits = SearchLimits { min_total_count: 0, min_segment_length: 8, max_segment_length: 64 };
const INDEXING_TIME: Duration = Duration::from_secs(5);

fn publish_texts(
    world: &mut World,
    host: HostId,
    feed: TangleId,
    texts: impl IntoIterator<Item = String>,
) -> Vec<PostId> {
    let bodies = texts.into_iter().map(|text| encode_message(text, None).unwrap()).collect();
    world.call(host, |node, now| node.publish(now, feed, PublishRequest { bodies, ..Default::default() })).unwrap()
}

fn run_search(world: &mut World, host: HostId, mut search: Search) -> SearchPage {
    std::iter::repeat_with(|| world.call(host, |node, _| search.advance(node)).unwrap()).flatten().next().unwrap()
}

/// Returns the texts of all pages, and the last page's `unsearched_count`.
fn search_texts(world: &mut World, host: HostId, feeds: &[TangleId], query: &str) -> (Vec<String>, u64) {
    let (mut texts, mut after) = (Vec::new(), None);
    loop {
        let page = run_search(world, host, Search::new(query, feeds, after, 4).unwrap());
        texts.extend(page.posts.into_iter().map(|post| post.text));
        after = page.next;
        if after.is_none() {
            return (texts, page.unsearched_count);
        }
    }
}

fn start_indexing(world: &mut World, host: HostId) {
    world.call(host, |node, _| node.set_search_limits(LIMITS));
    world.network.run_for(INDEXING_TIME);
}

#[test]
fn the_index_changes_no_result_and_outlasts_a_restart() {
    let mut world = World::start();
    let (host, other_host) = (world.add_person(), world.add_person());
    let feeds = [(); 2].map(|()| world.create_feed(host));
    feeds.iter().for_each(|&feed| world.add_member(host, feed, other_host, Role::Reader));
    start_indexing(&mut world, host);
    let format_text =
        |number| format!("{}号楼 的 Ｗater pump{}", number % 7, if number % 50 == 0 { "坏了" } else { "" });
    for number in 0..300 {
        publish_texts(&mut world, host, feeds[number % 3 / 2], [format_text(number)]);
        world.network.run_for(Duration::from_millis(200));
    }
    world.network.run_for(INDEXING_TIME);
    let node = world.get_node(host);
    let indexed_count = node.count_indexed_entries(&feeds[0]);
    assert!(indexed_count > 200, "{indexed_count}");
    let disk = world.devices[&host].1.clone();
    world.network.stop_node(host, tangle_virtual::Stop::Kill);
    assert!(disk.get_length(FileName::Unsynced).unwrap() < 40_000);
    world.start_device(host, true);
    assert_eq!(world.get_node(host).count_indexed_entries(&feeds[0]), indexed_count);
    assert_eq!(world.get_node(other_host).count_indexed_entries(&feeds[0]), 0);
    for (query, divisor) in [("3号楼的WATER", 0), ("坏", 50), ("PUMP坏了 楼", 50), ("p", 1), ("号楼 坏的", 301)]
    {
        let numbers = (0..300)
            .rev()
            .filter(|number| if divisor == 0 { number % 7 == 3 } else { divisor < 301 && number % divisor == 0 });
        let expected = (Vec::from_iter(numbers.map(format_text)), 0);
        for searcher in [host, other_host] {
            assert_eq!(search_texts(&mut world, searcher, &feeds, query), expected, "{query}");
        }
    }
}

#[test]
fn a_change_erases_the_key_of_its_segment_at_once() {
    let mut world = World::start();
    let (author, reader) = (world.add_person(), world.add_person());
    let feed = world.create_feed(author);
    world.add_member(author, feed, reader, Role::Reader);
    let ids = publish_texts(&mut world, author, feed, (0..40).map(|number| format!("电话 <{number}>")));
    start_indexing(&mut world, reader);
    let read_key = |world: &mut World| {
        let catalog =
            world.get_node(reader).get_store().get_unsynced_value(&[&b"search/2/"[..], &feed.0].concat()).unwrap();
        // The only segment's key precedes a one-byte count and an optional ID.
        catalog[catalog.len() - 66..][..32].to_vec()
    };
    let disk = world.devices[&reader].1.clone();
    let is_on_disk = |key: &[u8]| {
        let mut bytes = vec![0; disk.get_length(FileName::Unsynced).unwrap() as usize];
        disk.read_at(FileName::Unsynced, 0, &mut bytes).unwrap();
        bytes.windows(key.len()).any(|window| window == key)
    };
    let changes = [
        (PostChange::Delete, None),
        (PostChange::Restore, Some("电话 <7>")),
        (PostChange::Edit { text: "新的 <7>".into() }, Some("新的 <7>")),
        (PostChange::SetHidden { is_hidden: true }, None),
    ];
    for (change, expected) in changes {
        let key = read_key(&mut world);
        assert!(is_on_disk(&key));
        world.call(author, |node, _| node.prepare_change(feed, ids[7], &change, None)).unwrap();
        world.network.run_for(Duration::from_secs(1));
        world.call(author, |node, now| node.change_post(now, feed, ids[7], change, None)).unwrap();
        world.network.run_for(Duration::from_secs(1));
        assert!(!is_on_disk(&key));
        for _ in 0..2 {
            assert_eq!(search_texts(&mut world, reader, &[feed], "<7>").0, Vec::from_iter(expected));
            world.network.run_for(INDEXING_TIME);
        }
        assert!(world.get_node(reader).count_indexed_entries(&feed) > 40);
    }

    // The unfollow evicts the texts, and a search says so until they are back.
    let key = read_key(&mut world);
    world.call(reader, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.network.run_for(INDEXING_TIME);
    assert!(!is_on_disk(&key));
    world.set_online(reader, false);
    world.call(reader, |node, now| node.follow_feed(now, feed)).unwrap();
    world.network.run_for(INDEXING_TIME);
    assert_eq!(search_texts(&mut world, reader, &[feed], "<8>"), (Vec::new(), 39));
    world.set_online(reader, true);
    world.network.run_for(INDEXING_TIME);
    assert_eq!(search_texts(&mut world, reader, &[feed], "<8>"), (vec!["电话 <8>".to_owned()], 0));
}

#[test]
fn the_index_of_an_earlier_folding_is_erased_and_built_again() {
    let mut world = World::start();
    let device = world.add_person();
    let feed = world.create_feed(device);
    publish_texts(&mut world, device, feed, (0..40).map(|number| format!("Straße <{number}>")));
    start_indexing(&mut world, device);
    let [old_name, name] = [b"search/1/", b"search/2/"].map(|prefix| [&prefix[..], &feed.0].concat());
    let catalog = world.get_node(device).get_store().get_unsynced_value(&name).unwrap().to_vec();
    let key = &catalog[catalog.len() - 66..][..32];
    world.call(device, |node, _| {
        node.get_store_mut().overwrite_unsynced_value(&old_name, catalog.clone());
        node.get_store_mut().overwrite_unsynced_value(&name, vec![0; 3]);
    });
    world.network.run_for(crate::support::TIMEOUT);
    world.network.stop_node(device, tangle_virtual::Stop::Kill);
    let disk = world.devices[&device].1.clone();
    let has_key_on_disk = || {
        let mut bytes = vec![0; disk.get_length(FileName::Unsynced).unwrap() as usize];
        disk.read_at(FileName::Unsynced, 0, &mut bytes).unwrap();
        bytes.windows(key.len()).any(|window| window == key)
    };
    assert!(has_key_on_disk());
    world.start_device(device, true);
    world.network.run_for(crate::support::TIMEOUT);
    assert!(!has_key_on_disk());
    start_indexing(&mut world, device);
    assert!(world.get_node(device).count_indexed_entries(&feed) >= 40);
}
