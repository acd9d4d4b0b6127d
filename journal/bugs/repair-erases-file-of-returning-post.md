# repair_erases_file_of_returning_post

**Found by** the case of this name, which failed in 6 of 40 runs on a busy machine.

**Symptom.** A member returned the original of a resent draft, whose file only the author had. The post stayed unsaved for about 8 s,
until the gateway "made no progress" and was replaced. Each of 24 logged runs had that stall, and the case usually outlasted it.

**Cause.** A home requests parts from a reader after a new channel or a notice, and a device sent a notice only for parts that it had
just stored. These parts had outlived the truncation of their post, so nothing announced them.

**Fix.** When a device commits a post with files whose slices it has already, the store emits `PartsCommitted`.

**Wrong guesses.** The holding of receipts by gateways, the pacing of requests for them, and the wait before a receipt for headers.

**Tests.** That case, and `a_device_announces_the_stored_file_of_a_post_that_returns_after_damage`.
