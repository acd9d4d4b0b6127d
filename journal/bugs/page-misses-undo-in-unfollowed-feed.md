# page_misses_undo_in_unfollowed_feed

**Found by** a model that tested the page.

**Symptom.** A stolen device's edit arrived late in a feed that it had unfollowed. The open page offered no Undo.

**Cause.** The page repeated its search only when the revoked devices or a followed feed changed.

**Fix.** While the person has a revoked key, it also repeats the search at intervals that grow from 5 s to 5 minutes.
They stay short while an unfollowed feed is not synced. The search runs beside the page's refreshes, which it could
stall.

**Test.** `tests/cases/page/page_misses_undo_in_unfollowed_feed.py`.

**Cost.** An open page of a person with a revoked key syncs the unfollowed feeds for a minute at least every 5 minutes.
