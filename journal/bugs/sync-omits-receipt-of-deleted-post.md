# sync_omits_receipt_of_deleted_post (open)

**Found by** a model that tested the command line and the local network.

**Symptom.** A post that is written and deleted in an outage stays unsaved after a member without a daemon has carried it. A daemon,
or a second sync, brings its receipts.

**Cause**, by reading. `Courier::settle_request` excuses each post whose content the device lacks, which includes an erased one. `sync`
then exits before the receipts for its header arrive.

**Left to try.** Excusing only posts that are not banned. No fix was attempted. The excuse must stay for absent files, which get no answer.

**Test.** `tests/cases/local-network/sync_omits_receipt_of_deleted_post.py`, an expected failure.
