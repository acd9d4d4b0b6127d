# damage_invalidates_event_id

**Found by** a load test that zeroed a sector near the end of a killed device's log, once in 83 such faults. 90e0eba8 has it too.

**Symptom.** The device recovers and fetches the post again. A client whose last event was that post's gets a 409 at every attempt to resume.

**Cause.** `is_known_sequence` accepted only the numbers of stored arrivals. The arrival of a record that was never indexed is lost with
it, so its number looked like one from before the restore of a backup.

**Fix.** The file `copies` has a bound of the issued numbers, which is raised by 8,192 at a time before a commit is reported. A recovery that may
have lost records stores the range from the last certain number to that bound. Those numbers stay valid, and new ones start above them. The log
alone cannot give the bound: each process skips a random count of numbers, and a truncation hides how much is gone.

**Failed attempt.** The bound as an unsynced value. That file grew at each start, which a test of the padding noticed, and a power loss could revert it.

**Cost.** One more `fdatasync` for a process's first arrival, and for each 8,192 after it.

**What remained.** The lost post returned under a new number, and its `post` event repeated. [A second copy of the IDs](../event-cursors.md#a-post-whose-id-is-erased) has ended that.

**Tests.** `tests/cases/events/damage_invalidates_event_id.py`, and `lost_sequence_numbers_stay_known_and_are_not_issued_again`.
