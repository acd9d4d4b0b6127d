//! `tangle web`.

use std::io::IsTerminal;
use std::process::Stdio;

use axum::http::Method;
use serde_json::json;
use tangle_api::types::WebLogin;

use crate::context::Context;
use crate::session::{ServerOptions, Session};
use crate::signal::ShutdownSignal;

const EXAMPLES: &str = "\
Examples:
  tangle web
  tangle web --no-open                 only print the URL";

const OPEN_PROGRAM: &str = if cfg!(target_os = "macos") { "open" } else { "xdg-open" };

/// Open the device's web page in a browser
///
/// The URL logs in once. Without a daemon, this command serves the page until Ctrl-C.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// Do not start a browser; implied when stdout is not a terminal
    #[arg(long)]
    no_open: bool,
    #[command(flatten)]
    server: ServerOptions,
}

pub async fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let show_page = async |session: &Session| {
        let mut shutdown = ShutdownSignal::install()?;
        let login: WebLogin = session.client.call(Method::POST, "/v1/web-logins").await?;
        let url = format!("{}{}", session.client.url, login.path);
        context.output.print_result(&json!({ "url": url, "expires_in_s": login.expires_in_s }), || url.clone())?;
        if !args.no_open && std::io::stdout().is_terminal() && start_browser(&url).is_err() {
            context.output.print_note(&format!("{OPEN_PROGRAM} is not available; open the URL in a browser."));
        }
        if session.server.is_some() {
            context.output.print_note("Serving the page until Ctrl-C.");
            shutdown.wait().await;
        }
        Ok(())
    };
    Session::open(context, Some(&args.server)).await?.run(show_page).await
}

fn start_browser(url: &str) -> std::io::Result<()> {
    let mut command = std::process::Command::new(OPEN_PROGRAM);
    let mut child = command.arg(url).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    std::thread::spawn(move || child.wait());
    Ok(())
}
