# Saves that were already answered filled the gateway's table

**Found by** a model, with `bench ingest --core-counts 3 --post-count 150000` at 8695c04b. No release had it.

**Symptom.** One relay took 100,000 posts, then refused nearly all requests for receipts for 12 s while it was idle: 6,800 posts/s
where 5e1c89f8 had 21,000. A fleet did the same while a third home lagged.

**Cause.** A gateway kept a save until it counted and no relay would answer again, or else for 15 s. With a roster of one relay no save
ever counts. A save that waited only for its third receipt was forgotten only if the table was already full at its answer, so the earlier
ones stayed, and the limit of a session had no such exception at all.

**Fix.** The receipt of a roster's only relay finishes a save. Answered saves stay only while the table and their session are at most
half full, so the other half is always left to the saves that a device still awaits.

**Test.** `answered_saves_of_a_single_relay_do_not_fill_the_table` and `answered_saves_that_await_a_slow_third_home_do_not_fill_the_table`
in `tangle-relay/tests/fleet/receipt_watches.rs`.

**Cost.** A device with over 16,384 tracked saves, or any device of a gateway with over 50,000, may get two receipts instead of three.
