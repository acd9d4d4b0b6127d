//! The event stream.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use tangle_harness::{Event, EventStream, Result};

use super::start_owner;
use crate::support::CONVERGENCE_TIMEOUT;

pub fn receive_events(stream: &EventStream, event_count: usize) -> Result<Vec<Event>> {
    (0..event_count).map(|_| Ok(stream.receive_event(CONVERGENCE_TIMEOUT)?.expect("an event"))).collect()
}

pub fn list_post_ids(events: &[Event]) -> Result<Vec<String>> {
    events.iter().map(|event| Ok(event.parse_post()?.expect("a `post` event").id)).collect()
}

#[test]
fn a_stream_resumes_after_any_event_across_a_crash() -> Result<()> {
    let (_harness, mut owner, feed) = start_owner()?;
    let mut ids = owner.api.publish_batch(&feed, &["before the stream"; 300])?;
    let stream = owner.api.open_events(None)?;
    let other_feed = owner.api.create_feed("Orchard", false)?;
    ids.extend(owner.api.publish_batch(&other_feed, &["live\r\n\r\ndata: x"; 200])?);
    let events = receive_events(&stream, ids.len())?;
    assert_eq!(list_post_ids(&events)?, ids);

    owner.process.kill();
    owner.start()?;
    let live_stream = owner.api.open_events(Some("now"))?;
    ids.push(owner.api.publish(&feed, "after the crash")?.id);
    assert_eq!(list_post_ids(&receive_events(&live_stream, 1)?)?, ids[500..]);
    for index in [0, 150, 299, 499] {
        let stream = owner.api.open_events(events[index].id.as_deref())?;
        assert_eq!(list_post_ids(&receive_events(&stream, ids.len() - index - 1)?)?, ids[index + 1..]);
    }

    owner.process.terminate()?;
    assert_eq!(live_stream.count(), 0);
    Ok(())
}

#[test]
fn a_stream_from_now_that_breaks_before_its_first_event_resumes_without_a_gap() -> Result<()> {
    let (_harness, owner, feed) = start_owner()?;
    owner.api.publish(&feed, "before the stream")?;
    let mut socket = TcpStream::connect(owner.api.url.trim_start_matches("http://")).unwrap();
    socket.set_read_timeout(Some(CONVERGENCE_TIMEOUT)).unwrap();
    write!(socket, "GET /v1/events?after=now HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", owner.api.token).unwrap();
    let mut lines = BufReader::new(socket).lines().map_while(std::io::Result::ok);
    let event_id = lines.find_map(|line| line.strip_prefix("id: ").map(str::to_owned)).expect("an `id` line");
    drop(lines);

    let post = owner.api.publish(&feed, "while disconnected")?;
    assert_eq!(list_post_ids(&receive_events(&owner.api.open_events(Some(&event_id))?, 1)?)?, [post.id]);
    Ok(())
}

#[test]
fn events_after_an_offline_recovery_have_no_entries_of_either_feed_list() -> Result<()> {
    let (harness, phone, feed) = start_owner()?;
    phone.api.publish(&feed, "before")?;
    let mut recovered = harness.create_device("recovered");
    recovered.init(&["--recover", "--keep", &phone.account.key], phone.account.recovery_phrase.as_ref().unwrap())?;
    recovered.start()?;
    recovered.api.create_feed("Diary", false)?;
    harness.wait_until("the old feed list has arrived", crate::support::CONVERGENCE_TIMEOUT, || {
        recovered.api.sync_with(&phone.api)?;
        Ok(recovered.api.get_feed(&feed)?.post_count == 1)
    })?;
    recovered.api.publish(&feed, "after")?;
    let events = receive_events(&recovered.api.open_events(None)?, 2)?;
    let texts: Vec<_> = events.iter().map(|event| event.parse_post().unwrap().unwrap().text.unwrap()).collect();
    assert_eq!(texts, ["before", "after"]);
    Ok(())
}
