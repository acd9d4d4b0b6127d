//! `tangle undo`.

use std::collections::BTreeMap;
use std::time::Duration;

use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use tangle_api::types::{ChangeKind, Confirmation, Reversal, ReversalRequest, RevokedChange, RevokedChangeList};

use crate::context::Context;
use crate::error::create_error;
use crate::output::escape_line;
use crate::output::format::{format_count, format_table, format_time, format_variant, shorten_id};
use crate::session::{FlushWait, Session, encode_component, run_synced};

const EXAMPLES: &str = "\
Examples:
  tangle undo                                  list the changes of the last 7 days
  tangle undo --since \"2027-03-01 18:00\" --yes
  tangle undo --feed Garden --person \"Zhao Min\" --since 2days --yes";

/// List and undo the edits, deletions and hidings of revoked devices and admins
///
/// A revocation leaves these changes in effect. Without --yes or --confirm, this command only lists them. The
/// texts that a revoked key or admin erased are retained until you do one of the two.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// A local date and time, or a duration such as 3h. Changes that the revocation had not seen are always included [default: 7days]
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    since: Option<u64>,
    /// Only in this feed
    #[arg(long)]
    feed: Option<String>,
    /// Only by this whole key
    #[arg(long)]
    key: Option<String>,
    /// Only by this person
    #[arg(long, requires = "feed")]
    person: Option<String>,
    /// Undo the listed changes
    #[arg(long)]
    yes: bool,
    /// Keep the listed deletions and removals, so that their texts are erased after the retention period
    #[arg(long, conflicts_with = "yes")]
    confirm: bool,
}

/// The JSON output.
#[derive(serde::Serialize)]
struct UndoResult {
    #[serde(flatten)]
    list: RevokedChangeList,
    /// With `--yes`.
    #[serde(skip_serializing_if = "Option::is_none")]
    reversal: Option<Reversal>,
}

fn parse_time_ms(text: &str) -> Result<u64, &'static str> {
    let text = text.trim();
    let parse_local_time = || Some(text.parse::<DateTime>().ok()?.to_zoned(TimeZone::system()).ok()?.timestamp());
    let parse_duration = || Timestamp::now().checked_sub(humantime::parse_duration(text).ok()?).ok();
    let time = text.parse::<Timestamp>().ok().or_else(parse_local_time).or_else(parse_duration);
    Ok(time.ok_or("expected a time such as \"2027-03-01 18:00\", or a duration such as 3h")?.as_millisecond().max(0)
        as u64)
}

pub async fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let since = args.since.map(|since| since.to_string());
    let parameters = [("since", since), ("feed", args.feed), ("key", args.key), ("person", args.person)];
    let parameters: Vec<_> = parameters
        .iter()
        .filter_map(|(name, value)| Some(format!("{name}={}", encode_component(value.as_ref()?))))
        .collect();
    let (result, outcome) = run_synced(context, async |session| {
        let list: RevokedChangeList =
            session.client.get(&format!("/v1/revoked-changes?{}", parameters.join("&"))).await?;
        let request = ReversalRequest { ids: list.changes.iter().map(|change| change.id.clone()).collect() };
        let (count, mut reversal) = (format_count(list.changes.len() as u64, "change"), None);
        let outcome = if args.yes {
            let reversal: &Reversal = reversal.insert(session.client.post("/v1/reversals", &request).await?);
            if session.device.is_some() && !list.changes.is_empty() {
                wait_for_upload(session).await?;
            }
            let count = format_count((list.changes.len() - reversal.remaining_ids.len()) as u64, "change");
            match reversal.missing_file_count {
                0 => format!("Undid {count}."),
                post_count => format!("Undid {count}. No reachable relay or device has all files of {}.", format_count(post_count, "restored post")),
            }
        } else if args.confirm {
            let Confirmation { change_count } = session.client.post("/v1/confirmations", &request).await?;
            format!("Confirmed {}.", format_count(change_count, "erasure"))
        } else if list.changes.iter().any(|change| matches!(change.kind, ChangeKind::Delete | ChangeKind::Remove)) {
            format!("To undo {count}, repeat this command with --yes. The erased texts are retained until then, or until --confirm.")
        } else {
            format!("To undo {count}, repeat this command with --yes.")
        };
        Ok((UndoResult { list, reversal }, outcome))
    })
    .await?;
    context.output.print_result(&result, || format_changes(&result.list, &outcome))?;
    check_completion(&result)
}

/// Without a daemon, nothing uploads the reversals after the command, and thousands outlast its brief flush.
async fn wait_for_upload(session: &Session) -> anyhow::Result<()> {
    let flush = FlushWait::default();
    let status =
        session.get_relay_wait().wait_until(Duration::MAX, async |status| Ok(flush.is_complete(status))).await?;
    if status.network.is_some() && status.unsaved_count > 0 && !flush.is_complete(&status) {
        let posts = format_count(status.unsaved_count, "post");
        session.output.print_note(&format!("No two relays have saved {posts} yet. Run `tangle sync`."));
    }
    Ok(())
}

fn format_changes(list: &RevokedChangeList, outcome: &str) -> String {
    let mut text = if !list.changes.is_empty() {
        let table = format_table(["TIME", "CHANGE", "POST", "BY", "KEY"], list.changes.iter().map(format_change));
        format!("{table}\n{outcome}")
    } else if !list.disputed_changes.is_empty() {
        "Found no change that is safe to undo.".to_owned()
    } else if list.earlier_change_count == 0 && list.unsynced_feeds.is_empty() {
        "No revoked device or admin has a change in effect that you can undo.".to_owned()
    } else {
        "Found no change in this period.".to_owned()
    };
    let mut disputed_counts = BTreeMap::<&str, u64>::new();
    list.disputed_changes.iter().for_each(|change| *disputed_counts.entry(&change.key).or_default() += 1);
    for (key, count) in disputed_counts {
        text += &format!(
            "\nNot included: {} with which key {} took down posts of a device that was already revoked, and may have been a \
             thief's. If that key was the thief's, add --key {key}",
            format_count(count, "change"),
            shorten_id(key),
        );
    }
    if list.earlier_change_count > 0 {
        text +=
            &format!("\nAn earlier --since lists up to {}.", format_count(list.earlier_change_count, "further change"));
    }
    text
}

/// Fails if a change of the period is still in effect or may be, or if a post could not be restored.
fn check_completion(UndoResult { list, reversal }: &UndoResult) -> anyhow::Result<()> {
    let mut problems = Vec::new();
    if let Some(reversal) = reversal {
        if reversal.missing_text_count > 0 {
            let posts = format_count(reversal.missing_text_count, "post");
            problems.push(format!(
                "no reachable relay or device retains the text of {posts}, whose erasure stays in effect"
            ));
        }
        if reversal.has_remaining_edits {
            problems.push("some edits stay in effect, because this device lacks the earlier texts".to_owned());
        }
    }
    if !list.unsynced_feeds.is_empty() {
        let feeds = format_count(list.unsynced_feeds.len() as u64, "feed");
        problems.push(format!("{feeds} could not be synced, and may have further changes"));
    }
    match problems.is_empty() {
        true => Ok(()),
        false => Err(create_error(problems.join("; "), "repeat this command when the relays are reachable")),
    }
}

fn format_change(change: &RevokedChange) -> [String; 5] {
    [
        format_time(change.timestamp),
        format_variant(change.kind),
        shorten_id(&change.target).to_owned(),
        escape_line(&change.author_name),
        shorten_id(&change.key).to_owned(),
    ]
}
