//! Reads after a partition in which posts were saved that do not count.

use std::time::Duration;

use tangle_virtual::WorkCost;

use crate::fleet::{CONVERGENCE_TIMEOUT, Fleet};

const SATURATED: WorkCost =
    WorkCost { frame_time: Duration::from_micros(10), byte_time: Duration::from_nanos(200), is_saturated: true };
const RELAY_COUNT: usize = 7;
const POST_COUNT: u64 = 512;

/// Two substitutes save 4 MiB behind a partition. Once the homes have their offers, a follower reconnects every 250 ms.
#[test]
fn no_read_is_current_while_its_home_fetches_an_inventory() {
    let mut fleet = Fleet::start(RELAY_COUNT);
    let (author, feeds) = fleet.start_author(1);
    let (feed, ranks) = (feeds[0], fleet.rank_relays(&feeds[0]));
    let follower = fleet.start_follower(&feeds);
    fleet.wait_until_device_is_current(follower);
    fleet.set_online(follower, false);
    let substitutes = [fleet.hosts[ranks[3]], fleet.hosts[ranks[4]]];
    fleet.network.partition_hosts(&[author, substitutes[0], substitutes[1]]);
    fleet.network.run_for(CONVERGENCE_TIMEOUT);
    (0..POST_COUNT).for_each(|_| _ = fleet.publish_post(author, feed, 8 << 10));
    fleet.wait_until_saved(author);
    fleet.set_online(author, false);

    fleet.hosts.clone().into_iter().for_each(|host| fleet.network.set_work_cost(host, Some(SATURATED)));
    fleet.network.heal_links();
    fleet.network.cut_links(substitutes.map(|substitute| (follower, substitute)));
    ranks[..3].iter().for_each(|&home| fleet.wait_until(|fleet| fleet.get_status(home).pending_repair_count > 0));
    let start = fleet.network.get_elapsed();
    while fleet.network.get_elapsed() < start + CONVERGENCE_TIMEOUT {
        fleet.set_online(follower, true);
        fleet.network.run_for(Duration::from_millis(250));
        let (status, duration) =
            (fleet.get_device(follower).get_feed(feed).unwrap(), fleet.network.get_elapsed() - start);
        if status.is_current {
            assert_eq!(status.post_count, POST_COUNT, "the feed is current after {duration:?}");
            return;
        }
        fleet.set_online(follower, false);
    }
    panic!("the feed is not current");
}
