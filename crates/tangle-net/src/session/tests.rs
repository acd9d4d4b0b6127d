use tangle_core::SecretKey;

use super::*;

const SERVER_ROLE: Role = Role::Server { is_address_validated: true };

fn get_key(seed: u8) -> PublicKey {
    SecretKey::from_bytes([seed; 32]).public_key()
}

fn create_config(seed: u8) -> Arc<SessionConfig> {
    SessionConfig::new(&SecretKey::from_bytes([seed; 32]), 1)
}

/// Returns a client that has queued the frame `request`.
fn create_client(role: Role) -> Session {
    let mut client = Session::new(create_config(1), role).unwrap();
    queue_frame(&mut client, b"request");
    client
}

fn create_server(config: &Arc<SessionConfig>) -> Session {
    Session::new(config.clone(), SERVER_ROLE).unwrap()
}

/// Returns an early client with a ticket from a first connection to the server with key 2.
fn create_early_client(config: &Arc<SessionConfig>) -> Session {
    let (mut client, mut server) = (create_client(Role::Client { expected_key: None }), create_server(config));
    transfer_flight(&mut client, &mut server).unwrap();
    let [Received::Handshake(peer)] = transfer_flight(&mut server, &mut client).unwrap()[..] else { panic!() };
    create_client(Role::EarlyClient { server_key: get_key(2), ticket: peer.ticket })
}

fn queue_frame(session: &mut Session, frame: &[u8]) {
    session.queue_frame(&[frame], &mut BufferPool::default()).unwrap();
}

fn take_flight(session: &mut Session) -> Vec<u8> {
    let mut flight = Vec::new();
    session.encrypt(usize::MAX, &mut flight, &mut BufferPool::default());
    flight
}

fn receive_flight(
    receiver: &mut Session,
    flight: &[u8],
    chunk_length: usize,
) -> Result<Vec<Received>, DisconnectReason> {
    let mut received = Vec::new();
    flight.chunks(chunk_length).try_for_each(|chunk| receiver.receive(chunk, |item| received.push(item)))?;
    Ok(received)
}

/// Passes one flight to `receiver` a byte at a time.
fn transfer_flight(sender: &mut Session, receiver: &mut Session) -> Result<Vec<Received>, DisconnectReason> {
    receive_flight(receiver, &take_flight(sender), 1)
}

fn is_handshake_with_frame(received: &[Received], seed: u8, expected: &[u8]) -> bool {
    matches!(received, [Received::Handshake(peer), Received::Frame(frame)] if peer.key == get_key(seed) && frame == expected)
}

#[test]
fn first_frame_arrives_with_the_third_flight() {
    let (mut client, mut server) =
        (create_client(Role::Client { expected_key: None }), create_server(&create_config(2)));
    assert!(transfer_flight(&mut client, &mut server).unwrap().is_empty());
    assert!(matches!(transfer_flight(&mut server, &mut client).unwrap()[..], [Received::Handshake(_)]));
    assert!(is_handshake_with_frame(&transfer_flight(&mut client, &mut server).unwrap(), 1, b"request"));
    assert!(client.handshake.is_none() && server.handshake.is_none());
}

#[test]
fn early_request_is_answered_in_the_second_flight_and_neither_is_readable() {
    let config = create_config(2);
    for chunk_length in [1, 2, 7, 1000] {
        let (mut client, mut server) = (create_early_client(&config), create_server(&config));
        let request = take_flight(&mut client);
        assert!(is_handshake_with_frame(&receive_flight(&mut server, &request, chunk_length).unwrap(), 1, b"request"));
        queue_frame(&mut server, b"answer");
        let answer = take_flight(&mut server);
        assert!(is_handshake_with_frame(&receive_flight(&mut client, &answer, chunk_length).unwrap(), 2, b"answer"));
        assert!(transfer_flight(&mut client, &mut server).unwrap().is_empty());
        assert!(client.handshake.is_none() && server.handshake.is_none());
        let flights = [request, answer].concat();
        for secret in [&b"request"[..], b"answer", get_key(1).as_bytes(), &get_key(1).to_x25519().unwrap()] {
            assert!(!flights.windows(secret.len()).any(|window| window == secret));
        }
    }
}

#[test]
fn replayed_flights_deliver_nothing_before_or_after_a_restart() {
    let config = create_config(2);
    let (mut client, mut server) = (create_early_client(&config), create_server(&config));
    let first_flight = take_flight(&mut client);
    assert_eq!(receive_flight(&mut server, &first_flight, 1).unwrap().len(), 2);
    transfer_flight(&mut server, &mut client).unwrap();
    let confirmation = take_flight(&mut client);
    for config in [config, create_config(2)] {
        let mut server = create_server(&config);
        assert!(receive_flight(&mut server, &first_flight, 1).unwrap().is_empty());
        assert!(server.receive(&confirmation, |_| panic!("a replay was delivered")).is_err());
    }
}

#[test]
fn early_data_without_a_valid_ticket_or_address_waits_for_the_third_flight() {
    let config = create_config(2);
    for (server_config, is_address_validated) in [(create_config(2), true), (config.clone(), false)] {
        let mut server = Session::new(server_config.clone(), Role::Server { is_address_validated }).unwrap();
        let mut client = create_early_client(&config);
        let first_flight = take_flight(&mut client);
        assert!(receive_flight(&mut server, &first_flight, 1).unwrap().is_empty());
        transfer_flight(&mut server, &mut client).unwrap();
        assert!(is_handshake_with_frame(&transfer_flight(&mut client, &mut server).unwrap(), 1, b"request"));
        assert!(receive_flight(&mut create_server(&server_config), &first_flight, 1).unwrap().is_empty());
    }
}

#[test]
fn frame_beyond_the_early_limit_continues_after_the_answer() {
    let (config, frame) = (create_config(2), vec![7; 3 * MAX_EARLY_BYTES]);
    let (mut client, mut server) = (create_early_client(&config), create_server(&create_config(2)));
    queue_frame(&mut client, &frame);
    transfer_flight(&mut client, &mut server).unwrap();
    assert!(!client.has_output());
    transfer_flight(&mut server, &mut client).unwrap();
    assert!(
        matches!(&transfer_flight(&mut client, &mut server).unwrap()[..], [_, _, Received::Frame(last)] if *last == frame)
    );
}

#[test]
fn urgent_frame_leaves_at_the_next_frame_boundary() {
    let config = create_config(2);
    // The queued frames take 8, 202 and 5 bytes.
    for (taken_length, expected_index) in [(0, 0), (3, 1), (8, 1), (9, 2), (210, 2), (211, 3), (215, 3)] {
        let (mut client, mut flight, pool) = (create_early_client(&config), Vec::new(), &mut BufferPool::default());
        [&[7; 200][..], b"last"].into_iter().for_each(|frame| queue_frame(&mut client, frame));
        client.encrypt(taken_length, &mut flight, pool);
        queue_frame(&mut client, b"urgent");
        client.prioritize_last_frame(7);
        while client.has_output() {
            client.encrypt(4, &mut flight, pool);
        }
        let received = receive_flight(&mut create_server(&config), &flight, 1000).unwrap();
        assert!(
            received.len() == 5 && matches!(&received[1 + expected_index], Received::Frame(frame) if frame == "urgent")
        );
    }
}

#[test]
fn early_data_past_the_limit_is_refused_despite_a_valid_ticket() {
    let config = create_config(2);
    let (mut client, mut server) = (create_early_client(&config), create_server(&config));
    queue_frame(&mut client, &[7; MAX_EARLY_BYTES]);
    transfer_flight(&mut client, &mut server).unwrap();
    client.handshake.as_mut().unwrap().early_byte_count = 0;
    assert!(transfer_flight(&mut client, &mut server).unwrap_err().to_string().contains("exceeds the limit"));
}

#[test]
fn removed_early_record_is_detected() {
    let config = create_config(2);
    let (mut client, mut server) = (create_early_client(&config), create_server(&config));
    transfer_flight(&mut client, &mut server).unwrap();
    queue_frame(&mut client, b"removed");
    take_flight(&mut client);
    transfer_flight(&mut server, &mut client).unwrap();
    assert!(transfer_flight(&mut client, &mut server).is_err());
}

#[test]
fn client_sends_nothing_more_to_an_unexpected_key() {
    let mut client = create_client(Role::Client { expected_key: Some(get_key(3)) });
    let mut server = create_server(&create_config(2));
    transfer_flight(&mut client, &mut server).unwrap();
    assert!(transfer_flight(&mut server, &mut client).is_err());
    assert_eq!(take_flight(&mut client), b"");
}

#[test]
fn server_with_another_key_reads_no_early_data_and_says_so() {
    let (mut client, mut server) = (create_early_client(&create_config(2)), create_server(&create_config(3)));
    assert!(server.receive(&take_flight(&mut client), |_| panic!("another key decrypted the flight")).is_err());
    let message = transfer_flight(&mut server, &mut client).unwrap_err().to_string();
    assert!(message.contains(&get_key(2).to_string()), "{message}");
}

#[test]
fn modified_record_is_refused() {
    let (mut client, mut server) =
        (create_client(Role::Client { expected_key: None }), create_server(&create_config(2)));
    transfer_flight(&mut client, &mut server).unwrap();
    transfer_flight(&mut server, &mut client).unwrap();
    transfer_flight(&mut client, &mut server).unwrap();
    queue_frame(&mut client, b"hello");
    let mut flight = take_flight(&mut client);
    flight[7] ^= 1;
    assert!(server.receive(&flight, |_| panic!("a modified frame was delivered")).is_err());
}
