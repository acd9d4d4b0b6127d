//! `tangle device`: the person's devices.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::http::Method;
use tangle_api::types::{
    DeviceInvite, DeviceInviteRequest, DeviceKey, DeviceList, DevicePairing, IdsResponse, KeyLevel,
    KeyRevocationResponse, TicketRequest,
};
use tangle_device::limits::DEVICE_INVITE_LIFETIME;
use tangle_device::view::matches_key;

use super::ticket::print_ticket;
use super::warnings::{check_cascade, format_unreachable_homes, print_access_warnings, print_revoked_changes};
use crate::context::Context;
use crate::error::create_error;
use crate::output::format::{format_count, format_table, format_time, format_variant, shorten_id};
use crate::output::{escape_line, print_to_stderr};
use crate::session::{ServerOptions, Session, encode_component, run_synced};
use crate::signal::ShutdownSignal;

const EXAMPLES: &str = "\
Examples:
  tangle device invite                 then, on the new device: tangle init --link TICKET
  tangle device list
  tangle device revoke k3f9x           a lost device
  tangle device revoke k3f9x --cascade a stolen one: also remove the keys and members that it added
  tangle init --recover --network TICKET
                                       a stolen `manage` device, which can revoke this one in return";

/// The new device's first sync counts as over once this device sends at most `IDLE_BYTES`, which covers heartbeats, in
/// `IDLE_INTERVAL`.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_BYTES: u64 = 512;

/// Pair, list and revoke your devices
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print a single-use ticket that pairs another device
    ///
    /// This device must run when the ticket is used. Without a daemon, the command waits for that.
    Invite {
        /// Let the new device invite and revoke devices too
        #[arg(long)]
        manage: bool,
        /// A name for the new device, such as `laptop`; the members of your feeds can read it
        #[arg(long)]
        name: Option<String>,
        #[command(flatten)]
        server: ServerOptions,
    },
    /// List the devices' keys
    List,
    /// Revoke a device for good, in all of your feeds
    Revoke {
        /// A name or key prefix from `tangle device list`
        key: String,
        /// Also revoke the keys and members that the device added, directly or not
        #[arg(long)]
        cascade: bool,
        /// Let this device revoke itself although no `manage` device remains; only the 24 words can then pair or revoke a device
        #[arg(long)]
        force: bool,
    },
    /// Post the pending notices of revoked keys now, without catching up with a relay first
    ///
    /// A device posts them by itself once it has caught up. Members whom the revoked key added, and of whom this device
    /// has not heard, lose their roles; `tangle feed restore` brings them back.
    Notify,
}

pub async fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    match args.command {
        Command::Invite { manage, name, mut server } => {
            server.is_pairing = true;
            let level = if manage { KeyLevel::Manage } else { KeyLevel::Standard };
            let request = DeviceInviteRequest { level: Some(level), name };
            Session::open(context, Some(&server))
                .await?
                .run(async |session| invite_device(session, request).await)
                .await
        }
        Command::List => run_synced(context, list_devices).await,
        Command::Revoke { key, cascade, force } => {
            let revoke = async |session: &Session| {
                if !force {
                    check_manage_key_remains(session, &key, cascade).await?;
                }
                revoke_device(session, &key, cascade).await
            };
            run_synced(context, revoke).await
        }
        Command::Notify => run_synced(context, notify_feeds).await,
    }
}

async fn invite_device(session: &Session, request: DeviceInviteRequest) -> anyhow::Result<()> {
    let mut shutdown = ShutdownSignal::install()?;
    session.catch_up().await?;
    let invite: DeviceInvite = session.client.post("/v1/devices/invites", &request).await?;
    let instructions =
        "On the new device, run `tangle init --link TICKET`. Whoever does so first, within an hour, can post as you.";
    print_ticket(session, &invite, &invite.ticket, instructions).await?;
    if session.server.is_none() {
        return Ok(());
    }
    session.output.print_note("Waiting for the new device.");
    tokio::select! {
        () = shutdown.wait() => Ok(()),
        result = wait_for_pairing(session, invite.ticket) => result,
    }
}

async fn wait_for_pairing(session: &Session, ticket: String) -> anyhow::Result<()> {
    let request = TicketRequest { ticket, timeout_s: Some(DEVICE_INVITE_LIFETIME.as_secs().try_into()?) };
    let pairing: DevicePairing = session.client.post("/v1/devices/links", &request).await?;
    let Some(key) = &pairing.key else {
        return Err(create_error("no device has used the ticket", "run `tangle device invite` again"));
    };
    session.flush_outbox().await?;
    session.output.print_result(&pairing, || format!("Paired the device {}.", shorten_id(key)))?;
    // Without a relay, this process is the new device's only source of the feeds.
    loop {
        let bytes_sent = session.get_status().await?.bytes_sent;
        tokio::time::sleep(IDLE_INTERVAL).await;
        if session.get_status().await?.bytes_sent <= bytes_sent + IDLE_BYTES {
            break;
        }
    }
    if let Some(server) = &session.server {
        server.wait_for_commands().await;
    }
    Ok(())
}

async fn list_devices(session: &Session) -> anyhow::Result<()> {
    let mut list: DeviceList = session.client.get("/v1/devices").await?;
    list.devices.sort_by_key(|device| device.added_at);
    session.output.print_result(&list, || {
        let rows = list.devices.iter().map(|device| {
            let state = if device.is_revoked { "revoked" } else { "live" };
            let state = format!("{state}{}", if device.is_this_device { ", this device" } else { "" });
            let state = device.name.as_deref().map_or(state.clone(), |name| format!("{state} ({})", escape_line(name)));
            [shorten_id(&device.key).to_owned(), format_variant(device.level), format_time(device.added_at), state]
        });
        format_table(["KEY", "LEVEL", "ADDED", "STATE"], rows)
    })
}

async fn check_manage_key_remains(session: &Session, query: &str, is_cascading: bool) -> anyhow::Result<()> {
    let DeviceList { devices } = session.client.get("/v1/devices").await?;
    let (query, is_live_manager) =
        (query.trim(), |device: &&DeviceKey| device.level == KeyLevel::Manage && !device.is_revoked);
    let is_named = |device: &&DeviceKey| matches_key(&device.key, device.name.as_deref(), query);
    let Some(own) = devices.iter().filter(is_live_manager).filter(is_named).find(|device| device.is_this_device) else {
        return Ok(());
    };
    // A key follows its issuer in the list.
    let mut revoked_keys = BTreeSet::from([&own.key]);
    for device in devices.iter().filter(|_| is_cascading) {
        revoked_keys.extend(revoked_keys.contains(&device.added_by).then_some(&device.key));
    }
    let managers = Vec::from_iter(devices.iter().filter(is_live_manager));
    match managers.len() {
        _ if managers.iter().any(|device| !revoked_keys.contains(&device.key)) => Ok(()),
        1 => Err(create_error(
            format!("{query} is this device, and your last one that can pair and revoke devices"),
            "check the key in `tangle device list`. To retire this device, first pair another with \
             `tangle device invite --manage`, or pass --force",
        )),
        _ => Err(create_error(
            format!("{query} is this device, and --cascade would revoke all others that can pair and revoke devices"),
            "run this command on one of those, leave out --cascade, or pass --force",
        )),
    }
}

async fn revoke_device(session: &Session, key: &str, is_cascading: bool) -> anyhow::Result<()> {
    let path = format!("/v1/devices/{}?cascade={is_cascading}", encode_component(key));
    let mut revocation: KeyRevocationResponse = session.client.call(Method::DELETE, &path).await?;
    // A notice waits for a relay, so without a network it would never be posted.
    if session.get_status().await?.network.is_none() {
        post_notices(session).await?;
        revocation.pending_notice_feeds.clear();
    }
    session.output.print_result(&revocation, || {
        let mut text = format_revocation("device", shorten_id(key), &revocation);
        let [revoked, remaining] = [true, false].map(|is_revoked| format_additions(&revocation, is_revoked));
        if !revoked.is_empty() {
            text += &format!("\nThat includes what it had added:\n{revoked}");
        }
        if !remaining.is_empty() {
            let next_step = match is_cascading {
                true => "Their grants arrived late, or you lack the right to remove them. Repeat the command, or ask the feed's owner.".to_owned(),
                false => format!("To revoke them too: tangle device revoke {} --cascade", shorten_id(&revocation.key)),
            };
            text += &format!("\nIt had added these, which stay:\n{remaining}\n{next_step}");
        }
        for feed in &revocation.former_members {
            text += &format!("\nIn {}, it or what it added had taken these roles:", escape_line(&feed.feed_name));
            for member in &feed.members {
                text += &format!("\n  {}, {}", escape_line(&member.name), format_variant(member.role));
            }
            text += &format!("\nTo see and restore them: tangle feed restore {} --list", shorten_id(&feed.feed));
        }
        text
    })?;
    print_recovery_advice(session, &revocation).await?;
    // The revocation has replaced the mailbox of the read state.
    session.exchange_read_state().await?;
    // A cascade also revokes other keys and admins.
    print_revoked_changes(session, (!is_cascading).then_some(("key", &revocation.key))).await?;
    print_access_warnings(session).await?;
    let remaining_counts =
        revocation.added_members.iter().map(|feed| feed.members.len() - feed.removed_identities.len());
    check_cascade(is_cascading, remaining_counts.sum())
}

/// A revocation is not final against another device that could manage devices.
async fn print_recovery_advice(session: &Session, revocation: &KeyRevocationResponse) -> anyhow::Result<()> {
    let DeviceList { devices } = session.client.get("/v1/devices").await?;
    let is_other_manager = |device: &DeviceKey| device.level == KeyLevel::Manage && !device.is_this_device;
    if devices.iter().any(|device| device.key == revocation.key && is_other_manager(device)) {
        let network = session.get_status().await?.network.map(|ticket| format!(" --network {ticket}"));
        print_to_stderr(&format!(
            "warning: that device could manage devices, so a thief who has it can revoke this one in return. If it was \
             stolen, only your 24 words end that. Stop any daemon, and run:\n  tangle init --recover{}",
            network.unwrap_or_default()
        ));
    }
    Ok(())
}

/// Reports success only if the homes have the revocation.
pub fn format_revocation(noun: &str, name: &str, revocation: &KeyRevocationResponse) -> String {
    let name = escape_line(name);
    match revocation.is_confirmed {
        true => format!("Revoked the {noun} {name}.{}", format_unreachable_homes(&revocation.unreachable_homes)),
        false => format!("Signed the revocation of the {noun} {name}. It is not in effect at the relays yet."),
    }
}

async fn notify_feeds(session: &Session) -> anyhow::Result<()> {
    let notices = post_notices(session).await?;
    session
        .output
        .print_result(&notices, || format!("Posted {}.", format_count(notices.ids.len() as u64, "notice")))?;
    session.flush_outbox().await?;
    print_access_warnings(session).await
}

async fn post_notices(session: &Session) -> anyhow::Result<IdsResponse> {
    session.client.call(Method::POST, "/v1/key-notices").await
}

/// Lists the added keys and members that are revoked too, or else those that stay.
fn format_additions(revocation: &KeyRevocationResponse, is_revoked: bool) -> String {
    let keys = revocation.added_keys.iter().filter(|key| key.is_revoked == is_revoked);
    let keys = keys.map(|key| format!("  the {} key {}", format_variant(key.level), shorten_id(&key.key)));
    let members = revocation.added_members.iter().flat_map(|feed| {
        let members =
            feed.members.iter().filter(move |member| feed.removed_identities.contains(&member.identity) == is_revoked);
        members.map(|member| {
            format!(
                "  {}, {} in {}",
                escape_line(&member.name),
                format_variant(member.role),
                escape_line(&feed.feed_name)
            )
        })
    });
    keys.chain(members).collect::<Vec<_>>().join("\n")
}
