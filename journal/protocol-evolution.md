# Changing the protocol without a joint upgrade

Version 2 closed a connection at the first unknown message, so all relays and devices had to upgrade together.
The options below were compared by reasoning and by counting bytes. Only the chosen ones were built.

## Unknown messages and fields

| Option | Cost | Verdict |
| --- | --- | --- |
| A tagged encoding, such as Protocol Buffers | A tag for each field, and a second schema beside the Rust types | Not built |
| A length and a "must understand" bit on each message | 1 to 3 bytes. The bit can only fail later than a negotiation would | Not built |
| postcard as it is: a frame already has a length, trailing bytes are ignored, and `#[serde(other)]` takes unknown variants | None. Fields can be added only at the end of a frame | Chosen |

An acceptor sends `Features` only if it narrows the offer, so a fleet of one release pays one byte for each `Open`.
A gateway's features count too, because it applies rate limits by message type.

## Authentication

`Hello` carried the whole identity log. 130 app keys with 256 feeds each made it exceed a frame, for good.

| Option | Why not |
| --- | --- |
| Limit the log | A stolen key would use up the limit |
| Send only the identity, and upload the log first if the key is unknown | Further round trips for a new device, and the upload depends on quotas |
| Send the `add_key` chain | Chosen. It needs no other ancestor: by rule R3, a grant that the verifier lacks lapses exactly if its nearest known issuer is revoked |

Direct peers had learned of revocations from each other's `Hello`. They now keep a channel for each identity log, which also
delivers a revocation during a connection.

## Unresolved references

Asking for single IDs needs the sender to keep its chunks or to search by the same ambiguous prefix. Restarting the stream
within the channel resends everything since it opened. Reopening the channel without references costs one round trip and only the
difference, and needs no new message.

## A layout that changed without a feature bit

4defbb4d added fields to the fleet log's messages, so relays of 61f70437 and later ones close each other's connections as malformed. A rolling
upgrade between them is a partition, in which seven reconnects were current without saved posts. The question was whether both sides had a log.

They do not. An upgraded relay keeps its Raft member and its log, so the quorum moves to the new side with the majority. Five relays were
upgraded one at a time, 1 s and 8 s apart, with 30 feeds and 6 readers. In each step the views advanced on one side only. After the third
step, 50 reads were current without a post that the other side had saved. In each, that side had at most one of the feed's homes, so the save
did not count. That is the [stated limit](../docs/specification/currentness.md) of any partition.

`relay-messages.txt` now pins a sample of each variant in these messages. The samples come from the types' `Deserialize`
implementations, so a new variant fails the test until it is pinned, and no explicit list can miss a nested type.
