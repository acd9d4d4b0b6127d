//! Files on a local network without relays.

use tangle_virtual::{HostId, Stop};

use crate::attachments::{assert_downloads, count_stored_bytes, publish_file};
use crate::lan::Lan;
use crate::support::TIMEOUT;

#[track_caller]
fn assert_timely_download(lan: &mut Lan, host: HostId, id: tangle_device::view::AttachmentId) {
    let start_time = lan.world.network.get_elapsed();
    assert_downloads(&mut lan.world, host, id);
    let elapsed = lan.world.network.get_elapsed() - start_time;
    assert!(elapsed < TIMEOUT, "the download took {elapsed:?}");
}

#[test]
fn a_file_downloads_from_its_author_or_from_any_member_that_has_it() {
    let mut lan = Lan::start(40);
    let hosts = lan.list_hosts_by_key();
    let feed = lan.create_feed(&hosts);
    lan.announce_one_by_one(&hosts);
    let id = publish_file(&mut lan.world, hosts[39], feed);
    lan.assert_convergence(feed, &hosts, 1);
    assert_timely_download(&mut lan, hosts[38], id);
    lan.world.network.stop_node(hosts[39], Stop::PowerLoss);
    lan.world.network.run_for(TIMEOUT);
    assert_timely_download(&mut lan, hosts[37], id);
    assert!(hosts[..37].iter().all(|&host| count_stored_bytes(&mut lan.world, host, feed) < 100_000));
}

#[test]
fn a_requested_file_arrives_when_its_author_returns_also_after_a_restart() {
    let mut lan = Lan::start(20);
    let hosts = lan.list_hosts_by_key();
    let (feed, author, readers) = (lan.create_feed(&hosts), hosts[19], [hosts[17], hosts[18]]);
    lan.announce_one_by_one(&hosts);
    let id = publish_file(&mut lan.world, author, feed);
    lan.assert_convergence(feed, &hosts, 1);
    for (reader, restarts) in readers.into_iter().zip([false, true]) {
        let holders = Vec::from_iter([author].into_iter().chain(restarts.then_some(readers[0])));
        holders.iter().for_each(|&host| drop(lan.world.network.stop_node(host, Stop::Kill)));
        assert_eq!(lan.world.call(reader, |node, now| node.read_attachment(now, id, 0)), Ok(None));
        lan.world.network.run_for(TIMEOUT);
        if restarts {
            lan.world.restart_device(reader, true);
        }
        lan.world.network.run_for(TIMEOUT);
        lan.world.start_device(author, true);
        lan.world.network.run_for(TIMEOUT);
        assert!(count_stored_bytes(&mut lan.world, reader, feed) > crate::attachments::FILE_BYTES);
    }
}

#[test]
fn a_file_crosses_a_chain_of_devices_that_each_reach_two_others() {
    let mut lan = Lan::start(6);
    let hosts = lan.hosts.clone();
    let feed = lan.create_feed(&hosts);
    lan.set_reachability(&Vec::from_iter(hosts.windows(2)));
    lan.announce_one_by_one(&hosts);
    let id = publish_file(&mut lan.world, hosts[1], feed);
    lan.assert_convergence(feed, &hosts, 1);
    assert_timely_download(&mut lan, hosts[4], id);
    assert!([hosts[0], hosts[5]].iter().all(|&host| count_stored_bytes(&mut lan.world, host, feed) < 100_000));
}
