# undo_adopts_thiefs_edit

**Found by** a model that tested the clients.

**Symptom.** A thief edited a post twice. `undo --since` or `--key` selected only the second edit, and brought the first one's text back.
No later `undo` listed that edit, and members read it as the owner's.

**Cause.** An undo signs the previous state with a live key, and the list omitted every value whose winning change had a live signer.

**Fix.** The device records which change each of its undos repeated, and which it undid. Selecting the original selects the repetition too.

**Rejected.** Skipping all changes of revoked keys would also discard the honest ones from before the theft, which `--since` exists to keep.

**Cost.** One stored record for each value that an undo sets back to an earlier change. An honest edit by the stolen device stays in
the list for the rest of its 7 days.

**Tests.** `an_undo_finds_the_change_that_an_earlier_undo_has_repeated`, which failed before the fix, and
`tests/cases/erasure/undo_adopts_thiefs_edit.py`.

## other_device_misses_repeated_change

Other devices lacked the record. A change's body has no field for the original. Comparing texts would not do: they can be evicted, and a
repeated deletion equals one that the owner confirmed.

The feed list now carries each record, at the cost of one more post. Earlier releases skip it, and may not read it again after their upgrade.
A revoked key's record is ignored, since it could name honest changes as undone.
`an_undo_finds_the_change_that_another_device_has_repeated` is the former expected failure.

## other_admin_misses_repeated_change

Another person does not read that list, and can undo hidings and removals too. So the record is now in the feed, as a post directly before the
repeating change. It could not go into the change, which 90e0eba8 would then ignore. The feed list's records are still read.
`an_undo_finds_the_change_that_another_admin_has_repeated` is the former expected failure.
