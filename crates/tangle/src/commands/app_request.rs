//! `tangle app request` and `tangle app approve`: an app with a key and a data directory of its own.

use std::io::IsTerminal;
use std::time::Duration;

use anyhow::Context as _;
use serde_json::json;
use tangle_api::types::{App, AppApprovalRequest, AppRequestDescription, QrCode, TicketRequest};
use tangle_core::NetworkTicket;
use tangle_device::error::DiskError;
use tangle_device::{Device, DeviceOptions, Error};

use crate::context::Context;
use crate::error::create_error;
use crate::input::join_ticket;
use crate::output::format::{format_count, shorten_id};
use crate::output::{Palette, escape_line, format_qr_code};
use crate::session::{Session, get_brief_options};

/// Make this data directory an app: print a request, and wait until a person approves it
///
/// The directory then syncs with the relays by itself, and every command works in it for the approved feeds.
#[derive(clap::Args)]
pub struct RequestArgs {
    /// The app's name, which its posts show
    name: String,
    /// The ticket of the relay network
    #[arg(long, value_name = "TICKET", num_args = 1.., required = true)]
    network: Vec<String>,
    /// How many seconds to wait; repeating the command continues the same request
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout_s: u32,
}

/// Approve an app's request, given as its `connect` ticket or its link
#[derive(clap::Args)]
pub struct ApproveArgs {
    ticket: String,
    /// A feed that the app may use, by name or ID prefix; may be repeated. Without one, the request is only shown
    #[arg(long = "feed", value_name = "FEED")]
    feeds: Vec<String>,
}

pub async fn request_access(args: RequestArgs, context: &Context) -> anyhow::Result<()> {
    let network: NetworkTicket = join_ticket(&args.network).parse().context("--network is not a network ticket")?;
    let directory = context.get_data_directory()?;
    match Device::open(&directory, DeviceOptions::offline()).await {
        Err(Error::Disk(DiskError::NotInitialized { .. })) => {}
        result => {
            result?.shutdown().await;
            let message = format!("{} already belongs to a device or an app", directory.display());
            return Err(create_error(message, "give the app a directory of its own with --data-dir"));
        }
    }
    let request = Device::create_app_request(&directory, &args.name, &network).await?;
    let (ticket, code, output) = (request.encode(), request.format_code(), context.output);
    if let Ok(QrCode { rows }) = QrCode::encode(&ticket)
        && !output.is_json
    {
        output.print_note(&format_qr_code(&rows, Palette::new(std::io::stderr().is_terminal())));
    }
    output.print_result(&json!({ "ticket": ticket, "code": code }), || ticket.clone())?;
    output.print_note(&format!(
        "Approve it under \"Apps\" on the page, or with `tangle app approve TICKET --feed FEED`. Its code is {code}."
    ));
    let timeout = Duration::from_secs(args.timeout_s.into());
    let device = Device::connect_app(&directory, &args.name, network, timeout, get_brief_options(context)).await?;
    let report_identity = async |session: &Session| {
        let status = session.get_status().await?;
        output.print_result(&json!({ "identity": status.identity, "key": status.key }), || {
            format!(
                "This is now an app of {}, with {}.",
                escape_line(&status.name),
                format_count(status.feed_count, "feed")
            )
        })
    };
    Session::from_device(context, device, None).await?.run(report_identity).await
}

pub async fn approve_request(session: &Session, ApproveArgs { ticket, feeds }: ApproveArgs) -> anyhow::Result<()> {
    if feeds.is_empty() {
        let request: AppRequestDescription =
            session.client.post("/v1/app-requests", &TicketRequest { ticket, timeout_s: None }).await?;
        session.output.print_result(&request, || {
            format!("The app calls itself {}, and its code is {}.", escape_line(&request.name), request.code)
        })?;
        return Err(create_error("nothing was approved", "if your app shows that code, repeat this with --feed FEED"));
    }
    let app: App =
        session.client.post("/v1/app-approvals", &AppApprovalRequest { ticket, feeds, timeout_s: None }).await?;
    session.output.print_result(&app, || {
        let (name, feeds) = (escape_line(&app.name), format_count(app.feeds.len() as u64, "feed"));
        format!("{name} can now read and post in {feeds}. `tangle app revoke {}` ends that.", shorten_id(&app.key))
    })
}
