# restored_file_claims_peer_copy

**Found by** a model that tested the local network.

**Symptom.** A restored post had `has_peer_copy`, although only its author had the file.

**Cause.** `scan_for_files` read only the restore's own body.

**Fix.** It also reads the entries that the restore covers, and a report of the message's files counts for the restore.

**Test.** `a_restored_post_has_a_peer_copy_only_once_a_peer_has_its_file`.
