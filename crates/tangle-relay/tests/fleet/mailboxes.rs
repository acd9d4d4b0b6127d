//! The copies of mailbox messages.

use std::time::Duration;

use tangle_core::PublicKey;
use tangle_sync::{ControlMessage, Event, Hello, Io, Node, Time, send_control_message};

use crate::fleet::Fleet;

struct SilentNode;

impl Node for SilentNode {
    fn handle_event(&mut self, _: Time, _: Event, _: &mut dyn Io) {}

    fn flush(&mut self, _: Time, _: &mut dyn Io) {}

    fn get_next_timeout(&self) -> Option<Duration> {
        None
    }
}

/// Stores one message in a mailbox, and returns the three relays that have it.
pub fn put_message(fleet: &mut Fleet) -> Vec<usize> {
    let host = fleet.network.add_host("newcomer:1");
    fleet.network.start_node(host, PublicKey([3; 32]), SilentNode);
    fleet.network.call_node(host, |_: &mut SilentNode, _, io| {
        let connection = io.connect("relay0:1", None);
        send_control_message(io, connection, &ControlMessage::Hello(Hello::new(None, None, u64::MAX, [0; 32])));
        send_control_message(io, connection, &ControlMessage::MailboxPut { mailbox: [7; 32], message: "join".into() });
    });
    fleet.network.run_for(Duration::from_secs(3));
    let holders = Vec::from_iter((0..fleet.hosts.len()).filter(|&index| fleet.get_status(index).mailbox_bytes > 0));
    assert_eq!(holders.len(), 3);
    holders
}

/// Asserts that relay `index` has the message after a crash.
fn assert_durable_message(fleet: &mut Fleet, index: usize) {
    fleet.kill_relay(index);
    fleet.partition_relays(&[index]);
    fleet.start_relay(index);
    fleet.network.run_for(Duration::from_secs(1));
    assert!(fleet.get_status(index).mailbox_bytes > 0);
}

#[test]
fn a_new_disk_is_ready_and_confirmed_only_once_its_messages_are_durable() {
    for awaits_readiness in [false, true] {
        let mut fleet = Fleet::start(3);
        put_message(&mut fleet);
        fleet.wipe_relay(0);
        fleet.start_relay(0);
        fleet.network.set_disk_delay(fleet.hosts[0], Duration::from_millis(200));
        fleet.wait_until(|fleet| fleet.get_status(0).connected_relay_count == 3);
        fleet.wait_until(|fleet| match awaits_readiness {
            true => fleet.get_status(0).problem.is_none(),
            false => fleet.sum_statuses(|status| status.details.is_copying_mailboxes.into()) == 0,
        });
        assert_durable_message(&mut fleet, 0);
    }
}

#[test]
fn a_draining_relay_hands_off_its_messages() {
    let mut fleet = Fleet::start(4);
    let holders = put_message(&mut fleet);
    let recipient = (0..4).find(|index| !holders.contains(index)).unwrap();
    fleet.drain_relay(holders[0]);
    fleet.wait_until(|fleet| !fleet.get_status(holders[0]).details.is_copying_mailboxes);
    assert_durable_message(&mut fleet, recipient);
}
