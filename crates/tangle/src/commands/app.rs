//! `tangle app`: keys with which applications post as the person.

use axum::http::Method;
use tangle_api::types::{AppList, CreateAppRequest, CreateAppResponse, FeedList, KeyRevocationResponse};

use super::app_request;
use super::device::format_revocation;
use super::warnings::print_access_warnings;
use crate::context::Context;
use crate::error::create_error;
use crate::output::escape_line;
use crate::output::format::{format_table, shorten_id};
use crate::session::{Session, encode_component, run_synced};

const EXAMPLES: &str = "\
Examples:
  TOKEN=$(tangle app add weather-bot --feed Garden)
  tangle app request rota --network TICKET --data-dir rota      on the app's machine
  tangle app approve TICKET --feed Garden
  tangle app list
  tangle app revoke weather-bot";

/// Let applications read and post in chosen feeds
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Add an app key, and print its token for the HTTP API
    Add {
        name: String,
        /// A feed that the app may use, by name or ID prefix; may be repeated
        #[arg(long = "feed", value_name = "FEED", required = true)]
        feeds: Vec<String>,
    },
    Request(app_request::RequestArgs),
    Approve(app_request::ApproveArgs),
    /// List the app keys
    List,
    /// Revoke an app key, and with it its token
    Revoke {
        /// The app's name or key prefix
        app: String,
    },
}

pub async fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    if let Command::Request(args) = args.command {
        return app_request::request_access(args, context).await;
    }
    run_synced(context, async |session| match args.command {
        Command::Request(_) => unreachable!("a request has no device to open a session on"),
        Command::Approve(args) => app_request::approve_request(session, args).await,
        Command::Add { name, feeds } => add_app(session, CreateAppRequest { name, feeds }).await,
        Command::List => list_apps(session).await,
        Command::Revoke { app } => revoke_app(session, &app).await,
    })
    .await
}

async fn add_app(session: &Session, request: CreateAppRequest) -> anyhow::Result<()> {
    let app: CreateAppResponse = session.client.post("/v1/apps", &request).await?;
    session.output.print_result(&app, || app.token.clone())?;
    session.output.print_note("This token is not shown again. The app sends it as `Authorization: Bearer TOKEN`.");
    Ok(())
}

async fn list_apps(session: &Session) -> anyhow::Result<()> {
    let list: AppList = session.client.get("/v1/apps").await?;
    let FeedList { feeds, .. } = session.client.get("/v1/feeds").await?;
    let get_feed_name = |id: &String| {
        feeds
            .iter()
            .find(|feed| feed.id == *id)
            .map_or_else(|| shorten_id(id).to_owned(), |feed| escape_line(&feed.name))
    };
    session.output.print_result(&list, || {
        let rows = list.apps.iter().map(|app| {
            let scope = app.feeds.iter().map(get_feed_name).collect::<Vec<_>>().join(", ");
            let state = if app.is_revoked { "revoked" } else { "live" };
            [shorten_id(&app.key).to_owned(), state.to_owned(), format!("{} ({scope})", escape_line(&app.name))]
        });
        format_table(["KEY", "STATE", "NAME (FEEDS)"], rows)
    })
}

async fn revoke_app(session: &Session, name_or_key: &str) -> anyhow::Result<()> {
    let AppList { apps } = session.client.get("/v1/apps").await?;
    let named_apps: Vec<_> = apps.iter().filter(|app| app.name == name_or_key && !app.is_revoked).collect();
    let key = match named_apps[..] {
        [] => name_or_key,
        [app] => &app.key,
        _ => {
            return Err(create_error(
                format!("several apps are called {name_or_key:?}"),
                "use a key from `tangle app list`",
            ));
        }
    };
    let path = format!("/v1/apps/{}", encode_component(key));
    let revocation: KeyRevocationResponse = session.client.call(Method::DELETE, &path).await?;
    session.output.print_result(&revocation, || format_revocation("app", name_or_key, &revocation))?;
    // The revocation has replaced the mailbox of the read state.
    session.exchange_read_state().await?;
    print_access_warnings(session).await
}
