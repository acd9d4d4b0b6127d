//! An app's token works in its scope until it is revoked, and nowhere else.

use std::collections::HashMap;

use super::history::History;
use super::record::Operation;
use super::{Promise, Report};

const STATUS_OK: u16 = 200;
const STATUS_UNAUTHORIZED: u16 = 401;
const STATUS_FORBIDDEN: u16 = 403;
const STATUS_NOT_FOUND: u16 = 404;

pub fn check_apps(history: &History, report: &mut Report) {
    let (mut scopes, mut revoked_since) = (HashMap::new(), HashMap::new());
    for (record, operation) in history.iterate_operations() {
        let is_in_scope = |feed| scopes.get(&record.device).is_some_and(|scope: &&Vec<_>| scope.contains(feed));
        let is_revoked = revoked_since.get(&record.device).is_some_and(|&time_us| time_us <= record.start_us);
        match operation {
            Operation::AppScope { feeds } => drop(scopes.insert(&record.device, feeds)),
            Operation::AppRevoked => drop(revoked_since.insert(&record.device, record.end_us)),
            Operation::AppResponse { request, feed, status } => {
                let expected: &[_] = match (is_revoked, feed.as_ref().is_some_and(is_in_scope)) {
                    (true, _) => &[STATUS_UNAUTHORIZED, STATUS_FORBIDDEN],
                    (false, true) => &[STATUS_OK],
                    // An app does not learn whether a post of another feed exists.
                    (false, false) if request.contains("/v1/posts/") => &[STATUS_FORBIDDEN, STATUS_NOT_FOUND],
                    (false, false) => &[STATUS_FORBIDDEN],
                };
                report.assert(Promise::AppScope, record, expected.contains(status), || {
                    format!("{request} returned {status}, and not one of {expected:?}")
                });
            }
            Operation::AppFeeds { request, feeds } => {
                let leaked_feed = feeds.iter().find(|feed| is_revoked || !is_in_scope(feed));
                report.assert(Promise::AppScope, record, leaked_feed.is_none(), || {
                    format!("{request} returned feed {leaked_feed:?}")
                });
            }
            Operation::AppStream { has_ended } if is_revoked => {
                report.assert(Promise::AppScope, record, *has_ended, || {
                    "the event stream is open after the app's revocation".to_owned()
                });
            }
            _ => {}
        }
    }
}
