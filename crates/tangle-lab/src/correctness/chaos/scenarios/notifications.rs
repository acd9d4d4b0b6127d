//! Push notifications, across losses of the relays.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use serde_json::{Value, json};

use super::{CONVERGENCE_LIMIT, Scenario, User};
use crate::correctness::check::Promise;

/// The base point of P-256 and its scalar 1, as a key pair for both the browser and VAPID.
const PUBLIC_KEY: &str = "BGsX0fLhLEJH-Lzm5WOkQPJ3A32BLeszoPShOUXYmMKWT-NC4v4af5uO5-tKfA-eFivOM1drMV7Oy7ZAaDe_UfU";
const PRIVATE_KEY: &str = "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAE";

/// Starts a push service on loopback. Returns its origin and the number of its requests.
fn start_push_service() -> Result<(String, Arc<AtomicU64>)> {
    let (listener, request_count) = (TcpListener::bind("127.0.0.1:0")?, Arc::<AtomicU64>::default());
    let (origin, counter) = (format!("http://{}", listener.local_addr()?), request_count.clone());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let mut reader = BufReader::new(&stream);
            (&mut reader).lines().map_while(Result::ok).find(String::is_empty);
            counter.fetch_add(1, Ordering::Relaxed);
            let _ = stream.write_all(b"HTTP/1.1 201 Created\r\nContent-Length: 0\r\nConnection: close\r\n\r\n");
            // Closing with an unread body would reset the connection.
            let _ = std::io::copy(&mut stream, &mut std::io::sink());
        }
    });
    Ok((origin, request_count))
}

/// A phone subscribes and is killed. A relay loses its disk, and another one is down when the reply comes. A laptop then mutes.
pub fn run_notifications(scenario: &mut Scenario) -> Result<()> {
    let subject = (Promise::NotificationsAreSent, "notifications");
    let (origin, request_count) = start_push_service()?;
    scenario.configure_relays(&format!("push_origins = [{origin:?}]\npush_interval_seconds = 1"))?;
    let (author, laptop) = (scenario.start_person("author")?, scenario.start_person("laptop")?);
    let mut phone = scenario.link_device("phone", &laptop, "standard")?;
    let path = format!("/feeds/{}", scenario.create_unrecorded_feed(&author, &[&laptop])?);
    let keys = json!({ "p256dh": PUBLIC_KEY, "auth": "AAAAAAAAAAAAAAAAAAAAAA" });
    let vapid_keys = json!({ "public_key": PUBLIC_KEY, "private_key": PRIVATE_KEY });
    phone.call(
        "PUT",
        "/push-subscription",
        json!({ "endpoint": format!("{origin}/phone"), "keys": keys, "vapid_keys": vapid_keys }),
    )?;
    std::thread::sleep(CONVERGENCE_LIMIT);
    phone.device.process.kill();
    scenario.kill_relays([0]);
    scenario.wipe_and_heal_relays()?;
    scenario.wait_until_replicated(&[&author, &laptop])?;
    scenario.kill_relays([2]);
    let count_requests = |_: &User| Ok(Value::from(request_count.load(Ordering::Relaxed)));
    for is_muted in [false, true] {
        laptop.call("PATCH", &path, json!({ "is_muted": is_muted }))?;
        std::thread::sleep(if is_muted { CONVERGENCE_LIMIT } else { std::time::Duration::ZERO });
        author.call("POST", &format!("{path}/posts?wait=saved"), json!({ "text": "@laptop hello" }))?;
        std::thread::sleep(CONVERGENCE_LIMIT);
        scenario.observe_value(subject, 1.into(), &[&laptop], count_requests);
    }
    Ok(scenario.fleet.network.relays[2].start().map(drop)?)
}
