//! `tangle feed members`, `grant` and `revoke`.

use tangle_api::types::{GrantRequest, Member, MemberList, RevocationRequest, Role, RoleChangeResponse};

use super::{create_role_parser, get_feed_path};
use crate::commands::warnings::{
    check_cascade, format_unreachable_homes, print_access_warnings, print_revoked_changes,
};
use crate::input::join_contacts;
use crate::output::escape_line;
use crate::output::format::{format_count, format_table, format_variant, quote_argument, shorten_id};
use crate::session::Session;

/// Give people a role; a lower role than the present one is a demotion
#[derive(clap::Args)]
pub struct GrantArgs {
    feed: String,
    /// Contacts from `tangle contact`, identity IDs, or names of people known in the feed
    #[arg(value_name = "PERSON", required = true)]
    people: Vec<String>,
    #[arg(long, default_value = "writer", ignore_case = true, value_parser = create_role_parser())]
    role: Role,
}

/// Remove members; what they have posted stays, unless you pass --remove-posts
#[derive(clap::Args)]
pub struct RevokeArgs {
    feed: String,
    /// Names or ID prefixes from `tangle feed members`
    #[arg(value_name = "PERSON", required = true)]
    people: Vec<String>,
    /// Also remove the members that they added, directly or not
    #[arg(long)]
    cascade: bool,
    /// Also remove all of their posts; `tangle feed reinstate` undoes both
    #[arg(long)]
    remove_posts: bool,
}

pub fn format_members(members: &[Member]) -> String {
    let mut members: Vec<_> = members.iter().collect();
    members.sort_by_key(|member| (std::cmp::Reverse(member.role), &member.name));
    let format_row = |member: &Member| {
        [shorten_id(&member.identity).to_owned(), format_variant(member.role), escape_line(&member.name)]
    };
    format_table(["ID", "ROLE", "NAME"], members.into_iter().map(format_row))
}

pub async fn list_members(session: &Session, feed: &str) -> anyhow::Result<()> {
    let list: MemberList = session.client.get(&format!("{}/members", get_feed_path(feed))).await?;
    session.output.print_result(&list, || format_members(&list.members))?;
    print_access_warnings(session).await
}

pub async fn grant_role(session: &Session, args: GrantArgs) -> anyhow::Result<()> {
    let request = GrantRequest { identities: join_contacts(&args.people), role: args.role };
    let change: RoleChangeResponse =
        session.client.post(&format!("{}/grants", get_feed_path(&args.feed)), &request).await?;
    let members = format_count(request.identities.len() as u64, "member");
    let summary = format!("Gave {members} the role {} in {}.", format_variant(args.role), escape_line(&args.feed));
    print_change(session, &args.feed, &change, summary).await
}

pub async fn revoke_members(session: &Session, args: RevokeArgs) -> anyhow::Result<()> {
    let request = RevocationRequest { identities: args.people, cascade: args.cascade, remove_posts: args.remove_posts };
    let change: RoleChangeResponse =
        session.client.post(&format!("{}/revocations", get_feed_path(&args.feed)), &request).await?;
    let (members, feed) = (format_count(request.identities.len() as u64, "member"), escape_line(&args.feed));
    let mut summary = match change.is_confirmed {
        true => format!("Removed {members} from {feed}.{}", format_unreachable_homes(&change.unreachable_homes)),
        false => format!("Signed the removal of {members} from {feed}. It is not in effect at the relays yet."),
    };
    if args.remove_posts {
        summary += &format!(" Removed {}.", format_count(change.removed_post_count, "post"));
    }
    print_change(session, &args.feed, &change, summary).await?;
    print_revoked_changes(session, Some(("feed", &args.feed))).await?;
    check_cascade(args.cascade, change.added_members.len() - change.removed_identities.len())
}

async fn print_change(
    session: &Session,
    feed: &str,
    change: &RoleChangeResponse,
    summary: String,
) -> anyhow::Result<()> {
    session.output.print_result(change, || {
        let (removed, remaining): (Vec<_>, Vec<_>) = change
            .added_members
            .iter()
            .cloned()
            .partition(|member| change.removed_identities.contains(&member.identity));
        let mut text = summary;
        if !removed.is_empty() {
            text += &format!("\nThat includes the members that they had added:\n{}", format_members(&removed));
        }
        if !remaining.is_empty() {
            let ids: Vec<_> = remaining.iter().map(|member| shorten_id(&member.identity)).collect();
            text += &format!(
                "\nThey had added these members, who stay:\n{}\nTo remove them too: tangle feed revoke {} {}",
                format_members(&remaining),
                quote_argument(feed),
                ids.join(" ")
            );
        }
        text
    })?;
    print_access_warnings(session).await
}
