# bad_sector_and_absent_home_block_drain

**Symptom and cause.** A home with an unreadable sector did not drain while a second home was down, because only it sent the feed to the substitute.

**Fix.** A home that hears of a draining relay's handoff offers its own copy to the substitute.

**Test.** `tests/cases/fleet/bad_sector_and_absent_home_block_drain.py`.
