# six_tabs_hang_page

**Found by** a model that used the page as a new user would.

**Symptom.** With six tabs open, no request was sent.

**Cause.** Each event stream held one of the browser's six connections.

**Fix.** The tab with a Web Lock reads the stream, and tells the others.

**Test.** "eight tabs can post" in `tests/clients/reading.test.js`.

**Cost.** Without a secure context there are no Web Locks, and each tab still has a stream.
