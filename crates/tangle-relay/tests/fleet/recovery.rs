//! A recovery of the fleet log from a view that is not its last.

use crate::fleet::{Fleet, create_posts, get_tangle};

/// Two homes fail in turn, and the third saves a post with a substitute. The third then fails too, the substitute loses
/// its disk, and the operator recovers the log from the view of the second home. Returns the ranks of the relays.
fn recover_without_last_views() -> (Fleet, Vec<usize>) {
    let (mut fleet, tangle) = (Fleet::start_with_run_files(4), get_tangle(0));
    let ranks = fleet.rank_relays(&tangle);
    fleet.save_posts(&ranks[..3], create_posts(0, &[1]));
    ranks[..2].iter().for_each(|&home| fleet.kill_and_exclude_relay(home));
    fleet.wait_until(|fleet| fleet.is_save_counted(&ranks[2..], &tangle));
    fleet.save_posts(&ranks[2..], create_posts(0, &[1, 2]));
    fleet.kill_relay(ranks[2]);
    fleet.wipe_relay(ranks[3]);
    let running = [ranks[0], ranks[1], ranks[3]];
    running.iter().for_each(|&index| fleet.start_relay(index));
    let get_view = |fleet: &mut Fleet, index| fleet.get_status(index).fleet.unwrap().view;
    fleet.wait_until(|fleet| get_view(fleet, ranks[0]) == get_view(fleet, ranks[1]));
    fleet.assert_never_current(&running, &tangle);
    fleet.recover_log();
    fleet.wait_until(|fleet| fleet.get_status(ranks[0]).fleet.unwrap().leader.is_some());
    fleet.assert_never_current(&running, &tangle);
    (fleet, ranks)
}

#[test]
fn a_recovered_log_waits_for_the_store_that_may_have_acted_in_lost_views() {
    let (mut fleet, ranks) = recover_without_last_views();
    fleet.start_relay(ranks[2]);
    fleet.wait_until_current(ranks[0], &get_tangle(0), 3);
    fleet.wait_until(|fleet| (0..4).all(|index| fleet.get_status(index).fleet.unwrap().gap_count == 0));
}

#[test]
fn the_removal_of_that_store_ends_the_wait() {
    let (mut fleet, ranks) = recover_without_last_views();
    fleet.remove_relay(ranks[2]);
    fleet.wait_until_current(ranks[0], &get_tangle(0), 2);
}
