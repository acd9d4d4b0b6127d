# key_flood_delays_revocation_report

**Found by** CI, where `revocation_waits_behind_quota` timed out under load.

**Symptom.** After a stolen device had added 10,800 app keys and followed 256 IDs, `device revoke` took 37 to 41 s, and 11 s at 4971431.

**Cause.** A regression of bdb5560 and aefa3ff. `AnnouncedCascades::from_feed` listed the keys of the own identity log with their scopes
for each feed, which was 73% of the profile. `is_signer_retired` listed them for each cascade record, and the API searched a list of the added
keys for each key.

**Fix.** The own log is read at most once for all feeds, and only if one links an own record. A signer's chain is looked up key by key.
So are the keys of `select_device_keys`, which each repetition of a parked step calls.

**Tests.** `tests/device/invites/key_floods.rs` counts allocated bytes. Before the fix, 60 feeds multiplied the cost of 200 keys by 4.6,
and 60 records by 21.
