//! `tangle undo`.

use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use tangle_api::types::{ChangeKind, Confirmation, Reversal, ReversalRequest, RevokedChange, RevokedChangeList};

use crate::context::Context;
use crate::output::escape_line;
use crate::output::format::{format_count, format_table, format_time, format_variant, shorten_id};
use crate::session::{encode_component, run_synced};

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
    let (list, outcome) = run_synced(context, async |session| {
        let list: RevokedChangeList =
            session.client.get(&format!("/v1/revoked-changes?{}", parameters.join("&"))).await?;
        let request = ReversalRequest { ids: list.changes.iter().map(|change| change.id.clone()).collect() };
        let count = format_count(list.changes.len() as u64, "change");
        let outcome = if args.yes {
            format_reversal(&count, session.client.post("/v1/reversals", &request).await?)
        } else if args.confirm {
            let Confirmation { change_count } = session.client.post("/v1/confirmations", &request).await?;
            format!("Confirmed {}.", format_count(change_count, "erasure"))
        } else if list.changes.iter().any(|change| matches!(change.kind, ChangeKind::Delete | ChangeKind::Remove)) {
            format!("To undo {count}, repeat this command with --yes. The erased texts are retained until then, or until --confirm.")
        } else {
            format!("To undo {count}, repeat this command with --yes.")
        };
        Ok((list, outcome))
    })
    .await?;
    context.output.print_result(&list, || {
        if list.changes.is_empty() {
            return "No revoked device or admin has a change in effect that you can undo.".to_owned();
        }
        let table = format_table(["TIME", "CHANGE", "POST", "BY", "KEY"], list.changes.iter().map(format_change));
        format!("{table}\n{outcome}")
    })
}

fn format_reversal(count: &str, reversal: Reversal) -> String {
    let mut text = format!("Undid {count}.");
    if reversal.missing_text_count > 0 {
        let posts = format_count(reversal.missing_text_count, "restored post");
        text +=
            &format!("\nNo reachable relay or device retains the text of {posts}. This device keeps asking for it.");
    }
    if reversal.has_remaining_edits {
        text += "\nSome edits stay in effect, because this device lacks the earlier texts. Repeat this command when it is online.";
    }
    text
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
