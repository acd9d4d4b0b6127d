//! The status's access warnings, each with the command that resolves it.

use tangle_api::types::{AccessWarning, AccessWarningCode, RevokedChangeList};

use crate::error::create_error;
use crate::output::escape_line;
use crate::output::format::{format_count, quote_argument, shorten_id};
use crate::session::{Session, encode_component};

/// Says how to decrypt the texts that an incomplete recovery has not opened.
pub async fn print_phrase_note(session: &Session) -> anyhow::Result<()> {
    let warnings = session.get_status().await?.access_warnings;
    if warnings.iter().any(|warning| warning.code == AccessWarningCode::IncompleteRecovery) {
        session.output.print_note(
            "Texts from before your recovery need the recovery phrase. Run `tangle init --recover` on this data \
             directory again; that works without a network.",
        );
    }
    Ok(())
}

/// Prints the warnings to stderr.
pub async fn print_access_warnings(session: &Session) -> anyhow::Result<()> {
    for warning in &session.get_status().await?.access_warnings {
        session.output.print_note(&format_access_warning(warning));
    }
    Ok(())
}

/// Mentions the edits, deletions and hidings that `tangle undo` lists, with the option and value in `filter`.
pub async fn print_revoked_changes(session: &Session, filter: Option<(&str, &str)>) -> anyhow::Result<()> {
    if session.output.is_json {
        return Ok(());
    }
    let (query, arguments) = filter.map_or_else(Default::default, |(option, value)| {
        (format!("?{option}={}", encode_component(value)), format!(" --{option} {}", quote_argument(value)))
    });
    let list: RevokedChangeList = session.client.get(&format!("/v1/revoked-changes{query}")).await?;
    if !list.changes.is_empty() {
        session.output.print_note(&format!(
            "A revocation does not undo edits, deletions and hidings. To review {}: tangle undo{arguments}",
            format_count(list.changes.len() as u64, "recent one"),
        ));
    }
    Ok(())
}

/// Returns a further line of a revocation's summary that names `unreachable_homes`, if there are any.
pub fn format_unreachable_homes(unreachable_homes: &[String]) -> String {
    if unreachable_homes.is_empty() {
        return String::new();
    }
    let addresses = escape_line(&unreachable_homes.join(", "));
    format!("\nThese relays are unreachable, and do not enforce it until they catch up: {addresses}")
}

/// Fails if a cascade has left `remaining_count` of the added members their roles.
pub fn check_cascade(is_cascading: bool, remaining_count: usize) -> anyhow::Result<()> {
    if !is_cascading || remaining_count == 0 {
        return Ok(());
    }
    let members = format_count(remaining_count as u64, "added member");
    Err(create_error(
        format!("the revocation is signed, but --cascade could not remove {members}"),
        "ask the feed's owner to remove them",
    ))
}

pub fn format_access_warning(warning: &AccessWarning) -> String {
    const STAY_ONLINE: &str = "Run `tangle sync` or `tangle daemon` when a relay is reachable.";
    let feed = shorten_id(warning.feed.as_deref().unwrap_or_default());
    let next_step = match warning.code {
        AccessWarningCode::PendingKeyRevocation if warning.pending_notice_count > 0 => {
            format!("{STAY_ONLINE} Without one, run `tangle device notify`, and sync directly with the members.")
        }
        AccessWarningCode::PendingKeyRevocation | AccessWarningCode::PendingRemoval => {
            format!("{STAY_ONLINE} Members who sync directly with this device learn of it too.")
        }
        AccessWarningCode::LapsedMembers => format!("To see and restore them: tangle feed restore {feed} --list"),
        AccessWarningCode::SuspectMembers => {
            let ids: Vec<_> = warning.members.iter().map(|member| shorten_id(&member.identity)).collect();
            let which =
                if ids.len() as u64 == warning.count { "them".to_owned() } else { format!("the first {}", ids.len()) };
            format!(
                "To remove {which}: tangle feed revoke {feed} {}\nIf you know them: tangle feed dismiss {feed}",
                ids.join(" ")
            )
        }
        AccessWarningCode::UnverifiedEpoch => {
            format!("Sync directly with one of them. To write to all known members anyway: tangle feed dismiss {feed}")
        }
        AccessWarningCode::UnconvertedMembers => {
            let ids = Vec::from_iter(warning.members.iter().map(|member| member.identity.as_str())).join(" ");
            format!("Decide with `tangle feed grant {feed}` or `tangle feed revoke {feed}`, for: {ids}")
        }
        AccessWarningCode::IncompleteRecovery => {
            "To complete it, run `tangle init --recover --network TICKET` on this data directory.".to_owned()
        }
    };
    format!("warning: {}\n{next_step}", escape_line(&warning.detail))
}
