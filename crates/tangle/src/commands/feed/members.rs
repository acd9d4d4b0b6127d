//! `tangle feed members`, `grant`, `revoke` and `restore`.

use tangle_api::types::{
    GrantRequest, IdResponse, LapsedMemberList, Member, MemberList, RestorationRequest, RevocationRequest,
    RevocationResponse, Role,
};

use super::{create_role_parser, get_feed_path};
use crate::error::create_error;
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

/// Remove members; what they have posted stays
#[derive(clap::Args)]
pub struct RevokeArgs {
    feed: String,
    /// Names or ID prefixes from `tangle feed members`
    #[arg(value_name = "PERSON", required = true)]
    people: Vec<String>,
    /// Also remove the members that they added, directly or not
    #[arg(long)]
    cascade: bool,
}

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
    /// Restore everyone whom --list shows
    #[arg(long, conflicts_with_all = ["people", "list"])]
    all: bool,
}

fn format_members(members: &[Member]) -> String {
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
    let lapsed_count = list_lapsed_members(session, feed).await?.members.len() as u64;
    if lapsed_count > 0 {
        let (roles, feed) = (format_count(lapsed_count, "role"), quote_argument(feed));
        session.output.print_note(&format!("{roles} lapsed with a revocation: tangle feed restore {feed} --list"));
    }
    Ok(())
}

async fn list_lapsed_members(session: &Session, feed: &str) -> anyhow::Result<LapsedMemberList> {
    session.client.get(&format!("{}/lapsed-members", get_feed_path(feed))).await
}

pub async fn grant_role(session: &Session, args: GrantArgs) -> anyhow::Result<()> {
    let request = GrantRequest { identities: join_contacts(&args.people), role: args.role };
    let grant: IdResponse = session.client.post(&format!("{}/grants", get_feed_path(&args.feed)), &request).await?;
    session.output.print_result(&grant, || {
        let members = format_count(request.identities.len() as u64, "member");
        format!("Gave {members} the role {} in {}.", format_variant(args.role), escape_line(&args.feed))
    })
}

pub async fn revoke_members(session: &Session, args: RevokeArgs) -> anyhow::Result<()> {
    let request = RevocationRequest { identities: args.people, cascade: args.cascade };
    let path = format!("{}/revocations", get_feed_path(&args.feed));
    let revocation: RevocationResponse = session.client.post(&path, &request).await?;
    session.output.print_result(&revocation, || {
        let members = format_count(request.identities.len() as u64, "member");
        let summary = format!("Removed {members} from {}.", escape_line(&args.feed));
        if revocation.added_members.is_empty() {
            return summary;
        }
        if request.cascade {
            return format!(
                "{summary}\nAlso removed the members that they had added:\n{}",
                format_members(&revocation.added_members)
            );
        }
        let ids: Vec<_> = revocation.added_members.iter().map(|member| shorten_id(&member.identity)).collect();
        format!(
            "{summary}\nThey had added these members, who stay:\n{}\nTo remove them too: tangle feed revoke {} {}",
            format_members(&revocation.added_members),
            quote_argument(&args.feed),
            ids.join(" ")
        )
    })
}

pub async fn restore_members(session: &Session, args: RestoreArgs) -> anyhow::Result<()> {
    let (title, members) = if args.list {
        ("Can be restored", list_lapsed_members(session, &args.feed).await?.members)
    } else if args.people.is_empty() && !args.all {
        let members = list_lapsed_members(session, &args.feed).await?.members;
        if !members.is_empty() {
            return Err(create_error(
                format!(
                    "nobody was restored, since a thief may have added some of these:\n{}",
                    format_members(&members)
                ),
                "name the people to restore, or pass --all",
            ));
        }
        ("Restored", members)
    } else {
        let request = RestorationRequest { identities: Some(args.people).filter(|people| !people.is_empty()) };
        let path = format!("{}/restorations", get_feed_path(&args.feed));
        ("Restored", session.client.post::<MemberList>(&path, &request).await?.members)
    };
    let list = MemberList { members };
    session.output.print_result(&list, || match &list.members[..] {
        [] => "No role has lapsed.".to_owned(),
        members => format!("{title}:\n{}", format_members(members)),
    })
}
