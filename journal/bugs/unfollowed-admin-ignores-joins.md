# unfollowed_admin_ignores_joins

**Found by** a model that tested the clients.

**Symptom.** A running admin who had unfollowed a feed answered no request to join it.

**Cause.** The device watched only the mailboxes of followed feeds.

**Fix.** It watches those of all feeds that were not left, and syncs an unfollowed feed while it has requests.

**Test.** `tests/cases/joins/unfollowed_admin_ignores_joins.py`.

**Cost.** A request makes the device catch up on the unfollowed feed. It answers only the invites that it has received.
