//! Feed invites through the command line.

use serde_json::Value;
use tangle_harness::Result;

use crate::support::{FeedFixture, assert_contains, create_harness};

#[test]
fn an_admin_without_a_daemon_lists_answers_and_withdraws_another_admins_invite() -> Result<()> {
    let mut fixture = FeedFixture::start(3)?;
    fixture.phone.api.grant_role(&fixture.feed, &[&fixture.member_phone.account.identity], "admin")?;
    fixture.wait_until_converged()?;
    let FeedFixture { harness, phone, laptop, member_phone: admin, .. } = &mut fixture;
    for device in [&mut *phone, laptop, &mut *admin] {
        device.process.terminate()?;
    }
    let invite = phone.run_json(&["feed", "invite", "Garden", "--uses", "5"])?;
    let (id, ticket) = (invite["id"].as_str().unwrap(), invite["ticket"].as_str().unwrap());

    let newcomer = harness.create_device("newcomer");
    let message = format!("Join us with {ticket} before Sunday");
    assert_eq!(newcomer.run_json(&["init", "--name", "Li Na", "--join", &message])?["join"]["state"], "pending");
    admin.run_json(&["sync"])?;
    newcomer.run_json(&["sync"])?;
    newcomer.run_json(&["post", "Garden", "Hello"])?;

    let listed = &admin.run_json(&["feed", "invites", "Garden"])?["invites"][0];
    assert_eq!((&listed["id"], &listed["ticket"]), (&invite["id"], &Value::Null));
    assert_eq!((listed["use_count"].as_u64(), listed["issuer"].as_str()), (Some(1), Some(&*phone.account.identity)));
    admin.run_json(&["feed", "withdraw", "Garden", id])?;
    assert_contains(&phone.run_command(&["feed", "invites", "Garden"])?.into_stdout()?, "withdrawn");
    let latecomer = harness.create_device("latecomer");
    let output = latecomer.run_command(&["init", "--name", "Chen", "--join", ticket])?;
    assert_eq!(output.status.code(), Some(1));
    assert_contains(&output.stderr, "withdrawn");
    Ok(())
}

#[test]
fn an_invite_whose_relays_are_gone_gives_the_cause_and_the_fix() -> Result<()> {
    let harness = create_harness()?;
    let mut network = harness.start_network(1)?;
    let admin = harness.start_person("Wu Lin", Some(&network))?;
    let invite = admin.run_json(&["feed", "invite", &admin.api.create_feed("Garden", false)?])?;
    network.relays[0].process.terminate()?;
    let newcomer = harness.create_device("newcomer");
    let output = newcomer
        .run_command(&["init", "--name", "Li Na", "--join", invite["ticket"].as_str().unwrap()])?
        .into_stdout()?;
    for expected in ["no relay is reachable", "may have been replaced", "tangle connect TICKET"] {
        assert_contains(&output, expected);
    }
    Ok(())
}
