# unreadable_relay_file_blocks_readers

**Found by** a model that tested faults under load.

**Symptom.** One unreadable log file on one of three relays kept that relay's devices from their feeds for good, while
`/readyz` was 200.

**Cause.** A relay watched only its commits. It refused each channel whose read failed, the device opened it again, and both
the refusal and the new opening counted as progress.

**Fix.** The store records the first failed read, and repeats it on each tick of the relay. After two failed retries the
relay reports the fault and becomes unavailable, like one that cannot write, until the read succeeds. It stays in service if
it reaches fewer than two other serving relays, since the fault may affect one feed only. On the device, refusals and the
openings after them are not progress, and a refusal for an unavailable store no longer exempts the feed from the stall
timeout.

**A bug of the fix.** A model that reviewed it saw that a home with a damaged part asked only available relays, so a withdrawn
one could keep the only intact copy. Connected homes are now asked too, after the others and without holding them up.
`a_damaged_part_is_fetched_from_a_home_that_has_withdrawn_over_another_read_error` in `tangle-relay` shows it.

**Cost.** Each blocking read takes a mutex twice. One unreadable sector takes a whole relay out of service.

**Test.** `tests/cases/fleet/unreadable_relay_file_blocks_readers.py`, and
`a_relay_with_an_unreadable_log_is_bypassed_until_its_reads_succeed` in `tangle-device`.
