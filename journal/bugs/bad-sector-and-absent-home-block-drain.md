# bad_sector_and_absent_home_block_drain (open)

**Found by** a model that tested the fixes of refills and `remove-relay`.

**Symptom.** A home with an unreadable sector does not drain while a second home is down, although the third has the feed.

**Cause**, by reading. Only the draining relay sends the feed to the substitute.

**Open.** No fix was attempted. By the code, the stall ends after 15 minutes of that absence; that was not measured.

**Test.** `tests/cases/fleet/bad_sector_and_absent_home_block_drain.py`, an expected failure.
