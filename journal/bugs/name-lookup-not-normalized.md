# name_lookup_not_normalized

**Found by** a model that tested the clients.

**Symptom.** A feed or a person was not found by a name whose accents were composed differently. A feed whose name ends
in a space was not found at all.

**Cause.** Names were compared byte for byte, and only the query was trimmed.

**Fix.** `normalize_name` trims and composes both sides, for feeds, people and keys. Stored names are unchanged.

**Test.** `tests/cases/commands/name_lookup_not_normalized.py`.
