# full_home_keeps_restore_unsaved

**Found by** a model that tested the fixes of restores and commands.

**Symptom.** A restore stays unsaved while only a home with a full disk has its text. The text returns once that disk has room.

**Cause.** That home answers the content query, which 7edd28b does not have. It cannot commit the deletion, so it offers no retained copy.

**Fix.** A restore [fetches before it signs](../restore-fetches-first.md). Its home requests the copy on its channels, and the full home serves that without a commit.

**Test.** `tests/cases/erasure/full_home_keeps_restore_unsaved.py`.
