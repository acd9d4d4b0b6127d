//! The command line's next step for each error of the library.

/// By `tangle_device::Error::get_cause`.
const HINTS: &[(&str, &str)] = &[
    // Applications
    ("unknown_app_key", "`tangle app list` shows the applications of this device"),
];

pub fn find_hint(cause: &str) -> Option<&'static str> {
    HINTS.iter().find(|(name, _)| *name == cause).map(|(_, hint)| *hint)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_hint_belongs_to_a_cause() {
        let causes = tangle_device::Error::list_causes();
        for (cause, _) in HINTS {
            assert!(causes.contains(cause), "no error has the cause {cause}");
        }
    }
}
