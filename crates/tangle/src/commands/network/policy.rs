//! `tangle network vouch`, `unvouch`, `block`, `unblock`, `policy` and `sponsors`.

use std::time::{Duration, SystemTime};

use serde_json::json;
use tangle_relay::operator::NetworkDirectory;
use tangle_relay::{Decision, PolicyList, SponsorReport};

use super::DirectoryArgument;
use crate::context::Context;

#[derive(clap::Subcommand)]
pub(super) enum Command {
    /// Give identities the full storage quota, and with them everyone whom they invite
    Vouch(IdentityArguments),
    /// Withdraw `vouch`
    Unvouch(IdentityArguments),
    /// Make all relays refuse identities or feeds; nothing is deleted
    Block(BlockArguments),
    /// End `block`
    Unblock(BlockArguments),
    /// List the identities that you have vouched for, and the blocked identities and feeds
    Policy(DirectoryArgument),
    /// Show who has vouched for an identity, and how much each of them has stored
    Sponsors {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// The identity's ID, or at least its first 10 characters
        identity: String,
    },
}

#[derive(clap::Args)]
pub struct IdentityArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// The IDs, as `tangle status` prints them on the people's devices
    #[arg(value_name = "IDENTITY", required = true)]
    identities: Vec<String>,
}

#[derive(clap::Args)]
pub struct BlockArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// What the IDs name
    kind: BlockKind,
    /// The IDs, or at least their first 10 characters
    #[arg(value_name = "ID", required = true)]
    ids: Vec<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum BlockKind {
    Identity,
    Feed,
}

pub(super) fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    let is_listed = matches!(command, Command::Vouch(_) | Command::Block(_));
    let (directory, list, ids, verb) = match command {
        Command::Policy(directory) => return show_policy(&open_directory(&directory)?, context),
        Command::Sponsors { directory, identity } => {
            return show_sponsors(&open_directory(&directory)?, &identity, context);
        }
        Command::Vouch(IdentityArguments { directory, identities })
        | Command::Unvouch(IdentityArguments { directory, identities }) => {
            let verb = if is_listed { "Vouched for" } else { "No longer vouching for" };
            (directory, PolicyList::VouchedIdentities, identities, verb)
        }
        Command::Block(BlockArguments { directory, kind, ids })
        | Command::Unblock(BlockArguments { directory, kind, ids }) => {
            let list = match kind {
                BlockKind::Identity => PolicyList::BlockedIdentities,
                BlockKind::Feed => PolicyList::BlockedFeeds,
            };
            (directory, list, ids, if is_listed { "Blocked" } else { "Unblocked" })
        }
    };
    let directory = open_directory(&directory)?;
    let ids = ids.iter().map(|id| directory.resolve_id(id)).collect::<Result<Vec<_>, _>>()?;
    if !is_listed {
        let decisions = directory.list_decisions()?;
        for id in ids.iter().filter(|&&id| !decisions.iter().any(|found| (found.list, found.id) == (list, id))) {
            context.output.print_note(&format!("{id} was no {}; see `tangle network policy`.", describe_list(list)));
        }
    }
    let entries = directory.resolve_entries(list, &ids, is_listed)?;
    let confirmed_count = directory.change_list(list, &entries, is_listed)?;
    for id in &entries[ids.len()..] {
        context.output.print_note(&format!("{verb} {id} too, which is another ID of a converted feed."));
    }
    let relay_count = directory.get_roster().roster.relays.len();
    context.output.print_result(&json!({ "confirmed_count": confirmed_count, "relay_count": relay_count }), || {
        let subject = match (&ids[..], list) {
            ([id], PolicyList::BlockedFeeds) => format!("feed {id}"),
            ([id], _) => format!("identity {id}"),
            (_, PolicyList::BlockedFeeds) => format!("{} feeds", ids.len()),
            _ => format!("{} identities", ids.len()),
        };
        let others =
            if confirmed_count < relay_count { " The others follow once they run and are upgraded." } else { "" };
        format!("{verb} {subject} on {confirmed_count} of {relay_count} relays.{others}")
    })
}

fn open_directory(argument: &DirectoryArgument) -> anyhow::Result<NetworkDirectory> {
    let mut directory = argument.open()?;
    directory.update_outdated_roster()?;
    Ok(directory)
}

fn show_policy(directory: &NetworkDirectory, context: &Context) -> anyhow::Result<()> {
    let decisions = directory.list_decisions()?;
    let list_ids = |list| Vec::from_iter(decisions.iter().filter(|found| found.list == list).map(|found| found.id));
    let result = json!({
        "vouched_identities": list_ids(PolicyList::VouchedIdentities),
        "blocked_identities": list_ids(PolicyList::BlockedIdentities),
        "blocked_feeds": list_ids(PolicyList::BlockedFeeds),
    });
    context.output.print_result(&result, || match decisions.is_empty() {
        true => "You have vouched for nobody, and nothing is blocked.".to_owned(),
        false => Vec::from_iter(decisions.iter().map(describe_decision)).join("\n"),
    })
}

fn describe_list(list: PolicyList) -> &'static str {
    match list {
        PolicyList::BlockedIdentities => "blocked identity",
        PolicyList::BlockedFeeds => "blocked feed",
        PolicyList::VouchedIdentities => "vouched identity",
    }
}

fn describe_decision(decision: &Decision) -> String {
    let state = describe_list(decision.list);
    // The formatter fails past the year 9999.
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs((decision.version / 1000).min(253_402_300_799));
    format!("{state:16}  {}  since {}", decision.id, humantime::format_rfc3339_seconds(time))
}

fn show_sponsors(directory: &NetworkDirectory, identity: &str, context: &Context) -> anyhow::Result<()> {
    let identity = directory.resolve_id(identity)?;
    let chain = directory.list_sponsors(identity)?;
    let convert_report = |report: &SponsorReport| json!({ "identity": report.identity, "state": describe_state(report), "byte_count": report.byte_count });
    let result = json!({
        "is_vouched": chain.first().is_some_and(|report| report.is_vouched),
        "chain": Vec::from_iter(chain.iter().map(convert_report)),
    });
    context.output.print_result(&result, || {
        let width = identity.to_string().len();
        let rows = chain.iter().map(|report| {
            let id = report.identity.map_or("(on no reachable relay)".to_owned(), |id| id.to_string());
            let size = if report.is_vouched_by_operator {
                "-".to_owned()
            } else {
                (report.byte_count / 1_000_000).to_string()
            };
            format!("\n{id:width$}  {size:>8}  {}", describe_state(report))
        });
        format!("{:width$}  {:>8}  STATE{}", "IDENTITY", "MB", String::from_iter(rows))
    })
}

fn describe_state(report: &SponsorReport) -> &'static str {
    match report {
        SponsorReport { is_blocked: true, .. } => "blocked",
        SponsorReport { is_vouched_by_operator: true, .. } => "vouched for by the operator",
        SponsorReport { is_from_earlier_release: true, .. } => "vouched for since the upgrade",
        SponsorReport { is_vouched: true, .. } => "vouched for by the next identity",
        _ => "not vouched for",
    }
}
