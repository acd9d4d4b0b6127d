# copied_removal_counts_late_acts_as_seen

**Found by** a model that tested the previous fixes.

**Symptom.** What an admin did in the successor, concurrently with its removal in the predecessor, counted as earlier than that
removal.

**Cause.** The copy of the removal listed as seen the messages and removals that the copying device had. Only grants were compared
with the original.

**Fix.** A copy has no spans, since its original has seen no message of the successor. `is_change_upheld` decides on grants and
removals alike.

**Test.** The case of this name.
