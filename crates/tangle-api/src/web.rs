//! Serves the web page, whose files in `web/` are built into the binary.

use axum::Router;
use axum::http::{HeaderValue, header};
use axum::response::Response;
use axum::routing::get;

use crate::server::ApiState;

/// Allows no inline script or style, no other origin and no HTML from strings, so that markup in a post cannot run.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

macro_rules! include_files {
    ($($name:literal),* $(,)?) => { &[$((concat!("/", $name), include_str!(concat!("../web/", $name)))),*] };
}

/// Each file's URL path and content.
const FILES: &[(&str, &str)] = include_files![
    "dialog.css",
    "icon.svg",
    "index.html",
    "js/api.js",
    "js/apps.js",
    "js/attachments.js",
    "js/backend.js",
    "js/blob-store.js",
    "js/change-search.js",
    "js/composer.js",
    "js/contacts.js",
    "js/database.js",
    "js/devices.js",
    "js/dialog.js",
    "js/dom.js",
    "js/draft-storage.js",
    "js/drafts.js",
    "js/earlier-drafts.js",
    "js/errors-zh.js",
    "js/feed-profile.js",
    "js/feed.js",
    "js/file-store.js",
    "js/i18n.js",
    "js/inspector.js",
    "js/invites.js",
    "js/links.js",
    "js/locks.js",
    "js/main.js",
    "js/members.js",
    "js/messages-en.js",
    "js/messages-zh.js",
    "js/metadata.js",
    "js/moderation.js",
    "js/notifications.js",
    "js/outbox.js",
    "js/post.js",
    "js/reactions.js",
    "js/read-marker.js",
    "js/recovery.js",
    "js/refresh.js",
    "js/revocations.js",
    "js/search.js",
    "js/sent-drafts.js",
    "js/setup.js",
    "js/sidebar.js",
    "js/ticket.js",
    "js/timeline.js",
    "js/unsent-edits.js",
    "js/warnings.js",
    "layout.css",
    "push-worker.js",
    "timeline.css",
];

pub(crate) fn create_routes() -> Router<ApiState> {
    let router = Router::new().route("/encrypted-token/{challenge}", get(crate::routes::login::encrypt_token));
    FILES.iter().fold(router, |router, &(path, content)| {
        let media_type = match path.rsplit('.').next() {
            Some("html") => "text/html; charset=utf-8",
            Some("css") => "text/css; charset=utf-8",
            Some("svg") => "image/svg+xml",
            _ => "text/javascript; charset=utf-8",
        };
        let path = path.trim_end_matches("index.html");
        router.route(path, get(move || async move { ([(header::CONTENT_TYPE, media_type)], content) }))
    })
}

/// `no-store` also keeps text that is later deleted out of a browser's disk cache.
pub(crate) async fn add_security_headers(mut response: Response) -> Response {
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
