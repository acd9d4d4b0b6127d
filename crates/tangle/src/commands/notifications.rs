//! `tangle notifications`.

use std::path::PathBuf;

use anyhow::Context as _;
use axum::http::Method;
use tangle_api::types::{NotificationList, PushSubscription, PushSubscriptionRequest};

use super::log::format_post;
use crate::context::Context;
use crate::output::escape_line;
use crate::output::format::{format_variant, shorten_id};
use crate::session::{Session, run_synced};

const SUBSCRIPTION_PATH: &str = "/v1/push-subscription";

/// List the unread replies, mentions and private messages, or set this device's Web Push subscription
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tangle notifications\n  tangle notifications --unsubscribe")]
pub struct Args {
    /// A JSON file with `endpoint`, `keys` and `vapid_keys`; the page subscribes by itself
    #[arg(long, value_name = "FILE", conflicts_with = "unsubscribe")]
    subscribe: Option<PathBuf>,
    /// End the subscription
    #[arg(long)]
    unsubscribe: bool,
}

pub async fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let subscription: PushSubscription = if let Some(path) = args.subscribe {
        let bytes = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let request: PushSubscriptionRequest =
            serde_json::from_slice(&bytes).with_context(|| format!("{} is not a push subscription", path.display()))?;
        run_synced(context, async |session| session.client.call_with(Method::PUT, SUBSCRIPTION_PATH, &request).await)
            .await?
    } else if args.unsubscribe {
        run_synced(context, async |session| session.client.call(Method::DELETE, SUBSCRIPTION_PATH).await).await?
    } else {
        return run_synced(context, list_notifications).await;
    };
    context.output.print_result(&subscription, || match &subscription.endpoint {
        Some(endpoint) => format!("This device's notifications go to {}.", escape_line(endpoint)),
        None => "This device has no push subscription.".to_owned(),
    })
}

async fn list_notifications(session: &Session) -> anyhow::Result<()> {
    session.exchange_read_state().await?;
    let (list, palette): (NotificationList, _) =
        (session.client.get("/v1/notifications").await?, session.output.palette);
    session.output.print_result(&list, || {
        let entries = list.notifications.iter().map(|notification| {
            let label = format!("[{} in {}]", format_variant(notification.kind), shorten_id(&notification.post.feed));
            format!("{}  {}", palette.paint_dim(label), format_post(&notification.post, palette))
        });
        if list.notifications.is_empty() {
            "Nothing unread concerns you.".to_owned()
        } else {
            Vec::from_iter(entries).join("\n")
        }
    })
}
