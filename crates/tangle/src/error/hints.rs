//! The command line's next step for each error of the library.

use std::io;

const NEW_DEVICE_HINT: &str = "run `tangle init --link TICKET` or `tangle init --recover` with another --data-dir";

/// By `tangle_device::Error::get_cause`.
const HINTS: &[(&str, &str)] = &[
    // The data directory
    ("not_initialized", "create one with `tangle init --name NAME`"),
    ("identity_lost", NEW_DEVICE_HINT),
    ("missing_key_file", NEW_DEVICE_HINT),
    ("store_failed", "if the disk has an unreadable sector, stop the daemon and run `tangle doctor --repair`"),
    // Feeds
    ("feed_not_followed", "`tangle feed list` shows the followed feeds, and `tangle feed follow ID` adds one"),
    ("not_a_feed", "`tangle feed show FEED` on a member's device prints a feed's ID"),
    ("key_revoked", NEW_DEVICE_HINT),
    // Roles and keys
    ("unknown_identity", "the person gets that ticket from `tangle contact`"),
    ("not_lapsed", "`tangle feed restore FEED --list` shows who can be restored"),
    ("unconfirmed_admin_role", "check who granted it with --list, then pass `--role admin` or `--role writer`"),
    ("owner_cannot_leave", "run `tangle feed unfollow FEED`"),
    ("kept_app_without_device", "pass --keep for that device too, or add the app again after the recovery"),
    ("recovery_not_repeated", "stop the daemon, and run `tangle init --recover --network TICKET`"),
    ("recovery_phrase_required", "run `tangle sync PEER_TICKET` again, and give it the 24 words on stdin"),
    // Applications
    ("unknown_app_key", "`tangle app list` shows the applications of this device"),
    // Invites
    ("unreachable_inviter", "start `tangle daemon` first, or join a network with `tangle connect TICKET`"),
    ("unknown_invite", "`tangle feed invites FEED` shows the IDs"),
    ("too_many_invites", "`tangle feed withdraw FEED ID` withdraws one, and `--uses` admits several people"),
];

/// Tells whether `detail` names the OS error of a full disk or quota. The API carries that code only in the text.
fn is_disk_full(detail: &str) -> bool {
    let code = detail.rsplit_once("(os error ").and_then(|(_, suffix)| suffix.split_once(')')?.0.parse().ok());
    matches!(
        code.map(|code| io::Error::from_raw_os_error(code).kind()),
        Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
    )
}

pub fn find_hint(cause: &str, detail: &str) -> Option<&'static str> {
    if cause == "store_failed" && is_disk_full(detail) {
        return Some("free some disk space, and repeat the command");
    }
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
