# `delete --undo` reported a removed post as restored

**Found by** a model that tested the command line.

**Symptom.** For a post that an admin had removed, `delete --undo` printed "Restored" and `hide` printed "Hid". Both exited with
0, and the post stayed erased.

**Cause.** The command printed its verb whatever state the post had afterwards.

**Fix.** A change that leaves the post removed is an error, which says that an admin can restore it.

**Test.** The case of this name.

**Cost.** Both commands now exit with 1 there. The HTTP API still returns the post with its state.
