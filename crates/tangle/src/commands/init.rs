//! `tangle init`: the three ways to become a device.

use std::io::{BufRead, IsTerminal};

use anyhow::{Context as _, anyhow};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::json;
use tangle_api::types::{AccessWarningCode, DeviceKey};
use tangle_core::{NetworkTicket, PostFormat};
use tangle_device::{
    AccessWarning, Device, DeviceOptions, PendingIdentity, PhraseLanguage, RecoveryPhrase, RecoveryRequest,
};

use super::feed::{format_join, join_feed};
use super::warnings::format_access_warning;
use crate::context::Context;
use crate::error::create_error;
use crate::input::{join_ticket, read_stdin};
use crate::output::format::{format_count, format_table, format_time, format_variant, quote_argument, shorten_id};
use crate::output::{Progress, escape_line, is_stdout_discarded, print_to_stderr, write_bytes, write_line};
use crate::session::{PeerOptions, Session, get_brief_options};

const EXAMPLES: &str = "\
Examples:
  tangle init --name \"Wu Lin\"                      a new identity; needs no connection
  tangle init --name \"Wu Lin\" --network TICKET     the same, on a relay network
  tangle init --name \"Zhao Min\" --join TICKET      the same, with a neighbour's feed invite
  tangle init --link TICKET                        another device, with `tangle device invite` from the first
  tangle init --recover --network TICKET           after losing the devices; asks for the 24 words";

const DEFERRED_REVOCATION_NOTE: &str = "\
warning: no earlier key is revoked yet, because without a relay this device does not know them. It revokes each one \
when a relay or a direct sync brings it. To complete the recovery, \
repeat this command with --network and the ticket from a neighbour's `tangle status` as soon as a relay is reachable. \
Until then, `tangle sync PEER_TICKET` with a member finds the feeds that you share, and asks for the 24 words again.";

const PHRASE_WORD_COUNT: usize = 24;

/// Create an identity, pair this device with one, or recover one
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, group = clap::ArgGroup::new("mode").required(true).args(["name", "link", "recover"]))]
pub struct Args {
    /// Create an identity with this display name
    #[arg(long)]
    name: Option<String>,
    /// The word list of the new recovery phrase; --recover takes either
    #[arg(long, value_name = "LANGUAGE", conflicts_with_all = ["link", "recover"], value_parser = create_language_parser())]
    phrase_language: Option<PhraseLanguage>,
    /// Become a device of the identity that made this ticket with `tangle device invite`
    #[arg(long, value_name = "TICKET", num_args = 1..)]
    link: Vec<String>,
    /// Recover an identity from its 24 words, read from stdin; revokes its other keys
    ///
    /// It also works in the data directory of a device that is revoked or that another one can revoke, or of an incomplete
    /// recovery, and keeps the posts there.
    #[arg(long)]
    recover: bool,
    /// The ticket of the relay network
    #[arg(long, value_name = "TICKET", num_args = 1.., conflicts_with = "link")]
    network: Vec<String>,
    /// Also join the network and the feed of this feed invite
    #[arg(long, value_name = "TICKET", num_args = 1.., conflicts_with_all = ["link", "recover"])]
    join: Vec<String>,
    /// A key that --recover must not revoke, by prefix or name from `tangle device list`; may be repeated
    #[arg(long, value_name = "KEY", conflicts_with_all = ["name", "link"])]
    keep: Vec<String>,
    /// Omit the warning that a recovery without --network revokes the earlier keys only when a sync brings them
    ///
    /// With --network, in the data directory of such a recovery: join although the network has never had the identity.
    #[arg(long, conflicts_with_all = ["name", "link"])]
    defer_revocation: bool,
    /// With --recover: the post format of the new key; the default is 1, or 2 if no relay is reached
    ///
    /// No earlier key can revoke a key of format 2, and releases without that format show none of its posts.
    #[arg(long, conflicts_with_all = ["name", "link"], value_parser = clap::value_parser!(u8).range(1..=2))]
    format: Option<u8>,
    #[command(flatten, next_help_heading = "Options of --link, which takes the history from a device nearby")]
    peers: PeerOptions,
}

fn create_language_parser() -> impl TypedValueParser<Value = PhraseLanguage> {
    PossibleValuesParser::new(["en", "zh"]).try_map(crate::input::parse_variant::<PhraseLanguage>)
}

pub async fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let network = (!args.network.is_empty()).then(|| join_ticket(&args.network).parse::<NetworkTicket>());
    let network = network.transpose().context("--network is not a network ticket")?;
    if let Some(name) = &args.name {
        let invite = (!args.join.is_empty()).then(|| join_ticket(&args.join));
        return create_identity((name, args.phrase_language.unwrap_or_default()), network, invite, context).await;
    }
    let (directory, options) = (context.get_data_directory()?, get_brief_options(context));
    let device = if args.recover {
        let phrase = read_phrase_text()?.parse()?;
        let (kept_keys, is_first_network) = (args.keep, args.defer_revocation);
        let key_format = args.format.map(PostFormat::try_from).transpose()?;
        let request =
            RecoveryRequest { kept_keys, is_first_network, key_format, ..RecoveryRequest::new(phrase, network) };
        let device = Device::recover_with_request(&directory, request, options).await?;
        let warnings = device.get_status().await?.access_warnings;
        if warnings.contains(&AccessWarning::IncompleteRecovery) && !args.defer_revocation {
            print_to_stderr(DEFERRED_REVOCATION_NOTE);
        }
        device
    } else {
        let ticket = join_ticket(&args.link);
        tokio::select! {
            device = Device::link(&directory, &ticket, args.peers.get_device_options(context)) => device?,
            () = show_pairing_progress(context) => unreachable!("the progress loop never ends"),
        }
    };
    let report_device = async |session: &Session| {
        session.flush_outbox().await?;
        if args.recover {
            check_recovery_accepted(session).await?;
        }
        report_new_device(session).await
    };
    Session::from_device(context, device, None).await?.run(report_device).await
}

/// Fails if the relays answer, but have not taken the recovery's posts in the identity log.
async fn check_recovery_accepted(session: &Session) -> anyhow::Result<()> {
    let (Some(device), status) = (&session.device, session.get_status().await?) else { return Ok(()) };
    let is_accepted = device.call(|node, _| node.has_identity_receipts()).await?;
    let cause = match status.relay_refusal {
        _ if is_accepted || status.is_revoked => return Ok(()),
        Some(refusal) => format!("the relays refuse the new key: {}", escape_line(&refusal)),
        None if status.is_connected && status.is_current => "the relays have not saved the new key".to_owned(),
        None => return Ok(()),
    };
    Err(create_error(
        format!("the recovery is not in effect, and the earlier keys still work, because {cause}"),
        "`tangle sync` sends it again. If the relays run a release without post format 2, have them upgraded, or run \
         `tangle init --recover --format 1 --network TICKET` in a new data directory",
    ))
}

/// Pairing includes the first seconds of the transfer, during which there is no device to ask for counts.
async fn show_pairing_progress(context: &Context) {
    let (mut progress, started_at) = (Progress::new(context.output), std::time::Instant::now());
    loop {
        tokio::time::sleep(super::sync::PROGRESS_POLL_INTERVAL).await;
        progress.update(|| format!("Pairing and fetching the first posts ({} s)", started_at.elapsed().as_secs()));
    }
}

async fn create_identity(
    (name, language): (&str, PhraseLanguage),
    network: Option<NetworkTicket>,
    invite: Option<String>,
    context: &Context,
) -> anyhow::Result<()> {
    if is_stdout_discarded() {
        let message = "no identity was created, because stdout is closed or /dev/null, and its 24 words would be lost";
        return Err(create_error(
            message,
            "let the command print them; for a throwaway identity, append `| cat >/dev/null`",
        ));
    }
    // A mistyped or expired invite must fail before the identity exists, so that the user can repeat the command.
    let invite_network = invite.as_deref().map(tangle_device::get_invite_network).transpose()?.flatten();
    let options = if invite.is_some() { get_brief_options(context) } else { DeviceOptions::offline() };
    let pending =
        PendingIdentity::create(&context.get_data_directory()?, name, network.or(invite_network), options).await?;
    let personal_feed = pending.get_personal_feed().context("the identity has no personal feed")?;
    // The phrase is stored nowhere, so it is printed before the commit. The outcome of a join follows in the same
    // JSON object, which stays open until then.
    let is_object_open = context.output.is_json && invite.is_some();
    let output = if context.output.is_json {
        let object = json!({
            "identity": pending.get_identity(),
            "key": pending.get_key(),
            "personal_feed": personal_feed,
            "recovery_phrase": pending.get_phrase().format_words(language),
        });
        if is_object_open { object.to_string().trim_end_matches('}').to_owned() } else { format!("{object}\n") }
    } else {
        format_phrase(&pending.get_phrase().format_words(language))
    };
    // A closed stdout is an error here, unlike in other commands.
    write_bytes(output.as_bytes())
        .map_err(|error| anyhow!("no identity was created, because its 24 words cannot be printed: {error:#}"))?;
    let commit_and_join = async {
        let device = pending.commit().await.context("no identity was created, so discard the 24 words")?;
        let report_identity = async |session: &Session| {
            let feed_name = device.get_feed(personal_feed).await?.name.unwrap_or_default();
            let (name, feed_name) = (escape_line(name), quote_argument(&feed_name));
            context.output.print_text(&format!(
                "Created the identity of {name}.\nYour first post: tangle post {feed_name} \"Hello\""
            ))?;
            let Some(invite) = &invite else { return Ok(()) };
            let join =
                join_feed(session, invite).await.context("the identity was created, but it did not join the feed")?;
            if is_object_open {
                write_bytes(format!(",\"join\":{}", json!(join)).as_bytes())?;
            }
            context.output.print_text(&format!("\n{}", format_join(&join)))
        };
        Session::from_device(context, device.clone(), None).await?.run(report_identity).await
    };
    let result = commit_and_join.await;
    result.and(if is_object_open { write_line("}") } else { Ok(()) })
}

fn format_phrase(phrase: &str) -> String {
    let words: Vec<_> = phrase.split(' ').zip(1..).map(|(word, number)| format!("{number:>4}. {word:8}")).collect();
    let rows: Vec<_> = words.chunks(4).map(|row| row.concat().trim_end().to_owned()).collect();
    format!(
        "Write down these 24 words. They recover the identity when every device is lost, and are not shown again.\n\
         Whoever has them owns the identity.\n\n{}\n\n",
        rows.join("\n")
    )
}

async fn report_new_device(session: &Session) -> anyhow::Result<()> {
    let status = session.get_status().await?;
    if status.is_revoked {
        let hint = "pair with a device that is not revoked, or run `tangle init --recover`, in a new data directory";
        return Err(create_error("this device's key is revoked, or was added by a revoked device", hint));
    }
    let revoked_keys: Vec<DeviceKey> = match &session.device {
        Some(device) => device.list_keys_revoked_by_recovery().await?.into_iter().map(Into::into).collect(),
        None => Vec::new(),
    };
    let result = json!({ "identity": status.identity, "key": status.key, "revoked_keys": revoked_keys });
    session.output.print_result(&result, || {
        // After a recovery without a network, the name arrives with the first sync.
        let name = if status.name.is_empty() { shorten_id(&status.identity) } else { &status.name };
        let (name, key) = (escape_line(name), shorten_id(&status.key));
        let feeds = format_count(status.feed_count, "feed");
        format!("This is now a device of {name}, with the key {key} and {feeds}.{}", format_revoked_keys(&revoked_keys))
    })?;
    if status.network.is_some() && !status.is_current {
        session.output.print_note("Not every post is here yet. `tangle sync` or `tangle daemon` fetches the rest.");
    }
    // The note of a recovery without a network has said that it is incomplete.
    let warnings =
        status.access_warnings.iter().filter(|warning| warning.code != AccessWarningCode::IncompleteRecovery);
    warnings.for_each(|warning| session.output.print_note(&format_access_warning(warning)));
    Ok(())
}

fn format_revoked_keys(keys: &[DeviceKey]) -> String {
    if keys.is_empty() {
        return String::new();
    }
    let format_row = |key: &DeviceKey| {
        let name = escape_line(key.name.as_deref().unwrap_or_default());
        [shorten_id(&key.key).to_owned(), format_variant(key.level), format_time(key.added_at), name]
    };
    let table = format_table(["KEY", "LEVEL", "ADDED", "NAME"], keys.iter().map(format_row));
    format!("\nThe recovery revoked these devices and apps:\n{table}")
}

/// On a terminal, stops after 24 words or an empty line, so that the user need not know about Ctrl-D.
pub(super) fn read_phrase_text() -> anyhow::Result<String> {
    const PROMPT: &str = "Type or paste the 24 words of the recovery phrase:";
    if !std::io::stdin().is_terminal() {
        return read_stdin(PROMPT);
    }
    print_to_stderr(PROMPT);
    let mut text = String::new();
    for line in std::io::stdin().lock().lines() {
        let line = line.context("cannot read the recovery phrase")?;
        text = format!("{text} {line}");
        let word_count = RecoveryPhrase::split_words(&text).len();
        if word_count >= PHRASE_WORD_COUNT || line.trim().is_empty() && word_count > 0 {
            break;
        }
    }
    Ok(text)
}
