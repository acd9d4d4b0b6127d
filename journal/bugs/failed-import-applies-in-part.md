# failed_import_applies_in_part

**Found by** a model that tested the storage functions.

**Symptom.** An import that passed the limit of 8,000 followed feeds failed after it had stored all posts and followed
some feeds.

**Cause.** The limit was checked for one feed at a time, after the ingestion.

**Fix.** The first pass over the file knows its feeds, and checks the limit for all of them.

**Cost.** None. A follow that runs during the import can still take the last free entry.

**Test.** `tests/cases/storage/failed_import_applies_in_part.py`.
