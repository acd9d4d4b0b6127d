# granted_join_reports_absent_admin

**Found by** a model that tested the commands on slow links.

**Symptom.** `feed join` said that it waited for an admin, although the role was granted and the feed was downloading.

**Cause.** A grant arrives after its ancestors, and a pending join did not tell the two waits apart.

**Fix.** A join has `is_downloading`. `feed join`, `status`, `log` and the page say so, and `feed join` without a daemon waits for the download.

**Tests.** `tests/cases/joins/granted_join_reports_absent_admin.py` and `a_pending_join_tells_whether_the_feed_is_downloading`.
