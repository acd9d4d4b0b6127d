//! Sends Web Push messages (RFC 8030), encrypted (RFC 8291) and signed (RFC 8292), on threads of its own.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use data_encoding::BASE64URL_NOPAD;
use ring::rand::SystemRandom;
use ring::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair};
use tangle_core::push::Subscription;
use ureq::http::{Request, StatusCode};
use web_push_native::{WebPushBuilder, p256};

use crate::limits::MAX_QUEUED_PUSHES;

const THREAD_COUNT: usize = 8;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The delays before the repetitions of a request that has failed for the time being.
const RETRY_DELAYS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(4)];
/// How long a push service keeps a message for a device that is off.
const MESSAGE_LIFETIME: Duration = Duration::from_secs(24 * 3600);
const TOKEN_LIFETIME: Duration = Duration::from_secs(12 * 3600);
/// Every message is the same, and replaces one that waits at the push service.
const CONTENT: &str = "tangle";

type Failure = Box<dyn Error + Send + Sync>;

/// Returns the node's sender. Its threads start with the first notification, and end when it is dropped.
pub(super) fn create_sender(contact: Option<String>) -> impl FnMut(Subscription) + Send {
    let mut queue = None;
    move |subscription| {
        if queue.get_or_insert_with(|| start_threads(&contact)).try_send(subscription).is_err() {
            log_failure(&"the queue is full");
        }
    }
}

/// Failures come in floods, so only a logarithmic sample is logged.
fn log_failure(error: &dyn std::fmt::Display) {
    static FAILURE_COUNT: AtomicU64 = AtomicU64::new(0);
    let failure_count = FAILURE_COUNT.fetch_add(1, Ordering::Relaxed) + 1;
    if failure_count.is_power_of_two() {
        tracing::warn!(%error, failure_count, "cannot send a push notification");
    }
}

fn start_threads(contact: &Option<String>) -> flume::Sender<Subscription> {
    #[expect(
        deprecated,
        reason = "ring lacks post-quantum key exchange, but is linked already, and a message has no text"
    )]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    // A redirect or a proxy would lead to a host that the operator has not listed.
    let config = ureq::Agent::config_builder()
        .tls_config(ureq::tls::TlsConfig::builder().unversioned_rustls_crypto_provider(provider).build())
        .max_redirects(0)
        .proxy(None)
        .http_status_as_error(false)
        .timeout_global(Some(REQUEST_TIMEOUT));
    let (agent, (sender, receiver)) = (config.build().new_agent(), flume::bounded::<Subscription>(MAX_QUEUED_PUSHES));
    for _ in 0..THREAD_COUNT {
        let (agent, receiver, contact) = (agent.clone(), receiver.clone(), contact.clone());
        let send_all = move || {
            for subscription in &receiver {
                // Under a backlog, a failing service must not hold up the others.
                if let Err(error) = send_message(&agent, &subscription, contact.as_deref(), || receiver.is_empty()) {
                    log_failure(&format_args!("{}: {error}", subscription.get_origin().unwrap_or_default()));
                }
            }
        };
        if let Err(error) = std::thread::Builder::new().name("push".into()).spawn(send_all) {
            log_failure(&error);
        }
    }
    sender
}

fn send_message(
    agent: &ureq::Agent,
    subscription: &Subscription,
    contact: Option<&str>,
    may_retry: impl Fn() -> bool,
) -> Result<(), Failure> {
    let (request, mut delays) = (build_request(subscription, contact)?, RETRY_DELAYS.into_iter());
    loop {
        let error: Failure = match agent.run(request.clone()).map(|response| response.status()) {
            // The last two say that the browser has ended the subscription.
            Ok(status) if status.is_success() || [StatusCode::NOT_FOUND, StatusCode::GONE].contains(&status) => {
                return Ok(());
            }
            Ok(status) if status.is_server_error() => format!("status {status}").into(),
            Ok(status) => return Err(format!("status {status}").into()),
            Err(error) => error.into(),
        };
        std::thread::sleep(delays.next().filter(|_| may_retry()).ok_or(error)?);
    }
}

fn build_request(subscription: &Subscription, contact: Option<&str>) -> Result<Request<Vec<u8>>, Failure> {
    let public_key =
        p256::PublicKey::from_sec1_bytes(&subscription.public_key).map_err(|_| "p256dh is not a P-256 public key")?;
    let builder = WebPushBuilder::new(subscription.endpoint.parse()?, public_key, subscription.authentication_secret);
    let mut request = builder.with_valid_duration(MESSAGE_LIFETIME).build(CONTENT)?;
    let public_key = BASE64URL_NOPAD.encode(&subscription.vapid_public_key);
    let authorization = format!("vapid t={}, k={public_key}", sign_token(subscription, contact)?);
    for (name, value) in [("authorization", authorization.as_str()), ("topic", CONTENT), ("urgency", "high")] {
        request.headers_mut().insert(name, value.parse()?);
    }
    Ok(request)
}

/// Returns a JSON Web Token with the algorithm ES256.
fn sign_token(subscription: &Subscription, contact: Option<&str>) -> Result<String, Failure> {
    let (rng, Subscription { vapid_private_key, vapid_public_key, .. }) = (SystemRandom::new(), subscription);
    let key_pair = EcdsaKeyPair::from_private_key_and_public_key(
        &ECDSA_P256_SHA256_FIXED_SIGNING,
        vapid_private_key,
        vapid_public_key,
        &rng,
    )
    .map_err(|_| "the VAPID keys are not a P-256 key pair")?;
    let expiry = (SystemTime::now() + TOKEN_LIFETIME).duration_since(SystemTime::UNIX_EPOCH)?.as_secs();
    let mut claims = serde_json::json!({ "aud": subscription.get_origin(), "exp": expiry });
    if let Some(contact) = contact {
        claims["sub"] = contact.into();
    }
    let [header, claims] =
        [r#"{"typ":"JWT","alg":"ES256"}"#, &claims.to_string()].map(|json| BASE64URL_NOPAD.encode(json.as_bytes()));
    let signature =
        key_pair.sign(&rng, format!("{header}.{claims}").as_bytes()).map_err(|_| "cannot sign the VAPID token")?;
    Ok(format!("{header}.{claims}.{}", BASE64URL_NOPAD.encode(signature.as_ref())))
}
