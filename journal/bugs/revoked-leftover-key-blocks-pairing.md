# revoked_leftover_key_blocks_pairing

**Found by** a model that tested the page.

**Symptom.** A pairing was interrupted, and the key that the inviter had added was revoked. Every new link then failed
with "key ... has already been added to this identity".

**Cause.** A pairing reuses the key of an interrupted one, and did so also after that refusal.

**Fix.** After that refusal it asks again with a new key. The refusal does not use up the invite. This covers `tangle
init --link` too.

**Test.** `tests/cases/keys/revoked_leftover_key_blocks_pairing.py`.

**Cost.** The refusal is recognized by its text, since the pairing message has no code.
