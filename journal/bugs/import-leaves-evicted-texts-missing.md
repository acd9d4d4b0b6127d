# import_leaves_evicted_texts_missing

**Found by** a model that tested imports.

**Symptom.** An offline import of a complete export succeeded, and the texts that a budget had evicted stayed `missing`.

**Cause.** An import supplies only missing bodies, and an evicted one does not count as missing.

**Fix.** Each chunk first requests the evicted texts that it carries, as a read does. A budget therefore evicts them again later.

**Cost.** An import reads the stored state of each post that the device already has.

**Test.** `tests/cases/storage/import_leaves_evicted_texts_missing.py`.
