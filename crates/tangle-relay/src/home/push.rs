//! Decides when this home sends a person's Web Push notifications. It reads no post, so fan-out is not involved.
//!
//! Every home of the mailbox gets each wake. They take turns in the order of the registration, and the one that sends tells the others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::SecretKey;
use tangle_core::push::{Preferences, Registration, Subscription, Wake};
use tangle_sync::{Features, MailboxId};

use super::mailbox::list_messages;
use crate::context::Context;
use crate::limits::{MAILBOX_RETENTION, MAX_PUSH_STATES};
use crate::mesh::CachedHomes;
use crate::message::{RelayMessage, SessionRequest};
use crate::placement::RelayId;

/// How long each home waits for the one before it.
const TURN_DELAY: Duration = Duration::from_secs(2);
/// A wake that arrives this soon after another home's notice is taken for the one that it has handled.
const NOTICE_RACE_WINDOW: Duration = Duration::from_secs(1);
/// The registrations that one wake verifies. A relay of an earlier release stores forged ones too.
const MAX_VERIFIED_REGISTRATIONS: usize = 8;
/// How far ahead of the relay's clock a registration may be.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(3600);

/// Takes the notifications to send. It must not block.
pub type PushSender = Box<dyn FnMut(Subscription) + Send>;

#[derive(Default)]
struct PushState {
    /// When any home last sent, and whether that was another one.
    last_push: Option<(Duration, bool)>,
    /// The wakes since then, while one is scheduled.
    wakes: BTreeSet<Wake>,
    /// When to send them or, without any, when to forget the state.
    due_time: Duration,
}

#[derive(Default)]
pub(crate) struct PushScheduler {
    states: BTreeMap<MailboxId, PushState>,
    timers: BTreeSet<(Duration, MailboxId)>,
    /// The wakes since the last flush, which has the relay's key.
    arrivals: BTreeSet<(MailboxId, Wake)>,
    pub sender: Option<PushSender>,
}

/// Tells whether one of `patterns` is `origin`, or has `*.` in place of its first labels.
fn is_origin_allowed(patterns: &[String], origin: &str) -> bool {
    patterns.iter().any(|pattern| match pattern.split_once("://*") {
        Some((scheme, suffix)) => {
            let labels = origin.strip_prefix(scheme).and_then(|rest| rest.strip_prefix("://")?.strip_suffix(suffix));
            suffix.starts_with('.') && labels.is_some_and(|labels| !labels.is_empty() && !labels.contains(':'))
        }
        None => pattern == origin,
    })
}

/// Returns this home's turn and the latest preferences, without the subscriptions that the operator does not allow.
fn load_preferences(context: &Context, key: &SecretKey, mailbox: &MailboxId) -> Option<(usize, Preferences)> {
    let now_ms = context.now.unix_ms;
    let valid_times =
        now_ms.saturating_sub(MAILBOX_RETENTION.as_millis() as u64)..=now_ms + MAX_CLOCK_SKEW.as_millis() as u64;
    let messages = list_messages(context.engine.get_store(), mailbox).into_iter();
    let mut messages =
        Vec::from_iter(messages.filter_map(|message| Some((Registration::peek_time_ms(message)?, message))));
    messages.retain(|(time_ms, _)| valid_times.contains(time_ms));
    messages.sort_unstable();
    let mut latest = messages.iter().rev().take(MAX_VERIFIED_REGISTRATIONS);
    let registration = latest.find_map(|(_, message)| Registration::verify_message(mailbox, message))?;
    let (rank, mut preferences) = registration.open_preferences(mailbox, key)?;
    let is_allowed = |origin| is_origin_allowed(&context.options.push_origins, origin);
    preferences.subscriptions = Vec::from_iter(
        preferences
            .subscriptions
            .iter()
            .filter(|subscription| subscription.get_origin().is_some_and(is_allowed))
            .cloned(),
    );
    (!preferences.subscriptions.is_empty()).then_some((rank, preferences))
}

impl PushScheduler {
    /// Returns whether the mailbox must not store `message`, because it is a wake or a forged registration.
    pub fn intercept_message(&mut self, context: &Context, mailbox: MailboxId, message: &[u8]) -> bool {
        let Some(wake) = Wake::decode(message) else {
            return Registration::peek_time_ms(message).is_some()
                && Registration::verify_message(&mailbox, message).is_none();
        };
        if !context.options.push_origins.is_empty() && self.arrivals.len() < MAX_PUSH_STATES {
            self.arrivals.insert((mailbox, wake));
        }
        true
    }

    pub fn handle_notice(&mut self, context: &Context, mailbox: MailboxId) {
        if !context.options.push_origins.is_empty() {
            self.record_push(context, mailbox, true);
        }
    }

    /// The node's tick calls it too, which is the precision of the timers.
    pub fn flush(&mut self, context: &mut Context, key: &SecretKey) {
        while let Some((mailbox, wake)) = self.arrivals.pop_first() {
            self.schedule_wake(context, key, mailbox, wake);
        }
        while let Some(&(_, mailbox)) = self.timers.first().filter(|(time, _)| *time <= context.now.monotonic) {
            self.timers.pop_first();
            let wakes = self.states.remove(&mailbox).map(|state| state.wakes).unwrap_or_default();
            // The person may have muted the feed since the wake.
            let preferences = (!wakes.is_empty()).then(|| load_preferences(context, key, &mailbox)).flatten();
            if let Some((_, preferences)) =
                preferences.filter(|(_, found)| wakes.iter().any(|wake| found.permits_wake(wake)))
            {
                self.send_notifications(context, mailbox, preferences.subscriptions);
            }
        }
    }

    fn schedule_wake(&mut self, context: &Context, key: &SecretKey, mailbox: MailboxId, wake: Wake) {
        const MAX_PENDING_WAKES: usize = 16;
        let (now, state) = (context.now.monotonic, self.states.get(&mailbox));
        let last_push = state.and_then(|state| state.last_push);
        if last_push.is_some_and(|(time, is_remote)| is_remote && now < time + NOTICE_RACE_WINDOW)
            || state.map_or(self.states.len() >= MAX_PUSH_STATES, |state| {
                state.wakes.contains(&wake) || state.wakes.len() == MAX_PENDING_WAKES
            })
        {
            return;
        }
        let Some((rank, _)) = load_preferences(context, key, &mailbox).filter(|(_, found)| found.permits_wake(&wake))
        else {
            return;
        };
        let state = self.states.entry(mailbox).or_default();
        if state.wakes.is_empty() {
            let start_time = last_push.map_or(now, |(time, _)| now.max(time + context.options.push_interval));
            self.timers.remove(&(state.due_time, mailbox));
            state.due_time = start_time + TURN_DELAY * rank.min(crate::limits::HOME_COUNT) as u32;
            self.timers.insert((state.due_time, mailbox));
        }
        state.wakes.insert(wake);
    }

    fn record_push(&mut self, context: &Context, mailbox: MailboxId, is_remote: bool) {
        if let Some(state) = self.states.remove(&mailbox) {
            self.timers.remove(&(state.due_time, mailbox));
        }
        if self.states.len() < MAX_PUSH_STATES {
            let (now, due_time) = (context.now.monotonic, context.now.monotonic + context.options.push_interval);
            self.states
                .insert(mailbox, PushState { last_push: Some((now, is_remote)), wakes: BTreeSet::new(), due_time });
            self.timers.insert((due_time, mailbox));
        }
    }

    fn send_notifications(&mut self, context: &mut Context, mailbox: MailboxId, subscriptions: Vec<Subscription>) {
        let Some(sender) = &mut self.sender else { return };
        subscriptions.into_iter().for_each(sender);
        self.record_push(context, mailbox, false);
        for relay in context.mesh.list_available(&mailbox, &mut CachedHomes::default()) {
            let has_feature =
                context.mesh.get_connection(relay).is_some_and(|peer| peer.features.contains(Features::PUSH_NOTICES));
            if relay != RelayId::LOCAL && has_feature {
                context.send_to_relay(
                    relay,
                    &RelayMessage::Request { session: 0, request: SessionRequest::PushSent(mailbox) },
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::is_origin_allowed;

    #[test]
    fn only_the_listed_origins_and_subdomains_are_allowed() {
        let patterns = ["https://push.test", "https://*.notify.test"].map(String::from);
        for origin in ["https://push.test", "https://a.notify.test", "https://a.b.notify.test"] {
            assert!(is_origin_allowed(&patterns, origin), "{origin}");
        }
        let others = [
            "http://push.test",
            "https://push.test:8443",
            "https://a.push.test",
            "https://notify.test",
            "https://xnotify.test",
            "http://a.notify.test",
            "https://other.test:.notify.test",
        ];
        for origin in others {
            assert!(!is_origin_allowed(&patterns, origin), "{origin}");
        }
    }
}
