//! The fuzz targets and their seed inputs. libFuzzer runs them from `fuzz/`, and `tests/` runs seeded mutations.
//!
//! A target panics if its input makes the product panic or break a property. Every seed input comes from one recorded
//! session of real nodes, so seeds follow format changes.

mod engine;
mod export;
mod keys;
mod nodes;
mod parts;
mod replay;
mod session;
mod store;
mod text;
mod values;

/// Separates the parts of an input. Unlike a length prefix, it survives insertions and deletions.
const DELIMITER: &[u8] = b"\xf5CUT";

pub struct Target {
    pub name: &'static str,
    /// Returns whether the product accepted `input` completely, as it does every seed input.
    pub run: fn(input: &[u8]) -> bool,
    pub list_seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: [Target; 12] = [
    Target { name: "posts", run: values::check_posts, list_seeds: values::list_post_seeds },
    Target { name: "frames", run: values::check_frames, list_seeds: values::list_frame_seeds },
    Target { name: "rosters", run: values::check_roster, list_seeds: values::list_roster_seeds },
    Target { name: "bodies", run: values::check_body, list_seeds: values::list_body_seeds },
    Target { name: "parts", run: parts::check_slices, list_seeds: parts::list_seeds },
    Target { name: "keys", run: keys::check_key_material, list_seeds: keys::list_seeds },
    Target { name: "tickets", run: text::check_text, list_seeds: text::list_seeds },
    Target { name: "export", run: export::check_export, list_seeds: export::list_seeds },
    Target { name: "store", run: store::check_files, list_seeds: store::list_seeds },
    Target { name: "engine", run: engine::check_engine, list_seeds: engine::list_seeds },
    Target { name: "relay", run: nodes::check_relay, list_seeds: nodes::list_relay_seeds },
    Target { name: "device", run: nodes::check_device, list_seeds: nodes::list_device_seeds },
];

pub fn find_target(name: &str) -> Option<&'static Target> {
    TARGETS.iter().find(|target| target.name == name)
}

fn split_parts(input: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut remainder = Some(input);
    std::iter::from_fn(move || {
        let bytes = remainder?;
        let end = bytes.windows(DELIMITER.len()).position(|window| window == DELIMITER);
        remainder = end.map(|end| &bytes[end + DELIMITER.len()..]);
        Some(&bytes[..end.unwrap_or(bytes.len())])
    })
}

fn join_parts(parts: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    parts.into_iter().collect::<Vec<_>>().join(DELIMITER)
}
