//! The everyday commands that the tutorial does not reach.

use serde_json::Value;
use tangle_harness::{ApiClient, Device, Invocation, Result};

use crate::support::{CONVERGENCE_TIMEOUT, FeedFixture, assert_contains, create_harness, run_failing_command};

fn run_text(device: &Device, arguments: &[&str]) -> Result<String> {
    device.run_command(arguments)?.into_stdout()
}

fn get_text<'a>(value: &'a Value, field: &str) -> &'a str {
    value[field].as_str().unwrap_or_else(|| panic!("no {field} in {value}"))
}

#[test]
fn every_command_has_examples_documentation_and_completions() -> Result<()> {
    let harness = create_harness()?;
    let run = |arguments: &[&str]| harness.run_command(Invocation::new(arguments))?.into_stdout();
    let (help, script) = (run(&["--help"])?, run(&["completions", "bash"])?);
    let lines = help.lines().skip_while(|line| *line != "Commands:").skip(1).take_while(|line| !line.is_empty());
    let commands: Vec<_> =
        lines.filter_map(|line| line.split_whitespace().next()).filter(|name| *name != "help").collect();
    assert!(commands.len() > 20, "{commands:?}");
    for command in commands {
        assert_contains(&run(&[command, "--help"])?, "Examples:");
        assert_contains(include_str!("../../../../docs/guide/cli.md"), &format!("`{command}"));
        assert_contains(&script, &format!("tangle,{command})"));
    }
    Ok(())
}

#[test]
fn edits_deletions_and_hiding_reach_other_people() -> Result<()> {
    let fixture = FeedFixture::start(3)?;
    let FeedFixture { phone, laptop, member_phone, feed, .. } = &fixture;
    let ids = member_phone.api.publish_batch(feed, &["first draft", "regrettable", "advertisement"])?;
    fixture.wait_until_converged()?;
    run_text(member_phone, &["edit", &ids[0][..8], "final text"])?;
    run_text(member_phone, &["delete", &ids[1][..8]])?;
    run_failing_command(phone, &["edit", &ids[0], "not hers"]);
    run_text(phone, &["hide", &ids[2][..8]])?;
    fixture.wait_until_converged()?;
    let log = run_text(laptop, &["log", "Garden"])?;
    let bodies: Vec<_> = log.lines().filter_map(|line| line.strip_prefix("    ")).collect();
    assert_eq!(bodies, ["final text", "(deleted by its author)", "(hidden by an admin)"]);
    assert_contains(&log, "Zhao Min  [edited]");
    assert_eq!(phone.run_json(&["hide", &ids[2], "--undo"])?["text"], "advertisement");
    Ok(())
}

/// The hints of `feed join` and `init --recover` name `tangle status` as the source of the network ticket.
#[test]
fn status_prints_the_network_ticket() -> Result<()> {
    let harness = create_harness()?;
    let network = harness.start_network(1)?;
    let device = harness.start_person("Wu Lin", Some(&network))?;
    assert_contains(&run_text(&device, &["status"])?, &format!("\nNetwork   {}\n", network.ticket));
    Ok(())
}

#[test]
fn members_are_managed_by_name() -> Result<()> {
    let fixture = FeedFixture::start(3)?;
    let FeedFixture { phone, member_phone, feed, .. } = &fixture;
    run_text(phone, &["feed", "grant", "Garden", "Zhao Min", "--role", "Admin"])?;
    fixture.wait_until_converged()?;
    assert_contains(&run_text(member_phone, &["feed", "members", "Garden"])?, "admin  Zhao Min");
    assert_contains(&run_text(member_phone, &["feed", "show", &feed[..6]])?, feed);

    run_text(member_phone, &["feed", "create", "花园 / A&B?"])?;
    run_text(member_phone, &["post", "花园 / A&B?", "any name works in a path"])?;

    run_text(member_phone, &["name", "赵敏"])?;
    fixture.wait_until_converged()?;
    run_text(phone, &["feed", "revoke", feed, "赵敏"])?;
    assert_eq!(phone.api.list_members(feed)?.len(), 1);
    fixture.harness.wait_until("the removed member is told", CONVERGENCE_TIMEOUT, || {
        Ok(member_phone.run_command(&["log", "Garden"])?.stderr.contains("You were removed"))
    })?;

    let contact = run_text(member_phone, &["contact"])?;
    run_text(phone, &["feed", "grant", feed, &contact[..70], &contact[70..140], &contact[140..]])?;
    fixture.wait_until_converged()?;
    run_text(member_phone, &["feed", "leave", feed])?;
    assert!(!run_text(member_phone, &["feed", "list"])?.contains("Garden"));
    fixture
        .harness
        .wait_until("the member has left", CONVERGENCE_TIMEOUT, || Ok(phone.api.list_members(feed)?.len() == 1))
}

#[test]
fn used_and_withdrawn_invites_say_so() -> Result<()> {
    let harness = create_harness()?;
    let network = harness.start_network(3)?;
    let admin = harness.start_person("Wu Lin", Some(&network))?;
    admin.api.create_feed("Garden", false)?;
    let (first, second) = (harness.start_person("Zhao Min", None)?, harness.start_person("Li Na", None)?);
    let ticket = run_text(&admin, &["feed", "invite", "Garden", "--role", "reader", "--expires", "1h"])?;
    assert_eq!(first.run_json(&["feed", "join", &ticket])?["state"], "joined");
    assert_eq!(first.run_json(&["feed", "show", "Garden"])?["role"], "reader");
    assert_contains(&run_failing_command(&second, &["feed", "join", &ticket]), "used");

    let invite = admin.run_json(&["feed", "invite", "Garden"])?;
    run_text(&admin, &["feed", "withdraw", "Garden", get_text(&invite, "id")])?;
    assert_contains(&run_text(&admin, &["feed", "invites", "Garden"])?, "withdrawn");
    assert_contains(&run_failing_command(&second, &["feed", "join", get_text(&invite, "ticket")]), "withdrawn");
    Ok(())
}

/// ```text
/// root ── revoke_key(laptop), key_notice      on the phone
///    └─── grant(Li Na)                        on the laptop, offline: it lapses
/// ```
#[test]
fn lapsed_members_are_restored_with_one_command() -> Result<()> {
    let fixture = FeedFixture::start(3)?;
    let FeedFixture { harness, network, phone, laptop, member_phone, feed } = &fixture;
    let newcomer = harness.start_person("Li Na", Some(network))?;
    laptop.api.set_online(false)?;
    laptop.api.add_member(feed, &newcomer.api, "writer")?;
    member_phone.api.set_online(false)?;
    member_phone.api.sync_with(&laptop.api)?;
    run_text(phone, &["device", "revoke", &laptop.account.key[..8]])?;
    member_phone.api.set_online(true)?;
    harness.wait_until_converged(feed, &[phone, member_phone], CONVERGENCE_TIMEOUT)?;

    assert_eq!(phone.api.list_members(feed)?.len(), 2);
    assert_contains(&run_text(phone, &["feed", "restore", "Garden", "--list"])?, "writer  Li Na");
    assert_contains(&run_failing_command(phone, &["feed", "restore", "Garden"]), "writer  Li Na");
    assert_eq!(phone.api.list_members(feed)?.len(), 2);
    assert_contains(&run_text(phone, &["feed", "restore", "Garden", "--all"])?, "Nobody was restored");
    assert_eq!(phone.api.list_members(feed)?.len(), 2);
    assert_contains(&run_text(phone, &["feed", "restore", "Garden", "Li Na"])?, "writer  Li Na");
    harness.wait_until("Li Na can post", CONVERGENCE_TIMEOUT, || newcomer.api.publish(feed, "Hello").map(|_| true))
}

#[test]
fn recovery_restores_the_feeds_and_revokes_all_but_the_kept_key() -> Result<()> {
    let FeedFixture { harness, network, mut phone, laptop, feed, .. } = FeedFixture::start(3)?;
    phone.api.publish_saved(&feed, "before the loss")?;
    harness.wait_until_saved(&phone, CONVERGENCE_TIMEOUT)?;
    phone.wipe()?;
    let words = phone.account.recovery_phrase.as_deref().unwrap().split(' ');
    let pasted_phrase: String =
        words.zip(1..).map(|(word, number)| format!("{number}. {}\r\n", word.to_uppercase())).collect();

    let mut recovered = harness.create_device("recovered");
    let mistyped = recovered.init(&["--recover", "--network", &network.ticket, "--keep", "latpop"], &pasted_phrase);
    assert_contains(&mistyped.unwrap_err().to_string(), "latpop");
    assert!(!laptop.api.get_status()?.is_revoked);
    recovered
        .init(&["--recover", "--network", &network.ticket, "--keep", &laptop.account.key[..10]], &pasted_phrase)?;
    assert_eq!(recovered.account.identity, phone.account.identity);
    assert_contains(&run_text(&recovered, &["log", "Garden"])?, "before the loss");
    let list = recovered.run_json(&["device", "list"])?;
    let revoked_keys = list["devices"].as_array().unwrap().iter().filter(|device| device["is_revoked"] == true);
    assert_eq!(revoked_keys.map(|device| get_text(device, "key")).collect::<Vec<_>>(), [&phone.account.key]);
    assert_eq!(recovered.run_json(&["post", "Garden", "back again", "--wait"])?["is_saved"], true);
    Ok(())
}

#[test]
fn app_token_works_in_its_scope_until_revoked() -> Result<()> {
    let harness = create_harness()?;
    let device = harness.start_person("Wu Lin", None)?;
    let feed = device.api.create_feed("Garden", false)?;
    let token = run_text(&device, &["app", "add", "weather", "--feed", "Garden"])?;
    let app = ApiClient::new(&device.api.url, token.trim());
    assert_ne!(app.publish(&feed, "Rain")?.key, device.account.key);
    assert!(app.publish(device.account.personal_feed.as_ref().unwrap(), "Rain").is_err());
    run_text(&device, &["app", "revoke", "weather"])?;
    assert!(matches!(app.publish(&feed, "Sun").unwrap_err().get_status(), Some(401 | 403)));
    assert_contains(&run_text(&device, &["app", "list"])?, "revoked  weather (Garden)");
    Ok(())
}

#[test]
fn feeds_move_by_file_and_by_direct_sync_without_a_network() -> Result<()> {
    let harness = create_harness()?;
    let author = harness.start_person("Wu Lin", None)?;
    let mut reader = harness.create_device("reader");
    reader.init_identity("Zhao Min", None)?;
    run_text(&author, &["feed", "create", "Garden"])?;
    run_text(&author, &["feed", "grant", "Garden", &run_text(&reader, &["contact"])?])?;
    run_text(&author, &["post", "Garden", "by file"])?;
    let (path, truncated_path) = (harness.allocate_path("export"), harness.allocate_path("truncated"));
    run_text(&author, &["export", path.to_str().unwrap(), "--feed", "Garden"])?;
    assert_contains(&run_failing_command(&author, &["export", path.to_str().unwrap()]), "--force");

    let bytes = std::fs::read(&path)?;
    std::fs::write(&truncated_path, &bytes[..bytes.len() - 10])?;
    assert_contains(&run_failing_command(&reader, &["import", truncated_path.to_str().unwrap()]), "truncated");
    harness.run_command(reader.create_invocation(&["import", "-"]).with_stdin(bytes))?.into_stdout()?;
    assert_contains(&run_text(&reader, &["log", "Garden"])?, "by file");

    run_text(&reader, &["post", "Garden", "directly"])?;
    assert_contains(&run_failing_command(&reader, &["sync"]), "no relay network");
    run_text(&reader, &["sync", &author.api.get_status()?.peer_ticket])?;
    assert_contains(&run_text(&author, &["log", "Garden"])?, "directly");
    Ok(())
}

#[test]
fn devices_pair_without_a_daemon_or_a_network() -> Result<()> {
    let harness = create_harness()?;
    let (mut phone, mut laptop) = (harness.create_device("phone"), harness.create_device("laptop"));
    phone.init_identity("Wu Lin", None)?;
    run_text(&phone, &["post", "Wu Lin", "from the phone"])?;
    let mut inviter =
        harness.spawn_process("invite", phone.create_invocation(&["device", "invite", "--json", "--no-discovery"]))?;
    laptop.init(&["--link", get_text(&inviter.wait_until_ready()?, "ticket")], "")?;
    assert_contains(&inviter.wait_for_exit()?.into_stdout()?, &laptop.account.key);
    assert_contains(&run_text(&laptop, &["log", "Wu Lin"])?, "from the phone");
    Ok(())
}

#[test]
fn web_serves_the_page_without_a_daemon() -> Result<()> {
    let harness = create_harness()?;
    let mut device = harness.create_device("phone");
    device.init_identity("Wu Lin", None)?;
    let mut web = harness.spawn_process("web", device.create_invocation(&["web", "--json", "--no-discovery"]))?;
    let (ready, api) = (web.wait_until_ready()?, device.read_api_file()?);
    assert!(get_text(&ready, "url").starts_with(&api.url) && !get_text(&ready, "url").contains(&api.token));
    assert_contains(&ApiClient::new(&api.url, "").send_request("GET", "/", &[], &[])?.body, "<html");
    web.terminate()
}
