//! `tangle message`, `follow`, `requests` and `block`.

use axum::http::Method;
use tangle_api::types::{BlockList, ContactRequest, CreatePostRequest, Feed, IdResponse, IncomingRequestList, Post};

use crate::context::Context;
use crate::output::escape_line;
use crate::output::format::{format_table, format_time, format_variant, shorten_id};
use crate::session::{encode_component, run_synced};

#[derive(clap::Args)]
pub struct PersonArgs {
    /// The name or an ID prefix of a member of one of your feeds
    person: String,
    /// A feed that you share with them, if several people have that name
    #[arg(long)]
    feed: Option<String>,
}

/// Write privately to someone who shares a feed with you
///
/// They first see a request. The conversation is a feed with their name, so `tangle log` and `tangle post` work on it.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle message \"Wu Lin\" \"May I borrow your ladder?\"\n  tangle log \"Wu Lin\"")]
pub struct MessageArgs {
    #[command(flatten)]
    person: PersonArgs,
    /// Without it, the conversation is only started
    text: Option<String>,
}

/// Ask to read the personal feed of someone who shares a feed with you
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle follow \"Wu Lin\" --feed Garden")]
pub struct FollowArgs {
    #[command(flatten)]
    person: PersonArgs,
}

/// List the requests to write to you or to follow you, or answer one
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle requests\n  tangle requests --accept k3f9x")]
pub struct RequestsArgs {
    #[arg(long, value_name = "REQUEST", conflicts_with = "decline")]
    accept: Option<String>,
    /// The sender is not told
    #[arg(long, value_name = "REQUEST")]
    decline: Option<String>,
}

/// Hide someone's requests, end your conversation with them, and remove them from your personal feed
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle block \"Wu Lin\"\n  tangle block \"Wu Lin\" --undo")]
pub struct BlockArgs {
    /// A name or an ID prefix; without it, the blocked people are listed
    person: Option<String>,
    /// Let them send requests again
    #[arg(long, requires = "person")]
    undo: bool,
}

impl From<PersonArgs> for ContactRequest {
    fn from(args: PersonArgs) -> Self {
        Self { identity: args.person, feed: args.feed }
    }
}

pub async fn run_message(args: MessageArgs, context: &Context) -> anyhow::Result<()> {
    let (request, has_text) = (ContactRequest::from(args.person), args.text.is_some());
    let (feed, has_ended) = run_synced(context, async |session| {
        let feed: IdResponse = session.client.post("/v1/conversations", &request).await?;
        let path = format!("/v1/feeds/{}", feed.id);
        let Feed { peer, has_ended, .. } = session.client.get(&path).await?;
        anyhow::ensure!(
            peer.is_some(),
            "a third person has just joined the conversation; repeat the command to start a new one"
        );
        if let Some(text) = args.text {
            let post = CreatePostRequest { text, ..CreatePostRequest::default() };
            session.client.post::<Post>(&format!("{path}/posts"), &post).await?;
        }
        Ok((feed, has_ended))
    })
    .await?;
    context.output.print_result(&feed, || {
        let verb = if has_text { "Posted in" } else { "Opened" };
        let notice = if has_ended { " They have ended it, and get a new message only if they accept it." } else { "" };
        format!("{verb} the conversation with {} ({}).{notice}", escape_line(&request.identity), shorten_id(&feed.id))
    })
}

pub async fn run_follow(args: FollowArgs, context: &Context) -> anyhow::Result<()> {
    let request = ContactRequest::from(args.person);
    let feed: IdResponse =
        run_synced(context, async |session| session.client.post("/v1/follow-requests", &request).await).await?;
    context.output.print_result(&feed, || {
        format!(
            "Following the feed of {} ({}). Its posts arrive once they accept.",
            escape_line(&request.identity),
            shorten_id(&feed.id)
        )
    })
}

pub async fn run_requests(args: RequestsArgs, context: &Context) -> anyhow::Result<()> {
    let get_path = |id: &str| format!("/v1/requests/{}", encode_component(id));
    if let Some(id) = args.accept {
        let path = get_path(&id) + "/acceptance";
        let feed: IdResponse =
            run_synced(context, async |session| session.client.call(Method::POST, &path).await).await?;
        return context
            .output
            .print_result(&feed, || format!("Accepted the request for feed {}.", shorten_id(&feed.id)));
    }
    let list: IncomingRequestList = run_synced(context, async |session| {
        if let Some(id) = &args.decline {
            session.client.call::<()>(Method::DELETE, &get_path(id)).await?;
        }
        session.client.get("/v1/requests").await
    })
    .await?;
    context.output.print_result(&list, || {
        let rows = list.requests.iter().map(|request| {
            let sender = format!("{}, in {}", escape_line(&request.sender.name), escape_line(&request.feed_name));
            [shorten_id(&request.id).to_owned(), format_variant(request.kind), format_time(request.timestamp), sender]
        });
        format_table(["ID", "KIND", "TIME", "FROM"], rows)
    })
}

pub async fn run_block(args: BlockArgs, context: &Context) -> anyhow::Result<()> {
    let (method, path) = match &args.person {
        Some(person) => {
            (if args.undo { Method::DELETE } else { Method::PUT }, format!("/v1/blocks/{}", encode_component(person)))
        }
        None => (Method::GET, "/v1/blocks".to_owned()),
    };
    let list: BlockList = run_synced(context, async |session| session.client.call(method, &path).await).await?;
    context.output.print_result(&list, || {
        let rows =
            list.people.iter().map(|person| [shorten_id(&person.identity).to_owned(), escape_line(&person.name)]);
        format_table(["ID", "BLOCKED"], rows)
    })
}
