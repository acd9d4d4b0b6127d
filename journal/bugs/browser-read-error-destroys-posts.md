# A failed read in a browser counted as data loss

**Found by** a model that compared the code with the File System Standard.

**Symptom.** When `read` returned 0 for a moment, the store truncated the feed, and six unsaved posts were gone for good.

**Cause.** The standard lets a failed `read` return the count of bytes read so far. Every short read became `UnexpectedEof`, which
the store takes as proof that the file has lost its end.

**Fix.** A short read is `UnexpectedEof` only if it extends past the file's length. Otherwise it is an error that changes nothing.

**Test.** The case `browser_read_error_destroys_posts`, in Chromium with an injected short read. It was not run in Firefox.

**Cost.** None.
