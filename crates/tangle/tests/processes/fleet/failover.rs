//! Relays that die, freeze or are cut off, and partitions.

use tangle_harness::{Fleet, Result};

use super::{REPAIR_TIMEOUT, Scenario};

fn kill_relay(fleet: &mut Fleet, index: usize) -> Result<()> {
    fleet.network.relays[index].process.kill();
    Ok(())
}

fn freeze_relay(fleet: &mut Fleet, index: usize) -> Result<()> {
    fleet.network.relays[index].process.pause()
}

fn isolate_relay(fleet: &mut Fleet, index: usize) -> Result<()> {
    fleet.isolate_relay(index);
    Ok(())
}

/// Fails the feed's first home, which serves both gateways, and then the owner's gateway.
fn fail_home_and_gateway(inject_fault: fn(&mut Fleet, usize) -> Result<()>) -> Result<()> {
    let mut scenario = Scenario::start_proxied(6)?;
    let (homes, others) =
        (scenario.fleet.list_homes(&scenario.feed)?, scenario.fleet.list_other_relays(&scenario.feed)?);
    scenario.fleet.assign_gateways(&[(&scenario.owner, &others), (&scenario.member, &others)])?;
    inject_fault(&mut scenario.fleet, homes[0])?;
    scenario.exchange_posts()?;
    let gateway = scenario.fleet.find_gateway(&scenario.owner)?;
    inject_fault(&mut scenario.fleet, gateway)?;
    scenario.exchange_posts()?;
    assert_ne!(scenario.fleet.find_gateway(&scenario.owner)?, gateway);
    scenario.wait_until("the feed is current", || Ok(scenario.owner.api.get_feed(&scenario.feed)?.is_current))
}

#[test]
fn posts_flow_after_a_home_and_a_gateway_are_killed() -> Result<()> {
    fail_home_and_gateway(kill_relay)
}

#[test]
fn posts_flow_after_a_home_and_a_gateway_freeze() -> Result<()> {
    fail_home_and_gateway(freeze_relay)
}

#[test]
fn posts_flow_after_a_home_and_a_gateway_are_cut_off() -> Result<()> {
    fail_home_and_gateway(isolate_relay)
}

#[test]
fn substitutes_take_over_from_two_homes_and_then_from_the_third() -> Result<()> {
    let mut scenario = Scenario::start(6)?;
    let mut feeds = scenario.create_public_feeds(1, 500)?;
    let (feed, ids) = &mut feeds[0];
    let homes = scenario.fleet.list_homes(feed)?;
    scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
    homes[..2].iter().try_for_each(|&home| kill_relay(&mut scenario.fleet, home))?;
    ids.insert(scenario.owner.api.publish_saved(feed, "with two homes down")?.id);
    scenario.stop_devices();
    scenario.fleet.wait_until_replicated(REPAIR_TIMEOUT)?;
    kill_relay(&mut scenario.fleet, homes[2])?;
    let follower = scenario.assert_readable(&feeds)?;
    assert!(!follower.api.get_feed(&feeds[0].0)?.is_current, "the homes may be saving posts behind a partition");
    homes[..2].iter().try_for_each(|&home| scenario.fleet.network.relays[home].start().map(drop))?;
    scenario.wait_until("two homes make the feed current", || Ok(follower.api.get_feed(&feeds[0].0)?.is_current))
}

#[test]
fn both_sides_of_a_partition_save_posts_and_substitutes_hand_them_to_the_homes() -> Result<()> {
    let mut scenario = Scenario::start_proxied(6)?;
    let (homes, others) =
        (scenario.fleet.list_homes(&scenario.feed)?, scenario.fleet.list_other_relays(&scenario.feed)?);
    scenario.fleet.assign_gateways(&[(&scenario.owner, &homes), (&scenario.member, &others)])?;
    scenario.fleet.partition_relays(&homes);
    let feed = scenario.feed.clone();
    let owner_post = scenario.owner.api.publish_saved(&feed, "on the homes")?.id;
    let member_post = scenario.member.api.publish_saved(&feed, "on the substitutes")?.id;
    assert!(scenario.owner.api.get_post(&member_post).is_err(), "the partition must separate the devices");
    assert!(!scenario.member.api.get_feed(&feed)?.is_current, "no substitute has reconciled with a home");

    // The member's post must reach the homes without the member.
    scenario.member.process.kill();
    scenario.fleet.heal_links();
    scenario.fleet.harness.wait_until(
        "the owner has the member's post",
        crate::support::CONVERGENCE_TIMEOUT,
        || Ok(scenario.owner.api.get_post(&member_post).is_ok()),
    )?;
    scenario.member.start()?;
    assert_eq!(scenario.wait_until_converged()?, [owner_post, member_post].into());
    scenario.wait_until("every substitute has dropped its copies", || {
        Ok(scenario.sum_metric("substitute_tangles")? == 0)
    })?;
    assert!(scenario.sum_metric("handoffs_total")? >= 3);
    Ok(())
}

#[test]
fn peers_converge_after_a_one_way_cut() -> Result<()> {
    let mut scenario = Scenario::start_proxied(4)?;
    scenario.fleet.assign_gateways(&[(&scenario.owner, &[0, 1]), (&scenario.member, &[2, 3])])?;
    for (source, target) in [(0, 2), (0, 3), (1, 2), (1, 3)] {
        scenario.fleet.cut_direction(source, target);
    }
    let owner_post = scenario.owner.api.publish_saved(&scenario.feed, "unheard")?.id;
    let member_post = scenario.member.api.publish_saved(&scenario.feed, "heard")?.id;
    assert!(scenario.member.api.get_post(&owner_post).is_err(), "the cut must stop the owner's post");
    scenario.fleet.heal_links();
    assert_eq!(scenario.wait_until_converged()?, [owner_post, member_post].into());
    Ok(())
}

#[test]
fn posts_flow_while_two_homes_cannot_reach_each_other() -> Result<()> {
    let mut scenario = Scenario::start_proxied(5)?;
    let homes = scenario.fleet.list_homes(&scenario.feed)?;
    scenario.fleet.assign_gateways(&[(&scenario.owner, &homes[..1]), (&scenario.member, &homes[1..2])])?;
    scenario.fleet.cut_direction(homes[0], homes[1]);
    scenario.fleet.cut_direction(homes[1], homes[0]);
    scenario.wait_until("the peer connection is lost", || Ok(scenario.sum_metric("linked_relays")? == 5 * 5 - 2))?;
    (0..3).try_for_each(|_| scenario.exchange_posts())
}
