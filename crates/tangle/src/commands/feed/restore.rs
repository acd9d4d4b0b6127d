//! `tangle feed restore` and `dismiss`: deciding about the side effects of a revocation.

use std::io::IsTerminal;

use tangle_api::types::{
    DismissalRequest, LapseCause, LapsedMember, LapsedMemberList, MemberList, RestorationRequest, Role,
};

use super::members::format_members;
use super::{create_role_parser, get_feed_path};
use crate::error::create_error;
use crate::output::format::{format_table, format_variant, quote_argument, shorten_id};
use crate::output::{escape_line, print_to_stderr};
use crate::session::Session;

/// Give back the roles that lapsed when their issuer was revoked, or that a since-revoked key or admin took
#[derive(clap::Args)]
pub struct RestoreArgs {
    feed: String,
    /// Names or ID prefixes from --list
    #[arg(value_name = "PERSON")]
    people: Vec<String>,
    /// Only list who can be restored. A thief's own additions are listed too, so look first
    #[arg(long, conflicts_with = "people")]
    list: bool,
    /// Restore everyone whom --list shows, except those who were removed before the revocation. Those whom a
    /// revoked device or the subject of a cascade added need a confirmation on a terminal
    #[arg(long, conflicts_with_all = ["people", "list"])]
    all: bool,
    /// The highest role to give back; an admin role is restored only with `--role admin`
    #[arg(long, conflicts_with = "list", ignore_case = true, value_parser = create_role_parser())]
    role: Option<Role>,
}

/// Accept the present roles of the people whom `tangle status` warns about, and end those warnings
#[derive(clap::Args)]
pub struct DismissArgs {
    feed: String,
    /// Names or ID prefixes; the default is all of them
    #[arg(value_name = "PERSON")]
    people: Vec<String>,
}

pub async fn restore_members(session: &Session, args: RestoreArgs) -> anyhow::Result<()> {
    let lapsed = list_lapsed_members(session, &args.feed).await?;
    if args.list || lapsed.members.is_empty() && args.people.is_empty() {
        return session.output.print_result(&lapsed, || match &lapsed.members[..] {
            [] => "No role has lapsed.".to_owned(),
            members => format!("Can be restored:\n{}", format_lapsed_members(members)),
        });
    }
    if args.people.is_empty() && !args.all {
        return Err(create_error(
            format!(
                "nobody was restored, since a thief may have added some of these:\n{}",
                format_lapsed_members(&lapsed.members)
            ),
            "name the people to restore, or pass --all",
        ));
    }
    let is_interactive = args.all && !session.output.is_json && std::io::stdin().is_terminal();
    let people = if is_interactive { confirm_members(lapsed.members, args.role)? } else { args.people };
    let mut restored = MemberList { members: Vec::new() };
    if !(is_interactive && people.is_empty()) {
        let request =
            RestorationRequest { identities: Some(people).filter(|people| !people.is_empty()), max_role: args.role };
        restored = session.client.post(&format!("{}/restorations", get_feed_path(&args.feed)), &request).await?;
    }
    session.output.print_result(&restored, || match &restored.members[..] {
        [] => "Nobody was restored.".to_owned(),
        members => format!("Restored:\n{}", format_members(members)),
    })?;
    let remaining = list_lapsed_members(session, &args.feed).await?.members;
    if args.all && !remaining.is_empty() {
        session.output.print_note(&format!(
            "Not restored:\n{}\nTo restore one of them: tangle feed restore {} PERSON --role ROLE",
            format_lapsed_members(&remaining),
            quote_argument(&args.feed)
        ));
    }
    Ok(())
}

pub async fn dismiss_warnings(session: &Session, args: DismissArgs) -> anyhow::Result<()> {
    let request = DismissalRequest { identities: Some(args.people).filter(|people| !people.is_empty()) };
    session.client.post::<()>(&format!("{}/dismissals", get_feed_path(&args.feed)), &request).await?;
    session
        .output
        .print_result(&serde_json::json!({}), || format!("Dismissed the warnings in {}.", escape_line(&args.feed)))
}

/// Shows whom `--all` selects, and returns their identities, so that a grant which arrives meanwhile is not restored.
fn confirm_members(mut members: Vec<LapsedMember>, max_role: Option<Role>) -> anyhow::Result<Vec<String>> {
    members
        .retain(|member| member.cause != LapseCause::RemovedEarlier && member.role <= max_role.unwrap_or(Role::Writer));
    if !members.is_empty() {
        print_to_stderr(&format!("{}\nRestore these roles? [y/N]", format_lapsed_members(&members)));
        let mut answer = String::new();
        std::io::stdin().read_line(&mut answer)?;
        if !["y", "yes"].contains(&answer.trim().to_lowercase().as_str()) {
            return Err(create_error("nobody was restored", "name the people to restore"));
        }
    }
    Ok(members.into_iter().map(|member| member.identity).collect())
}

async fn list_lapsed_members(session: &Session, feed: &str) -> anyhow::Result<LapsedMemberList> {
    session.client.get(&format!("{}/lapsed-members", get_feed_path(feed))).await
}

fn format_lapsed_members(members: &[LapsedMember]) -> String {
    let format_row = |member: &LapsedMember| {
        let cause = match member.cause {
            LapseCause::IssuerRevoked => "issuer revoked",
            LapseCause::RevokerRevoked => "remover revoked",
            LapseCause::RemovedEarlier => "removed earlier",
            LapseCause::RemovedByCascade => "unseen by a cascade",
        };
        let key_state = if member.is_granted_by_revoked_key { "the revoked device" } else { "the device" };
        let (name, issuer) = (escape_line(&member.name), escape_line(&member.granted_by.name));
        let origin =
            format!("{name}, granted by {issuer} on {key_state} {} ({cause})", shorten_id(&member.granted_by_key));
        [shorten_id(&member.identity).to_owned(), format_variant(member.role), origin]
    };
    format_table(["ID", "ROLE", "NAME"], members.iter().map(format_row))
}
