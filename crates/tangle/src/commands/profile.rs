//! `tangle name` and `tangle contact`: how others see and find the person.

use axum::http::Method;
use serde_json::json;
use tangle_api::types::{IdResponse, NameRequest};

use crate::context::Context;
use crate::output::escape_line;
use crate::session::run_synced;

const CONTACT_EXAMPLES: &str = "\
Examples:
  tangle contact > wu-lin.txt
  tangle feed grant Garden \"$(cat wu-lin.txt)\"      on the admin's device";

/// Show or change your display name
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle name\n  tangle name \"吴琳\"")]
pub struct NameArgs {
    /// The new name, in all of your feeds
    name: Option<String>,
}

/// Print your contact, with which an admin can give you a role, even offline
#[derive(clap::Args)]
#[command(after_help = CONTACT_EXAMPLES)]
pub struct ContactArgs {}

pub async fn run_name(args: NameArgs, context: &Context) -> anyhow::Result<()> {
    let status = run_synced(context, async |session| {
        if let Some(name) = args.name {
            session.client.call_with::<IdResponse>(Method::PUT, "/v1/profile", &NameRequest { name }).await?;
        }
        session.get_status().await
    });
    let name = status.await?.name;
    context.output.print_result(&json!({ "name": name }), || escape_line(&name))
}

pub async fn run_contact(_args: ContactArgs, context: &Context) -> anyhow::Result<()> {
    let status = run_synced(context, async |session| session.get_status().await).await?;
    let result = json!({ "identity": status.identity, "contact": status.contact });
    context.output.print_result(&result, || status.contact.clone())
}
