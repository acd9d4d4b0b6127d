# feed_list_shows_uncommitted_feed

**Found by** the project's own page test, which failed once on a busy machine.

**Symptom.** `GET /v1/feeds` listed a feed during the commit that creates it, with no arrival, so the page sorted the
newest feed last.

**Cause.** The feed list and the name are read before their commit.

**Fix.** A feed whose only entries are uncommitted own posts is not listed.

**Test.** `tests/cases/commands/feed_list_shows_uncommitted_feed.py`.
