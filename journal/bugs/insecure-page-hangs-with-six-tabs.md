# insecure_page_hangs_with_six_tabs

**Found by** the model that fixed `six_tabs_hang_page`.

**Symptom.** Outside a secure context, six tabs blocked all requests.

**Cause.** Without Web Locks, each tab had its own event stream.

**Fix.** A lease in local storage takes the place of each Web Lock there.

**Test.** "eight tabs can post without Web Locks" in `tests/clients/reading.test.js`.

**Cost.** A crashed tab's lease lasts 5 s. Such a page still renews no token, since plain HTTP cannot authenticate the
daemon.
