//! `tangle feed`: feeds, their members and their invites.

mod invites;
mod members;
pub mod moderation;
mod reading;
mod restore;

use axum::http::Method;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::json;
use tangle_api::types::{ChangeFeedRequest, CreateFeedRequest, Feed, FeedList, IdResponse, PostDetail, Role};
use tangle_device::Error;
use tangle_device::error::DiskError;

pub use self::invites::{format_join, join_feed};
use crate::context::Context;
use crate::error::WithHint;
use crate::input::parse_variant;
use crate::output::escape_line;
use crate::output::format::{format_table, format_time, format_variant, shorten_id};
use crate::session::{Session, encode_component, run_synced};

pub const REMOVAL_NOTE: &str = "You were removed from this feed. An admin can add you again.";

const EXAMPLES: &str = "\
Examples:
  tangle feed create Garden
  tangle feed invite Garden --uses 20 --expires 2days
  tangle feed join TICKET
  tangle feed grant Garden \"Zhao Min\" --role admin
  tangle feed revoke Garden \"Zhao Min\"
  tangle feed restore Garden --all     give members back the roles that lapsed with a revocation

FEED is a feed's name or a prefix of its ID.";

/// Create, join and manage feeds
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create a feed that you own
    Create {
        name: String,
        /// Let anyone who knows the feed's ID read it; this cannot be changed later
        #[arg(long)]
        public: bool,
        /// The post format; 2 is experimental, and needs this release on every relay and every member's device
        #[arg(long, value_parser = clap::value_parser!(u8).range(1..=2))]
        format: Option<u8>,
    },
    /// Convert a feed that you own to the experimental post format 2; this cannot be undone, and members need this release
    Convert {
        feed: String,
    },
    /// List the feeds that you follow
    List,
    /// Show a feed's full ID, your role and its state
    Show {
        feed: String,
    },
    /// Change a feed's name or description for all members, as an admin
    #[command(group = clap::ArgGroup::new("values").required(true).multiple(true).args(["name", "description"]))]
    Edit {
        feed: String,
        #[arg(long)]
        name: Option<String>,
        /// An empty one removes it
        #[arg(long)]
        description: Option<String>,
    },
    /// Mark all of a feed's posts as read, on all of your devices
    Read {
        feed: String,
    },
    /// Keep a feed's unread posts out of the page's totals and order, on all of your devices
    Mute {
        feed: String,
    },
    /// Undo `mute`
    Unmute {
        feed: String,
    },
    /// Follow a feed on all of your devices; works offline and before you have a role
    Follow {
        /// The full ID, from `tangle feed show` on a member's device
        feed: String,
    },
    /// Stop following a feed, and keep your role
    Unfollow {
        feed: String,
    },
    /// Give up your role, and stop following
    Leave {
        feed: String,
    },
    /// List the members and their roles
    Members {
        feed: String,
    },
    Grant(members::GrantArgs),
    Revoke(members::RevokeArgs),
    Restore(restore::RestoreArgs),
    Dismiss(restore::DismissArgs),
    Invite(invites::InviteArgs),
    /// List the invites of all of a feed's admins
    Invites {
        feed: String,
    },
    /// Withdraw an invite; people who have used it stay members
    Withdraw {
        feed: String,
        /// An ID from `tangle feed invites`
        invite: String,
    },
    Join(invites::JoinArgs),
    /// List the requests to join that wait for an admin's approval
    Requests {
        feed: String,
    },
    /// Approve requests to join
    Approve(moderation::DecisionArgs),
    /// Decline requests to join
    Decline(moderation::DecisionArgs),
    Reports(moderation::ReportsArgs),
    Reinstate(moderation::ReinstateArgs),
}

pub async fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let is_joining = matches!(args.command, Command::Join(_));
    // Whoever lists or withdraws invites may want to stop a request that waits, so those commands answer none.
    let is_reviewing_invites = matches!(args.command, Command::Invites { .. } | Command::Withdraw { .. });
    let start_context = Context { is_offline: context.is_offline || is_reviewing_invites, ..context.clone() };
    let run_command = async |session: &Session| match args.command {
        Command::Create { name, public, format } => create_feed(session, name, public, format).await,
        Command::Convert { feed } => convert_feed(session, &feed).await,
        Command::List => list_feeds(session).await,
        Command::Show { feed } => show_feed(session, &feed).await,
        Command::Edit { feed, name, description } => {
            edit_feed(session, &feed, ChangeFeedRequest { is_muted: None, name, description }).await
        }
        Command::Read { feed } => reading::mark_read(session, &feed).await,
        Command::Mute { feed } => reading::set_muted(session, &feed, true).await,
        Command::Unmute { feed } => reading::set_muted(session, &feed, false).await,
        Command::Follow { feed } => follow_feed(session, &feed).await,
        Command::Unfollow { feed } => {
            stop_following(session, &feed, Method::DELETE, "subscription", "Unfollowed").await
        }
        Command::Leave { feed } => stop_following(session, &feed, Method::POST, "leave", "Left").await,
        Command::Members { feed } => members::list_members(session, &feed).await,
        Command::Grant(args) => members::grant_role(session, args).await,
        Command::Revoke(args) => members::revoke_members(session, args).await,
        Command::Restore(args) => restore::restore_members(session, args).await,
        Command::Dismiss(args) => restore::dismiss_warnings(session, args).await,
        Command::Invite(args) => invites::create_invite(session, args).await,
        Command::Invites { feed } => invites::list_invites(session, &feed).await,
        Command::Withdraw { feed, invite } => invites::withdraw_invite(session, &feed, &invite).await,
        Command::Join(args) => invites::run_join(session, args).await,
        Command::Requests { feed } => moderation::list_requests(session, &feed).await,
        Command::Approve(args) => moderation::decide_requests(session, args, true).await,
        Command::Decline(args) => moderation::decide_requests(session, args, false).await,
        Command::Reports(args) => moderation::list_reports(session, args).await,
        Command::Reinstate(args) => moderation::reinstate_member(session, args).await,
    };
    let result = run_synced(&start_context, async |session| {
        if let Some(device) = session.device.as_ref().filter(|_| is_reviewing_invites) {
            let disable_answers = |node: &mut tangle_device::DeviceNode, _| {
                node.disable_invite_answers();
                Ok(())
            };
            device.call(disable_answers).await?;
            device.set_online(!context.is_offline).await?;
        }
        run_command(session).await
    });
    match result.await {
        Err(error)
            if is_joining && matches!(error.downcast_ref(), Some(Error::Disk(DiskError::NotInitialized { .. }))) =>
        {
            Err(error).with_hint("`tangle init --name NAME --join TICKET` creates the identity and joins in one step")
        }
        result => result,
    }
}

fn get_feed_path(feed: &str) -> String {
    format!("/v1/feeds/{}", encode_component(feed))
}

fn create_role_parser() -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(["reader", "writer", "admin"]).try_map(parse_variant::<Role>)
}

fn format_feed_name(feed: &Feed) -> String {
    if feed.name.is_empty() { shorten_id(&feed.id).to_owned() } else { escape_line(&feed.name) }
}

fn format_own_role(feed: &Feed) -> String {
    feed.role.map_or_else(|| if feed.is_removed { "removed" } else { "none" }.to_owned(), format_variant)
}

async fn create_feed(session: &Session, name: String, is_public: bool, format: Option<u8>) -> anyhow::Result<()> {
    let namesake = session.client.get::<Feed>(&get_feed_path(&name)).await.ok().filter(|feed| feed.name == name);
    if namesake.is_some() {
        session.output.print_note("Another feed has this name, so commands will need an ID prefix for each of them.");
    }
    let request = CreateFeedRequest { name, is_public: Some(is_public), format };
    let feed: IdResponse = session.client.post("/v1/feeds", &request).await?;
    session.output.print_result(&feed, || {
        let access = if is_public { "public" } else { "members-only" };
        format!("Created the {access} feed {} ({}).", escape_line(&request.name), shorten_id(&feed.id))
    })
}

async fn convert_feed(session: &Session, feed: &str) -> anyhow::Result<()> {
    let feed: Feed = session.client.call(Method::POST, &format!("{}/conversion", get_feed_path(feed))).await?;
    session.output.print_result(&feed, || {
        format!("{} has post format 2, and the ID {}.", format_feed_name(&feed), shorten_id(&feed.id))
    })
}

async fn list_feeds(session: &Session) -> anyhow::Result<()> {
    session.exchange_read_state().await?;
    let mut list: FeedList = session.client.get("/v1/feeds?include_unfollowed=true").await?;
    list.feeds.sort_by_cached_key(|feed| feed.name.to_lowercase());
    session.output.print_result(&list, || {
        let rows = list.feeds.iter().map(|feed| {
            let (id, post_count) = (shorten_id(&feed.id).to_owned(), feed.post_count.to_string());
            let unread_count = format!("{}{}", feed.unread_count, if feed.is_muted { " (muted)" } else { "" });
            let time = feed.last_post.as_ref().map(|post| format_time(post.timestamp)).unwrap_or_default();
            let preview = feed.last_post.as_ref().map(|post| format!("  ({})", reading::format_preview(post)));
            let name = format_feed_name(feed) + &preview.unwrap_or_default();
            [id, format_own_role(feed), post_count, unread_count, time, name]
        });
        format_table(["ID", "ROLE", "POSTS", "UNREAD", "LAST POST", "NAME"], rows)
    })?;
    for feed in &list.unfollowed_feeds {
        let name = feed.name.as_deref().map(|name| format!(" ({})", escape_line(name))).unwrap_or_default();
        session
            .output
            .print_note(&format!("Unfollowed{name}: `tangle feed follow {}` brings it back.", shorten_id(&feed.id)));
    }
    Ok(())
}

async fn edit_feed(session: &Session, feed: &str, request: ChangeFeedRequest) -> anyhow::Result<()> {
    let feed: Feed = session.client.call_with(Method::PATCH, &get_feed_path(feed), &request).await?;
    session.output.print_result(&feed, || format!("Changed {}.", format_feed_name(&feed)))
}

async fn show_feed(session: &Session, feed: &str) -> anyhow::Result<()> {
    session.exchange_read_state().await?;
    let feed: Feed = session.client.get(&get_feed_path(feed)).await?;
    let mut extra_lines =
        Vec::from_iter((!feed.description.is_empty()).then(|| format!("About    {}", escape_line(&feed.description))));
    for id in &feed.pinned_posts {
        let PostDetail { post, .. } = session.client.get(&format!("/v1/posts/{id}")).await?;
        extra_lines.push(format!("Pinned   {}", super::log::format_post(&post, session.output.palette)));
    }
    session.output.print_result(&feed, || {
        let lines = [
            format!("Name     {}", format_feed_name(&feed)),
            format!("ID       {}", feed.id),
            format!("Readers  {}", if feed.is_public { "anyone with the ID" } else { "members only" }),
            format!("Role     {}", if feed.is_removed { REMOVAL_NOTE.to_owned() } else { format_own_role(&feed) }),
            format!("Posts    {} shown, {} unread, {} held", feed.post_count, feed.unread_count, feed.held_count),
            format!("Muted    {}", if feed.is_muted { "yes" } else { "no" }),
            format!(
                "Digest   {} ({})",
                feed.digest,
                if feed.is_current { "current" } else { "not known to be current" }
            ),
        ];
        [&lines[..], &extra_lines].concat().join("\n")
    })
}

async fn follow_feed(session: &Session, feed: &str) -> anyhow::Result<()> {
    let feed: Feed = session.client.call(Method::PUT, &format!("{}/subscription", get_feed_path(feed))).await?;
    session.catch_up().await?;
    let feed: Feed = session.client.get(&get_feed_path(&feed.id)).await?;
    session.output.print_result(&feed, || format!("Following {}.", format_feed_name(&feed)))?;
    if feed.is_current && feed.head_count == 0 {
        session.output.print_note(
            "The relays have no feed with this ID that you may read. Check the ID, or ask an admin for an invite.",
        );
    }
    Ok(())
}

async fn stop_following(session: &Session, feed: &str, method: Method, route: &str, verb: &str) -> anyhow::Result<()> {
    let feed: Feed = session.client.get(&get_feed_path(feed)).await?;
    session.client.call::<()>(method, &format!("{}/{route}", get_feed_path(&feed.id))).await?;
    let result = json!({ "feed": feed.id });
    session.output.print_result(&result, || format!("{verb} {}.", format_feed_name(&feed)))
}
