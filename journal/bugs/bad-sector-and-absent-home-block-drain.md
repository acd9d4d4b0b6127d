# bad_sector_and_absent_home_block_drain

**Symptom and cause.** A home with an unreadable sector did not drain while a second home was down, because only it sent the feed to the substitute.

**Fix.** A home that hears of a draining relay's handoff offers its own copy to the substitute. It chooses that among the available relays: by the holders, which keep a relay for a second
after its loss, a third of the runs failed. A source that has not failed is also exempt from the delay that follows another one's failure.

**Test.** `tests/cases/fleet/bad_sector_and_absent_home_block_drain.py`.
