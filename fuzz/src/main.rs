//! Runs the target of `tangle-fuzz` that the environment variable `TANGLE_FUZZ_TARGET` names.

#![no_main]

use std::sync::LazyLock;

use tangle_fuzz::{Target, find_target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var("TANGLE_FUZZ_TARGET").unwrap_or_default();
    find_target(&name).unwrap_or_else(|| panic!("TANGLE_FUZZ_TARGET is {name:?}, which names no target"))
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    (TARGET.run)(input);
});
