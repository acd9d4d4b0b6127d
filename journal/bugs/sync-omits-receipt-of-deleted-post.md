# sync_omits_receipt_of_deleted_post

**Found by** a model that tested the command line and the local network.

**Symptom.** A post that was written and deleted in an outage stayed unsaved after a member without a daemon had carried it.

**Cause.** The courier excused each post whose content the device lacks, which included an erased one. `sync` then exited before the receipts for its header arrived.

**Fix.** Only a post that is not banned is excused. Absent files still are, since they get no answer.

**Test.** `tests/cases/local-network/sync_omits_receipt_of_deleted_post.py`.
