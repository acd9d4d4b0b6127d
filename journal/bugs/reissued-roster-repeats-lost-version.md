# reissued_roster_repeats_lost_version

**Found by** a model that tested `network reissue-roster`.

**Symptom.** After a restore of the whole network and a reissue, a device's posts stayed unsaved, while `network status` passed.

**Cause.** The command signed the highest reported version plus 1. An offline device had a lost roster with that version, and the hello
compares only versions.

**Fix.** The reissued version is at least the Unix time in seconds. A fixed step would repeat itself after a second restore of one backup.

**Test.** `tests/cases/fleet/reissued_roster_repeats_lost_version.py`.

**Open.** `add-relay` or `remove-relay` after such a restore, before a reissue or a device's report, still repeats a lost version.
Left to try: the device sends its roster's signature after the hello. `change_after_restore_repeats_lost_version` is the expected failure.
