# incomplete_repair_succeeds

**Found by** a model that tested the fixes of `doctor --repair`.

**Symptom.** A repair that listed lost actions exited 0, although a feed kept its held posts.

**Cause.** `repair_posts` returned either the report or an error, and only that call could report the lost actions.

**Fix.** Entries stay listed until the user sends or discards them, each draft with its error. The command exits 1 while any is left.

**Test.** The case of this name.
