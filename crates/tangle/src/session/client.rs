//! Calls to the device's HTTP API, over a socket or straight into the router.

use anyhow::Context;
use axum::Router;
use axum::body::Body;
use axum::http::{Method, Request, header};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tangle_api::types::Problem;
use tower::ServiceExt;

use crate::error::{ApiProblem, WithHint, create_error, find_hint};

const JSON_TYPE: &str = "application/json";

#[derive(Clone)]
pub struct Client {
    pub url: String,
    token: String,
    transport: Transport,
}

#[derive(Clone)]
enum Transport {
    Socket(Box<hyper_util::client::legacy::Client<HttpConnector, Body>>),
    Router(Router),
}

/// Encodes a name or ID, as the user typed it, for a path segment or a query value.
pub fn encode_component(text: &str) -> String {
    utf8_percent_encode(text.trim(), NON_ALPHANUMERIC).to_string()
}

impl Client {
    pub fn connect(url: String, token: String) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = hyper_util::client::legacy::Client::builder(TokioExecutor::new()).build(connector);
        Self { url, token, transport: Transport::Socket(client.into()) }
    }

    pub fn from_router(router: Router, token: String) -> Self {
        Self { url: "http://localhost".to_owned(), token, transport: Transport::Router(router) }
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        self.call(Method::GET, path).await
    }

    pub async fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> anyhow::Result<T> {
        self.call_with(Method::POST, path, body).await
    }

    /// Sends a request without a body. An empty response parses as `()`.
    pub async fn call<T: DeserializeOwned>(&self, method: Method, path: &str) -> anyhow::Result<T> {
        read_json(self.open_stream(method, path).await?).await
    }

    pub async fn call_with<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> anyhow::Result<T> {
        read_json(self.send_request(method, path, Some(JSON_TYPE), serde_json::to_vec(body)?.into()).await?).await
    }

    /// Sends a request without a body, and returns the response's body unread.
    pub async fn open_stream(&self, method: Method, path: &str) -> anyhow::Result<Body> {
        self.send_request(method, path, None, Body::empty()).await
    }

    pub async fn upload<T: DeserializeOwned>(&self, path: &str, media_type: &str, body: Body) -> anyhow::Result<T> {
        read_json(self.send_request(Method::POST, path, Some(media_type), body).await?).await
    }

    /// Turns a problem response into an error with its hint.
    async fn send_request(
        &self,
        method: Method,
        path: &str,
        content_type: Option<&str>,
        body: Body,
    ) -> anyhow::Result<Body> {
        let route = path.split('?').next().unwrap_or(path);
        if route.ends_with('/') || route.contains("//") {
            return Err(create_error("an argument is empty", "pass a name or an ID prefix"));
        }
        let mut request = Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.url))
            .header(header::HOST, self.url.trim_start_matches("http://"))
            .header(header::TE, "trailers")
            .header(header::AUTHORIZATION, format!("Bearer {}", self.token));
        if let Some(content_type) = content_type {
            request = request.header(header::CONTENT_TYPE, content_type);
        }
        let request = request.body(body)?;
        let response = match &self.transport {
            Transport::Router(router) => router.clone().oneshot(request).await?,
            Transport::Socket(client) => {
                let response = client.request(request).await.context("the daemon stopped answering");
                response.with_hint("it may have carried out the command; check before you repeat it")?.map(Body::new)
            }
        };
        let status = response.status();
        if status.is_success() {
            return Ok(response.into_body());
        }
        let problem: Problem = read_json(response.into_body()).await.with_context(|| format!("{path}: {status}"))?;
        let hint = find_hint(&problem.cause, &problem.detail).or(problem.hint.as_deref());
        let error = ApiProblem { cause: problem.cause, detail: problem.detail };
        match hint {
            Some(hint) => Err(error).with_hint(hint),
            None => Err(error.into()),
        }
    }
}

async fn read_json<T: DeserializeOwned>(body: Body) -> anyhow::Result<T> {
    let bytes = axum::body::to_bytes(body, usize::MAX).await.context("the daemon's response is incomplete")?;
    serde_json::from_slice(if bytes.is_empty() { b"null" } else { &bytes })
        .context("the daemon's response is not what this version expects")
        .with_hint("restart the daemon, so that it runs the same version as this command")
}
