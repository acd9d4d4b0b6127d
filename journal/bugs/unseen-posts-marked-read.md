# unseen_posts_marked_read

**Found by** a model that used the page as a new user would.

**Symptom.** Opening a feed marked all of its posts as read.

**Cause.** The marker could move only to the end.

**Fix.** The API lists the unread posts and takes `through`. The page moves the marker up to the first post that has not
been on the screen.

**Test.** "a post stays unread" in `tests/clients/reading.test.js`.

**Cost.** The marker is a position in arrival order, so seen posts after an unseen one still count. A bar leads to that
post, or marks all.
