# undo-exits-before-upload

**Found by** an intermittent test failure

**Symptom.** Without a daemon, `tangle undo --yes` reported 5,001 undone changes, and members kept seeing thousands of
posts as deleted or missing until the next sync.

**Cause.** The command uploaded for at most 3 s, like any short command. The first guess, that the wait for the restored
texts ended early, was wrong: the device had all texts, and over 4,500 unsaved posts.

**Fix.** The command uploads for as long as that makes progress, and names what stays unsaved.

**Cost.** With unreachable relays the command ends up to 40 s later, unless `--offline` is given.

**Test.** `one_command_restores_5000_posts_that_a_thief_deleted`, which failed in about half of the runs with eight
copies on eight cores.
