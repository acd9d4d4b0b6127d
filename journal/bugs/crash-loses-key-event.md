# crash_loses_key_event

**Found by** a model that tested the product through its API.

**Symptom.** After a crash, a gap closed without the `key` event.

**Cause.** That a key was awaited, and which post brought it, were rows. A crash discards recent rows, and the log does
not imply these two.

**Fix.** The first is a committed value. The second is a late arrival of the key post, in the commit that clears the
value. Rows of earlier releases are still read.

**Cost.** One small commit when a reader first meets a gap. A crash before that commit still loses the value, unless the
post is read again.

**Test.** `tests/cases/events/crash_loses_key_event.py`.
