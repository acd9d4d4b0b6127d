//! The commands and API calls that `bench operations` times, with placeholders for their arguments.
//!
//! Left out are those that run until interrupted or do not open a device's existing store. `bench new-device` times the
//! transfer that follows `init --link` and `init --recover`.

use std::cell::Cell;

use anyhow::{Context, Result, bail};
use tangle_core::PostId;
use tangle_harness::Device;

use super::fixture::Fixture;

/// An operation with this placeholder must fail.
pub const UNKNOWN_POST: &str = "$UNKNOWN_POST";

pub const COMMANDS: &[&str] = &[
    "status",
    "doctor",
    "sync",
    "contact",
    "name",
    "name Lin",
    "device list",
    "device notify",
    "feed list",
    "feed show $FEED",
    "feed show $SMALL_FEED_NAME",
    "feed read $FEED",
    "feed mute $FEED",
    "feed members $FEED",
    "feed create Garden",
    "feed follow $SMALL_FEED",
    "feed unfollow $NEW_FEED",
    "feed grant $FEED $CONTACT",
    "feed revoke $FEED $NEW_MEMBER",
    "feed restore $FEED --list",
    "feed invite $FEED",
    "feed invites $FEED",
    "feed withdraw $FEED $NEW_INVITE",
    "log $FEED -n 100",
    "log $SMALL_FEED_NAME",
    "search text",
    "post $FEED text",
    "post $SMALL_FEED_NAME text",
    "post $FEED text --reply-to $POST_PREFIX",
    "edit $NEW_POST_PREFIX text",
    "delete $NEW_POST_PREFIX",
    "edit $NEW_SMALL_POST_PREFIX text",
    "hide $NEW_POST_PREFIX",
    "explain $POST",
    "explain $POST_PREFIX",
    "explain $UNKNOWN_POST",
    "export $ARCHIVE --force --feed $SMALL_FEED",
    "import $ARCHIVE",
    "app add bot --feed $SMALL_FEED",
    "app list",
    "app revoke $NEW_APP",
    "device revoke $NEW_DEVICE",
    "connect $NETWORK",
    "feed join $NEW_TICKET",
    "feed leave $NEW_JOINED_FEED",
    "sync $PEER",
    "export $ARCHIVE --force",
];

/// A method, a path and an optional body.
pub const CALLS: &[&str] = &[
    "GET /v1/status",
    "GET /v1/doctor",
    r#"PUT /v1/profile {"name":"Lin"}"#,
    "GET /v1/devices",
    "POST /v1/devices/invites {}",
    "POST /v1/key-notices",
    "GET /v1/feeds",
    "GET /v1/feeds/$FEED",
    "GET /v1/feeds/$SMALL_FEED_PREFIX",
    r#"POST /v1/feeds {"name":"Garden"}"#,
    "PUT /v1/feeds/$SMALL_FEED/subscription",
    "DELETE /v1/feeds/$NEW_FEED/subscription",
    "PUT /v1/feeds/$FEED/read-marker",
    r#"PATCH /v1/feeds/$FEED {"is_muted":false}"#,
    "GET /v1/feeds/$FEED/members",
    r#"POST /v1/feeds/$FEED/grants {"identities":["$CONTACT"],"role":"writer"}"#,
    r#"POST /v1/feeds/$FEED/revocations {"identities":["$NEW_MEMBER"]}"#,
    "GET /v1/feeds/$FEED/lapsed-members",
    "POST /v1/feeds/$FEED/invites {}",
    "GET /v1/feeds/$FEED/invites",
    "DELETE /v1/feeds/$FEED/invites/$NEW_INVITE",
    "GET /v1/joins",
    "GET /v1/search?q=text",
    r#"POST /v1/feeds/$FEED/posts {"text":"text"}"#,
    r#"POST /v1/feeds/$FEED/posts {"text":"text","type":"rota.shift","data":{"day":3}}"#,
    r#"POST /v1/feeds/$FEED/posts?wait=saved {"text":"text"}"#,
    r#"POST /v1/feeds/$FEED/posts/batch {"posts":[{"text":"one"},{"text":"two"}]}"#,
    "GET /v1/feeds/$FEED/posts?limit=100&before=end",
    "GET /v1/feeds/$FEED/posts?limit=100&before=$POST",
    "GET /v1/feeds/$FEED/posts?limit=100",
    "GET /v1/posts/$POST",
    "GET /v1/posts/$POST_PREFIX",
    "GET /v1/posts/$UNKNOWN_POST",
    "GET /v1/posts/$POST/explanation",
    "GET /v1/posts/$POST/neighborhood",
    r#"PATCH /v1/posts/$NEW_POST {"text":"text"}"#,
    "DELETE /v1/posts/$NEW_POST",
    r#"PUT /v1/posts/$NEW_POST/visibility {"is_hidden":true}"#,
    r#"POST /v1/apps {"name":"bot","feeds":["$SMALL_FEED"]}"#,
    "GET /v1/apps",
    "DELETE /v1/apps/$NEW_APP",
    "DELETE /v1/devices/$NEW_DEVICE",
    r#"PUT /v1/network {"is_online":true,"ticket":"$NETWORK"}"#,
    r#"POST /v1/joins {"ticket":"$NEW_TICKET"}"#,
    "POST /v1/feeds/$NEW_JOINED_FEED/leave",
    r#"POST /v1/sync {"peer":"$PEER"}"#,
];

/// The length of an ID as `tangle log` prints it.
const PREFIX_LENGTH: usize = 10;

/// Gives placeholders their values. Those that start with `NEW` run a command, with or without a daemon.
pub struct Placeholders<'a> {
    pub fixture: &'a Fixture,
    /// A post from the middle of the generated feed.
    pub post: PostId,
    /// How many of the fixture's new devices have been handed out.
    pub used_device_count: &'a Cell<usize>,
}

impl Placeholders<'_> {
    pub fn expand_word(&self, word: &str) -> Result<String> {
        let Some(start) = word.find('$') else { return Ok(word.to_owned()) };
        let rest = word[start + 1..].trim_start_matches(|letter: char| letter.is_ascii_uppercase() || letter == '_');
        let value = self.create_value(&word[start..word.len() - rest.len()])?;
        Ok(format!("{}{value}{}", &word[..start], self.expand_word(rest)?))
    }

    fn create_value(&self, placeholder: &str) -> Result<String> {
        if let Some(placeholder) = placeholder.strip_suffix("_PREFIX") {
            return Ok(self.create_value(placeholder)?[..PREFIX_LENGTH].to_owned());
        }
        let Fixture { harness, device, neighbor, feed, small_feeds, network, new_devices, .. } = self.fixture;
        let read_field = |device: &Device, arguments: &[&str], field: &str| {
            let value = device.run_json(arguments)?[field].as_str().map(str::to_owned);
            value.with_context(|| format!("`{}` printed no {field}", arguments.join(" ")))
        };
        let create_id = |arguments: &[&str]| read_field(device, arguments, "id");
        Ok(match placeholder {
            "$FEED" => feed.clone(),
            "$SMALL_FEED" => small_feeds[0].clone(),
            "$SMALL_FEED_NAME" => "Feed 0".to_owned(),
            "$POST" => self.post.to_string(),
            UNKNOWN_POST => PostId([7; 32]).to_string(),
            "$CONTACT" => neighbor.api.get_status()?.contact,
            "$ARCHIVE" => harness.get_directory().join("archive").display().to_string(),
            "$NEW_FEED" => create_id(&["feed", "create", "Garden"])?,
            "$NEW_POST" => create_id(&["post", feed, "text"])?,
            "$NEW_SMALL_POST" => create_id(&["post", &small_feeds[0], "text"])?,
            "$NEW_INVITE" => create_id(&["feed", "invite", feed])?,
            "$NETWORK" => network.ticket.clone(),
            "$PEER" => read_field(neighbor, &["status"], "peer_ticket")?,
            "$NEW_APP" => read_field(device, &["app", "add", "bot", "--feed", &small_feeds[0]], "key")?,
            "$NEW_DEVICE" => {
                new_devices[self.used_device_count.replace(self.used_device_count.get() + 1)].account.key.clone()
            }
            "$NEW_TICKET" => {
                read_field(neighbor, &["feed", "invite", &neighbor.api.create_feed("Shed", false)?], "ticket")?
            }
            "$NEW_JOINED_FEED" => read_field(device, &["feed", "join", &self.create_value("$NEW_TICKET")?], "feed")?,
            "$NEW_MEMBER" => {
                create_id(&["feed", "grant", feed, &self.create_value("$CONTACT")?])?;
                neighbor.account.identity.clone()
            }
            _ => bail!("unknown placeholder {placeholder}"),
        })
    }
}
