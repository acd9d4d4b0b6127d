//! Unauthorized writes and unusual text, through the API and the command line.

use serde_json::Value;
use tangle_harness::Result;

use crate::support::{CONVERGENCE_TIMEOUT, FeedFixture, assert_contains, create_harness, run_failing_command};

const MAX_TEXT_BYTES: usize = 64 * 1024;

#[test]
fn unauthorized_write_names_the_right_and_changes_nothing() -> Result<()> {
    let fixture = FeedFixture::start(3)?;
    let FeedFixture { phone, laptop, member_phone, feed, .. } = &fixture;
    phone.api.grant_role(feed, &[&member_phone.account.identity], "reader")?;
    fixture.wait_until_converged()?;
    let digest = phone.api.get_feed(feed)?.digest;

    assert_eq!(member_phone.api.publish(feed, "text").unwrap_err().get_status(), Some(403));
    assert_eq!(
        member_phone.api.grant_role(feed, &[&member_phone.account.identity], "admin").unwrap_err().get_status(),
        Some(403)
    );
    assert_eq!(laptop.api.revoke_device(&phone.account.key).unwrap_err().get_status(), Some(403));
    assert_contains(&run_failing_command(member_phone, &["post", "Garden", "text"]), "writer");
    assert_contains(&run_failing_command(member_phone, &["feed", "invite", "Garden"]), "admin");
    assert_contains(&run_failing_command(laptop, &["device", "revoke", &phone.account.key]), "manage");

    for device in fixture.list_devices() {
        assert_eq!(device.api.get_feed(feed)?.digest, digest);
        assert!(device.api.list_devices()?.iter().all(|key| !key.is_revoked));
    }
    Ok(())
}

#[test]
fn text_comes_back_byte_for_byte() -> Result<()> {
    let fixture = FeedFixture::start(3)?;
    let FeedFixture { harness, phone, feed, .. } = &fixture;
    let longest_text = "汉".repeat(MAX_TEXT_BYTES / 3) + "!";
    let escaped_text = "\u{1}".repeat(MAX_TEXT_BYTES);
    let texts = [
        "武汉的花园",
        "👩‍👩‍👧‍👦 🇨🇳 ❤\u{fe0f}",
        "e\u{301} is not \u{e9}",
        "\u{feff} one\r\ntwo\r\n\0",
        "same",
        "same",
        &longest_text,
        &escaped_text,
    ];
    for text in texts {
        phone.api.publish(feed, text)?;
        harness.run_command(phone.create_invocation(&["post", "Garden"]).with_stdin(text))?.into_stdout()?;
    }
    let expected: Vec<_> = texts.iter().flat_map(|text| [*text; 2]).collect();
    let timeline = fixture.wait_until_converged()?;
    assert!(timeline.iter().map(|post| post.text.as_deref().unwrap()).eq(expected.iter().copied()));
    let log = fixture.member_phone.run_json(&["log", "Garden"])?;
    assert!(log["posts"].as_array().unwrap().iter().map(|post| post["text"].as_str().unwrap()).eq(expected));
    Ok(())
}

#[test]
fn oversized_or_undecodable_text_is_refused() -> Result<()> {
    let harness = create_harness()?;
    let device = harness.start_person("Wu Lin", None)?;
    let feed = device.api.create_feed("Garden", false)?;
    let oversized_text = "x".repeat(MAX_TEXT_BYTES + 1);
    assert_eq!(device.api.publish(&feed, &oversized_text).unwrap_err().get_status(), Some(413));
    assert_eq!(device.api.publish_batch(&feed, &["fine", &oversized_text]).unwrap_err().get_status(), Some(413));
    let encode_utf16 = |text: &str, to_bytes: fn(u16) -> [u8; 2]| text.encode_utf16().flat_map(to_bytes).collect();
    let mut inputs: Vec<(Vec<u8>, _)> =
        vec![(oversized_text.into(), "65536"), (b"\xce\xe4\xba\xba".into(), "UTF-8"), (Vec::new(), "empty")];
    for text in ["\u{feff}Hello", "Hello\r\n", "Привет", "你好\n", "武汉的花园"] {
        inputs.extend([u16::to_le_bytes, u16::to_be_bytes].map(|to_bytes| (encode_utf16(text, to_bytes), "UTF-16")));
    }
    for (stdin, expected) in inputs {
        let output = harness.run_command(device.create_invocation(&["post", "Garden"]).with_stdin(stdin))?;
        assert_eq!(output.status.code(), Some(1));
        assert_contains(&output.stderr.replace(',', ""), expected);
    }
    assert_eq!(device.api.get_feed(&feed)?.post_count, 0);
    Ok(())
}

#[test]
fn terminal_escapes_are_printed_as_text() -> Result<()> {
    let harness = create_harness()?;
    let mut device = harness.create_device("phone");
    device.init_identity("Wu Lin", None)?;
    let feed = device.run_json(&["feed", "create", "Garden"])?;
    device.run_json(&["post", feed["id"].as_str().unwrap(), "\x1b[2J\u{9b}1m\rone\nforged header"])?;
    let log = device.run_command(&["log", "Garden"])?.into_stdout()?;
    assert_eq!(log.lines().skip(1).collect::<Vec<_>>(), [r"    \u{1b}[2J\u{9b}1m\rone", "    forged header"]);
    assert!(!run_failing_command(&device, &["log", "\x1b[2J"]).contains('\x1b'));
    Ok(())
}

#[test]
fn tickets_work_as_people_paste_them() -> Result<()> {
    let harness = create_harness()?;
    let network = harness.start_network(2)?;
    let (start, end) = network.ticket.split_at(30);
    let mut device = harness.create_device("phone");
    let mistyped = format!("{start}{}{}", if end.starts_with('a') { 'b' } else { 'a' }, &end[1..]);
    assert_contains(&run_failing_command(&device, &["init", "--name", "Wu Lin", "--network", &mistyped]), "mistyped");
    assert_contains(&run_failing_command(&device, &["init", "--link", &network.ticket]), "`network`");
    assert_contains(
        &run_failing_command(&device, &["init", "--name", "Wu Lin", "--join", &network.ticket]),
        "`network`",
    );

    let pasted_start = format!("Please use \u{2066}{}\r\n", start.to_uppercase().replace('-', "\u{2011}"));
    device.init(&["--name", "Wu Lin", "--network", &pasted_start, end, "for", "now"], "")?;
    device.start()?;
    harness.wait_until("the device is current", CONVERGENCE_TIMEOUT, || Ok(device.api.get_status()?.is_current))
}

#[test]
fn errors_are_json_with_the_json_option() -> Result<()> {
    let device = create_harness()?.create_device("phone");
    let error: Value = serde_json::from_str(&run_failing_command(&device, &["status", "--json"])).unwrap();
    assert_contains(error["hint"].as_str().unwrap(), "tangle init");
    let output = device.run_command(&["--json", "post"])?;
    assert_eq!(output.status.code(), Some(2));
    assert_contains(serde_json::from_str::<Value>(&output.stderr).unwrap()["error"].as_str().unwrap(), "<FEED>");
    Ok(())
}
