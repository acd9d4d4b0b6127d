# import_leaves_unfollowed_texts_missing

**Found by** a model that tested the storage functions.

**Symptom.** An offline import of a feed that had been unfollowed exited 0 and left all of its texts missing.

**Cause.** An import supplies only bodies that count as missing. Evicted ones do so after the follow, which came last.

**Fix.** The import follows its feeds and waits until their evicted texts are requested. It then supplies the bodies.

**Cost.** An import into such a feed reads each of its entries once.

**Test.** `tests/cases/storage/import_leaves_unfollowed_texts_missing.py`.
