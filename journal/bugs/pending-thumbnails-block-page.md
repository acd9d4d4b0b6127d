# pending_thumbnails_block_page

**Found by** a model that used the page as a new user would.

**Symptom.** Thumbnails that the device lacked held up a post, and stayed blank after a failure.

**Cause.** They took every connection, and were tried again only on a scroll.

**Fix.** All tabs share two connections for thumbnails and two for downloads. A failed thumbnail is tried again after 5
s.

**Test.** "thumbnails that wait" in `tests/clients/reading.test.js`.

**Cost.** A thumbnail can wait behind one that the device lacks.
