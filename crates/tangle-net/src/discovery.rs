//! LAN discovery by mDNS. An announcement holds a random name, a nonce, the addresses and the port, and nothing else.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mdns_sd::{IfKind, IfPredicate, Receiver, ResolvedService, ServiceDaemon, ServiceEvent, ServiceInfo};

use crate::NodeStopped;
use crate::handle::{LoopSender, Notification};
use crate::limits::{DISCOVERY_REPEAT_INTERVAL, MAX_ADDRESSES_PER_SERVICE, MAX_ANNOUNCEMENTS_PER_INTERVAL};

const SERVICE_TYPE: &str = "_tangle._tcp.local.";

/// The time that a stopping device waits for its goodbye announcement to be sent.
const GOODBYE_TIMEOUT: Duration = Duration::from_millis(200);

pub(crate) struct Discovery {
    listen_address: SocketAddr,
    notifier: LoopSender<Notification>,
    /// `None` while paused, and after a failure: a device works without discovery.
    responder: Option<Responder>,
}

impl Discovery {
    /// Returns `None` for a loopback listener.
    pub fn start(listen_address: SocketAddr, notifier: LoopSender<Notification>) -> Option<Self> {
        if listen_address.ip().to_canonical().is_loopback() {
            return None;
        }
        let mut discovery = Self { listen_address, notifier, responder: None };
        discovery.set_paused(false);
        Some(discovery)
    }

    pub fn set_paused(&mut self, is_paused: bool) {
        if is_paused {
            self.responder = None;
        } else if self.responder.is_none() {
            self.responder = Responder::announce_and_browse(self.listen_address, self.notifier.clone())
                .inspect_err(|error| tracing::warn!(%error, "LAN discovery is unavailable"))
                .ok();
        }
    }
}

/// Announces and browses until it is dropped.
struct Responder {
    daemon: Arc<ServiceDaemon>,
    service_name: String,
}

impl Responder {
    fn announce_and_browse(
        listen_address: SocketAddr,
        notifier: LoopSender<Notification>,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        // A new name for each run: neither the host name nor a key lets an observer recognize the device.
        let name = format!("{:032x}", rand::random::<u128>());
        let (ip, service) = (listen_address.ip(), create_service(&name, listen_address)?);
        let responder =
            Self { daemon: Arc::new(ServiceDaemon::new()?), service_name: service.get_fullname().to_owned() };
        responder.daemon.disable_interface(IfKind::All)?;
        responder.daemon.enable_interface(match ip {
            _ if !ip.is_unspecified() => IfKind::Addr(ip),
            IpAddr::V4(_) => IfKind::IPv4,
            // Nearly every interface has a link-local address, which no peer uses.
            IpAddr::V6(_) => {
                IfKind::Predicate(IfPredicate::new(|interface| interface.ip().is_ipv4() || !interface.is_link_local()))
            }
        })?;
        responder.daemon.disable_interface(vec![IfKind::LoopbackV4, IfKind::LoopbackV6])?;
        responder.daemon.register(service)?;
        let daemon = Arc::downgrade(&responder.daemon);
        // No interface changes when two segments join, and mdns-sd's queries back off to an hour. Registering a service
        // again announces it again.
        let announce = move || {
            let register = |daemon: Arc<ServiceDaemon>| daemon.register(create_service(&name, listen_address)?);
            if let Some(Err(error)) = daemon.upgrade().map(register) {
                tracing::debug!(%error, "LAN discovery cannot repeat its announcement");
            }
        };
        let daemon = Arc::downgrade(&responder.daemon);
        let subscribe = move || {
            let events = daemon.upgrade()?.browse(SERVICE_TYPE);
            events.inspect_err(|error| tracing::warn!(%error, "LAN discovery cannot browse")).ok()
        };
        let own_name = responder.service_name.clone();
        let thread = std::thread::Builder::new().name("tangle-discovery".into());
        thread.spawn(move || browse_services(subscribe, announce, DISCOVERY_REPEAT_INTERVAL, &own_name, &notifier))?;
        Ok(responder)
    }
}

fn create_service(name: &str, listen_address: SocketAddr) -> mdns_sd::Result<ServiceInfo> {
    // mdns-sd reports a repeated announcement only if one of its records has changed.
    let properties = [("nonce", format!("{:08x}", rand::random::<u32>()))];
    // It announces a fixed address only on the interfaces that are up at the start.
    let (host_name, port) = (format!("{name}.local."), listen_address.port());
    let mut service = ServiceInfo::new(SERVICE_TYPE, name, &host_name, (), port, &properties[..])?.enable_addr_auto();
    if !listen_address.ip().is_unspecified() {
        service.set_interfaces(vec![IfKind::Addr(listen_address.ip())]);
    }
    // 128 random bits do not collide, and probing would delay the first announcement by 750 ms.
    service.set_requires_probe(false);
    Ok(service)
}

impl Drop for Responder {
    fn drop(&mut self) {
        // A lost goodbye only makes peers retry the address until its record expires.
        if let Ok(status) = self.daemon.unregister(&self.service_name) {
            let _ = status.recv_timeout(GOODBYE_TIMEOUT);
        }
        let _ = self.daemon.shutdown();
    }
}

/// Reports services until `subscribe` returns `None`. mdns-sd closes a subscription whose 1,000-event channel is full,
/// so a burst of announcements ends one. A new subscription follows after `retry_delay`.
fn browse_services(
    subscribe: impl FnMut() -> Option<Receiver<ServiceEvent>>,
    announce: impl Fn(),
    retry_delay: Duration,
    own_name: &str,
    notifier: &LoopSender<Notification>,
) -> Result<(), NodeStopped> {
    for events in std::iter::from_fn(subscribe) {
        report_services(&events, &announce, own_name, notifier)?;
        std::thread::sleep(retry_delay);
    }
    Ok(())
}

/// Reports the addresses of each announcement that arrives, and calls `announce` periodically.
fn report_services(
    events: &Receiver<ServiceEvent>,
    announce: impl Fn(),
    own_name: &str,
    notifier: &LoopSender<Notification>,
) -> Result<(), NodeStopped> {
    let (mut repeat_time, mut announcement_count) = (Instant::now() + DISCOVERY_REPEAT_INTERVAL, 0);
    while !events.is_disconnected() {
        if let Ok(ServiceEvent::ServiceResolved(service)) = events.recv_deadline(repeat_time)
            && service.get_fullname() != own_name
            && announcement_count < MAX_ANNOUNCEMENTS_PER_INTERVAL
        {
            announcement_count += 1;
            select_addresses(&service)
                .into_iter()
                .try_for_each(|address| notifier.send(Notification::Discovered(address)))?;
        }
        if Instant::now() >= repeat_time {
            announce();
            announcement_count = 0;
            repeat_time = Instant::now() + DISCOVERY_REPEAT_INTERVAL;
        }
    }
    Ok(())
}

/// Returns the service's IPv4 addresses if this host shares their network, or else its IPv6 addresses that need no
/// interface scope. An announcement cannot direct this device to its own loopback interface.
fn select_addresses(service: &ResolvedService) -> Vec<SocketAddr> {
    let mut ips: Vec<IpAddr> = service.get_addresses().iter().map(|ip| ip.to_ip_addr().to_canonical()).collect();
    ips.retain(|ip| !ip.is_loopback() && !ip.is_unspecified());
    ips.retain(|ip| !matches!(ip, IpAddr::V6(ip) if ip.is_unicast_link_local()));
    if ips.iter().any(IpAddr::is_ipv4) && ips.iter().any(IpAddr::is_ipv6) {
        let uses_ipv4 = is_on_ipv4_network(&ips);
        ips.retain(|ip| ip.is_ipv4() == uses_ipv4);
    }
    ips.sort_unstable();
    ips.into_iter().take(MAX_ADDRESSES_PER_SERVICE).map(|ip| SocketAddr::new(ip, service.get_port())).collect()
}

/// Tells whether one of `ips` is in an IPv4 network of this host.
fn is_on_ipv4_network(ips: &[IpAddr]) -> bool {
    let has_ip = |own: &if_addrs::Ifv4Addr| {
        ips.iter().any(|ip| matches!(ip, IpAddr::V4(ip) if *ip & own.netmask == own.ip & own.netmask))
    };
    let interfaces = if_addrs::get_if_addrs().unwrap_or_default();
    interfaces.iter().any(|interface| matches!(&interface.addr, if_addrs::IfAddr::V4(own) if has_ip(own)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn browsing_resumes_after_a_closed_subscription() {
        let poll = mio::Poll::new().unwrap();
        let waker = mio::Waker::new(poll.registry(), mio::Token(0)).unwrap();
        let (notifier, notifications) = LoopSender::create_channel(Arc::new(waker));
        let (_, closed_events) = flume::unbounded();
        let (sender, open_events) = flume::unbounded();
        let address: SocketAddr = "192.0.2.1:7000".parse().unwrap();
        let service =
            ServiceInfo::new(SERVICE_TYPE, "peer", "peer.local.", address.ip(), address.port(), None).unwrap();
        sender.send(ServiceEvent::ServiceResolved(Box::new(service.as_resolved_service()))).unwrap();

        let mut subscriptions = [closed_events, open_events].into_iter();
        let thread =
            std::thread::spawn(move || browse_services(|| subscriptions.next(), || (), Duration::ZERO, "", &notifier));
        let notification = notifications.recv_timeout(Duration::from_secs(30));
        assert!(matches!(notification, Ok(Notification::Discovered(reported)) if reported == address));
        drop(sender);
        assert_eq!(thread.join().unwrap(), Ok(()));
    }
}
