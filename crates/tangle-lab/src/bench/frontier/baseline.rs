//! The same reconciliation with the `negentropy` crate, with the opener as its client.

use anyhow::{Result, ensure};
use negentropy::{Id, Negentropy, NegentropyStorageVector};
use tangle_core::VerifiedPost;

/// Returns the bytes of all messages, without any framing, and the number of round trips.
///
/// Only the client learns the difference. Its request for the posts that it lacks is not counted.
pub fn run_negentropy(logs: &[Vec<VerifiedPost>; 2], expected_difference: usize) -> Result<(usize, usize)> {
    let (mut client, mut server) = (create_end(&logs[0])?, create_end(&logs[1])?);
    let (mut client_ids, mut server_ids) = (Vec::new(), Vec::new());
    let (mut byte_count, mut round_trips) = (0, 0);
    let mut next_request = Some(client.initiate()?);
    while let Some(request) = next_request {
        let response = server.reconcile(&request)?;
        byte_count += request.len() + response.len();
        round_trips += 1;
        next_request = client.reconcile_with_ids(&response, &mut client_ids, &mut server_ids)?;
    }
    let difference = client_ids.len() + server_ids.len();
    ensure!(difference == expected_difference, "negentropy found {difference} posts; expected {expected_difference}");
    Ok((byte_count, round_trips))
}

/// Uses timestamps in seconds, as Nostr does, and no frame size limit. Both make its messages smaller.
fn create_end(log: &[VerifiedPost]) -> Result<Negentropy<'static, NegentropyStorageVector>> {
    let mut storage = NegentropyStorageVector::with_capacity(log.len());
    for post in log {
        storage.insert(post.header().timestamp / 1000, Id::from_byte_array(post.id().0))?;
    }
    storage.seal()?;
    Ok(Negentropy::owned(storage, 0)?)
}
