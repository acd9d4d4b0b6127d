//! `tangle network create-key`, `remove-key` and `keys`.

use std::path::Path;

use anyhow::Context as _;
use serde_json::json;
use tangle_core::PublicKey;
use tangle_relay::operator::{KeyRole, NetworkDirectory, NetworkStatus};

use crate::context::Context;
use crate::error::create_error;

const KEY_CHANGE_NOTE: &str = "the key is replaced, but `tangle network status` has yet to complete that";

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Role {
    /// Replaces the key that signs rosters
    Operator,
    /// Names or replaces the key that survives the operator key's loss or theft
    Backup,
    /// Adds a key that can only read the status
    Status,
}

pub fn create_key(
    directory: &mut NetworkDirectory,
    role: Role,
    path: &Path,
    kept_relays: &[String],
    context: &Context,
) -> anyhow::Result<()> {
    let (role, advice) = match role {
        Role::Operator => (KeyRole::Operator, "Use it from now on: the previous operator key no longer works."),
        Role::Backup => (
            KeyRole::Backup,
            "Keep it offline, in two places: from now on, only it can replace the operator key or itself.",
        ),
        Role::Status => {
            (KeyRole::Status, "It can run `tangle network status`, `homes` and `keys`, and change nothing.")
        }
    };
    if role != KeyRole::Operator && !kept_relays.is_empty() {
        return Err(create_error("--keep-relay needs the role `operator`", "replace the stolen operator key first"));
    }
    let relays = directory.find_known_relays(kept_relays)?;
    let (key, roster_version) = (directory.create_key(role, path, &relays)?, directory.get_roster().roster.version);
    if !relays.is_empty() {
        super::recovery::restore_leader(directory).context(KEY_CHANGE_NOTE)?;
    }
    if role != KeyRole::Status && directory.has_replaced_key() {
        let status = directory.update_roster().context(KEY_CHANGE_NOTE)?;
        retire_replaced_keys(directory, &status, context)?;
    }
    let result = json!({ "key": key, "role": role, "directory": path, "roster_version": roster_version });
    context.output.print_result(&result, || {
        format!("Roster {roster_version} names the key {key}, whose network directory is {}.\n{advice}", path.display())
    })
}

pub fn retire_replaced_keys(
    directory: &NetworkDirectory,
    status: &NetworkStatus,
    context: &Context,
) -> anyhow::Result<()> {
    if !directory.retire_replaced_keys(status).context(KEY_CHANGE_NOTE)? {
        context.output.print_note(
            "A relay that has missed the key change can still pass on the replaced key's blocks and vouches. Start or \
             remove the unreachable relays, and run `tangle network status`.",
        );
    }
    Ok(())
}

pub fn remove_key(directory: &mut NetworkDirectory, key: &PublicKey, context: &Context) -> anyhow::Result<()> {
    directory.remove_status_key(key)?;
    let roster_version = directory.get_roster().roster.version;
    context.output.print_result(&json!({ "key": key, "roster_version": roster_version }), || {
        format!("Removed the key in roster {roster_version}.")
    })
}

pub fn list_keys(directory: &mut NetworkDirectory, context: &Context) -> anyhow::Result<()> {
    super::update_roster_unless_offline(directory, context)?;
    let (keys, own_key) = (directory.list_keys(), directory.get_operator_key().public_key());
    let describe_key =
        |&(role, key): &(KeyRole, PublicKey)| json!({ "role": role, "key": key, "is_own": key == own_key });
    context.output.print_result(&json!({ "keys": Vec::from_iter(keys.iter().map(describe_key)) }), || {
        let format_key = |(role, key): &(KeyRole, PublicKey)| {
            let suffix = if *key == own_key { "  (this directory)" } else { "" };
            format!("{:8}  {key}{suffix}", format!("{role:?}").to_lowercase())
        };
        Vec::from_iter(keys.iter().map(format_key)).join("\n")
    })
}
