# undo_skips_changes_made_offline

**Found by** a model that tested the bodies of posts.

**Symptom.** Changes that a stolen laptop had signed nine days earlier arrived and took effect. `undo` denied that there
were any.

**Cause.** It selected by the claimed timestamp.

**Fix.** A device records when it receives a change that is over an hour old, and the period starts then. A feed's first
download does not count: a new device would otherwise offer to undo every change that a retired one ever made. Since
such a device still goes by timestamps, `undo` also says how many changes an earlier `--since` would list.

**Cost.** One stored value for each feed with late changes, and one more read of the graph for each received commit. A
device that was long offline lists honest changes from that time too. A crash right after the commit loses the arrival
time.

**Test.** `tests/cases/erasure/undo_skips_changes_made_offline.py`.
