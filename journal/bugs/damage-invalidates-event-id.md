# damage_invalidates_event_id (open)

**Found by** a load test that zeroed a sector near the end of a killed device's log, once in 83 such faults. 90e0eba8 has it too.

**Symptom.** The device recovers and fetches the post again. A client whose last event was that post's gets a 409 at every attempt to resume,
which says that the device never issued the ID.

**Likely cause.** `is_known_sequence` accepts only the numbers of stored arrivals. The arrival of a record that was never indexed is lost with
it, and the post returns under a new number. The old one then looks like a number from before the restore of a backup.

**What a fix needs.** The store must know which numbers it may have issued in a damaged range, such as all up to the next intact record's.
No fix was attempted.

**Test.** `tests/cases/events/damage_invalidates_event_id.py`.
