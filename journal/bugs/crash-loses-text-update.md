# crash_loses_text_update

**Found by** a model that tested the product through its API.

**Symptom.** After a crash, a text that an event had shown as `missing` arrived without an event.

**Cause.** The watch was a stored value, and the event was sent before its commit.

**Fix.** The store keeps the watched entries in memory, and at its start watches every stored entry. Reads no longer
write a watch to disk.

**Cost.** Bytes that arrive for an entry from before the start always cause a `post_update`, or a `key` event for a key
post, also if no client saw the entry without them.

**Test.** `tests/cases/events/crash_loses_text_update.py`.
