//! What a device tells its user about feeds, imports and the relays.

use tangle_harness::Result;

use crate::support::{CONVERGENCE_TIMEOUT, FeedFixture, assert_contains, create_harness, run_failing_command};

#[test]
fn following_the_id_of_an_identity_fails() -> Result<()> {
    let harness = create_harness()?;
    let network = harness.start_network(3)?;
    let stranger = harness.start_person("Zhao Min", Some(&network))?;
    harness.wait_until_saved(&stranger, CONVERGENCE_TIMEOUT)?;
    let mut phone = harness.create_device("phone");
    phone.init_identity("Wu Lin", Some(&network))?;
    assert_contains(&run_failing_command(&phone, &["feed", "follow", &stranger.account.identity]), "is an identity");
    assert_eq!(phone.run_json(&["status"])?["feed_count"], 1);
    Ok(())
}

#[test]
fn an_import_counts_only_the_posts_that_stay_held() -> Result<()> {
    use tangle_core::{SecretKey, create_identity_root, encode_posts, encode_ticket};
    let harness = create_harness()?;
    let (phone, other) = (harness.start_person("Wu Lin", None)?, harness.start_person("Zhao Min", None)?);
    let feed = phone.api.create_feed("Garden", false)?;
    let create_contact = |number: u32| {
        let key = SecretKey::from_bytes(std::array::from_fn(|index| number.to_le_bytes()[index % 4]));
        encode_ticket("contact", &encode_posts(&[create_identity_root(&key).into_post()]))
    };
    let contacts: Vec<_> = (1..=4000).map(create_contact).collect();
    phone.api.grant_role(&feed, &Vec::from_iter(contacts.iter().map(String::as_str)), "reader")?;
    let path = harness.allocate_path("export");
    phone.run_json(&["export", path.to_str().unwrap()])?;
    assert_eq!(other.run_json(&["import", path.to_str().unwrap()])?["held_count"], 0);
    assert_eq!(other.api.get_feed(&feed)?.digest, phone.api.get_feed(&feed)?.digest);
    Ok(())
}

#[test]
fn a_device_that_a_closed_network_refuses_says_so() -> Result<()> {
    let harness = create_harness()?;
    let mut network = harness.create_network(3)?;
    network.relays.iter().try_for_each(|relay| relay.configure("allowed_identities = []"))?;
    network.start_relays()?;
    let mut phone = harness.create_device("phone");
    phone.init_identity("Wu Lin", Some(&network))?;
    for arguments in [&["status"][..], &["doctor"], &["sync"], &["post", "Wu Lin", "text"]] {
        let output = phone.run_command(arguments)?;
        let text = output.stdout + &output.stderr;
        assert_contains(&text, "the network is closed");
        assert!(!text.contains("reachable"), "{text}");
    }
    Ok(())
}

#[test]
fn a_removed_member_is_told_so_and_one_who_left_is_not() -> Result<()> {
    let FeedFixture { harness, network: _network, phone, member_phone: member, feed, .. } = FeedFixture::start(3)?;
    let is_removed = || member.run_json(&["feed", "show", "Garden"]).map(|feed| feed["is_removed"] == true);
    assert!(!is_removed()?);
    phone.api.revoke_members(&feed, &[&member.account.identity])?;
    harness.wait_until("the member is told", CONVERGENCE_TIMEOUT, is_removed)?;
    assert_contains(&member.run_command(&["log", "Garden"])?.stderr, "You were removed");
    assert_contains(&member.run_command(&["feed", "list"])?.stdout, "removed");

    phone.api.add_member(&feed, &member.api, "writer")?;
    harness.wait_until("the member is back", CONVERGENCE_TIMEOUT, || Ok(!is_removed()?))?;
    member.run_json(&["feed", "leave", "Garden"])?;
    member.api.follow_feed(&feed)?;
    assert!(!is_removed()?);
    Ok(())
}
