//! The guards in front of the routes: `Host`, `Origin` and the bearer token.

use std::net::IpAddr;

use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;

use crate::caller::Caller;
use crate::error::{ApiError, ApiResult};
use crate::server::ApiState;

/// Returns a new random bearer token.
pub fn generate_token() -> String {
    blake3::Hash::from_bytes(rand::random()).to_hex().to_string()
}

/// Refuses the requests that another web site can make a browser send.
pub(crate) async fn check_origin(State(state): State<ApiState>, request: Request, next: Next) -> ApiResult<Response> {
    check_origin_headers(request.headers(), state.is_loopback_only)?;
    Ok(next.run(request).await)
}

fn check_origin_headers(headers: &HeaderMap, is_loopback_only: bool) -> ApiResult<()> {
    let get_header = |name| headers.get(name).map(|value| String::from_utf8_lossy(value.as_bytes()));
    // Browsers always send `Host`. Calls within the process do not.
    let host = get_header(header::HOST);
    if let Some(host) = host.as_deref().filter(|host| !is_own_host(host, is_loopback_only)) {
        return Err(ApiError::new(StatusCode::FORBIDDEN, "foreign_host", format!("Host {host:?} is not this device"))
            .with_hint("address the API by its IP address or as localhost"));
    }
    let own_origin = host.map(|host| format!("http://{host}"));
    match get_header(header::ORIGIN) {
        Some(origin) if own_origin.is_none_or(|own_origin| !own_origin.eq_ignore_ascii_case(&origin)) => {
            let detail = format!("Origin {origin:?} is not this device's web page");
            Err(ApiError::new(StatusCode::FORBIDDEN, "foreign_origin", detail))
        }
        _ => Ok(()),
    }
}

/// DNS rebinding needs a name, so `localhost` is the only one accepted. Any port is, for the sake of SSH forwarding.
fn is_own_host(host: &str, is_loopback_only: bool) -> bool {
    let Ok(authority) = host.parse::<Authority>() else { return false };
    match authority.host().trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(address) => address.is_loopback() || !is_loopback_only,
        Err(_) => authority.host().eq_ignore_ascii_case("localhost"),
    }
}

/// Admits the device's token and live apps' tokens, and gives the handler its [`Caller`].
pub(crate) async fn authenticate(
    State(state): State<ApiState>,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    let create_error = |detail| {
        ApiError::new(StatusCode::UNAUTHORIZED, "unauthorized", detail)
            .with_hint("send `Authorization: Bearer TOKEN` with the token in the data directory's api.json")
    };
    let token = get_bearer_token(request.headers()).ok_or_else(|| create_error("the request has no bearer token"))?;
    // Hashes compare in constant time.
    let app = if blake3::hash(token.as_bytes()) == blake3::hash(state.token.as_bytes()) {
        None
    } else {
        Some(state.device.find_app_by_token(token).await?.ok_or_else(|| create_error("the bearer token is wrong"))?)
    };
    if let Some(app) = app.as_ref().filter(|app| app.is_revoked) {
        return Err(ApiError::forbidden(format!("the key of app {:?} has been revoked", app.name)));
    }
    request.extensions_mut().insert(Caller { device: state.device.clone(), app });
    Ok(next.run(request).await)
}

/// Refuses apps' tokens. It runs after [`authenticate`].
pub(crate) async fn refuse_apps(caller: Caller, request: Request, next: Next) -> ApiResult<Response> {
    if caller.app.is_some() {
        return Err(ApiError::forbidden("an app's token can only read and post in the feeds of its scope"));
    }
    Ok(next.run(request).await)
}

fn get_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_admitted(host: &str, origin: Option<&str>, is_loopback_only: bool) -> bool {
        let mut headers = HeaderMap::new();
        headers.insert(header::HOST, host.parse().unwrap());
        headers.extend(origin.map(|origin| (header::ORIGIN, origin.parse().unwrap())));
        check_origin_headers(&headers, is_loopback_only).is_ok()
    }

    #[test]
    fn only_own_hosts_are_admitted() {
        for host in ["127.0.0.1:80", "localhost:9", "LOCALHOST", "[::1]:7"] {
            assert!(is_admitted(host, None, true), "{host}");
        }
        for host in ["example.test", "localhost.example.test", "127.0.0.1.example.test:80", "localhost@a.test", ""] {
            assert!(!is_admitted(host, None, true) && !is_admitted(host, None, false), "{host}");
        }
        assert!(!is_admitted("192.0.2.1:80", None, true));
        assert!(is_admitted("192.0.2.1:80", None, false));
    }

    #[test]
    fn only_the_same_origin_is_admitted() {
        assert!(is_admitted("127.0.0.1:80", Some("http://127.0.0.1:80"), true));
        for origin in ["http://127.0.0.1:81", "http://example.test", "null", ""] {
            assert!(!is_admitted("127.0.0.1:80", Some(origin), true), "{origin}");
        }
    }
}
