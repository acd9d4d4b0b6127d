//! Pins the bytes of the relay messages. A relay closes a connection at a message that it cannot decode, so a changed
//! layout partitions a fleet during its upgrade.

use std::collections::BTreeSet;

use super::RelayMessage;
use super::samples::generate_samples;

/// Each line has the name of a variant, and a message with that variant in hexadecimal.
const FIXTURE: &str = include_str!("../../tests/fixtures/relay-messages.txt");

fn iterate_pinned_messages() -> impl Iterator<Item = (&'static str, &'static str)> {
    FIXTURE.lines().map(|line| line.split_once(' ').expect("a line has a name and a message"))
}

fn encode_hexadecimal(message: &RelayMessage) -> String {
    postcard::to_stdvec(message).unwrap().iter().map(|byte| format!("{byte:02x}")).collect()
}

#[test]
fn pinned_messages_keep_their_layout() {
    for (name, text) in iterate_pinned_messages() {
        let parse_byte = |offset| u8::from_str_radix(&text[offset..offset + 2], 16).unwrap();
        let message = postcard::from_bytes(&Vec::from_iter((0..text.len()).step_by(2).map(parse_byte)));
        let variant = name.split_once("::").unwrap().1;
        assert!(
            message.is_ok_and(|message| encode_hexadecimal(&message) == text),
            "the layout of {name} has changed; keep {variant} as it was, and append a variant with a feature bit"
        );
    }
}

#[test]
fn every_variant_is_pinned_at_its_index() {
    let pinned_names = BTreeSet::from_iter(iterate_pinned_messages().map(|(name, _)| name));
    let pinned_messages = BTreeSet::from_iter(iterate_pinned_messages());
    let mut new_lines = String::new();
    for (name, message) in generate_samples::<RelayMessage>() {
        let text = encode_hexadecimal(&message);
        if !pinned_messages.contains(&(&name, &text)) {
            let warning = if pinned_names.contains(&*name) { " (differs from a pinned line)" } else { "" };
            new_lines += &format!("{name} {text}{warning}\n");
        }
    }
    assert!(
        new_lines.is_empty(),
        "append these lines to tests/fixtures/relay-messages.txt. Unless its enum has `Unknown`, a new variant goes only \
         to peers with a new feature bit.\n{new_lines}"
    );
}
