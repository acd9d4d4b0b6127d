# full_home_keeps_restore_unsaved

**Found by** a model that tested the fixes of restores and commands.

**Symptom.** A restore stays unsaved while only a home with a full disk has its text. The text returns once that disk has room.

**Cause.** That home answers the content query, which 7edd28b does not have. It cannot commit the deletion, so it offers no retained copy.

**Open.** If it denied the content, the restore would leave the outbox although the text can still return, and only through this device.
A fix needs a retained copy to be offered without a commit, as for `full_disk_handoff_drops_unseen_deletion`. None was attempted.

**Test.** `tests/cases/erasure/full_home_keeps_restore_unsaved.py`, an expected failure.
