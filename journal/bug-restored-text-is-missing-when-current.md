# restored_text_is_missing_when_current (open)

**Found by** the new `restore` scenario of `chaos`: in 2 of 9 complete runs, and 1 of 64 runs of the scenario alone.

**Symptom.** All disks are replaced, and the author restores a deleted post. The restore is saved, the status passes, and the author
stops. Within the next 100 ms, two new followers are current, and the post has no text on them.

**Cause.** Not traced. The guess is a third home that has the restore, but has not yet released its retained copy. The scenario reads
only once, so it does not tell a delay from a loss.

**Attempt.** A script with the same steps, which would have read again after 8 s, did not show it in 300 runs. It gets the status
by the command, which takes longer.

**Test.** `tests/cases/restored_text_is_missing_when_current.py` runs the unchanged scenario as an expected failure. Return the
scenario to the complete `chaos` run with the fix.
