# page_omits_undo_for_other_keys

**Found by** a model that tested the page.

**Symptom.** The page offered no Undo for the changes of a revoked app, or of another admin's revoked device.

**Cause.** It searched only for the person's own devices.

**Fix.** It groups all listed changes by key. A person without a revoked key searches only the followed feeds in which
they are an admin, so that no unfollowed feed is synced.

**Test.** `tests/cases/page/page_omits_undo_for_other_keys.py`.

**Not changed.** The page uses the default period of `tangle undo`. With `since=0`, one click would undo every edit that
the owner ever made on the device.

**Cost.** An admin's page searches a feed after it changes, at most every 5 s.
