# A drain destroyed the retained copies of deleted posts

**Found by** a model that tested the operator's tools. After three rounds of `add-relay` and `remove-relay`, each with a passing
`network status --wait`, `delete --undo` left the post `missing` seconds after its deletion.

**Cause.** Channels carry only what may be served. A new home got the header, and the handoff then dropped the tangle with its
retained bytes. A replaced disk lost its copy in the same way.

**Fix.** A relay offers what it retains to the tangle's other targets, and to the recipients of a handoff. They request what they
lack, check it against the signed hashes, and store it withheld. The status counts a copy, and a handoff ends, only after their
answers, which follow their commits.

- An offer states how much of the period has passed, when it began by the relays' clocks, and the sender's setting. The receiver
  erases the copy when that period or its own ends, whichever is first.
- A relay remembers up to which log index its own periods have ended, and refuses those copies unless it finds the expiry suspended
  itself. A refusal counts as an answer.
- A former home now compacts the files with a dropped tangle's withheld bytes at once. No period covered them before, so they
  stayed until an unrelated erasure.

**Rejected.** Listing banned entries as missing would have reused the channels' fetch. But a receiver cannot tell a copy that it
lacks from one that has expired everywhere, so it would ask for every deleted post of a feed's history on each channel. Starting a
period for every deletion, with or without bytes, would have refused the repair of copies that the previous release left short.

**Tests.** The case `drain_destroys_retained_copies`, and `retained_copies.rs` among the relay's fleet tests: new disks, drains, a file,
an edit, the time left, a refusal, and a relay that was off.

**Cost.** One message type under feature bit 10, and three kinds of stored value; the store's format is unchanged. Each deletion costs
an offer and an answer between each pair of homes. A relay reads each withheld entry once after a start, and offers all that it retains on
each new connection and every ten minutes. A relay of the previous release takes no retained copy. It counts in the status as before, but a
handoff to only such relays waits until one is upgraded or the copy expires.
