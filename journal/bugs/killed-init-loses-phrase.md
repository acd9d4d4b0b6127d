# killed_init_loses_phrase

**Found by** two models that tested the clients and the disks, as a lead.

**Symptom.** `tangle init --name` committed the identity, and then printed its 24 words. A kill or a failed write to
stdout between the two left an identity that could never be recovered, and `init` refused the directory. With
`--json --join` the window included the 5.5 s wait for an admin.

**Cause.** `Device::create` returns the phrase only after the commit, and the phrase is stored nowhere.

**Fix.** `PendingIdentity` builds the identity in memory, and the command prints the words before it calls `commit`. If
it cannot print them, it creates nothing and exits 1. With `--json --join` it prints the object without its last field,
and closes it after the join, so a completed command prints the same single object as before.

**Rejected.** A marker file that says "not shown yet" would let the next `init` delete the store. That adds a path that
deletes an identity, and a race with commands that have used it.

**Cost.** A kill between the print and the commit shows words of an identity that does not exist. The command then has
not printed "Created the identity", and every other command asks for `init`.

**Test.** `tests/cases/keys/killed_init_loses_phrase.py` kills the command at each `write` and `fdatasync`.
