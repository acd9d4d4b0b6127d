# name_with_hash_selects_other_member

**Found by** a model that tested the clients.

**Symptom.** `feed revoke Garden "Room 12#"` removed "Room 12", and "Flat #2" could not be named.

**Cause.** The lookup split every query at its last `#`, and never compared the whole query with a name.

**Fix.** The whole name matches too, and an empty suffix is no suffix. A query that fits two people is an error, as
before.

**Test.** `tests/cases/commands/name_with_hash_selects_other_member.py`.
