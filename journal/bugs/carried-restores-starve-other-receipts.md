# carried_restores_starve_other_receipts

**Found by** a model that tested the fix of `carried_files_starve_other_receipts`.

**Symptom.** Six carried feeds end with a restore whose text the courier lacks. Each `sync` takes 15 s, and brings back no receipt for the
texts before the restores.

**Cause.** The courier checked only the restore's own entry for missing content. Its receipt also covers the message and the edits, so the
relays signed only for headers, and the request never settled.

**Fix.** `ContentCache::has_content` also requires `has_erasable_coverage`.

**Limit.** The restore itself stays unsaved until its device reaches the relays, since only that device fetches the retained text.

**Test.** `restores_without_their_texts_delay_no_carried_receipt`.
