# The status did not wait for pending requests to join

**Found by** a model that tested the operator's tools.

**Symptom.** `network status --wait` passed up to a second before a new disk had its mailboxes. A script that replaced three disks
lost the requests. By reading, a drain did not wait for them either.

**Cause.** Mailbox repair was paced and unacknowledged, and a roster change alone started no pass.

**Fix.** A request for a confirmation follows each batch of offers or copies, and is answered after a commit. The status, a drain and
a starting relay's `/readyz` wait for that. A message for which the receiver has no room is confirmed too, since anybody can fill a
mailbox and must not block the operator by it.

**Tests.** The case `status_wait_ignores_join_requests`, and `tangle-relay/tests/fleet/mailboxes.rs`.

**Cost.** Feature bit 8, three mailbox messages and `StatusDetails`. While a relay has messages, the check takes up to about a second
longer. A relay of an earlier release confirms nothing, and is not waited for.
