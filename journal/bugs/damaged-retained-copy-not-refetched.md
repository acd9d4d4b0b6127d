# A relay dropped a damaged part of a retained copy, and the copy still counted

**Found by** a model that tested damage. A scrub deleted a destroyed slice of a deleted post's file. `network status --wait` passed,
the other two homes lost their disks, and the restored post had no file.

**Cause.** The store reports lost bytes by a demand, and a banned entry has none. So the other homes kept their confirmations until their
next offer, up to 10 minutes later. Reading showed three more silent losses: a retained body, a blob that an index rebuild omits, and a
slice that stays withheld after a partial restore, which the scrub found in each pass and never deleted.

**Fix.** Each such loss in a tangle with withheld entries emits `RetainedBytesLost`. The relay then sends `Lost` to the other relays,
which stop counting its copy and offer theirs at once. `handle_local_loss` would not do: it sends nothing once the relay has no
retained bytes of the tangle left.

**Tests.** The case `damaged_retained_copy_not_refetched`, and
`a_damaged_part_of_a_retained_copy_is_fetched_again_before_the_copy_counts`. The three other losses have no test of their own.

**Cost.** After damage, the tangle's retained entries are offered once more.
