# After a read error, the answers to an offer of retained copies went to the wrong entries

**Found by** a model that tested the operator's tools. The cause came with the fix of `bad-sector-blocks-drain.md`.

**Symptom.** A home with one unreadable retained copy never sent a new disk another, readable one. Replacing that home's disk lost it.

**Cause.** An offer that wraps around listed its entries in reading order, but `handle_answer` matches answers in ascending order. So
`Complete` for one entry confirmed another that the receiver had requested.

**Fix.** `read_offer` returns the entries in ascending order.

**Test.** The case `bad_sectors_block_refill --retained`.
