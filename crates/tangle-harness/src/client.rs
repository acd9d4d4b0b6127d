//! A blocking client of a device's HTTP API.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use ureq::http;
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{DefaultConnector, NextTimeout};

use crate::error::{get_string, parse_json};
use crate::{DeviceEntry, Error, EventStream, Feed, FeedEntry, Member, Post, PostPage, Result, Status, SyncReport};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);

/// Cheap to clone. Clones share a pool of connections, and may be used from many threads.
#[derive(Clone)]
pub struct ApiClient {
    pub url: String,
    /// Sent as the bearer token, unless empty.
    pub token: String,
    /// For a whole request, except an event stream.
    pub timeout: Duration,
    agent: ureq::Agent,
}

/// Parses an IP address without a lookup. The default resolver starts a thread for each request that has a timeout.
#[derive(Debug)]
struct AddressResolver;

impl Resolver for AddressResolver {
    fn resolve(
        &self,
        uri: &http::Uri,
        config: &ureq::config::Config,
        timeout: NextTimeout,
    ) -> std::result::Result<ResolvedSocketAddrs, ureq::Error> {
        let Some(address) = uri.authority().and_then(|authority| authority.as_str().parse::<SocketAddr>().ok()) else {
            return DefaultResolver::default().resolve(uri, config, timeout);
        };
        let mut addresses = self.empty();
        addresses.push(address);
        Ok(addresses)
    }
}

/// A response of any status.
#[derive(Debug)]
pub struct Response {
    pub request: String,
    pub status: u16,
    pub headers: http::HeaderMap,
    pub body: String,
}

impl Response {
    /// Parses a successful response. An empty body is `null`.
    pub fn into_json<T: DeserializeOwned>(self) -> Result<T> {
        if !(200..300).contains(&self.status) {
            return Err(Error::Status { request: self.request, status: self.status, body: self.body });
        }
        parse_json(&self.request, if self.body.is_empty() { "null" } else { &self.body })
    }
}

impl ApiClient {
    pub fn new(url: &str, token: &str) -> Self {
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).max_redirects(0);
        let config = config.max_idle_connections(64).max_idle_connections_per_host(64).build();
        let agent = ureq::Agent::with_parts(config, DefaultConnector::default(), AddressResolver);
        Self { url: url.trim_end_matches('/').to_owned(), token: token.to_owned(), timeout: DEFAULT_TIMEOUT, agent }
    }

    /// Returns a client for the daemon that wrote `api.json` in `data_directory`.
    pub fn read_api_file(data_directory: &Path) -> Result<Self> {
        let file: Value = parse_json("api.json", &std::fs::read_to_string(data_directory.join("api.json"))?)?;
        Ok(Self::new(&get_string(&file, "url")?, &get_string(&file, "token")?))
    }

    /// Returns the body of a successful response that is not text.
    pub fn get_bytes(&self, path: &str) -> Result<Vec<u8>> {
        let request = format!("GET {}{path}", self.url);
        let result = self.start_request("GET", path, &[], &[], Some(self.timeout)).and_then(|response| {
            Ok((response.status().as_u16(), response.into_body().into_with_config().limit(u64::MAX).read_to_vec()?))
        });
        match result {
            Ok((200, body)) => Ok(body),
            Ok((status, body)) => Err(Error::Status { request, status, body: String::from_utf8_lossy(&body).into() }),
            Err(cause) => Err(Error::Transport { request, cause: cause.into() }),
        }
    }

    /// Sends any request. An error status is not an error here.
    pub fn send_request(&self, method: &str, path: &str, headers: &[(&str, &str)], body: &[u8]) -> Result<Response> {
        let request = format!("{method} {}{path}", self.url);
        let result = self.start_request(method, path, headers, body, Some(self.timeout)).and_then(|response| {
            let (parts, body) = response.into_parts();
            Ok((parts, body.into_with_config().limit(u64::MAX).read_to_string()?))
        });
        match result {
            Ok((parts, body)) => Ok(Response { request, status: parts.status.as_u16(), headers: parts.headers, body }),
            Err(cause) => Err(Error::Transport { request, cause: cause.into() }),
        }
    }

    fn start_request(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: &[u8],
        timeout: Option<Duration>,
    ) -> std::result::Result<http::Response<ureq::Body>, ureq::Error> {
        let mut builder = http::Request::builder().method(method).uri(format!("{}{path}", self.url));
        if !self.token.is_empty() {
            builder = builder.header("Authorization", format!("Bearer {}", self.token));
        }
        if !body.is_empty() && headers.iter().all(|(name, _)| *name != "Content-Type") {
            builder = builder.header("Content-Type", "application/json");
        }
        let builder = headers.iter().fold(builder, |builder, (name, value)| builder.header(*name, *value));
        if body.is_empty() && !matches!(method, "POST" | "PUT" | "PATCH") {
            return self.agent.run(self.agent.configure_request(builder.body(())?).timeout_global(timeout).build());
        }
        self.agent.run(self.agent.configure_request(builder.body(body)?).timeout_global(timeout).build())
    }

    /// Sends `body` as JSON, or no body if it is `null`, and parses a successful response.
    pub fn call<T: DeserializeOwned>(&self, method: &str, path: &str, body: Value) -> Result<T> {
        let body = if body.is_null() { String::new() } else { body.to_string() };
        self.send_request(method, path, &[], body.as_bytes())?.into_json()
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.call("GET", path, Value::Null)
    }

    /// Like [`Self::call`], and returns one field of the response.
    fn call_for_field<T: DeserializeOwned>(&self, method: &str, path: &str, body: Value, field: &str) -> Result<T> {
        parse_json(
            &format!("{method} {path}, field {field}"),
            &self.call::<Value>(method, path, body)?[field].to_string(),
        )
    }

    pub fn get_status(&self) -> Result<Status> {
        self.get("/v1/status")
    }

    pub fn set_online(&self, is_online: bool) -> Result<()> {
        self.call::<Value>("PUT", "/v1/network", json!({ "is_online": is_online })).map(drop)
    }

    pub fn set_background(&self, is_background: bool) -> Result<()> {
        self.call::<Value>("PUT", "/v1/network", json!({ "is_online": true, "is_background": is_background })).map(drop)
    }

    /// Syncs directly with the device behind `peer`.
    pub fn sync_with(&self, peer: &ApiClient) -> Result<SyncReport> {
        self.call("POST", "/v1/sync", json!({ "peer": peer.get_status()?.peer_ticket }))
    }

    /// The environment variable `TANGLE_FEED_FORMAT` selects the post format.
    pub fn create_feed(&self, name: &str, is_public: bool) -> Result<String> {
        let mut request = json!({ "name": name, "is_public": is_public });
        if let Ok(format) = std::env::var("TANGLE_FEED_FORMAT") {
            // The daemon refuses a value that is no format.
            request["format"] = serde_json::from_str(&format).unwrap_or(Value::String(format));
        }
        self.call_for_field("POST", "/v1/feeds", request, "id")
    }

    pub fn list_feeds(&self) -> Result<Vec<FeedEntry>> {
        self.call_for_field("GET", "/v1/feeds", Value::Null, "feeds")
    }

    pub fn follow_feed(&self, feed: &str) -> Result<()> {
        self.call::<Value>("PUT", &format!("/v1/feeds/{feed}/subscription"), Value::Null).map(drop)
    }

    pub fn get_feed(&self, feed: &str) -> Result<Feed> {
        self.get(&format!("/v1/feeds/{feed}"))
    }

    pub fn list_members(&self, feed: &str) -> Result<Vec<Member>> {
        self.call_for_field("GET", &format!("/v1/feeds/{feed}/members"), Value::Null, "members")
    }

    /// `identities` are identity IDs or contacts. Returns the ID of the grant.
    pub fn grant_role(&self, feed: &str, identities: &[&str], role: &str) -> Result<String> {
        let body = json!({ "identities": identities, "role": role });
        self.call_for_field("POST", &format!("/v1/feeds/{feed}/grants"), body, "id")
    }

    /// Grants `role` to the person behind `member` by contact, and makes that person follow `feed`.
    pub fn add_member(&self, feed: &str, member: &ApiClient, role: &str) -> Result<String> {
        let grant = self.grant_role(feed, &[&member.get_status()?.contact], role)?;
        member.follow_feed(feed)?;
        Ok(grant)
    }

    pub fn revoke_members(&self, feed: &str, identities: &[&str]) -> Result<String> {
        self.call_for_field("POST", &format!("/v1/feeds/{feed}/revocations"), json!({ "identities": identities }), "id")
    }

    /// Returns once the post is on the device's disk.
    pub fn publish(&self, feed: &str, text: &str) -> Result<Post> {
        self.call("POST", &format!("/v1/feeds/{feed}/posts"), json!({ "text": text }))
    }

    /// Returns once the post has two receipts.
    pub fn publish_saved(&self, feed: &str, text: &str) -> Result<Post> {
        self.call("POST", &format!("/v1/feeds/{feed}/posts?wait=saved"), json!({ "text": text }))
    }

    /// Publishes any number of posts, in batches of 1,000, and returns their IDs.
    pub fn publish_batch(&self, feed: &str, texts: &[impl AsRef<str>]) -> Result<Vec<String>> {
        let mut ids = Vec::with_capacity(texts.len());
        for batch in texts.chunks(1000) {
            let posts: Vec<_> = batch.iter().map(|text| json!({ "text": text.as_ref() })).collect();
            let path = format!("/v1/feeds/{feed}/posts/batch");
            ids.extend(self.call_for_field::<Vec<String>>("POST", &path, json!({ "posts": posts }), "ids")?);
        }
        Ok(ids)
    }

    /// Returns the whole timeline, in display order.
    pub fn list_posts(&self, feed: &str) -> Result<Vec<Post>> {
        let (mut posts, mut query) = (Vec::new(), String::new());
        loop {
            let page: PostPage = self.get(&format!("/v1/feeds/{feed}/posts?limit=1000{query}"))?;
            posts.extend(page.posts);
            let Some(next) = page.next else { return Ok(posts) };
            query = format!("&after={next}");
        }
    }

    /// Returns a post of any kind, with `verdict`, `parents` and the rest.
    pub fn get_post(&self, id: &str) -> Result<Value> {
        self.get(&format!("/v1/posts/{id}"))
    }

    pub fn is_saved(&self, id: &str) -> Result<bool> {
        self.call_for_field("GET", &format!("/v1/posts/{id}"), Value::Null, "is_saved")
    }

    pub fn list_devices(&self) -> Result<Vec<DeviceEntry>> {
        self.call_for_field("GET", "/v1/devices", Value::Null, "devices")
    }

    /// Returns the ticket for `tangle init --link`.
    pub fn invite_device(&self, level: &str) -> Result<String> {
        self.call_for_field("POST", "/v1/devices/invites", json!({ "level": level }), "ticket")
    }

    pub fn revoke_device(&self, key: &str) -> Result<String> {
        self.call_for_field("DELETE", &format!("/v1/devices/{key}"), Value::Null, "id")
    }

    /// Opens `/v1/events`, after the event with the ID `after` if given.
    pub fn open_events(&self, after: Option<&str>) -> Result<EventStream> {
        let path = after.map_or_else(|| "/v1/events".to_owned(), |after| format!("/v1/events?after={after}"));
        let request = format!("GET {}{path}", self.url);
        match self.start_request("GET", &path, &[], &[], None) {
            Ok(response) if response.status() == 200 => Ok(EventStream::start(response.into_body().into_reader())),
            Ok(mut response) => {
                let body = response.body_mut().read_to_string().unwrap_or_default();
                Err(Error::Status { request, status: response.status().as_u16(), body })
            }
            Err(cause) => Err(Error::Transport { request, cause: cause.into() }),
        }
    }
}
