# reissued_roster_repeats_lost_version

**Found by** a model that tested `network reissue-roster`.

**Symptom.** After a restore of the whole network and a reissue, a device's posts stayed unsaved, while `network status` passed.

**Cause.** The command signed the highest reported version plus 1. An offline device had a lost roster with that version, and the hello
compares only versions.

**Fix.** The reissued version is at least the Unix time in seconds. A fixed step would repeat itself after a second restore of one backup.

**Test.** `tests/cases/fleet/reissued_roster_repeats_lost_version.py`.

**The same for other changes.** `add-relay` after such a restore also repeats a lost version. A gateway with the device's version now sends 8 bytes of its
roster's signature. A device with another one calls nothing current and reports its roster, so `network status` names the remedy.
The test is `a_device_with_a_lost_roster_of_the_present_version_is_not_current_until_a_reissue`. Versions from the clock would prevent the repetition, but
the device would then drop the lost roster unreported, and with it the only sign that relays outside the restored roster have saved posts.
