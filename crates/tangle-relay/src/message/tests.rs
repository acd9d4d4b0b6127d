//! Pins the bytes of the messages that a relay exchanges with relays and devices. A peer closes a connection at a message
//! that it cannot decode, so a changed layout partitions a network during its upgrade.

use std::collections::BTreeSet;

use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use tangle_sync::{ChannelMessage, ControlMessage};

use super::RelayMessage;
use super::samples::generate_samples;

/// A file name and its content. Each line has the name of a variant, and a message with that variant in hexadecimal.
type Fixture = (&'static str, &'static str);

const RELAY_MESSAGES: Fixture = ("relay-messages.txt", include_str!("../../tests/fixtures/relay-messages.txt"));
const CONTROL_MESSAGES: Fixture = ("control-messages.txt", include_str!("../../tests/fixtures/control-messages.txt"));
const CHANNEL_MESSAGES: Fixture = ("channel-messages.txt", include_str!("../../tests/fixtures/channel-messages.txt"));

fn iterate_pinned_messages((_, content): Fixture) -> impl Iterator<Item = (&'static str, &'static str)> {
    content.lines().map(|line| line.split_once(' ').expect("a line has a name and a message"))
}

fn encode_hexadecimal(message: &impl Serialize) -> String {
    HEXLOWER.encode(&postcard::to_stdvec(message).unwrap())
}

fn check_layouts<T: Serialize + Deserialize<'static>>(fixture: Fixture) {
    for (name, text) in iterate_pinned_messages(fixture) {
        let message = postcard::from_bytes::<T>(HEXLOWER.decode(text.as_bytes()).unwrap().leak());
        let variant = name.split_once("::").unwrap().1;
        assert!(
            message.is_ok_and(|message| encode_hexadecimal(&message) == text),
            "the layout of {name} has changed; keep {variant} as it was, and append a variant with a feature bit"
        );
    }
}

/// Returns the lines that `fixture` lacks, after its file name.
fn format_missing_lines<T: Serialize + Deserialize<'static>>(fixture: Fixture) -> String {
    let pinned_names = BTreeSet::from_iter(iterate_pinned_messages(fixture).map(|(name, _)| name));
    let pinned_messages = BTreeSet::from_iter(iterate_pinned_messages(fixture));
    let mut new_lines = String::new();
    for (name, message) in generate_samples::<T>() {
        let text = encode_hexadecimal(&message);
        if !pinned_messages.contains(&(&name, &text)) {
            let warning = if pinned_names.contains(&*name) { " (differs from a pinned line)" } else { "" };
            new_lines += &format!("{name} {text}{warning}\n");
        }
    }
    if new_lines.is_empty() { new_lines } else { format!("tests/fixtures/{}:\n{new_lines}", fixture.0) }
}

#[test]
fn pinned_messages_keep_their_layout() {
    check_layouts::<RelayMessage>(RELAY_MESSAGES);
    check_layouts::<ControlMessage>(CONTROL_MESSAGES);
    check_layouts::<ChannelMessage>(CHANNEL_MESSAGES);
}

#[test]
fn every_variant_is_pinned_at_its_index() {
    let new_lines = format_missing_lines::<RelayMessage>(RELAY_MESSAGES)
        + &format_missing_lines::<ControlMessage>(CONTROL_MESSAGES)
        + &format_missing_lines::<ChannelMessage>(CHANNEL_MESSAGES);
    assert!(
        new_lines.is_empty(),
        "append these lines to their files. Unless its enum has `Unknown`, a new variant goes only to peers with a new \
         feature bit.\n{new_lines}"
    );
}
