# A roster change without a majority advises a reissue

**Found by** CI, in one run of `roster_changes_fork_roster --overwrite`.

**Symptom.** With half of the relays stopped, `add-relay` called a device's newer roster lost, and named `reissue-roster`. The stopped relays had that roster. The command changed nothing.

**Cause.** The check for a lost roster preceded that for a majority. So the message depended on whether a device had reconnected yet.

**Fix.** If devices report a newer roster, the majority is checked first.

**Test.** `roster_changes_fork_roster --reported`, which waits for the device's report.
